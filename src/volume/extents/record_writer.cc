#include "volume/extents/record_writer.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <map>

#include "base/checksum.h"
#include "volume/extents/column_credit_check.h"

namespace firn {
namespace {

constexpr Duration kColumnPollIntervalMin = 200us;
constexpr Duration kColumnPollIntervalMax = 20ms;
constexpr Duration kRedirectPollInterval = 5ms;
constexpr Duration kAbsencePollIntervalMax = 50ms;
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

}  // namespace

RecordWriter::RecordWriter(VolumeEnvironment environment, ColumnSet& columns, ExtentTable& extents,
                           uint64_t layout_seed)
    : environment_(environment),
      columns_(columns),
      extents_(extents),
      replicator_(environment, columns),
      allocator_(environment, columns, extents),
      selector_(environment.runtime, columns, extents, allocator_, layout_seed) {
  columns.set_unit_handler([&extents](uint64_t unit_bytes) { extents.set_unit_bytes(unit_bytes); });
}

Task<StoredRecord> RecordWriter::write_record(OutgoingRecord record) {
  const uint64_t position = selector_.assign_position(record);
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
      co_await environment_.runtime.wait_for(attempts.finished, deadline);
      if (!attempts.first_stored && std::ssize(attempts.destinations) == count &&
          delay > deadline) {
        // A second stalled column may show that a rack has failed.
        columns_.report_unusable_column();
        co_await environment_.runtime.wait_for(attempts.finished, delay - deadline);
      }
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
    const Duration poll_interval =
        std::min(expects_absence ? deadline / 4 : deadline, kAbsencePollIntervalMax);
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

uint32_t RecordWriter::get_free_cold_bytes(ColdTier tier) {
  return get_free_bytes({.kind = ExtentKind::Cold, .tier = tier},
                        selector_.get_cold_position(tier));
}

uint32_t RecordWriter::get_free_log_bytes(uint64_t entry_index) {
  return get_free_bytes({.kind = ExtentKind::Log}, entry_index);
}

uint32_t RecordWriter::get_free_bytes(const OutgoingRecord& record, uint64_t position) {
  const std::optional<Selection> selection = select_column(record, position, {});
  const uint32_t free_blocks = selection
                                   ? allocator_.get_free_blocks(selection->column_index, record)
                                   : extents_.get_extent_blocks();
  return free_blocks * kBlockDataBytes / kSectorBytes * kSectorBytes;
}

// An equal share of the windows may be too little for the credit that a volume took while it was
// alone. Its own cold and map records take a share too, and count in its append rate.
bool RecordWriter::is_log_urgent(TimePoint now) const {
  if (!credited_backlog_time_) {
    return false;
  }
  const double age_fraction = to_seconds(now - *credited_backlog_time_) /
                              to_seconds(environment_.options.undurable_age_max);
  if (background_append_count_ > 0 && age_fraction >= kStarvedAgeFraction) {
    return true;
  }
  const bool is_starved = selector_.get_append_rate(now) < kStarvedRateMax;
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
  const bool is_overdue =
      now - *credited_backlog_time_ >= kStalledColumnDelay &&
      (background_append_count_ > 0 || has_competitor(environment_.disks, columns_));
  const auto is_stalled = [&](const ColumnSet::Replica& replica) {
    return columns_.is_stalled(*replica.health, now);
  };
  const auto accepts_appends = [](const ColumnSet::Replica& replica) {
    return replica.is_operational() && !replica.last_error;
  };
  ColumnCreditCheck credit_check(columns_, record, now);
  for (uint32_t step = 0; step < columns_.size(); ++step) {
    const uint32_t index = selector_.get_layout_column(position, step);
    const std::vector<ColumnSet::Replica>& write_set = columns_.get_write_set(index);
    if (write_set.size() >= 2 && std::ranges::all_of(write_set, accepts_appends) &&
        columns_.get_free_fraction(index) > 0 && !credit_check.exceeds_credit(index) &&
        (is_overdue ? selector_.get_window_state(index, now) != WindowState::AtCapacity
                    : selector_.get_window_state(index, now) == WindowState::Open &&
                          std::ranges::all_of(write_set, is_stalled))) {
      return index;
    }
  }
  return std::nullopt;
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
    const double rate = selector_.get_append_rate(now);
    if (selection && selection->window == WindowState::Closed) {
      for (const ColumnSet::Replica& replica : columns_.get_write_set(selection->column_index)) {
        environment_.disks.claim_window(replica.disk_id, columns_.get_lane(now), rate,
                                        2 * interval);
      }
    }
    co_await environment_.disks.wait_for_window(rate, interval);
  }
}

Task<> RecordWriter::append_copy(const OutgoingRecord& record, uint32_t column_index,
                                 Attempts& attempts) {
  const RecordDestination destination{column_index, columns_.get_membership(column_index).version};
  const uint32_t block_count = record.get_block_count();
  BlockAllocator::ReservedBlocks blocks = allocator_.reserve_blocks(column_index, record);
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
  const RpcLane lane = selector_.begin_append(column_index, record, send_time);
  const uint32_t background_count = record.kind == ExtentKind::Log ? 0 : 1;
  background_append_count_ += background_count;
  // Also runs for a copy that another one has overtaken.
  const absl::Cleanup end_append = [this, column_index, lane, background_count] {
    background_append_count_ -= background_count;
    selector_.end_append(column_index, lane);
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
    if (record.kind == ExtentKind::Log) {
      selector_.record_stored_entry(column_index);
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
