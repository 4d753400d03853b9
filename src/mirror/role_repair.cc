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

// A volume that merely has no record may return with a rebuild of the metadata.
Task<Result<bool>> is_volume_deleted(MirrorContext& context, MirrorMember member) {
  if (const VolumeRecord* cached = context.find_cached_volume(member.name);
      cached != nullptr && cached->id == member.id) {
    co_return false;
  }
  const auto volume = co_await find_record<VolumeRecord>(context.metadata, member.name);
  FIRN_CO_RETURN_IF_ERROR(volume);
  if (*volume) {
    co_return (*volume)->id != member.id;
  }
  const Result<KeyValue> tombstone = co_await context.metadata.get(get_tombstone_key(member.id));
  FIRN_CO_RETURN_IF_ERROR(tombstone);
  co_return tombstone->value.has_value();
}

Task<Result<void>> remove_if_volumes_deleted(MirrorContext& context, MirrorRecord mirror) {
  for (const MirrorMember& member : mirror.volumes) {
    const Result<bool> is_deleted = co_await is_volume_deleted(context, member);
    FIRN_CO_RETURN_IF_ERROR(is_deleted);
    if (!*is_deleted) {
      co_return Result<void>();
    }
  }
  const auto remove_record = [&](MirrorState& state) -> Result<void> {
    FIRN_RETURN_IF_ERROR(check_mirror_unchanged(state.mirror, mirror));
    state.mirror.reset();
    return {};
  };
  const auto state =
      co_await update_mirror_state(context.metadata, mirror.list_volume_names(), remove_record);
  FIRN_CO_RETURN_IF_ERROR(state);
  spdlog::warn("mirror '{}' is removed, because its volumes were deleted", mirror.get_name());
  co_return Result<void>();
}

}  // namespace

Task<Result<void>> repair_mirror_role(MirrorContext& context, MirrorRecord mirror) {
  const Result<void> removed = co_await remove_if_volumes_deleted(context, mirror);
  FIRN_CO_RETURN_IF_ERROR(removed);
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
    current.forget_copy();
    current.common_snapshot_name.reset();
    current.is_split_brain = false;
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
