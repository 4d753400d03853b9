// Limits the bytes in flight at a device to those that it transfers in a short time. A sync needs
// journal writes, which wait behind all of them (journal/overload.md).
#pragma once

#include <cstdint>

#include "base/units.h"

namespace firn::storage {

class DeviceQueueLimit {
 public:
  // `queued_bytes` were in flight, with this operation, when it started.
  void record_operation(uint64_t queued_bytes, Duration latency);
  // `least_latency` is that of the device without a queue.
  uint64_t get_limit_bytes(Duration least_latency) const;

 private:
  uint64_t limit_bytes_ = 0;
};

}  // namespace firn::storage
