// The credit that one volume holds for its acknowledged, undurable operations.
#pragma once

#include <deque>

#include "volume/log/log_writer.h"

namespace firn {

enum class CreditOutcome : uint8_t {
  Granted,  // The operation may be acknowledged before it is stored.
  Pending,  // Credit is expected when earlier operations are stored, so the operation waits.
  Denied,   // The operation is acknowledged when it is stored.
};

// The column of an entry is selected later, so credit is taken from all columns in turn.
class WriteCredit {
 public:
  WriteCredit(VolumeEnvironment environment, const ColumnSet& columns, LogWriter& log);
  WriteCredit(const WriteCredit&) = delete;
  WriteCredit& operator=(const WriteCredit&) = delete;
  ~WriteCredit() { release_beyond(0); }

  // For the undurable operations and one more with `payload_bytes`. If it is granted, append that
  // operation or call release_unused() before suspending.
  CreditOutcome acquire(uint64_t payload_bytes, TimePoint now);
  // After CreditOutcome::Pending. Every stored entry adds credit, also one that the watermark has
  // not reached, and no notification reports that.
  Duration get_retry_delay(TimePoint now) const;
  void release_unused() { release_beyond(get_charge(log_.get_credited_bytes())); }

 private:
  // Credit from the link, and from every member of one column.
  struct Holding {
    uint32_t column_index = 0;
    uint64_t bytes = 0;
    absl::InlinedVector<CreditAccount*, 5> accounts;
  };
  struct FailedAttempt {
    uint64_t durable_sequence = 0;
    uint64_t required_bytes = 0;
    TimePoint retry_time = TimePoint::min();
  };

  uint64_t get_charge(uint64_t log_bytes) const;
  uint64_t estimate_entry_cost(TimePoint now) const;
  bool try_cover(uint64_t log_bytes, TimePoint now);
  void acquire_up_to(uint64_t required_bytes, TimePoint now);
  // Returns whether the column had any credit.
  bool acquire_from_column(uint32_t column_index, uint64_t missing_bytes, TimePoint now);
  void release_beyond(uint64_t kept_bytes);
  Task<> run_releases();

  VolumeEnvironment environment_;
  const ColumnSet& columns_;
  LogWriter& log_;
  std::deque<Holding> holdings_;  // Oldest first.
  uint64_t held_bytes_ = 0;
  std::vector<uint64_t> held_column_bytes_;
  uint32_t next_column_index_ = 0;
  uint64_t entry_cost_bytes_ = 0;  // The least charge per undurable entry.
  FailedAttempt failed_attempt_;
  TaskScope tasks_;
};

}  // namespace firn
