#include "controller/link_probe.h"

#include <algorithm>
#include <cerrno>
#include <system_error>

#include "client/probe_timeout.h"
#include "metadata/record_store.h"
#include "rpc/reachability_messages.h"
#include "runtime/concurrency.h"

namespace firn {
namespace {

using Role = VolumeUser::Role;

std::vector<VolumeUser> list_direct_users(const VolumeReport& volume) {
  const VolumeRecord& record = volume.record;
  std::vector<VolumeUser> users;
  if (record.is_attached() && !record.attachment->stopped_epoch) {
    users.push_back({record.attachment->agent_name, Role::Owner, &volume});
  }
  if (record.incoming) {
    users.push_back({record.incoming->agent_name, Role::Destination, &volume});
  }
  for (const SnapshotAttachmentRecord& attachment : record.snapshot_attachments) {
    users.push_back({attachment.agent_name, Role::SnapshotReader, &volume});
  }
  return users;
}

Task<> query_pending_comparisons(RpcClient& rpc, Duration probe_timeout, DiskReport& disk) {
  const ListPendingComparisonsRequest request{disk.record.id};
  const auto reply =
      co_await send_probe(rpc.get_runtime(), rpc, disk.record.address, request, probe_timeout);
  disk.pending_comparisons.clear();
  if (reply) {
    for (const PendingComparison& comparison : reply->comparisons) {
      disk.pending_comparisons[comparison.column_id].push_back(comparison.peer_id);
    }
  } else if (reply.error().code != ErrorCode::UnsupportedVersion) {
    disk.status.reset();
  }
}

Task<> query_agent_links(RpcClient& rpc, Duration probe_timeout, std::string address,
                         std::set<DiskId> disk_ids, AgentLinks& links) {
  const ProbeDiskLinksRequest request{{disk_ids.begin(), disk_ids.end()}};
  const auto reply = co_await send_probe(rpc.get_runtime(), rpc, std::move(address), request,
                                         probe_timeout + ProbeDiskLinksRequest::kTimeout);
  if (reply) {
    links.probed_disk_ids.merge(disk_ids);
    links.unreachable_disk_ids.insert(reply->unreachable_disk_ids.begin(),
                                      reply->unreachable_disk_ids.end());
  } else {
    links.error = reply.error();
  }
}

// Returns the responding members that the agents have not probed yet, by agent and by the address
// of the thread that has the volume's connections.
std::map<std::pair<std::string, std::string>, std::set<DiskId>> list_unprobed_links(
    ClusterHealth& cluster, const std::vector<AgentRecord>& agents) {
  std::set<DiskId> responding_ids;
  for (const DiskReport& disk : cluster.disks) {
    if (disk.status) {
      responding_ids.insert(disk.record.id);
    }
  }
  std::map<std::pair<std::string, std::string>, std::set<DiskId>> disk_ids;
  auto users = list_volume_users(cluster);
  for (const VolumeReport& volume : cluster.volumes) {
    for (const VolumeUser& user : users[volume.record.id]) {
      AgentLinks& links = cluster.agent_links[user.agent_name];
      const auto agent = std::ranges::find(agents, user.agent_name, &AgentRecord::name);
      if (agent == agents.end() || agent->shard_addresses.empty()) {
        links.error = make_error(ErrorCode::NotFound, "the agent is not registered").error();
      }
      // Another request would only repeat the timeout.
      if (links.error || (user.role == Role::Owner && !user.volume->status_error.empty())) {
        continue;
      }
      const std::vector<std::string>& addresses = agent->shard_addresses;
      std::set<DiskId>& unprobed_ids = disk_ids[{
          agent->name, addresses[get_shard_index(user.volume->record.name, addresses.size())]}];
      for (const ColumnMembership& column : volume.record.columns) {
        for (const ColumnMember& member : column.members) {
          if (responding_ids.contains(member.disk_id) &&
              !links.probed_disk_ids.contains(member.disk_id)) {
            unprobed_ids.insert(member.disk_id);
          }
        }
      }
    }
  }
  std::erase_if(disk_ids, [](const auto& entry) { return entry.second.empty(); });
  return disk_ids;
}

Task<Result<void>> probe_agent_links(MetadataStore& metadata, RpcClient& rpc,
                                     Duration probe_timeout, ClusterHealth& cluster) {
  const auto agents = co_await list_records<AgentRecord>(metadata);
  FIRN_CO_RETURN_IF_ERROR(agents);
  TaskScope probes;
  for (auto& [thread, disk_ids] : list_unprobed_links(cluster, *agents)) {
    probes.spawn(query_agent_links(rpc, probe_timeout, thread.second, std::move(disk_ids),
                                   cluster.agent_links[thread.first]));
  }
  co_await probes.join();
  co_return {};
}

Task<> query_all_comparisons(RpcClient& rpc, Duration probe_timeout, ClusterHealth& cluster) {
  TaskScope probes;
  for (DiskReport& disk : cluster.disks) {
    if (disk.status) {
      probes.spawn(query_pending_comparisons(rpc, probe_timeout, disk));
    }
  }
  co_await probes.join();
}

// Keeps the status of each attachment that still exists.
Task<Result<void>> reload_volume_records(MetadataStore& metadata, ClusterHealth& cluster) {
  auto records = co_await list_records<VolumeRecord>(metadata);
  FIRN_CO_RETURN_IF_ERROR(records);
  std::map<AttachmentId, VolumeReport> attached_volumes;
  for (VolumeReport& volume : std::exchange(cluster.volumes, {})) {
    if (volume.record.is_attached()) {
      attached_volumes.emplace(volume.record.attachment->id, std::move(volume));
    }
  }
  for (VolumeRecord& record : *records) {
    VolumeReport& volume = cluster.volumes.emplace_back();
    if (record.is_attached()) {
      volume = std::move(attached_volumes[record.attachment->id]);
    }
    volume.record = std::move(record);
  }
  co_return {};
}

}  // namespace

std::map<VolumeId, std::vector<VolumeUser>> list_volume_users(const ClusterHealth& cluster) {
  std::map<VolumeId, VolumeId> parent_ids;
  for (const VolumeReport& volume : cluster.volumes) {
    if (volume.record.origin) {
      parent_ids[volume.record.id] = volume.record.origin->volume_id;
    }
  }
  std::map<VolumeId, std::vector<VolumeUser>> users;
  for (const VolumeReport& volume : cluster.volumes) {
    std::set<VolumeId> volume_ids;
    for (VolumeId volume_id = volume.record.id;
         volume_ids.insert(volume_id).second && parent_ids.contains(volume_id);) {
      volume_id = parent_ids.at(volume_id);
    }
    for (const VolumeUser& user : list_direct_users(volume)) {
      for (const VolumeId volume_id : volume_ids) {
        users[volume_id].push_back(user);
      }
    }
  }
  return users;
}

LinkState get_link_state(const ClusterHealth& cluster, const VolumeUser& user, DiskId disk_id) {
  const auto entry = cluster.agent_links.find(user.agent_name);
  if (entry == cluster.agent_links.end()) {
    return LinkState::Unknown;
  }
  const AgentLinks& links = entry->second;
  if (links.probed_disk_ids.contains(disk_id)) {
    return links.unreachable_disk_ids.contains(disk_id) ? LinkState::Broken : LinkState::Working;
  }
  if (!links.error || user.role == Role::Destination) {
    return LinkState::Unknown;
  }
  // An agent of an earlier release reports only what the volume's recent requests have shown.
  const bool is_earlier_release = links.error->code == ErrorCode::UnsupportedVersion;
  if (user.role == Role::SnapshotReader) {
    // No record shows that its agent has stopped.
    const bool has_stopped =
        links.error->message.contains(std::generic_category().message(ECONNREFUSED));
    return is_earlier_release || has_stopped ? LinkState::Working : LinkState::Unknown;
  }
  if (!is_earlier_release || !user.volume->status) {
    return LinkState::Unknown;
  }
  return std::ranges::binary_search(user.volume->status->unreachable_disk_ids, disk_id)
             ? LinkState::Broken
             : LinkState::Working;
}

Task<Result<void>> probe_links(MetadataStore& metadata, RpcClient& rpc, Duration probe_timeout,
                               ClusterHealth& cluster) {
  FIRN_CO_RETURN_IF_ERROR(co_await probe_agent_links(metadata, rpc, probe_timeout, cluster));
  co_await query_all_comparisons(rpc, probe_timeout, cluster);
  evaluate_health(cluster);
  co_return {};
}

Task<Result<void>> probe_links_of_current_records(MetadataStore& metadata, RpcClient& rpc,
                                                  Duration probe_timeout, ClusterHealth& cluster) {
  FIRN_CO_RETURN_IF_ERROR(co_await probe_agent_links(metadata, rpc, probe_timeout, cluster));
  FIRN_CO_RETURN_IF_ERROR(co_await reload_volume_records(metadata, cluster));
  co_return co_await probe_links(metadata, rpc, probe_timeout, cluster);
}

}  // namespace firn
