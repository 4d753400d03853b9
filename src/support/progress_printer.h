// The progress of a long wait, on stderr.
#pragma once

#include <string>

#include "runtime/clock.h"

namespace firn {

// Prints at most one line per interval.
class ProgressPrinter {
 public:
  explicit ProgressPrinter(Clock& clock) : clock_(clock) {}
  void print_line(const std::string& line);

 private:
  Clock& clock_;
  std::string last_line_;
  TimePoint next_time_ = clock_.get_time() + 1s;
};

}  // namespace firn
