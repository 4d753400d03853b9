#include "volume/snapshot/snapshot_mover.h"

#include <algorithm>
#include <map>

#include "base/threshold.h"
#include "volume/checkpoint/checkpoint_writer.h"
#include "volume/cleaning/relocator.h"
#include "volume/snapshot/directory_patcher.h"
#include "volume/snapshot/snapshot_references.h"

namespace firn {
namespace {

// A longer chain of deltas would make a snapshot's page slower to load than the current one.
constexpr Threshold kDeltaCountMax(8);
// A directory of fewer rows is no larger than the two records that join shared sections.
constexpr Threshold kSharedRowCountMin(512);
constexpr Duration kSharedSectionCost = 1us;
constexpr Duration kMoveCost = 80ns;
constexpr Duration kFragmentCost = 10ns;
constexpr Duration kChangeCost = 500ns;

// Gives every version in the loaded range that refers to a victim a new image, as a delta on the
// previous one if that is smaller.
class HistoryTranslator {
 public:
  HistoryTranslator(CopyAccess store, MapHistory& history, size_t map_count, const MoveTable& moves,
                    WorkQueue& work)
      : store_(store),
        history_(history),
        moves_(moves),
        work_(work),
        changed_maps_(map_count),
        writer_(store.extents, store.writer, work,
                [this](uint32_t key, const PageImage& chunks) { adopt_chunks(key, chunks); }) {}

  Task<Result<void>> translate_pages() {
    const MapHistory::PageVisitor visit = [this](uint32_t page_index,
                                                 std::span<std::vector<Fragment>> versions) {
      return translate_page(page_index, versions);
    };
    const MapHistory::ScanOptions options{.first_page_index = history_.get_first_page_index(),
                                          .end_page_index = history_.get_end_page_index()};
    const Result<void> scanned = co_await history_.scan_pages(options, visit);
    FIRN_CO_RETURN_IF_ERROR(scanned);
    co_await writer_.finish();
    for (const Rewrite& rewrite : rewrites_) {
      const std::span<MapHistory::Version> versions = history_.get_versions(rewrite.page_index);
      if (rewrite.is_delta) {
        PageImage& image = versions[rewrite.version_index].image;
        const PageImage& previous = versions[rewrite.version_index - 1].image;
        image.insert(image.begin(), previous.begin(), previous.end());
      }
      if (work_.add_cost(kMoveCost)) {
        co_await work_.wait_for_slice();
      }
    }
    co_return Result<void>{};
  }

  bool is_map_changed(size_t map_index) const { return changed_maps_[map_index]; }

  // Call it after translate_pages().
  Task<> append_replacements(std::vector<PageReplacement>& output) {
    for (const Rewrite& rewrite : rewrites_) {
      const std::span<MapHistory::Version> versions = history_.get_versions(rewrite.page_index);
      const MapHistory::Version& version = versions[rewrite.version_index];
      output.push_back({rewrite.page_index, version.first_map_index,
                        get_end_map_index(versions, rewrite.version_index), version.image});
      if (work_.add_cost(kMoveCost)) {
        co_await work_.wait_for_slice();
      }
    }
  }

 private:
  struct Rewrite {
    uint32_t page_index = 0;
    uint16_t version_index = 0;
    bool is_delta = false;
  };

  uint32_t get_end_map_index(std::span<const MapHistory::Version> versions, size_t index) const {
    return index + 1 < versions.size() ? versions[index + 1].first_map_index : changed_maps_.size();
  }

  Task<> translate_page(uint32_t page_index, std::span<std::vector<Fragment>> fragments) {
    const std::span<MapHistory::Version> versions = history_.get_versions(page_index);
    size_t delta_count = 0;
    for (size_t index = 0; index < versions.size(); ++index) {
      if (work_.add_cost(std::ssize(fragments[index]) * kFragmentCost)) {
        co_await work_.wait_for_slice();
      }
      if (!moves_.translate(fragments[index]) && !moves_.has_victim(versions[index].image)) {
        delta_count = versions[index].image.size();
        continue;
      }
      std::vector<Fragment> delta;
      bool is_delta = index > 0 && delta_count < kDeltaCountMax.get();
      if (is_delta) {
        delta = compare_fragments(fragments[index - 1], fragments[index]);
        is_delta = 2 * delta.size() < fragments[index].size();
      }
      delta_count = is_delta ? delta_count + 1 : 0;
      const size_t end_map_index = get_end_map_index(versions, index);
      for (size_t map_index = versions[index].first_map_index; map_index < end_map_index;
           ++map_index) {
        changed_maps_[map_index] = true;
      }
      rewrites_.push_back({page_index, static_cast<uint16_t>(index), is_delta});
      const std::span<const Fragment> changes = is_delta ? delta : fragments[index];
      co_await writer_.add_image(rewrites_.size() - 1, page_index, changes);
    }
  }

  void adopt_chunks(uint32_t key, const PageImage& chunks) {
    history_.get_versions(rewrites_[key].page_index)[rewrites_[key].version_index].image = chunks;
    for (const ChunkLocation& chunk : chunks) {
      store_.extents.add_retained_bytes(chunk.location.extent_index, chunk.size);
    }
  }

  CopyAccess store_;
  MapHistory& history_;
  const MoveTable& moves_;
  WorkQueue& work_;
  std::vector<bool> changed_maps_;
  std::deque<Rewrite> rewrites_;  // By page and version.
  PageWriter writer_;
};

// The new directories of some maps of a history. Equal sections of them are stored once.
class SharedDirectoryWriter {
 public:
  SharedDirectoryWriter(AppendAccess store, const MapHistory& history,
                        const std::vector<uint32_t>& map_indexes, WorkQueue& work)
      : store_(store), history_(history), work_(work) {
    for (const uint32_t index : map_indexes) {
      writers_.try_emplace(index, store, work);
    }
  }

  Task<> append_loaded_range() {
    for (uint32_t index = history_.get_first_page_index(); index < history_.get_end_page_index();) {
      const MapHistory::Section section = co_await history_.find_section(index);
      for (size_t group_index = 0; group_index < section.first_map_indexes.size(); ++group_index) {
        co_await append_group(section, group_index);
      }
      index = section.end_page_index;
    }
  }

  Task<StoredBlob> finish_directory(uint32_t map_index) {
    co_await store_pending_groups();
    co_return co_await writers_.at(map_index).finish_directory(history_.get_live_bytes(map_index));
  }

 private:
  using Writers = std::map<uint32_t, RetainedDirectoryWriter>;  // By map index.
  struct PendingGroup {
    std::ranges::subrange<Writers::iterator> writers;
    EncodedChunks chunks;
  };

  // Small sections share records, because the padding of a record each could exceed what a pass
  // frees.
  Task<> append_group(const MapHistory::Section& section, size_t group_index) {
    const std::vector<uint32_t>& first_indexes = section.first_map_indexes;
    const auto first = writers_.lower_bound(first_indexes[group_index]);
    const auto end = group_index + 1 < first_indexes.size()
                         ? writers_.lower_bound(first_indexes[group_index + 1])
                         : writers_.end();
    if (first == end) {
      co_return;
    }
    std::vector<DirectoryChunk> chunks = co_await history_.list_chunks(first->first, section);
    const EncodedChunks encoded = co_await encode_chunks(std::move(chunks), work_);
    pending_groups_.push_back({{first, end}, encoded});
    pending_bytes_ += encoded.rows.size();
    if (pending_bytes_ >= kDirectoryRecordsInFlightMax * get_map_record_bytes_max(store_.writer)) {
      co_await store_pending_groups();
    }
  }

  Task<> store_pending_groups() {
    const std::vector<PendingGroup> groups = std::exchange(pending_groups_, {});
    pending_bytes_ = 0;
    std::vector<Buffer> buffers;
    buffers.reserve(groups.size());
    for (const PendingGroup& group : groups) {
      buffers.push_back(group.chunks.rows);
    }
    const std::vector<StoredBytes> stored = co_await write_retained_buffers(store_, buffers, work_);
    for (size_t index = 0; index < groups.size(); ++index) {
      for (auto& [map_index, writer] : groups[index].writers) {
        writer.append_chunks(groups[index].chunks, stored[index]);
        if (work_.add_cost(kSharedSectionCost)) {
          co_await work_.wait_for_slice();
        }
      }
    }
  }

  AppendAccess store_;
  const MapHistory& history_;
  WorkQueue& work_;
  Writers writers_;
  std::vector<PendingGroup> pending_groups_;
  uint64_t pending_bytes_ = 0;
};

// Translates the loaded range of `history`, and returns the indexes of the snapshots that need a
// new directory. With further ranges that is all, because a range is stored before the next is
// loaded.
Task<Result<std::vector<uint32_t>>> translate_range(CopyAccess store, MapHistory& history,
                                                    std::span<const SnapshotEntry> snapshots,
                                                    const MoveTable& moves, WorkQueue& work) {
  HistoryTranslator translator(store, history, snapshots.size(), moves, work);
  const Result<void> translated = co_await translator.translate_pages();
  FIRN_CO_RETURN_IF_ERROR(translated);
  std::vector<uint32_t> indexes;
  for (uint32_t index = 0; index < snapshots.size(); ++index) {
    if (!history.is_last_range() || translator.is_map_changed(index) ||
        moves.has_victim(snapshots[index].directory.records)) {
      indexes.push_back(index);
    }
  }
  co_return indexes;
}

}  // namespace

Task<Result<void>> copy_victims(CopyAccess store, std::vector<SnapshotEntry> snapshots,
                                MoveList& list, bool may_use_reserve, WorkQueue& work) {
  const MoveTable victims(list);
  MapHistory history(store, work);
  const Result<void> loaded = co_await load_snapshot_maps(history, std::move(snapshots));
  FIRN_CO_RETURN_IF_ERROR(loaded);

  std::map<uint32_t, std::vector<Move>> moves;  // By source extent, so that no sort is long.
  uint64_t copied_bytes = 0;
  Relocator relocator(store, work, copied_bytes);
  if (!may_use_reserve) {
    relocator.stop_when_full();
  }
  relocator.set_copy_handler([&](const MappedRange& range, Location copy_location) {
    store.extents.add_retained_bytes(copy_location.extent_index, range.sector_count * kSectorBytes);
    moves[range.location.extent_index].push_back(
        {range.location, copy_location, range.sector_count});
  });
  const ReferenceVisitor copy_parts = [&](uint32_t page_index, std::span<const Fragment> parts,
                                          bool /*is_current*/) -> Task<> {
    std::vector<MappedRange> ranges;
    for (const Fragment part : parts) {
      if (victims.is_victim(part.get_location().extent_index)) {
        ranges.push_back(BlockMap::get_mapped_range(page_index, part));
      }
    }
    co_await relocator.add_ranges(ranges, ColdTier::Old);
  };
  const Result<void> scanned = co_await visit_references(store, history, true, work, copy_parts);
  const Result<void> copied = co_await relocator.finish();

  size_t move_count = 0;
  for (const auto& [extent_index, extent_moves] : moves) {
    move_count += extent_moves.size();
  }
  list.moves.reserve(move_count);
  for (auto& [extent_index, extent_moves] : moves) {
    std::ranges::sort(extent_moves, {}, [](const Move& move) { return move.source.offset; });
    list.moves.insert(list.moves.end(), extent_moves.begin(), extent_moves.end());
    if (work.add_cost(std::ssize(extent_moves) * kMoveCost)) {
      co_await work.wait_for_slice();
    }
  }
  co_return scanned ? copied : scanned;
}

Task<Result<void>> translate_current_map(CopyAccess store, const MoveTable& moves,
                                         WorkQueue& work) {
  const MapPager::PageVisitor translate_page = [&](uint32_t page_index) -> Task<bool> {
    const MapPage& page = *store.map.find_page(page_index);
    const std::vector<Fragment> changes = moves.find_changes(page.fragments.copy_fragments());
    for (const Fragment change : changes) {
      const MappedRange range = BlockMap::get_mapped_range(page_index, change);
      store.map.assign(range.sector, range.sector_count, range.location);
    }
    if (moves.has_victim(page.image)) {
      store.map.request_rewrite(page_index);
    }
    if (work.add_cost((std::ssize(page.fragments) * kFragmentCost) +
                      (std::ssize(changes) * kChangeCost))) {
      co_await work.wait_for_slice();
    }
    co_return true;
  };
  const PageSet all_pages = PageSet(store.map.get_page_count()).set();
  co_return co_await store.pager.scan_pages(all_pages, work, translate_page);
}

Task<Result<std::vector<SnapshotEntry>>> translate_snapshots(CopyAccess store,
                                                             std::vector<SnapshotEntry> snapshots,
                                                             const MoveTable& moves,
                                                             WorkQueue& work) {
  MapHistory history(store, work);
  const Result<void> loaded = co_await load_snapshot_maps(history, snapshots);
  FIRN_CO_RETURN_IF_ERROR(loaded);
  const auto indexes = co_await translate_range(store, history, snapshots, moves, work);
  FIRN_CO_RETURN_IF_ERROR(indexes);
  std::vector<SnapshotEntry> changed;
  const MapHistory::Section section = co_await history.find_section(0);
  if (history.is_last_range() && section.end_page_index == history.get_end_page_index() &&
      section.row_count_max < kSharedRowCountMin.get()) {
    for (const uint32_t index : *indexes) {
      Directory directory{.live_bytes = history.get_live_bytes(index)};
      directory.chunks = co_await history.list_chunks(index, section);
      snapshots[index].directory = co_await write_retained_directory(store, directory, work);
      changed.push_back(std::move(snapshots[index]));
    }
    co_return changed;
  }
  SharedDirectoryWriter writer(store, history, *indexes, work);
  co_await writer.append_loaded_range();
  while (!history.is_last_range()) {
    const Result<void> range = co_await history.load_range(history.get_end_page_index());
    FIRN_CO_RETURN_IF_ERROR(range);
    const auto translated = co_await translate_range(store, history, snapshots, moves, work);
    FIRN_CO_RETURN_IF_ERROR(translated);
    co_await writer.append_loaded_range();
  }
  for (const uint32_t index : *indexes) {
    snapshots[index].directory = co_await writer.finish_directory(index);
    changed.push_back(std::move(snapshots[index]));
  }
  co_return changed;
}

Task<Result<std::vector<SnapshotEntry>>> patch_snapshots(CopyAccess store,
                                                         std::vector<SnapshotEntry> snapshots,
                                                         const MoveTable& moves, WorkQueue& work) {
  std::vector<PageReplacement> replacements;
  MapHistory history(store, work);
  Result<void> loaded = co_await load_snapshot_maps(history, snapshots);
  while (true) {
    FIRN_CO_RETURN_IF_ERROR(loaded);
    HistoryTranslator translator(store, history, snapshots.size(), moves, work);
    const Result<void> translated = co_await translator.translate_pages();
    FIRN_CO_RETURN_IF_ERROR(translated);
    co_await translator.append_replacements(replacements);
    if (history.is_last_range()) {
      co_return co_await patch_directories(store, snapshots, replacements, moves, work);
    }
    loaded = co_await history.load_range(history.get_end_page_index());
  }
}

Task<Result<uint64_t>> estimate_directory_writes(ReadAccess store,
                                                 std::vector<SnapshotEntry> snapshots,
                                                 WorkQueue& work) {
  const uint64_t snapshot_count = snapshots.size();
  // Each directory has a record for its head and tail, and an index.
  uint64_t size_bytes = snapshot_count * 2 * kBlockBytes;
  MapHistory history(store, work);
  Result<void> loaded = co_await load_snapshot_maps(history, std::move(snapshots));
  for (uint32_t index = 0; loaded;) {
    const MapHistory::Section section = co_await history.find_section(index);
    const uint64_t row_bytes = section.row_count_max * get_encoded_size(DirectoryChunk{});
    size_bytes +=
        (section.first_map_indexes.size() * get_record_block_count(row_bytes) * kBlockBytes) +
        (snapshot_count * get_encoded_size(StoredRange{}));
    index = section.end_page_index;
    if (index == history.get_end_page_index()) {
      if (history.is_last_range()) {
        co_return size_bytes;
      }
      loaded = co_await history.load_range(index);
    }
  }
  co_return forward_error(loaded);
}

}  // namespace firn
