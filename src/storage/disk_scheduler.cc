#include "storage/disk_scheduler.h"

#include <algorithm>

#include "format/block.h"
#include "runtime/concurrency.h"

namespace firn::storage {
namespace {

// A smaller transfer occupies an SSD about as long as one of this size.
constexpr uint64_t kOperationCostMin = 16 * kKiB;
constexpr uint64_t kBackgroundCostFactor = 4;
// A foreground flow passes the queue while it has at most this fraction of a window outstanding.
constexpr uint64_t kBypassWindowDivisor = 4;
// A device is shared for this long after two users followed each other within this time.
constexpr Duration kSharingInterval = 10s;
// For this long after a cleaning operation, a repair does not count as a user. The small window is
// too slow for a busy volume that must also free the repair's space
// (journal/cleaner-concurrency.md).
constexpr Duration kCleaningInterval = 1s;
constexpr uint64_t kExclusiveWindowFactor = 16;
// Longer than the queues that the writers' windows aim at, so that fairness is the rule.
constexpr Duration kCreditedWaitMax = 200ms;
// Another operation starts after credited ones of this multiple of its cost, so that no volume
// starves.
constexpr uint64_t kPrioritizedCostFactor = 7;
// Recoveries get half of the device, or a quarter while credited operations are overdue.
constexpr uint64_t kOverdueRecoveryDebtFactor = 3;
constexpr uint64_t kRepairDebtFactor = 9;
// For a recovery that was abandoned.
constexpr Duration kRecoveryTimeout = 60s;
constexpr uint64_t kUnlimitedBytes = uint64_t{1} << 48;

bool is_urgent_class(IoClass io_class) {
  return io_class == IoClass::Foreground || io_class == IoClass::Recovery;
}

}  // namespace

DiskScheduler::DiskScheduler(const Clock& clock, MonitoredFile& file, uint64_t window_bytes)
    : clock_(clock),
      file_(file),
      configured_window_bytes_(
          window_bytes == 0 ? kUnlimitedBytes
                            : round_up(std::min(window_bytes, kUnlimitedBytes), 2 * kBlockBytes)),
      window_bytes_(configured_window_bytes_) {}

void DiskScheduler::set_window_limit(uint64_t limit_bytes) {
  if (configured_window_bytes_ != kUnlimitedBytes) {
    window_bytes_ = round_up(std::min(configured_window_bytes_, limit_bytes), 2 * kBlockBytes);
  }
}

void DiskScheduler::begin_recovery(VolumeId volume_id) {
  const TimePoint now = clock_.get_time();
  absl::erase_if(recovery_expiry_times_, [now](const auto& entry) { return entry.second <= now; });
  recovery_expiry_times_[volume_id] = now + kRecoveryTimeout;
  // The fence waits for the appends of the previous writer.
  for (Operation& operation : queue_) {
    if (operation.key.first == volume_id && !operation.ShareHook::is_linked()) {
      recovery_share_.add_operation(operation);
    }
  }
}

bool DiskScheduler::is_recovering(VolumeId volume_id) const {
  const auto entry = recovery_expiry_times_.find(volume_id);
  return entry != recovery_expiry_times_.end() && clock_.get_time() < entry->second;
}

Duration DiskScheduler::get_backlog_duration() const {
  return queue_.empty() ? 0ns : clock_.get_time() - backlog_start_time_;
}

Task<Result<void>> DiskScheduler::read(IoSource source, uint64_t offset, Buffer destination) {
  source.is_read = true;
  return transfer_pieces(&DiskFile::read, source, offset, std::move(destination));
}

Task<Result<void>> DiskScheduler::write(IoSource source, uint64_t offset, Buffer bytes) {
  return transfer_pieces(&DiskFile::write, source, offset, std::move(bytes));
}

Task<Result<void>> DiskScheduler::write_durably(IoSource source, uint64_t offset, Buffer bytes) {
  record_user(source);
  return transfer_piece(&DiskFile::write_durably, source, offset, std::move(bytes));
}

Task<Result<void>> DiskScheduler::discard(uint64_t offset, uint64_t size) {
  Operation operation(*this, {.io_class = IoClass::Repair}, window_bytes_ / 2);
  while (operation.window_cost == nullptr) {
    co_await operation.started.wait();
  }
  co_return co_await file_.discard(offset, size);
}

uint64_t DiskScheduler::get_piece_bytes(IoClass io_class) const {
  const bool splits = is_urgent_class(io_class) ? is_shared() : has_short_window();
  return splits ? window_bytes_ / 2 : kUnlimitedBytes;
}

uint64_t DiskScheduler::get_queue_limit_bytes() const {
  return window_bytes_ == kUnlimitedBytes ? kUnlimitedBytes
                                          : queue_limit_.get_limit_bytes(std::min(
                                                file_.get_least_write_latency(), kStallTimeout));
}

DiskScheduler::FlowKey DiskScheduler::get_flow_key(IoSource source) {
  return {source.io_class == IoClass::Repair ? 0 : source.volume_id, source.io_class};
}

void DiskScheduler::record_user(IoSource source) {
  const TimePoint now = clock_.get_time();
  const VolumeId user = get_flow_key(source).first;
  if (source.io_class == IoClass::Cleaning) {
    cleaning_until_ = now + kCleaningInterval;
  }
  if (source.io_class != IoClass::Repair || now >= cleaning_until_) {
    if (user != last_user_ && now < last_use_time_ + kSharingInterval) {
      shared_until_ = now + kSharingInterval;
    }
    last_user_ = user;
  }
  last_use_time_ = now;
}

bool DiskScheduler::is_shared() const {
  return last_use_time_ < shared_until_;
}

bool DiskScheduler::has_short_window() const {
  return is_shared() || has_window_limit() || last_use_time_ < light_load_until_;
}

Task<Result<void>> DiskScheduler::transfer_pieces(Transfer transfer, IoSource source,
                                                  uint64_t offset, Buffer bytes) {
  record_user(source);
  const uint64_t piece_bytes = get_piece_bytes(source.io_class);
  if (bytes.size() <= piece_bytes) {
    return transfer_piece(transfer, source, offset, std::move(bytes));
  }
  const size_t piece_count = divide_rounding_up(bytes.size(), piece_bytes);
  return run_in_parallel(piece_count, piece_count, [=, this](size_t index) {
    const uint64_t begin = index * piece_bytes;
    return transfer_piece(transfer, source, offset + begin,
                          bytes.slice(begin, std::min(piece_bytes, bytes.size() - begin)));
  });
}

Task<Result<void>> DiskScheduler::transfer_piece(Transfer transfer, IoSource source,
                                                 uint64_t offset, Buffer bytes) {
  Operation operation(*this, source, bytes.size());
  while (operation.window_cost == nullptr) {
    co_await operation.started.wait();
  }
  const TimePoint start_time = clock_.get_time();
  const uint64_t queued_bytes = dequeued_cost_ + bypassing_cost_;
  Task<Result<void>> task = (file_.*transfer)(offset, std::move(bytes));
  const Result<void> result = co_await task;
  queue_limit_.record_operation(queued_bytes, clock_.get_time() - start_time);
  co_return result;
}

bool DiskScheduler::has_overdue_operation() const {
  return !credited_queue_.empty() &&
         clock_.get_time() - credited_queue_.front().queue_time >= kCreditedWaitMax;
}

DiskScheduler::ReservedShare* DiskScheduler::find_due_share() {
  for (ReservedShare* share : {&recovery_share_, &repair_share_}) {
    if (share->debt_cost == 0 && !share->queue.empty()) {
      return share;
    }
  }
  return nullptr;
}

void DiskScheduler::charge_shares(const Operation& operation) {
  for (ReservedShare* share : {&recovery_share_, &repair_share_}) {
    share->debt_cost -= std::min(share->debt_cost, operation.cost);
  }
  if (operation.share == &repair_share_) {
    repair_share_.debt_cost = operation.cost * kRepairDebtFactor;
  } else if (operation.share == &recovery_share_) {
    recovery_share_.debt_cost =
        operation.cost * (has_overdue_operation() ? kOverdueRecoveryDebtFactor : 1);
  }
}

DiskScheduler::Operation& DiskScheduler::select_next_operation() {
  if (!has_overdue_operation()) {
    return *queue_.begin();
  }
  const auto uncredited = std::ranges::find_if(
      queue_, [](const Operation& operation) { return !operation.ListHook::is_linked(); });
  const bool is_due =
      uncredited != queue_.end() && prioritized_cost_ >= kPrioritizedCostFactor * uncredited->cost;
  return is_due ? *uncredited : credited_queue_.front();
}

void DiskScheduler::start_queued_operations() {
  const uint64_t window_bytes = std::min(
      get_queue_limit_bytes(), window_bytes_ * (has_short_window() ? 1 : kExclusiveWindowFactor));
  while (!queue_.empty()) {
    ReservedShare* const due_share = find_due_share();
    Operation& operation =
        due_share != nullptr ? due_share->queue.front() : select_next_operation();
    if (dequeued_cost_ != 0 && dequeued_cost_ + operation.cost > window_bytes) {
      break;
    }
    charge_shares(operation);
    if (due_share == nullptr) {
      prioritized_cost_ = operation.ListHook::is_linked() ? prioritized_cost_ + operation.cost : 0;
    }
    virtual_time_ = queue_.begin()->start_tag;
    operation.leave_queues();
    dequeued_cost_ += operation.cost;
    operation.window_cost = &dequeued_cost_;
    operation.started.notify_all();
  }
}

DiskScheduler::Operation::Operation(DiskScheduler& owner, IoSource source, uint64_t size)
    : scheduler(owner),
      key(get_flow_key(source)),
      flow(scheduler.flows_[key]),
      cost(std::max(size, kOperationCostMin)),
      read_cost(source.is_read ? cost : 0),
      start_tag(std::max(scheduler.virtual_time_, flow.finish_tag)) {
  const bool is_foreground = is_urgent_class(source.io_class);
  if (is_foreground) {
    // Credited operations start ahead of their tags. A flow that had to make up for all of them
    // would later get nothing for seconds.
    start_tag = std::min(
        start_tag, scheduler.virtual_time_ + flow.outstanding_cost + (scheduler.window_bytes_ / 2));
  }
  flow.outstanding_cost += cost;
  flow.outstanding_read_cost += read_cost;
  // An append is stored only after the earlier ones of its extent, so those inherit its priority.
  // Reads do not, or it would wait for all those that the cleaner of its volume has queued.
  const auto prioritize_flow = [&] {
    if (!source.is_credited) {
      return;
    }
    for (Operation& operation : scheduler.queue_) {
      if (operation.key == key && operation.read_cost == 0 && !operation.ListHook::is_linked()) {
        operation.queue_time = scheduler.last_use_time_;
        scheduler.credited_queue_.push_back(operation);
      }
    }
  };
  // These have a window of their own, so that they cannot starve the queue. While credited
  // operations are overdue, it holds one operation of the least cost.
  const uint64_t flow_cost_max = scheduler.window_bytes_ / kBypassWindowDivisor;
  uint64_t bypassing_cost_max =
      scheduler.has_window_limit() ? flow_cost_max : scheduler.window_bytes_;
  if (scheduler.has_overdue_operation()) {
    bypassing_cost_max = kOperationCostMin;
  }
  // A guest waits for its reads, but usually not for its appends.
  const bool is_light =
      is_foreground &&
      (source.is_read ? flow.outstanding_read_cost : flow.outstanding_cost) <= flow_cost_max &&
      scheduler.bypassing_cost_ + cost <= bypassing_cost_max;
  if (is_light || (source.is_credited && scheduler.fits_burst_window(cost))) {
    prioritize_flow();
    scheduler.bypassing_cost_ += cost;
    window_cost = &scheduler.bypassing_cost_;
    if (flow.outstanding_cost <= flow_cost_max) {
      scheduler.light_load_until_ = scheduler.last_use_time_ + kSharingInterval;
    }
    return;
  }
  if (is_foreground) {
    scheduler.light_load_until_ = TimePoint::min();
  }
  const bool has_full_share =
      is_foreground || (source.io_class == IoClass::Cleaning && scheduler.is_space_short_);
  flow.finish_tag = start_tag + cost * (has_full_share ? 1 : kBackgroundCostFactor);
  if (scheduler.queue_.empty()) {
    scheduler.backlog_start_time_ = scheduler.clock_.get_time();
  }
  scheduler.queue_.insert(*this);
  if (source.io_class == IoClass::Recovery || scheduler.is_recovering(key.first)) {
    scheduler.recovery_share_.add_operation(*this);
  } else if (source.io_class == IoClass::Repair) {
    scheduler.repair_share_.add_operation(*this);
  }
  prioritize_flow();
  scheduler.start_queued_operations();
}

void DiskScheduler::Operation::leave_queues() {
  QueueHook::unlink();
  ListHook::unlink();
  ShareHook::unlink();
}

DiskScheduler::Operation::~Operation() {
  leave_queues();
  if (window_cost != nullptr) {
    *window_cost -= cost;
  }
  flow.outstanding_cost -= cost;
  flow.outstanding_read_cost -= read_cost;
  const bool has_backlog = !scheduler.queue_.empty();
  scheduler.start_queued_operations();
  // During a backlog, a flow that pauses after each operation must keep its tag.
  if (scheduler.dequeued_cost_ + scheduler.bypassing_cost_ == 0) {
    scheduler.flows_.clear();
  } else if (!has_backlog && flow.outstanding_cost == 0) {
    scheduler.flows_.erase(key);
  }
}

}  // namespace firn::storage
