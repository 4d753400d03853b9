// Counts the writes and flushes that are acknowledged only once they are stored.
#pragma once

#include <array>
#include <cstdint>
#include <string_view>
#include <utility>
#include <vector>

#include "base/units.h"
#include "rpc/control_messages.h"

namespace firn {

enum class LateReason : uint8_t {
  Credit,
  Space,
  DurableMode,
  OtherVolume,
  ZeroedBytes,
  ForcedAttach
};

class LateAcknowledgements {
 public:
  void record_operation(LateReason reason, uint64_t sequence, TimePoint now) {
    ++counts_[std::to_underlying(reason)];
    if (reason == LateReason::Credit || reason == LateReason::Space) {
      last_sequence_ = sequence;
      recent_end_time_ = now + kRecentDuration;
    }
  }

  std::vector<LateOperationCount> list_counts() const {
    std::vector<LateOperationCount> counts;
    counts.reserve(counts_.size());
    for (const std::string_view name : kReasonNames) {
      counts.push_back({std::string(name), counts_[counts.size()]});
    }
    return counts;
  }

  // These three cover only the operations that lacked credit or reserved space.
  uint64_t get_count() const {
    return counts_[std::to_underlying(LateReason::Credit)] +
           counts_[std::to_underlying(LateReason::Space)];
  }
  bool is_waiting(uint64_t durable_sequence) const { return durable_sequence < last_sequence_; }
  // Whether one is waiting, or has begun to within kRecentDuration.
  bool is_recent(uint64_t durable_sequence, TimePoint now) const {
    return is_waiting(durable_sequence) || now < recent_end_time_;
  }

 private:
  static constexpr Duration kRecentDuration = 5s;
  static constexpr std::array<std::string_view, 6> kReasonNames{
      "credit", "space", "durable_mode", "other_volume", "zeroed_bytes", "forced_attach"};

  std::array<uint64_t, kReasonNames.size()> counts_{};
  uint64_t last_sequence_ = 0;
  TimePoint recent_end_time_ = TimePoint::min();
};

}  // namespace firn
