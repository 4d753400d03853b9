#include "cli/operations/volumes.h"

#include <algorithm>

#include "agent/ownership.h"
#include "cli/operations/attachment.h"
#include "cli/operations/projects.h"
#include "cli/operations/quota_reservation.h"
#include "cli/operations/rpc_upgrade.h"
#include "cli/operations/snapshots.h"
#include "cli/operations/volume_label.h"
#include "controller/volume_manager.h"
#include "controller/volume_rename.h"
#include "controller/volume_size.h"
#include "metadata/outdated_record.h"
#include "metadata/project_records.h"
#include "metadata/volume_identity.h"

namespace firn {
namespace {

Result<CreateVolumeRequest> make_request(const NewVolume& volume, const DefaultsRecord& defaults,
                                         const std::optional<VolumeRecord>& existing) {
  CreateVolumeRequest request{volume.name, volume.size_bytes.value_or(0),
                              volume.settings.stripe_width};
  VolumeRecord settings{
      .name = volume.name, .flush_mode = defaults.flush_mode, .rate_limits = defaults.rate_limits};
  if (volume.source) {
    const auto& [parent, snapshot] = *volume.source;
    request.origin = {parent.id, parent.name, snapshot.id, snapshot.name};
    request.size_bytes = volume.size_bytes.value_or(snapshot.size_bytes);
    if (request.size_bytes < snapshot.size_bytes) {
      return make_error(ErrorCode::InvalidArgument,
                        "clone '{}' cannot be smaller than its snapshot: size_bytes={} "
                        "snapshot_size_bytes={}",
                        volume.name, request.size_bytes, snapshot.size_bytes);
    }
    settings.project = parent.project;
    if (parent.flush_mode == FlushMode::Durable) {
      settings.flush_mode = parent.flush_mode;
    }
    if (parent.rate_limits != RateLimits()) {
      settings.rate_limits = parent.rate_limits;
    }
  }
  // The parent or the defaults may have changed since the request that this one repeats. A `fast`
  // volume is never returned in place of a `durable` one.
  VolumeRecord new_settings = settings;
  if (existing) {
    settings.rate_limits = existing->rate_limits;
    if (existing->flush_mode == FlushMode::Durable) {
      settings.flush_mode = FlushMode::Durable;
    }
  }
  FIRN_RETURN_IF_ERROR(apply_volume_change(volume.settings, settings));
  FIRN_RETURN_IF_ERROR(apply_volume_change(volume.settings, new_settings));
  // `existing` may be deleted meanwhile, and a new volume must not get its settings.
  request.must_exist = settings != new_settings;
  request.flush_mode = settings.flush_mode;
  request.rate_limits = settings.rate_limits;
  request.project = settings.project;
  request.labels = settings.labels;
  return request;
}

// Fails with ErrorCode::Unavailable while the creation of `volume_id` is in progress.
Task<Result<VolumeRecord>> get_created_volume(ClusterClient& client, VolumeId volume_id,
                                              CreateVolumeRequest request) {
  const auto record = co_await find_record<VolumeRecord>(*client.metadata, request.name);
  FIRN_CO_RETURN_IF_ERROR(record);
  if (!*record || (*record)->id != volume_id) {
    co_return make_error(ErrorCode::Conflict,
                         "volume '{}' was deleted or renamed during the request; repeat it",
                         request.name);
  }
  FIRN_CO_RETURN_IF_ERROR(check_record_current(**record));
  FIRN_CO_RETURN_IF_ERROR(check_same_parameters(**record, request));
  if ((*record)->lifecycle == VolumeLifecycle::Creating) {
    co_return make_error(ErrorCode::Unavailable,
                         "the creation of volume '{}' has not finished; see `firn status`",
                         request.name);
  }
  co_return **record;
}

// Fails if `name` has passed from the project of the client's token to another.
Task<Result<ProjectRecord>> resolve_project(ClusterClient& client, std::string name) {
  const Result<ProjectRecord> project = co_await get_project(*client.metadata, name);
  if (project && client.required_project && client.required_project->id != project->id) {
    co_return make_error(ErrorCode::PermissionDenied, "project '{}' of the token was deleted",
                         client.required_project->name);
  }
  co_return project;
}

// A clone is charged for the data that it inherits.
Task<Result<QuotaReservation>> reserve_creation_quota(ClusterClient& client, ProjectRecord project,
                                                      NewVolume volume,
                                                      std::optional<VolumeRecord> existing,
                                                      CreateVolumeRequest& request) {
  if (project.quota_bytes == 0) {
    co_return QuotaReservation();
  }
  if (existing) {
    request.must_exist = true;
    co_return QuotaReservation();
  }
  const VolumeRecord record{.name = request.name, .labels = request.labels};
  FIRN_CO_RETURN_IF_ERROR(co_await check_object_limits(*client.metadata, project, record));
  uint64_t inherited_bytes = 0;
  if (volume.source) {
    const auto list = co_await list_snapshots(client, volume.source->volume.name, true);
    FIRN_CO_RETURN_IF_ERROR(list);
    const size_t index =
        std::ranges::find(list->snapshots, volume.source->snapshot.id, &SnapshotInfo::id) -
        list->snapshots.begin();
    inherited_bytes = index < list->usages.size() ? list->usages[index].referenced_bytes
                                                  : volume.source->snapshot.size_bytes;
  }
  request.inherited_bytes = inherited_bytes;
  co_return co_await reserve_quota(client, project, inherited_bytes);
}

Task<Result<void>> check_label_limit(MetadataStore& metadata, VolumeRecord volume,
                                     VolumeChange change) {
  FIRN_CO_RETURN_IF_ERROR(apply_volume_change(change, volume));
  const auto project = co_await find_record<ProjectRecord>(metadata, volume.project);
  FIRN_CO_RETURN_IF_ERROR(project);
  co_return co_await check_object_limits(metadata, project->value_or(ProjectRecord()), volume);
}

// `moved` is the record that a move has written. If its project was deleted meanwhile, returns the
// volume to `previous_project`, or to none if that is deleted too, and fails.
Task<Result<void>> confirm_move(MetadataStore& metadata, VolumeRecord moved,
                                ProjectIdentity previous_project) {
  const Result<void> confirmed = co_await confirm_project(metadata, moved.get_project());
  if (!has_error_code(confirmed, ErrorCode::NotFound)) {
    co_return confirmed;
  }
  const auto revert_move = [&](VolumeRecord& record) -> Result<void> {
    if (record.id == moved.id && record.get_project() == moved.get_project()) {
      record.set_project(previous_project);
    }
    return {};
  };
  const auto reverted = co_await update_volume(metadata, moved.name, revert_move);
  FIRN_CO_RETURN_IF_ERROR(reverted);
  const ProjectIdentity no_project;
  co_await confirm_move(metadata, *reverted, no_project);
  co_return confirmed;
}

Task<Result<void>> request_reload(ClusterClient& client, VolumeRecord record,
                                  bool disconnect_clients) {
  const ReloadVolumeRequest request{record.name, disconnect_clients, record.attachment->id};
  const auto reply =
      co_await call_agent(client, record.attachment->agent_name, record.name, request);
  if (reply) {
    co_return Result<void>();
  }
  const auto current = co_await find_volume_by_id(*client.metadata, record.name, record.id);
  // The writer of a later attachment has claimed a record with the setting.
  if (current && *current && !has_live_attachment(**current, record.attachment->id) &&
      !(*current)->get_settings_stamp().lacks_change_of(record.get_settings_stamp())) {
    co_return Result<void>();
  }
  // The attachment is starting, ending or changing its generation.
  const bool is_changing =
      has_error_code(reply, ErrorCode::NotFound) || has_error_code(reply, ErrorCode::Conflict) ||
      has_error_code(reply, ErrorCode::Fenced) || has_error_code(reply, ErrorCode::Closed);
  co_return make_error(is_changing ? ErrorCode::Unavailable : reply.error().code, "{}",
                       reply.error().message);
}

// Makes the attachment of `record`, if any, adopt the stored `setting`.
Task<Result<void>> reload_attachment(ClusterClient& client, VolumeRecord record,
                                     std::string setting, bool disconnect_clients) {
  if (record.is_attached()) {
    const auto attempt = [&] { return request_reload(client, record, disconnect_clients); };
    const auto reply = co_await retry_for(*client.runtime, kAgentStartTimeout, attempt);
    if (!reply) {
      co_return make_error(reply.error().code,
                           "{} is stored, but the attachment may still use the previous value: {}; "
                           "repeat the command when the agent responds",
                           setting, reply.error().message);
    }
  }
  co_return Result<void>();
}

// Precedes a change of settings. On a metadata store that was rolled back, the change would get a
// version that the disks already have, and one of the two changes would be lost.
Task<Result<void>> confirm_settings(ClusterClient& client, VolumeRecord volume) {
  const Result<void> labeled = co_await store_volume_label(client, volume);
  if (!labeled) {
    co_return make_error(ErrorCode::Unavailable,
                         "volume '{}' is unchanged, because {}; repeat the command when `firn "
                         "status` reports no problem with its disks or its record",
                         volume.name,
                         labeled.error().code == ErrorCode::Fenced
                             ? "its disks have later settings than etcd"
                             : "fewer than two disks have confirmed its current settings");
  }
  co_return Result<void>();
}

}  // namespace

Task<Result<DefaultsRecord>> get_volume_defaults(MetadataStore& metadata) {
  const std::string name = DefaultsRecord::kVolumeName;
  const auto defaults = co_await find_record<DefaultsRecord>(metadata, name);
  FIRN_CO_RETURN_IF_ERROR(defaults);
  co_return defaults->value_or(DefaultsRecord());
}

Task<Result<VolumeRecord>> create_volume(ClusterClient& client, NewVolume volume) {
  FIRN_CO_RETURN_IF_ERROR(validate_name("volume", volume.name));
  const auto read_defaults = [&] { return get_volume_defaults(*client.metadata); };
  const Result<DefaultsRecord> defaults =
      co_await retry_for(*client.runtime, client.config.control.takeover_timeout, read_defaults);
  FIRN_CO_RETURN_IF_ERROR(defaults);
  const auto read_existing = [&] {
    return find_record<VolumeRecord>(*client.metadata, volume.name);
  };
  const auto existing =
      co_await retry_for(*client.runtime, client.config.control.takeover_timeout, read_existing);
  FIRN_CO_RETURN_IF_ERROR(existing);
  // A validation error would disclose the settings of another project's volume.
  const bool is_visible = *existing && check_volume_project(**existing, client.required_project);
  Result<CreateVolumeRequest> request =
      make_request(volume, *defaults, is_visible ? *existing : std::nullopt);
  FIRN_CO_RETURN_IF_ERROR(request);
  if (!request->project.empty() || !request->labels.empty()) {
    // A controller of release 0.1.0 would ignore both.
    const Result<void> upgraded =
        co_await check_upgrade_complete(*client.metadata, "a volume with a project or labels");
    FIRN_CO_RETURN_IF_ERROR(upgraded);
  }
  const bool has_copied_settings = request->must_exist;
  Result<QuotaReservation> reservation;
  if (!request->project.empty()) {
    const Result<ProjectRecord> project = co_await resolve_project(client, request->project);
    FIRN_CO_RETURN_IF_ERROR(project);
    request->project_id = project->id;
    reservation = co_await reserve_creation_quota(client, *project, volume, *existing, *request);
    FIRN_CO_RETURN_IF_ERROR(reservation);
  }
  // An earlier controller ignores `must_exist`, and the volume may be deleted meanwhile.
  if (*existing && has_copied_settings) {
    const auto attempt = [&] { return get_created_volume(client, (*existing)->id, *request); };
    co_return co_await retry_for(*client.runtime, client.config.control.create_timeout, attempt);
  }
  if (*existing && request->must_exist) {
    FIRN_CO_RETURN_IF_ERROR(check_same_parameters(**existing, *request));
  }
  const auto reply = co_await call_controller(client, *request);
  co_await release_quota(client, *reservation);
  FIRN_CO_RETURN_IF_ERROR(reply);
  const Result<VolumeRecord> record = co_await get_volume(*client.metadata, volume.name);
  if (record && !record->is_in_project({request->project, request->project_id})) {
    co_return make_error(ErrorCode::Conflict, "volume '{}' has left its project since its creation",
                         volume.name);
  }
  co_return record;
}

Task<Result<VolumeRecord>> change_volume(ClusterClient& client, VolumeRecord volume,
                                         VolumeChange change) {
  ProjectIdentity new_project;
  if (change.project && !change.project->empty()) {
    const Result<ProjectRecord> project = co_await resolve_project(client, *change.project);
    FIRN_CO_RETURN_IF_ERROR(project);
    new_project = {project->name, project->id};
  }
  if (!change.labels.empty()) {
    FIRN_CO_RETURN_IF_ERROR(co_await check_label_limit(*client.metadata, volume, change));
  }
  const auto apply_change = [&](VolumeRecord& record) -> Result<void> {
    FIRN_RETURN_IF_ERROR(check_volume_id(record, volume.id));
    FIRN_RETURN_IF_ERROR(check_volume_project(record, client.required_project));
    // The controller then measures it. Release 0.1.0 recorded no size of snapshots.
    if (change.project.value_or(record.project) != record.project && !record.attachment &&
        !record.is_importing() && !record.ended_attachments.empty() && record.snapshot_bytes == 0) {
      ++record.reclaim_request_count;
    }
    if (change.project) {
      record.set_project(new_project);
    }
    return apply_volume_change(change, record);
  };
  FIRN_CO_RETURN_IF_ERROR(co_await confirm_settings(client, volume));
  const auto record = co_await update_volume(*client.metadata, volume.name, apply_change);
  FIRN_CO_RETURN_IF_ERROR(record);
  Result<void> moved;
  if (change.project) {
    moved = co_await confirm_move(*client.metadata, *record, volume.get_project());
  }
  const std::string setting = "the setting";
  const Result<void> reloaded = co_await reload_attachment(client, *record, setting, false);
  const Result<void> labeled = co_await store_volume_label(client, *record);
  FIRN_CO_RETURN_IF_ERROR(moved);
  FIRN_CO_RETURN_IF_ERROR(reloaded);
  FIRN_CO_RETURN_IF_ERROR(labeled);
  co_return record;
}

Task<Result<VolumeRecord>> change_volume_size(ClusterClient& client, VolumeRecord volume,
                                              uint64_t size_bytes, bool disconnect_clients) {
  FIRN_CO_RETURN_IF_ERROR(co_await confirm_settings(client, volume));
  const auto record = co_await resize_volume(*client.metadata, volume.name, size_bytes, volume.id,
                                             client.required_project);
  FIRN_CO_RETURN_IF_ERROR(record);
  const std::string setting = fmt::format("size_bytes={}", size_bytes);
  const Result<void> reloaded =
      co_await reload_attachment(client, *record, setting, disconnect_clients);
  const Result<void> labeled = co_await store_volume_label(client, *record);
  FIRN_CO_RETURN_IF_ERROR(reloaded);
  FIRN_CO_RETURN_IF_ERROR(labeled);
  co_return record;
}

Task<Result<VolumeRecord>> change_volume_name(ClusterClient& client, VolumeRecord volume,
                                              std::string new_name) {
  // The rebuild of release 0.1.0 would keep the name in an old store.
  const Result<void> upgraded = co_await check_upgrade_complete(*client.metadata, "a rename");
  FIRN_CO_RETURN_IF_ERROR(upgraded);
  FIRN_CO_RETURN_IF_ERROR(co_await confirm_settings(client, volume));
  const auto record =
      co_await rename_volume(*client.metadata, volume, new_name, client.required_project);
  FIRN_CO_RETURN_IF_ERROR(record);
  const Result<void> labeled = co_await store_volume_label(client, *record);
  FIRN_CO_RETURN_IF_ERROR(labeled);
  co_return record;
}

Task<Result<void>> delete_volume(ClusterClient& client, VolumeRecord volume) {
  // A store that was just rolled back may have an earlier name or project of the volume.
  const Result<void> labeled = co_await store_volume_label(client, volume);
  if (has_error_code(labeled, ErrorCode::Fenced)) {
    co_return make_error(ErrorCode::Unavailable, "{}", labeled.error().message);
  }
  // A controller of release 0.1.0 ignores the id in the request.
  const Result<void> exists = co_await check_volume_exists(*client.metadata, volume);
  FIRN_CO_RETURN_IF_ERROR(exists);
  const DeleteVolumeRequest request{volume.name, volume.id, client.required_project};
  const auto reply = co_await call_controller(client, request);
  // A repeated request finds no volume if the reply to the first one was lost.
  if (!reply && reply.error().code != ErrorCode::NotFound) {
    co_return forward_error(reply);
  }
  // Nor does one that a rename, or a move to another project, has preceded.
  const auto remaining = co_await find_volume_by_id(*client.metadata, volume.name, volume.id);
  if (has_error_code(remaining, ErrorCode::NotFound)) {
    co_return Result<void>();
  }
  FIRN_CO_RETURN_IF_ERROR(remaining);
  if (!*remaining || (*remaining)->is_retired()) {
    co_await publish_volume_label(client, get_retired_name(volume.id));
    co_return Result<void>();
  }
  FIRN_CO_RETURN_IF_ERROR(check_volume_project(**remaining, client.required_project));
  co_return make_error(ErrorCode::Conflict, "volume '{}' was renamed to '{}', and is not deleted",
                       volume.name, (*remaining)->name);
}

}  // namespace firn
