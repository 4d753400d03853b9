// Collects the reports. health_evaluation.cc derives the problems from them.
#include "controller/cluster_health.h"

#include <algorithm>
#include <unordered_map>

#include "client/probe_timeout.h"
#include "metadata/rebuild_state.h"
#include "metadata/record_store.h"
#include "runtime/concurrency.h"

namespace firn {
namespace {

using ActiveColumns = std::unordered_map<DiskId, std::vector<ColumnId>>;

ActiveColumns list_active_columns(const std::vector<VolumeReport>& volumes) {
  ActiveColumns columns;
  for (const VolumeReport& report : volumes) {
    const VolumeRecord& volume = report.record;
    for (uint32_t index = 0; index < volume.columns.size(); ++index) {
      for (const ColumnMember& member : volume.columns[index].members) {
        if (volume.lifecycle == VolumeLifecycle::Ready && member.state == MemberState::Active) {
          columns[member.disk_id].push_back({volume.id, index});
        }
      }
    }
  }
  return columns;
}

bool has_all_disks(const std::vector<DiskReport>& disks, const ActiveColumns& columns) {
  return std::ssize(columns) == std::ranges::count_if(disks, [&](const DiskReport& disk) {
           return columns.contains(disk.record.id);
         });
}

// An old image can have as many columns as expected, but others.
bool may_lack_columns(const DiskStatus& status, const std::vector<ColumnId>& columns) {
  uint64_t digest = 0;
  for (const ColumnId column_id : columns) {
    digest += hash_column_id(column_id);
  }
  return status.column_count < columns.size() || status.column_digest.value_or(digest) != digest;
}

// The disks drop the columns of a volume that is deleted after its record was read.
Task<Result<void>> remove_deleted_volumes(MetadataStore& metadata, ClusterHealth& cluster) {
  std::set<VolumeId> volume_ids;
  for (const DiskReport& disk : cluster.disks) {
    for (const ColumnId column_id : disk.missing_columns) {
      volume_ids.insert(column_id.volume_id);
    }
  }
  if (volume_ids.empty()) {
    co_return {};
  }
  const auto listing = co_await list_readable_records<VolumeRecord>(metadata);
  FIRN_CO_RETURN_IF_ERROR(listing);
  for (const VolumeRecord& volume : listing->records) {
    if (volume.lifecycle != VolumeLifecycle::Deleting) {
      volume_ids.erase(volume.id);
    }
  }
  std::erase_if(cluster.volumes,
                [&](const VolumeReport& volume) { return volume_ids.contains(volume.record.id); });
  co_return {};
}

struct Prober {
  // Waits only briefly for a daemon that the controller has already waited for in vain.
  template <typename Request>
  Task<Result<typename Request::Reply>> call_address(std::string address, Request request,
                                                     std::function<bool()> is_silent = nullptr) {
    return send_probe(clock, rpc, std::move(address), std::move(request), timeout,
                      std::move(is_silent));
  }

  Task<> probe_disk(DiskReport& disk) {
    const ProbeDiskRequest request{disk.record.id, lists_columns};
    const std::function<bool()> is_silent = [&] {
      return disk.record.state == DiskState::Missing ||
             std::ranges::binary_search(progress.silent_disk_ids, disk.record.id);
    };
    Result<DiskStatus> status = co_await call_address(disk.record.address, request, is_silent);
    disk.is_stalled = has_error_code(status, ErrorCode::Io);
    if (status) {
      disk.status = std::move(*status);
    }
  }

  Task<> list_columns(DiskReport& disk, std::vector<ColumnId> active_columns) {
    const ListColumnsRequest request{disk.record.id};
    const auto listing = co_await call_address(disk.record.address, request);
    if (listing) {
      disk.missing_columns.insert(active_columns.begin(), active_columns.end());
      for (const ColumnSummary& column : listing->columns) {
        disk.missing_columns.erase(column.column_id);
        if (column.catching_up) {
          disk.catching_up_columns.insert(column.column_id);
        }
        if (column.is_proven) {
          disk.proven_columns.insert(column.column_id);
        }
        if (column.lacks_blocks) {
          disk.incomplete_columns.insert(column.column_id);
        }
      }
    }
  }

  Task<> probe_attachment(VolumeReport& volume) {
    const auto agent =
        std::ranges::find(agents, volume.record.attachment->agent_name, &AgentRecord::name);
    if (agent == agents.end() || agent->shard_addresses.empty()) {
      volume.status_error = "the agent is not registered";
      co_return;
    }
    const GetVolumeStatusRequest request{volume.record.name};
    const size_t shard_index = get_shard_index(request.name, agent->shard_addresses.size());
    const std::function<bool()> is_silent = [&] {
      return std::ranges::binary_search(progress.silent_agent_names, agent->name);
    };
    Result<VolumeStatus> status =
        co_await call_address(agent->shard_addresses[shard_index], request, is_silent);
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
      cluster.progress = progress = *reply;
    }
  }

  Task<Result<void>> start_controller_probe(ClusterHealth& cluster) {
    const std::string leader_name(ControllerRecord::kLeaderName);
    const auto leader = co_await find_record<ControllerRecord>(metadata, leader_name);
    FIRN_CO_RETURN_IF_ERROR(leader);
    if (*leader) {
      probes.spawn(probe_controller(**leader, cluster));
    }
    co_return {};
  }

  Task<Result<void>> list_volumes(ClusterHealth& cluster) {
    auto listing = co_await list_readable_records<VolumeRecord>(metadata);
    FIRN_CO_RETURN_IF_ERROR(listing);
    cluster.unreadable_volumes = std::move(listing->decoding_errors);
    auto agent_records = co_await list_records<AgentRecord>(metadata);
    FIRN_CO_RETURN_IF_ERROR(agent_records);
    agents = std::move(*agent_records);
    for (VolumeRecord& record : listing->records) {
      if (!filter || filter(record)) {
        cluster.volumes.emplace_back().record = std::move(record);
      }
    }
    co_return {};
  }

  void start_volume_probes(ClusterHealth& cluster) {
    for (VolumeReport& volume : cluster.volumes) {
      if (volume.record.is_attached()) {
        probes.spawn(probe_attachment(volume));
      }
    }
  }

  Task<Result<void>> list_disks(std::vector<DiskReport>& disks) {
    auto records = co_await list_records<DiskRecord>(metadata);
    FIRN_CO_RETURN_IF_ERROR(records);
    for (DiskRecord& record : *records) {
      disks.emplace_back().record = std::move(record);
    }
    co_return {};
  }

  void start_disk_probes(std::vector<DiskReport>& disks) {
    for (DiskReport& disk : disks) {
      if (disk.record.state != DiskState::Lost) {
        probes.spawn(probe_disk(disk));
      }
    }
  }

  Clock& clock;
  MetadataStore& metadata;
  RpcClient& rpc;
  Duration timeout;
  VolumeFilter filter{};
  bool lists_columns = false;
  std::vector<AgentRecord> agents{};
  ControllerProgress progress{};
  TaskScope probes{};
};

}  // namespace

Task<Result<ClusterHealth>> get_cluster_health(Clock& clock, MetadataStore& metadata,
                                               RpcClient& rpc, Duration probe_timeout) {
  ClusterHealth cluster;
  Prober prober{clock, metadata, rpc, probe_timeout};
  prober.lists_columns = true;
  const std::function<Task<Result<void>>(size_t)> load_records = [&](size_t index) {
    return index == 0 ? prober.list_disks(cluster.disks) : prober.list_volumes(cluster);
  };
  FIRN_CO_RETURN_IF_ERROR(co_await run_in_parallel(2, 2, load_records));
  // Garbage that is freed between the probes of a disk and of its volumes counts as pending.
  prober.start_volume_probes(cluster);
  prober.start_disk_probes(cluster.disks);
  FIRN_CO_RETURN_IF_ERROR(co_await prober.start_controller_probe(cluster));
  const Result<bool> is_rebuilding = co_await is_rebuild_incomplete(metadata);
  FIRN_CO_RETURN_IF_ERROR(is_rebuilding);
  cluster.is_rebuild_incomplete = *is_rebuilding;
  const auto projects = co_await list_readable_records<ProjectRecord>(metadata);
  FIRN_CO_RETURN_IF_ERROR(projects);
  auto mirrors = co_await list_readable_records<MirrorRecord>(metadata);
  FIRN_CO_RETURN_IF_ERROR(mirrors);
  cluster.mirrors = std::move(mirrors->records);
  ActiveColumns active_columns = list_active_columns(cluster.volumes);
  co_await prober.probes.join();
  // A volume may name a disk that registered after the concurrent listing of the disks.
  if (!has_all_disks(cluster.disks, active_columns)) {
    cluster.disks.clear();
    FIRN_CO_RETURN_IF_ERROR(co_await prober.list_disks(cluster.disks));
    prober.start_disk_probes(cluster.disks);
    co_await prober.probes.join();
  }
  for (DiskReport& disk : cluster.disks) {
    if (std::vector<ColumnId>& columns = active_columns[disk.record.id];
        disk.status &&
        (may_lack_columns(*disk.status, columns) || disk.status->catching_up_column_count > 0)) {
      prober.probes.spawn(prober.list_columns(disk, std::move(columns)));
    }
  }
  co_await prober.probes.join();
  FIRN_CO_RETURN_IF_ERROR(co_await remove_deleted_volumes(metadata, cluster));
  cluster.projects = summarize_projects(projects->records, cluster);
  evaluate_health(cluster);
  co_return cluster;
}

std::vector<DiskRecord> list_disk_records(const ClusterHealth& cluster) {
  std::vector<DiskRecord> records;
  std::ranges::transform(cluster.disks, std::back_inserter(records), &DiskReport::record);
  return records;
}

Task<Result<std::vector<DiskReport>>> get_disk_reports(Clock& clock, MetadataStore& metadata,
                                                       RpcClient& rpc, Duration probe_timeout) {
  std::vector<DiskReport> disks;
  Prober prober{clock, metadata, rpc, probe_timeout};
  FIRN_CO_RETURN_IF_ERROR(co_await prober.list_disks(disks));
  prober.start_disk_probes(disks);
  co_await prober.probes.join();
  co_return disks;
}

Task<Result<ClusterHealth>> get_volume_reports(Clock& clock, MetadataStore& metadata,
                                               RpcClient& rpc, Duration probe_timeout,
                                               VolumeFilter filter) {
  ClusterHealth cluster;
  Prober prober{clock, metadata, rpc, probe_timeout, std::move(filter)};
  FIRN_CO_RETURN_IF_ERROR(co_await prober.list_volumes(cluster));
  prober.start_volume_probes(cluster);
  co_await prober.probes.join();
  co_return cluster;
}

}  // namespace firn
