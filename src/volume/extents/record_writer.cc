#include "volume/extents/record_writer.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <map>
#include <tuple>

#include "base/checksum.h"
#include "volume/columns/space_reserver.h"

namespace firn {
namespace {

// Cold records fill this many extents at a time, so that a small volume keeps few of them open.
constexpr uint64_t kOpenColdExtentCount = 4;
constexpr Duration kColumnPollIntervalMin = 200us;
constexpr Duration kColumnPollIntervalMax = 20ms;
constexpr Duration kRedirectPollInterval = 5ms;
constexpr Duration kCopyDelayMax = 500ms;
// A closed window may mean that the other column has the same slow member.
constexpr Duration kClosedWindowWaitMin = 1s;
// Credited entries pass the windows, and could keep them closed for good. While an entry without
// credit has waited this long for one, the thread's volumes get no further credit.
constexpr Duration kUncreditedWaitMax = 500ms;
// Likewise for an entry that passes the windows. The credit of fast disks exceeds their capacity
// for appends in flight, which the entries of other volumes could then keep exhausted.
constexpr Duration kUrgentWaitMax = 100ms;
constexpr uint64_t kBlockingCreditBytes = kTiB;
// See ColumnSet::is_log_overdue().
constexpr Duration kOverdueLogAge = 600ms;
// Longer than it usually takes to mark a failed member absent.
constexpr Duration kStalledColumnDelay = 250ms;
// A volume that appends fewer bytes per second cannot store the credit of an idle disk in time.
constexpr double kStarvedRateMax = 3e6;
// The fractions of the age limit after which its entries, and those of any other, pass the windows.
constexpr double kStarvedAgeFraction = 0.2;
constexpr double kUrgentAgeFraction = 0.55;
// Likewise for entries that may then wait at a disk for longer than kCreditHorizon.
constexpr double kQueuedUrgentAgeFraction = 0.35;
// After this many deadlines, a record is redirected even without a budget or a stall: servers may
// keep dropping its relayed payload.
constexpr int kCopyDeadlineCountMax = 8;
// A slow disk with this much more free space than the mean of the columns is used like any other.
constexpr double kSlowDiskFreeFactorMax = 1.25;
// The replies to this share keep the free fraction of a nearly full column current.
constexpr double kColumnShareMin = 1.0 / 8;
// Below this mean free fraction, records avoid a column whose price exceeds the mean by the factor.
constexpr double kPricedFreeFractionMax = 0.5;
constexpr double kPriceFactorMax = 1.15;
// Keeps the price of a full disk finite.
constexpr double kPriceFreeFractionOffset = 0.01;
// An awaited log entry that starts this soon after the previous one was stored prefers its column,
// whose servers are still awake (journal/commit-latency.md).
constexpr Duration kSerialEntryGapMax = 250us;
// That column may exceed its share by this much more than another. All columns exceed theirs while
// a slow one is avoided.
constexpr int64_t kSerialExcessBytes = 512 * kKiB;
// One for the map, one for cold records, and one that has just been filled.
constexpr size_t kPackedOpenExtentCountMax = 3;
// For a smaller entry, the sends and wake-ups cost more than the payload.
constexpr uint64_t kSharingEntryBytesMax = 96 * kKiB;
// Covers the event loop iteration in which the volumes of a thread send their entries.
constexpr Duration kSharedSendInterval = 500us;
constexpr uint64_t kSharedDiskBytesMax = 512 * kKiB;
// Only every Nth log entry prefers a lagging column, which may have just returned.
constexpr uint64_t kCatchUpEntryInterval = 4;

// Whether other volumes of the thread have requests outstanding at the disks of `columns`.
bool has_competitor(DiskClient& disks, const ColumnSet& columns) {
  std::map<DiskId, uint64_t> disk_bytes;
  for (uint32_t index = 0; index < columns.size(); ++index) {
    for (const ColumnSet::Replica& replica : columns.get_write_set(index)) {
      disk_bytes[replica.disk_id] = replica.health->outstanding_bytes;
    }
  }
  uint64_t total_bytes = 0;
  for (const auto& [disk_id, bytes] : disk_bytes) {
    total_bytes += bytes;
  }
  return total_bytes > disks.get_traffic(columns.get_column_id(0).volume_id).outstanding_bytes;
}

// The most agent threads that have lately used one disk of `columns`.
uint32_t get_credit_holder_count(const ColumnSet& columns) {
  uint32_t holder_count = 1;
  for (uint32_t index = 0; index < columns.size(); ++index) {
    for (const ColumnSet::Replica& replica : columns.get_write_set(index)) {
      holder_count = std::max(holder_count, replica.credit->get_holder_count());
    }
  }
  return holder_count;
}

// Whether the thread's credited bytes can make a long queue at a disk. They cannot if its link
// limits them.
bool can_exhaust_disk_credit(DiskClient& disks, const ColumnSet& columns) {
  return disks.get_link_credit().get_used_bytes() >=
         columns.get_recent_grants().get_disk_bytes() / get_credit_holder_count(columns) / 2;
}

// Whether a request to a member of the column has lately waited for longer than the deadline.
bool has_queued_member(const ColumnSet& columns, uint32_t column_index, TimePoint now) {
  return std::ranges::any_of(columns.get_write_set(column_index), [&](const auto& replica) {
    return replica.health->get_longest_wait(now) >= columns.get_deadline();
  });
}

// Returns the first column of `layout` with the most members on servers to which the thread is
// about to send anyway, or nothing if no column has such a member.
std::optional<uint32_t> find_shared_column(const ColumnSet& columns, Layout& layout,
                                           uint64_t position, TimePoint now) {
  const auto shares_send = [now](const ColumnSet::Replica& replica) {
    const TimePoint time =
        replica.health->get_server_record(RpcLane::Normal).get_oldest_send_time();
    return time <= now && now - time < kSharedSendInterval &&
           replica.health->outstanding_bytes < kSharedDiskBytesMax;
  };
  std::optional<uint32_t> best_index;
  ptrdiff_t best_count = 0;
  for (uint32_t step = 0; step < columns.size(); ++step) {
    const uint32_t index = layout.get_column(position, step);
    const ptrdiff_t count = std::ranges::count_if(columns.get_write_set(index), shares_send);
    if (count > best_count) {
      best_index = index;
      best_count = count;
    }
  }
  return best_index;
}

// Whether a full column can still store three copies of a record in an open extent.
bool lacks_only_slots(const ColumnSet& columns, uint32_t column_index) {
  const SpaceGrant grant = columns.get_space_grant(column_index);
  return grant.first_allowed_use <= SpaceUse::Data && grant.backing_bytes > 0 &&
         columns.get_write_set(column_index).size() > 2;
}

}  // namespace

RecordWriter::RecordWriter(VolumeEnvironment environment, ColumnSet& columns, ExtentTable& extents,
                           uint64_t layout_seed)
    : environment_(environment),
      columns_(columns),
      extents_(extents),
      replicator_(environment, columns),
      layout_(layout_seed, columns.size()),
      balance_(columns.size()),
      payload_bytes_max_(std::min<uint64_t>(environment.options.record_payload_bytes_max,
                                            extents.get_record_payload_limit())),
      open_extents_(columns.size()),
      normal_append_counts_(columns.size()) {
  columns.set_unit_handler([&extents](uint64_t unit_bytes) { extents.set_unit_bytes(unit_bytes); });
}

Task<StoredRecord> RecordWriter::write_record(OutgoingRecord record) {
  const uint64_t position = assign_position(record);
  Attempts attempts;
  TaskScope copies;
  environment_.disks.get_redirect_budget().record_first_copy(get_total_size(record.bytes));
  for (int copy_count = 0; !attempts.first_stored;) {
    std::optional<uint32_t> column_index;
    if (attempts.destinations.empty()) {
      column_index = co_await wait_for_column(record, position, attempts);
    } else {
      // At the onset of an overload every column looks stalled in turn, and more copies add load.
      const auto count = std::ssize(attempts.destinations);
      const Duration deadline = columns_.get_deadline();
      const Duration delay = std::max(deadline, std::min(deadline * count * count, kCopyDelayMax));
      co_await environment_.runtime.wait_for(attempts.finished, delay);
      if (!attempts.first_stored) {
        column_index = co_await wait_for_redirect(record, position, attempts);
      }
    }
    if (column_index) {
      redirect_count_ += copy_count++ > 0 ? 1 : 0;
      copies.spawn(append_copy(record, *column_index, attempts));
    }
  }
  co_return std::move(*attempts.first_stored);
}

// Another copy is worth its load only if none in flight makes progress. Returns the column for it,
// or nothing once the record is stored or has no copy in flight.
Task<std::optional<uint32_t>> RecordWriter::wait_for_redirect(const OutgoingRecord& record,
                                                              uint64_t position,
                                                              Attempts& attempts) {
  Runtime& runtime = environment_.runtime;
  const TimePoint start_time = runtime.get_time();
  while (!attempts.first_stored && !attempts.destinations.empty()) {
    const Duration deadline = columns_.get_deadline();
    if (credited_backlog_time_ && runtime.get_time() - *credited_backlog_time_ >= kOverdueLogAge) {
      columns_.report_overdue_log();
    }
    const Duration time_until_stall = get_time_until_stall(attempts);
    const bool is_overdue =
        runtime.get_time() - start_time >= (kCopyDeadlineCountMax - 1) * deadline;
    if (time_until_stall <= 0ns || is_overdue) {
      columns_.report_unusable_column();
      const std::optional<Selection> selection = select_column(record, position, attempts);
      // A copy that makes progress would only be followed by another one in such a queue.
      const bool has_queue =
          selection && time_until_stall > 0ns &&
          has_queued_member(columns_, selection->column_index, runtime.get_time());
      // Slow disks look stalled during one append, and no credit covers a second copy.
      const bool has_slow_disks = columns_.get_recent_grants().has_slow_disks();
      if (selection && (selection->window == WindowState::Closed || has_queue || has_slow_disks) &&
          (!is_overdue || runtime.get_time() - start_time < kClosedWindowWaitMin)) {
        // The watermark waits for this record, so it precedes all first copies.
        co_await environment_.disks.wait_for_window(-1, kRedirectPollInterval);
        continue;
      }
      if (selection && selection->window != WindowState::AtCapacity &&
          (environment_.disks.get_redirect_budget().try_redirect(get_total_size(record.bytes)) ||
           is_overdue)) {
        co_return selection->column_index;
      }
    }
    // No notification reports that a silent member has become absent.
    const bool expects_absence = runtime.get_time() - start_time < kStalledColumnDelay;
    const Duration poll_interval = expects_absence ? deadline / 4 : deadline;
    co_await runtime.wait_for(attempts.finished,
                              time_until_stall > 0ns ? time_until_stall : poll_interval);
  }
  co_return std::nullopt;
}

Duration RecordWriter::get_time_until_stall(const Attempts& attempts) const {
  const TimePoint now = environment_.runtime.get_time();
  Duration time = 0ns;
  for (const auto& [index, version] : attempts.destinations) {
    // A copy under an older membership may wait for a disk that has left the write set.
    if (version == columns_.get_membership(index).version) {
      time = std::max(time, columns_.get_time_until_stall(index, now));
    }
  }
  return time;
}

Task<StoredRecord> RecordWriter::write_bytes(ExtentKind kind, Buffer bytes, ColdTier tier) {
  OutgoingRecord record{.kind = kind, .checksum = compute_checksum(bytes.get_span()), .tier = tier};
  record.bytes.push_back(std::move(bytes));
  return write_record(std::move(record));
}

uint64_t RecordWriter::assign_position(const OutgoingRecord& record) {
  if (record.kind == ExtentKind::Log) {
    return record.entry_index;
  }
  const uint32_t block_count = record.get_block_count();
  if (record.kind == ExtentKind::Map) {
    map_block_count_ += block_count;
    return get_first_position() + (map_block_count_ / extents_.get_extent_blocks());
  }
  const uint64_t position = get_cold_position(record.tier);
  cold_block_counts_[std::to_underlying(record.tier)] += block_count;
  ++cold_record_counts_[std::to_underlying(record.tier)];
  return position;
}

uint64_t RecordWriter::get_first_position() const {
  return uint64_t{columns_.get_generation()} * kOpenColdExtentCount;
}

uint64_t RecordWriter::get_cold_position(ColdTier tier) const {
  const uint64_t group_index = cold_block_counts_[std::to_underlying(tier)] /
                               (kOpenColdExtentCount * extents_.get_extent_blocks());
  return get_first_position() + (group_index * kOpenColdExtentCount) +
         (cold_record_counts_[std::to_underlying(tier)] % kOpenColdExtentCount);
}

uint32_t RecordWriter::get_free_cold_bytes(ColdTier tier) {
  return get_free_bytes({.kind = ExtentKind::Cold, .tier = tier}, get_cold_position(tier));
}

uint32_t RecordWriter::get_free_log_bytes(uint64_t entry_index) {
  return get_free_bytes({.kind = ExtentKind::Log}, entry_index);
}

uint32_t RecordWriter::get_free_bytes(const OutgoingRecord& record, uint64_t position) {
  const std::optional<Selection> selection = select_column(record, position, {});
  const uint32_t free_blocks = selection
                                   ? get_free_blocks(selection->column_index, get_stream(record))
                                   : extents_.get_extent_blocks();
  return free_blocks * kBlockDataBytes / kSectorBytes * kSectorBytes;
}

// An equal share of the windows may be too little for the credit that a volume took while it was
// alone.
bool RecordWriter::is_log_urgent(TimePoint now) const {
  if (!credited_backlog_time_) {
    return false;
  }
  const double age_fraction = to_seconds(now - *credited_backlog_time_) /
                              to_seconds(environment_.options.undurable_age_max);
  const bool is_starved = append_rate_.get_rate(now) < kStarvedRateMax;
  const bool is_old = age_fraction >= (is_starved ? kStarvedAgeFraction : kUrgentAgeFraction) ||
                      (age_fraction >= kQueuedUrgentAgeFraction &&
                       can_exhaust_disk_credit(environment_.disks, columns_));
  return is_old &&
         (has_competitor(environment_.disks, columns_) || get_credit_holder_count(columns_) > 1);
}

// All disks look stalled at the onset of an overload, and while they serve the credited appends of
// other agents. An entry that waited for their replies would lose that time. If only some members
// have stalled, it first waits for their absence.
std::optional<uint32_t> RecordWriter::select_stalled_column(const OutgoingRecord& record,
                                                            uint64_t position, TimePoint now) {
  if (record.kind != ExtentKind::Log || !credited_backlog_time_ || !columns_.check_health() ||
      columns_.is_generation_exhausted()) {
    return std::nullopt;
  }
  const bool is_overdue = now - *credited_backlog_time_ >= kStalledColumnDelay &&
                          has_competitor(environment_.disks, columns_);
  const auto is_stalled = [&](const ColumnSet::Replica& replica) {
    return columns_.is_stalled(*replica.health, now);
  };
  const auto accepts_appends = [](const ColumnSet::Replica& replica) {
    return replica.is_operational() && !replica.last_error;
  };
  for (uint32_t step = 0; step < columns_.size(); ++step) {
    const uint32_t index = layout_.get_column(position, step);
    const std::vector<ColumnSet::Replica>& write_set = columns_.get_write_set(index);
    if (write_set.size() >= 2 && std::ranges::all_of(write_set, accepts_appends) &&
        columns_.get_free_fraction(index) > 0 &&
        (is_overdue ? get_window_state(index, now) != WindowState::AtCapacity
                    : get_window_state(index, now) == WindowState::Open &&
                          std::ranges::all_of(write_set, is_stalled))) {
      return index;
    }
  }
  return std::nullopt;
}

RecordWriter::WindowState RecordWriter::get_window_state(uint32_t column_index,
                                                         TimePoint now) const {
  const RpcLane lane = columns_.get_lane(now);
  const double rate = append_rate_.get_rate(now);
  // An extent changes its lane only while it has no append in flight.
  bool is_closed = lane == RpcLane::Bulk && normal_append_counts_[column_index] != 0;
  for (const ColumnSet::Replica& replica : columns_.get_write_set(column_index)) {
    const FlowRecord& record = replica.health->get_record(lane);
    if (!record.has_capacity(now)) {
      return WindowState::AtCapacity;
    }
    is_closed = is_closed || !record.has_window() || record.is_window_claimed(rate, now) ||
                !replica.health->get_server_record(lane).has_window();
  }
  return is_closed ? WindowState::Closed : WindowState::Open;
}

bool RecordWriter::should_avoid_for_latency(uint32_t column_index, TimePoint now) {
  return std::ranges::any_of(
      columns_.get_write_set(column_index), [&](const ColumnSet::Replica& replica) {
        return columns_.is_slow(*replica.health, now) &&
               replica.free_fraction <=
                   kSlowDiskFreeFactorMax * columns_.get_space_offer().mean_free_fraction;
      });
}

// The mean over the members, because columns that share their fullest disk differ in the others.
double RecordWriter::get_space_price(uint32_t column_index) const {
  const std::vector<ColumnSet::Replica>& write_set = columns_.get_write_set(column_index);
  double price_sum = 0;
  for (const ColumnSet::Replica& replica : write_set) {
    price_sum += 1 / (replica.free_fraction + kPriceFreeFractionOffset);
  }
  return price_sum / static_cast<double>(std::max<size_t>(write_set.size(), 1));
}

// A few disks that fill before the others can leave no column with space.
double RecordWriter::get_space_price_max(TimePoint now) const {
  if (columns_.get_space_offer().mean_free_fraction >= kPricedFreeFractionMax) {
    return std::numeric_limits<double>::infinity();
  }
  double price_sum = 0;
  uint32_t usable_count = 0;
  for (uint32_t index = 0; index < columns_.size(); ++index) {
    if (columns_.get_grade(index, now) != ColumnGrade::Unusable) {
      price_sum += get_space_price(index);
      ++usable_count;
    }
  }
  return kPriceFactorMax * price_sum / std::max(usable_count, 1U);
}

bool RecordWriter::needs_slot(Destination destination, const OutgoingRecord& record) const {
  const auto& open = open_extents_[destination.column_index][get_stream(record)];
  return !is_open(open) || !can_extend(*open, destination, std::max(record.get_block_count(), 1U));
}

// An oversubscribed disk has too few slots for an open extent in each of its columns. A volume that
// appends less than one extent per second does not need the bandwidth of several columns.
bool RecordWriter::should_conserve_slots(TimePoint now) const {
  return columns_.get_space_offer().has_oversubscribed_disk &&
         append_rate_.get_rate(now) < static_cast<double>(extents_.get_slot_bytes());
}

// Among the columns of the best grade, prefers an open window, and then disks that are not fuller
// than the others. A log entry then prefers low latency if flushes wait for it, and then the column
// that exceeds its share least.
//
// In the reserve, copies fill one extent at a time. Each slot that they take then empties a victim.
// A volume that conserves slots fills one extent at a time with every kind of record.
std::optional<RecordWriter::Selection> RecordWriter::select_column(const OutgoingRecord& record,
                                                                   uint64_t position,
                                                                   const Attempts& attempts) {
  const TimePoint now = environment_.runtime.get_time();
  const bool is_log = record.kind == ExtentKind::Log;
  const bool is_awaited = is_log && replicator_.get_flush_mode() == FlushMode::Durable;
  using Rank = std::tuple<ColumnGrade, bool, WindowState, bool, bool, int64_t>;
  constexpr Rank kBestRank(ColumnGrade::Whole, false, WindowState::Open, false, false, 0);
  Rank best_rank(ColumnGrade::Unusable, false, WindowState::Open, false, false, 0);
  const double price_max = get_space_price_max(now);
  const bool conserves_slots = should_conserve_slots(now);
  std::optional<Selection> best;
  uint64_t lacking_bytes = 0;
  std::optional<uint32_t> preferred_index;
  if (is_awaited && now < serial_end_time_) {
    preferred_index = serial_column_index_;
  } else if (is_log && !is_awaited && !record.bytes.empty() &&
             get_total_size(record.bytes) <= kSharingEntryBytesMax) {
    preferred_index = find_shared_column(columns_, layout_, position, now);
  } else if (is_log && position % kCatchUpEntryInterval == 0) {
    preferred_index = balance_.find_lagging_column();
  }
  for (uint32_t step = preferred_index ? 0 : 1; step <= columns_.size() && best_rank != kBestRank;
       ++step) {
    const uint32_t index = step == 0 ? *preferred_index : layout_.get_column(position, step - 1);
    const Destination destination{index, columns_.get_membership(index).version};
    ColumnGrade grade = columns_.get_grade(index, now);
    if (conserves_slots && grade == ColumnGrade::Full && !needs_slot(destination, record) &&
        lacks_only_slots(columns_, index)) {
      grade = ColumnGrade::Whole;
    }
    const WindowState window = get_window_state(index, now);
    const bool is_packed =
        conserves_slots || (!is_log && (is_packing_ || grade == ColumnGrade::Full));
    const int64_t allowed_bytes = is_awaited && step == 0 ? kSerialExcessBytes : 0;
    const Rank rank(
        grade, is_packed && needs_slot(destination, record), window,
        get_space_price(index) > price_max, is_awaited && should_avoid_for_latency(index, now),
        is_log ? std::max<int64_t>(balance_.get_excess_bytes(index) - allowed_bytes, 0) : 0);
    if (rank < best_rank && std::ranges::count(attempts.destinations, destination) == 0) {
      if (const uint64_t added_bytes = get_added_bytes(destination, record);
          added_bytes > 0 && grade != ColumnGrade::Unusable &&
          !columns_.can_allocate(index, record.get_use(), added_bytes)) {
        lacking_bytes = std::max(lacking_bytes, added_bytes);
        continue;
      }
      best = {index, window};
      best_rank = rank;
    }
  }
  if (std::get<ColumnGrade>(best_rank) == ColumnGrade::Full) {
    columns_.report_unusable_column();
  }
  // An empty record only asks for the size of the next one.
  if (!best && lacking_bytes > 0 && !record.bytes.empty()) {
    columns_.get_reserver().request_reservation(record.get_use(), lacking_bytes);
    if (is_log) {
      columns_.report_blocked_log(lacking_bytes);
    }
  }
  return best;
}

uint64_t RecordWriter::get_added_bytes(Destination destination,
                                       const OutgoingRecord& record) const {
  const auto& open = open_extents_[destination.column_index][get_stream(record)];
  const uint32_t first_block =
      needs_slot(destination, record) ? 0 : extents_.get(open->index).appended_blocks;
  return extents_.get_allocated_bytes(first_block + std::max(record.get_block_count(), 1U)) -
         extents_.get_allocated_bytes(first_block);
}

size_t RecordWriter::get_stream(const OutgoingRecord& record) {
  return record.tier == ColdTier::Old ? kOldColdStream : std::to_underlying(record.kind);
}

bool RecordWriter::can_extend(const OpenExtent& open, Destination destination,
                              uint32_t block_count) const {
  return open.membership_version == destination.membership_version &&
         extents_.get(open.index).appended_blocks + block_count <= extents_.get_extent_blocks();
}

// Records wait in order, and only the first one polls. A log entry whose copies have failed
// precedes the later entries, because the watermark waits for it.
Task<uint32_t> RecordWriter::wait_for_column(const OutgoingRecord& record, uint64_t position,
                                             const Attempts& attempts) {
  const TimePoint start_time = environment_.runtime.get_time();
  RecordQueue::Entry queue_entry(column_queues_[std::to_underlying(record.kind)],
                                 record.kind == ExtentKind::Log ? record.entry_index : 0);
  CreditAccount& link_credit = environment_.disks.get_link_credit();
  uint64_t blocking_bytes = 0;
  const absl::Cleanup unblock_credit = [&] { link_credit.release(blocking_bytes); };
  bool has_reported = false;
  for (Duration interval = kColumnPollIntervalMin;;
       interval = std::min(interval * 5 / 4, kColumnPollIntervalMax)) {
    while (!queue_entry.is_first()) {
      link_credit.release(std::exchange(blocking_bytes, 0));
      co_await queue_entry.get_first_condition().wait();
    }
    const std::optional<Selection> selection = select_column(record, position, attempts);
    // The credits bound the urgent bytes, and the disks serve them before those that fill the
    // window.
    const bool ignores_window =
        record.kind == ExtentKind::Log && is_log_urgent(environment_.runtime.get_time());
    if (selection &&
        selection->window <= (ignores_window ? WindowState::Closed : WindowState::Open)) {
      co_return selection->column_index;
    }
    if (!selection && !std::exchange(has_reported, true)) {
      columns_.report_unusable_column();
    }
    const TimePoint now = environment_.runtime.get_time();
    if (credited_backlog_time_ && now - *credited_backlog_time_ >= kOverdueLogAge) {
      columns_.report_overdue_log();
    }
    const bool has_waited_long = credited_backlog_time_
                                     ? ignores_window && now - start_time >= kUrgentWaitMax
                                     : now - start_time >= kUncreditedWaitMax;
    const bool is_starved = selection && record.kind == ExtentKind::Log && has_waited_long &&
                            has_competitor(environment_.disks, columns_);
    link_credit.release(blocking_bytes);
    blocking_bytes = is_starved ? kBlockingCreditBytes : 0;
    link_credit.acquire(blocking_bytes);
    if (const auto index =
            selection ? std::nullopt : select_stalled_column(record, position, now)) {
      co_return *index;
    }
    const double rate = append_rate_.get_rate(now);
    if (selection && selection->window == WindowState::Closed) {
      for (const ColumnSet::Replica& replica : columns_.get_write_set(selection->column_index)) {
        environment_.disks.claim_window(replica.disk_id, columns_.get_lane(now), rate,
                                        2 * interval);
      }
    }
    co_await environment_.disks.wait_for_window(rate, interval);
  }
}

// The cleaner may have closed the extent, and its index may have been reused since.
bool RecordWriter::is_open(const std::optional<OpenExtent>& open) const {
  return open && extents_.get(open->index).open && extents_.get(open->index).id == open->id;
}

// Whether full records would need under two thirds of the extent's blocks. A copy has a few short
// records too, but then still fewer blocks, so repeated cleaning ends.
bool RecordWriter::has_avoidable_padding(const OpenExtent& open) const {
  const uint32_t packed_blocks =
      (open.record_bytes / payload_bytes_max_ * get_record_block_count(payload_bytes_max_)) +
      get_record_block_count(open.record_bytes % payload_bytes_max_);
  return 3 * packed_blocks < 2 * extents_.get(open.index).appended_blocks;
}

uint32_t RecordWriter::get_open_extent(Destination destination, ExtentKind kind, size_t stream,
                                       uint32_t block_count) {
  std::optional<OpenExtent>& open = open_extents_[destination.column_index][stream];
  if (is_open(open)) {
    if (can_extend(*open, destination, block_count)) {
      return open->index;
    }
    if (open->membership_version == destination.membership_version &&
        !(kind == ExtentKind::Cold && has_avoidable_padding(*open))) {
      extents_.close(open->index);
    } else {
      extents_.abandon(open->index);
    }
  }
  const Extent extent{.id = get_next_extent_id(),
                      .nonce = environment_.runtime.generate_random(),
                      .column_index = destination.column_index,
                      .kind = kind,
                      .open = true};
  next_extent_counter_ = columns_.increment_stamp_counter(next_extent_counter_);
  open = {extents_.add(extent), extent.id, destination.membership_version};
  return open->index;
}

RecordWriter::ReservedBlocks RecordWriter::reserve_blocks(uint32_t column_index, ExtentKind kind,
                                                          size_t stream, uint32_t record_bytes) {
  const Destination destination{column_index, columns_.get_membership(column_index).version};
  const uint32_t block_count = get_record_block_count(record_bytes);
  const uint32_t extent_index = get_open_extent(destination, kind, stream, block_count);
  open_extents_[column_index][stream]->record_bytes += record_bytes;
  const uint32_t first_block = extents_.get(extent_index).appended_blocks;
  extents_.add_appended_blocks(extent_index, block_count);
  const uint64_t added_bytes = extents_.get_allocated_bytes(first_block + block_count) -
                               extents_.get_allocated_bytes(first_block);
  appended_bytes_ += uint64_t{block_count} * kBlockBytes;
  if (kind != ExtentKind::Cold) {
    // A column with less free space than the others gets a proportionally smaller share.
    const double mean_fraction = columns_.get_space_offer().mean_free_fraction;
    const double fraction = columns_.get_free_fraction(column_index);
    const double share =
        fraction < mean_fraction ? std::max(fraction / mean_fraction, kColumnShareMin) : 1;
    balance_.add_bytes(column_index, static_cast<int64_t>(block_count * kBlockBytes / share));
  }
  return {extent_index, first_block, ExtentTable::Pin(extents_, extent_index), added_bytes};
}

std::vector<uint32_t> RecordWriter::list_packable_extents() const {
  std::vector<uint32_t> extent_indexes;
  for (const auto& streams : open_extents_) {
    for (const std::optional<OpenExtent>& open : streams) {
      if (is_open(open) && extents_.get(open->index).kind != ExtentKind::Log &&
          extents_.is_movable(extents_.get(open->index))) {
        extent_indexes.push_back(open->index);
      }
    }
  }
  if (extent_indexes.size() <= kPackedOpenExtentCountMax) {
    extent_indexes.clear();
  }
  return extent_indexes;
}

bool RecordWriter::close_surplus_extents() {
  const std::vector<uint32_t> extent_indexes = list_packable_extents();
  for (const uint32_t index : extent_indexes) {
    extents_.abandon(index);
  }
  return !extent_indexes.empty();
}

// The extents that stay open after packing may be in any column.
std::vector<uint64_t> RecordWriter::add_packable_bytes(std::vector<uint64_t> column_bytes) const {
  const std::vector<uint32_t> extent_indexes = list_packable_extents();
  for (const uint32_t index : extent_indexes) {
    const Extent& extent = extents_.get(index);
    column_bytes[extent.column_index] +=
        (extents_.get_allocated_bytes(extent.appended_blocks) - extent.live_bytes) *
        (extent_indexes.size() - kPackedOpenExtentCountMax) / extent_indexes.size();
  }
  return column_bytes;
}

uint32_t RecordWriter::get_free_compaction_blocks(uint32_t column_index, ColdTier tier) const {
  return get_free_blocks(column_index, kFirstCompactionStream + std::to_underlying(tier));
}

uint32_t RecordWriter::get_free_blocks(uint32_t column_index, size_t stream) const {
  const auto& open = open_extents_[column_index][stream];
  const uint32_t used_blocks = is_open(open) ? extents_.get(open->index).appended_blocks : 0;
  // A full extent is followed by an empty one.
  return extents_.get_extent_blocks() - (used_blocks % extents_.get_extent_blocks());
}

RecordWriter::ReservedBlocks RecordWriter::reserve_compaction_blocks(uint32_t column_index,
                                                                     ColdTier tier,
                                                                     uint32_t record_bytes) {
  return reserve_blocks(column_index, ExtentKind::Cold,
                        kFirstCompactionStream + std::to_underlying(tier), record_bytes);
}

Task<> RecordWriter::append_copy(const OutgoingRecord& record, uint32_t column_index,
                                 Attempts& attempts) {
  const Destination destination{column_index, columns_.get_membership(column_index).version};
  const uint32_t block_count = record.get_block_count();
  ReservedBlocks blocks =
      reserve_blocks(column_index, record.kind, get_stream(record), get_total_size(record.bytes));
  const auto allocation = columns_.track_allocation(column_index, blocks.added_bytes);
  const uint32_t extent_index = blocks.extent_index;
  AppendRequest request{
      .kind = record.kind, .header_bytes = record.header_bytes, .checksum = record.checksum};
  request.extent_id = extents_.get(extent_index).id;
  request.nonce = extents_.get(extent_index).nonce;
  request.first_block = blocks.first_block;
  std::optional<MeteredAppend> measurement;
  if (record.kind == ExtentKind::Log) {
    extents_.extend_entry_end_index(extent_index, record.entry_index + 1);
    request.is_credited = credited_backlog_time_.has_value();
    measurement.emplace(environment_.runtime, environment_.disks.get_link_credit().get_meter());
    for (const ColumnSet::Replica& replica : columns_.get_write_set(column_index)) {
      measurement->add_meter(replica.credit->get_meter());
    }
  }
  attempts.destinations.push_back(destination);

  const TimePoint send_time = environment_.runtime.get_time();
  append_rate_.add_amount(uint64_t{block_count} * kBlockBytes, send_time);
  if (record.kind == ExtentKind::Log) {
    serial_column_index_ = column_index;
    serial_end_time_ = TimePoint::min();
  }
  const uint32_t normal_count = columns_.get_lane(send_time) == RpcLane::Normal ? 1 : 0;
  normal_append_counts_[column_index] += normal_count;
  // Also runs for a copy that another one has overtaken.
  const absl::Cleanup end_append = [this, column_index, normal_count] {
    normal_append_counts_[column_index] -= normal_count;
  };
  const Result<void> result = co_await replicator_.append(column_index, request, record.bytes);
  if (!result) {
    // Replicas never have to agree on the tail of an extent.
    extents_.abandon(extent_index);
    attempts.destinations.erase(std::ranges::find(attempts.destinations, destination));
  } else {
    if (measurement) {
      measurement->complete(uint64_t{block_count} * kBlockBytes);
    }
    if (record.kind == ExtentKind::Log && column_index == serial_column_index_) {
      serial_end_time_ = environment_.runtime.get_time() + kSerialEntryGapMax;
    }
    columns_.record_append_latency(environment_.runtime.get_time() - send_time);
    extents_.extend_stored_blocks(extent_index, request.first_block + block_count);
    if (!attempts.first_stored) {
      const Location location{extent_index, request.first_block * kBlockDataBytes};
      attempts.first_stored.emplace(location, std::move(blocks.pin));
    }
  }
  attempts.finished.notify_all();
}

}  // namespace firn
