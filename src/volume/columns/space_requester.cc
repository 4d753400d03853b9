#include "volume/columns/space_requester.h"

#include <algorithm>

namespace firn {
namespace {

// Beside a busy volume, the free space exceeds a large write only at times. The interval grows by a
// quarter with each request.
constexpr Duration kRequestIntervalMin = 20ms;
// A disk remembers a request for twice as long.
constexpr Duration kRequestIntervalMax = 500ms;

}  // namespace

void SpaceRequester::request_space(uint64_t awaited_bytes, TimePoint now) {
  if (now < request_time_ + std::max(request_interval_, kRequestIntervalMin)) {
    return;
  }
  request_time_ = now;
  request_interval_ =
      std::clamp(request_interval_ * 5 / 4, kRequestIntervalMin, kRequestIntervalMax);
  for (uint32_t index = 0; index < columns_.size(); ++index) {
    if (columns_.get_grade(index, now) != ColumnGrade::Unusable &&
        unanswered_indexes_.insert(index).second) {
      tasks_.spawn(send_request(index, std::min<uint64_t>(awaited_bytes, SpaceGrant::kBytesMax)));
    }
  }
}

Task<> SpaceRequester::send_request(uint32_t column_index, uint32_t awaited_bytes) {
  const HeartbeatRequest request{.awaited_bytes = awaited_bytes};
  const BufferChain payload;
  co_await columns_.call_write_set(column_index, request, payload);
  unanswered_indexes_.erase(column_index);
}

}  // namespace firn
