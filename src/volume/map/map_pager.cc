#include "volume/map/map_pager.h"

#include <algorithm>
#include <deque>

#include "base/threshold.h"

namespace firn {
namespace {

constexpr Threshold kBatchPageCountMax(64);
constexpr Threshold kBatchChangeCountMax(64 * 1024);
constexpr size_t kBatchesInFlightMax = 4;
// One unreachable column must not stop background work for good.
constexpr Duration kScanTimeout = 10s;
constexpr Duration kPageCost = 100ns;
constexpr Duration kLoadCostPerChange = 15ns;
// About 100 µs of merging.
constexpr Threshold kChangesPerSlice(8192);

}  // namespace

MapPager::PagePins::PagePins(BlockMap& map, std::vector<uint32_t> page_indexes)
    : map_(&map), page_indexes_(std::move(page_indexes)) {
  for (const uint32_t page_index : page_indexes_) {
    map.pin_page(page_index);
  }
}

MapPager::PagePins::~PagePins() {
  for (const uint32_t page_index : page_indexes_) {
    map_->unpin_page(page_index);
  }
}

Task<Result<MapPager::PagePins>> MapPager::load_range(uint64_t sector, uint64_t sector_count) {
  PagePins pins;
  // A page may be created and evicted during the wait.
  while (!map_.access_range(sector, sector_count)) {
    std::vector<uint32_t> page_indexes;
    BlockMap::visit_page_ranges(sector, sector_count,
                                [&](uint32_t page_index, uint32_t /*start*/, uint32_t /*end*/) {
                                  if (map_.find_page(page_index) != nullptr) {
                                    page_indexes.push_back(page_index);
                                  }
                                });
    pins = PagePins(map_, std::move(page_indexes));
    start_loads(pins.get_page_indexes());
    const Result<void> loaded = co_await wait_for_loads(pins.get_page_indexes(), TimePoint::max());
    FIRN_CO_RETURN_IF_ERROR(loaded);
  }
  co_return pins;
}

Task<Result<void>> MapPager::scan_pages(PageSet pages, WorkQueue& work, PageVisitor visit) {
  Result<void> outcome;
  std::deque<PagePins> batches;
  for (size_t next_index = pages.find_first(); next_index != PageSet::npos || !batches.empty();
       batches.pop_front()) {
    // After a timeout, further loads would only accumulate.
    const bool may_load = !has_error_code(outcome, ErrorCode::Timeout);
    Duration cost = 0ns;
    while (next_index != PageSet::npos && batches.size() < kBatchesInFlightMax) {
      batches.push_back(pin_batch(pages, next_index));
      for (const uint32_t page_index : batches.back().get_page_indexes()) {
        const MapPage& page = *map_.find_page(page_index);
        cost += kPageCost + (page.resident ? 0 : page.image_change_count) * kLoadCostPerChange;
      }
      if (may_load) {
        start_loads(batches.back().get_page_indexes());
      }
    }
    if (work.add_cost(cost)) {
      co_await work.wait_for_slice();
    }
    const std::span<const uint32_t> page_indexes = batches.front().get_page_indexes();
    if (may_load) {
      const Result<void> loaded =
          co_await wait_for_loads(page_indexes, clock_.get_time() + kScanTimeout);
      outcome = loaded ? outcome : loaded;
    }
    for (const uint32_t page_index : page_indexes) {
      if (map_.find_page(page_index)->resident) {
        const bool continues = co_await visit(page_index);
        if (!continues) {
          co_return outcome;
        }
      }
    }
  }
  co_return outcome;
}

Task<Result<void>> MapPager::load_pages(PageSet pages, WorkQueue& work) {
  return scan_pages(std::move(pages), work,
                    [](uint32_t /*page_index*/) -> Task<bool> { co_return true; });
}

MapPager::PagePins MapPager::pin_batch(const PageSet& pages, size_t& page_index) {
  std::vector<uint32_t> page_indexes;
  const size_t page_count_max = kBatchPageCountMax.get();
  const uint64_t change_count_max = kBatchChangeCountMax.get();
  for (uint64_t change_count = 0;
       page_index != PageSet::npos && page_indexes.size() < page_count_max &&
       change_count < change_count_max;
       page_index = pages.find_next(page_index)) {
    if (const MapPage* page = map_.find_page(page_index)) {
      page_indexes.push_back(page_index);
      change_count += page->image_change_count;
    }
  }
  return {map_, std::move(page_indexes)};
}

void MapPager::start_loads(std::span<const uint32_t> page_indexes) {
  std::vector<PageRead> pages;
  for (const uint32_t page_index : page_indexes) {
    if (const MapPage& page = *map_.find_page(page_index); !page.resident && !page.loading) {
      pages.push_back({page_index, map_.begin_load(page_index)});
    }
  }
  if (!pages.empty()) {
    loads_.spawn(load_batch(std::move(pages)));
  }
}

Task<Result<void>> MapPager::wait_for_loads(std::span<const uint32_t> page_indexes,
                                            TimePoint deadline) {
  Result<void> outcome;
  for (const uint32_t page_index : page_indexes) {
    const MapPage& page = *map_.find_page(page_index);
    while (page.loading) {
      if (deadline == TimePoint::max()) {
        co_await batch_finished_.wait();
      } else if (clock_.get_time() < deadline) {
        co_await clock_.wait_until(batch_finished_, deadline);
      } else {
        co_return make_error(ErrorCode::Timeout, "no disk has returned block map page {}",
                             page_index);
      }
    }
    // The caller's pin keeps a loaded page resident, so this one has failed.
    if (!page.resident) {
      FIRN_CHECK(!last_failure_);
      outcome = last_failure_;
    }
  }
  co_return outcome;
}

Task<> MapPager::load_batch(std::vector<PageRead> pages) {
  if (cache_) {
    // A load from the cache would otherwise finish inside start_loads().
    co_await clock_.yield();
  }
  co_await read_page_changes(extents_, reader_, pages, cache_.get());
  size_t change_count = 0;
  for (PageRead& page : pages) {
    if (change_count >= kChangesPerSlice.get()) {
      change_count = 0;
      co_await clock_.yield();
    }
    change_count += page.changes ? page.changes->size() : 0;
    ++load_count_;
    if (const Result<void> loaded = map_.finish_load(page.page_index, std::move(page.changes));
        !loaded) {
      last_failure_ = make_error(loaded.error().code, "cannot load block map page {}: {}",
                                 page.page_index, loaded.error().message);
    }
  }
  if (!map_.has_uncounted_pages()) {
    cache_.reset();
  } else if (cache_) {
    cache_->reserve(0);
  }
  batch_finished_.notify_all();
}

}  // namespace firn
