#include "volume/checkpoint/checkpoint_writer.h"

#include <algorithm>

#include "base/checksum.h"
#include "base/threshold.h"

namespace firn {
namespace {

constexpr Duration kRowCost = 30ns;
constexpr Threshold kRowsPerChecksumMax(256);
// After this wait for pages, the rest of the checkpoint extends images instead of replacing them.
constexpr Duration kLoadTimeout = 1s;

// Encodes `rows` as Encoder does, at `output`. Advances `output` and extends `checksum`.
template <typename Row>
Task<> encode_rows(std::span<const Row> rows, uint8_t*& output, uint32_t& checksum,
                   WorkQueue& work) {
  const uint8_t* unchecked = output;
  encode_into(static_cast<uint32_t>(rows.size()), output);
  output += sizeof(uint32_t);
  do {
    const size_t count = std::min(rows.size(), kRowsPerChecksumMax.get());
    Encoder encoder(output);
    for (const Row& row : rows.first(count)) {
      encoder.encode_field(row);
    }
    rows = rows.subspan(count);
    output += encoder.get_size();
    checksum = extend_checksum(checksum, ByteSpan(std::exchange(unchecked, output), output));
    if (work.add_cost(static_cast<int64_t>(count) * kRowCost)) {
      co_await work.wait_for_slice();
    }
  } while (!rows.empty());
}

// Nothing that is stored refers to an extent that is added during the call.
Task<std::vector<DirectoryExtent>> list_extents(
    const ExtentTable& extents, std::function<bool(uint32_t, const Extent&)> is_listed,
    WorkQueue& work) {
  std::vector<DirectoryExtent> rows;
  const uint32_t extent_count = extents.get_extents().size();
  rows.reserve(extent_count);
  for (uint32_t index = 0; index < extent_count; ++index) {
    if (const Extent& extent = extents.get(index); extent.exists && is_listed(index, extent)) {
      rows.push_back({index, extent.id, extent.nonce, static_cast<uint16_t>(extent.column_index),
                      static_cast<uint16_t>(extent.stored_blocks), extent.kind,
                      extent.retained_bytes});
    }
    if (work.add_cost(kRowCost)) {
      co_await work.wait_for_slice();
    }
  }
  co_return rows;
}

// Returns the ranges that hold `bytes` in order, and adds their records to `records`.
Task<std::vector<StoredRange>> write_parts(AppendAccess store, Buffer bytes, bool is_retained,
                                           std::vector<ChunkLocation>& records, WorkQueue& work) {
  const size_t record_bytes = get_map_record_bytes_max(store.writer);
  std::vector<StoredRange> parts(divide_rounding_up(bytes.size(), record_bytes));
  const auto write_part = [&](size_t part_index) -> Task<Result<void>> {
    const size_t offset = part_index * record_bytes;
    const Buffer part = bytes.slice(offset, std::min(record_bytes, bytes.size() - offset));
    co_await work.wait_for_slice();
    work.add_cost(RecordWriter::estimate_cost(part.size()));
    const StoredRecord stored = co_await store.writer.write_bytes(ExtentKind::Map, part);
    if (is_retained) {
      store.extents.add_retained_bytes(stored.location.extent_index, part.size());
    } else {
      store.extents.add_live_bytes(stored.location.extent_index, part.size());
    }
    records.push_back({stored.location, static_cast<uint32_t>(part.size())});
    parts[part_index] = store.extents.get_range(stored.location, part.size());
    co_return Result<void>{};
  };
  co_await run_in_parallel(parts.size(), kDirectoryRecordsInFlightMax, write_part);
  co_return parts;
}

Task<StoredBlob> write_blob(AppendAccess store, Buffer bytes, bool is_retained, WorkQueue& work) {
  for (StoredBlob blob;; ++blob.depth) {
    DirectoryIndex index;
    index.parts = co_await write_parts(store, bytes, is_retained, blob.records, work);
    if (index.parts.size() == 1) {
      blob.top = index.parts[0];
      co_return blob;
    }
    bytes = encode_envelope(index);
  }
}

}  // namespace

Task<> write_map_pages(CopyAccess store, const PageSet& pages, WorkQueue& work) {
  BlockMap& map = store.map;
  PageWriter writer(store.extents, store.writer, work,
                    [&map](uint32_t page_index, const PageImage& chunks) {
                      map.finish_page_update(page_index, chunks);
                    });
  bool may_load = true;
  for (size_t next_index = pages.find_first(); next_index != PageSet::npos;) {
    const MapPager::PagePins batch = store.pager.pin_batch(pages, next_index);
    std::vector<uint32_t> rewritten_pages;
    for (const uint32_t page_index : batch.get_page_indexes()) {
      if (may_load && !map.find_page(page_index)->resident &&
          map.get_page_update(page_index, /*is_final=*/false).rewrite_due) {
        rewritten_pages.push_back(page_index);
      }
    }
    if (!rewritten_pages.empty()) {
      store.pager.start_loads(rewritten_pages);
      const Result<void> loaded = co_await store.pager.wait_for_loads(
          rewritten_pages, store.environment.runtime.get_time() + kLoadTimeout);
      may_load = !has_error_code(loaded, ErrorCode::Timeout);
    }
    for (const uint32_t page_index : batch.get_page_indexes()) {
      co_await writer.add_page(page_index,
                               map.get_page_update(page_index, /*is_final=*/true).changes);
    }
  }
  co_await writer.finish();
}

Task<Directory> build_directory(SpaceView store, const SnapshotCatalog& catalog,
                                const std::vector<uint32_t>& deleted_extents,
                                std::vector<DirectoryChunk> chunks, WorkQueue& work) {
  // The catalog comes first, so that the rows show every extent that it refers to as retained.
  Directory directory{
      .chunks = std::move(chunks), .live_bytes = store.map.get_live_bytes(), .catalog = catalog};
  auto next_deleted = deleted_extents.begin();
  bool has_inherited_extent = false;
  const auto is_kept = [&](uint32_t index, const Extent& extent) {
    const bool is_deleted = next_deleted != deleted_extents.end() && *next_deleted == index;
    next_deleted += is_deleted ? 1 : 0;
    has_inherited_extent |= !is_deleted && store.extents.is_inherited(extent);
    return !is_deleted;
  };
  directory.extents = co_await list_extents(store.extents, is_kept, work);
  if (!has_inherited_extent) {
    directory.catalog.ancestors.clear();
  }
  co_return directory;
}

Task<std::vector<DirectoryChunk>> list_chunks(const BlockMap& map, WorkQueue& work) {
  // Only checkpoints change page images, so yielding here is safe.
  std::vector<DirectoryChunk> chunks;
  chunks.reserve(map.get_chunk_count());
  for (uint32_t index = 0; index < map.get_page_count(); ++index) {
    if (const MapPage* page = map.find_page(index)) {
      for (const ChunkLocation& chunk : page->image) {
        chunks.push_back({index, chunk});
        work.add_cost(kRowCost);
      }
    }
    if (work.add_cost(kRowCost)) {
      co_await work.wait_for_slice();
    }
  }
  co_return chunks;
}

Task<std::vector<DirectoryExtent>> list_retained_extents(SpaceView store, WorkQueue& work) {
  return list_extents(
      store.extents,
      [](uint32_t /*index*/, const Extent& extent) { return extent.retained_bytes > 0; }, work);
}

Task<Buffer> encode_directory(const Directory& directory, WorkQueue& work) {
  const Buffer frame =
      encode_value(Directory{.live_bytes = directory.live_bytes, .catalog = directory.catalog});
  const Buffer envelope =
      Buffer::allocate(kEnvelopeHeaderBytes + frame.size() +
                       (directory.extents.size() * get_encoded_size(DirectoryExtent{})) +
                       (directory.chunks.size() * get_encoded_size(DirectoryChunk{})));
  uint8_t* output = envelope.data() + kEnvelopeHeaderBytes;
  uint32_t checksum = 0;
  co_await encode_rows<DirectoryExtent>(directory.extents, output, checksum, work);
  co_await encode_rows<DirectoryChunk>(directory.chunks, output, checksum, work);
  std::ranges::copy(frame.get_span().subspan(2 * sizeof(uint32_t)), output);  // After both counts.
  checksum = extend_checksum(checksum, ByteSpan(output, envelope.data() + envelope.size()));
  write_envelope_header(Directory::kFormat, envelope.get_span(), checksum);
  co_return envelope;
}

Task<StoredBlob> write_live_blob(AppendAccess store, Buffer bytes, WorkQueue& work) {
  return write_blob(store, std::move(bytes), /*is_retained=*/false, work);
}

Task<StoredBlob> write_retained_directory(AppendAccess store, const Directory& directory,
                                          WorkQueue& work) {
  const Buffer bytes = co_await encode_directory(directory, work);
  co_return co_await write_blob(store, bytes, /*is_retained=*/true, work);
}

Task<StoredBlob> write_retained_moves(AppendAccess store, const MoveList& list, WorkQueue& work) {
  const Buffer bytes = Buffer::allocate(kEnvelopeHeaderBytes + get_encoded_size(MoveList{}) +
                                        (list.moves.size() * get_encoded_size(Move{})) +
                                        (list.victim_indexes.size() * sizeof(uint32_t)));
  uint8_t* output = bytes.data() + kEnvelopeHeaderBytes;
  uint32_t checksum = 0;
  co_await encode_rows<Move>(list.moves, output, checksum, work);
  co_await encode_rows<uint32_t>(list.victim_indexes, output, checksum, work);
  write_envelope_header(MoveList::kFormat, bytes.get_span(), checksum);
  co_return co_await write_blob(store, bytes, /*is_retained=*/true, work);
}

Task<std::vector<StoredBytes>> write_retained_buffers(AppendAccess store,
                                                      std::span<const Buffer> buffers,
                                                      WorkQueue& work) {
  // A group is one buffer, or consecutive ones that fit into a record.
  std::vector<size_t> first_indexes;
  std::vector<uint64_t> group_sizes;
  for (size_t index = 0; index < buffers.size(); ++index) {
    if (index == 0 ||
        group_sizes.back() + buffers[index].size() > get_map_record_bytes_max(store.writer)) {
      first_indexes.push_back(index);
      group_sizes.push_back(0);
    }
    group_sizes.back() += buffers[index].size();
  }
  first_indexes.push_back(buffers.size());
  std::vector<StoredBytes> stored(buffers.size());
  const auto write_group = [&](size_t group_index) -> Task<Result<void>> {
    const size_t first_index = first_indexes[group_index];
    const auto group = buffers.subspan(first_index, first_indexes[group_index + 1] - first_index);
    const Buffer bytes = Buffer::allocate(group_sizes[group_index]);
    for (uint8_t* output = bytes.data(); const Buffer& buffer : group) {
      output = std::ranges::copy(buffer.get_span(), output).out;
    }
    StoredBytes whole;
    whole.parts = co_await write_parts(store, bytes, /*is_retained=*/true, whole.records, work);
    if (whole.parts.size() != 1) {
      stored[first_index] = std::move(whole);
      co_return Result<void>{};
    }
    Location location = whole.records[0].location;
    for (size_t index = 0; index < group.size(); ++index) {
      if (const auto size = static_cast<uint32_t>(group[index].size()); size > 0) {
        stored[first_index + index].parts.push_back(store.extents.get_range(location, size));
        stored[first_index + index].records.push_back({location, size});
        location.offset += size;
      }
    }
    co_return Result<void>{};
  };
  co_await run_in_parallel(group_sizes.size(), kDirectoryRecordsInFlightMax, write_group);
  co_return stored;
}

Task<StoredBlob> finish_retained_blob(AppendAccess store, StoredBytes bytes, WorkQueue& work) {
  StoredBlob blob{.top = bytes.parts.at(0)};
  if (bytes.parts.size() > 1) {
    const Buffer index = encode_envelope(DirectoryIndex{std::move(bytes.parts)});
    blob = co_await write_blob(store, index, /*is_retained=*/true, work);
    ++blob.depth;
  }
  std::ranges::copy(bytes.records, std::back_inserter(blob.records));
  co_return blob;
}

Task<EncodedChunks> encode_chunks(std::vector<DirectoryChunk> chunks, WorkQueue& work) {
  const Buffer list =
      Buffer::allocate(sizeof(uint32_t) + (chunks.size() * get_encoded_size(DirectoryChunk{})));
  uint8_t* output = list.data();
  uint32_t list_checksum = 0;
  co_await encode_rows<DirectoryChunk>(chunks, output, list_checksum, work);
  const Buffer rows = list.slice(sizeof(uint32_t));
  co_return EncodedChunks{rows, compute_checksum(rows.get_span())};
}

void RetainedDirectoryWriter::append_chunks(const EncodedChunks& chunks,
                                            const StoredBytes& stored) {
  row_bytes_ += chunks.rows.size();
  row_checksum_ = combine_checksums(row_checksum_, chunks.checksum, chunks.rows.size());
  std::ranges::copy(stored.parts, std::back_inserter(rows_.parts));
  std::ranges::copy(stored.records, std::back_inserter(rows_.records));
}

// One record holds the head, which precedes the chunks, and the tail.
Task<StoredBlob> RetainedDirectoryWriter::finish_directory(uint64_t live_bytes) {
  constexpr uint32_t kCountBytes = 2 * sizeof(uint32_t);  // Of the extents and of the chunks.
  constexpr uint32_t kHeadBytes = kEnvelopeHeaderBytes + kCountBytes;
  const Buffer frame = encode_envelope(Directory{.live_bytes = live_bytes});
  encode_into(static_cast<uint32_t>(row_bytes_ / get_encoded_size(DirectoryChunk{})),
              frame.data() + kHeadBytes - sizeof(uint32_t));
  const uint32_t head_checksum =
      compute_checksum(frame.get_span().subspan(kEnvelopeHeaderBytes, kCountBytes));
  // Only its header is written and read.
  const Buffer envelope = Buffer::allocate(frame.size() + row_bytes_);
  write_envelope_header(Directory::kFormat, envelope.get_span(),
                        extend_checksum(combine_checksums(head_checksum, row_checksum_, row_bytes_),
                                        frame.get_span().subspan(kHeadBytes)));
  copy_bytes(envelope.get_span().first(kEnvelopeHeaderBytes), frame.data());

  const std::vector<StoredRange> frame_parts =
      co_await write_parts(store_, frame, /*is_retained=*/true, rows_.records, work_);
  FIRN_CHECK(frame_parts.size() == 1);
  StoredRange head = frame_parts[0];
  head.size = kHeadBytes;
  StoredRange tail = frame_parts[0];
  tail.offset += kHeadBytes;
  tail.size -= kHeadBytes;
  rows_.parts.insert(rows_.parts.begin(), head);
  rows_.parts.push_back(tail);
  co_return co_await finish_retained_blob(store_, std::move(rows_), work_);
}

}  // namespace firn
