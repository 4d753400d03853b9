// Counts the failed reads of a device, and tells one bad sector from a device that keeps failing.
#pragma once

#include <deque>
#include <string>
#include <vector>

#include "base/result.h"
#include "base/units.h"

namespace firn::storage {

// A fault is a failed read, together with the failed reads near it in the following minute. Those
// are the retries of other readers, and the reads of single blocks that precede a repair.
class ReadErrorHistory {
 public:
  static constexpr uint32_t kFaultCountMax = 1000;

  void record_error(TimePoint now, uint64_t offset, uint64_t size, const Error& error);

  // Adds the history of the earlier openings of the disk. `fault_times` is in ascending order.
  void restore_history(uint64_t error_count, const std::vector<TimePoint>& fault_times);

  // Since the disk was opened.
  uint64_t get_error_count() const { return error_count_; }
  uint64_t get_total_error_count() const { return restored_error_count_ + error_count_; }
  // Returns the times of the last `count_max` faults, in ascending order.
  std::vector<TimePoint> list_fault_times(size_t count_max) const;
  // The faults of the hour before `now`, up to kFaultCountMax.
  uint32_t count_recent_faults(TimePoint now) const;
  // Empty without an error.
  const std::string& get_last_message() const { return last_message_; }

 private:
  struct Fault {
    TimePoint time;
    uint64_t begin_offset = 0;
    uint64_t end_offset = 0;
  };

  uint64_t error_count_ = 0;
  uint64_t restored_error_count_ = 0;
  std::string last_message_;
  std::deque<Fault> faults_;  // Oldest first.
};

}  // namespace firn::storage
