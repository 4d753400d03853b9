// Collects the reports. health_evaluation.cc derives the problems from them.
#include "controller/cluster_health.h"

#include <algorithm>
#include <map>

#include "controller/metadata_rebuild.h"
#include "metadata/record_store.h"
#include "runtime/concurrency.h"

namespace firn {
namespace {

struct Prober {
  template <typename Request>
  Task<Result<typename Request::Reply>> call_address(std::string address, Request request) {
    return run_with_timeout(clock, timeout, rpc.call(std::move(address), std::move(request)));
  }

  Task<> probe_disk(DiskReport& disk, std::set<ColumnId> active_columns) {
    const ProbeDiskRequest request{disk.record.id};
    Result<DiskStatus> status = co_await call_address(disk.record.address, request);
    if (!status) {
      co_return;
    }
    disk.status = std::move(*status);
    if (disk.status->column_count >= active_columns.size()) {
      co_return;
    }
    const ListColumnsRequest listing_request{disk.record.id};
    const auto listing = co_await call_address(disk.record.address, listing_request);
    if (listing) {
      for (const ColumnSummary& column : listing->columns) {
        active_columns.erase(column.column_id);
      }
      disk.missing_columns = std::move(active_columns);
    }
  }

  Task<> probe_attachment(VolumeReport& volume, const std::vector<AgentRecord>& agents) {
    const auto agent =
        std::ranges::find(agents, volume.record.attachment->agent_name, &AgentRecord::name);
    if (agent == agents.end() || agent->shard_addresses.empty()) {
      volume.status_error = "the agent is not registered";
      co_return;
    }
    const GetVolumeStatusRequest request{volume.record.name};
    const size_t shard_index = get_shard_index(request.name, agent->shard_addresses.size());
    Result<VolumeStatus> status =
        co_await call_address(agent->shard_addresses[shard_index], request);
    if (status) {
      volume.status = std::move(*status);
    } else {
      volume.status_error = status.error().message;
    }
  }

  Task<> probe_controller(ControllerRecord leader, ClusterHealth& cluster) {
    const GetControllerProgressRequest request;
    const Result<ControllerProgress> reply = co_await call_address(leader.address, request);
    if (reply) {
      cluster.controller_name = leader.name;
      cluster.progress = *reply;
    }
  }

  Clock& clock;
  RpcClient& rpc;
  Duration timeout;
};

std::map<DiskId, std::set<ColumnId>> list_active_columns(const std::vector<VolumeRecord>& volumes) {
  std::map<DiskId, std::set<ColumnId>> columns;
  for (const VolumeRecord& volume : volumes) {
    for (uint32_t index = 0; index < volume.columns.size(); ++index) {
      for (const ColumnMember& member : volume.columns[index].members) {
        if (volume.lifecycle == VolumeLifecycle::Ready && member.state == MemberState::Active) {
          columns[member.disk_id].insert({volume.id, index});
        }
      }
    }
  }
  return columns;
}

}  // namespace

Task<Result<ClusterHealth>> get_cluster_health(Clock& clock, MetadataStore& metadata,
                                               RpcClient& rpc, Duration probe_timeout) {
  // Volumes first: the disks and agents that they name have registered before.
  auto volumes = co_await list_records<VolumeRecord>(metadata);
  FIRN_CO_RETURN_IF_ERROR(volumes);
  auto disks = co_await list_records<DiskRecord>(metadata);
  FIRN_CO_RETURN_IF_ERROR(disks);
  const auto agents = co_await list_records<AgentRecord>(metadata);
  FIRN_CO_RETURN_IF_ERROR(agents);
  const std::string leader_name(ControllerRecord::kLeaderName);
  const auto leader = co_await find_record<ControllerRecord>(metadata, leader_name);
  FIRN_CO_RETURN_IF_ERROR(leader);
  const Result<bool> is_rebuilding = co_await is_rebuild_incomplete(metadata);
  FIRN_CO_RETURN_IF_ERROR(is_rebuilding);

  std::map<DiskId, std::set<ColumnId>> active_columns = list_active_columns(*volumes);
  ClusterHealth cluster{.is_rebuild_incomplete = *is_rebuilding};
  for (DiskRecord& disk : *disks) {
    cluster.disks.emplace_back().record = std::move(disk);
  }
  for (VolumeRecord& volume : *volumes) {
    cluster.volumes.emplace_back().record = std::move(volume);
  }
  Prober prober{clock, rpc, probe_timeout};
  TaskScope probes;
  for (DiskReport& disk : cluster.disks) {
    if (disk.record.state != DiskState::Lost) {
      probes.spawn(prober.probe_disk(disk, std::move(active_columns[disk.record.id])));
    }
  }
  for (VolumeReport& volume : cluster.volumes) {
    if (volume.record.is_attached()) {
      probes.spawn(prober.probe_attachment(volume, *agents));
    }
  }
  if (*leader) {
    probes.spawn(prober.probe_controller(**leader, cluster));
  }
  co_await probes.join();
  evaluate_health(cluster);
  co_return cluster;
}

}  // namespace firn
