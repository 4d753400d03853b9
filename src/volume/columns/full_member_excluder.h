// Lets writes continue on two copies while the file system under one member of each column is full.
// Such a member states that it has no space, so it gets no write that it could refuse.
#pragma once

#include "volume/columns/column_set.h"

namespace firn {

class FullMemberExcluder {
 public:
  FullMemberExcluder(Clock& clock, ColumnSet& columns) : clock_(clock), columns_(columns) {}

  // Call it for as long as a write waits for space. Marks the member of one column absent.
  void exclude_member(Duration wait_time);

 private:
  Task<> mark_absent(SilentMembers member);

  Clock& clock_;
  ColumnSet& columns_;
  uint32_t next_column_index_ = 0;
  TaskScope tasks_;
};

}  // namespace firn
