// Limits the rate at which one site's requests write to the metadata store, which keeps every
// version for an hour. etcd's default quota is 2 GiB, and each budget adds a third of that.
#pragma once

#include <algorithm>

#include "metadata/mirror_records.h"
#include "runtime/clock.h"

namespace firn {

class WriteBudget {
 public:
  explicit WriteBudget(Clock& clock) : clock_(clock) {}

  // Resumes when the earlier charges are within the limit.
  Clock::Timer wait_for_credit() { return clock_.sleep_until(paid_time_ - kBurstDuration); }
  void charge_update(const MirrorRecord& mirror) { charge_bytes(encode_record(mirror).size()); }
  // For what the controller and the agents write to create, attach or snapshot that many volumes.
  void charge_volume_changes(size_t volume_count) {
    charge_bytes(volume_count * kVolumeChangeBytes);
  }

 private:
  // Suffices for about 1,400 mirrors of one volume at the default interval.
  static constexpr uint64_t kBytesPerSecond = 192 * kKiB;
  static constexpr Duration kBurstDuration = 60s;
  static constexpr uint64_t kVolumeChangeBytes = 24 * kKiB;

  void charge_bytes(uint64_t bytes) {
    paid_time_ = std::max(paid_time_, clock_.get_time()) +
                 Duration(Duration(1s).count() * bytes / kBytesPerSecond);
  }

  Clock& clock_;
  TimePoint paid_time_ = clock_.get_time();  // When the rate has covered all charges.
};

}  // namespace firn
