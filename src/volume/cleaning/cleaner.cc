#include "volume/cleaning/cleaner.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include <ranges>

#include "volume/cleaning/cleaner_memory.h"
#include "volume/cleaning/victim_selection.h"
#include "volume/columns/space_reserver.h"

namespace firn {
namespace {

constexpr size_t kBatchesInFlightMax = 4;
// A batch ends with its slowest victim. While the servers copy, a batch has this fraction of the
// records in flight through the agent, and this multiple of batches may run.
constexpr size_t kRelocatingBatchWeight = 2;
// A victim is left to a later batch while this many wait for its column. They would hold the
// permits that other columns need (journal/cleaner-concurrency.md).
constexpr size_t kQueuedVictimsPerColumnMax = 2;
// More victims would only wait, while their ranges become obsolete.
constexpr size_t kVictimsInFlightPerColumn = 3;
// An idle volume frees little per copied byte, and many may copy on the same disks at once.
constexpr uint64_t kIdleCopyBudgetDivisor = 8;
// The cost of a copy through the agent, relative to that of a compaction.
constexpr double kRelocationCostFactor = 4;
constexpr size_t kUrgentRecordsInFlightMax = 128;
constexpr Duration kLatencyPerRecordInFlight = 200us;
constexpr Duration kLogLagMax = 100ms;
// An open extent is half empty on average, so each kind of them wastes at most 1/16 of the volume.
constexpr uint64_t kLiveExtentsPerOpenExtentMin = 8;
// In bytes per second. From this rate on, copies through the agent would delay the writes, so an
// open extent counts only with the unit that it wastes on the disks.
constexpr double kFastWriteRateMin = 200e6;
// Packing ends when this many slots per column are free, one for each open extent that it saves.
constexpr uint64_t kUnpackedFreeSlotsPerColumn = 4;
// One for the map, and one for data.
constexpr uint64_t kWrittenVolumeExtentCountMin = 2;

// The bytes freed per byte written are 1 at the allowance, and 0 this fraction below it.
constexpr int64_t kPaceRangeDivisor = 4;
// With an excess of this fraction of the allowance, cleaning takes precedence over writes.
constexpr int64_t kUrgentExcessDivisor = 3;

// A victim of a column with a silent member frees two copies, and its live data then takes three on
// other disks. While space is scarce, it is selected only with at most this share of live bytes.
constexpr double kImpairedVictimLiveShareMax = 0.35;

// A batch frees about this fraction of the volume's space, so that the map scan is amortized.
constexpr uint64_t kBatchSizeDivisor = 128;
constexpr uint64_t kBatchExtentCountMin = 4;
// But at most this fraction of a small volume, because its neighbours reach their allowance too.
constexpr uint64_t kSmallBatchSizeDivisor = 16;
// Bounds the memory of a batch over small fragments.
constexpr size_t kRangeCountMax = size_t{1} << 20;

constexpr Duration kDemandPollInterval = 1ms;
// Bounds the duration of a batch, during which its victims cannot be deleted.
constexpr int kDemandPollCountMax = 20;
constexpr Duration kSelectionRetryInterval = 20ms;
constexpr Duration kDeletionPollInterval = 4ms;
constexpr Duration kErrorRetryInterval = 100ms;
// Half of the time that a forced detach leaves the owner.
constexpr Duration kStopTimeout = 500ms;
constexpr Duration kSortCostPerRange = 50ns;

int64_t get_freed_bytes(const ExtentTable& extents, uint32_t index) {
  const Extent& extent = extents.get(index);
  return static_cast<int64_t>(extents.get_occupied_bytes(extent)) - extent.live_bytes;
}

// Returns the bytes that one batch frees.
uint64_t get_batch_bytes(const ExtentTable& extents) {
  const uint64_t size_bytes = extents.get_cleanable_bytes();
  return std::max(size_bytes / kBatchSizeDivisor,
                  std::clamp(size_bytes / kSmallBatchSizeDivisor, extents.get_slot_bytes() / 2,
                             kBatchExtentCountMin * extents.get_slot_bytes()));
}

// Returns the maximum live bytes of a victim, by column.
std::vector<uint64_t> compute_live_limits(const ColumnSet& columns, uint64_t slot_bytes,
                                          TimePoint now) {
  const auto is_responsive = [&](uint32_t index) { return columns.is_responsive(index, now); };
  std::vector<uint64_t> limits(columns.size(), slot_bytes);
  if (columns.get_space_offer().mean_free_fraction < kScarceFreeFraction && !columns.is_full() &&
      std::ranges::any_of(std::views::iota(0U, columns.size()), is_responsive)) {
    const auto impaired_bytes =
        static_cast<uint64_t>(kImpairedVictimLiveShareMax * static_cast<double>(slot_bytes));
    for (uint32_t index = 0; index < columns.size(); ++index) {
      limits[index] = is_responsive(index) ? slot_bytes : impaired_bytes;
    }
  }
  return limits;
}

// The copy of a volume's only unit of data takes the unit that it frees. Without a grant, such
// copies of many volumes can leave no slot for the checkpoints that delete their victims. In a
// sparse file, the copy still frees the blocks of the garbage.
bool is_copy_futile(const ExtentTable& extents, const ColumnSet& columns, const Extent& extent) {
  return extent.open && extent.kind == ExtentKind::Log && extent.live_bytes > 0 &&
         extents.get_occupied_bytes(extent) <= extents.get_unit_bytes() &&
         extents.get_extent_count() <= kWrittenVolumeExtentCountMin &&
         columns.get_space_offer().overwrite_reserved_bytes == 0 &&
         extents.get_occupied_bytes(extent) - extent.live_bytes <=
             columns.get_space_grant(extent.column_index).backing_bytes;
}

}  // namespace

struct Cleaner::Selection {
  std::vector<SourceExtent> victims;  // Closed and pinned.
  // The first victims lower the excess of their columns, and do not count against the backlog.
  size_t unpaced_count = 0;
};

struct Cleaner::Batch {
  Semaphore::Permit permit;
  Relocator relocator;
  size_t range_count_max = 0;
  Result<void> scanned;
  TaskScope victims;
};

Cleaner::Cleaner(CopyAccess store, LogView log)
    : store_(store),
      log_(log),
      work_(*store.environment.work_group, [this] { return is_urgent_; }),
      compactor_(store, work_),
      backlog_log_bytes_(log.get_appended_position().byte_count),
      backlog_time_(store.environment.runtime.get_time()),
      batch_permits_(kBatchesInFlightMax * kRelocatingBatchWeight),
      victim_permits_(kVictimsInFlightPerColumn * store.columns.size()) {
  selection_.spawn(run_batches());
}

Task<> Cleaner::stop() {
  Runtime& runtime = store_.environment.runtime;
  is_stopping_ = true;
  const TimePoint deadline = runtime.get_time() + kStopTimeout;
  while (is_running() && store_.columns.is_full() && runtime.get_time() < deadline) {
    co_await runtime.wait_until(progressed_, deadline);
  }
  selection_.cancel();
  batches_.cancel();
  has_victims_ = false;
}

int64_t Cleaner::get_allowance_bytes() const {
  uint64_t allowance_bytes = SpacePolicy(store_, log_).get_movable_allowance();
  if (log_.is_idle() && log_.accepts_writes() &&
      store_.environment.options.keeps_idle_garbage_slot) {
    // Down to the unit that a copy takes too, this shrinks with scarce space.
    const double share =
        std::min(store_.columns.get_space_offer().mean_free_fraction / kScarceFreeFraction, 1.0);
    allowance_bytes = std::max(
        {allowance_bytes, store_.extents.get_unit_bytes(),
         static_cast<uint64_t>(share * static_cast<double>(store_.extents.get_slot_bytes()))});
  }
  return static_cast<int64_t>(allowance_bytes);
}

bool Cleaner::has_column_excess() const {
  const SpacePolicy policy(store_, log_);
  return std::ranges::any_of(std::views::iota(0U, store_.columns.size()), [&](uint32_t index) {
    return policy.get_column_excess(index) > 0 && limits_.allows_unpaced_victims(index);
  });
}

// The allowance jumps whenever a checkpoint frees space. The pace follows the writes, and corrects
// only a part of the difference, so that cleaning does not start and stop with those jumps.
void Cleaner::update_backlog() {
  const TimePoint now = store_.environment.runtime.get_time();
  const uint64_t log_bytes = log_.get_appended_position().byte_count;
  const uint64_t written_bytes = log_bytes - std::exchange(backlog_log_bytes_, log_bytes);
  const Duration elapsed = now - std::exchange(backlog_time_, now);
  freeing_credit_bytes_ = std::min(
      freeing_credit_bytes_ +
          static_cast<int64_t>(kFreedBytesPerWrittenByteMax * static_cast<double>(written_bytes)),
      static_cast<int64_t>(get_batch_bytes(store_.extents)));
  const int64_t allowance_bytes = get_allowance_bytes();
  const int64_t excess_bytes = get_excess_bytes(allowance_bytes);
  is_urgent_ = excess_bytes > allowance_bytes / kUrgentExcessDivisor;
  const int64_t range_bytes = (allowance_bytes / kPaceRangeDivisor) + 1;
  const auto backlog_bytes_max =
      static_cast<double>(std::max<int64_t>(excess_bytes + range_bytes, 0));
  double freed_bytes_per_written_byte = backlog_bytes_max / static_cast<double>(range_bytes);
  const Duration excess_time =
      limits_.is_active() ? limits_.get_excess_time(excess_bytes, allowance_bytes) : kExcessTime;
  double excess_rate =
      static_cast<double>(std::max<int64_t>(excess_bytes, 0)) / to_seconds(excess_time);
  if (limits_.is_active()) {
    freed_bytes_per_written_byte =
        std::min(freed_bytes_per_written_byte, kFreedBytesPerWrittenByteMax);
    // The larger of the two rates applies, because their sum saturates slow disks.
    const double paced_rate = freed_bytes_per_written_byte * log_.get_current_write_rate(now);
    excess_rate = std::max(excess_rate - paced_rate, 0.0);
    if (backlog_bytes_max == 0) {
      const uint64_t offset_bytes = limits_.get_start_offset_bytes(get_batch_bytes(store_.extents));
      backlog_bytes_ = std::min(backlog_bytes_, -static_cast<int64_t>(offset_bytes));
    }
  }
  const double added_bytes = (static_cast<double>(written_bytes) * freed_bytes_per_written_byte) +
                             (excess_rate * to_seconds(elapsed));
  backlog_bytes_ = static_cast<int64_t>(
      std::min(static_cast<double>(backlog_bytes_) + added_bytes, backlog_bytes_max));
  // Without writes there is nothing to spread the work over.
  if (!limits_.is_active() && !log_.is_busy() && excess_bytes > 0) {
    backlog_bytes_ = std::max(backlog_bytes_, excess_bytes);
  }
}

// Only scarce space lowers the allowance suddenly. No limit applies while a write or a copy waits
// for space, or while writes are about to be slowed.
bool Cleaner::exceeds_freeing_rate() const {
  const double free_fraction = store_.columns.get_space_offer().mean_free_fraction;
  return freeing_credit_bytes_ < 0 && free_fraction > 0 && free_fraction < kScarceFreeFraction &&
         log_.get_current_write_rate(store_.environment.runtime.get_time()) >=
             kFastWriterSlotRateMin * static_cast<double>(store_.extents.get_slot_bytes()) &&
         SpacePolicy(store_, log_).get_garbage_allowance() > 0;
}

bool Cleaner::is_lagging() const {
  return std::cmp_greater(backlog_bytes_,
                          2 * store_.extents.get_occupied_bytes() / kBatchSizeDivisor);
}

bool Cleaner::can_keep_open_extents(uint64_t column_bytes) const {
  return SpaceView(store_).get_movable_live_bytes() >=
         kLiveExtentsPerOpenExtentMin * store_.columns.size() * column_bytes;
}

bool Cleaner::uses_compaction() const {
  const CleaningMode mode = store_.environment.options.cleaning;
  const bool is_fast =
      log_.get_current_write_rate(store_.environment.runtime.get_time()) >= kFastWriteRateMin;
  const uint64_t column_bytes =
      is_fast ? store_.extents.get_unit_bytes() : store_.extents.get_slot_bytes();
  return !store_.writer.get_allocator().is_packing() &&
         (mode == CleaningMode::Server ||
          (mode == CleaningMode::Auto && can_keep_open_extents(column_bytes)));
}

bool Cleaner::can_compact_most_columns() const {
  const auto is_suitable = [this](uint32_t index) { return compactor_.is_column_suitable(index); };
  return uses_compaction() &&
         2 * std::ranges::count_if(std::views::iota(0U, store_.columns.size()), is_suitable) >
             store_.columns.size();
}

// More records hide the round trips of a slow network, but only lengthen the queues of overloaded
// disks (journal/cleaner-backpressure.md).
size_t Cleaner::get_relocation_concurrency() const {
  if (!is_lagging() || !log_.is_busy() ||
      log_.get_durability_lag(store_.environment.runtime.get_time()) > kLogLagMax) {
    return Relocator::kRecordsInFlightMax;
  }
  return std::clamp<size_t>(store_.columns.get_typical_latency() / kLatencyPerRecordInFlight,
                            Relocator::kRecordsInFlightMax, kUrgentRecordsInFlightMax);
}

// A copy frees nothing until its whole victim is empty, so copies must not use up the free space.
uint64_t Cleaner::get_copy_budget() const {
  const ColumnSet::SpaceOffer& offer = store_.columns.get_space_offer();
  const uint64_t budget_bytes = (offer.free_bytes + offer.overwrite_reserved_bytes) / 2;
  return log_.is_idle() ? budget_bytes / kIdleCopyBudgetDivisor : budget_bytes;
}

// On full disks, the last garbage is in open extents. It is freed by copying their data through the
// agent, which needs no open extent per column.
void Cleaner::update_packing() {
  if (!has_victims_ && batches_.empty() && store_.columns.is_full() &&
      store_.writer.get_allocator().close_surplus_extents()) {
    store_.writer.get_allocator().set_packing(true);
    has_victims_ = true;
  } else if (store_.columns.get_space_offer().free_bytes >= kUnpackedFreeSlotsPerColumn *
                                                                store_.columns.size() *
                                                                store_.extents.get_unit_bytes()) {
    store_.writer.get_allocator().set_packing(false);
  }
}

Task<> Cleaner::run_batches() {
  Runtime& runtime = store_.environment.runtime;
  CleanerMemory memory(*store_.environment.options.memory_budget, kBatchesInFlightMax,
                       store_.writer.get_payload_bytes_max());
  while (true) {
    update_packing();
    limits_.update_state(freeing_bytes_ + copying_bytes_ + relocating_bytes_,
                         get_batch_bytes(store_.extents));
    update_backlog();
    const bool has_work = !is_stopping_ && (backlog_bytes_ > 0 || has_column_excess());
    if (batches_.empty() && (!has_work || !has_victims_)) {
      memory.release();
    }
    if (limits_.is_awaiting_deletion()) {
      co_await runtime.wait_for(progressed_, kDeletionPollInterval);
      continue;
    }
    if (!has_work || runtime.get_time() < retry_time_) {
      co_await log_.wait_for_writes(store_.environment, store_.columns, progressed_,
                                    has_work || is_running());
      continue;
    }
    const bool compacts = can_compact_most_columns();
    Semaphore::Permit permit =
        co_await batch_permits_.acquire(compacts ? 1 : kRelocatingBatchWeight);
    Selection selection;
    co_await select_victims(selection);
    has_victims_ = !selection.victims.empty();
    if (!has_victims_) {
      permit = {};
      retry_time_ = runtime.get_time() + kSelectionRetryInterval;
      progressed_.notify_all();
      continue;
    }
    limits_.record_batch_start(selection.victims.size());
    const size_t fragment_count = store_.map.get_memory_usage().full_bytes / sizeof(Fragment);
    const size_t record_count = compacts ? Relocator::kRecordsInFlightMax / kRelocatingBatchWeight
                                         : get_relocation_concurrency();
    const BatchLimits limits = memory.limit_batch(
        {record_count, std::min(fragment_count, kRangeCountMax)}, !batches_.empty());
    // NOLINTNEXTLINE(modernize-make-unique): a Relocator cannot be moved.
    std::unique_ptr<Batch> batch(new Batch{
        std::move(permit), Relocator(store_, work_, relocated_bytes_, limits.record_count),
        limits.range_count});
    batch->relocator.count_pending_bytes(relocating_bytes_);
    co_await start_victims(*batch, std::move(selection));
    batches_.spawn(finish_batch(std::move(batch)));
    co_await runtime.yield();
  }
}

// A column above its own limit gets a share of the batch even if its victims are expensive. A
// larger share would delay the cleaning that the volume's writes need.
Task<> Cleaner::select_victims(Selection& selection) {
  const ExtentTable& extents = store_.extents;
  const uint32_t column_count = store_.columns.size();
  const uint64_t freed_bytes_max = get_batch_bytes(extents);
  const SpacePolicy policy(store_, log_);
  const TimePoint now = store_.environment.runtime.get_time();
  std::vector<int64_t> quotas(column_count);
  for (uint32_t index = 0; index < column_count; ++index) {
    // Its live data would move to the other columns, which already receive all writes.
    if (!store_.columns.is_responsive(index, now) || !compactor_.is_column_suitable(index) ||
        !limits_.allows_unpaced_victims(index)) {
      continue;
    }
    quotas[index] = static_cast<int64_t>(
        std::min(policy.get_column_excess(index), 2 * freed_bytes_max / column_count));
  }
  co_await add_victims(selection, quotas, freed_bytes_max);
  selection.unpaced_count = selection.victims.size();
  if (backlog_bytes_ > 0) {
    quotas.assign(column_count, std::numeric_limits<int64_t>::max());
    co_await add_victims(selection, quotas, freed_bytes_max);
  }
}

// `column_quotas` limits the bytes of the slots that are selected in each column.
Task<> Cleaner::add_victims(Selection& selection, std::vector<int64_t> column_quotas,
                            uint64_t freed_bytes_max) {
  ExtentTable& extents = store_.extents;
  auto open_quota_count =
      std::ranges::count_if(column_quotas, [](int64_t quota) { return quota > 0; });
  if (open_quota_count == 0) {
    co_return;
  }
  const TimePoint now = store_.environment.runtime.get_time();
  const std::vector<uint64_t> live_limits =
      compute_live_limits(store_.columns, extents.get_slot_bytes(), now);
  const auto get_copied_bytes = [&](uint32_t index) -> std::optional<uint32_t> {
    const Extent& extent = extents.get(index);
    if (is_copy_futile(extents, store_.columns, extent)) {
      return std::nullopt;
    }
    return extents.is_cleaning_candidate(extent) && column_quotas[extent.column_index] > 0 &&
                   extent.live_bytes <= live_limits[extent.column_index]
               ? std::optional(extent.live_bytes)
               : std::nullopt;
  };
  VictimQueue queue(store_, SpacePolicy(store_, log_), get_copied_bytes, work_);
  for (uint32_t index = 0; index < store_.columns.size() && uses_compaction(); ++index) {
    // A compaction in a stalled column would hold its batch until the timeout.
    const bool can_compact =
        store_.columns.is_responsive(index, now) && compactor_.is_column_suitable(index);
    queue.scale_column_cost(index, can_compact ? 1 : kRelocationCostFactor);
    // Victims that wait for one saturated disk would hold all batches while the others are idle.
    if (log_.is_busy()) {
      queue.scale_column_cost(index,
                              static_cast<double>(1 + compactor_.get_queued_victim_count(index)));
    }
  }
  co_await queue.rank_extents();

  const uint64_t copied_bytes_max =
      std::max(std::min(get_copy_budget(), 2 * freed_bytes_max), 2 * extents.get_slot_bytes());
  const uint64_t victim_bytes_max = limits_.get_batch_bytes_max();
  for (uint64_t freed_bytes = 0, copied_bytes = 0;
       freed_bytes < freed_bytes_max && copied_bytes < copied_bytes_max &&
       freed_bytes + copied_bytes < victim_bytes_max && open_quota_count > 0;) {
    const std::optional<VictimQueue::Victim> victim = co_await queue.take_victim();
    if (!victim) {
      break;
    }
    freed_bytes += victim->freed_bytes;
    copied_bytes += victim->copied_bytes;
    int64_t& quota = column_quotas[extents.get(victim->index).column_index];
    quota -= static_cast<int64_t>(victim->copied_bytes + victim->freed_bytes);
    open_quota_count -= quota <= 0 ? 1 : 0;
    selection.victims.push_back({victim->index, ExtentTable::Pin(extents, victim->index)});
    extents.close(victim->index);
  }
}

Task<> Cleaner::start_victims(Batch& batch, Selection selection) {
  std::vector<SourceExtent>& victims = selection.victims;
  const PageSet all_pages = PageSet(store_.map.get_page_count()).set();
  batch.scanned =
      co_await find_live_ranges(store_, all_pages, victims, batch.range_count_max, work_);
  for (const SourceExtent& victim : victims) {
    // Otherwise extents that only an unreadable page refers to would fill every batch.
    if (has_error_code(batch.scanned, ErrorCode::DataLoss) && victim.ranges.empty()) {
      store_.extents.exempt_from_cleaning(victim.index);
    }
  }
  for (size_t index = 0; index < victims.size(); ++index) {
    SourceExtent& victim = victims[index];
    const bool is_paced = index >= selection.unpaced_count;
    co_await wait_for_demand(store_.extents.get(victim.index).live_bytes, is_paced);
    Semaphore::Permit permit = co_await victim_permits_.acquire();
    // The allowance has risen, as it does when an idle volume is written again.
    if (is_stopping_ ||
        (is_paced && !batch.victims.empty() && get_excess_bytes(get_allowance_bytes() / 2) < 0)) {
      break;
    }
    const uint32_t column_index = store_.extents.get(victim.index).column_index;
    if (log_.is_busy() && !batch.victims.empty() &&
        compactor_.get_queued_victim_count(column_index) >= kQueuedVictimsPerColumnMax) {
      victim = {};
      continue;
    }
    const int64_t freed_bytes = get_freed_bytes(store_.extents, victim.index);
    backlog_bytes_ -= is_paced ? freed_bytes : 0;
    // Victims that started without the limit leave no lasting debt.
    freeing_credit_bytes_ =
        std::max(freeing_credit_bytes_, -static_cast<int64_t>(store_.extents.get_slot_bytes())) -
        freed_bytes;
    const Duration cost = (std::ssize(victim.ranges) + 1) * kSortCostPerRange;
    batch.victims.spawn(clean_extent(std::move(victim), batch.relocator, std::move(permit)));
    if (work_.add_cost(cost)) {
      co_await work_.wait_for_slice();
    }
  }
}

Task<> Cleaner::wait_for_demand(uint64_t copied_bytes, bool is_paced) {
  for (int count = 0;; ++count) {
    update_backlog();
    const bool lacks_space = copying_bytes_ + relocating_bytes_ + copied_bytes > get_copy_budget();
    const bool is_early =
        (log_.is_busy() && ((is_paced && backlog_bytes_ < 0) || exceeds_freeing_rate())) ||
        (lacks_space && store_.extents.get_dead_bytes() > 0);
    if ((is_early && count < kDemandPollCountMax) || (lacks_space && relocating_bytes_ > 0)) {
      co_await store_.environment.runtime.sleep_for(kDemandPollInterval);
    } else if (lacks_space && copying_bytes_ > 0) {
      co_await progressed_.wait();
    } else {
      co_return;
    }
  }
}

Task<> Cleaner::finish_batch(std::unique_ptr<Batch> batch) {
  co_await batch->victims.join();
  const Result<void> relocated = co_await batch->relocator.finish();
  if (const Result<void>& result = relocated ? batch->scanned : relocated; !result) {
    spdlog::warn("volume {}: the cleaner skipped a fragment: {}", store_.name,
                 result.error().message);
    retry_time_ = store_.environment.runtime.get_time() + kErrorRetryInterval;
  }
  batch.reset();
  progressed_.notify_all();
}

Task<> Cleaner::clean_extent(SourceExtent victim, Relocator& relocator,
                             Semaphore::Permit /*permit*/) {
  const VolumeOptions& options = store_.environment.options;
  const Extent extent = store_.extents.get(victim.index);
  const int64_t freed_bytes = get_freed_bytes(store_.extents, victim.index);
  freeing_bytes_ += freed_bytes;
  copying_bytes_ += extent.live_bytes;
  const absl::Cleanup end_victim = [&] {
    freeing_bytes_ -= freed_bytes;
    freeing_rate_.add_amount(std::max<int64_t>(freed_bytes, 0),
                             store_.environment.runtime.get_time());
    copying_bytes_ -= extent.live_bytes;
    progressed_.notify_all();
  };
  if (extent.kind == ExtentKind::Map) {
    // Only a checkpoint moves the directory, so a further batch would free nothing.
    store_.extents.exempt_from_cleaning(victim.index);
  }
  if (extent.live_bytes == 0 || victim.ranges.empty()) {
    co_return;
  }
  const auto job = store_.columns.get_reserver().declare_job(
      SpaceUse::Reclamation, uint64_t{get_record_block_count(extent.live_bytes) + 1} * kBlockBytes);
  const bool separates_tiers = options.cleaning_policy == CleaningPolicy::CostBenefit &&
                               can_keep_open_extents(2 * store_.extents.get_slot_bytes()) &&
                               !store_.writer.get_allocator().is_packing() &&
                               !store_.columns.is_full();
  const ColdTier tier =
      separates_tiers && extent.kind == ExtentKind::Cold ? ColdTier::Old : ColdTier::Young;
  // Compaction pads each victim to whole blocks. The relocator packs small victims together.
  if (extent.live_bytes >= kBlockDataBytes &&
      (uses_compaction() || (compactor_.must_keep_two_copies(extent.column_index) &&
                             !store_.writer.get_allocator().is_packing()))) {
    std::ranges::sort(victim.ranges, {},
                      [](const MappedRange& range) { return range.location.offset; });
    co_await compactor_.compact_extent(victim, tier);
  }
  co_await relocator.add_ranges(victim.ranges, tier);
  // Otherwise the end of this victim would wait for the reservation of the next one.
  if (store_.columns.is_full() && extent.live_bytes >= store_.writer.get_payload_bytes_max()) {
    co_await relocator.start_open_batches();
  }
}

}  // namespace firn
