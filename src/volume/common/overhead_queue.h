// Limits the thread time that the front end of one device spends outside of the device's requests.
#pragma once

#include "frontend/block_device.h"
#include "volume/common/work_scheduler.h"

namespace firn {

// It has a WorkGroup of its own, because an export can outlive its volume.
class OverheadQueue {
 public:
  explicit OverheadQueue(WorkScheduler& scheduler) : group_(scheduler) {}

  // Returns when the queue has credit, and has been charged for `overhead`.
  Task<> charge_overhead(RequestOverhead overhead) {
    return charge_cost(kRequestCost + (kDescriptorCost * overhead.descriptor_count));
  }
  // Likewise for a copy of `size` bytes into new memory.
  Task<> charge_copy(size_t size) {
    return charge_cost(Duration(size / kCopiedBytesPerNanosecond));
  }

 private:
  Task<> charge_cost(Duration cost) {
    if (work_.must_wait()) {
      co_await work_.wait_for_slice();
    }
    work_.add_cost(cost);
  }

  static constexpr size_t kCopiedBytesPerNanosecond = 2;
  static constexpr Duration kRequestCost = 1us;
  static constexpr Duration kDescriptorCost = 25ns;

  WorkGroup group_;
  WorkQueue work_{group_, WorkClass::Background};
};

}  // namespace firn
