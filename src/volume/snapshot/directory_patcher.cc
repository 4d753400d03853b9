#include "volume/snapshot/directory_patcher.h"

#include <algorithm>
#include <map>

#include "base/threshold.h"
#include "volume/checkpoint/checkpoint_loader.h"
#include "volume/checkpoint/checkpoint_writer.h"

namespace firn {
namespace {

// Patches are stored together once they have this size, so that they share blocks.
constexpr Threshold kPendingPatchBytesMax(1 * kMiB, 64);
constexpr Duration kPatchRowCost = 20ns;

// Bytes that the old and the new directory have in common.
struct CommonRun {
  uint64_t old_offset = 0;
  uint64_t new_offset = 0;
  uint64_t size = 0;
};

// A new directory whose added bytes are not stored yet.
struct DirectoryPatch {
  // Each kept range follows `added_size` of the added bytes. The rest of those follows the last.
  struct Step {
    uint64_t added_size = 0;
    StoredRange kept_range;
  };

  SnapshotEntry snapshot;
  std::vector<Step> steps;
  std::vector<uint8_t> added_bytes;
  std::vector<ChunkLocation> kept_records;
};

// Returns the ranges that hold the bytes of `blob`, in order.
Task<Result<std::vector<StoredRange>>> read_leaf_ranges(ReadAccess store, const StoredBlob& blob) {
  if (blob.depth == 0) {
    co_return std::vector<StoredRange>(1, blob.top);
  }
  const Result<Buffer> bytes = co_await read_blob(store, blob.top, blob.depth - 1);
  FIRN_CO_RETURN_IF_ERROR(bytes);
  Result<DirectoryIndex> index = decode_envelope<DirectoryIndex>(bytes->get_span());
  FIRN_CO_RETURN_IF_ERROR(index);
  co_return std::move(index->parts);
}

// Applies `replacements` to the rows of `directory`, and returns the ascending runs of the others.
Task<std::vector<CommonRun>> replace_rows(Directory& directory,
                                          std::span<const PageReplacement* const> replacements,
                                          WorkQueue& work) {
  const uint64_t row_bytes = get_encoded_size(DirectoryChunk{});
  const uint64_t first_offset = kEnvelopeHeaderBytes + (2 * sizeof(uint32_t)) +
                                (directory.extents.size() * get_encoded_size(DirectoryExtent{}));
  const std::vector<DirectoryChunk> old_rows = std::exchange(directory.chunks, {});
  std::vector<DirectoryChunk>& rows = directory.chunks;
  std::vector<CommonRun> runs;
  auto next_row = old_rows.begin();
  const auto keep_rows = [&](auto end) {
    if (next_row != end) {
      runs.push_back({first_offset + ((next_row - old_rows.begin()) * row_bytes),
                      first_offset + (rows.size() * row_bytes), (end - next_row) * row_bytes});
      rows.insert(rows.end(), next_row, end);
      work.add_cost((end - next_row) * kPatchRowCost);
    }
  };
  for (const PageReplacement* replacement : replacements) {
    const auto replaced = std::ranges::equal_range(
        next_row, old_rows.end(), replacement->page_index, {}, &DirectoryChunk::page_index);
    keep_rows(replaced.begin());
    next_row = replaced.end();
    for (const ChunkLocation& chunk : replacement->image) {
      rows.push_back({replacement->page_index, chunk});
    }
    if (work.add_cost(kPatchRowCost)) {
      co_await work.wait_for_slice();
    }
  }
  keep_rows(old_rows.end());
  co_return runs;
}

// Finds the record of a directory that holds one of its ranges.
class RecordFinder {
 public:
  RecordFinder(const ExtentTable& extents, std::span<const ChunkLocation> records) {
    for (const ChunkLocation& record : records) {
      const ExtentId extent_id = extents.get(record.location.extent_index).id;
      records_.emplace(std::pair(extent_id, record.location.offset + record.size), record);
    }
  }

  std::optional<ChunkLocation> find_record(const StoredRange& range) const {
    const auto entry = records_.lower_bound({range.extent_id, range.offset + range.size});
    return entry != records_.end() && entry->first.first == range.extent_id &&
                   entry->second.location.offset <= range.offset
               ? std::optional(entry->second)
               : std::nullopt;
  }

 private:
  std::map<std::pair<ExtentId, uint32_t>, ChunkLocation> records_;  // By extent and end offset.
};

Task<Result<DirectoryPatch>> build_patch(ReadAccess store, const SnapshotEntry& snapshot,
                                         std::span<const PageReplacement* const> replacements,
                                         const MoveTable& moves, WorkQueue& work) {
  const auto leaves = co_await read_leaf_ranges(store, snapshot.directory);
  FIRN_CO_RETURN_IF_ERROR(leaves);
  Result<Directory> directory = co_await read_stored<Directory>(store, snapshot.directory);
  FIRN_CO_RETURN_IF_ERROR(directory);
  const std::vector<CommonRun> runs = co_await replace_rows(*directory, replacements, work);
  const Buffer bytes = co_await encode_directory(*directory, work);

  const RecordFinder finder(store.extents, snapshot.directory.records);
  DirectoryPatch patch{.snapshot = snapshot};
  uint64_t covered_size = 0;  // Of `bytes`.
  const auto add_bytes_until = [&](uint64_t end_offset) {
    patch.added_bytes.insert(patch.added_bytes.end(), bytes.data() + covered_size,
                             bytes.data() + end_offset);
    return end_offset - std::exchange(covered_size, end_offset);
  };
  auto leaf = leaves->begin();
  uint64_t leaf_offset = 0;
  for (const CommonRun& run : runs) {
    for (uint64_t done_size = 0; done_size < run.size;) {
      // The leaves cover the old directory, which was read from them.
      for (; leaf_offset + leaf->size <= run.old_offset + done_size; ++leaf) {
        leaf_offset += leaf->size;
      }
      const uint64_t skipped_size = run.old_offset + done_size - leaf_offset;
      StoredRange range = *leaf;
      range.offset += skipped_size;
      range.size = std::min(range.size - skipped_size, run.size - done_size);
      if (const std::optional<ChunkLocation> record = finder.find_record(range);
          record && !moves.is_victim(record->location.extent_index)) {
        patch.steps.push_back({add_bytes_until(run.new_offset + done_size), range});
        covered_size += range.size;
        patch.kept_records.push_back(*record);
      }
      done_size += range.size;
      if (work.add_cost(kPatchRowCost)) {
        co_await work.wait_for_slice();
      }
    }
  }
  add_bytes_until(bytes.size());
  std::ranges::sort(patch.kept_records, {}, [](const ChunkLocation& record) {
    return std::pair(record.location.extent_index, record.location.offset);
  });
  patch.kept_records.erase(std::ranges::unique(patch.kept_records).begin(),
                           patch.kept_records.end());
  co_return patch;
}

// `added_parts` hold the added bytes of `patch`.
DirectoryIndex build_patch_index(const DirectoryPatch& patch,
                                 std::vector<StoredRange> added_parts) {
  DirectoryIndex index;
  auto part = added_parts.begin();
  for (auto [added_size, kept_range] : patch.steps) {
    while (added_size > 0) {
      StoredRange& prefix = index.parts.emplace_back(*part);
      prefix.size = std::min<uint64_t>(prefix.size, added_size);
      added_size -= prefix.size;
      part->offset += prefix.size;
      part->size -= prefix.size;
      part += part->size == 0 ? 1 : 0;
    }
    index.parts.push_back(kept_range);
  }
  index.parts.insert(index.parts.end(), part, added_parts.end());
  return index;
}

Task<> store_patches(AppendAccess store, std::vector<DirectoryPatch> patches,
                     std::vector<SnapshotEntry>& output, WorkQueue& work) {
  std::vector<Buffer> buffers;
  buffers.reserve(patches.size());
  for (const DirectoryPatch& patch : patches) {
    buffers.push_back(Buffer::copy_from(patch.added_bytes));
  }
  const std::vector<StoredBytes> added = co_await write_retained_buffers(store, buffers, work);
  for (size_t index = 0; index < patches.size(); ++index) {
    buffers[index] = encode_envelope(build_patch_index(patches[index], added[index].parts));
  }
  std::vector<StoredBytes> indexes = co_await write_retained_buffers(store, buffers, work);
  for (size_t index = 0; index < patches.size(); ++index) {
    StoredBlob blob = co_await finish_retained_blob(store, std::move(indexes[index]), work);
    ++blob.depth;
    std::ranges::copy(added[index].records, std::back_inserter(blob.records));
    std::ranges::copy(patches[index].kept_records, std::back_inserter(blob.records));
    output.push_back(std::move(patches[index].snapshot));
    output.back().directory = std::move(blob);
  }
}

}  // namespace

Task<Result<std::vector<SnapshotEntry>>> patch_directories(
    CopyAccess store, std::span<const SnapshotEntry> snapshots,
    std::span<const PageReplacement> replacements, const MoveTable& moves, WorkQueue& work) {
  std::vector<SnapshotEntry> changed;
  std::vector<DirectoryPatch> patches;
  uint64_t pending_bytes = 0;
  for (uint32_t index = 0; index < snapshots.size(); ++index) {
    std::vector<const PageReplacement*> own_replacements;
    for (const PageReplacement& replacement : replacements) {
      if (replacement.first_map_index <= index && index < replacement.end_map_index) {
        own_replacements.push_back(&replacement);
      }
      if (work.add_cost(kPatchRowCost)) {
        co_await work.wait_for_slice();
      }
    }
    if (own_replacements.empty() && !moves.has_victim(snapshots[index].directory.records)) {
      continue;
    }
    Result<DirectoryPatch> patch =
        co_await build_patch(store, snapshots[index], own_replacements, moves, work);
    FIRN_CO_RETURN_IF_ERROR(patch);
    pending_bytes +=
        patch->added_bytes.size() + (patch->steps.size() * sizeof(DirectoryPatch::Step));
    patches.push_back(std::move(*patch));
    if (pending_bytes >= kPendingPatchBytesMax.get()) {
      Task<> stored = store_patches(store, std::exchange(patches, {}), changed, work);
      co_await stored;
      pending_bytes = 0;
    }
  }
  co_await store_patches(store, std::move(patches), changed, work);
  co_return changed;
}

uint64_t estimate_patch_overhead_bytes(const StoredBlob& directory, uint32_t record_bytes_max) {
  uint64_t index_bytes = directory.depth == 0 ? 0 : directory.top.size;
  for (uint8_t level = 1; level < directory.depth; ++level) {
    index_bytes = index_bytes / get_encoded_size(StoredRange{}) * record_bytes_max;
  }
  // The head and the tail are added bytes.
  return index_bytes + get_patch_run_bytes() + encode_envelope(Directory{}).size();
}

}  // namespace firn
