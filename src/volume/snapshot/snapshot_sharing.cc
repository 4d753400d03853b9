#include "volume/snapshot/snapshot_sharing.h"

#include <algorithm>

#include "volume/snapshot/snapshot_references.h"

namespace firn {
namespace {

constexpr Duration kRetryInterval = 5s;

uint32_t get_end_page_index(uint64_t sector, uint64_t sector_count) {
  return divide_rounding_up(sector + sector_count, kPageSectors);
}

// A concurrent deletion and sweep would otherwise free the maps that are being read.
std::vector<ExtentTable::Pin> pin_retained_maps(ExtentTable& extents) {
  std::vector<ExtentTable::Pin> pins;
  for (uint32_t index = 0; index < extents.get_extents().size(); ++index) {
    if (const Extent& extent = extents.get(index);
        extent.kind == ExtentKind::Map && extent.retained_bytes > 0) {
      pins.emplace_back(extents, index);
    }
  }
  return pins;
}

}  // namespace

// While moves are applied, the same data has different locations in different maps.
bool SnapshotSharing::is_catalog_unchanged() const {
  auto loaded = references_.directories.begin();
  const auto is_next = [&](const auto& entry) { return entry.directory.top == (loaded++)->top; };
  return !catalog_.moves &&
         catalog_.clone_bases.size() + catalog_.snapshots.size() ==
             references_.directories.size() &&
         std::ranges::all_of(catalog_.clone_bases, is_next) &&
         std::ranges::all_of(catalog_.snapshots, is_next);
}

bool SnapshotSharing::has_range(uint64_t sector, uint64_t sector_count) const {
  return sector / kPageSectors >= references_.first_page_index &&
         get_end_page_index(sector, sector_count) <= references_.end_page_index &&
         is_catalog_unchanged();
}

void SnapshotSharing::request_range(uint64_t sector, uint64_t sector_count) {
  if (load_.empty() && !catalog_.moves) {
    load_.spawn(load_pages(sector / kPageSectors, get_end_page_index(sector, sector_count)));
  }
}

uint64_t SnapshotSharing::count_unshared_bytes(const MappedRange& range) const {
  const Location start = range.location;
  const uint32_t end_offset = start.skip_sectors(range.sector_count).offset;
  uint64_t unshared_bytes = end_offset - start.offset;
  for (auto entry = references_.start_offsets.upper_bound({start.extent_index, start.offset});
       entry != references_.start_offsets.end() && entry->first.first == start.extent_index &&
       entry->second < end_offset;
       ++entry) {
    unshared_bytes -=
        std::min(entry->first.second, end_offset) - std::max(entry->second, start.offset);
  }
  return unshared_bytes;
}

Task<> SnapshotSharing::load_pages(uint32_t first_page_index, uint32_t end_page_index) {
  References references{.first_page_index = first_page_index, .end_page_index = end_page_index};
  std::ranges::transform(catalog_.clone_bases, std::back_inserter(references.directories),
                         &CloneBase::directory);
  std::ranges::transform(catalog_.snapshots, std::back_inserter(references.directories),
                         &SnapshotEntry::directory);
  const MapHistory::StoredPageVisitor add_page =
      [&](uint32_t /*page_index*/,
          std::span<MapHistory::StoredVersion> versions) -> Task<Result<void>> {
    PageReferences page;
    for (const MapHistory::StoredVersion& version : versions) {
      for (const Fragment part : page.add_version(version.changes, version.is_delta)) {
        const Location end = part.get_location().skip_sectors(part.get_sector_count());
        references.start_offsets[{end.extent_index, end.offset}] = part.get_location().offset;
      }
      if (work_.add_cost(2 * std::ssize(version.changes) * PageReferences::kFragmentCost)) {
        co_await work_.wait_for_slice();
      }
    }
    co_return Result<void>{};
  };
  const auto read_maps = [&]() -> Task<Result<void>> {
    const std::vector<ExtentTable::Pin> pins = pin_retained_maps(store_.extents);
    MapHistory history(store_, work_);
    const Result<void> added = co_await history.add_maps(references.directories);
    FIRN_CO_RETURN_IF_ERROR(added);
    const MapHistory::ScanOptions options{first_page_index, end_page_index};
    co_return co_await history.scan_stored_pages(options, add_page);
  };
  if (const Result<void> result = co_await read_maps(); result) {
    references_ = std::move(references);
  } else {
    co_await store_.environment.runtime.sleep_for(kRetryInterval);
  }
}

}  // namespace firn
