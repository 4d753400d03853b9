#include "cli/operations/snapshots.h"

#include <absl/time/time.h>

#include <algorithm>
#include <chrono>

#include "base/text.h"
#include "cli/operations/attachment.h"
#include "cli/operations/projects.h"
#include "metadata/volume_identity.h"

namespace firn {
namespace {

// A snapshot adds the live data that no other snapshot holds, which is at most all of it.
Task<Result<void>> check_snapshot_quota(ClusterClient& client, VolumeRecord volume) {
  const auto project = co_await find_record<ProjectRecord>(*client.metadata, volume.project);
  FIRN_CO_RETURN_IF_ERROR(project);
  if (!*project) {
    co_return Result<void>();
  }
  uint64_t live_bytes = volume.live_bytes;
  if (const auto location = co_await locate_volume(client, volume.name);
      location && !location->address.empty()) {
    const auto status = co_await get_volume_status(client, location->address, volume.name);
    live_bytes = status ? status->live_bytes : live_bytes;
  }
  co_return co_await check_quota(client, **project, live_bytes);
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
  return call_controller(client, ChangeSnapshotsRequest{volume.name, volume.id, std::move(change)});
}

Task<Result<ListSnapshotsRequest::Reply>> list_snapshots(ClusterClient& client,
                                                         std::string volume_name,
                                                         bool measure_usage) {
  const auto volume = co_await get_volume(*client.metadata, volume_name);
  FIRN_CO_RETURN_IF_ERROR(volume);
  const auto agents = co_await list_records<AgentRecord>(*client.metadata);
  FIRN_CO_RETURN_IF_ERROR(agents);
  std::vector<AgentRecord> candidates = *agents;
  const std::string local_name = get_local_agent_name(client.config);
  std::ranges::partition(candidates,
                         [&](const AgentRecord& agent) { return agent.name == local_name; });
  // The disks may be what does not respond, and then every agent fails in the same way.
  constexpr size_t kAttemptCountMax = 3;
  candidates.resize(std::min(candidates.size(), kAttemptCountMax));
  const ListSnapshotsRequest request{volume_name, measure_usage};
  Result<ListSnapshotsRequest::Reply> reply =
      make_error(ErrorCode::Unavailable, "no agent is registered; start `firn agent`");
  for (const AgentRecord& agent : candidates) {
    reply = co_await call_agent(client, agent.name, volume_name, request);
    if (reply || !is_transient(reply.error())) {
      break;
    }
  }
  co_return reply;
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
  if (!volume.project.empty()) {
    if (const Result<void> allowed = co_await check_snapshot_quota(client, volume); !allowed) {
      // A repeated request adds nothing.
      const SnapshotName name{volume.name, snapshot_name};
      if (const auto existing = co_await find_snapshot(client, name); !existing) {
        co_return forward_error(allowed);
      }
    }
  }
  const SnapshotChange change{
      .action = SnapshotAction::Create,
      .snapshot_name = snapshot_name,
      .request_id = request_id,
      .created_unix_seconds = static_cast<uint64_t>(
          std::chrono::system_clock::to_time_t(std::chrono::system_clock::now()))};
  const auto state = co_await change_snapshots(client, volume, change);
  FIRN_CO_RETURN_IF_ERROR(state);
  co_return state->snapshot.value_or(SnapshotInfo{});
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
