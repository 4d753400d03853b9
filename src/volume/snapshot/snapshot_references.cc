#include "volume/snapshot/snapshot_references.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "volume/map/fragment_merge.h"

namespace firn {
namespace {

constexpr Duration kChunkCost = 30ns;
constexpr Duration kPartCost = 100ns;

std::pair<uint32_t, uint32_t> get_end_key(Fragment fragment) {
  const Location end = fragment.get_location().skip_sectors(fragment.get_sector_count());
  return {end.extent_index, end.offset};
}

// Returns the parts of `after` that `before` does not map to the same location. Both ascend.
std::vector<Fragment> find_added_parts(std::span<const Fragment> before,
                                       std::span<const Fragment> after) {
  std::vector<Fragment> parts;
  size_t index = 0;
  for (const Fragment fragment : after) {
    if (index < before.size() && before[index] == fragment) {
      ++index;
      continue;
    }
    uint32_t start = fragment.get_start();
    for (index = find_first_overlap(before, start);
         index < before.size() && before[index].get_start() < fragment.get_end(); ++index) {
      const Fragment old = before[index].clip(fragment.get_start(), fragment.get_end());
      if (old == fragment.slice(old.get_start(), old.get_end())) {
        if (start < old.get_start()) {
          parts.push_back(fragment.slice(start, old.get_start()));
        }
        start = old.get_end();
      }
    }
    if (start < fragment.get_end()) {
      parts.push_back(fragment.slice(start, fragment.get_end()));
    }
  }
  return parts;
}

class ReferenceCounter {
 public:
  ReferenceCounter(ReadAccess store, WorkQueue& work, UnreadablePages* unreadable_pages)
      : store_(store), work_(work), unreadable_pages_(unreadable_pages) {}

  Task<Result<void>> count_maps(std::vector<StoredBlob> directories, bool are_clone_bases) {
    are_clone_bases_ = are_clone_bases;
    MapHistory history(store_, work_);
    const Result<void> added = co_await history.add_maps(directories);
    FIRN_CO_RETURN_IF_ERROR(added);
    const std::vector<ChunkLocation> records = co_await list_blob_records(directories, work_);
    for (const ChunkLocation& record : records) {
      if (!store_.extents.contains(record.location, record.size)) {
        co_return make_error(ErrorCode::Corrupt, "a snapshot's directory has an unknown extent");
      }
      add_reference(record.location, record.size, false, std::nullopt);
    }
    const ReferenceVisitor count_parts = [&](uint32_t page_index, std::span<const Fragment> parts,
                                             bool is_current) -> Task<> {
      for (const Fragment part : parts) {
        add_reference(part.get_location(), part.get_sector_count() * kSectorBytes, is_current,
                      page_index);
      }
      if (std::exchange(last_page_index_, page_index) != page_index) {
        count_chunks(page_index, history.get_versions(page_index));
      }
      co_return;
    };
    last_page_index_.reset();
    co_return co_await visit_references(store_, history, !are_clone_bases, work_, count_parts,
                                        unreadable_pages_);
  }

  std::vector<ExtentReferences> take_references() { return std::move(references_); }

 private:
  void add_reference(Location location, uint32_t size, bool is_current,
                     std::optional<uint32_t> page_index) {
    references_.resize(std::max<size_t>(references_.size(), location.extent_index + 1));
    ExtentReferences& references = references_[location.extent_index];
    references.by_snapshot |= !is_current;
    references.by_clone_base |= are_clone_bases_;
    if (!are_clone_bases_) {
      references.byte_count += size;
      ++references.range_count;
    }
    if (!are_clone_bases_ && page_index && *page_index >= references.end_page_index) {
      references.page_run_count +=
          references.page_count == 0 || *page_index > references.end_page_index ? 1 : 0;
      ++references.page_count;
      references.end_page_index = *page_index + 1;
    }
  }

  void count_chunks(uint32_t page_index, std::span<const MapHistory::Version> versions) {
    std::vector<ChunkLocation> chunks;
    for (const MapHistory::Version& version : versions) {
      chunks.insert(chunks.end(), version.image.begin(), version.image.end());
    }
    std::ranges::sort(chunks, {}, [](const ChunkLocation& chunk) {
      return std::pair(chunk.location.extent_index, chunk.location.offset);
    });
    work_.add_cost(std::ssize(chunks) * kChunkCost);
    chunks.erase(std::ranges::unique(chunks).begin(), chunks.end());
    for (const ChunkLocation& chunk : chunks) {
      add_reference(chunk.location, chunk.size, false, page_index);
    }
    if (!are_clone_bases_ && page_index < store_.map.get_page_count() &&
        store_.map.find_page(page_index) != nullptr) {
      for (const ChunkLocation& chunk : store_.map.find_page(page_index)->image) {
        if (std::ranges::count(chunks, chunk) == 0) {
          add_reference(chunk.location, chunk.size, true, page_index);
        }
      }
    }
  }

  ReadAccess store_;
  WorkQueue& work_;
  UnreadablePages* unreadable_pages_;
  bool are_clone_bases_ = false;
  std::optional<uint32_t> last_page_index_;
  std::vector<ExtentReferences> references_;
};

}  // namespace

std::vector<Fragment> PageReferences::add_version(std::span<const Fragment> changes,
                                                  bool is_delta) {
  // Includes all parts that the previous version lacks.
  std::vector<Fragment> candidates = merge_changes(changes);
  if (is_delta) {
    for (const Fragment change : changes) {
      mapped_sector_count_ += change.is_hole() ? 0 : change.get_sector_count();
      apply_change(latest_, change, [this](Fragment replaced) {
        mapped_sector_count_ -= replaced.get_sector_count();
      });
    }
  } else {
    const std::vector<Fragment> previous = std::exchange(latest_, candidates);
    if (!previous.empty()) {
      candidates = find_added_parts(previous, latest_);
    }
    mapped_sector_count_ = 0;
    for (const Fragment fragment : latest_) {
      mapped_sector_count_ += fragment.get_sector_count();
    }
  }
  if (moves_ != nullptr) {
    moves_->translate(candidates);
  }
  if (version_count_++ == 0) {
    first_ = candidates;
    return candidates;
  }
  std::vector<Fragment> parts;
  for (const Fragment part : find_added_parts(first_, candidates)) {
    add_unseen_parts(part, parts);
  }
  return parts;
}

void PageReferences::add_unseen_parts(Fragment fragment, std::vector<Fragment>& output) {
  const size_t first_output_index = output.size();
  const Location location = fragment.get_location();
  uint32_t start = fragment.get_start();
  for (auto entry = seen_.upper_bound({location.extent_index, location.offset});
       entry != seen_.end() && entry->first.first == location.extent_index &&
       entry->second.get_location().offset < get_end_key(fragment).second;
       ++entry) {
    const Fragment seen = entry->second;
    if (const uint32_t end = std::min(seen.get_start(), fragment.get_end()); start < end) {
      output.push_back(fragment.slice(start, end));
    }
    start = std::max(start, seen.get_end());
  }
  if (start < fragment.get_end()) {
    output.push_back(fragment.slice(start, fragment.get_end()));
  }
  for (const Fragment part : std::span(output).subspan(first_output_index)) {
    seen_.emplace(get_end_key(part), part);
  }
}

Task<std::vector<ChunkLocation>> list_blob_records(std::span<const StoredBlob> blobs,
                                                   WorkQueue& work) {
  std::vector<ChunkLocation> records;
  absl::flat_hash_set<std::pair<uint32_t, uint32_t>> locations;
  for (const StoredBlob& blob : blobs) {
    for (const ChunkLocation& record : blob.records) {
      if (locations.emplace(record.location.extent_index, record.location.offset).second) {
        records.push_back(record);
      }
    }
    if (work.add_cost(std::ssize(blob.records) * kChunkCost)) {
      co_await work.wait_for_slice();
    }
  }
  co_return records;
}

Task<Result<void>> load_snapshot_maps(MapHistory& history, std::vector<SnapshotEntry> snapshots) {
  std::vector<StoredBlob> directories;
  std::ranges::transform(snapshots, std::back_inserter(directories), &SnapshotEntry::directory);
  const Result<void> added = co_await history.add_maps(std::move(directories));
  if (!added) {
    co_return make_error(added.error().code, "snapshot {}: {}",
                         snapshots[history.get_map_count()].name, added.error().message);
  }
  co_return Result<void>{};
}

Task<Result<void>> visit_references(ReadAccess store, MapHistory& history, bool include_current_map,
                                    WorkQueue& work, ReferenceVisitor visit,
                                    UnreadablePages* unreadable_pages) {
  const MapHistory::StoredPageVisitor visit_page =
      [&](uint32_t page_index,
          std::span<MapHistory::StoredVersion> versions) -> Task<Result<void>> {
    PageReferences references;
    for (const MapHistory::StoredVersion& version : versions) {
      const std::vector<Fragment> parts = references.add_version(version.changes, version.is_delta);
      FIRN_CO_RETURN_IF_ERROR(history.validate_fragments(page_index, parts));
      co_await visit(page_index, parts, false);
      if (work.add_cost((std::ssize(version.changes) * PageReferences::kFragmentCost) +
                        (std::ssize(parts) * kPartCost))) {
        co_await work.wait_for_slice();
      }
    }
    const MapPage* page = include_current_map && page_index < store.map.get_page_count()
                              ? store.map.find_page(page_index)
                              : nullptr;
    // A page that was first written during the scan may not be resident.
    if (page != nullptr && page->resident) {
      const Duration cost = std::ssize(page->fragments) * PageReferences::kFragmentCost;
      const std::vector<Fragment> parts =
          references.add_version(page->fragments.copy_fragments(), false);
      co_await visit(page_index, parts, true);
      if (work.add_cost(cost)) {
        co_await work.wait_for_slice();
      }
    }
    co_return Result<void>{};
  };
  const MapHistory::ScanOptions options{.include_current_map = include_current_map,
                                        .unreadable_pages = unreadable_pages};
  co_return co_await history.scan_stored_pages(options, visit_page);
}

Task<Result<std::vector<ExtentReferences>>> count_references(ReadAccess store,
                                                             SnapshotCatalog catalog,
                                                             WorkQueue& work,
                                                             UnreadablePages* unreadable_pages) {
  ReferenceCounter counter(store, work, unreadable_pages);
  std::vector<StoredBlob> directories;
  std::ranges::transform(catalog.clone_bases, std::back_inserter(directories),
                         &CloneBase::directory);
  const Result<void> bases = co_await counter.count_maps(directories, true);
  FIRN_CO_RETURN_IF_ERROR(bases);
  if (!catalog.snapshots.empty() || catalog.flatten_requested) {
    directories.clear();
    std::ranges::transform(catalog.snapshots, std::back_inserter(directories),
                           &SnapshotEntry::directory);
    const Result<void> snapshots = co_await counter.count_maps(directories, false);
    FIRN_CO_RETURN_IF_ERROR(snapshots);
  }
  co_return counter.take_references();
}

// A chunk refers only to extents that existed when it was appended. That was before its column got
// the next map extent, and before the next generation.
ExtentId find_reference_horizon(const ExtentTable& extents, std::span<const ChunkLocation> chunks) {
  std::map<uint32_t, ExtentId> latest_ids;  // By column.
  for (const ChunkLocation& chunk : chunks) {
    if (const Extent& extent = extents.get(chunk.location.extent_index);
        !extents.is_inherited(extent)) {
      latest_ids[extent.column_index] = std::max(latest_ids[extent.column_index], extent.id);
    }
  }
  ExtentId horizon;
  for (const auto& [column_index, latest_id] : latest_ids) {
    ExtentId next_id{latest_id.generation + 1, 0};
    for (const Extent& extent : extents.get_extents()) {
      if (extent.exists && extent.kind == ExtentKind::Map && extent.column_index == column_index &&
          extent.id > latest_id) {
        next_id = std::min(next_id, extent.id);
      }
    }
    horizon = std::max(horizon, next_id);
  }
  return horizon;
}

}  // namespace firn
