#include "controller/garbage_monitor.h"

#include <algorithm>

#include "controller/copysets.h"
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

const VolumeSpace& GarbageMonitor::get_volume_space(VolumeId volume_id) const {
  static const VolumeSpace kUnknownSpace;
  const auto volume = volumes_.find(volume_id);
  return volume == volumes_.end() ? kUnknownSpace : volume->second;
}

uint64_t GarbageMonitor::get_garbage_bytes(DiskId disk_id) const {
  const auto disk = disks_.find(disk_id);
  return disk == disks_.end() ? 0 : disk->second;
}

uint64_t GarbageMonitor::get_column_live_bytes(ColumnId column_id) const {
  const auto column = column_live_bytes_.find(column_id);
  return column == column_live_bytes_.end()
             ? get_volume_space(column_id.volume_id).column_live_bytes
             : column->second;
}

void GarbageMonitor::request_column_sizes() {
  are_column_sizes_requested_ = true;
  column_sizes_requested_.notify_all();
}

// Follows a sample, because the garbage and the used bytes change together.
Task<> GarbageMonitor::refresh_column_sizes() {
  std::vector<DiskId> disk_ids;
  const bool needs_sizes =
      are_column_sizes_requested_ ||
      std::ranges::any_of(context_.volumes.get_records(),
                          [](const auto& entry) { return has_incomplete_column(entry.second); });
  if (needs_sizes) {
    for (const auto& [key, disk] : context_.disks.get_records()) {
      if (disk.state == DiskState::Up) {
        disk_ids.push_back(disk.id);
      }
    }
  }
  std::map<ColumnId, uint64_t> sizes;
  const std::function<Task<Result<void>>(size_t)> list = [&](size_t index) -> Task<Result<void>> {
    const ListColumnsRequest request{disk_ids[index]};
    const auto reply =
        co_await context_.call_disk(request.disk_id, request, 2 * context_.options.probe_interval);
    if (!reply) {
      co_return Result<void>();
    }
    for (const ColumnSummary& column : reply->columns) {
      // A member that has missed a manifest still has the extents that it deletes.
      const ColumnMember* member = column.state.membership.find_member(request.disk_id);
      if (member != nullptr && member->state == MemberState::Active && !column.catching_up) {
        const uint64_t garbage_bytes =
            get_volume_space(column.column_id.volume_id).get_garbage_bytes(column.column_id.index);
        uint64_t& size = sizes[column.column_id];
        size = std::max(size, column.used_bytes - std::min(column.used_bytes, garbage_bytes));
      }
    }
    co_return Result<void>();
  };
  co_await run_in_parallel(disk_ids.size(), kDiskConcurrency, list);
  // An earlier sample may count garbage that has been freed since.
  for (auto& [column_id, size] : sizes) {
    if (unanswered_ids_.contains(column_id.volume_id)) {
      size = std::max(size, get_column_live_bytes(column_id));
    }
  }
  column_live_bytes_ = std::move(sizes);
  are_column_sizes_requested_ &= !needs_sizes;
  if (!std::exchange(has_column_sizes_, needs_sizes) && needs_sizes) {
    column_sizes_listed_.notify_all();
  }
}

Task<> GarbageMonitor::run_samples() {
  while (true) {
    co_await refresh_samples();
    co_await refresh_column_sizes();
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

Task<> GarbageMonitor::refresh_samples() {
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
        usages_[record->id] = {record->id, status->live_bytes + status->snapshot_bytes,
                               status->snapshot_bytes};
        unanswered_ids.erase(record->id);
      }
    }
    co_return Result<void>();
  };
  co_await run_in_parallel(attachments.size(), kAgentConcurrency, query_agent);
  silent_agents_ = std::move(silent_agents);
  unanswered_ids_ = std::move(unanswered_ids);

  std::unordered_map<VolumeId, VolumeSpace> previous = std::exchange(volumes_, {});
  auto previous_usages = std::exchange(usages_, {});
  disks_.clear();
  for (const auto& [name, record] : context_.volumes.get_records()) {
    VolumeSpace& space = volumes_[record.id];
    space = record.is_attached() ? std::move(previous[record.id])
                                 : compute_volume_space(record, nullptr);
    add_disk_garbage(record, space, disks_);
    if (record.is_attached() && !record.project.empty()) {
      usages_.insert(previous_usages.extract(record.id));
    }
  }
}

}  // namespace firn
