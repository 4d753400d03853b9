#include "operations/volumes.h"

#include <algorithm>

#include "agent/ownership.h"
#include "client/project_growth_store.h"
#include "controller/volume_manager.h"
#include "controller/volume_rename.h"
#include "controller/volume_size.h"
#include "metadata/mirror_records.h"
#include "metadata/outdated_record.h"
#include "metadata/volume_identity.h"
#include "operations/attachment.h"
#include "operations/hidden_volumes.h"
#include "operations/projects.h"
#include "operations/snapshots.h"
#include "operations/volume_label.h"

namespace firn {
namespace {

// Sets `has_copied_settings` if the request differs from that for a new volume.
Result<CreateVolumeRequest> make_request(const NewVolume& volume, const VolumeSettings& initial,
                                         const std::optional<VolumeRecord>& existing,
                                         bool& has_copied_settings) {
  CreateVolumeRequest request{volume.name, volume.size_bytes.value_or(0),
                              volume.settings.stripe_width};
  VolumeRecord settings{
      .name = volume.name, .flush_mode = initial.flush_mode, .rate_limits = initial.rate_limits};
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
  has_copied_settings = settings != new_settings;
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

// A controller up to commit 77667fd does not check the quota, and a later one decides by itself.
Task<Result<void>> precheck_quota(MetadataStore& metadata, CreateVolumeRequest request) {
  VolumeRecord record{.name = request.name, .size_bytes = request.size_bytes};
  record.set_project({request.project, request.project_id});
  const Result<KeyValue> checked = co_await check_project_growth(metadata, std::nullopt, record);
  co_return has_error_code(checked, ErrorCode::QuotaExceeded) ? forward_error(checked)
                                                              : Result<void>();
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

Result<void> check_change_allowed(const VolumeRecord& previous, const VolumeRecord& next) {
  if (is_standby(previous) &&
      (next.flush_mode != previous.flush_mode || next.rate_limits != previous.rate_limits)) {
    return make_error(ErrorCode::Conflict,
                      "volume '{}' is the standby of a mirror, and follows the flush mode and the "
                      "rate limits of its primary; change them there",
                      previous.name);
  }
  // An attachment is ordered with the guest's other volumes of the project that it had at its
  // claim.
  if (next.project != previous.project && previous.is_attached() &&
      previous.attachment->transfer_id == 0) {
    return make_error(ErrorCode::Conflict,
                      "volume '{}' is attached to {}; detach it before changing its project",
                      previous.name, previous.attachment->agent_name);
  }
  return {};
}

}  // namespace

Task<Result<VolumeRecord>> create_volume(ClusterClient& client, NewVolume volume) {
  FIRN_CO_RETURN_IF_ERROR(validate_name("volume", volume.name));
  const auto read_existing = [&] {
    return find_record<VolumeRecord>(*client.metadata, volume.name);
  };
  const auto existing =
      co_await retry_for(*client.runtime, client.config.control.takeover_timeout, read_existing);
  FIRN_CO_RETURN_IF_ERROR(existing);
  const VolumeSettings inherited =
      volume.source ? get_inherited_settings(volume.source->volume, volume.source->snapshot.name)
                    : VolumeSettings();
  const Result<VolumeSettings> initial = co_await select_initial_settings(client, inherited);
  FIRN_CO_RETURN_IF_ERROR(initial);
  // A validation error would disclose the settings of another project's volume.
  const bool is_visible = *existing && check_volume_project(**existing, client.required_project);
  bool has_copied_settings = false;
  Result<CreateVolumeRequest> request =
      make_request(volume, *initial, is_visible ? *existing : std::nullopt, has_copied_settings);
  FIRN_CO_RETURN_IF_ERROR(request);
  if (!request->project.empty()) {
    const Result<ProjectRecord> project = co_await resolve_project(client, request->project);
    FIRN_CO_RETURN_IF_ERROR(project);
    request->project_id = project->id;
    if (!*existing) {
      FIRN_CO_RETURN_IF_ERROR(co_await precheck_quota(*client.metadata, *request));
    }
  }
  // The volume may be deleted meanwhile, and a new one must not get its settings.
  if (*existing && has_copied_settings) {
    const auto attempt = [&] { return get_created_volume(client, (*existing)->id, *request); };
    co_return co_await retry_for(*client.runtime, client.config.control.create_timeout, attempt);
  }
  const auto reply = co_await call_controller(client, *request);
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
  const auto apply_change = [&](VolumeRecord& record) -> Result<void> {
    FIRN_RETURN_IF_ERROR(check_volume_id(record, volume.id));
    FIRN_RETURN_IF_ERROR(check_volume_project(record, client.required_project));
    const VolumeRecord previous = record;
    // The controller then measures it. Release 0.1.0 recorded no size of snapshots.
    if (change.project.value_or(record.project) != record.project && !record.attachment &&
        !record.is_importing() && !record.ended_attachments.empty() && record.snapshot_bytes == 0) {
      ++record.reclaim_request_count;
    }
    if (change.project) {
      record.set_project(new_project);
    }
    FIRN_RETURN_IF_ERROR(apply_volume_change(change, record));
    return check_change_allowed(previous, record);
  };
  FIRN_CO_RETURN_IF_ERROR(co_await confirm_settings(client, volume));
  ProjectGrowthStore store(*client.runtime, *client.metadata, *client.rpc);
  const auto record = co_await update_volume(store, volume.name, apply_change);
  FIRN_CO_RETURN_IF_ERROR(record);
  const std::string setting = "the setting";
  const Result<void> reloaded = co_await reload_attachment(client, *record, setting, false);
  const Result<void> labeled = co_await store_volume_label(client, *record);
  FIRN_CO_RETURN_IF_ERROR(reloaded);
  FIRN_CO_RETURN_IF_ERROR(labeled);
  co_return record;
}

Task<Result<VolumeRecord>> change_volume_size(ClusterClient& client, VolumeRecord volume,
                                              uint64_t size_bytes, bool disconnect_clients) {
  FIRN_CO_RETURN_IF_ERROR(co_await confirm_settings(client, volume));
  ProjectGrowthStore store(*client.runtime, *client.metadata, *client.rpc);
  const auto record =
      co_await resize_volume(store, volume.name, size_bytes, volume.id, client.required_project);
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
  FIRN_CO_RETURN_IF_ERROR(co_await check_not_mirrored(*client.metadata, volume.name));
  FIRN_CO_RETURN_IF_ERROR(co_await confirm_settings(client, volume));
  if (new_name != volume.name) {
    FIRN_CO_RETURN_IF_ERROR(co_await check_no_hidden_volume(client, new_name));
  }
  const auto record =
      co_await rename_volume(*client.metadata, volume, new_name, client.required_project);
  FIRN_CO_RETURN_IF_ERROR(record);
  const Result<void> labeled = co_await store_volume_label(client, *record);
  FIRN_CO_RETURN_IF_ERROR(labeled);
  co_return record;
}

Task<Result<void>> delete_volume(ClusterClient& client, VolumeRecord volume) {
  FIRN_CO_RETURN_IF_ERROR(co_await check_not_mirrored(*client.metadata, volume.name));
  // A store that was just rolled back may have an earlier name or project of the volume.
  const Result<void> labeled = co_await store_volume_label(client, volume);
  if (has_error_code(labeled, ErrorCode::Fenced)) {
    co_return make_error(ErrorCode::Unavailable, "{}", labeled.error().message);
  }
  // Afterwards, a missing volume counts as deleted by this command.
  FIRN_CO_RETURN_IF_ERROR(co_await check_volume_exists(*client.metadata, volume));
  const DeleteVolumeRequest request{volume.name, volume.id, client.required_project};
  const auto reply = co_await call_controller(client, request);
  // A repeated request finds no volume if the reply to the first one was lost.
  if (!reply && reply.error().code != ErrorCode::NotFound) {
    co_return forward_error(reply);
  }
  // Nor does one that a rename, or a move to another project, has preceded.
  const auto remaining = co_await find_volume_by_id(*client.metadata, volume.name, volume.id);
  if (has_error_code(remaining, ErrorCode::NotFound)) {
    co_return co_await publish_volume_deletion(client, volume);
  }
  FIRN_CO_RETURN_IF_ERROR(remaining);
  if (!*remaining || (*remaining)->is_retired()) {
    co_return co_await publish_volume_label(client, get_retired_name(volume.id));
  }
  FIRN_CO_RETURN_IF_ERROR(check_volume_project(**remaining, client.required_project));
  co_return make_error(ErrorCode::Conflict, "volume '{}' was renamed to '{}', and is not deleted",
                       volume.name, (*remaining)->name);
}

}  // namespace firn
