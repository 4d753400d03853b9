// Why the writes of a volume wait. VolumeStatus carries the name, so that a daemon can report a
// reason that an older one does not know.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <optional>
#include <string_view>
#include <utility>

namespace firn {

enum class BackpressureReason : uint8_t {
  Migration,
  OtherVolume,
  LeaseExpired,
  UndurableLimit,
  MemoryLimit,
  ReserveLimit,
  ClusterFull,
  BufferFull,
  CheckpointBacklog,
  CleanerBacklog,
  LogBacklog,
};

// By value of BackpressureReason.
inline constexpr auto kBackpressureReasonNames = std::to_array<std::string_view>(
    {"migration", "other_volume", "lease_expired", "undurable_limit", "memory_limit",
     "reserve_limit", "cluster_full", "buffer_full", "checkpoint_backlog", "cleaner_backlog",
     "log_backlog"});
static_assert(kBackpressureReasonNames.size() ==
              std::to_underlying(BackpressureReason::LogBacklog) + 1);

constexpr std::string_view get_reason_name(BackpressureReason reason) {
  return kBackpressureReasonNames[std::to_underlying(reason)];
}

constexpr std::optional<BackpressureReason> parse_backpressure_reason(std::string_view name) {
  const auto* const found = std::ranges::find(kBackpressureReasonNames, name);
  if (found == kBackpressureReasonNames.end()) {
    return std::nullopt;
  }
  return static_cast<BackpressureReason>(found - kBackpressureReasonNames.begin());
}

// Whether writes may wait until an operator acts.
constexpr bool requires_operator(BackpressureReason reason) {
  return reason == BackpressureReason::LeaseExpired || reason == BackpressureReason::ClusterFull ||
         reason == BackpressureReason::BufferFull;
}

}  // namespace firn
