#include "mirror/space_guard.h"

#include "base/backoff.h"
#include "mirror/mirror_sender.h"

namespace firn {
namespace {

constexpr Duration kResumeDelayMin = 30s;
constexpr Duration kResumeDelayMax = 1h;

}  // namespace

Task<Result<void>> SpaceGuard::check_space(MirrorRecord mirror) {
  if (is_triggered(mirror)) {
    const Result<void> released = co_await release_snapshots(mirror);
    FIRN_CO_RETURN_IF_ERROR(released);
    end_request();
    const TimePoint now = context_.runtime.get_time();
    const bool is_repetition = now - kResumeDelayMax < resume_time_;
    resume_delay_ = increase_backoff(is_repetition ? resume_delay_ : Duration(), kResumeDelayMin,
                                     kResumeDelayMax);
    resume_time_ = now + resume_delay_;
  }
  if (is_paused(mirror)) {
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
