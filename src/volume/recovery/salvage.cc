#include "volume/recovery/salvage.h"

#include <algorithm>

#include "volume/recovery/log_scan.h"
#include "volume/recovery/partial_directory.h"
#include "volume/recovery/recovery.h"
#include "volume/recovery/recovery_deadline.h"

namespace firn {
namespace {

constexpr size_t kCopiesInFlightMax = 64;
// Longer than the reader waits for an unreachable member.
constexpr Duration kReadTimeout = 60s;

struct SalvagedMap {
  PageSet unknown_pages;  // What they do not map is missing, not zero.
  bool log_truncated = false;
  bool directory_lost = false;
};

Task<Result<SalvagedMap>> replay_partial_checkpoint(VolumeStore& store, const SurveyedRoot& root) {
  Result<PageSet> unknown_pages = co_await load_partial_checkpoint(store, root);
  FIRN_CO_RETURN_IF_ERROR(unknown_pages);
  auto tails = co_await list_tails(store, RecoveryMode::Salvage, root);
  FIRN_CO_RETURN_IF_ERROR(tails);
  const Result<ReplayOutcome> replay = co_await replay_log(store, root, std::move(*tails));
  FIRN_CO_RETURN_IF_ERROR(replay);
  SalvagedMap map{std::move(*unknown_pages), !replay->completeness};
  co_return map;
}

template <typename T>
Task<Result<T>> run_salvage_step(VolumeStore& store, Task<Result<T>> task) {
  const Duration timeout = store.environment.options.recovery_timeout + 1min;
  RecoveryDeadline deadline(store, timeout);
  std::optional<Result<T>> result;
  Condition finished;
  TaskScope scope;
  scope.spawn(store_result(std::move(task), result, finished));
  while (!result) {
    if (deadline.has_expired()) {
      co_return make_error(ErrorCode::Timeout,
                           "the salvage of volume {} made no progress for {:g} s", store.name,
                           to_seconds(timeout));
    }
    co_await store.environment.runtime.wait_until(finished, deadline.get_time());
  }
  co_return std::move(*result);
}

// Uses the whole directory, or else its readable rows, or else the log alone.
Task<Result<SalvagedMap>> load_map(VolumeStore& store) {
  SalvagedMap map{PageSet(store.map.get_page_count())};
  const Result<RecoveredState> state =
      co_await run_salvage_step(store, recover_store(store, RecoveryMode::Salvage));
  if (!has_error_code(state, ErrorCode::DataLoss)) {
    FIRN_CO_RETURN_IF_ERROR(state);
    map.log_truncated = !state->replay.completeness;
    co_return map;
  }
  const Result<SurveyedRoot> root = co_await fence_columns(store, RecoveryMode::Salvage);
  FIRN_CO_RETURN_IF_ERROR(root);
  if (!root->directory) {
    co_return forward_error(state);
  }
  Result<SalvagedMap> partial_map =
      co_await run_salvage_step(store, replay_partial_checkpoint(store, *root));
  if (!has_error_code(partial_map, ErrorCode::DataLoss)) {
    co_return partial_map;
  }
  const Result<void> scanned = co_await scan_log_extents(store, root->stamp.generation);
  FIRN_CO_RETURN_IF_ERROR(scanned);
  map.unknown_pages.set();
  map.log_truncated = map.directory_lost = true;
  co_return map;
}

class Salvage {
 public:
  Salvage(VolumeStore& store, BlockDevice& destination)
      : store_(store), destination_(destination) {}

  Task<Result<void>> copy_page(uint32_t page_index, bool is_unknown) {
    const uint64_t first_sector = uint64_t{page_index} * kPageSectors;
    const uint64_t end_sector =
        std::min(first_sector + kPageSectors, store_.size_bytes / kSectorBytes);
    const Result<MapPager::PagePins> pins =
        co_await store_.pager.load_range(first_sector, end_sector - first_sector);
    const bool page_unreadable = has_error_code(pins, ErrorCode::DataLoss);
    // The page that replaces an unreadable one must stay resident too.
    const MapPager::PagePins replacement_pin(
        store_.map, std::vector<uint32_t>(page_unreadable ? 1 : 0, page_index));
    if (page_unreadable) {
      store_.map.begin_load(page_index);
      FIRN_CO_RETURN_IF_ERROR(store_.map.finish_load(page_index, std::vector<Fragment>()));
    } else {
      FIRN_CO_RETURN_IF_ERROR(pins);
    }
    std::vector<MappedRange> ranges;
    store_.map.visit_range(first_sector, end_sector - first_sector,
                           [&](const MappedRange& range) { ranges.push_back(range); });
    if (page_unreadable || is_unknown) {
      // Only the sectors that the log wrote are known.
      uint64_t sector = first_sector;
      for (const MappedRange& range : ranges) {
        add_missing_sectors(sector, range.sector - sector);
        sector = range.sector + range.sector_count;
      }
      add_missing_sectors(sector, end_sector - sector);
    }
    // Each page is needed once.
    store_.map.set_memory_limit(0);
    const auto copy_one = [&](size_t index) { return copy_range(ranges[index]); };
    co_return co_await run_in_parallel(ranges.size(), kCopiesInFlightMax, copy_one);
  }

  SalvageVolumeRequest::Reply build_reply(const SalvagedMap& map) {
    SalvageVolumeRequest::Reply reply{.copied_bytes = copied_bytes_,
                                      .log_truncated = map.log_truncated,
                                      .directory_lost = map.directory_lost};
    std::ranges::sort(missing_ranges_, {}, &ByteRange::offset);
    for (const ByteRange& range : missing_ranges_) {
      if (reply.missing_ranges.empty() ||
          reply.missing_ranges.back().offset + reply.missing_ranges.back().size != range.offset) {
        reply.missing_ranges.push_back({range.offset, 0});
      }
      reply.missing_ranges.back().size += range.size;
    }
    return reply;
  }

 private:
  void add_missing_sectors(uint64_t sector, uint64_t sector_count) {
    if (sector_count > 0) {
      missing_ranges_.push_back({sector * kSectorBytes, sector_count * kSectorBytes});
    }
  }

  Task<Result<void>> copy_range(MappedRange range) {
    if (is_unknown_extent(store_.extents.get(range.location.extent_index))) {
      add_missing_sectors(range.sector, range.sector_count);
      co_return Result<void>{};
    }
    const Buffer content = Buffer::allocate(range.sector_count * kSectorBytes);
    const StoredRange stored = store_.extents.get_range(range.location, content.size());
    const Result<void> result = co_await run_with_timeout(
        store_.environment.runtime, kReadTimeout, store_.reader.read(stored, content.get_span()));
    FIRN_CO_RETURN_IF_ERROR(store_.columns.check_health());
    if (result) {
      copied_bytes_ += content.size();
      co_return co_await destination_.write(range.sector * kSectorBytes, content, false,
                                            kSoleConnectionId);
    }
    if (range.sector_count == 1 || result.error().code == ErrorCode::Timeout ||
        !has_reachable_member(stored.column_index)) {
      add_missing_sectors(range.sector, range.sector_count);
      co_return Result<void>{};
    }
    // The damage may be confined to a few blocks of the fragment.
    const uint32_t half = range.sector_count / 2;
    const MappedRange first_half{range.sector, half, range.location};
    const MappedRange second_half{range.sector + half, range.sector_count - half,
                                  range.location.skip_sectors(half)};
    const Result<void> first_result = co_await copy_range(first_half);
    FIRN_CO_RETURN_IF_ERROR(first_result);
    co_return co_await copy_range(second_half);
  }

  bool has_reachable_member(uint32_t column_index) const {
    return column_index >= store_.columns.size() ||
           std::ranges::any_of(store_.columns.get_write_set(column_index),
                               [](const ColumnSet::Replica& replica) {
                                 return replica.health->reachable && !replica.last_error;
                               });
  }

  VolumeStore& store_;
  BlockDevice& destination_;
  uint64_t copied_bytes_ = 0;
  std::vector<ByteRange> missing_ranges_;
};

}  // namespace

Task<Result<SalvageVolumeRequest::Reply>> salvage_volume(VolumeEnvironment environment,
                                                         VolumeRecord source,
                                                         BlockDevice& destination) {
  VolumeStore store(environment, source);
  store.columns.accept_uncompared_members();
  store.reader.skip_unreachable_members();
  store.ancestors.skip_unreachable_members();
  const Result<SalvagedMap> map = co_await load_map(store);
  FIRN_CO_RETURN_IF_ERROR(map);
  Salvage salvage(store, destination);
  for (uint32_t page_index = 0; page_index < store.map.get_page_count(); ++page_index) {
    const Result<void> copied =
        co_await salvage.copy_page(page_index, map->unknown_pages.test(page_index));
    FIRN_CO_RETURN_IF_ERROR(copied);
  }
  co_return salvage.build_reply(*map);
}

}  // namespace firn
