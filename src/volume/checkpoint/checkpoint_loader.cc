#include "volume/checkpoint/checkpoint_loader.h"

#include <algorithm>

#include "base/threshold.h"

namespace firn {
namespace {

constexpr Threshold kReadsInFlightMax(128);
constexpr uint64_t kDirectoryBytesMax = kGiB;

Result<void> validate_range(ReadAccess store, const StoredRange& range) {
  if (range.column_index >= store.ancestors.get_column_count() || range.size == 0 ||
      get_record_block_count(uint64_t{range.offset} + range.size) >
          (range.column_index < store.columns.size() ? store.extents.get_extent_blocks()
                                                     : kExtentBlocksMax)) {
    return make_error(ErrorCode::Corrupt, "invalid checkpoint range: column={} offset={} size={}",
                      range.column_index, range.offset, range.size);
  }
  return {};
}

Task<Result<Buffer>> read_parts(ReadAccess store, std::vector<StoredRange> parts) {
  std::vector<uint64_t> offsets(1);
  for (const StoredRange& part : parts) {
    FIRN_CO_RETURN_IF_ERROR(validate_range(store, part));
    offsets.push_back(offsets.back() + part.size);
  }
  if (offsets.back() > kDirectoryBytesMax) {
    co_return make_error(ErrorCode::Corrupt, "checkpoint directory is too large: size={}",
                         offsets.back());
  }
  Buffer bytes = Buffer::allocate(offsets.back());
  const auto read_part = [&](size_t index) {
    return store.reader.read(parts[index],
                             bytes.get_span().subspan(offsets[index], parts[index].size));
  };
  const Result<void> result =
      co_await run_in_parallel(parts.size(), kReadsInFlightMax.get(), read_part);
  FIRN_CO_RETURN_IF_ERROR(result);
  co_return bytes;
}

}  // namespace

Result<void> load_extent_table(VolumeStore& store, const Directory& directory) {
  for (const DirectoryExtent& row : directory.extents) {
    if (row.extent_index < store.extents.get_extents().size() ||
        row.extent_index >= kExtentCountMax ||
        row.column_index >= store.ancestors.get_column_count()) {
      return make_error(ErrorCode::Corrupt, "invalid directory extent: index={} column={}",
                        row.extent_index, row.column_index);
    }
    store.extents.add_at(row.extent_index, {.id = row.extent_id,
                                            .nonce = row.nonce,
                                            .column_index = row.column_index,
                                            .appended_blocks = row.stored_blocks,
                                            .stored_blocks = row.stored_blocks,
                                            .retained_bytes = row.retained_bytes,
                                            .kind = row.kind});
  }
  return {};
}

Task<Result<Buffer>> read_blob(ReadAccess store, StoredRange top, uint8_t depth,
                               uint32_t column_offset) {
  for (std::vector<StoredRange> parts(1, top);; --depth) {
    for (StoredRange& part : parts) {
      part.column_index += column_offset;
    }
    const Result<Buffer> bytes = co_await read_parts(store, std::move(parts));
    if (!bytes || depth == 0) {
      co_return bytes;
    }
    Result<DirectoryIndex> index = decode_envelope<DirectoryIndex>(bytes->get_span());
    FIRN_CO_RETURN_IF_ERROR(index);
    parts = std::move(index->parts);
  }
}

Task<Result<Directory>> read_directory(VolumeStore& store, const Root& root) {
  const DirectoryReader read_whole = [&](uint32_t column_offset) -> Task<Result<Directory>> {
    const Result<Buffer> bytes =
        co_await read_blob(store, *root.directory, root.directory_depth, column_offset);
    FIRN_CO_RETURN_IF_ERROR(bytes);
    co_return decode_envelope<Directory>(bytes->get_span());
  };
  co_return co_await read_directory(store, root, read_whole);
}

Task<Result<Directory>> read_directory(VolumeStore& store, const Root& root,
                                       const DirectoryReader& read_stored_directory) {
  const size_t own_column_count = root.tail_extent_counters.empty()
                                      ? store.initial_column_count
                                      : root.tail_extent_counters.size();
  if (own_column_count > store.columns.size()) {
    co_return make_error(ErrorCode::Corrupt, "the checkpoint has {} columns, but the volume has {}",
                         own_column_count, store.columns.size());
  }
  std::vector<Ancestor> ancestors;
  if (root.parent) {
    ancestors.push_back(*root.parent);
    const Result<void> opened = co_await store.ancestors.open(ancestors);
    FIRN_CO_RETURN_IF_ERROR(opened);
  }
  const uint32_t column_offset = root.parent ? store.columns.size() : 0;
  Result<Directory> directory = co_await read_stored_directory(column_offset);
  FIRN_CO_RETURN_IF_ERROR(directory);
  if (root.parent) {
    std::ranges::copy(directory->catalog.ancestors, std::back_inserter(ancestors));
    directory->catalog = {.ancestors = ancestors};
  }
  // The columns of the ancestors follow all of the volume's own, including those added since.
  const size_t first_inherited_index = root.parent ? 0 : own_column_count;
  for (DirectoryExtent& row : directory->extents) {
    if (row.column_index >= first_inherited_index) {
      row.column_index = std::min<size_t>(
          row.column_index - first_inherited_index + store.columns.size(), UINT16_MAX);
    }
    row.retained_bytes = root.parent ? 0 : row.retained_bytes;
  }
  const Result<void> opened = co_await store.ancestors.open(directory->catalog.ancestors);
  FIRN_CO_RETURN_IF_ERROR(opened);
  co_return directory;
}

Task<Result<Directory>> load_tables(VolumeStore& store, const Root& root) {
  if (!root.directory) {
    co_return Directory{};
  }
  Result<Directory> directory = co_await read_directory(store, root);
  FIRN_CO_RETURN_IF_ERROR(directory);
  FIRN_CO_RETURN_IF_ERROR(load_extent_table(store, *directory));
  store.catalog = directory->catalog;
  co_return directory;
}

Task<Result<void>> load_checkpoint(VolumeStore& store, const Root& root) {
  const Result<Directory> directory = co_await load_tables(store, root);
  FIRN_CO_RETURN_IF_ERROR(directory);
  co_return store.map.load_directory(*directory);
}

}  // namespace firn
