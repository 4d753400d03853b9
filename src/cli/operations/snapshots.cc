#include "cli/operations/snapshots.h"

#include <algorithm>
#include <chrono>

#include "base/text.h"

namespace firn {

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

Task<Result<SnapshotInfo>> create_snapshot(ClusterClient& client, SnapshotName name) {
  const auto volume = co_await get_volume(*client.metadata, name.volume_name);
  FIRN_CO_RETURN_IF_ERROR(volume);
  const SnapshotChange change{
      .action = SnapshotAction::Create,
      .snapshot_name = name.snapshot_name,
      .request_id = client.runtime->generate_random(),
      .created_unix_seconds = static_cast<uint64_t>(
          std::chrono::system_clock::to_time_t(std::chrono::system_clock::now()))};
  const auto state = co_await change_snapshots(client, *volume, change);
  FIRN_CO_RETURN_IF_ERROR(state);
  co_return state->snapshot.value_or(SnapshotInfo{});
}

}  // namespace firn
