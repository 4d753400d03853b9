// Overwriting what a snapshot keeps takes new space. So on full disks a primary gives up its mirror
// snapshots, which lets guests continue, and costs the standby a full copy.
#pragma once

#include "mirror/mirror_context.h"

namespace firn {

class SpaceGuard {
 public:
  explicit SpaceGuard(MirrorContext& context) : context_(context) {}

  // The request ends with the role or the revision of `mirror`.
  void request_release(const MirrorRecord& mirror) { request_ = {mirror.revision, mirror.role}; }
  void end_request() { request_.reset(); }
  bool is_triggered(const MirrorRecord& mirror) const {
    return request_ == std::pair(mirror.revision, mirror.role);
  }
  bool is_paused(const MirrorRecord& mirror) const {
    return mirror.role == MirrorRole::Primary && context_.runtime.get_time() < resume_time_;
  }
  // For a primary or demoting `mirror`. Deletes the snapshots if that is requested. Until then, and
  // for a delay that grows with each repetition, returns the reason why a primary must take none.
  Task<Result<void>> check_space(MirrorRecord mirror);

 private:
  Task<Result<void>> release_snapshots(MirrorRecord mirror);

  MirrorContext& context_;
  std::optional<std::pair<uint64_t, MirrorRole>> request_;  // With the revision.
  TimePoint resume_time_ = TimePoint::min();
  Duration resume_delay_{};
};

}  // namespace firn
