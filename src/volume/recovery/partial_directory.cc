#include "volume/recovery/partial_directory.h"

#include <algorithm>
#include <array>
#include <set>

#include "volume/checkpoint/checkpoint_loader.h"

namespace firn {
namespace {

constexpr size_t kReadsInFlightMax = 64;

// The directory twice, with 0 and with 1 in each unreadable byte. Both values are valid in every
// field of a row, and a row is intact exactly if both variants agree on it.
template <typename T>
using Variants = std::array<T, 2>;

template <typename T>
bool has_same_encoding(const T& first, const T& second) {
  return std::ranges::equal(encode_value(first).get_span(), encode_value(second).get_span());
}

struct EnvelopePrefix {
  uint32_t magic = 0;
  uint32_t checksum = 0;
  uint32_t version = 0;
  FIRN_FIELDS(magic, checksum, version)
};

// Keeps the stored format version. Each readable block was verified by its own checksum.
void update_envelope_checksum(std::span<uint8_t> envelope) {
  if (envelope.size() >= kEnvelopeHeaderBytes) {
    FormatType type = Directory::kFormat;
    type.version = decode_value<EnvelopePrefix>(envelope)->version;
    write_envelope_header(type, envelope);
  }
}

std::unexpected<Error> make_structure_error() {
  return make_error(ErrorCode::DataLoss, "the structure of the checkpoint directory is unreadable");
}

// Returns the ranges of the directory's bytes, each within one block.
Task<Result<std::vector<StoredRange>>> list_blocks(VolumeStore& store, const Root& root,
                                                   uint32_t column_offset) {
  DirectoryIndex index{std::vector<StoredRange>(1, *root.directory)};
  if (root.directory_depth > 0) {
    const Result<Buffer> bytes =
        co_await read_blob(store, *root.directory, root.directory_depth - 1, column_offset);
    FIRN_CO_RETURN_IF_ERROR(bytes);
    Result<DirectoryIndex> stored = decode_envelope<DirectoryIndex>(bytes->get_span());
    FIRN_CO_RETURN_IF_ERROR(stored);
    index = std::move(*stored);
  }
  std::vector<StoredRange> blocks;
  for (StoredRange part : index.parts) {
    part.column_index += column_offset;
    while (part.size > 0) {
      StoredRange& block = blocks.emplace_back(part);
      block.size = std::min(part.size, kBlockDataBytes - (part.offset % kBlockDataBytes));
      part.offset += block.size;
      part.size -= block.size;
    }
  }
  co_return blocks;
}

// The caller has had these ranges validated by a read_blob() that failed for lack of a valid copy.
Task<Result<Variants<Directory>>> read_variants(VolumeStore& store, const Root& root,
                                                uint32_t column_offset) {
  const auto blocks = co_await list_blocks(store, root, column_offset);
  FIRN_CO_RETURN_IF_ERROR(blocks);
  std::vector<size_t> offsets(1);
  for (const StoredRange& block : *blocks) {
    offsets.push_back(offsets.back() + block.size);
  }
  const Variants<Buffer> envelopes{Buffer::allocate(offsets.back()),
                                   Buffer::allocate(offsets.back())};
  const auto read_block = [&](size_t index) -> Task<Result<void>> {
    const StoredRange& block = (*blocks)[index];
    const std::span<uint8_t> first = envelopes[0].get_span().subspan(offsets[index], block.size);
    const std::span<uint8_t> second = envelopes[1].get_span().subspan(offsets[index], block.size);
    const Result<void> result = co_await store.reader.read(block, first);
    std::ranges::copy(first, second.begin());
    if (index == 0 || !has_error_code(result, ErrorCode::DataLoss)) {
      co_return result;
    }
    std::ranges::fill(first, 0);
    std::ranges::fill(second, 1);
    co_return Result<void>();
  };
  const Result<void> read = co_await run_in_parallel(blocks->size(), kReadsInFlightMax, read_block);
  FIRN_CO_RETURN_IF_ERROR(read);
  Variants<Directory> directories;
  for (size_t index = 0; index < envelopes.size(); ++index) {
    update_envelope_checksum(envelopes[index].get_span());
    Result<Directory> directory = decode_envelope<Directory>(envelopes[index].get_span());
    if (has_error_code(directory, ErrorCode::Corrupt)) {
      co_return make_structure_error();
    }
    FIRN_CO_RETURN_IF_ERROR(directory);
    directories[index] = std::move(*directory);
  }
  co_return directories;
}

// Gives each index that a damaged row may have had a placeholder, so that the replay of the log
// does not assign it to another extent.
Result<std::vector<DirectoryExtent>> merge_extents(const Variants<Directory>& variants,
                                                   std::set<uint32_t>& unknown_indexes) {
  std::vector<DirectoryExtent> rows;
  bool follows_damage = false;
  for (size_t position = 0; position < variants[0].extents.size(); ++position) {
    const DirectoryExtent& row = variants[0].extents[position];
    if (!has_same_encoding(row, variants[1].extents[position])) {
      follows_damage = true;
      continue;
    }
    for (uint32_t index = rows.empty() ? 0 : rows.back().extent_index + 1;
         follows_damage && index < std::min(row.extent_index, kExtentCountMax); ++index) {
      rows.push_back({.extent_index = index});
      unknown_indexes.insert(index);
    }
    follows_damage = false;
    rows.push_back(row);
  }
  if (follows_damage) {
    return make_structure_error();
  }
  return rows;
}

// A damaged row may belong to any page from that of the previous intact row to that of the next.
std::vector<DirectoryChunk> merge_chunks(const Variants<Directory>& variants,
                                         const std::set<uint32_t>& unknown_indexes,
                                         PageSet& unknown_pages) {
  std::vector<DirectoryChunk> rows;
  bool follows_damage = false;
  const auto add_unknown_pages = [&](size_t first_index, size_t last_index) {
    for (size_t index = first_index; index <= last_index && index < unknown_pages.size(); ++index) {
      unknown_pages.set(index);
    }
  };
  for (size_t position = 0; position < variants[0].chunks.size(); ++position) {
    const DirectoryChunk& row = variants[0].chunks[position];
    if (!has_same_encoding(row, variants[1].chunks[position])) {
      follows_damage = true;
      continue;
    }
    if (std::exchange(follows_damage, false)) {
      add_unknown_pages(rows.empty() ? 0 : rows.back().page_index, row.page_index);
    }
    if (unknown_indexes.contains(row.chunk.location.extent_index)) {
      add_unknown_pages(row.page_index, row.page_index);
    }
    rows.push_back(row);
  }
  if (follows_damage) {
    add_unknown_pages(rows.empty() ? 0 : rows.back().page_index, unknown_pages.size());
  }
  std::erase_if(rows, [&](const DirectoryChunk& row) {
    return row.page_index < unknown_pages.size() && unknown_pages.test(row.page_index);
  });
  return rows;
}

Result<Directory> merge_variants(const Variants<Directory>& variants, PageSet& unknown_pages) {
  if (variants[0].extents.size() != variants[1].extents.size() ||
      variants[0].chunks.size() != variants[1].chunks.size() ||
      !has_same_encoding(variants[0].catalog.ancestors, variants[1].catalog.ancestors)) {
    return make_structure_error();
  }
  std::set<uint32_t> unknown_indexes;
  Result<std::vector<DirectoryExtent>> extents = merge_extents(variants, unknown_indexes);
  FIRN_RETURN_IF_ERROR(extents);
  return Directory{.extents = std::move(*extents),
                   .chunks = merge_chunks(variants, unknown_indexes, unknown_pages),
                   .catalog = {.ancestors = variants[0].catalog.ancestors}};
}

}  // namespace

Task<Result<PageSet>> load_partial_checkpoint(VolumeStore& store, const Root& root) {
  PageSet unknown_pages(store.map.get_page_count());
  const DirectoryReader read_rows = [&](uint32_t column_offset) -> Task<Result<Directory>> {
    const auto variants = co_await read_variants(store, root, column_offset);
    FIRN_CO_RETURN_IF_ERROR(variants);
    co_return merge_variants(*variants, unknown_pages);
  };
  const Result<Directory> directory = co_await read_directory(store, root, read_rows);
  FIRN_CO_RETURN_IF_ERROR(directory);
  FIRN_CO_RETURN_IF_ERROR(load_extent_table(store, *directory));
  FIRN_CO_RETURN_IF_ERROR(store.map.load_directory(*directory));
  co_return unknown_pages;
}

}  // namespace firn
