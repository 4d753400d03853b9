// The progress of a long copy, on stderr.
#pragma once

#include <chrono>
#include <string>

namespace firn {

// Redraws one line on a terminal. Elsewhere it prints a line every 10 s.
class ProgressBar {
 public:
  ProgressBar(std::string label, uint64_t total_bytes);
  ProgressBar(const ProgressBar&) = delete;
  ProgressBar& operator=(const ProgressBar&) = delete;
  // Ends the line.
  ~ProgressBar();

  // `offset` is the position within `total_bytes`, and `data_bytes` what was copied up to there.
  void update(uint64_t offset, uint64_t data_bytes);
  double get_elapsed_seconds() const;

 private:
  std::string label_;
  uint64_t total_bytes_;
  bool is_terminal_;
  bool has_open_line_ = false;
  std::chrono::steady_clock::time_point start_time_ = std::chrono::steady_clock::now();
  double printed_seconds_ = 0;
};

}  // namespace firn
