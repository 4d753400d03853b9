#include "volume/snapshot/snapshot_history.h"

#include <algorithm>

#include "base/threshold.h"
#include "volume/checkpoint/checkpoint_loader.h"

namespace firn {
namespace {

constexpr Threshold kBatchPageCountMax(64);
constexpr Threshold kBatchBytesMax(512 * kKiB);
constexpr uint32_t kPageCountMax = kVolumeBytesMax / kSectorBytes / kPageSectors;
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
  for (size_t first_index = 0; first_index < blobs.size();) {
    std::vector<Result<Directory>> batch;
    for (uint64_t size = 0; first_index + batch.size() < blobs.size() &&
                            batch.size() < kBatchPageCountMax.get() &&
                            size < kBatchBytesMax.get();) {
      for (const ChunkLocation& record : blobs[first_index + batch.size()].records) {
        size += record.size;
      }
      batch.emplace_back();
    }
    const auto read_map = [&](size_t index) -> Task<Result<void>> {
      batch[index] = co_await read_stored<Directory>(store_, blobs[first_index + index]);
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
  if (!rows.empty() && rows.back().page_index < kPageCountMax) {
    pages_.resize(std::max<size_t>(pages_.size(), rows.back().page_index + 1));
  }
  // Only the pages of this map and of the previous one can differ.
  const std::vector<uint32_t> previous_indexes = std::exchange(last_page_indexes_, {});
  auto previous = previous_indexes.begin();
  for (uint32_t page_index = 0;; ++page_index) {
    previous += previous != previous_indexes.end() && *previous < page_index ? 1 : 0;
    page_index = std::min(
        previous != previous_indexes.end() ? *previous : kPageCountMax,
        !rows.empty() && rows[0].page_index >= page_index ? rows[0].page_index : kPageCountMax);
    if (page_index >= pages_.size()) {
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
    std::vector<Version>& versions = pages_[page_index];
    if (versions.empty() && !image.empty() && map_index > 0) {
      versions.emplace_back();
    }
    if (versions.empty() ? !image.empty() : versions.back().image != image) {
      // The factor allows for the spare capacity of the vector.
      version_bytes_ += (3 * sizeof(Version) / 2) + (image.capacity() * sizeof(ChunkLocation));
      versions.push_back({map_index, std::move(image)});
    }
    if (work_.add_cost(kPageCost)) {
      co_await work_.wait_for_slice();
    }
  }
  const uint64_t used_bytes = version_bytes_ + (pages_.capacity() * sizeof(std::vector<Version>));
  account_.update(used_bytes, used_bytes);
  if (!rows.empty()) {
    co_return make_error(ErrorCode::Corrupt,
                         "page {} of a snapshot is out of order or has an invalid location",
                         rows[0].page_index);
  }
  live_bytes_.push_back(directory.live_bytes);
  co_return Result<void>{};
}

Task<Directory> MapHistory::build_directory(uint32_t map_index) const {
  Directory directory{.live_bytes = live_bytes_[map_index]};
  for (uint32_t page_index = 0; page_index < pages_.size(); ++page_index) {
    const std::vector<Version>& versions = pages_[page_index];
    const auto next = std::ranges::upper_bound(versions, map_index, {}, &Version::first_map_index);
    if (next != versions.begin()) {
      for (const ChunkLocation& chunk : std::prev(next)->image) {
        directory.chunks.push_back({page_index, chunk});
      }
    }
    if (work_.add_cost(kPageCost)) {
      co_await work_.wait_for_slice();
    }
  }
  co_return directory;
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
  const uint32_t current_count = options.include_current_map ? store_.map.get_page_count() : 0;
  const uint32_t end_index =
      std::min(options.end_page_index, std::max<uint32_t>(pages_.size(), current_count));
  for (uint32_t page_index = options.first_page_index; page_index < end_index;) {
    std::vector<uint32_t> batch;
    for (uint64_t size = 0; page_index < end_index && batch.size() < kBatchPageCountMax.get() &&
                            size < kBatchBytesMax.get();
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
