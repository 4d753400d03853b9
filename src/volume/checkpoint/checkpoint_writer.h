// Stores the pages and the directory of a checkpoint while the map keeps changing.
#pragma once

#include <vector>

#include "volume/common/work_scheduler.h"
#include "volume/store/store_access.h"

namespace firn {

inline constexpr size_t kDirectoryRecordsInFlightMax = 8;

// Stores the pages of BlockMap::take_dirty_pages(), as they were at that call.
Task<> write_map_pages(CopyAccess store, const PageSet& pages, WorkQueue& work);

// Lists the latest image of every page.
Task<std::vector<DirectoryChunk>> list_chunks(const BlockMap& map, WorkQueue& work);

// Adds the snapshot catalog and all extents except `deleted_extents` (ascending) to `chunks`.
Task<Directory> build_directory(SpaceView store, const SnapshotCatalog& catalog,
                                const std::vector<uint32_t>& deleted_extents,
                                std::vector<DirectoryChunk> chunks, WorkQueue& work);
Task<std::vector<DirectoryExtent>> list_retained_extents(SpaceView store, WorkQueue& work);

// Returns the same bytes as encode_envelope.
Task<Buffer> encode_directory(const Directory& directory, WorkQueue& work);
// Stores `bytes`. Their records count as live until the caller removes their bytes.
Task<StoredBlob> write_live_blob(AppendAccess store, Buffer bytes, WorkQueue& work);
// These retain the extents of the records instead.
Task<StoredBlob> write_retained_directory(AppendAccess store, const Directory& directory,
                                          WorkQueue& work);
Task<StoredBlob> write_retained_moves(AppendAccess store, const MoveList& list, WorkQueue& work);

struct StoredBytes {
  std::vector<StoredRange> parts;  // In the order of the bytes.
  std::vector<ChunkLocation> records;
};
// Stores and retains each of `buffers`. Small ones share records, and have one part each.
Task<std::vector<StoredBytes>> write_retained_buffers(AppendAccess store,
                                                      std::span<const Buffer> buffers,
                                                      WorkQueue& work);
// Adds the levels of index that `bytes`, which are not empty, need to have a single top.
Task<StoredBlob> finish_retained_blob(AppendAccess store, StoredBytes bytes, WorkQueue& work);

// Rows that several directories may refer to.
struct EncodedChunks {
  Buffer rows;
  uint32_t checksum = 0;
};
Task<EncodedChunks> encode_chunks(std::vector<DirectoryChunk> chunks, WorkQueue& work);

// Like write_retained_directory() for a directory without extents and catalog, whose chunks are
// already stored.
class RetainedDirectoryWriter {
 public:
  RetainedDirectoryWriter(AppendAccess store, WorkQueue& work) : store_(store), work_(work) {}

  void append_chunks(const EncodedChunks& chunks, const StoredBytes& stored);
  Task<StoredBlob> finish_directory(uint64_t live_bytes);

 private:
  AppendAccess store_;
  WorkQueue& work_;
  uint64_t row_bytes_ = 0;
  uint32_t row_checksum_ = 0;
  StoredBytes rows_;
};

}  // namespace firn
