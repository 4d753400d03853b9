#include "simulation/random/random_options.h"

#include "format/block.h"
#include "simulation/cluster/replica_audit.h"
#include "simulation/random/random_geometry.h"

namespace firn::sim {
namespace {

WorkloadOptions draw_workload(World& world) {
  WorkloadOptions options;
  options.queue_depth = draw_choice(world, {1, 4, 16, 64});
  options.burst_requests_max = draw_choice(world, {2, 6, 16});
  options.burst_interval = {0ms, options.burst_requests_max * draw_choice(world, {20ms, 80ms})};
  options.small_sectors_max = draw_choice(world, {1, 8, 24});
  options.large_sectors_max = draw_choice(world, {32, 128, 384});
  options.large_probability = draw_choice(world, {0.02, 0.1});
  options.read_probability = draw_choice(world, {0.05, 0.3});
  options.flush_probability = draw_choice(world, {0.0, 0.05, 0.3});
  options.zero_probability = draw_choice(world, {0.0, 0.05, 0.25});
  options.hot_probability = draw_choice(world, {0.0, 0.5, 0.9});
  options.control_interval = {0ms, draw_choice(world, {300ms, 1500ms})};
  return options;
}

VolumeOptions draw_volume_options(World& world, uint64_t write_bytes_max) {
  VolumeOptions options;
  options.undurable_bytes_max = write_bytes_max * draw_choice(world, {1, 2, 4});
  options.undurable_age_max = draw_choice(world, {200ms, 2000ms, 2000ms});
  options.undurable_operations_max = draw_choice(world, {8, 1024, 1024});
  options.buffer_segment_bytes = draw_choice(world, {8, 16, 64}) * kKiB;
  options.record_payload_bytes_max = draw_choice(world, {1, 4, 4, 16, 16, 16, 256, 256}) * kKiB;
  options.entry_bytes_max = draw_choice(world, {1, 1, 4}) * options.record_payload_bytes_max;
  options.entry_delay = draw_choice(world, {50us, 1000us, 16000us, 50000us});
  options.replication =
      draw_choice(world, {ReplicationMode::FanOut, ReplicationMode::Relay, ReplicationMode::Auto});
  options.relay_backlog_bytes_min = draw_choice(world, {2, 8, 128}) * kKiB;
  options.durable_relay_backlog_bytes_min = options.relay_backlog_bytes_min;
  options.bulk_backlog_bytes_min = draw_choice(world, {4, 64, 2048}) * kKiB;
  options.redirect_deadline_min = draw_choice(world, {1ms, 20ms, 20ms});
  options.absent_delay = draw_choice(world, {10ms, 100ms, 100ms});
  options.tail_bytes_max = draw_choice(world, {64, 512, 4096}) * kKiB;
  options.tail_entries_max = draw_choice(world, {16, 128, 4096});
  options.checkpoint_bytes_min = draw_choice(world, {16, 128, 512}) * kKiB;
  options.idle_delay = draw_choice(world, {100ms, 1000ms, 5000ms});
  options.busy_space_ratio = draw_choice(world, {1.5, 2.0});
  options.space_slack_bytes = draw_choice(world, {32, 128, 512}) * kKiB;
  options.cleaning = draw_choice(
      world, {CleaningMode::Auto, CleaningMode::Agent, CleaningMode::Server, CleaningMode::Server});
  options.cleaning_policy =
      draw_choice(world, {CleaningPolicy::CostBenefit, CleaningPolicy::Greedy});
  options.work_slice = draw_choice(world, {10ns, 500ns, 25000ns});
  options.simulated_time_factor = draw_choice(world, {0.0, 1.0, 3.0});
  if (world.draw_boolean(0.5)) {
    options.idle_buffer_budget = std::make_shared<MemoryBudget>(64 * kKiB);
    options.memory_budget = std::make_shared<MemoryBudget>(draw_choice(world, {0, 0, 256}) * kKiB);
  }
  options.map_change_bytes_max = draw_choice(world, {1, 16 * 1024}) * kKiB;
  options.eager_map_bytes_max = draw_choice(world, {0, 0, 4}) * kMiB;
  options.recovery_grace_period = draw_choice(world, {5ms, 100ms, 500ms});
  options.recovery_timeout = draw_choice(world, {3s, 20s});
  return options;
}

ControllerOptions draw_controller_options(World& world) {
  ControllerOptions options;
  options.takeover_timeout = draw_choice(world, {2s, 6s});
  options.probe_interval = draw_choice(world, {200ms, 500ms});
  options.missing_timeout = draw_choice(world, {1s, 4s});
  options.lost_grace_period = draw_choice(world, {2s, 600s});
  options.rack_lost_grace_period = 4 * options.lost_grace_period;
  options.reconcile_interval = draw_choice(world, {100ms, 500ms});
  options.request_timeout = draw_choice(world, {1s, 10s});
  options.transfer_timeout = 20s;
  options.retry_delay_min = draw_choice(world, {50ms, 500ms});
  options.retry_delay_max = 3s;
  options.audit_interval = draw_choice(world, {3s, 20s});
  options.kept_tombstone_count = 0;
  options.scrub_interval = draw_choice(world, {5s, 20s});
  options.rebalance_interval = draw_choice(world, {0ms, 100ms, 1000ms});
  options.copies_per_target_max = draw_choice(world, {1, 2});
  return options;
}

StorageServerOptions draw_server_options(World& world) {
  StorageServerOptions options;
  options.extent_blocks = draw_choice(world, {4, 8, 16, 64});
  options.repair_bytes_per_second = draw_choice(world, {1, 200}) * kMiB;
  if (world.draw_boolean(0.15)) {
    options.queue_limits.append_count_max = 4;
    options.queue_limits.read_count_max = 4;
  }
  options.disk_window_bytes = draw_choice(world, {8, 64, 512}) * kKiB;
  options.peer_timeout = draw_choice(world, {1s, 10s});
  options.discard_delay = draw_choice(world, {10ms, 30000ms});
  return options;
}

}  // namespace

RandomOptions draw_options(World& world, bool has_default_extents) {
  RandomOptions options;
  options.workload = draw_workload(world);
  ClusterOptions& cluster = options.cluster;
  cluster.server_count = draw_choice(world, {3, 3, 3, 4, 4, 4, 5, 6, 7, 8});
  cluster.disks_per_server = draw_choice(world, {1, 1, 2});
  cluster.rack_count = draw_choice(world, {0, 0, 2, 3, 4});
  cluster.agent_count = draw_choice(world, {2, 2, 3});
  cluster.controller_count = draw_choice(world, {1, 1, 2});
  cluster.send_job_probability = draw_choice(world, {0.0, 0.1, 0.9});
  cluster.read_worker_count = draw_choice(world, {0, 1, 3});
  cluster.server = draw_server_options(world);
  if (has_default_extents) {
    cluster.server.extent_blocks = StorageServerOptions().extent_blocks;
  }
  cluster.controller = draw_controller_options(world);
  cluster.volume = draw_volume_options(world, options.workload.large_sectors_max * kSectorBytes);
  const uint64_t extent_bytes = uint64_t{cluster.server.extent_blocks} * kBlockBytes;
  cluster.disk_bytes =
      std::max(8 * kMiB + 32 * extent_bytes, world.draw_boolean(0.3) ? 0 : 64 * kMiB);

  const uint64_t disk_count = cluster.server_count * cluster.disks_per_server;
  for (int index = draw_choice(world, {1, 1, 1, 2}); index > 0; --index) {
    options.volumes.push_back(
        {.name = fmt::format("volume{}", index),
         .size_bytes = draw_choice(world, {64, 256, 256, 1024}) * kKiB,
         .stripe_width = static_cast<uint32_t>(
             world.draw_boolean(0.6) ? disk_count : world.draw_integer(3, disk_count)),
         .flush_mode = world.draw_boolean(0.3) ? FlushMode::Durable : FlushMode::Fast});
  }
  // Only the filler volume may fill the cluster.
  uint64_t padded_bytes = 0;
  for (const CreateVolumeRequest& volume : options.volumes) {
    padded_bytes += get_padding_factor(cluster.volume) * volume.size_bytes;
  }
  // The admission of a write requires twice its payload and a block per record to be free.
  const uint64_t admission_bytes = 2 * (get_padding_factor(cluster.volume) + 1) *
                                   options.workload.large_sectors_max * kSectorBytes;
  // The two volumes of a backup run open new extents with each attach.
  const uint64_t backup_bytes = 20 * extent_bytes;
  cluster.disk_bytes =
      std::max(cluster.disk_bytes, (2 * padded_bytes) + admission_bytes + backup_bytes);
  cluster.disk_bytes_step = world.draw_boolean(0.2) ? round_up(cluster.disk_bytes / 2, kMiB) : 0;
  options.network.latency = {20us, draw_choice(world, {100us, 500us, 3000us})};
  options.network.socket_buffer_bytes = draw_choice(world, {8, 64, 1024}) * kKiB;
  options.network.short_receive_probability = draw_choice(world, {0.0, 0.2});
  cluster.tls_node_interval = draw_choice(world, {0, 0, 0, 0, 0, 0, 1, 3});
  options.fault_duration = world.draw_delay({2s, draw_choice(world, {8s, 8s, 16s, 30s})});
  draw_geometry(world, options);
  // Otherwise only the disks can expose a rollback of the metadata store.
  cluster.saves_history = world.draw_boolean(0.5);
  return options;
}

void enable_snapshots(RandomOptions& options) {
  constexpr uint64_t kCopiesPerVolume = 12;
  options.has_snapshots = true;
  const uint64_t extent_bytes = uint64_t{options.cluster.server.extent_blocks} * kBlockBytes;
  for (const CreateVolumeRequest& volume : options.volumes) {
    options.cluster.disk_bytes +=
        kCopiesPerVolume *
        (2 * get_padding_factor(options.cluster.volume) * volume.size_bytes + 16 * extent_bytes);
  }
}

std::string format_options(const RandomOptions& options) {
  const ClusterOptions& cluster = options.cluster;
  std::string text = fmt::format(
      "server_count={} disks_per_server={} rack_count={} disk_bytes={} extent_blocks={} "
      "undurable_bytes_max={} record_payload_bytes_max={} tail_bytes_max={} tail_entries_max={} "
      "checkpoint_bytes_min={} space_slack_bytes={} append_count_max={} lost_grace_period={:g}",
      cluster.server_count, cluster.disks_per_server, cluster.rack_count, cluster.disk_bytes,
      cluster.server.extent_blocks, cluster.volume.undurable_bytes_max,
      cluster.volume.record_payload_bytes_max, cluster.volume.tail_bytes_max,
      cluster.volume.tail_entries_max, cluster.volume.checkpoint_bytes_min,
      cluster.volume.space_slack_bytes, cluster.server.queue_limits.append_count_max,
      to_seconds(cluster.controller.lost_grace_period));
  for (const CreateVolumeRequest& volume : options.volumes) {
    text += fmt::format("; {}: size_bytes={} stripe_width={} durable={}", volume.name,
                        volume.size_bytes, volume.stripe_width,
                        volume.flush_mode == FlushMode::Durable);
  }
  text += fmt::format(
      "; window_sectors={} stride_sectors={} first_stamp_counter={} renewal_stamp_counter={} "
      "first_record_counter={} threshold_seed={}",
      options.layouts.front().window_sectors, options.layouts.front().stride_sectors,
      cluster.volume.first_stamp_counter, cluster.volume.renewal_stamp_counter,
      options.first_record_counter, options.threshold_seed);
  return text;
}

}  // namespace firn::sim
