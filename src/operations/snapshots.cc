#include "operations/snapshots.h"

#include <absl/time/time.h>

#include <algorithm>

#include "base/text.h"
#include "controller/snapshot_metadata.h"
#include "metadata/mirror_records.h"
#include "metadata/volume_identity.h"
#include "operations/attachment.h"
#include "operations/daemon_query.h"
#include "operations/volume_label.h"

namespace firn {
namespace {

uint64_t get_unix_seconds(const ClusterClient& client) {
  return client.runtime->get_unix_time() / 1s;
}

// An attempt may have replaced the content before an attach made its repetition fail.
Task<Error> explain_failed_rollback(ClusterClient& client, VolumeRecord volume,
                                    SnapshotChange change, Error error) {
  const AttachmentId rollback_id = get_rollback_id(change);
  if (is_transient(error) || volume.find_saved_epoch(rollback_id)) {
    co_return error;
  }
  const auto current = co_await get_volume_by_id(*client.metadata, volume.name, volume.id);
  if (has_error_code(current, ErrorCode::NotFound) ||
      (current && !current->find_saved_epoch(rollback_id)) ||
      (error.code != ErrorCode::Conflict && error.code != ErrorCode::NotFound)) {
    co_return error;
  }
  co_return Error{ErrorCode::Unavailable,
                  fmt::format("the rollback was interrupted, and may or may not have replaced the "
                              "content: {}",
                              error.message)};
}

// Lets a rebuild of the metadata find what the saved `action` has changed in the record.
Task<Result<void>> store_changed_label(ClusterClient& client, VolumeRecord volume,
                                       SnapshotAction action, bool has_ancestors) {
  if (action == SnapshotAction::Rollback) {
    const Result<void> stored = co_await store_volume_label(client, volume);
    if (!stored) {
      co_return make_error(ErrorCode::Unavailable, "the rollback has replaced the content; {}",
                           stored.error().message);
    }
  } else if (action == SnapshotAction::Delete || action == SnapshotAction::Flatten ||
             (volume.origin && !has_ancestors)) {
    co_return co_await publish_volume_label(client, volume.name);
  }
  co_return Result<void>();
}

Task<Result<ListSnapshotsRequest::Reply>> list_all_snapshots(ClusterClient& client,
                                                             std::string volume_name,
                                                             bool measure_usage) {
  const auto volume = co_await get_volume(*client.metadata, volume_name);
  FIRN_CO_RETURN_IF_ERROR(volume);
  const auto agents = co_await list_records<AgentRecord>(*client.metadata);
  FIRN_CO_RETURN_IF_ERROR(agents);
  if (agents->empty()) {
    co_return make_error(ErrorCode::Unavailable, "no agent is registered; start `firn agent`");
  }
  const auto local =
      std::ranges::find(*agents, get_local_agent_name(client.config), &AgentRecord::name);
  const std::string first_name = (local != agents->end() ? *local : agents->front()).name;
  const ListSnapshotsRequest request{volume_name, measure_usage};
  auto reply = co_await call_agent(client, first_name, volume_name, request);
  if (reply || !is_transient(reply.error())) {
    co_return reply;
  }
  auto others = co_await query_daemons(client, "agent");
  FIRN_CO_RETURN_IF_ERROR(others);
  std::erase_if(*others, [&](const QueriedDaemon& agent) {
    return !agent.version || agent.name == first_name;
  });
  // The disks may be what does not respond, and then every agent fails in the same way.
  constexpr size_t kRetryCountMax = 2;
  for (size_t index = 0; index < std::min(others->size(), kRetryCountMax); ++index) {
    reply = co_await call_agent(client, (*others)[index].name, volume_name, request);
    if (reply || !is_transient(reply.error())) {
      break;
    }
  }
  co_return reply;
}

}  // namespace

Result<SnapshotName> parse_snapshot_name(std::string_view text) {
  const size_t separator = text.find('@');
  if (separator == std::string_view::npos) {
    return make_error(ErrorCode::InvalidArgument, "invalid snapshot {}: write it as VOLUME@NAME",
                      quote_text(text));
  }
  SnapshotName name{std::string(text.substr(0, separator)),
                    std::string(text.substr(separator + 1))};
  FIRN_RETURN_IF_ERROR(validate_name("volume", name.volume_name));
  FIRN_RETURN_IF_ERROR(validate_name("snapshot", name.snapshot_name));
  return name;
}

Task<Result<SnapshotState>> change_snapshots(ClusterClient& client, VolumeRecord volume,
                                             SnapshotChange change) {
  change.required_project = client.required_project;
  const ChangeSnapshotsRequest request{volume.name, volume.id, change};
  Result<SnapshotState> state = co_await call_controller(client, request);
  if (!state && change.action == SnapshotAction::Rollback) {
    state.error() = co_await explain_failed_rollback(client, volume, change, state.error());
  }
  FIRN_CO_RETURN_IF_ERROR(state);
  const Result<void> labeled =
      co_await store_changed_label(client, volume, change.action, state->has_ancestors);
  FIRN_CO_RETURN_IF_ERROR(labeled);
  co_return state;
}

Task<Result<ListSnapshotsRequest::Reply>> list_snapshots(ClusterClient& client,
                                                         std::string volume_name,
                                                         bool measure_usage) {
  const auto all = co_await list_all_snapshots(client, volume_name, measure_usage);
  FIRN_CO_RETURN_IF_ERROR(all);
  ListSnapshotsRequest::Reply visible;
  uint64_t hidden_bytes = 0;  // Counted for the next snapshot, which may hold them too.
  for (size_t index = 0; index < all->snapshots.size(); ++index) {
    if (is_mirror_snapshot_name(all->snapshots[index].name)) {
      hidden_bytes += index < all->usages.size() ? all->usages[index].used_bytes : 0;
      continue;
    }
    visible.snapshots.push_back(all->snapshots[index]);
    if (index < all->usages.size()) {
      SnapshotUsage& usage = visible.usages.emplace_back(all->usages[index]);
      usage.used_bytes =
          std::min(usage.used_bytes + std::exchange(hidden_bytes, 0), usage.referenced_bytes);
    }
  }
  co_return visible;
}

Task<Result<SnapshotInfo>> find_snapshot(ClusterClient& client, SnapshotName name) {
  const auto list = co_await list_snapshots(client, name.volume_name);
  FIRN_CO_RETURN_IF_ERROR(list);
  const auto snapshot = std::ranges::find(list->snapshots, name.snapshot_name, &SnapshotInfo::name);
  if (snapshot == list->snapshots.end()) {
    co_return make_missing_snapshot_error(name.volume_name, name.snapshot_name);
  }
  co_return *snapshot;
}

Task<Result<SnapshotInfo>> create_snapshot(ClusterClient& client, VolumeRecord volume,
                                           std::string snapshot_name, uint64_t request_id) {
  // The controller also accepts the names of mirror snapshots.
  FIRN_CO_RETURN_IF_ERROR(validate_name("snapshot", snapshot_name));
  const SnapshotChange change{.action = SnapshotAction::Create,
                              .snapshot_name = snapshot_name,
                              .request_id = request_id,
                              .created_unix_seconds = get_unix_seconds(client)};
  const auto state = co_await change_snapshots(client, volume, change);
  FIRN_CO_RETURN_IF_ERROR(state);
  co_return state->snapshot.value_or(SnapshotInfo{});
}

Task<Result<std::vector<SnapshotInfo>>> create_snapshot_group(
    ClusterClient& client, std::vector<SnapshotGroupMember> members, uint64_t request_id) {
  for (const SnapshotGroupMember& member : members) {
    FIRN_CO_RETURN_IF_ERROR(validate_name("snapshot", member.snapshot_name));
  }
  const CreateSnapshotGroupRequest request{std::move(members), request_id, get_unix_seconds(client),
                                           client.required_project};
  const auto reply = co_await call_controller(client, request);
  FIRN_CO_RETURN_IF_ERROR(reply);
  if (reply->snapshots.size() != request.members.size()) {
    co_return make_error(ErrorCode::Corrupt,
                         "the controller has returned {} snapshots for {} volumes",
                         reply->snapshots.size(), request.members.size());
  }
  co_return reply->snapshots;
}

std::string format_creation_time(const SnapshotInfo& snapshot) {
  return absl::FormatTime(
      "%Y-%m-%dT%H:%M:%SZ",
      absl::FromUnixSeconds(static_cast<int64_t>(snapshot.created_unix_seconds)),
      absl::UTCTimeZone());
}

Json describe_snapshot(const std::string& volume_name, const SnapshotInfo& snapshot) {
  return {{"name", snapshot.name},
          {"volume", volume_name},
          {"id", format_id(snapshot.id)},
          {"size_bytes", snapshot.size_bytes},
          {"created", format_creation_time(snapshot)},
          {"clone_count", snapshot.clone_count}};
}

Task<Result<Json>> report_snapshots(ClusterClient& client, VolumeRecord volume,
                                    bool measure_usage) {
  const auto list = co_await list_snapshots(client, volume.name, measure_usage);
  FIRN_CO_RETURN_IF_ERROR(list);
  const Result<void> exists = co_await check_volume_exists(*client.metadata, volume);
  FIRN_CO_RETURN_IF_ERROR(exists);
  Json rows = Json::array();
  for (size_t index = 0; index < list->snapshots.size(); ++index) {
    Json row = describe_snapshot(volume.name, list->snapshots[index]);
    const bool has_usage = index < list->usages.size();
    row["used_bytes"] = has_usage ? Json(list->usages[index].used_bytes) : Json();
    row["referenced_bytes"] = has_usage ? Json(list->usages[index].referenced_bytes) : Json();
    row["agents"] = Json::array();
    for (const SnapshotAttachmentRecord& attachment : volume.snapshot_attachments) {
      if (attachment.snapshot_id == list->snapshots[index].id) {
        row["agents"].push_back(attachment.agent_name);
      }
    }
    rows.push_back(std::move(row));
  }
  co_return rows;
}

}  // namespace firn
