// Tells the disks of a volume that a write waits for their space. They then state a lower free
// fraction, so that other volumes free their garbage.
#pragma once

#include <set>

#include "volume/columns/column_set.h"

namespace firn {

class SpaceRequester {
 public:
  explicit SpaceRequester(ColumnSet& columns) : columns_(columns) {}

  // Call it for as long as the write waits. The replies also refresh the columns' grants.
  void request_space(uint64_t awaited_bytes, TimePoint now);
  // Call it when an operation is admitted, so that the next wait starts with short intervals.
  void end_wait() { request_interval_ = {}; }

 private:
  Task<> send_request(uint32_t column_index, uint32_t awaited_bytes);

  ColumnSet& columns_;
  TimePoint request_time_ = TimePoint::min();
  Duration request_interval_{};
  std::set<uint32_t> unanswered_indexes_;
  TaskScope tasks_;
};

}  // namespace firn
