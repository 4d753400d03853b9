#include "storage/read_error_history.h"

#include <algorithm>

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

uint32_t ReadErrorHistory::count_recent_faults(TimePoint now) const {
  return std::ranges::count_if(
      faults_, [now](const Fault& fault) { return now - fault.time < kHistoryDuration; });
}

}  // namespace firn::storage
