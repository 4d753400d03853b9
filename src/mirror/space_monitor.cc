#include "mirror/space_monitor.h"

#include <algorithm>

#include "rpc/backpressure_reason.h"

namespace firn {
namespace {

constexpr Duration kSpaceCheckInterval = 1s;
// Lengthens the interval of a check that sends more than 500 requests.
constexpr Duration kSpaceCheckTimePerRequest = 2ms;
constexpr Duration kSpaceQueryTimeout = 2s;
constexpr size_t kSpaceQueryConcurrency = 64;
// Writes on a well-filled cluster often wait for the cleaner, but not this long.
constexpr Duration kOwnSpaceWaitMax = 1s;
// For the volumes outside a mirror, whose own mirrors release their snapshots first.
constexpr Duration kOtherSpaceWaitMax = 3s;
// While no guest waits, a transfer also gets the time that repeating it at this rate would take.
constexpr uint64_t kRepeatedBytesPerSecond = 100 * kMiB;
constexpr Duration kTransferSpaceWaitMax = MirrorContext::kRequestTimeout / 2;
// Lets the sweeps free the released space before further mirrors are selected.
constexpr Duration kReleaseInterval = 5s;
// Less does not justify the full copy that follows a release.
constexpr uint64_t kPinnedBytesMin = kMiB;

std::set<DiskId> list_member_ids(const VolumeRecord& volume) {
  std::set<DiskId> disk_ids;
  for (const ColumnMembership& column : volume.columns) {
    for (const ColumnMember& member : column.members) {
      disk_ids.insert(member.disk_id);
    }
  }
  return disk_ids;
}

bool uses_any_disk(const VolumeRecord& volume, const std::set<DiskId>& disk_ids) {
  return std::ranges::any_of(list_member_ids(volume),
                             [&](DiskId disk_id) { return disk_ids.contains(disk_id); });
}

Duration get_space_wait_time(const VolumeStatus& status) {
  if (status.backpressure_reason != get_reason_name(BackpressureReason::ClusterFull)) {
    return {};
  }
  const std::chrono::duration<double> time(
      std::max(status.backpressure_seconds.value_or(0), status.durability_lag_seconds));
  return std::chrono::duration_cast<Duration>(time);
}

// Returns an upper bound of the replaced data that only mirror snapshots retain. `figures` is a
// VolumeStatus or a VolumeRecord. The `live_bytes` of a clone include inherited data.
uint64_t estimate_pinned_bytes(const auto& figures, bool is_clone) {
  if (is_clone || !figures.used_bytes) {
    return figures.mirror_snapshot_bytes;
  }
  return std::min(figures.mirror_snapshot_bytes,
                  *figures.used_bytes - std::min(*figures.used_bytes, figures.live_bytes));
}

}  // namespace

SpaceMonitor::SpaceMonitor(MirrorContext& context, const RecordCache<MirrorRecord>& mirrors,
                           Handlers handlers)
    : context_(context), mirrors_(mirrors), handlers_(std::move(handlers)) {
  tasks_.spawn(run_checks());
}

Task<> SpaceMonitor::run_checks() {
  while (true) {
    const auto request_count = static_cast<int64_t>(std::exchange(request_count_, 0));
    co_await context_.runtime.sleep_for(
        std::max(kSpaceCheckInterval, request_count * kSpaceCheckTimePerRequest));
    const std::set<DiskId> disk_ids = co_await find_low_space_disks();
    if (disk_ids.empty()) {
      continue;
    }
    const Statuses statuses = co_await query_volumes(disk_ids);
    release_blocked_primaries(statuses);
    const Shortage shortage = find_shortage(statuses, disk_ids);
    if (!shortage.disk_ids.empty() && context_.runtime.get_time() >= next_release_time_) {
      release_largest_mirrors(statuses, shortage);
    }
  }
}

Task<std::set<DiskId>> SpaceMonitor::find_low_space_disks() {
  std::set<DiskId> used_ids;
  for (const auto& [name, mirror] : mirrors_.get_records()) {
    for (const MirrorMember& member : mirror.volumes) {
      if (const VolumeRecord* volume = context_.find_cached_volume(member.name)) {
        used_ids.merge(list_member_ids(*volume));
      }
    }
  }
  const std::vector<DiskId> disk_ids(used_ids.begin(), used_ids.end());
  std::set<DiskId> low_space_ids;
  const auto probe_disk = [&](size_t index) -> Task<Result<void>> {
    const ProbeDiskRequest request{.disk_id = disk_ids[index]};
    const DiskRecord* disk = context_.find_cached_disk(request.disk_id);
    if (disk == nullptr || disk->state != DiskState::Up) {
      co_return Result<void>();
    }
    ++request_count_;
    auto call = context_.rpc.call(disk->address, request);
    const Result<DiskStatus> status =
        co_await run_with_timeout(context_.runtime, kSpaceQueryTimeout, std::move(call));
    if (status && (status->space_state != SpaceState::Normal || status->has_unmet_demand)) {
      low_space_ids.insert(request.disk_id);
    }
    co_return Result<void>();
  };
  co_await run_in_parallel(disk_ids.size(), kSpaceQueryConcurrency, probe_disk);
  co_return low_space_ids;
}

auto SpaceMonitor::query_volumes(std::set<DiskId> disk_ids) -> Task<Statuses> {
  std::vector<std::pair<std::string, std::string>> attachments;  // Volume name and agent name.
  for (const auto& [name, volume] : context_.get_cached_volumes()) {
    if (volume.is_attached() && uses_any_disk(volume, disk_ids)) {
      attachments.emplace_back(name, volume.attachment->agent_name);
    }
  }
  Statuses statuses;
  std::set<std::string> silent_agents;
  const auto query_volume = [&](size_t index) -> Task<Result<void>> {
    const GetVolumeStatusRequest request{attachments[index].first};
    const std::string& agent_name = attachments[index].second;
    if (silent_agents.contains(agent_name)) {
      co_return Result<void>();
    }
    ++request_count_;
    auto call = context_.call_agent(agent_name, request.name, request);
    Result<VolumeStatus> status =
        co_await run_with_timeout(context_.runtime, kSpaceQueryTimeout, std::move(call));
    if (status) {
      statuses[request.name] = std::move(*status);
    } else if (status.error().code == ErrorCode::Timeout) {
      silent_agents.insert(agent_name);
    }
    co_return Result<void>();
  };
  co_await run_in_parallel(attachments.size(), kSpaceQueryConcurrency, query_volume);
  co_return statuses;
}

auto SpaceMonitor::find_shortage(const Statuses& statuses, const std::set<DiskId>& disk_ids)
    -> Shortage {
  Shortage shortage;
  for (const auto& [name, status] : statuses) {
    const Duration wait_time = get_space_wait_time(status);
    if (const VolumeRecord* volume = context_.find_cached_volume(name);
        volume != nullptr && wait_time >= kOtherSpaceWaitMax) {
      shortage.disk_ids.merge(list_member_ids(*volume));
      shortage.blocks_guest |= !is_standby(*volume);
      shortage.wait_time = std::max(shortage.wait_time, wait_time);
    }
  }
  std::erase_if(shortage.disk_ids, [&](DiskId disk_id) { return !disk_ids.contains(disk_id); });
  return shortage;
}

// Full disks admit only the overwrites of data that no snapshot retains, so these mirrors release
// their snapshots however little those pin.
void SpaceMonitor::release_blocked_primaries(const Statuses& statuses) {
  const auto is_blocked = [&](const MirrorMember& member) {
    const auto entry = statuses.find(member.name);
    return entry != statuses.end() && get_space_wait_time(entry->second) >= kOwnSpaceWaitMax;
  };
  for (const auto& [name, mirror] : mirrors_.get_records()) {
    if (mirror.role == MirrorRole::Primary && std::ranges::any_of(mirror.volumes, is_blocked) &&
        handlers_.can_release(mirror)) {
      request_release(mirror);
    }
  }
}

// Selects the fewest mirrors that have half of the freeable space.
void SpaceMonitor::release_largest_mirrors(const Statuses& statuses, const Shortage& shortage) {
  std::multimap<uint64_t, const MirrorRecord*, std::greater<>> candidates;  // By freeable bytes.
  uint64_t total_bytes = 0;
  for (const auto& [name, mirror] : mirrors_.get_records()) {
    const bool is_sender =
        mirror.role == MirrorRole::Primary || mirror.role == MirrorRole::Demoting;
    if ((mirror.role == MirrorRole::Standby || (is_sender && shortage.blocks_guest)) &&
        handlers_.can_release(mirror)) {
      if (const uint64_t bytes = estimate_freeable_bytes(mirror, statuses, shortage.disk_ids)) {
        candidates.emplace(bytes, &mirror);
        total_bytes += bytes;
      }
    }
  }
  uint64_t released_bytes = 0;
  for (const auto& [bytes, mirror] : candidates) {
    const Duration repetition_time = std::chrono::seconds(bytes / kRepeatedBytesPerSecond);
    const Duration wait_time_max =
        std::min(kOtherSpaceWaitMax + repetition_time, kTransferSpaceWaitMax);
    if (2 * released_bytes >= total_bytes ||
        (!shortage.blocks_guest && shortage.wait_time < wait_time_max)) {
      return;
    }
    request_release(*mirror);
    released_bytes += bytes;
  }
}

uint64_t SpaceMonitor::estimate_freeable_bytes(const MirrorRecord& mirror, const Statuses& statuses,
                                               const std::set<DiskId>& disk_ids) {
  uint64_t pinned_bytes = 0;
  uint64_t stored_bytes = 0;
  bool uses_disk = false;
  for (const MirrorMember& member : mirror.volumes) {
    const VolumeRecord* volume = context_.find_cached_volume(member.name);
    if (volume == nullptr || !uses_any_disk(*volume, disk_ids)) {
      continue;
    }
    uses_disk = true;
    const auto add_figures = [&](const auto& figures) {
      pinned_bytes += estimate_pinned_bytes(figures, volume->origin.has_value());
      stored_bytes += figures.stored_bytes;
    };
    if (const auto entry = statuses.find(member.name); entry != statuses.end()) {
      add_figures(entry->second);
    } else {
      add_figures(*volume);
    }
  }
  if (mirror.role != MirrorRole::Standby) {
    return pinned_bytes >= kPinnedBytesMin ? pinned_bytes : 0;
  }
  const uint64_t uncommitted_bytes = uses_disk ? handlers_.get_uncommitted_bytes(mirror) : 0;
  // An earlier leader has received that transfer.
  return uncommitted_bytes == 0 && mirror.progress ? stored_bytes : uncommitted_bytes;
}

void SpaceMonitor::request_release(const MirrorRecord& mirror) {
  next_release_time_ = context_.runtime.get_time() + kReleaseInterval;
  handlers_.request_release(mirror);
}

}  // namespace firn
