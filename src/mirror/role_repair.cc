#include "mirror/role_repair.h"

#include <spdlog/spdlog.h>

namespace firn {
namespace {

// Returns whether `volume` has the mark of the opposite role.
bool contradicts_role(const MirrorRecord& mirror, size_t index, const VolumeRecord* volume) {
  if (volume == nullptr || volume->id != mirror.volumes[index].id) {
    return false;
  }
  return mirror.role == MirrorRole::Standby ? !volume->is_importing()
                                            : has_mirror_mark(*volume, MirrorMark::Standby);
}

}  // namespace

Task<Result<void>> repair_mirror_role(MirrorContext& context, MirrorRecord mirror) {
  for (size_t index = 0; index < mirror.volumes.size(); ++index) {
    if (!contradicts_role(mirror, index, context.find_cached_volume(mirror.volumes[index].name))) {
      co_return Result<void>();
    }
  }
  const auto follow_marks = [&](MirrorState& state) -> Result<void> {
    FIRN_RETURN_IF_ERROR(check_mirror_unchanged(state.mirror, mirror));
    for (size_t index = 0; index < state.volumes.size(); ++index) {
      if (!contradicts_role(mirror, index, &state.volumes[index])) {
        return {};
      }
    }
    MirrorRecord& current = *state.mirror;
    current.role = mirror.role == MirrorRole::Standby ? MirrorRole::Primary : MirrorRole::Standby;
    // The commands that etcd has lost may have had any revision since.
    current.revision = std::max(current.revision + 1, context.get_unix_ms());
    current.command = MirrorCommand::Enable;
    current.progress.reset();
    current.copied_unix_ms.reset();
    current.error.clear();
    copy_remote_ids_from_marks(state);
    return {};
  };
  const auto state =
      co_await update_mirror_state(context.metadata, mirror.list_volume_names(), follow_marks);
  FIRN_CO_RETURN_IF_ERROR(state);
  if (state->mirror->role != mirror.role) {
    spdlog::warn("mirror '{}' takes the role {} from its volumes", mirror.get_name(),
                 format_mirror_role(state->mirror->role));
  }
  co_return Result<void>();
}

}  // namespace firn
