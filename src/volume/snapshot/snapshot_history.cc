#include "volume/snapshot/snapshot_history.h"

#include <algorithm>
#include <set>

#include "base/threshold.h"
#include "volume/checkpoint/checkpoint_loader.h"

namespace firn {
namespace {

constexpr Threshold kBatchPageCountMax(64);
constexpr Threshold kBatchBytesMax(512 * kKiB);
// A range may take this much with any share of the budget.
constexpr Threshold kRangeBytesMin(1 * kMiB, 128);
// Allows for the directories and pages that are being read, and for what the allocator holds.
constexpr uint64_t kMemoryChargeFactor = 3;
constexpr Threshold kSectionRowCountMax(4096);
constexpr Duration kRowCost = 5ns;
constexpr Duration kPageCost = 50ns;
constexpr Duration kChunkCost = 2us;
constexpr Duration kFragmentCost = 15ns;

// Returns the chunks of `versions[index]` that the previous version does not start with, or all.
std::span<const ChunkLocation> get_added_chunks(std::span<const MapHistory::Version> versions,
                                                size_t index) {
  const std::span<const ChunkLocation> image = versions[index].image;
  if (index == 0) {
    return image;
  }
  const PageImage& previous = versions[index - 1].image;
  const bool extends =
      previous.size() <= image.size() && std::ranges::equal(previous, image.first(previous.size()));
  return extends ? image.subspan(previous.size()) : image;
}

// Allows for the spare capacity of a vector of versions, and for the allocation of the image.
uint64_t estimate_memory_bytes(const MapHistory::Version& version) {
  return (2 * sizeof(version)) + (version.image.size() * sizeof(ChunkLocation));
}

}  // namespace

std::vector<Fragment> compare_fragments(std::span<const Fragment> before,
                                        std::span<const Fragment> after) {
  std::vector<Fragment> changes;
  // Returns the part of `fragments` that starts at `sector`: a hole or a mapped run.
  const auto get_part = [](std::span<const Fragment>& fragments, uint32_t sector) {
    while (!fragments.empty() && fragments[0].get_end() <= sector) {
      fragments = fragments.subspan(1);
    }
    const uint32_t start = fragments.empty() ? kPageSectors : fragments[0].get_start();
    return start > sector ? Fragment::create_hole(sector, start - sector)
                          : fragments[0].clip(sector, kPageSectors);
  };
  for (uint32_t sector = 0; sector < kPageSectors;) {
    const Fragment old_part = get_part(before, sector);
    const Fragment new_part = get_part(after, sector);
    const uint32_t end = std::min(old_part.get_end(), new_part.get_end());
    if (old_part.slice(sector, end) != new_part.slice(sector, end)) {
      changes.push_back(new_part.slice(sector, end));
    }
    sector = end;
  }
  return changes;
}

Task<Result<void>> MapHistory::add_maps(std::vector<StoredBlob> blobs) {
  blobs_ = std::move(blobs);
  return load_range(0);
}

std::span<MapHistory::Version> MapHistory::get_versions(uint32_t page_index) {
  FIRN_CHECK(page_index >= first_page_index_ && page_index < end_page_index_);
  const size_t index = page_index - first_page_index_;
  return index < pages_.size() ? pages_[index] : std::span<Version>();
}

Task<Result<void>> MapHistory::load_range(uint32_t first_page_index) {
  first_page_index_ = first_page_index;
  end_page_index_ = kPageCountMax;
  pages_.clear();
  last_page_indexes_.clear();
  live_bytes_.clear();
  version_bytes_ = 0;
  for (size_t first_index = 0; first_index < blobs_.size();) {
    std::vector<Result<Directory>> batch;
    for (uint64_t size = 0; first_index + batch.size() < blobs_.size() &&
                            batch.size() < kBatchPageCountMax.get() &&
                            size < kBatchBytesMax.get();) {
      for (const ChunkLocation& record : blobs_[first_index + batch.size()].records) {
        size += record.size;
      }
      batch.emplace_back();
    }
    const auto read_map = [&](size_t index) -> Task<Result<void>> {
      batch[index] = co_await read_stored<Directory>(store_, blobs_[first_index + index]);
      co_return Result<void>{};
    };
    co_await run_in_parallel(batch.size(), batch.size(), read_map);
    for (const Result<Directory>& directory : batch) {
      FIRN_CO_RETURN_IF_ERROR(directory);
      const Result<void> added = co_await add_map(*directory);
      FIRN_CO_RETURN_IF_ERROR(added);
    }
    first_index += batch.size();
  }
  co_return Result<void>{};
}

Task<Result<void>> MapHistory::add_map(const Directory& directory) {
  const uint32_t map_index = live_bytes_.size();
  std::span<const DirectoryChunk> rows = directory.chunks;
  if (!std::ranges::is_sorted(rows, {}, &DirectoryChunk::page_index) ||
      (!rows.empty() && rows.back().page_index >= kPageCountMax)) {
    co_return make_error(ErrorCode::Corrupt, "the pages of a snapshot are out of order or range");
  }
  work_.add_cost(std::ssize(rows) * kRowCost);
  rows = {std::ranges::lower_bound(rows, first_page_index_, {}, &DirectoryChunk::page_index),
          std::ranges::lower_bound(rows, end_page_index_, {}, &DirectoryChunk::page_index)};
  if (!rows.empty()) {
    pages_.resize(std::max<size_t>(pages_.size(), rows.back().page_index - first_page_index_ + 1));
  }
  // Only the pages of this map and of the previous one can differ.
  const std::vector<uint32_t> previous_indexes = std::exchange(last_page_indexes_, {});
  auto previous = previous_indexes.begin();
  for (uint32_t page_index = first_page_index_;; ++page_index) {
    previous += previous != previous_indexes.end() && *previous < page_index ? 1 : 0;
    page_index = std::min(
        previous != previous_indexes.end() ? *previous : kPageCountMax,
        !rows.empty() && rows[0].page_index >= page_index ? rows[0].page_index : kPageCountMax);
    if (page_index >= first_page_index_ + pages_.size()) {
      break;
    }
    PageImage image;
    for (; !rows.empty() && rows[0].page_index == page_index &&
           store_.extents.contains(rows[0].chunk.location, rows[0].chunk.size);
         rows = rows.subspan(1)) {
      image.push_back(rows[0].chunk);
    }
    if (!image.empty()) {
      last_page_indexes_.push_back(page_index);
    }
    std::vector<Version>& versions = pages_[page_index - first_page_index_];
    if (versions.empty() && !image.empty() && map_index > 0) {
      version_bytes_ += estimate_memory_bytes(versions.emplace_back());
    }
    if (versions.empty() ? !image.empty() : versions.back().image != image) {
      image.shrink_to_fit();
      versions.push_back({map_index, std::move(image)});
      version_bytes_ += estimate_memory_bytes(versions.back());
    }
    if (work_.add_cost(kPageCost)) {
      co_await work_.wait_for_slice();
    }
  }
  if (!rows.empty()) {
    co_return make_error(ErrorCode::Corrupt, "page {} of a snapshot has an invalid location",
                         rows[0].page_index);
  }
  live_bytes_.push_back(directory.live_bytes);
  shrink_range();
  co_return Result<void>{};
}

void MapHistory::shrink_range() {
  const auto get_used_bytes = [this] {
    return version_bytes_ + (pages_.size() * sizeof(std::vector<Version>));
  };
  const uint64_t charged_bytes = kMemoryChargeFactor * get_used_bytes();
  const uint64_t limit_bytes = std::max(
      kRangeBytesMin.get(), account_.update(charged_bytes, charged_bytes) / kMemoryChargeFactor);
  if (get_used_bytes() <= limit_bytes) {
    return;
  }
  // Empty pages at the start belong to the range, so that a range always has a page with versions.
  const size_t count_min =
      std::ranges::find_if_not(pages_, &std::vector<Version>::empty) - pages_.begin() + 1;
  while (blobs_.size() > 2 && pages_.size() > count_min && get_used_bytes() > limit_bytes) {
    for (const Version& version : pages_.back()) {
      version_bytes_ -= estimate_memory_bytes(version);
    }
    pages_.pop_back();
    end_page_index_ = first_page_index_ + pages_.size();
  }
}

Task<MapHistory::Section> MapHistory::find_section(uint32_t first_page_index) const {
  Section section{.first_page_index = first_page_index, .end_page_index = end_page_index_};
  const size_t row_count_limit = kSectionRowCountMax.get();
  std::set<uint32_t> first_map_indexes;
  first_map_indexes.insert(0);
  for (uint32_t index = first_page_index - first_page_index_; index < pages_.size(); ++index) {
    size_t row_count = 0;
    for (const Version& version : pages_[index]) {
      row_count = std::max(row_count, version.image.size());
    }
    if (section.row_count_max > 0 && row_count > 0 &&
        section.row_count_max + row_count > row_count_limit) {
      section.end_page_index = first_page_index_ + index;
      break;
    }
    section.row_count_max += row_count;
    for (const Version& version : pages_[index]) {
      first_map_indexes.insert(version.first_map_index);
    }
    if (work_.add_cost((std::ssize(pages_[index]) + 1) * kPageCost)) {
      co_await work_.wait_for_slice();
    }
  }
  section.first_map_indexes.assign(first_map_indexes.begin(), first_map_indexes.end());
  co_return section;
}

Task<std::vector<DirectoryChunk>> MapHistory::list_chunks(uint32_t map_index,
                                                          const Section& section) const {
  std::vector<DirectoryChunk> chunks;
  const size_t end_index =
      std::min<size_t>(pages_.size(), section.end_page_index - first_page_index_);
  for (uint32_t index = section.first_page_index - first_page_index_; index < end_index; ++index) {
    const std::vector<Version>& versions = pages_[index];
    const auto next = std::ranges::upper_bound(versions, map_index, {}, &Version::first_map_index);
    if (next != versions.begin()) {
      for (const ChunkLocation& chunk : std::prev(next)->image) {
        chunks.push_back({first_page_index_ + index, chunk});
      }
    }
    if (work_.add_cost(kPageCost)) {
      co_await work_.wait_for_slice();
    }
  }
  co_return chunks;
}

Result<void> MapHistory::validate_fragments(uint32_t page_index,
                                            std::span<const Fragment> fragments) {
  validated_end_offsets_.resize(
      std::max(validated_end_offsets_.size(), store_.extents.get_extents().size()));
  const auto is_valid = [&](Fragment fragment) {
    const Location end = fragment.get_location().skip_sectors(fragment.get_sector_count());
    if (end.extent_index >= validated_end_offsets_.size()) {
      return false;
    }
    uint32_t& validated_end_offset = validated_end_offsets_[end.extent_index];
    if (end.offset > validated_end_offset && store_.extents.contains(end, 0)) {
      validated_end_offset = end.offset;
    }
    return end.offset <= validated_end_offset;
  };
  if (!std::ranges::all_of(fragments, is_valid)) {
    return make_error(ErrorCode::Corrupt, "page {} of a snapshot refers to an unknown extent",
                      page_index);
  }
  return {};
}

Task<Result<void>> MapHistory::scan_pages(ScanOptions options, PageVisitor visit) {
  const StoredPageVisitor merge_versions =
      [&](uint32_t page_index, std::span<StoredVersion> stored_versions) -> Task<Result<void>> {
    std::vector<std::vector<Fragment>> versions;
    for (StoredVersion& stored : stored_versions) {
      if (stored.is_delta) {
        stored.changes.insert(stored.changes.begin(), versions.back().begin(),
                              versions.back().end());
      }
      const std::vector<Fragment> changes = std::move(stored.changes);
      versions.push_back(merge_changes(changes));
      FIRN_CO_RETURN_IF_ERROR(validate_fragments(page_index, versions.back()));
      if (work_.add_cost(std::ssize(changes) * kFragmentCost)) {
        co_await work_.wait_for_slice();
      }
    }
    co_await visit(page_index, versions);
    co_return Result<void>{};
  };
  co_return co_await scan_stored_pages(options, merge_versions);
}

Task<Result<void>> MapHistory::scan_stored_pages(ScanOptions options, StoredPageVisitor visit) {
  for (; options.first_page_index < std::min(options.end_page_index, kPageCountMax);
       options.first_page_index = end_page_index_) {
    if (options.first_page_index < first_page_index_ ||
        options.first_page_index >= end_page_index_) {
      const Result<void> loaded = co_await load_range(options.first_page_index);
      FIRN_CO_RETURN_IF_ERROR(loaded);
    }
    const Result<void> scanned = co_await scan_range(options, visit);
    FIRN_CO_RETURN_IF_ERROR(scanned);
  }
  co_return Result<void>{};
}

Task<Result<void>> MapHistory::scan_range(ScanOptions options, const StoredPageVisitor& visit) {
  const uint32_t current_count = options.include_current_map ? store_.map.get_page_count() : 0;
  const uint32_t end_index =
      std::min({options.end_page_index, end_page_index_,
                std::max<uint32_t>(first_page_index_ + pages_.size(), current_count)});
  const size_t page_count_max = kBatchPageCountMax.get();
  const uint64_t batch_bytes_max = kBatchBytesMax.get();
  for (uint32_t page_index = options.first_page_index; page_index < end_index;) {
    std::vector<uint32_t> batch;
    for (uint64_t size = 0;
         page_index < end_index && batch.size() < page_count_max && size < batch_bytes_max;
         ++page_index) {
      const std::span<const Version> versions = get_versions(page_index);
      if (versions.size() > (options.skip_unchanged_pages ? 1 : 0) ||
          (page_index < current_count && store_.map.find_page(page_index) != nullptr)) {
        batch.push_back(page_index);
        for (size_t index = 0; index < versions.size(); ++index) {
          for (const ChunkLocation& chunk : get_added_chunks(versions, index)) {
            size += chunk.size;
          }
        }
      }
    }
    const Result<void> result = co_await scan_batch(std::move(batch), options, visit);
    FIRN_CO_RETURN_IF_ERROR(result);
  }
  co_return Result<void>{};
}

Task<Result<void>> MapHistory::scan_batch(std::vector<uint32_t> page_indexes, ScanOptions options,
                                          const StoredPageVisitor& visit) {
  std::vector<uint32_t> current_indexes;
  std::vector<PageRead> reads;  // One per version.
  for (const uint32_t page_index : page_indexes) {
    const std::span<const Version> versions = get_versions(page_index);
    for (size_t index = 0; index < versions.size(); ++index) {
      const std::span<const ChunkLocation> chunks = get_added_chunks(versions, index);
      reads.push_back({page_index, PageImage(chunks.begin(), chunks.end())});
      work_.add_cost(std::ssize(chunks) * kChunkCost);
    }
    if (options.include_current_map && page_index < store_.map.get_page_count() &&
        store_.map.find_page(page_index) != nullptr) {
      current_indexes.push_back(page_index);
    }
  }
  const MapPager::PagePins pins(store_.map, std::move(current_indexes));
  store_.pager.start_loads(pins.get_page_indexes());
  co_await read_page_changes(store_.extents, store_.reader, reads);
  const Result<void> loaded =
      co_await store_.pager.wait_for_loads(pins.get_page_indexes(), TimePoint::max());
  FIRN_CO_RETURN_IF_ERROR(loaded);

  auto read = reads.begin();
  for (const uint32_t page_index : page_indexes) {
    std::vector<StoredVersion> versions;
    for (const Version& version : get_versions(page_index)) {
      if (UnreadablePages* unreadable = options.unreadable_pages;
          unreadable != nullptr && has_error_code(read->changes, ErrorCode::DataLoss)) {
        if (unreadable->first_error) {
          unreadable->first_error = forward_error(read->changes);
        }
        std::ranges::copy(read->image, std::back_inserter(unreadable->chunks));
        read->changes = std::vector<Fragment>();
      }
      FIRN_CO_RETURN_IF_ERROR(read->changes);
      versions.push_back({std::move(*read->changes), read->image.size() < version.image.size()});
      ++read;
    }
    const Result<void> visited = co_await visit(page_index, versions);
    FIRN_CO_RETURN_IF_ERROR(visited);
  }
  co_return Result<void>{};
}

}  // namespace firn
