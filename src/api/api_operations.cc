#include "api/api_operations.h"

#include <algorithm>

#include "base/checksum.h"
#include "controller/snapshot_metadata.h"
#include "metadata/outdated_record.h"
#include "metadata/project_records.h"
#include "metadata/volume_identity.h"
#include "operations/attachment.h"
#include "operations/mirrors.h"
#include "operations/projects.h"
#include "operations/reports.h"
#include "operations/snapshots.h"
#include "operations/volumes.h"
#include "rpc/migration_messages.h"
#include "support/guest_config.h"

namespace firn {
namespace {

using ApiTask = Task<Result<Json>>;

constexpr int kAttemptCountMax = 5;

struct ApiCall {
  ClusterClient& client;
  VolumeIndex& index;
  const ApiToken& token;
  const std::map<std::string, std::string>& parameters;
  const Json& body;
  // What the path names, or the parent of a new clone. The token may use both.
  VolumeRecord volume{};
  SnapshotInfo snapshot{};
  AttachmentId attachment_id = 0;
  bool is_error_final = false;  // No rename can have caused it.

  std::string get_parameter(const char* name) const {
    return parameters.contains(name) ? parameters.at(name) : "";
  }
};

// Returns no value for a missing or null member.
template <typename T>
std::optional<T> get_member(const Json& object, const char* key) {
  const auto member = object.find(key);
  return member == object.end() || member->is_null() ? std::nullopt
                                                     : std::optional(member->template get<T>());
}

// Returns 0 for a missing or null member.
Result<uint64_t> get_id_member(const Json& object, const char* key) {
  return parse_id(get_member<std::string>(object, key).value_or("0"));
}

Result<void> check_project_access(const ApiToken& token, const std::string& project) {
  if (!token.project.empty() && project != token.project) {
    return make_error(ErrorCode::PermissionDenied, "token '{}' is limited to project '{}'",
                      token.name, token.project);
  }
  return {};
}

Task<Result<VolumeRecord>> resolve_volume(ApiCall& call, std::string id_text, bool accepts_shared) {
  const Result<VolumeId> volume_id = parse_id(id_text);
  FIRN_CO_RETURN_IF_ERROR(volume_id);
  const auto record = co_await call.index.find_volume(call.client, *volume_id);
  FIRN_CO_RETURN_IF_ERROR(record);
  if (!*record || !(check_volume_project(**record, call.client.required_project) ||
                    (accepts_shared && (*record)->is_shared))) {
    co_return make_error(ErrorCode::NotFound, "volume {} does not exist", format_id(*volume_id));
  }
  // Its project may have changed since.
  FIRN_CO_RETURN_IF_ERROR(check_record_current(**record));
  co_return **record;
}

Task<Result<SnapshotInfo>> resolve_snapshot(ClusterClient& client, VolumeRecord volume,
                                            std::string id_text) {
  const Result<SnapshotId> snapshot_id = parse_id(id_text);
  FIRN_CO_RETURN_IF_ERROR(snapshot_id);
  const auto list = co_await list_snapshots(client, volume.name);
  FIRN_CO_RETURN_IF_ERROR(list);
  const auto snapshot = std::ranges::find(list->snapshots, *snapshot_id, &SnapshotInfo::id);
  if (snapshot == list->snapshots.end()) {
    co_return make_error(ErrorCode::NotFound, "volume {} has no snapshot {}", format_id(volume.id),
                         format_id(*snapshot_id));
  }
  co_return *snapshot;
}

Result<VolumeChange> parse_volume_change(const ApiCall& call) {
  const Json& body = call.body;
  const auto get_rate = [&](const char* key) -> std::optional<std::string> {
    return body.contains(key) ? std::optional(body.at(key).dump()) : std::nullopt;
  };
  VolumeChange change{
      .rate_limits = {get_rate("iops_limit"), get_rate("iops_burst"), get_rate("bandwidth_limit"),
                      get_rate("bandwidth_burst"), get_member<uint32_t>(body, "burst_seconds")},
      .is_shared = get_member<bool>(body, "shared")};
  if (body.contains("flush_mode")) {
    change.flush_mode = body.at("flush_mode") == "durable" ? FlushMode::Durable : FlushMode::Fast;
  }
  if (body.contains("project")) {
    change.project = get_member<std::string>(body, "project").value_or("");
    FIRN_RETURN_IF_ERROR(check_project_access(call.token, *change.project));
  }
  // A shared volume appears in every project.
  if (change.is_shared) {
    FIRN_RETURN_IF_ERROR(check_project_access(call.token, ""));
  }
  const Json labels = body.value("labels", Json::object());
  for (const auto& [key, value] : labels.items()) {
    change.labels[key] = value.is_null() ? std::nullopt : std::optional(value.get<std::string>());
  }
  return change;
}

Result<Json> describe_changed_volume(ApiCall& call, const Result<VolumeRecord>& record) {
  FIRN_RETURN_IF_ERROR(record);
  call.index.add_volume(*record);
  return describe_volume_settings(*record);
}

Result<Json> describe_deletion(const Result<void>& result) {
  FIRN_RETURN_IF_ERROR(result);
  return Json{{"deleted", true}};
}

ApiTask serve_get_health(ApiCall& call) {
  return report_cluster(call.client);
}

ApiTask serve_list_projects(ApiCall& call) {
  return report_projects(call.client, call.token.project);
}

ApiTask serve_get_project(ApiCall& call) {
  const std::string name = call.get_parameter("project_name");
  FIRN_CO_RETURN_IF_ERROR(check_project_access(call.token, name));
  co_return co_await report_project(call.client, name);
}

ApiTask serve_put_project(ApiCall& call) {
  const std::string name = call.get_parameter("project_name");
  const ProjectLimits limits{get_member<uint64_t>(call.body, "quota_bytes"),
                             get_member<uint64_t>(call.body, "snapshot_limit")};
  const auto stored = co_await set_project(call.client, name, limits, MissingProject::Create);
  FIRN_CO_RETURN_IF_ERROR(stored);
  co_return co_await report_project(call.client, name);
}

ApiTask serve_delete_project(ApiCall& call) {
  const std::string name = call.get_parameter("project_name");
  const Result<void> deleted = co_await delete_project(call.client, name);
  co_return describe_deletion(deleted);
}

ApiTask serve_list_images(ApiCall& call) {
  FIRN_CO_RETURN_IF_ERROR(co_await check_records_complete(*call.client.metadata));
  const auto listing = co_await list_readable_records<VolumeRecord>(*call.client.metadata);
  FIRN_CO_RETURN_IF_ERROR(listing);
  Json images = Json::array();
  for (const VolumeRecord& record : listing->records) {
    if (record.is_shared && record.lifecycle == VolumeLifecycle::Ready && !record.is_retired()) {
      images.push_back({{"id", format_id(record.id)},
                        {"name", record.name},
                        {"labels", describe_labels(record)}});
    }
  }
  co_return images;
}

ApiTask serve_list_volumes(ApiCall& call) {
  VolumeChange selector;
  if (call.parameters.contains("project")) {
    selector.project = call.get_parameter("project");
    FIRN_CO_RETURN_IF_ERROR(check_project_access(call.token, *selector.project));
  }
  if (call.parameters.contains("label")) {
    const Result<UserLabel> label = parse_label(call.get_parameter("label"));
    FIRN_CO_RETURN_IF_ERROR(label);
    selector.labels[label->key] = label->value;
  }
  const VolumeFilter filter = [&](const VolumeRecord& record) {
    return check_volume_project(record, call.client.required_project) &&
           has_project_and_labels(record, selector) &&
           (!call.parameters.contains("name") || record.name == call.get_parameter("name"));
  };
  // A client takes a volume that the list omits for deleted.
  FIRN_CO_RETURN_IF_ERROR(co_await check_records_complete(*call.client.metadata));
  co_return co_await report_volumes(call.client, filter);
}

ApiTask serve_create_volume(ApiCall& call) {
  const Result<VolumeChange> settings = parse_volume_change(call);
  FIRN_CO_RETURN_IF_ERROR(settings);
  NewVolume volume{call.body.at("name"), get_member<uint64_t>(call.body, "size_bytes"), *settings};
  if (!call.token.project.empty()) {
    volume.settings.project = call.token.project;
  }
  if (call.body.contains("source")) {
    const std::string volume_id = call.body.at("source").at("volume_id");
    const std::string snapshot_id = call.body.at("source").at("snapshot_id");
    const auto parent = co_await resolve_volume(call, volume_id, /*accepts_shared=*/true);
    FIRN_CO_RETURN_IF_ERROR(parent);
    call.volume = *parent;
    const auto snapshot = co_await resolve_snapshot(call.client, *parent, snapshot_id);
    FIRN_CO_RETURN_IF_ERROR(snapshot);
    volume.source = {*parent, *snapshot};
  }
  const Result<VolumeRecord> record = co_await create_volume(call.client, volume);
  co_return describe_changed_volume(call, record);
}

ApiTask serve_get_volume(ApiCall& call) {
  Result<Json> document = co_await report_volume(call.client, call.volume.name);
  FIRN_CO_RETURN_IF_ERROR(document);
  if (document->value("id", "") != format_id(call.volume.id)) {
    co_return make_error(ErrorCode::Unavailable, "volume {} has changed meanwhile; try again",
                         format_id(call.volume.id));
  }
  document->erase("columns");
  document->erase("durability_lag_buckets");
  co_return document;
}

ApiTask serve_update_volume(ApiCall& call) {
  const Result<VolumeChange> change = parse_volume_change(call);
  FIRN_CO_RETURN_IF_ERROR(change);
  const Result<VolumeRecord> record = co_await change_volume(call.client, call.volume, *change);
  co_return describe_changed_volume(call, record);
}

ApiTask serve_resize_volume(ApiCall& call) {
  const uint64_t size_bytes = call.body.at("size_bytes");
  const bool reconnects = call.body.value("reconnect", false);
  const auto record = co_await change_volume_size(call.client, call.volume, size_bytes, reconnects);
  co_return describe_changed_volume(call, record);
}

ApiTask serve_rename_volume(ApiCall& call) {
  const std::string name = call.body.at("name");
  const Result<VolumeRecord> record = co_await change_volume_name(call.client, call.volume, name);
  co_return describe_changed_volume(call, record);
}

ApiTask serve_flatten_volume(ApiCall& call) {
  SnapshotState state;
  if (call.volume.origin) {
    const SnapshotChange change{SnapshotAction::Flatten};
    const auto changed = co_await change_snapshots(call.client, call.volume, change);
    FIRN_CO_RETURN_IF_ERROR(changed);
    state = *changed;
  }
  const Json document = {{"inherited_bytes", state.inherited_bytes}};
  co_return document;
}

ApiTask serve_delete_volume(ApiCall& call) {
  const Result<void> deleted = co_await delete_volume(call.client, call.volume);
  co_return describe_deletion(deleted);
}

ApiTask serve_attach_volume(ApiCall& call) {
  const std::string agent_name = call.body.at("agent");
  FIRN_CO_RETURN_IF_ERROR(validate_name("agent", agent_name));
  const Result<AttachmentId> replaced_id = get_id_member(call.body, "replaces");
  FIRN_CO_RETURN_IF_ERROR(replaced_id);
  const Result<AttachmentId> source_id = get_id_member(call.body, "migrate_from");
  FIRN_CO_RETURN_IF_ERROR(source_id);
  // The request for a migration names the volume only through this id.
  const std::optional<AttachmentRecord>& current = call.volume.attachment;
  if (*source_id != 0 && (*replaced_id != 0 || !current ||
                          (current->id != *source_id && current->source_id != *source_id))) {
    co_return make_error(ErrorCode::Conflict,
                         "migrate_from must be the volume's attachment, and excludes replaces");
  }
  if (call.body.contains("guest")) {
    FIRN_CO_RETURN_IF_ERROR(validate_name("guest", call.body.value("guest", "")));
  }
  const Result<QemuVersion> qemu_version =
      call.body.contains("qemu_version") ? parse_qemu_version(call.body.value("qemu_version", ""))
                                         : QemuVersion();
  FIRN_CO_RETURN_IF_ERROR(qemu_version);
  std::optional<uint64_t> takeover_after_ms;
  if (call.body.contains("takeover_after_seconds")) {
    if (*replaced_id != 0 || *source_id != 0) {
      co_return make_error(ErrorCode::InvalidArgument,
                           "takeover_after_seconds excludes replaces and migrate_from");
    }
    takeover_after_ms = std::chrono::seconds(call.body.value("takeover_after_seconds", 0U)) / 1ms;
  }
  const AttachVolumeRequest request{.name = call.volume.name,
                                    .force = *replaced_id != 0,
                                    .max_connections = call.body.value("max_connections", 1U),
                                    .replaced_attachment_id = *replaced_id,
                                    .volume_id = call.volume.id,
                                    .protocol = find_protocol(call.body.value("protocol", "")),
                                    .required_project = call.client.required_project,
                                    .replaces_own_attachment = true,
                                    .guest_id = call.body.value("guest", ""),
                                    .takeover_after_ms = takeover_after_ms};
  const OpenIncomingRequest incoming_request{
      .name = request.name,
      .source_id = *source_id,
      .max_connections = request.max_connections,
      .required_project = request.required_project,
      .request_id = compute_request_id(get_member<std::string>(call.body, "request_id")),
      .guest_id = request.guest_id};
  auto task = *source_id != 0 ? attach_volume(call.client, agent_name, incoming_request)
                              : attach_volume(call.client, agent_name, request);
  const auto reply = co_await task;
  FIRN_CO_RETURN_IF_ERROR(reply);
  if (reply->attachment_id == *replaced_id) {
    co_return make_error(ErrorCode::Conflict,
                         "agent '{}' runs an earlier release, which does not replace its own "
                         "attachment; detach that with force=true, then attach",
                         agent_name);
  }
  co_return describe_attachment(*reply, agent_name, /*is_read_only=*/false, "vda", *qemu_version);
}

ApiTask serve_detach_volume(ApiCall& call) {
  const bool force = call.get_parameter("force") == "true";
  const auto ended =
      co_await detach_volume(call.client, call.volume.name, force, call.attachment_id);
  call.is_error_final = call.volume.is_attached() && has_error_code(ended, ErrorCode::Conflict);
  FIRN_CO_RETURN_IF_ERROR(ended);
  const Json document = {{"detached", true}, {"was_lost", *ended && (*ended)->lost}};
  co_return document;
}

ApiTask serve_sync_volume(ApiCall& call) {
  const auto reply =
      co_await wait_until_durable(call.client, call.volume.name, call.attachment_id, std::nullopt);
  FIRN_CO_RETURN_IF_ERROR(reply);
  const Json document = {{"durable_epoch", reply->durable_epoch}};
  co_return document;
}

ApiTask serve_list_snapshots(ApiCall& call) {
  const bool is_own = check_volume_project(call.volume, call.client.required_project).has_value();
  Result<Json> snapshots = co_await report_snapshots(
      call.client, call.volume, is_own && call.get_parameter("usage") == "true");
  FIRN_CO_RETURN_IF_ERROR(snapshots);
  for (Json& snapshot : *snapshots) {
    if (!is_own) {
      snapshot.erase("clone_count");
      snapshot.erase("agents");
    }
  }
  co_return snapshots;
}

uint64_t get_snapshot_request_id(const ApiCall& call) {
  const auto text = get_member<std::string>(call.body, "request_id");
  return text ? compute_checksum(as_byte_span(*text)) : call.client.runtime->generate_random();
}

ApiTask serve_create_snapshot_group(ApiCall& call) {
  std::vector<SnapshotGroupMember> members;
  const std::string name = call.body.at("name");
  for (const std::string& id_text : call.body.at("volume_ids").get<std::vector<std::string>>()) {
    const auto volume = co_await resolve_volume(call, id_text, /*accepts_shared=*/false);
    FIRN_CO_RETURN_IF_ERROR(volume);
    members.push_back({volume->name, volume->id, name});
  }
  const auto snapshots =
      co_await create_snapshot_group(call.client, members, get_snapshot_request_id(call));
  FIRN_CO_RETURN_IF_ERROR(snapshots);
  Json rows = Json::array();
  for (size_t index = 0; index < members.size(); ++index) {
    rows.push_back(describe_snapshot(members[index].volume_name, (*snapshots)[index]));
  }
  co_return rows;
}

ApiTask serve_create_snapshot(ApiCall& call) {
  const std::string name = call.body.at("name");
  const uint64_t request_id = get_snapshot_request_id(call);
  const auto snapshot = co_await create_snapshot(call.client, call.volume, name, request_id);
  FIRN_CO_RETURN_IF_ERROR(snapshot);
  co_return describe_snapshot(call.volume.name, *snapshot);
}

ApiTask serve_delete_snapshot(ApiCall& call) {
  const SnapshotChange change{SnapshotAction::Delete, call.snapshot.id, call.snapshot.name};
  const auto state = co_await change_snapshots(call.client, call.volume, change);
  FIRN_CO_RETURN_IF_ERROR(state);
  co_return describe_deletion({});
}

ApiTask serve_roll_back_volume(ApiCall& call) {
  const Result<AttachmentId> last_attachment_id = get_id_member(call.body, "last_attachment_id");
  FIRN_CO_RETURN_IF_ERROR(last_attachment_id);
  const SnapshotChange change{.action = SnapshotAction::Rollback,
                              .snapshot_id = call.snapshot.id,
                              .snapshot_name = call.snapshot.name,
                              .last_attachment_id = *last_attachment_id};
  const auto state = co_await change_snapshots(call.client, call.volume, change);
  FIRN_CO_RETURN_IF_ERROR(state);
  co_return describe_snapshot(call.volume.name, call.snapshot);
}

ApiTask serve_enable_mirror(ApiCall& call) {
  const std::vector<std::string> volume_ids = call.body.at("volume_ids");
  std::vector<VolumeRecord> volumes;
  for (const std::string& volume_id : volume_ids) {
    const auto volume = co_await resolve_volume(call, volume_id, /*accepts_shared=*/false);
    FIRN_CO_RETURN_IF_ERROR(volume);
    volumes.push_back(*volume);
  }
  const std::string site = call.body.at("site");
  const Duration interval = 1s * call.body.value("interval_seconds", kMirrorIntervalDefault / 1s);
  const Result<MirrorRecord> mirror = co_await enable_mirror(call.client, volumes, site, interval);
  FIRN_CO_RETURN_IF_ERROR(mirror);
  co_return co_await describe_mirror_status(call.client, *mirror);
}

ApiTask serve_get_mirror(ApiCall& call) {
  const Result<MirrorRecord> mirror = co_await get_volume_mirror(call.client, call.volume);
  FIRN_CO_RETURN_IF_ERROR(mirror);
  co_return co_await describe_mirror_status(call.client, *mirror);
}

ApiTask serve_mirror_command(ApiCall& call, MirrorCommand command) {
  call.is_error_final = true;
  Result<MirrorRecord> mirror = co_await get_volume_mirror(call.client, call.volume);
  FIRN_CO_RETURN_IF_ERROR(mirror);
  mirror->revision = call.body.at("revision");
  if (command == MirrorCommand::Disable) {
    const Result<void> removed = co_await remove_mirror(call.client, call.volume, *mirror);
    co_return describe_deletion(removed);
  }
  mirror = co_await change_mirror_role(call.client, *mirror, command);
  FIRN_CO_RETURN_IF_ERROR(mirror);
  co_return co_await describe_mirror_status(call.client, *mirror);
}

ApiTask serve_demote_mirror(ApiCall& call) {
  return serve_mirror_command(call, MirrorCommand::Demote);
}

ApiTask serve_promote_mirror(ApiCall& call) {
  const bool force = call.body.value("force", false);
  return serve_mirror_command(call, force ? MirrorCommand::ForcePromote : MirrorCommand::Promote);
}

ApiTask serve_disable_mirror(ApiCall& call) {
  return serve_mirror_command(call, MirrorCommand::Disable);
}

ApiTask serve_operation(const std::string& operation_id, ApiCall& call) {
  static const std::map<std::string, ApiTask (*)(ApiCall&)> handlers = {
      {"getHealth", serve_get_health},
      {"listProjects", serve_list_projects},
      {"getProject", serve_get_project},
      {"putProject", serve_put_project},
      {"deleteProject", serve_delete_project},
      {"listImages", serve_list_images},
      {"listVolumes", serve_list_volumes},
      {"createVolume", serve_create_volume},
      {"getVolume", serve_get_volume},
      {"updateVolume", serve_update_volume},
      {"resizeVolume", serve_resize_volume},
      {"renameVolume", serve_rename_volume},
      {"flattenVolume", serve_flatten_volume},
      {"deleteVolume", serve_delete_volume},
      {"attachVolume", serve_attach_volume},
      {"detachVolume", serve_detach_volume},
      {"syncVolume", serve_sync_volume},
      {"listSnapshots", serve_list_snapshots},
      {"createSnapshot", serve_create_snapshot},
      {"createSnapshotGroup", serve_create_snapshot_group},
      {"deleteSnapshot", serve_delete_snapshot},
      {"rollBackVolume", serve_roll_back_volume},
      {"enableMirror", serve_enable_mirror},
      {"getMirror", serve_get_mirror},
      {"demoteMirror", serve_demote_mirror},
      {"promoteMirror", serve_promote_mirror},
      {"disableMirror", serve_disable_mirror},
  };
  return handlers.at(operation_id)(call);
}

ApiTask resolve_and_serve(ApiCall& call, const ApiRequest& request) {
  const std::string volume_id = call.get_parameter("volume_id");
  const bool accepts_shared = request.scope == "shared";
  if (call.parameters.contains("volume_id")) {
    const auto volume = co_await resolve_volume(call, volume_id, accepts_shared);
    FIRN_CO_RETURN_IF_ERROR(volume);
    call.volume = *volume;
  }
  if (call.parameters.contains("snapshot_id")) {
    const std::string id_text = call.get_parameter("snapshot_id");
    const auto snapshot = co_await resolve_snapshot(call.client, call.volume, id_text);
    FIRN_CO_RETURN_IF_ERROR(snapshot);
    call.snapshot = *snapshot;
  }
  if (call.parameters.contains("attachment_id")) {
    const Result<AttachmentId> attachment_id = parse_id(call.get_parameter("attachment_id"));
    FIRN_CO_RETURN_IF_ERROR(attachment_id);
    call.attachment_id = *attachment_id;
  }
  const Result<Json> document = co_await serve_operation(request.operation_id, call);
  // A report may show the volume after its move to another project.
  if (document && call.client.required_project &&
      (request.operation_id == "getVolume" || request.operation_id == "listSnapshots")) {
    const auto volume = co_await resolve_volume(call, volume_id, accepts_shared);
    FIRN_CO_RETURN_IF_ERROR(volume);
  }
  co_return document;
}

}  // namespace

Task<Result<Json>> run_api_operation(ClusterClient& client, VolumeIndex& index,
                                     ProjectTokenCheck& token_check, ApiToken token,
                                     ApiRequest request) {
  if (request.scope == "cluster") {
    FIRN_CO_RETURN_IF_ERROR(check_project_access(token, ""));
  }
  if (!token.project.empty()) {
    const Result<void> valid = co_await token_check.check_token(client, token);
    FIRN_CO_RETURN_IF_ERROR(valid);
    client.required_project = ProjectIdentity{token.project, token.project_id};
  }
  // The request has the volume's id, but the operations use its name, and fail after a rename.
  for (int attempt_index = 0; attempt_index < kAttemptCountMax; ++attempt_index) {
    ApiCall call{client, index, token, request.parameters, request.body};
    const Result<Json> document = co_await resolve_and_serve(call, request);
    if (call.volume.id == 0 || call.is_error_final ||
        !(has_error_code(document, ErrorCode::NotFound) ||
          has_error_code(document, ErrorCode::Conflict))) {
      co_return document;
    }
    const auto current = co_await index.find_volume(client, call.volume.id);
    FIRN_CO_RETURN_IF_ERROR(current);
    if (!*current || (*current)->settings_version == call.volume.settings_version) {
      co_return document;
    }
  }
  co_return make_error(ErrorCode::Unavailable,
                       "other requests keep changing the volume; try again");
}

}  // namespace firn
