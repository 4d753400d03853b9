#include "support/progress_bar.h"

#include <fmt/format.h>
#include <unistd.h>

#include <iostream>

#include "base/quantities.h"

namespace firn {
namespace {

constexpr uint64_t kBarWidth = 24;
constexpr double kRedrawIntervalSeconds = 0.1;
constexpr double kLogIntervalSeconds = 10;

}  // namespace

ProgressBar::ProgressBar(std::string label, uint64_t total_bytes)
    : label_(std::move(label)),
      total_bytes_(total_bytes),
      is_terminal_(::isatty(STDERR_FILENO) == 1) {}

ProgressBar::~ProgressBar() {
  if (has_open_line_) {
    std::cerr << '\n';
  }
}

double ProgressBar::get_elapsed_seconds() const {
  return to_seconds(std::chrono::steady_clock::now() - start_time_);
}

void ProgressBar::update(uint64_t offset, uint64_t data_bytes) {
  const double seconds = get_elapsed_seconds();
  if (seconds - printed_seconds_ < (is_terminal_ ? kRedrawIntervalSeconds : kLogIntervalSeconds) &&
      !(is_terminal_ && offset == total_bytes_)) {
    return;
  }
  printed_seconds_ = seconds;
  const auto bytes_per_second = static_cast<uint64_t>(static_cast<double>(data_bytes) / seconds);
  std::string line = fmt::format("{} [{:<{}}] {:3}%  {}  {}/s", label_,
                                 std::string(offset * kBarWidth / total_bytes_, '#'), kBarWidth,
                                 offset * 100 / total_bytes_, format_size(data_bytes),
                                 format_size(bytes_per_second));
  if (offset != 0 && offset != total_bytes_) {
    line += fmt::format("  {:.0f} s left", seconds * static_cast<double>(total_bytes_ - offset) /
                                               static_cast<double>(offset));
  }
  std::cerr << (is_terminal_ ? "\r" + line + "\x1b[K" : line + "\n");
  has_open_line_ = is_terminal_;
}

}  // namespace firn
