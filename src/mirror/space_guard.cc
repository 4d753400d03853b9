#include "mirror/space_guard.h"

#include "base/backoff.h"
#include "mirror/mirror_sender.h"
#include "rpc/backpressure_reason.h"

namespace firn {
namespace {

constexpr Duration kSpaceCheckInterval = 1s;
// Writes on a well-filled cluster often wait for the cleaner, but not this long.
constexpr Duration kToleratedSpaceWait = 1s;
constexpr Duration kResumeDelayMin = 30s;
constexpr Duration kResumeDelayMax = 1h;

}  // namespace

Task<> SpaceGuard::watch_volumes(MirrorRecord mirror) {
  Runtime& runtime = context_.runtime;
  while (!is_triggered_) {
    co_await runtime.sleep_until(std::max(check_time_, resume_time_));
    check_time_ = runtime.get_time() + kSpaceCheckInterval;
    for (size_t index = 0; index < mirror.volumes.size() && !is_triggered_; ++index) {
      is_triggered_ = co_await is_write_waiting(mirror.volumes[index].name);
    }
  }
}

Task<bool> SpaceGuard::is_write_waiting(std::string volume_name) {
  const VolumeRecord* volume = context_.find_cached_volume(volume_name);
  if (volume == nullptr || !volume->is_attached()) {
    co_return false;
  }
  const std::string agent_name = volume->attachment->agent_name;
  const GetVolumeStatusRequest request{volume_name};
  const auto status = co_await context_.call_agent(agent_name, volume_name, request);
  co_return status &&
      status->backpressure_reason == get_reason_name(BackpressureReason::ClusterFull) &&
      status->backpressure_seconds.value_or(0) >= to_seconds(kToleratedSpaceWait);
}

Task<Result<void>> SpaceGuard::check_space(MirrorRecord mirror) {
  if (is_triggered_) {
    const Result<void> released = co_await release_snapshots(mirror);
    FIRN_CO_RETURN_IF_ERROR(released);
    is_triggered_ = false;
    const TimePoint now = context_.runtime.get_time();
    const bool is_repetition = now - kResumeDelayMax < resume_time_;
    resume_delay_ = increase_backoff(is_repetition ? resume_delay_ : Duration(), kResumeDelayMin,
                                     kResumeDelayMax);
    resume_time_ = now + resume_delay_;
  }
  if (context_.runtime.get_time() < resume_time_) {
    co_return make_error(ErrorCode::NoSpace,
                         "the disks are full, so the mirror has released its snapshots and pauses "
                         "for {:g} s before a full copy; free space or add disks",
                         to_seconds(resume_delay_));
  }
  co_return Result<void>();
}

Task<Result<void>> SpaceGuard::release_snapshots(MirrorRecord mirror) {
  const auto volumes = co_await context_.get_volumes(mirror);
  FIRN_CO_RETURN_IF_ERROR(volumes);
  Result<MirrorCatalog> catalog = co_await MirrorCatalog::load(context_, *volumes);
  FIRN_CO_RETURN_IF_ERROR(catalog);
  co_return co_await delete_all_mirror_snapshots(context_, mirror, *volumes, *catalog);
}

}  // namespace firn
