#include "controller/controller.h"

#include "controller/charge_limit_remover.h"
#include "controller/cluster_context.h"
#include "controller/column_auditor.h"
#include "controller/detached_cleaner.h"
#include "controller/disk_monitor.h"
#include "controller/election.h"
#include "controller/host_monitor.h"
#include "controller/label_publisher.h"
#include "controller/move_scheduler.h"
#include "controller/read_error_drainer.h"
#include "controller/record_restorer.h"
#include "controller/repair_scheduler.h"
#include "controller/scrub_scheduler.h"
#include "controller/snapshot_coordinator.h"
#include "controller/snapshot_groups.h"
#include "controller/tombstone_collector.h"
#include "controller/unreliable_disk_drainer.h"
#include "controller/usage_recorder.h"
#include "controller/volume_manager.h"
#include "controller/volume_widener.h"
#include "metadata/history_tracking_store.h"
#include "rpc/control_messages.h"
#include "rpc/rpc_server.h"

namespace firn {
namespace {

// For each kind of request. The others wait in their order of arrival. The VolumeManager has its
// own limit, which excludes the requests that only wait for a transition.
constexpr size_t kRunningRequestCountMax = 64;

// Everything that runs only while this controller leads. Destroying it cancels all of it.
struct Leader {
  explicit Leader(ClusterContext& context)
      : garbage(context),
        monitor(context, garbage,
                [this](DiskId disk_id) { return auditor.may_hold_unrecorded_volume(disk_id); }),
        repair(context, monitor, garbage),
        auditor(context, monitor, repair),
        restorer(context),
        tombstones(context),
        scrub(context, monitor),
        moves(context, monitor, garbage, repair),
        drainer(context, monitor),
        unreliable_disks(context, monitor),
        hosts(context, monitor),
        labels(context, monitor),
        widener(context, monitor, auditor, labels),
        charge_limits(context),
        usage(context),
        snapshots(context, monitor),
        snapshot_groups(context, snapshots),
        detached_cleaner(context, monitor, repair, snapshots.get_dispatcher()),
        volumes(context, monitor, auditor, snapshots) {}

  GarbageMonitor garbage;
  DiskMonitor monitor;
  RepairScheduler repair;
  ColumnAuditor auditor;
  RecordRestorer restorer;
  TombstoneCollector tombstones;
  ScrubScheduler scrub;
  MoveScheduler moves;
  ReadErrorDrainer drainer;
  UnreliableDiskDrainer unreliable_disks;
  HostMonitor hosts;
  LabelPublisher labels;
  VolumeWidener widener;
  ChargeLimitRemover charge_limits;
  UsageRecorder usage;
  SnapshotCoordinator snapshots;
  SnapshotGroups snapshot_groups;
  DetachedCleaner detached_cleaner;
  VolumeManager volumes;
  std::map<RpcMethod, Semaphore> request_permits;
  TaskScope requests;
};

template <typename T>
Task<T> run_with_permit(Semaphore& permits, Task<T> task) {
  const Semaphore::Permit permit = co_await permits.acquire();
  co_return co_await task;
}

}  // namespace

struct Controller::State {
  State(Runtime& runtime, MetadataStore& store, ControllerOptions options)
      : metadata(runtime, store, "controller/" + options.name),
        context(runtime, metadata, std::move(options)),
        server(runtime, context.options.credentials) {}

  Task<> run_elections(std::string address) {
    Election election(context, std::move(address));
    while (!context.disks.is_loaded()) {
      co_await context.disks.get_change_condition().wait();
    }
    while (!context.volumes.is_loaded()) {
      co_await context.volumes.get_change_condition().wait();
    }
    while (true) {
      co_await election.acquire_leadership();
      spdlog::info("controller {} is the leader", context.options.name);
      leader = std::make_unique<Leader>(context);
      co_await election.hold_leadership();
      spdlog::warn("controller {} is no longer the leader", context.options.name);
      leader.reset();
      ++term_number;
      request_finished.notify_all();
    }
  }

  std::unexpected<Error> make_not_leader_error() const {
    return make_error(ErrorCode::Unavailable,
                      "controller {} is not the leader, or cannot reach etcd; try again",
                      context.options.name);
  }

  // Runs the request in the leader's scope, so that the end of the term cancels it.
  template <typename Part, typename Request, typename Reply>
  Task<Result<Reply>> handle_request(Part Leader::* part,
                                     Task<Result<Reply>> (Part::*handler)(Request),
                                     Request request) {
    if (!leader) {
      co_return make_not_leader_error();
    }
    const uint64_t request_term_number = term_number;
    std::optional<Result<Reply>> reply;
    Task<Result<Reply>> task = ((*leader).*part.*handler)(std::move(request));
    if constexpr (std::is_same_v<Part, VolumeManager>) {
      leader->requests.spawn(store_result(std::move(task), reply, request_finished));
    } else {
      Semaphore& permits =
          leader->request_permits.try_emplace(Request::kMethod, kRunningRequestCountMax)
              .first->second;
      leader->requests.spawn(
          store_result(run_with_permit(permits, std::move(task)), reply, request_finished));
    }
    while (!reply && term_number == request_term_number) {
      co_await request_finished.wait();
    }
    co_return reply.value_or(make_not_leader_error());
  }

  Task<Result<EmptyReply>> handle_probe(ProbeControllerRequest request) const {
    if (!leader) {
      co_return make_not_leader_error();
    }
    for (const DiskId disk_id : request.disk_ids) {
      if (leader->monitor.find_status(disk_id) == nullptr) {
        co_return make_error(ErrorCode::Unavailable, "disk {} has not answered the controller",
                             context.describe_disk(disk_id));
      }
    }
    co_return EmptyReply();
  }

  Task<Result<ControllerProgress>> get_progress() const {
    if (!leader) {
      co_return make_not_leader_error();
    }
    ControllerProgress progress = leader->moves.get_progress();
    progress.outdated_label_count = leader->labels.count_outdated_labels();
    progress.unrecorded_volume_ids = leader->auditor.list_unrecorded_volumes();
    progress.silent_disk_ids = leader->monitor.list_silent_disks();
    progress.boot_time = make_boot_time(context.runtime.get_boot_id(), context.runtime.get_time());
    progress.silent_hosts = leader->hosts.list_silent_hosts();
    leader->repair.report_blocked_repairs(progress);
    leader->auditor.report_blocked_creations(progress);
    leader->restorer.report_deferred_volumes(progress);
    leader->widener.report_blocked_widenings(progress);
    std::ranges::copy(leader->garbage.get_silent_agents(),
                      std::back_inserter(progress.silent_agent_names));
    for (const auto& [volume_id, usage] : leader->garbage.get_usages()) {
      progress.sampled_usages.push_back(usage);
    }
    co_return progress;
  }

  HistoryTrackingStore metadata;
  ClusterContext context;
  Condition request_finished;
  uint64_t term_number = 0;
  RpcServer server;
  std::unique_ptr<Leader> leader;  // Its requests refer to the frames of the server's handlers.
  TaskScope tasks;
};

Controller::Controller(Runtime& runtime, MetadataStore& metadata, ControllerOptions options)
    : state_(std::make_unique<State>(runtime, metadata, std::move(options))) {}

Controller::~Controller() = default;

Task<Result<void>> Controller::start() {
  State* state = state_.get();
  state->server.add_handler<CreateVolumeRequest>([state](CreateVolumeRequest request) {
    return state->handle_request(&Leader::volumes, &VolumeManager::create_volume,
                                 std::move(request));
  });
  state->server.add_handler<DeleteVolumeRequest>([state](DeleteVolumeRequest request) {
    return state->handle_request(&Leader::volumes, &VolumeManager::delete_volume,
                                 std::move(request));
  });
  state->server.add_handler<ChangeSnapshotsRequest>([state](ChangeSnapshotsRequest request) {
    return state->handle_request(&Leader::snapshots, &SnapshotCoordinator::change_snapshots,
                                 std::move(request));
  });
  state->server.add_handler<CreateSnapshotGroupRequest>(
      [state](CreateSnapshotGroupRequest request) {
        return state->handle_request(&Leader::snapshot_groups, &SnapshotGroups::create_group,
                                     std::move(request));
      });
  state->server.add_handler<ProbeControllerRequest>(
      [state](ProbeControllerRequest request) { return state->handle_probe(std::move(request)); });
  state->server.add_handler<GetControllerProgressRequest>(
      [state](GetControllerProgressRequest /*request*/) { return state->get_progress(); });
  const ControllerOptions& options = state->context.options;
  const Result<std::string> address = state->server.listen(options.listen_address, options.address);
  FIRN_CO_RETURN_IF_ERROR(address);
  state->tasks.spawn(state->run_elections(*address));
  co_return {};
}

bool Controller::is_leader() const {
  return state_->leader != nullptr;
}

}  // namespace firn
