#include "controller/scrub_request.h"

#include <map>

#include "controller/cluster_context.h"
#include "controller/copysets.h"

namespace firn {
namespace {

constexpr int kAttemptCountMax = 5;
constexpr Duration kRetryInterval = 500ms;
constexpr Duration kProbeInterval = 2s;
constexpr Duration kOutageTimeout = 20s;

struct QueuedReplica {
  const VolumeRecord* volume = nullptr;
  uint32_t column_index = 0;
};

// Sends scrub requests to one disk. They have no timeout, so probes detect an outage: a server that
// is unreachable, or a device that is stalled, for kOutageTimeout.
class ScrubDiskClient {
 public:
  ScrubDiskClient(Clock& clock, RpcClient& rpc, const DiskReport& disk)
      : clock_(clock), rpc_(rpc), disk_(disk.record), is_available_(disk.status.has_value()) {
    if (is_available_) {
      probes_.spawn(run_probes());
    }
  }

  bool is_available() const { return is_available_; }

  Task<Result<ReplicaReply>> send_request(ScrubColumnRequest request) {
    std::optional<Result<ReplicaReply>> reply;
    TaskScope call;
    call.spawn(store_result(rpc_.call(disk_.address, request), reply, changed_));
    while (!reply && is_available_) {
      co_await changed_.wait();
    }
    co_return reply.value_or(make_error(ErrorCode::Unavailable, "the disk has stopped responding"));
  }

 private:
  Task<> run_probes() {
    const ProbeDiskRequest request{disk_.id};
    TimePoint deadline = TimePoint::max();
    while (true) {
      co_await clock_.sleep_for(kProbeInterval);
      const Result<DiskStatus> status = co_await rpc_.call(disk_.address, request);
      deadline = status ? TimePoint::max() : std::min(deadline, clock_.get_time() + kOutageTimeout);
      is_available_ = clock_.get_time() < deadline;
      changed_.notify_all();
    }
  }

  Clock& clock_;
  RpcClient& rpc_;
  const DiskRecord& disk_;
  bool is_available_;
  Condition changed_;
  TaskScope probes_;
};

class Scrubber {
 public:
  Scrubber(Clock& clock, RpcClient& rpc, std::function<void(const ScrubOutcome&)> report_progress)
      : clock_(clock), rpc_(rpc), report_progress_(std::move(report_progress)) {}

  Task<> scrub_disk(const DiskReport& disk, const std::vector<QueuedReplica>& replicas,
                    const ScrubOutcome& previous) {
    ScrubDiskClient client(clock_, rpc_, disk);
    for (const QueuedReplica& replica : replicas) {
      const ScrubColumnRequest request{
          make_replica_target(*replica.volume, replica.column_index, disk.record.id)};
      Semaphore& lock = column_locks_.try_emplace(request.target.column_id, 1).first->second;
      const Semaphore::Permit permit = co_await lock.acquire();
      const std::pair key(request.target.column_id, disk.record.id);
      Result<void>& result = outcome.results[key];
      if (previous.results.contains(key)) {
        result = previous.results.at(key);
      } else {
        result = co_await scrub_replica(client, request);
      }
      if (result) {
        ++outcome.scrubbed_count;
      } else {
        outcome.failures.push_back(fmt::format("volume {} column {} on disk {}: {}",
                                               replica.volume->name, replica.column_index,
                                               disk.record.name, result.error().message));
      }
      report_progress_(outcome);
    }
  }

  ScrubOutcome outcome;

 private:
  // A disk that is no longer a member needs no scrub.
  Task<Result<void>> scrub_replica(ScrubDiskClient& client, ScrubColumnRequest request) {
    Result<void> result = make_error(ErrorCode::Unavailable, "the disk does not respond");
    for (int attempt = 0; client.is_available() && attempt < kAttemptCountMax; ++attempt) {
      const Result<ReplicaReply> reply = co_await client.send_request(request);
      if (!reply) {
        result = forward_error(reply);
        co_await clock_.sleep_for(kRetryInterval);
        continue;
      }
      const std::optional<ColumnState>& state = reply->status.newer_state;
      if (!state || state->membership.find_member(request.target.disk_id) == nullptr) {
        co_return {};
      }
      request.target.state = *state;
      result = make_error(ErrorCode::Conflict, "the column keeps changing");
    }
    co_return result;
  }

  Clock& clock_;
  RpcClient& rpc_;
  std::function<void(const ScrubOutcome&)> report_progress_;
  std::map<ColumnId, Semaphore> column_locks_;
};

}  // namespace

Task<ScrubOutcome> scrub_replicas(Clock& clock, RpcClient& rpc, const ClusterHealth& cluster,
                                  ScrubSelection selection, const ScrubOutcome& previous,
                                  std::function<void(const ScrubOutcome&)> report_progress) {
  Scrubber scrubber(clock, rpc, std::move(report_progress));
  std::map<DiskId, std::vector<QueuedReplica>> queues;
  for (const VolumeReport& report : cluster.volumes) {
    const VolumeRecord& volume = report.record;
    if (volume.lifecycle != VolumeLifecycle::Ready ||
        (!selection.volume_ids.empty() && !selection.volume_ids.contains(volume.id))) {
      continue;
    }
    for (uint32_t index = 0; index < volume.columns.size(); ++index) {
      if (selection.disk_ids.empty() &&
          volume.columns[index].count_members(MemberState::Active) == 0) {
        scrubber.outcome.replica_count += kReplicaCount;
        scrubber.outcome.failures.push_back(
            fmt::format("volume {} column {}: it has no active member", volume.name, index));
      }
      for (const ColumnMember& member : volume.columns[index].members) {
        if (member.state == MemberState::Active &&
            (selection.disk_ids.empty() || selection.disk_ids.contains(member.disk_id))) {
          queues[member.disk_id].push_back({&volume, index});
          ++scrubber.outcome.replica_count;
        }
      }
    }
  }
  TaskScope tasks;
  for (const DiskReport& disk : cluster.disks) {
    tasks.spawn(scrubber.scrub_disk(disk, queues[disk.record.id], previous));
  }
  co_await tasks.join();
  co_return std::move(scrubber.outcome);
}

}  // namespace firn
