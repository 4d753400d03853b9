#include "storage/read_error_history.h"

#include <algorithm>
#include <ranges>

namespace firn::storage {
namespace {

constexpr Duration kFaultDuration = 1min;
constexpr uint64_t kFaultDistanceBytes = kMiB;
constexpr Duration kHistoryDuration = 1h;

}  // namespace

void ReadErrorHistory::record_error(TimePoint now, uint64_t offset, uint64_t size,
                                    const Error& error) {
  ++error_count_;
  last_message_ = error.message;
  const auto includes_error = [&](const Fault& fault) {
    return now - fault.time < kFaultDuration && offset < fault.end_offset + kFaultDistanceBytes &&
           fault.begin_offset < offset + size + kFaultDistanceBytes;
  };
  if (std::ranges::none_of(faults_, includes_error)) {
    if (faults_.size() == kFaultCountMax) {
      faults_.pop_front();
    }
    faults_.push_back({now, offset, offset + size});
  }
}

void ReadErrorHistory::restore_history(uint64_t error_count,
                                       const std::vector<TimePoint>& fault_times) {
  restored_error_count_ = error_count;
  for (const TimePoint time : std::views::reverse(fault_times)) {
    if (faults_.size() < kFaultCountMax) {
      faults_.push_front({time});
    }
  }
}

std::vector<TimePoint> ReadErrorHistory::list_fault_times(size_t count_max) const {
  std::vector<TimePoint> times;
  for (size_t index = faults_.size() - std::min(count_max, faults_.size()); index < faults_.size();
       ++index) {
    times.push_back(faults_[index].time);
  }
  return times;
}

uint32_t ReadErrorHistory::count_recent_faults(TimePoint now) const {
  return std::ranges::count_if(
      faults_, [now](const Fault& fault) { return now - fault.time < kHistoryDuration; });
}

}  // namespace firn::storage
