#include "storage/space_ledger.h"

#include <algorithm>

#include "base/saturating.h"

namespace firn::storage {
namespace {

// Each pool is a fraction of the disk, and at least a number of extents. The write pool fits the
// largest write. The job pool fits a victim, the maps that refer to its copy, and a checkpoint.
constexpr uint64_t kWritePoolDivisor = 32;
constexpr uint64_t kWritePoolExtentCount = 12;
constexpr uint64_t kJobPoolDivisor = 128;
constexpr uint64_t kJobPoolExtentCount = 4;
constexpr uint64_t kReserveDivisor = 4;  // The reserve is at most this fraction of the disk.
// Only checkpoints take this fraction of the job pool, because only they delete extents.
constexpr uint64_t kCheckpointPoolDivisor = 4;
// All accounts have equal shares of this fraction of the write pool. Recent writers share the rest.
constexpr uint64_t kEqualPoolDivisor = 4;
// Twice the undurable data must fit, and the credit allows eight times the recent bytes.
constexpr uint64_t kRecentBytesFactor = 16;
// A column in debt leaves this fraction of the write pool to the others.
constexpr uint64_t kDebtorPoolDivisor = 8;

// The reserve covers the next account too, and changes only with this many attaches or detaches.
constexpr uint64_t kAccountCountStep = 4;

constexpr Duration kExpiryInterval = 1s;
constexpr Duration kAccountLifetime = ColumnSpace::kGrantLifetime + 2s;
// The age limit of undurable writes.
constexpr Duration kPromiseDuration = 2s;
// Since the latest allocation from the reservation.
constexpr Duration kReservationLifetime = 2s;
// When no job has got a reservation for this long, one that does not fit gets what is left.
constexpr Duration kJobStallDuration = 1s;

// A copy leaves writers this fraction of the disk, beyond the reserve, and new data at most as
// much.
constexpr uint64_t kMarginDivisor = 64;
constexpr uint64_t kShortageMarginFactor = 2;
// The step that copies declare is at most this fraction of the margin.
constexpr uint64_t kCopyStepDivisor = 2;
// While a copy has had no space for this long, its demand covers the whole margin.
constexpr Duration kCopyWaitTimeMax = 500ms;
constexpr Duration kDemandDuration = 1s;
// New data leaves overwrites a margin of the bytes that cleaning has recently appended beyond this
// multiple of what it has gained. So a disk with cheap garbage has no such margin.
constexpr uint64_t kCheapCopyFactor = 2;
// The margin is this fraction of those bytes: about what is copied while a victim is being freed.
// More would take the garbage of busy volumes that hold little of the disk.
constexpr uint64_t kExpensiveCopyDivisor = 16;

uint64_t scale_bytes(uint64_t size_bytes, uint64_t numerator, uint64_t denominator) {
  return static_cast<uint64_t>(static_cast<double>(size_bytes) * static_cast<double>(numerator) /
                               static_cast<double>(std::max<uint64_t>(denominator, 1)));
}

}  // namespace

uint64_t SpaceLedger::Account::get_write_bytes() const {
  return std::max(promised_bytes, reservations[get_use_index(SpaceUse::Data)].size_bytes);
}

uint64_t SpaceLedger::Account::get_held_bytes() const {
  return get_write_bytes() + reservations[get_use_index(SpaceUse::Reclamation)].size_bytes +
         reservations[get_use_index(SpaceUse::Checkpoint)].size_bytes;
}

uint64_t SpaceLedger::Account::get_own_bytes(SpaceUse use) const {
  return get_write_bytes() +
         (use == SpaceUse::Data ? 0 : reservations[get_use_index(use)].size_bytes);
}

SpaceLedger::SpaceLedger(const Clock& clock, SpaceLayout layout,
                         std::function<uint64_t()> get_free_bytes)
    : clock_(clock), layout_(layout), get_free_bytes_(std::move(get_free_bytes)) {
  const auto compute_pool_bytes = [&](uint64_t divisor, uint64_t extent_count, uint64_t bytes_max) {
    const uint64_t size_bytes =
        std::max(layout.capacity_bytes / divisor, extent_count * layout.extent_bytes);
    return std::min(size_bytes, bytes_max) / layout.unit_bytes * layout.unit_bytes;
  };
  const uint64_t reserve_bytes_max = layout.capacity_bytes / kReserveDivisor;
  job_pool_bytes_ = compute_pool_bytes(kJobPoolDivisor, kJobPoolExtentCount, reserve_bytes_max / 2);
  write_pool_bytes_ =
      compute_pool_bytes(kWritePoolDivisor, kWritePoolExtentCount, reserve_bytes_max / 2);
}

SpaceLedger::Account* SpaceLedger::find_account(ColumnId column_id) {
  const auto entry = accounts_.find(column_id);
  return entry == accounts_.end() ? nullptr : &entry->second;
}

void SpaceLedger::renew_account(ColumnId column_id, uint64_t grant_bytes_max, bool reserves_jobs) {
  expire_holds();
  Account& account = accounts_[column_id];
  account.grant_bytes_max = grant_bytes_max;
  account.reserves_jobs = reserves_jobs;
  account.expiry_time = clock_.get_time() + kAccountLifetime;
}

void SpaceLedger::close_account(ColumnId column_id) {
  if (Account* account = find_account(column_id)) {
    modify_account(*account, [](Account& closed) { closed = {}; });
    accounts_.erase(column_id);
  }
}

void SpaceLedger::expire_holds() {
  const TimePoint now = clock_.get_time();
  if (now < next_expiry_time_) {
    return;
  }
  next_expiry_time_ = now + kExpiryInterval;
  recent_job_bytes_ /= 2;
  recent_refund_bytes_ /= 2;
  for (auto entry = accounts_.begin(); entry != accounts_.end();) {
    const bool has_expired = now >= entry->second.expiry_time;
    modify_account(entry->second, [&](Account& account) {
      account.recent_bytes /= 2;
      if (now >= account.promise_end_time) {
        account.promised_bytes = account.granted_bytes;
      }
      for (Reservation& reservation : account.reservations) {
        reservation.size_bytes = now < reservation.expiry_time ? reservation.size_bytes : 0;
      }
      if (has_expired) {
        account = {};
      }
    });
    entry = has_expired ? accounts_.erase(entry) : std::next(entry);
  }
}

// A unit for the end of the last append, and half of one for small writes.
uint64_t SpaceLedger::get_overhead_bytes() const {
  const uint64_t bytes_max =
      (layout_.capacity_bytes / kReserveDivisor) - job_pool_bytes_ - write_pool_bytes_;
  return std::min(round_up(accounts_.size() + 1, kAccountCountStep) * layout_.unit_bytes * 3 / 2,
                  bytes_max);
}

uint64_t SpaceLedger::get_reserve_bytes() const {
  return job_pool_bytes_ + write_pool_bytes_ + get_overhead_bytes();
}

// A free fraction of a unit is no space.
uint64_t SpaceLedger::get_shared_bytes() const {
  const uint64_t shared_bytes =
      std::min(subtract_saturating(get_free_bytes_(), get_reserve_bytes()),
               get_unheld_bytes(SpaceUse::Data));
  return shared_bytes / layout_.unit_bytes * layout_.unit_bytes;
}

uint64_t SpaceLedger::get_unheld_bytes(SpaceUse use) const {
  const uint64_t floor_bytes = use == SpaceUse::Data ? job_pool_bytes_
                               : use == SpaceUse::Checkpoint
                                   ? 0
                                   : job_pool_bytes_ / kCheckpointPoolDivisor;
  return subtract_saturating(get_free_bytes_(), held_bytes_ + floor_bytes);
}

// As far as the writes have not been stored yet.
uint64_t SpaceLedger::sum_reserved_growth() const {
  uint64_t growth_bytes = 0;
  for (const auto& [column_id, account] : accounts_) {
    growth_bytes += std::min(account.growth_bytes,
                             account.reservations[get_use_index(SpaceUse::Data)].size_bytes);
  }
  return growth_bytes;
}

uint64_t SpaceLedger::compute_share(const Account& account) const {
  const uint64_t equal_pool_bytes = write_pool_bytes_ / kEqualPoolDivisor;
  const uint64_t busy_pool_bytes = subtract_saturating(
      write_pool_bytes_ - equal_pool_bytes,
      clock_.get_time() < awaited_overwrite_.expiry_time ? awaited_overwrite_.size_bytes : 0);
  // A sole account leaves an equal share to the next one.
  const uint64_t share_bytes =
      (equal_pool_bytes / std::max<size_t>(accounts_.size(), 2)) +
      std::min(kRecentBytesFactor * account.recent_bytes,
               scale_bytes(busy_pool_bytes, account.recent_bytes, recent_bytes_));
  return subtract_saturating(
      std::min(share_bytes, account.grant_bytes_max) +
          (get_overhead_bytes() / round_up(accounts_.size() + 1, kAccountCountStep)),
      account.debt_bytes);
}

uint64_t SpaceLedger::renew_grant(ColumnId column_id) {
  Account* found = find_account(column_id);
  if (found == nullptr) {
    return 0;
  }
  const TimePoint now = clock_.get_time();
  const uint64_t shared_bytes = get_shared_bytes();
  if (shared_bytes > 0) {
    found->debt_bytes = 0;
  }
  // While others still hold earlier shares, a disk with ample space exceeds its write pool.
  const uint64_t pool_bytes = write_pool_bytes_ + get_overhead_bytes() +
                              (subtract_saturating(shared_bytes, write_pool_bytes_) / 2);
  const uint64_t added_bytes_max =
      std::min(get_unheld_bytes(SpaceUse::Data), subtract_saturating(pool_bytes, write_bytes_));
  const uint64_t granted_bytes =
      std::min(compute_share(*found), found->get_write_bytes() + added_bytes_max);
  modify_account(*found, [&](Account& account) {
    if (granted_bytes >= account.promised_bytes || account.recent_bytes == 0) {
      account.promised_bytes = granted_bytes;
      account.promise_end_time = now + kPromiseDuration;
    } else if (now >= account.promise_end_time) {
      account.promised_bytes = std::max(granted_bytes, account.granted_bytes);
      account.promise_end_time = now + kPromiseDuration;
    }
    account.granted_bytes = granted_bytes;
  });
  return subtract_saturating(granted_bytes, layout_.unit_bytes);
}

bool SpaceLedger::reserve_space(ColumnId column_id, const SpaceRequest& request) {
  Account* found = find_account(column_id);
  if (found == nullptr || !is_reservable(request.use)) {
    return false;
  }
  const TimePoint now = clock_.get_time();
  const auto set_reservation = [&](uint64_t size_bytes) {
    modify_account(*found, [&](Account& account) {
      account.reservations[get_use_index(request.use)] = {size_bytes, now + kReservationLifetime};
    });
  };
  set_reservation(0);
  uint64_t size_bytes = request.size_bytes;
  uint64_t available_bytes = get_unheld_bytes(request.use);
  if (request.use == SpaceUse::Data) {
    found->growth_bytes = request.growth_bytes;
    if (request.growth_bytes > 0 &&
        request.growth_bytes + sum_reserved_growth() > get_shared_bytes()) {
      return false;
    }
    available_bytes = subtract_saturating(
        available_bytes + found->promised_bytes,
        found->debt_bytes > found->promised_bytes ? write_pool_bytes_ / kDebtorPoolDivisor : 0);
    if (size_bytes > available_bytes && size_bytes <= write_pool_bytes_ &&
        (size_bytes >= awaited_overwrite_.size_bytes || now >= awaited_overwrite_.expiry_time)) {
      awaited_overwrite_ = {size_bytes, now + kDemandDuration};
    }
  } else if (size_bytes > 0) {
    // The rest of a larger job is its next step.
    size_bytes = std::min(size_bytes, job_pool_bytes_ - (job_pool_bytes_ / kCheckpointPoolDivisor));
    // Waiting frees nothing then, and the upper bound may exceed what the job needs.
    if (held_bytes_ == write_bytes_ && now >= job_reservation_time_ + kJobStallDuration &&
        available_bytes >= layout_.unit_bytes) {
      size_bytes = std::min(size_bytes, available_bytes);
    }
    job_reservation_time_ = size_bytes <= available_bytes ? now : job_reservation_time_;
  }
  if (size_bytes > available_bytes) {
    return false;
  }
  set_reservation(size_bytes);
  return true;
}

uint64_t SpaceLedger::get_available_bytes(ColumnId column_id, SpaceUse use) const {
  if (use == SpaceUse::Repair) {
    return subtract_saturating(get_shared_bytes(), get_margin_bytes());
  }
  const auto entry = accounts_.find(column_id);
  if (entry == accounts_.end() || !is_reservable(use)) {
    return get_unheld_bytes(use);
  }
  const Account& account = entry->second;
  return account.get_own_bytes(use) +
         get_unheld_bytes(account.reserves_jobs ? SpaceUse::Data : use);
}

// Shared space goes first, so that a grant stays whole until the disk is full.
void SpaceLedger::charge_space(ColumnId column_id, uint64_t size_bytes, SpaceUse use) {
  if (const auto copy = copy_bytes_.find(column_id);
      use == SpaceUse::Repair && copy != copy_bytes_.end()) {
    copy->second = subtract_saturating(copy->second, size_bytes);
  }
  Account* found = find_account(column_id);
  if (found == nullptr || !is_reservable(use)) {
    return;
  }
  recent_job_bytes_ += use == SpaceUse::Data ? 0 : size_bytes;
  const uint64_t taken_bytes = subtract_saturating(size_bytes, get_shared_bytes());
  modify_account(*found, [&](Account& account) {
    Reservation& reservation = account.reservations[get_use_index(use)];
    const uint64_t reserved_bytes = std::min(reservation.size_bytes, size_bytes);
    reservation = {reservation.size_bytes - reserved_bytes,
                   clock_.get_time() + kReservationLifetime};
    if (use == SpaceUse::Data) {
      account.recent_bytes += size_bytes;
    }
    const uint64_t drawn_bytes =
        subtract_saturating(taken_bytes, use == SpaceUse::Data ? 0 : reserved_bytes);
    if (Reservation& overwrite = account.reservations[get_use_index(SpaceUse::Data)];
        use != SpaceUse::Data) {
      overwrite.size_bytes = subtract_saturating(overwrite.size_bytes, drawn_bytes);
    }
    account.granted_bytes = subtract_saturating(account.granted_bytes, drawn_bytes);
    account.promised_bytes = subtract_saturating(account.promised_bytes, drawn_bytes);
    account.debt_bytes += taken_bytes;
  });
}

void SpaceLedger::refund_space(ColumnId column_id, uint64_t size_bytes) {
  recent_refund_bytes_ += size_bytes;
  if (Account* account = find_account(column_id)) {
    account->debt_bytes = subtract_saturating(account->debt_bytes, size_bytes);
  }
}

uint64_t SpaceLedger::get_margin_bytes() const {
  return std::max<uint64_t>(layout_.capacity_bytes / kMarginDivisor / layout_.unit_bytes, 1) *
         layout_.unit_bytes;
}

bool SpaceLedger::is_space_short() const {
  return get_shared_bytes() < kShortageMarginFactor * get_margin_bytes();
}

uint64_t SpaceLedger::get_overwrite_margin_bytes() const {
  const uint64_t gained_bytes = subtract_saturating(recent_refund_bytes_, recent_job_bytes_);
  // A copy takes all space above the margin, so new data then gets a part of that.
  const uint64_t bytes_max = get_margin_bytes() / (copy_bytes_.empty() ? 1 : kCopyStepDivisor);
  const uint64_t expensive_bytes =
      subtract_saturating(recent_job_bytes_, kCheapCopyFactor * gained_bytes);
  return std::min(expensive_bytes / kExpensiveCopyDivisor, bytes_max) / layout_.unit_bytes *
         layout_.unit_bytes;
}

void SpaceLedger::open_copy(ColumnId column_id, uint64_t size_bytes) {
  copy_bytes_[column_id] = size_bytes;
}

// The margin covers what busy volumes allocate until the writer learns of the space.
void SpaceLedger::record_waiting_write(uint64_t awaited_bytes) {
  raise_demand(awaited_bytes + get_margin_bytes());
  raise_urgency();
}

void SpaceLedger::raise_urgency() {
  urgency_end_time_ = clock_.get_time() + kDemandDuration;
}

// Garbage may have settled within the margin, or writes may use all that the cleaners free. So the
// demand grows with the wait, until it covers the margin and the copy's next allocation.
void SpaceLedger::record_waiting_copy(uint64_t awaited_bytes, Duration wait_time) {
  const double share = std::min(to_seconds(wait_time) / to_seconds(kCopyWaitTimeMax), 1.0);
  raise_demand(
      static_cast<uint64_t>(share * static_cast<double>(get_margin_bytes() + awaited_bytes)));
}

void SpaceLedger::raise_demand(uint64_t demand_bytes) {
  if (demand_bytes >= get_demand_bytes()) {
    demand_ = {demand_bytes, clock_.get_time() + kDemandDuration};
  }
}

uint64_t SpaceLedger::get_demand_bytes() const {
  uint64_t copy_bytes = 0;
  for (const auto& [column_id, size_bytes] : copy_bytes_) {
    copy_bytes += size_bytes;
  }
  return std::max({std::min(copy_bytes, get_margin_bytes() / kCopyStepDivisor),
                   get_overwrite_margin_bytes(),
                   clock_.get_time() < demand_.expiry_time ? demand_.size_bytes : 0});
}

Result<void> SpaceLedger::check_invariants() const {
  uint64_t held_bytes = 0;
  uint64_t write_bytes = 0;
  uint64_t recent_bytes = 0;
  bool has_uncovered_grant = false;
  for (const auto& [column_id, account] : accounts_) {
    held_bytes += account.get_held_bytes();
    write_bytes += account.get_write_bytes();
    recent_bytes += account.recent_bytes;
    has_uncovered_grant |= account.granted_bytes > account.promised_bytes;
  }
  if (has_uncovered_grant || held_bytes != held_bytes_ || write_bytes != write_bytes_ ||
      recent_bytes != recent_bytes_ || held_bytes > get_free_bytes_()) {
    return make_error(ErrorCode::Corrupt,
                      "inconsistent space ledger: held_bytes={} (accounts: {}) write_bytes={} ({}) "
                      "recent_bytes={} ({}) free_bytes={} has_uncovered_grant={}",
                      held_bytes_, held_bytes, write_bytes_, write_bytes, recent_bytes_,
                      recent_bytes, get_free_bytes_(), has_uncovered_grant);
  }
  return {};
}

}  // namespace firn::storage
