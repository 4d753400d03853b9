#include "simulation/cluster/slow_disk_run.h"

namespace firn::sim {
namespace {

constexpr uint64_t kVolumeBytes = 512 * kKiB;
constexpr uint32_t kWritesPerFlush = 10;

ClusterOptions get_cluster_options(const SlowDiskOptions& options) {
  ClusterOptions cluster{.server_count = options.server_count,
                         .disks_per_server = options.disks_per_server,
                         .agent_count = options.agent_count + 1,
                         .disk_bytes = 256 * kGiB};
  cluster.volume.replication = options.replication;
  cluster.volume.undurable_bytes_max = options.undurable_bytes_max;
  return cluster;
}

}  // namespace

std::string format_options(const SlowDiskOptions& options) {
  return fmt::format(
      "server_count={} disks_per_server={} agent_count={} volume_count={} replication={} "
      "latency_max={:g} write_bytes_per_second={} idle_duration={:g} start_interval={:g} "
      "load_duration={:g} queue_depth={} write_sectors={} write_interval={:g} "
      "zero_write_count={} undurable_bytes_max={}",
      options.server_count, options.disks_per_server, options.agent_count, options.volume_count,
      std::to_underlying(options.replication), to_seconds(options.disk.latency.maximum),
      options.disk.write_bytes_per_second, to_seconds(options.idle_duration),
      to_seconds(options.start_interval), to_seconds(options.load_duration), options.queue_depth,
      options.write_sectors, to_seconds(options.write_interval), options.zero_write_count,
      options.undurable_bytes_max);
}

SlowDiskRun::SlowDiskRun(World& world, const SlowDiskOptions& options)
    : options_(options), cluster_(world, get_cluster_options(options)) {}

Task<Result<void>> SlowDiskRun::run() {
  Process& client = cluster_.get_client();
  for (size_t index = 0; index < options_.volume_count; ++index) {
    const CreateVolumeRequest request{.name = fmt::format("volume{}", index),
                                      .size_bytes = kVolumeBytes};
    VolumeClient& volume = volumes_.emplace_back(cluster_, request);
    const Result<EmptyReply> created = co_await volume.create_volume();
    FIRN_CO_RETURN_IF_ERROR(created);
    const Result<Guest*> guest = co_await volume.attach_volume(
        cluster_.get_node(Role::Agent, index % options_.agent_count), false);
    FIRN_CO_RETURN_IF_ERROR(guest);
    FIRN_CO_RETURN_IF_ERROR(co_await (*guest)->wait_until_idle(1s));
  }
  set_disk_conditions(options_.disk);
  co_await client.sleep_for(options_.idle_duration);
  TaskScope writers;
  for (VolumeClient& volume : volumes_) {
    writers.spawn(submit_writes(*volume.get_guest()));
    co_await client.sleep_for(options_.start_interval);
  }
  co_await client.sleep_for(options_.load_duration);
  FIRN_CO_RETURN_IF_ERROR(co_await check_lags());
  writers.cancel();
  for (size_t index = 0; index < options_.agent_count; ++index) {
    Cluster::cut_power(cluster_.get_node(Role::Agent, index));
  }
  for (VolumeClient& volume : volumes_) {
    volume.get_guest()->get_history().record_host_failure_with_working_disks();
    volume.get_guest()->stop();
  }
  set_disk_conditions({});
  for (VolumeClient& volume : volumes_) {
    const Result<Guest*> successor =
        co_await volume.attach_volume(cluster_.get_node(Role::Agent, options_.agent_count), true);
    FIRN_CO_RETURN_IF_ERROR(successor);
    FIRN_CO_RETURN_IF_ERROR(co_await (*successor)->wait_until_idle(20s));
    (*successor)->stop();
  }
  co_return Result<void>();
}

void SlowDiskRun::set_disk_conditions(const DiskConditions& conditions) {
  for (Node& node : cluster_.get_nodes()) {
    for (Disk* disk : node.disks) {
      disk->get_conditions() = conditions;
    }
  }
}

Task<> SlowDiskRun::submit_writes(Guest& guest) {
  const uint32_t block_count = guest.get_sector_count() / options_.write_sectors;
  for (uint32_t index = 1;; ++index) {
    while (guest.get_pending_count() >= options_.queue_depth) {
      co_await guest.get_change_condition().wait();
    }
    guest.submit_request({nbd::Command::Write, index % block_count * options_.write_sectors,
                          options_.write_sectors, index % kWritesPerFlush == 0,
                          index % (options_.zero_write_count + 1) != 0});
    if (options_.write_interval > 0ns) {
      co_await cluster_.get_client().sleep_for(options_.write_interval);
    }
  }
}

// The power loss samples one instant, and the agents' own measurement covers all others.
Task<Result<void>> SlowDiskRun::check_lags() {
  Report& report = get_report();
  for (VolumeClient& volume : volumes_) {
    const Result<VolumeStatus> status = co_await volume.get_guest()->get_status();
    FIRN_CO_RETURN_IF_ERROR(status);
    const double lag_seconds =
        std::max(status->durability_lag_max_seconds, status->durability_lag_seconds);
    if (report.evaluate_check("P3_lag", lag_seconds > to_seconds(options_.lag_max))) {
      report.add_violation("P3: {} had a durability lag of {:g} s on working disks",
                           volume.get_volume().name, lag_seconds);
    }
    if (status->written_bytes == 0) {
      co_return make_error(ErrorCode::Timeout, "{} has not written", volume.get_volume().name);
    }
    spdlog::info("{}: written_bytes={} lag_seconds={:g}", volume.get_volume().name,
                 status->written_bytes, lag_seconds);
    report.increment_counter("slow_disks.written_bytes", status->written_bytes);
  }
  co_return Result<void>();
}

}  // namespace firn::sim
