#include "mirror/standby_release.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "mirror/mirror_sender.h"
#include "mirror/standby_claim.h"

namespace firn {
namespace {

constexpr Duration kPromotionQueryTimeout = 20s;
constexpr Duration kHiddenDeletionTimeout = 20s;

bool is_lost_standby(MirrorContext& context, const MirrorMember& member,
                     const VolumeRecord& volume) {
  return volume.id == member.id && has_mirror_mark(volume, MirrorMark::Standby) &&
         context.has_lost_column(volume);
}

std::string describe_lost_standby(const std::string& volume_name) {
  return fmt::format(
      "standby '{0}' has lost a column, and can be neither promoted nor salvaged; at its site, run "
      "`firn mirror disable {0}`, which makes the undamaged volumes of a group usable. The primary "
      "sends a new copy once all of them are deleted",
      volume_name);
}

// Each site records the role Promoting before it reads the other's role, so at most one passes.
Task<Result<void>> check_other_site(MirrorContext& context, MirrorRecord mirror,
                                    std::vector<VolumeRecord> volumes, MirrorCatalog catalog,
                                    SiteClient* site) {
  if (site == nullptr) {
    co_return make_error(ErrorCode::NotFound, "site '{}' is unknown", mirror.site);
  }
  const QueryMirrorRequest query{describe_mirrored_volumes(mirror, volumes)};
  const auto reply =
      co_await run_with_timeout(context.runtime, kPromotionQueryTimeout, site->query_mirror(query));
  FIRN_CO_RETURN_IF_ERROR(reply);
  if (reply->role != MirrorRole::Standby) {
    co_return make_error(ErrorCode::Conflict, "the mirror has the role {} at site '{}'",
                         format_mirror_role(reply->role), mirror.site);
  }
  if (!reply->recorded_snapshot_name.empty() &&
      !catalog.is_complete(reply->recorded_snapshot_name)) {
    co_return make_error(ErrorCode::Conflict, "site '{}' has writes that this site lacks",
                         mirror.site);
  }
  co_return Result<void>();
}

// Returns whether a demotion has set aside the writes in the complete snapshot `name`. One of
// release 0.2.0 sets no tag. It takes `diverged-TIME` next, and each volume lists its snapshots
// oldest first.
bool is_diverged_snapshot(const MirrorCatalog& catalog, const std::string& name) {
  if (get_mirror_snapshot_id(name) >> 32 == kDivergedSnapshotTag) {
    return true;
  }
  const auto has_diverged_name = [](const SnapshotInfo& snapshot) {
    return snapshot.name.starts_with("diverged-");
  };
  return std::ranges::any_of(catalog.snapshots, [&](const std::vector<SnapshotInfo>& list) {
    return std::any_of(std::ranges::find(list, name, &SnapshotInfo::name), list.end(),
                       has_diverged_name);
  });
}

// Returns the newest snapshot that is a state of the primary, or an empty string.
std::string find_copy_name(const MirrorRecord& mirror, const MirrorCatalog& catalog) {
  std::string name = catalog.get_newest_complete_name();
  // `mirror` is older than the demotion, after a restore of the metadata.
  if (name > mirror.snapshot_name && is_diverged_snapshot(catalog, name)) {
    const std::string recorded_name = mirror.common_snapshot_name.value_or(mirror.snapshot_name);
    // A sender deletes its oldest snapshot only when the other site has a later one.
    const std::string common_name =
        catalog.is_complete(recorded_name) ? recorded_name : catalog.list_complete_names().front();
    return common_name == name ? "" : common_name;
  }
  // A commit takes its snapshot first. One of release 0.2.0 then sets `copied_unix_ms` alone.
  if (!mirror.common_snapshot_name || mirror.copied_unix_ms || name > mirror.snapshot_name) {
    return name;
  }
  return catalog.is_complete(*mirror.common_snapshot_name) ? *mirror.common_snapshot_name : "";
}

// Returns the name of the snapshot whose content the volumes then have, or no value if the standby
// has no complete copy.
Task<Result<std::optional<std::string>>> discard_partial_transfer(MirrorContext& context,
                                                                  const StandbyClaim& claim) {
  const MirrorRecord& mirror = claim.get_mirror();
  if (claim.get_volumes().empty()) {
    co_return std::optional(mirror.snapshot_name);
  }
  auto catalog = co_await MirrorCatalog::load(context, claim.get_volumes());
  FIRN_CO_RETURN_IF_ERROR(catalog);
  // A site that leaves the mirror keeps the writes that its demotion has set aside.
  const std::string name = mirror.role == MirrorRole::Disabling
                               ? catalog->get_newest_complete_name()
                               : find_copy_name(mirror, *catalog);
  if (name.empty()) {
    co_return std::optional<std::string>();
  }
  const auto is_incomplete = [&](const std::string& other) { return other > name; };
  const Result<void> rolled_back = co_await claim.roll_back(*catalog, name, is_incomplete);
  FIRN_CO_RETURN_IF_ERROR(rolled_back);
  co_return std::optional(name);
}

// A volume without a complete copy keeps an incomplete import, and so can only be deleted.
void remove_mark(VolumeRecord& volume, bool has_copy) {
  volume.import = has_copy ? std::nullopt : std::optional(ImportRecord());
  volume.standby_site.clear();
  ++volume.generation;  // Replaces a writer in the controller, whose roots have the mark.
}

void remove_marks(MirrorState& state, bool has_copy) {
  for (size_t index = 0; index < state.volumes.size(); ++index) {
    VolumeRecord& volume = state.volumes[index];
    if (volume.id == state.mirror->volumes[index].id && is_standby(volume)) {
      remove_mark(volume, has_copy);
    }
  }
  state.mirror->transfer_id = 0;
}

Task<Result<void>> refuse_promotion(MirrorContext& context, MirrorRecord mirror,
                                    std::string reason) {
  const uint64_t transfer_id = context.generate_id();
  const auto return_to_previous_role = [&](MirrorState& state) -> Result<void> {
    FIRN_RETURN_IF_ERROR(check_mirror_unchanged(state.mirror, mirror));
    state.mirror->role = MirrorRole::Standby;
    state.mirror->refusal = reason;
    state.mirror->error.clear();
    for (VolumeRecord& volume : state.volumes) {
      if (has_mirror_mark(volume, MirrorMark::Demoted)) {
        state.mirror->role = MirrorRole::Demoting;
        state.mirror->transfer_id = volume.import->transfer_id = transfer_id;
      }
    }
    return {};
  };
  const auto state = co_await update_mirror_state(context.metadata, mirror.list_volume_names(),
                                                  return_to_previous_role);
  FIRN_CO_RETURN_IF_ERROR(state);
  co_return Result<void>();
}

// Releases the volumes with a lost column, and those with `damaged_ids`, without a copy. No agent
// can recover them in order to end an attachment, and they cannot be rolled back.
Task<Result<void>> release_lost_standbys(MirrorContext& context, MirrorRecord mirror,
                                         std::set<VolumeId> damaged_ids) {
  const auto release_volumes = [&](MirrorState& state) -> Result<void> {
    FIRN_RETURN_IF_ERROR(check_mirror_unchanged(state.mirror, mirror));
    for (size_t index = 0; index < state.volumes.size(); ++index) {
      VolumeRecord& volume = state.volumes[index];
      if (volume.id != mirror.volumes[index].id || !has_mirror_mark(volume, MirrorMark::Standby) ||
          !(damaged_ids.contains(volume.id) || context.has_lost_column(volume))) {
        continue;
      }
      if (const auto attachment = std::exchange(volume.attachment, std::nullopt)) {
        volume.add_ended_attachment(attachment->id, 0).had_no_client = true;
        volume.lease_wait_pending = true;
      }
      remove_mark(volume, /*has_copy=*/false);
    }
    return {};
  };
  co_await context.get_volume_environment();  // Loads the records of the disks.
  const auto state =
      co_await update_mirror_state(context.metadata, mirror.list_volume_names(), release_volumes);
  FIRN_CO_RETURN_IF_ERROR(state);
  co_return Result<void>();
}

// Releases the volumes whose own directory, or that of their copy, has no valid replica. Their
// restore points remain.
Task<Result<void>> release_damaged_standbys(MirrorContext& context, const StandbyClaim& claim) {
  std::set<VolumeId> damaged_ids;
  for (const VolumeRecord& volume : claim.get_volumes()) {
    const std::vector<VolumeRecord> volumes{volume};
    const Result<MirrorCatalog> catalog = co_await MirrorCatalog::load(context, volumes);
    if (has_error_code(catalog, ErrorCode::DataLoss)) {
      damaged_ids.insert(volume.id);
    }
  }
  if (damaged_ids.empty()) {
    const auto catalog = co_await MirrorCatalog::load(context, claim.get_volumes());
    FIRN_CO_RETURN_IF_ERROR(catalog);
    const std::string name = catalog->get_newest_complete_name();
    for (size_t index = 0; !name.empty() && index < claim.get_volumes().size(); ++index) {
      const Result<void> rolled_back = co_await claim.roll_back_volume(index, *catalog, name);
      if (has_error_code(rolled_back, ErrorCode::DataLoss)) {
        damaged_ids.insert(claim.get_volumes()[index].id);
      }
    }
  }
  co_return co_await release_lost_standbys(context, claim.get_mirror(), damaged_ids);
}

// Returns the ids of the mirror snapshots that the volume's writer has not deleted: it may be
// damaged, being salvaged, or attached to a dead agent. Those of lost data cannot even be listed.
Task<Result<std::vector<SnapshotId>>> delete_hidden_snapshots(MirrorContext& context,
                                                              MirrorRecord mirror,
                                                              VolumeRecord volume) {
  std::vector<SnapshotId> remaining_ids;
  if (volume.lifecycle != VolumeLifecycle::Ready || context.has_lost_column(volume)) {
    co_return remaining_ids;
  }
  const std::vector<VolumeRecord> volumes{volume};
  Result<MirrorCatalog> catalog = co_await MirrorCatalog::load(context, volumes);
  if (has_error_code(catalog, ErrorCode::DataLoss)) {
    co_return remaining_ids;
  }
  FIRN_CO_RETURN_IF_ERROR(catalog);
  co_await run_with_timeout(context.runtime, kHiddenDeletionTimeout,
                            delete_all_mirror_snapshots(context, mirror, volumes, *catalog));
  for (const SnapshotInfo& snapshot : catalog->snapshots.front()) {
    if (is_mirror_snapshot_name(snapshot.name)) {
      remaining_ids.push_back(snapshot.id);
    }
  }
  co_return remaining_ids;
}

}  // namespace

Task<Result<void>> check_standby_not_lost(MirrorContext& context, MirrorRecord mirror) {
  const auto is_lost = [&](const MirrorMember& member) {
    const VolumeRecord* volume = context.find_cached_volume(member.name);
    return volume != nullptr && is_lost_standby(context, member, *volume);
  };
  const auto member = std::ranges::find_if(mirror.volumes, is_lost);
  if (member == mirror.volumes.end()) {
    co_return Result<void>();
  }
  const std::string message = describe_lost_standby(member->name);
  const auto record_loss = [&](MirrorRecord& current) {
    current.forget_copy();
    current.error = message;
    current.is_error_permanent = true;
  };
  if (mirror.copied_unix_ms || mirror.error != message) {
    const auto updated = co_await update_mirror(context.metadata, mirror, record_loss);
    FIRN_CO_RETURN_IF_ERROR(updated);
  }
  co_return make_error(ErrorCode::DataLoss, "{}", message);
}

Task<Result<void>> free_partial_transfer(MirrorContext& context, MirrorRecord mirror) {
  const Result<StandbyClaim> claim = co_await StandbyClaim::acquire(context, mirror);
  FIRN_CO_RETURN_IF_ERROR(claim);
  const std::vector<VolumeRecord>& volumes = claim->get_volumes();
  if (volumes.size() != mirror.volumes.size()) {
    co_return make_error(ErrorCode::Conflict, "a volume of mirror '{}' is no standby",
                         mirror.get_name());
  }
  Result<MirrorCatalog> catalog = co_await MirrorCatalog::load(context, volumes);
  FIRN_CO_RETURN_IF_ERROR(catalog);
  const std::string name = catalog->get_newest_complete_name();
  const auto is_incomplete = [&](const std::string& other) { return other > name; };
  const Result<void> deleted =
      co_await claim->delete_unused_snapshots(*catalog, name, is_incomplete);
  FIRN_CO_RETURN_IF_ERROR(deleted);
  const auto reset_volume = [&](size_t index) -> Task<Result<void>> {
    if (!name.empty()) {
      const Result<void> rolled_back = co_await claim->roll_back_volume(index, *catalog, name);
      // Full disks refuse only a rollback that would free nothing.
      co_return has_error_code(rolled_back, ErrorCode::NoSpace) ? Result<void>() : rolled_back;
    }
    const Result<StandbyAttachment> attachment = co_await claim->attach_volume(index);
    FIRN_CO_RETURN_IF_ERROR(attachment);
    co_return co_await claim->zero_volume(index, *attachment);
  };
  const Result<void> reset = co_await run_for_volumes(volumes, reset_volume);
  FIRN_CO_RETURN_IF_ERROR(reset);
  const auto clear_progress = [](MirrorRecord& current) { current.progress.reset(); };
  const auto updated =
      co_await update_mirror(context.metadata, claim->get_mirror(), clear_progress);
  FIRN_CO_RETURN_IF_ERROR(updated);
  co_return Result<void>();
}

Task<Result<void>> promote_mirror(MirrorContext& context, MirrorRecord mirror, SiteClient* site) {
  co_await context.get_volume_environment();  // Loads the records of the disks.
  for (const MirrorMember& member : mirror.volumes) {
    const auto volume = co_await find_record<VolumeRecord>(context.metadata, member.name);
    FIRN_CO_RETURN_IF_ERROR(volume);
    if (*volume && is_lost_standby(context, member, **volume)) {
      co_return co_await refuse_promotion(context, mirror, describe_lost_standby(member.name));
    }
  }
  const auto volumes = co_await context.get_volumes(mirror);
  FIRN_CO_RETURN_IF_ERROR(volumes);
  if (mirror.command != MirrorCommand::ForcePromote) {
    const Result<MirrorCatalog> catalog = co_await MirrorCatalog::load(context, *volumes);
    FIRN_CO_RETURN_IF_ERROR(catalog);
    const auto checked = co_await check_other_site(context, mirror, *volumes, *catalog, site);
    if (!checked) {
      const std::string reason = fmt::format(
          "{}; complete `firn mirror demote` there, or pass --force, which ignores that site",
          checked.error().message);
      co_return co_await refuse_promotion(context, mirror, reason);
    }
  }
  const Result<StandbyClaim> claim = co_await StandbyClaim::acquire(context, mirror);
  FIRN_CO_RETURN_IF_ERROR(claim);
  const auto copy_name = co_await discard_partial_transfer(context, *claim);
  FIRN_CO_RETURN_IF_ERROR(copy_name);
  if (!*copy_name) {
    std::string reason = "the standby has not received its first complete copy";
    if (mirror.common_snapshot_name) {
      reason += " since its demotion; `firn mirror disable` returns to this site's own writes";
    }
    co_return co_await refuse_promotion(context, claim->get_mirror(), reason);
  }
  const auto become_primary = [&](MirrorState& state) -> Result<void> {
    FIRN_RETURN_IF_ERROR(check_mirror_unchanged(state.mirror, claim->get_mirror()));
    remove_marks(state, /*has_copy=*/true);
    state.mirror->role = MirrorRole::Primary;
    state.mirror->snapshot_name = **copy_name;
    state.mirror->common_snapshot_name.reset();
    state.mirror->error.clear();
    if (mirror.command == MirrorCommand::ForcePromote) {
      state.mirror->forget_copy();
    }
    return {};
  };
  const auto state =
      co_await update_mirror_state(context.metadata, mirror.list_volume_names(), become_primary);
  FIRN_CO_RETURN_IF_ERROR(state);
  spdlog::info("mirror '{}' is now primary", mirror.get_name());
  co_return Result<void>();
}

Task<Result<void>> disable_mirror(MirrorContext& context, MirrorRecord mirror) {
  const std::set<VolumeId> no_ids;
  FIRN_CO_RETURN_IF_ERROR(co_await release_lost_standbys(context, mirror, no_ids));
  const Result<StandbyClaim> claim = co_await StandbyClaim::acquire(context, mirror);
  FIRN_CO_RETURN_IF_ERROR(claim);
  const auto copy_name = co_await discard_partial_transfer(context, *claim);
  if (has_error_code(copy_name, ErrorCode::DataLoss)) {
    FIRN_CO_RETURN_IF_ERROR(co_await release_damaged_standbys(context, *claim));
  }
  FIRN_CO_RETURN_IF_ERROR(copy_name);
  const auto release_volumes = [&](MirrorState& state) -> Result<void> {
    FIRN_RETURN_IF_ERROR(check_mirror_unchanged(state.mirror, claim->get_mirror()));
    remove_marks(state, copy_name->has_value());
    return {};
  };
  const std::vector<std::string> names = mirror.list_volume_names();
  const auto released = co_await update_mirror_state(context.metadata, names, release_volumes);
  FIRN_CO_RETURN_IF_ERROR(released);
  mirror = *released->mirror;
  std::vector<std::vector<SnapshotId>> remaining_ids(names.size());
  const auto delete_snapshots = [&](size_t index) -> Task<Result<void>> {
    if (released->volumes[index].id == mirror.volumes[index].id) {
      auto ids = co_await delete_hidden_snapshots(context, mirror, released->volumes[index]);
      FIRN_CO_RETURN_IF_ERROR(ids);
      remaining_ids[index] = std::move(*ids);
    }
    co_return Result<void>();
  };
  const Result<void> deleted = co_await run_for_volumes(released->volumes, delete_snapshots);
  FIRN_CO_RETURN_IF_ERROR(deleted);
  const auto remove_record = [&](MirrorState& state) -> Result<void> {
    FIRN_RETURN_IF_ERROR(check_mirror_unchanged(state.mirror, mirror));
    for (size_t index = 0; index < names.size(); ++index) {
      VolumeRecord& volume = state.volumes[index];
      for (const SnapshotId snapshot_id : remaining_ids[index]) {
        if (volume.id == mirror.volumes[index].id &&
            std::ranges::count(volume.deleting_snapshot_ids, snapshot_id) == 0) {
          volume.deleting_snapshot_ids.push_back(snapshot_id);
          ++volume.reclaim_request_count;
        }
      }
    }
    state.mirror.reset();
    return {};
  };
  const auto removed = co_await update_mirror_state(context.metadata, names, remove_record);
  FIRN_CO_RETURN_IF_ERROR(removed);
  spdlog::info("mirror '{}' is disabled", mirror.get_name());
  co_return Result<void>();
}

}  // namespace firn
