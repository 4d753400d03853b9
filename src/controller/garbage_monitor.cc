#include "controller/garbage_monitor.h"

#include <algorithm>

#include "controller/copysets.h"
#include "controller/project_usage.h"
#include "metadata/record_store.h"

namespace firn {
namespace {

constexpr int kProbesPerSample = 10;
constexpr size_t kAgentConcurrency = 64;
constexpr size_t kDiskConcurrency = 64;

bool has_incomplete_column(const VolumeRecord& volume) {
  return volume.lifecycle == VolumeLifecycle::Ready &&
         std::ranges::any_of(volume.columns, [](const ColumnMembership& column) {
           return column.members.size() != kReplicaCount ||
                  column.count_members(MemberState::Active) != kReplicaCount;
         });
}

}  // namespace

GarbageMonitor::GarbageMonitor(ClusterContext& context) : context_(context) {
  tasks_.spawn(run_samples());
}

void GarbageMonitor::request_column_sizes() {
  are_column_sizes_requested_ = true;
  column_sizes_requested_.notify_all();
}

Task<std::map<DiskId, DiskStatus>> GarbageMonitor::list_disks() {
  std::vector<DiskId> disk_ids;
  for (const auto& [key, disk] : context_.disks.get_records()) {
    if (disk.state == DiskState::Up) {
      disk_ids.push_back(disk.id);
    }
  }
  std::map<DiskId, DiskStatus> statuses;
  const std::function<Task<Result<void>>(size_t)> list = [&](size_t index) -> Task<Result<void>> {
    const ProbeDiskRequest request{.disk_id = disk_ids[index], .lists_columns = true};
    Result<DiskStatus> status =
        co_await context_.call_disk(request.disk_id, request, 2 * context_.options.probe_interval);
    if (status) {
      statuses[request.disk_id] = std::move(*status);
    }
    co_return Result<void>();
  };
  co_await run_in_parallel(disk_ids.size(), kDiskConcurrency, list);
  co_return statuses;
}

Task<> GarbageMonitor::run_samples() {
  while (true) {
    const bool lists_columns =
        are_column_sizes_requested_ ||
        std::ranges::any_of(context_.volumes.get_records(),
                            [](const auto& entry) { return has_incomplete_column(entry.second); });
    co_await refresh_accounts(lists_columns);
    are_column_sizes_requested_ &= !lists_columns;
    const TimePoint end_time = context_.runtime.get_time();
    const Duration probe_interval = context_.options.probe_interval;
    if (has_column_sizes_) {
      co_await context_.runtime.sleep_for(probe_interval);
    }
    if (!are_column_sizes_requested_) {
      co_await context_.runtime.wait_until(column_sizes_requested_,
                                           end_time + (kProbesPerSample * probe_interval));
    }
  }
}

Task<std::set<VolumeId>> GarbageMonitor::query_agents() {
  std::map<std::string, std::vector<std::pair<std::string, VolumeId>>> attachments;  // By agent.
  std::set<VolumeId> unanswered_ids;
  for (const auto& [name, record] : context_.volumes.get_records()) {
    if (record.is_attached()) {
      attachments[record.attachment->agent_name].emplace_back(name, record.id);
      unanswered_ids.insert(record.id);
    }
  }
  std::set<std::string> silent_agents;
  const std::function<Task<Result<void>>(size_t)> query_agent =
      [&](size_t index) -> Task<Result<void>> {
    const auto& entry = *std::next(attachments.begin(), static_cast<ptrdiff_t>(index));
    const auto agent = co_await find_record<AgentRecord>(context_.metadata, entry.first);
    if (!agent || !*agent || (*agent)->shard_addresses.empty()) {
      co_return Result<void>();
    }
    const std::vector<std::string>& addresses = (*agent)->shard_addresses;
    for (const std::pair<std::string, VolumeId>& volume : entry.second) {
      const GetVolumeStatusRequest request{volume.first};
      auto call =
          context_.rpc.call(addresses[get_shard_index(volume.first, addresses.size())], request);
      const Result<VolumeStatus> status = co_await run_with_timeout(
          context_.runtime, 2 * context_.options.probe_interval, std::move(call));
      if (has_error_code(status, ErrorCode::Timeout)) {
        silent_agents.insert(entry.first);
        break;
      }
      if (const VolumeRecord* record = context_.find_volume(volume.first, volume.second);
          status && record != nullptr) {
        volumes_[record->id] = compute_volume_space(*record, &*status);
        const uint64_t snapshot_bytes = get_billed_snapshot_bytes(*status);
        usages_[record->id] = {record->id, status->live_bytes + snapshot_bytes, snapshot_bytes};
        unanswered_ids.erase(record->id);
      }
    }
    co_return Result<void>();
  };
  co_await run_in_parallel(attachments.size(), kAgentConcurrency, query_agent);
  silent_agents_ = std::move(silent_agents);
  co_return unanswered_ids;
}

Task<> GarbageMonitor::refresh_accounts(bool lists_columns) {
  const std::set<VolumeId> unanswered_ids = co_await query_agents();
  std::map<DiskId, DiskStatus> statuses;
  if (lists_columns) {
    statuses = co_await list_disks();
  }
  std::vector<SpaceAccounts::Disk> disks;
  disks.reserve(statuses.size());
  for (const auto& [disk_id, status] : statuses) {
    disks.push_back({disk_id, &status});
  }
  auto previous_spaces = std::exchange(volumes_, {});
  auto previous_usages = std::exchange(usages_, {});
  std::vector<SpaceAccounts::Volume> volumes;
  for (const auto& [name, record] : context_.volumes.get_records()) {
    if (!record.is_attached()) {
      volumes.push_back({&record, compute_volume_space(record, nullptr)});
      continue;
    }
    VolumeSpace& space = volumes_[record.id] = std::move(previous_spaces[record.id]);
    if (unanswered_ids.contains(record.id)) {
      space.column_allocated_bytes.clear();  // The volume may have grown since.
    }
    volumes.push_back({&record, space});
    if (!record.project.empty()) {
      usages_.insert(previous_usages.extract(record.id));
    }
  }
  accounts_ = {volumes, disks};
  if (!std::exchange(has_column_sizes_, lists_columns) && lists_columns) {
    column_sizes_listed_.notify_all();
  }
}

}  // namespace firn
