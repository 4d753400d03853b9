// A reading of a host's monotonic clock that other processes can store and compare.
#pragma once

#include "base/codec.h"
#include "base/units.h"

namespace firn {

// Two readings are comparable only if their `boot_id`s are equal.
struct BootTime {
  uint64_t boot_id = 0;
  uint64_t elapsed_us = 0;
  FIRN_FIELDS(boot_id, elapsed_us)
  bool operator==(const BootTime&) const = default;
};

// Returns no value for a `time` before the boot.
inline std::optional<BootTime> make_boot_time(uint64_t boot_id, TimePoint time) {
  if (time < TimePoint()) {
    return std::nullopt;
  }
  return BootTime{boot_id, static_cast<uint64_t>(time.time_since_epoch() / 1us)};
}

}  // namespace firn
