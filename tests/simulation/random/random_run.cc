#include "simulation/random/random_run.h"
#include "controller/disk_administration.h"

#include "base/threshold.h"
#include "format/block.h"
#include "simulation/cluster/replica_audit.h"
#include "simulation/random/fault_injector.h"
#include "simulation/random/health_invariant.h"
#include "simulation/random/metadata_observer.h"
#include "simulation/random/outage_check.h"
#include "simulation/random/random_geometry.h"
#include "simulation/random/random_options.h"
#include "simulation/random/rebalancing_check.h"
#include "simulation/random/replica_invariant.h"
#include "simulation/random/slow_disk_seed.h"
#include "simulation/random/snapshot_workload.h"
#include "simulation/sim/simulated_log.h"

namespace firn::sim {
namespace {

// For each step after the faults have stopped.
constexpr Duration kLivenessTimeout = 90s;
constexpr Duration kRunTimeout = 30min;
// After an outage of the metadata service, a controller may see the end of a drain this late.
constexpr Duration kWatchDelayMax = 5s;
constexpr Duration kConvergenceCheckDuration = 4s;
constexpr uint64_t kFirstDefaultExtentSeed = 1'000'000'000'000;
constexpr uint64_t kSnapshotSeedInterval = 3;
constexpr uint64_t kSlowDiskSeedInterval = 20;

class RandomRun {
 public:
  RandomRun(World& world, RandomOptions options)
      : world_(world), options_(std::move(options)), cluster_(world, options_.cluster) {
    for (const CreateVolumeRequest& volume : options_.volumes) {
      volumes_.emplace_back(cluster_, volume, options_.layouts[volumes_.size()]);
    }
    count_geometry(options_, get_report());
    for (const Node& node : cluster_.get_nodes()) {
      node.get_host().set_clock_rate(1 + kClockDriftMax *
                                             (static_cast<double>(world_.draw_integer(0, 2)) - 1));
    }
    tasks_.spawn(observe_volume_records(cluster_));
    tasks_.spawn(run_phases());
  }

  Report& get_report() { return cluster_.get_report(); }
  bool has_ended() { return has_ended_ || !get_report().get_violations().empty(); }

 private:
  Task<> run_phases() {
    co_await start_volumes();
    damage_.emplace(cluster_);
    // Listing a replica syncs its disk, which could hide a missing sync.
    if (get_report().should_check("replica_sampling",
                                  {{"would_hide_missing_sync", !world_.draw_boolean(0.6)}})) {
      tasks_.spawn(check_replica_invariant(cluster_, *damage_));
    }
    faults_.emplace(cluster_, volumes_, *damage_);
    if (faults_->has_hardware_changes()) {
      tasks_.spawn(check_health_invariant(cluster_));
    }
    if (options_.has_snapshots) {
      snapshots_.emplace(cluster_, volumes_, options_.workload);
      faults_->set_metadata_loss_handler([this] { snapshots_->allow_clone_ends(); });
    }
    for (Node& node : cluster_.get_nodes()) {
      if (node.start_count == 0) {
        tasks_.spawn(start_late_server(node));
      }
    }
    co_await cluster_.get_client().sleep_for(options_.fault_duration);
    faults_->stop();
    TaskScope maintenance_task;
    maintenance_task.spawn(end_maintenance_periodically());
    if (snapshots_) {
      co_await snapshots_->stop();
    }
    co_await faults_->wait_for_requests();
    maintenance_task.cancel();
    co_await verify_healing();
    if (world_.draw_boolean(0.3)) {
      co_await verify_disk_outage();
    }
    // Some seeds keep their snapshots for the loss of a server, and reclaim the space after it.
    const bool keeps_snapshots = snapshots_ && world_.draw_boolean(0.4);
    if (keeps_snapshots) {
      co_await verify_space_beside_snapshots();
    } else {
      co_await verify_reclamation();
    }
    co_await verify_server_loss();
    if (keeps_snapshots) {
      co_await require_complete_replicas();
      co_await verify_reclamation();
    }
    has_ended_ = true;
  }

  Task<> start_late_server(Node& server) {
    co_await cluster_.get_client().sleep_for(world_.draw_delay({0ms, options_.fault_duration / 2}));
    if (server.start_count == 0) {
      cluster_.start_node(server);
    }
  }

  // A volume of the default width spans all disks, and its writer uses all of its columns.
  Task<Result<void>> check_widened(VolumeClient& volume) {
    // The controller can drain an unreliable disk shortly after the last fault.
    FIRN_CO_RETURN_IF_ERROR(co_await end_maintenance());
    const Result<VolumeStatus> status = co_await volume.get_guest()->get_status();
    if (!status && volume.get_guest()->may_have_ended()) {
      co_await save_write(volume);
    }
    FIRN_CO_RETURN_IF_ERROR(status);
    const VolumeRecord record = volume.read_record();
    const size_t disk_count = options_.cluster.server_count * options_.cluster.disks_per_server;
    if (record.stripe_width < disk_count || status->whole_column_count != record.columns.size()) {
      co_return make_error(ErrorCode::Busy, "stripe_width={} column_count={} whole_column_count={}",
                           record.stripe_width, record.columns.size(), status->whole_column_count);
    }
    if (record.initial_column_count != 0) {
      get_report().increment_counter("widening.finished");
    }
    co_return Result<void>();
  }

  // Does not return after a violation.
  Task<> require_success(std::string description, std::function<Task<Result<void>>()> attempt) {
    spdlog::info("waiting until {}", description);
    const Result<void> result = co_await retry_until_success(cluster_, kLivenessTimeout, attempt);
    if (!result) {
      get_report().add_violation("liveness: expected that {}: {}", description,
                                 result.error().message);
      Condition never_notified;
      co_await never_notified.wait();
    }
  }

  Task<> start_volumes() {
    for (VolumeClient& volume : volumes_) {
      const uint64_t initial_size_bytes =
          volume.get_volume().size_bytes / (world_.draw_boolean(0.3) ? 2 : 1);
      const auto create = [&]() -> Task<Result<void>> {
        const Result<EmptyReply> created = co_await volume.create_volume(initial_size_bytes);
        FIRN_CO_RETURN_IF_ERROR(created);
        const Result<void> raised = co_await raise_record_counters(
            cluster_, volume.get_volume().name, options_.first_record_counter);
        FIRN_CO_RETURN_IF_ERROR(raised);
        const Result<Guest*> guest =
            co_await volume.attach_volume(cluster_.draw_node(Role::Agent), false);
        FIRN_CO_RETURN_IF_ERROR(guest);
        co_return Result<void>();
      };
      co_await require_success("a new volume can be attached", create);
      volume.start_workloads(options_.workload);
    }
  }

  // An attachment that nothing has ended must serve again without the operator.
  Task<Result<void>> save_write(VolumeClient& volume) {
    if (!get_report().should_check("resumes_without_operator",
                                   {{"may_have_ended", volume.get_guest()->may_have_ended()}})) {
      Node& agent = world_.draw_boolean(0.7) ? volume.get_guest()->get_agent()
                                             : cluster_.draw_node(Role::Agent);
      const Result<Guest*> guest = co_await volume.attach_volume(agent, true);
      FIRN_CO_RETURN_IF_ERROR(guest);
    }
    Guest& guest = *volume.get_guest();
    const Result<void> was_idle = co_await guest.wait_until_idle(5s);
    FIRN_CO_RETURN_IF_ERROR(was_idle);
    guest.submit_request({nbd::Command::Write, 0, 1});
    guest.submit_request({nbd::Command::Read, 0, guest.get_sector_count()});
    const Result<void> is_idle = co_await guest.wait_until_idle(5s);
    FIRN_CO_RETURN_IF_ERROR(is_idle);
    co_return co_await guest.sync_volume();
  }

  Task<> require_service() {
    for (VolumeClient& volume : volumes_) {
      volume.stop_workloads();
      const auto attempt = [&] { return save_write(volume); };
      co_await require_success(volume.get_volume().name + " saves writes", attempt);
    }
    if (snapshots_) {
      for (VolumeClient* clone : snapshots_->list_clones()) {
        clone->stop_workloads();
        const auto attempt = [&] { return save_write(*clone); };
        co_await require_success(clone->get_volume().name + " saves writes", attempt);
      }
      const auto delete_clones = [this] { return snapshots_->delete_abandoned_clones(); };
      co_await require_success("abandoned clones are deleted", delete_clones);
      const auto verify = [this] { return snapshots_->verify_snapshots(); };
      co_await require_success("all snapshots are readable", verify);
    }
  }

  // An idle volume keeps its live data at the idle ratio, and a few partly filled extents per
  // column. The same holds for the data of its snapshots, with one extent for each directory.
  Task<Result<void>> check_space() {
    const uint64_t extent_bytes = uint64_t{options_.cluster.server.extent_blocks} * kBlockBytes;
    uint64_t used_bytes_max = 0;
    for (VolumeClient& volume : volumes_) {
      const Result<VolumeStatus> status = co_await volume.get_guest()->get_status();
      // A forced attach whose reply was lost may have replaced the attachment since the last write.
      if (!status && volume.get_guest()->may_have_ended()) {
        co_await save_write(volume);
      }
      FIRN_CO_RETURN_IF_ERROR(status);
      const SectorImage& image = volume.get_guest()->get_history().get_applied_image();
      const uint64_t live_bytes = (image.size() - std::ranges::count(image, 0)) * kSectorBytes;
      if (status->live_bytes != live_bytes) {
        co_return make_error(ErrorCode::Corrupt, "the status has live_bytes={}, expected {}",
                             status->live_bytes, live_bytes);
      }
      spdlog::info("{}: live_bytes={} stored_bytes={} cleaned_bytes={} checkpoint_count={}",
                   volume.get_volume().name, live_bytes, status->stored_bytes,
                   status->cleaned_bytes, status->checkpoint_count);
      const uint32_t stripe_width = volume.get_volume().stripe_width;
      const uint64_t column_count = std::max<uint64_t>(
          stripe_width != 0 ? stripe_width : volume.read_record().columns.size(), 4);
      const uint64_t padding_factor = get_padding_factor(options_.cluster.volume);
      used_bytes_max += get_idle_bytes_max(options_.cluster, *status, column_count);
      if (snapshots_) {
        const auto list = co_await list_snapshots(cluster_, volume.get_volume().name, true);
        FIRN_CO_RETURN_IF_ERROR(list);
        if (!list->usages.empty()) {  // A sweep has an open extent of its own in each column.
          used_bytes_max += 3 * column_count * extent_bytes;
        }
        for (const SnapshotUsage& usage : list->usages) {
          used_bytes_max += 3 * ((padding_factor + 1) * usage.used_bytes + extent_bytes);
        }
      }
    }
    co_return co_await audit_disk_space(cluster_, used_bytes_max);
  }

  Task<Result<void>> check_checkpoints_stopped(VolumeClient& volume) {
    const Result<VolumeStatus> before = co_await volume.get_guest()->get_status();
    if (!before && volume.get_guest()->may_have_ended()) {
      co_await save_write(volume);
    }
    FIRN_CO_RETURN_IF_ERROR(before);
    co_await cluster_.get_client().sleep_for(2s);
    const Result<VolumeStatus> after = co_await volume.get_guest()->get_status();
    FIRN_CO_RETURN_IF_ERROR(after);
    if (after->checkpoint_count != before->checkpoint_count) {
      co_return make_error(ErrorCode::Busy, "checkpoint_count rose from {} to {}",
                           before->checkpoint_count, after->checkpoint_count);
    }
    co_return Result<void>();
  }

  Task<> require_complete_replicas() {
    return require_success("all replicas are complete",
                           [this] { return end_maintenance_and_audit(); });
  }

  // The fault marks one disk, but a new disk joins the maintenance of its server. Also cancels the
  // drains of the disks that the faults have made unreliable.
  Task<Result<void>> end_maintenance() {
    const std::vector<DiskRecord> disks = cluster_.list_records<DiskRecord>();
    for (const DiskRecord& disk : disks) {
      if (disk.in_maintenance && disk.state != DiskState::Lost) {
        FIRN_CO_RETURN_IF_ERROR(co_await set_disk_maintenance(
            cluster_.get_client().get_metadata_store(), disk.id, false));
      }
      if (!disk.drain_reason.empty() && disk.state != DiskState::Lost) {
        FIRN_CO_RETURN_IF_ERROR(
            co_await set_disk_draining(cluster_.get_client().get_metadata_store(), disk.id, false));
      }
    }
    co_return Result<void>();
  }

  // A pending request may need those disks. The interval exceeds the duration of a fault's mark.
  Task<> end_maintenance_periodically() {
    while (true) {
      co_await cluster_.get_client().sleep_for(30s);
      co_await end_maintenance();
    }
  }

  Task<Result<void>> end_maintenance_and_audit() {
    FIRN_CO_RETURN_IF_ERROR(co_await end_maintenance());
    co_return co_await audit_replicas(cluster_);
  }

  Task<> verify_healing() {
    co_await require_service();
    co_await require_complete_replicas();
    if (options_.cluster.late_server_count != 0) {
      for (VolumeClient& volume : volumes_) {
        const auto widened = [&] { return check_widened(volume); };
        co_await require_success(volume.get_volume().name + " is widened", widened);
      }
      co_await require_service();
    }
    if (options_.cluster.controller.rebalance_interval != 0s && world_.draw_boolean(0.25)) {
      co_await cluster_.get_client().sleep_for(kWatchDelayMax);
      for (VolumeClient& volume : volumes_) {
        volume.start_workloads(options_.workload);
      }
      co_await check_moves_converge(cluster_, kConvergenceCheckDuration);
      co_await require_service();
      co_await require_complete_replicas();
    }
  }

  // An idle guest has no undurable write whose age would stop it, so only the lease does.
  Task<> verify_disk_outage() {
    for (VolumeClient& volume : volumes_) {
      if (world_.draw_boolean(0.7)) {
        volume.start_workloads(options_.workload);
      }
    }
    co_await cluster_.get_client().sleep_for(world_.draw_delay({0ms, 5ms}));
    co_await check_requests_wait_for_disks(cluster_, volumes_);
    co_await require_service();
    co_await require_complete_replicas();
  }

  // The extents of a clone base keep any garbage, so a cluster with clones has no bound.
  Task<> verify_space_beside_snapshots() {
    const bool has_had_clones =
        std::ranges::any_of(cluster_.list_records<VolumeRecord>(), &VolumeRecord::has_had_clones);
    if (get_report().should_check("space_beside_snapshots", {{"clone_base", has_had_clones}})) {
      const auto space = [this] { return check_space(); };
      co_await require_success("idle volumes with snapshots shrink", space);
      cluster_.get_report().increment_counter("snapshot.space_checked");
    }
  }

  Task<> verify_reclamation() {
    if (snapshots_) {
      const auto delete_all = [this] { return snapshots_->delete_all(); };
      co_await require_success("all snapshots and clones are deleted", delete_all);
    }
    const auto space = [this] { return check_space(); };
    co_await require_success("idle volumes shrink", space);
    for (VolumeClient& volume : volumes_) {
      const auto checkpoints = [&] { return check_checkpoints_stopped(volume); };
      co_await require_success("an idle volume writes no checkpoints", checkpoints);
    }
    const auto deletions = [this] { return audit_deleted_volumes(cluster_); };
    co_await require_success("deleted volumes leave nothing behind", deletions);
  }

  Task<> verify_server_loss() {
    for (VolumeClient& volume : volumes_) {
      volume.start_workloads(options_.workload);
    }
    co_await cluster_.get_client().sleep_for(world_.draw_delay({0ms, 5ms}));
    std::ranges::for_each(cluster_.get_nodes(), [](Node& node) { Cluster::cut_power(node); });
    damage_->wipe_server();
    std::ranges::for_each(cluster_.get_nodes(), [this](Node& node) { cluster_.start_node(node); });
    co_await require_service();
  }

  World& world_;
  RandomOptions options_;
  Cluster cluster_;
  std::deque<VolumeClient> volumes_;
  std::optional<DiskDamage> damage_;
  std::optional<FaultInjector> faults_;
  std::optional<SnapshotWorkload> snapshots_;
  bool has_ended_ = false;
  TaskScope tasks_;
};

RunResult run_faults(uint64_t seed, spdlog::level::level_enum log_level) {
  World world(seed);
  const SimulatedLog log(world, log_level);
  RandomOptions options = draw_options(world, seed >= kFirstDefaultExtentSeed);
  if (seed % kSnapshotSeedInterval == 0) {
    enable_snapshots(options);
  }
  spdlog::info(format_options(options));
  world.get_network().get_conditions() = options.network;
  const Threshold::Randomization thresholds(options.threshold_seed);
  RandomRun run(world, options);
  Report& report = run.get_report();
  if (!world.run_until([&] { return run.has_ended(); }, kRunTimeout)) {
    report.add_violation("liveness: the run did not end");
  }
  report.increment_counter("simulation.events", world.get_event_count());
  report.increment_counter("simulation.milliseconds", world.get_elapsed_time() / 1ms);
  return {report.get_violations(), report.get_counters(), world.get_trace_digest()};
}

}  // namespace

RunResult run_seed(uint64_t seed, spdlog::level::level_enum log_level) {
  RunResult result = run_faults(seed, log_level);
  if (result.violations.empty() && seed % kSlowDiskSeedInterval == 0) {
    run_slow_disk_seed(seed, log_level, result);
  }
  return result;
}

}  // namespace firn::sim
