#include "simulation/cluster/replica_audit.h"

#include <algorithm>

#include "controller/copysets.h"
#include "format/block.h"
#include "rpc/peer_messages.h"

namespace firn::sim {
namespace {

constexpr Duration kRequestTimeout = 5s;
constexpr DelayRange kRetryInterval{50ms, 1s};

std::string find_disk_address(const ClusterHealth& health, DiskId disk_id) {
  const auto disk = std::ranges::find(health.disks, disk_id,
                                      [](const DiskReport& report) { return report.record.id; });
  FIRN_CHECK(disk != health.disks.end());
  return disk->record.address;
}

bool should_audit_disk(Cluster& cluster, std::string_view check, const DiskReport& disk) {
  return cluster.get_report().should_check(
      check, {{"lost_disk", !disk.status && disk.record.state == DiskState::Lost}});
}

// A disk keeps its read faults for an hour, also across restarts.
bool reports_injected_read_errors(Cluster& cluster, const ClusterProblem& problem) {
  size_t faulty_disk_count = 0;
  for (const Node& node : cluster.get_nodes()) {
    for (size_t index = 0; index < node.disk_ids.size(); ++index) {
      if (node.disks[index]->get_counters().failed_read_count >= kReportedReadFaultCountMin) {
        const std::string suffix = fmt::format("({})", format_id(node.disk_ids[index]));
        faulty_disk_count += std::ranges::count_if(
            problem.disks, [&](const std::string& name) { return name.ends_with(suffix); });
      }
    }
  }
  return problem.code == "disk_read_errors" && faulty_disk_count == problem.disks.size();
}

Task<Result<void>> verify_extent(Cluster& cluster, std::string address, ReadBlocksRequest request,
                                 uint64_t nonce) {
  const BufferChain payload;
  const auto reply =
      co_await run_with_timeout(cluster.get_client(), kRequestTimeout,
                                cluster.get_rpc().call_with_payload(address, request, payload));
  FIRN_CO_RETURN_IF_ERROR(reply);
  for (uint32_t index = 0; index < request.block_count; ++index) {
    const Buffer block = reply->payload.slice(size_t{index} * kBlockBytes, kBlockBytes);
    FIRN_CO_RETURN_IF_ERROR(verify_block(block.get_span(), nonce, index));
  }
  co_return Result<void>();
}

Task<Result<void>> audit_column(Cluster& cluster, const ClusterHealth& health, ColumnId column_id,
                                ColumnState state) {
  if (state.membership.members.size() != 3 ||
      state.membership.count_members(MemberState::Active) != 3) {
    co_return make_error(ErrorCode::Unavailable, "column={} has {} active of {} members",
                         column_id.index, state.membership.count_members(MemberState::Active),
                         state.membership.members.size());
  }
  Manifest manifest;
  for (const ColumnMember& member : state.membership.members) {
    const ListReplicaRequest request{.target = {member.disk_id, column_id, state}};
    const auto listing = co_await run_with_timeout(
        cluster.get_client(), kRequestTimeout,
        cluster.get_rpc().call(find_disk_address(health, member.disk_id), request));
    FIRN_CO_RETURN_IF_ERROR(listing);
    if (listing->status.newer_state) {
      co_return make_error(ErrorCode::Conflict, "column={} changed", column_id.index);
    }
    if (listing->manifest && listing->manifest->stamp > manifest.stamp) {
      manifest = *listing->manifest;
    }
  }
  for (const ColumnMember& member : state.membership.members) {
    for (const ManifestExtent& extent : manifest.extents) {
      if (extent.block_count == 0) {
        continue;
      }
      const ReadBlocksRequest request{member.disk_id, column_id, extent.extent_id, 0,
                                      extent.block_count};
      const Result<void> result = co_await verify_extent(
          cluster, find_disk_address(health, member.disk_id), request, extent.nonce);
      if (!result) {
        co_return make_error(result.error().code, "disk={:x} column={} extent={}.{}: {}",
                             member.disk_id, column_id.index, extent.extent_id.generation,
                             extent.extent_id.counter, result.error().message);
      }
    }
  }
  co_return Result<void>();
}

}  // namespace

Task<Result<void>> audit_replicas(Cluster& cluster) {
  const Result<ClusterHealth> health = co_await cluster.get_health();
  FIRN_CO_RETURN_IF_ERROR(health);
  for (const ClusterProblem& problem : health->problems) {
    // These problems concern a future loss, and not the present replicas.
    if (problem.code != "no_rebuild_space" && !reports_injected_read_errors(cluster, problem)) {
      co_return make_error(ErrorCode::Unavailable, "health={}: {}", format_health(health->health),
                           problem.message);
    }
  }
  for (const DiskReport& disk : health->disks) {
    if (disk.status && disk.status->catching_up_column_count != 0) {
      co_return make_error(ErrorCode::Unavailable, "disk={} is catching up", disk.record.name);
    }
  }
  for (const VolumeReport& volume : health->volumes) {
    for (uint32_t index = 0; index < volume.record.columns.size(); ++index) {
      const ColumnId column_id{volume.record.id, index};
      const ColumnState state{volume.record.generation, volume.record.columns[index]};
      const Result<void> result = co_await audit_column(cluster, *health, column_id, state);
      FIRN_CO_RETURN_IF_ERROR(result);
    }
  }
  co_return Result<void>();
}

uint64_t get_padding_factor(const VolumeOptions& options) {
  return uint64_t{get_record_block_count(options.record_payload_bytes_max)} * kBlockBytes /
         options.record_payload_bytes_max;
}

// Each column has an open extent for the log, the map and relocated data, and one for compacted
// data once the agent has compacted any.
uint64_t get_idle_bytes_max(const ClusterOptions& options, const VolumeStatus& status,
                            uint64_t column_count) {
  const uint64_t open_extent_count = column_count * (status.compacted_bytes == 0 ? 3 : 4);
  return kReplicaCount * (((get_padding_factor(options.volume) + 1) * status.live_bytes) +
                          (open_extent_count * options.server.extent_blocks * kBlockBytes));
}

Task<Result<void>> audit_disk_space(Cluster& cluster, uint64_t used_bytes_max) {
  const Result<ClusterHealth> health = co_await cluster.get_health();
  FIRN_CO_RETURN_IF_ERROR(health);
  uint64_t used_bytes = 0;
  for (const DiskReport& disk : health->disks) {
    if (should_audit_disk(cluster, "disk_space", disk)) {
      if (!disk.status) {
        co_return make_error(ErrorCode::Unavailable, "disk={} has no status", disk.record.name);
      }
      used_bytes += disk.status->used_bytes;
    }
  }
  if (used_bytes > used_bytes_max) {
    co_return make_error(ErrorCode::NoSpace, "used_bytes={} exceeds used_bytes_max={}", used_bytes,
                         used_bytes_max);
  }
  co_return Result<void>();
}

Task<Result<void>> audit_deleted_volumes(Cluster& cluster) {
  const Result<ClusterHealth> health = co_await cluster.get_health();
  FIRN_CO_RETURN_IF_ERROR(health);
  for (const DiskReport& disk : health->disks) {
    if (!should_audit_disk(cluster, "deleted_columns", disk)) {
      continue;
    }
    const ListColumnsRequest request{disk.record.id};
    const auto reply =
        co_await run_with_timeout(cluster.get_client(), kRequestTimeout,
                                  cluster.get_rpc().call(disk.record.address, request));
    FIRN_CO_RETURN_IF_ERROR(reply);
    for (const ColumnSummary& column : reply->columns) {
      if (std::ranges::count(health->volumes, column.column_id.volume_id,
                             [](const VolumeReport& volume) { return volume.record.id; }) == 0) {
        co_return make_error(ErrorCode::Conflict, "disk={} keeps deleted volume={:x}",
                             disk.record.name, column.column_id.volume_id);
      }
    }
  }
  const std::string prefix(kTombstonePrefix);
  const auto tombstones = co_await cluster.get_client().get_metadata_store().list(prefix);
  FIRN_CO_RETURN_IF_ERROR(tombstones);
  if (!tombstones->entries.empty()) {
    co_return make_error(ErrorCode::Conflict, "{} is left", tombstones->entries.front().key);
  }
  co_return Result<void>();
}

Task<Result<void>> retry_until_success(Cluster& cluster, Duration timeout,
                                       std::function<Task<Result<void>>()> check) {
  Process& client = cluster.get_client();
  const TimePoint deadline = client.get_time() + timeout;
  while (true) {
    const Result<void> result = co_await check();
    if (result || client.get_time() >= deadline) {
      co_return result;
    }
    co_await client.sleep_for(cluster.get_world().draw_delay(kRetryInterval));
  }
}

}  // namespace firn::sim
