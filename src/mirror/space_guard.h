// Overwriting what a snapshot keeps takes new space. So on full disks a primary gives up its mirror
// snapshots, which lets its guests continue, and costs the standby a full copy.
#pragma once

#include "mirror/mirror_context.h"

namespace firn {

class SpaceGuard {
 public:
  explicit SpaceGuard(MirrorContext& context) : context_(context) {}

  // Watches the volumes of the primary `mirror` until it is cancelled, or a write waits for space.
  Task<> watch_volumes(MirrorRecord mirror);
  bool is_triggered() const { return is_triggered_; }
  // Deletes the snapshots. Until then, and for a delay that grows with each repetition, returns the
  // reason why the mirror must take none.
  Task<Result<void>> check_space(MirrorRecord mirror);

 private:
  Task<bool> is_write_waiting(std::string volume_name);
  Task<Result<void>> release_snapshots(MirrorRecord mirror);

  MirrorContext& context_;
  bool is_triggered_ = false;
  TimePoint check_time_;
  TimePoint resume_time_ = TimePoint::min();
  Duration resume_delay_{};
};

}  // namespace firn
