// Recognizes a client that sends each small request directly after the previous reply, such as a
// guest that commits in a loop. Polling for its next request saves a wake-up that is a fifth of its
// latency; journal/commit-latency.md has the measurements.
#pragma once

#include <algorithm>

#include "base/units.h"

namespace firn {

class SerialClientDetector {
 public:
  // Covers the longer gaps of a client whose servers do not poll yet.
  static constexpr Duration kGapMax = 300us;

  // `is_alone` is false if the client has another request outstanding.
  void record_request(size_t frame_bytes, bool is_alone, TimePoint now) {
    const bool is_serial =
        is_alone && frame_bytes <= kRequestBytesMax && now < reply_time_ + kGapMax;
    score_ = std::clamp(score_ + (is_serial ? 1 : -kPenalty), -kPenalty, kScoreMax);
  }

  // Returns whether the next request will probably arrive within kGapMax.
  bool record_reply(TimePoint now) {
    reply_time_ = now;
    return score_ > 0;
  }

 private:
  static constexpr size_t kRequestBytesMax = 128 * kKiB;
  // A client keeps its status through the single long gap in which it used other servers. Random
  // arrivals qualify only if most gaps are short.
  static constexpr int kPenalty = 6;
  static constexpr int kScoreMax = 16;

  TimePoint reply_time_ = TimePoint::min();
  int score_ = -kPenalty;
};

}  // namespace firn
