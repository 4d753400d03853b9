// Keeps log entries off slow disks beyond the thread's credit there. A volume takes credit from all
// its columns, so that of the fast ones could otherwise queue seconds of entries at a slow disk.
#pragma once

#include <optional>

#include "volume/columns/column_set.h"
#include "volume/extents/block_allocator.h"

namespace firn {

// For one selection of a column for one log entry.
class ColumnCreditCheck {
 public:
  ColumnCreditCheck(const ColumnSet& columns, const OutgoingRecord& entry, TimePoint now)
      : columns_(columns), entry_(entry), now_(now) {}

  // Whether the entry would exceed the grant of a slow member of the column, while
  // get_reference_column() has clearly more credit.
  bool exceeds_credit(uint32_t column_index);
  // The column with the most credit among those that can store three copies, even if it looks
  // stalled. Valid after exceeds_credit() has returned true.
  uint32_t get_reference_column() const { return reference_index_; }

 private:
  void find_reference_column();

  const ColumnSet& columns_;
  const OutgoingRecord& entry_;
  TimePoint now_;
  bool has_searched_ = false;
  uint32_t reference_index_ = 0;
  uint64_t reference_credit_bytes_ = 0;
};

// Whether a member of the column has failed, or has been silent for longer than a stall.
bool has_outage(const ColumnSet& columns, uint32_t column_index, TimePoint now);

}  // namespace firn
