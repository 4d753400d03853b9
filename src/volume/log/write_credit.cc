#include "volume/log/write_credit.h"

#include <algorithm>

#include "volume/columns/returning_members.h"

namespace firn {
namespace {

// While credit is plentiful, a volume takes this much at once, so that most writes only compare two
// numbers.
constexpr uint64_t kBatchBytes = 1 * kMiB;
constexpr uint64_t kBatchShareDivisor = 16;
// An attempt that fails visits every column, so the next one follows after this fraction of the
// lag.
constexpr int kRetryLagDivisor = 16;
constexpr Duration kRetryDelayMin = 100us;
constexpr Duration kRetryDelayMax = 20ms;
constexpr Duration kUnqueuedLagMax = 50ms;
// While other volumes of the thread hold its credit, a volume has about this many bytes without
// credit in flight. Whole guest queues would be a backlog of seconds.
constexpr uint64_t kContendedLateBytes = 128 * kKiB;

}  // namespace

WriteCredit::WriteCredit(VolumeEnvironment environment, const ColumnSet& columns, LogWriter& log)
    : environment_(environment), columns_(columns), log_(log), held_column_bytes_(columns.size()) {
  tasks_.spawn(run_releases());
}

CreditOutcome WriteCredit::acquire(uint64_t payload_bytes, TimePoint now) {
  const bool has_credited_backlog = log_.get_credited_bytes() > 0;
  if (!try_cover(log_.estimate_log_bytes(payload_bytes), now)) {
    // This volume then holds none of the used credit.
    const bool is_contended = environment_.disks.get_link_credit().get_used_bytes() > 0 &&
                              log_.get_undurable_bytes() >= kContendedLateBytes;
    return has_credited_backlog || is_contended ? CreditOutcome::Pending : CreditOutcome::Denied;
  }
  // The operation will be durable no sooner than its predecessors. Those without credit have no
  // priority, so they must be on disks without a queue.
  const Duration age = log_.get_durability_lag(now);
  const bool is_lagging =
      has_credited_backlog
          ? std::min(age, log_.get_latest_lag()) >= environment_.options.undurable_age_max / 2
          : log_.get_oldest_undurable_time() &&
                std::max(age, log_.get_latest_lag()) >= kUnqueuedLagMax;
  // While other volumes of the thread hold credit, that queue may be about to form.
  const bool may_be_overtaken = !has_credited_backlog && log_.has_entry_in_flight() &&
                                environment_.disks.get_link_credit().get_used_bytes() > held_bytes_;
  if (is_lagging || may_be_overtaken) {
    release_unused();
    return CreditOutcome::Pending;
  }
  return CreditOutcome::Granted;
}

Duration WriteCredit::get_retry_delay(TimePoint now) const {
  return std::clamp(log_.get_durability_lag(now) / kRetryLagDivisor, kRetryDelayMin,
                    kRetryDelayMax);
}

bool WriteCredit::try_cover(uint64_t log_bytes, TimePoint now) {
  const uint64_t durable_sequence = log_.get_durable_position().watermark.sequence;
  if (get_charge(log_bytes) <= held_bytes_) {
    return true;
  }
  entry_cost_bytes_ = estimate_entry_cost(now);
  const uint64_t required_bytes = get_charge(log_bytes);
  if (now < failed_attempt_.retry_time && durable_sequence == failed_attempt_.durable_sequence &&
      required_bytes >= failed_attempt_.required_bytes) {
    return false;
  }
  acquire_up_to(required_bytes, now);
  if (held_bytes_ < required_bytes) {
    failed_attempt_ = {durable_sequence, required_bytes, now + get_retry_delay(now)};
    release_unused();
    return false;
  }
  return true;
}

// Credit is measured for the default age limit, and a lower limit allows proportionally less data.
uint64_t WriteCredit::get_charge(uint64_t log_bytes) const {
  if (log_bytes == 0) {
    return 0;
  }
  const uint64_t entry_count =
      log_.get_appended_position().entry_index + 1 - log_.get_durable_position().entry_index;
  return std::max(log_bytes, entry_count * entry_cost_bytes_) * (kUndurableAgeMax / 1ms) /
         (environment_.options.undurable_age_max / 1ms);
}

// A rate that large entries have shown does not hold for small ones if the device is limited by
// operations. So an entry costs as much as a measured one, but at most the part of the credit that
// corresponds to the latency of an append, which is its cost on a device without parallelism.
uint64_t WriteCredit::estimate_entry_cost(TimePoint now) const {
  double cost_bytes = 0;
  for (const ColumnSet::Replica& replica : columns_.get_write_set(next_column_index_)) {
    // A limit that falls must not make the credit that is already held cover more entries.
    const uint64_t credit_bytes =
        std::max(replica.credit->get_limit_bytes(now), replica.credit->get_used_bytes());
    // The least latency of the device may be that of a sync with nothing to write.
    const Duration latency =
        std::min(replica.health->last_append_latency, replica.health->previous_append_latency);
    const double operation_bytes =
        static_cast<double>(credit_bytes) * to_seconds(latency) / to_seconds(kCreditHorizon);
    cost_bytes = std::max(
        cost_bytes, std::min(replica.credit->get_meter().get_mean_append_bytes(), operation_bytes));
  }
  return static_cast<uint64_t>(cost_bytes);
}

// Entries go to the columns of the best grade. While no column is usable, the credit from before
// the outage bridges it.
void WriteCredit::acquire_up_to(uint64_t required_bytes, TimePoint now) {
  using enum ColumnGrade;
  for (const ColumnGrade grade : {Whole, TwoCopies, Full, Unusable}) {
    bool has_grade = false;
    for (uint32_t empty_count = 0; held_bytes_ < required_bytes && empty_count < columns_.size();) {
      const uint32_t index = next_column_index_;
      next_column_index_ = (index + 1) % columns_.size();
      const bool is_eligible = columns_.get_grade(index, now) == grade;
      has_grade |= is_eligible;
      const bool has_acquired =
          is_eligible && acquire_from_column(index, required_bytes - held_bytes_, now);
      empty_count = has_acquired ? 0 : empty_count + 1;
    }
    if (has_grade) {
      return;
    }
  }
}

bool WriteCredit::acquire_from_column(uint32_t column_index, uint64_t missing_bytes,
                                      TimePoint now) {
  CreditAccount& link_credit = environment_.disks.get_link_credit();
  Holding holding{column_index, 0, {&link_credit}};
  uint64_t available_bytes = link_credit.get_available_bytes(held_bytes_, now);
  const uint64_t recent_disk_bytes = columns_.get_recent_grants().get_disk_bytes();
  for (const ColumnSet::Replica& replica : columns_.get_write_set(column_index)) {
    holding.accounts.push_back(replica.credit);
    available_bytes = std::min(
        available_bytes,
        replica.credit->get_available_bytes(held_column_bytes_[column_index], now,
                                            recent_disk_bytes, link_credit.get_used_bytes()));
  }
  // Such a member must store whatever is undurable when it rejoins.
  for (CreditAccount* account :
       list_returning_accounts(environment_.disks, columns_, column_index, now)) {
    holding.accounts.push_back(account);
    available_bytes = std::min(available_bytes, account->get_available_bytes_while_absent(
                                                    held_column_bytes_[column_index], now));
  }
  holding.bytes = std::min(
      available_bytes,
      std::max(missing_bytes, std::min(kBatchBytes, available_bytes / kBatchShareDivisor)));
  if (holding.bytes == 0) {
    return false;
  }
  for (CreditAccount* account : holding.accounts) {
    account->acquire(holding.bytes);
  }
  held_bytes_ += holding.bytes;
  held_column_bytes_[column_index] += holding.bytes;
  holdings_.push_back(std::move(holding));
  return true;
}

void WriteCredit::release_beyond(uint64_t kept_bytes) {
  while (held_bytes_ > kept_bytes) {
    Holding& holding = holdings_.front();
    const uint64_t bytes = std::min(holding.bytes, held_bytes_ - kept_bytes);
    for (CreditAccount* account : holding.accounts) {
      account->release(bytes);
    }
    held_bytes_ -= bytes;
    held_column_bytes_[holding.column_index] -= bytes;
    holding.bytes -= bytes;
    if (holding.bytes == 0) {
      holdings_.pop_front();
    }
  }
}

Task<> WriteCredit::run_releases() {
  while (true) {
    co_await log_.get_durable_condition().wait();
    release_unused();
  }
}

}  // namespace firn
