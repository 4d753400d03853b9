#include "mirror/mirror_commands.h"

#include <algorithm>

#include "metadata/volume_identity.h"

namespace firn {
namespace {

Result<void> check_mirrorable(const VolumeRecord& volume, VolumeId expected_id) {
  FIRN_RETURN_IF_ERROR(check_volume_id(volume, expected_id));
  FIRN_RETURN_IF_ERROR(check_not_retired(volume));
  FIRN_RETURN_IF_ERROR(check_not_standby(volume));
  if (volume.lifecycle != VolumeLifecycle::Ready || volume.is_importing()) {
    return make_error(ErrorCode::Conflict, "volume '{}' is being created, imported or deleted",
                      volume.name);
  }
  return {};
}

std::unexpected<Error> make_transition_error(const MirrorRecord& mirror) {
  return make_error(ErrorCode::Conflict,
                    "the mirror of volume '{0}' has the role {1}; wait until `firn mirror status "
                    "{0}` shows another{2}",
                    mirror.get_name(), format_mirror_role(mirror.role),
                    mirror.role == MirrorRole::Demoting ? ", or promote it again" : "");
}

Result<void> begin_demotion(MirrorState& state, uint64_t transfer_id) {
  MirrorRecord& mirror = *state.mirror;
  // After a rollback of etcd, the volumes' records come back from the disks, and this one does not.
  const auto is_marked = [](const VolumeRecord& volume) {
    return has_mirror_mark(volume, MirrorMark::Standby);
  };
  if (std::ranges::all_of(state.volumes, is_marked)) {
    mirror.role = MirrorRole::Standby;
    mirror.is_split_brain = false;
    mirror.forget_copy();
    copy_remote_ids_from_marks(state);
    return {};
  }
  for (size_t index = 0; index < state.volumes.size(); ++index) {
    VolumeRecord& volume = state.volumes[index];
    if (has_mirror_mark(volume, MirrorMark::Demoted)) {
      volume.import.reset();
    }
    FIRN_RETURN_IF_ERROR(check_mirrorable(volume, mirror.volumes[index].id));
    if (volume.is_attached()) {
      return make_error(ErrorCode::Conflict,
                        "volume '{0}' is attached to agent '{1}'; stop its guest, and run `firn "
                        "volume detach {0}` first",
                        volume.name, volume.attachment->agent_name);
    }
    volume.import =
        make_mirror_mark(MirrorMark::Demoted, mirror.volumes[index].remote_id, transfer_id);
    ++volume.generation;  // Replaces a writer in the controller, whose roots lack the mark.
  }
  mirror.role = MirrorRole::Demoting;
  mirror.transfer_id = transfer_id;
  mirror.progress.reset();
  return {};
}

bool is_command_in_effect(const MirrorState& state, MirrorCommand command) {
  const MirrorRole role = state.mirror->role;
  if (command == MirrorCommand::Demote) {
    return role == MirrorRole::Demoting || role == MirrorRole::Standby;
  }
  if (command == MirrorCommand::Disable) {
    return role == MirrorRole::Disabling;
  }
  return (role == MirrorRole::Promoting && state.mirror->command == command) ||
         (role == MirrorRole::Primary && std::ranges::none_of(state.volumes, is_standby));
}

Result<void> begin_transition(MirrorState& state, MirrorCommand command, uint64_t transfer_id) {
  MirrorRecord& mirror = *state.mirror;
  if (command == MirrorCommand::Disable) {
    mirror.role = MirrorRole::Disabling;
    return {};
  }
  if (mirror.role == MirrorRole::Disabling ||
      (command == MirrorCommand::Demote && mirror.role != MirrorRole::Primary)) {
    return make_transition_error(mirror);
  }
  if (command == MirrorCommand::Demote) {
    return begin_demotion(state, transfer_id);
  }
  mirror.role = MirrorRole::Promoting;
  return {};
}

}  // namespace

Task<Result<MirrorRecord>> record_new_mirror(Runtime& runtime, MetadataStore& metadata,
                                             std::vector<VolumeRecord> volumes, std::string site,
                                             Duration interval) {
  FIRN_CO_RETURN_IF_ERROR(validate_name("site", site));
  if (interval < kMirrorIntervalMin || interval > kMirrorIntervalMax) {
    co_return make_error(
        ErrorCode::InvalidArgument, "invalid interval of {:g} s: expected {:g} to {:g} s",
        to_seconds(interval), to_seconds(kMirrorIntervalMin), to_seconds(kMirrorIntervalMax));
  }
  std::ranges::sort(volumes, {}, &VolumeRecord::name);
  if (const auto repeated = std::ranges::adjacent_find(volumes, {}, &VolumeRecord::name);
      repeated != volumes.end()) {
    co_return make_error(ErrorCode::InvalidArgument, "volume '{}' is named more than once",
                         repeated->name);
  }
  // The revisions of an earlier mirror of these volumes are lower.
  MirrorRecord created{.site = site,
                       .revision = static_cast<uint64_t>(runtime.get_unix_time() / 1ms)};
  for (const VolumeRecord& volume : volumes) {
    created.volumes.push_back({volume.name, volume.id});
  }
  const auto add_mirror = [&](MirrorState& state) -> Result<void> {
    for (size_t index = 0; index < volumes.size(); ++index) {
      FIRN_RETURN_IF_ERROR(check_mirrorable(state.volumes[index], volumes[index].id));
    }
    // A restore of the metadata can revive the mirror of deleted volumes with these names.
    if (!state.mirror || !std::ranges::equal(state.mirror->volumes, created.volumes, {},
                                             &MirrorMember::id, &MirrorMember::id)) {
      state.mirror = created;
    }
    MirrorRecord& mirror = *state.mirror;
    if (mirror.role != MirrorRole::Primary) {
      return make_transition_error(mirror);
    }
    if (mirror.site != site) {
      return make_error(ErrorCode::Conflict, "volume '{}' is already mirrored to site '{}'",
                        mirror.get_name(), mirror.site);
    }
    if (std::exchange(mirror.interval_ms, interval / 1ms) != mirror.interval_ms) {
      ++mirror.revision;
      mirror.command = MirrorCommand::Enable;
    }
    return {};
  };
  const auto state =
      co_await update_mirror_state(metadata, created.list_volume_names(), add_mirror);
  FIRN_CO_RETURN_IF_ERROR(state);
  co_return *state->mirror;
}

Task<Result<MirrorRecord>> record_mirror_command(Runtime& runtime, MetadataStore& metadata,
                                                 MirrorRecord mirror, MirrorCommand command) {
  const uint64_t transfer_id = std::max<uint64_t>(runtime.generate_random(), 1);
  const auto apply_command = [&](MirrorState& state) -> Result<void> {
    if (!state.mirror) {
      return make_error(ErrorCode::NotFound, "volume '{}' is not mirrored", mirror.get_name());
    }
    MirrorRecord& current = *state.mirror;
    if (current.revision == mirror.revision + 1 && current.command == command) {
      return {};
    }
    if (current.revision != mirror.revision) {
      return make_error(ErrorCode::Conflict, "the mirror of volume '{}' has revision {}, not {}",
                        mirror.get_name(), current.revision, mirror.revision);
    }
    if (is_command_in_effect(state, command)) {
      return {};
    }
    FIRN_RETURN_IF_ERROR(begin_transition(state, command, transfer_id));
    ++current.revision;
    current.command = command;
    current.command_unix_ms = runtime.get_unix_time() / 1ms;
    current.error.clear();
    return {};
  };
  const auto state =
      co_await update_mirror_state(metadata, mirror.list_volume_names(), apply_command);
  FIRN_CO_RETURN_IF_ERROR(state);
  co_return *state->mirror;
}

Task<Result<MirrorRecord>> record_orphan_release(Runtime& runtime, MetadataStore& metadata,
                                                 VolumeRecord volume) {
  MirrorRecord created{.role = MirrorRole::Disabling,
                       .revision = static_cast<uint64_t>(runtime.get_unix_time() / 1ms),
                       .command = MirrorCommand::Disable};
  created.volumes.push_back({volume.name, volume.id});
  const auto add_mirror = [&](MirrorState& state) -> Result<void> {
    FIRN_RETURN_IF_ERROR(check_volume_id(state.volumes.front(), volume.id));
    if ((state.mirror && state.mirror->role != MirrorRole::Disabling) ||
        (is_standby(state.volumes.front()) && !is_standby(volume))) {
      return make_error(ErrorCode::Conflict, "volume '{}' has been mirrored meanwhile",
                        volume.name);
    }
    state.mirror = state.mirror.value_or(created);
    return {};
  };
  const auto state =
      co_await update_mirror_state(metadata, created.list_volume_names(), add_mirror);
  FIRN_CO_RETURN_IF_ERROR(state);
  co_return *state->mirror;
}

}  // namespace firn
