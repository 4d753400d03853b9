#include "support/progress_printer.h"

#include <iostream>

namespace firn {

void ProgressPrinter::print_line(const std::string& line) {
  constexpr Duration kInterval = 2s;
  if (clock_.get_time() >= next_time_ && line != last_line_) {
    next_time_ = clock_.get_time() + kInterval;
    last_line_ = line;
    std::cerr << line << '\n';
  }
}

}  // namespace firn
