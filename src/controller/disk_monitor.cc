#include "controller/disk_monitor.h"

#include <algorithm>
#include <map>
#include <set>

#include "metadata/rebuild_state.h"

namespace firn {
namespace {

// A probe that a pause of the controller made time out proves nothing by itself.
constexpr uint32_t kMissingFailureCountMin = 2;
constexpr Duration kUnreachedTimeout = 24h;  // For a call that its caller cancels.

struct ServerCounts {
  std::set<std::string> all;
  std::set<std::string> responding;
};

void remove_members(std::set<DiskId>& disk_ids, const VolumeRecord& volume) {
  for (const ColumnMembership& column : volume.columns) {
    for (const ColumnMember& member : column.members) {
      disk_ids.erase(member.disk_id);
    }
  }
}

}  // namespace

DiskMonitor::DiskMonitor(ClusterContext& context, const GarbageMonitor& garbage,
                         std::function<bool(DiskId)> may_hold_unrecorded_volume)
    : context_(context),
      garbage_(garbage),
      may_hold_unrecorded_volume_(std::move(may_hold_unrecorded_volume)) {
  tasks_.spawn(run_evaluation());
  tasks_.spawn(run_record_updates());
}

DiskCondition DiskMonitor::get_condition(DiskId disk_id) const {
  const auto disk = disks_.find(disk_id);
  return disk == disks_.end() ? DiskCondition::Unknown : disk->second.condition;
}

std::set<DiskId> DiskMonitor::list_disks_in_condition(DiskCondition condition_min) const {
  std::set<DiskId> disk_ids;
  for (const auto& [disk_id, disk] : disks_) {
    if (disk.condition >= condition_min) {
      disk_ids.insert(disk_id);
    }
  }
  return disk_ids;
}

std::vector<DiskId> DiskMonitor::list_silent_disks() const {
  std::vector<DiskId> disk_ids;
  for (const auto& [disk_id, disk] : disks_) {
    if (disk.failure_count > 0 && disk.condition != DiskCondition::DeclaredLost) {
      disk_ids.push_back(disk_id);
    }
  }
  std::ranges::sort(disk_ids);
  return disk_ids;
}

std::map<DiskId, TimePoint> DiskMonitor::list_unexplained_outages() const {
  std::map<DiskId, TimePoint> start_times;
  for (const auto& [disk_id, disk] : disks_) {
    if (disk.condition == DiskCondition::Missing && !disk.is_outage_explained) {
      start_times[disk_id] =
          std::max({*disk.outage_time, disk.isolation_time, disk.rack_outage_time});
    }
  }
  return start_times;
}

const DiskStatus* DiskMonitor::find_status(DiskId disk_id) const {
  const auto disk = disks_.find(disk_id);
  return disk == disks_.end() || !disk->second.status ? nullptr : &*disk->second.status;
}

DiskSpace DiskMonitor::get_space(DiskId disk_id) const {
  const DiskStatus* status = find_status(disk_id);
  return status == nullptr ? DiskSpace() : garbage_.get_accounts().get_disk_space(disk_id, *status);
}

Task<> DiskMonitor::wait_for_registered_disks(const std::vector<DiskRecord>& disks) const {
  const ControllerOptions& options = context_.options;
  const TimePoint deadline = context_.runtime.get_time() +
                             options.missing_timeout / kMissingFailureCountMin +
                             2 * options.probe_interval;
  const auto is_awaited = [this](const DiskRecord& disk) {
    return disk.state == DiskState::Up && is_silent(disk.id);
  };
  while (std::ranges::any_of(disks, is_awaited) && context_.runtime.get_time() < deadline) {
    co_await context_.runtime.sleep_for(options.probe_interval / 2);
  }
}

bool DiskMonitor::is_silent(DiskId disk_id) const {
  const auto disk = disks_.find(disk_id);
  return disk != disks_.end() && disk->second.failure_count > 0;
}

Topology DiskMonitor::build_topology(const std::vector<DiskRecord>& disks) const {
  Topology topology(disks);
  for (const DiskRecord& record : disks) {
    if (record.extent_blocks == 0) {
      continue;  // A rebuild's placeholder, whose server may have registered since the listing.
    }
    if (const DiskStatus* status = find_status(record.id); status != nullptr) {
      const DiskSpace space = get_space(record.id);
      if (record.state != DiskState::Lost && status->failure.empty() &&
          space.count_free_columns() > 0 &&
          (status->space_state != SpaceState::Full || !space.is_full)) {
        topology.add_usable_disk(record, space.get_occupied_bytes());
      }
    } else if (record.state == DiskState::Up && !is_silent(record.id)) {
      topology.add_usable_disk(record, 0);
    }
  }
  for (const auto& [name, volume] : context_.volumes.get_records()) {
    topology.add_volume_load(volume, garbage_.get_accounts().get_mean_live_bytes(volume.id));
  }
  return topology;
}

Topology DiskMonitor::build_topology() const {
  return build_topology(context_.list_disks());
}

std::vector<DiskRecord> DiskMonitor::list_disks_for_repair() const {
  std::vector<DiskRecord> disks = context_.list_disks();
  for (DiskRecord& disk : disks) {
    if (get_condition(disk.id) == DiskCondition::Replaceable) {
      disk.state = DiskState::Lost;
    }
  }
  return disks;
}

void DiskMonitor::add_unavailable_domain(Topology& topology,
                                         const std::vector<DiskRecord>& disks) const {
  std::set<uint32_t> usable_domains;
  for (const PlacementDisk& disk : topology.get_usable_disks()) {
    usable_domains.insert(disk.domain);
  }
  std::map<uint32_t, std::vector<DiskRecord>> unavailable_disks;  // By domain.
  for (const DiskRecord& disk : disks) {
    const DiskStatus* status = find_status(disk.id);
    const uint32_t domain = topology.describe_disk(disk).domain;
    if (!usable_domains.contains(domain) && disk.state != DiskState::Lost && !disk.draining &&
        disk.extent_blocks != 0 &&
        (disk.in_maintenance || status == nullptr || !status->failure.empty())) {
      unavailable_disks[domain].emplace_back(disk).in_maintenance = false;
    }
  }
  if (usable_domains.size() != kReplicaCount - 1 || unavailable_disks.empty()) {
    return;
  }
  const auto largest = std::ranges::max_element(
      unavailable_disks, {}, [](const auto& entry) { return entry.second.size(); });
  for (const DiskRecord& disk : largest->second) {
    topology.add_usable_disk(disk, 0);
  }
}

// A probe stays outstanding after it has counted as failed. A server or a link that is overloaded
// may answer every probe late, and its disks are not missing.
Task<> DiskMonitor::run_probes(DiskId disk_id, MonitoredDisk& disk) {
  const ProbeDiskRequest request{disk_id};
  const Duration timeout = context_.options.missing_timeout / kMissingFailureCountMin;
  while (true) {
    const TimePoint start_time = context_.runtime.get_time();
    std::optional<Result<DiskStatus>> status;
    Condition replied;
    TaskScope call;
    call.spawn(
        store_result(context_.call_disk(disk_id, request, kUnreachedTimeout), status, replied));
    if (!status) {
      co_await context_.runtime.wait_for(replied, timeout);
    }
    const bool is_late = !status;
    if (is_late) {
      record_probe(disk, std::nullopt, start_time);
      co_await context_.runtime.wait_for(replied, context_.options.probe_interval + timeout);
    }
    call.cancel();
    if (status && *status) {
      record_probe(disk, std::move(**status), start_time);
    } else if (!status || !is_late) {  // A late error may stem from a pause of the controller.
      record_probe(disk, std::nullopt, start_time);
    }
    co_await context_.runtime.sleep_for(context_.options.probe_interval);
  }
}

void DiskMonitor::record_probe(MonitoredDisk& disk, std::optional<DiskStatus> status,
                               TimePoint start_time) {
  if (status && status->failure.empty()) {
    disk.outage_time.reset();
    disk.grace_period_ended = false;
    disk.condition = DiskCondition::Healthy;
  } else if (!disk.outage_time) {
    disk.outage_time = start_time;
    disk.condition = DiskCondition::Unknown;
  }
  if (status && (!disk.status || disk.status->incarnation != status->incarnation)) {
    ++return_count_;
  }
  disk.probe_time = start_time;
  disk.failure_count = status ? 0 : disk.failure_count + 1;
  disk.status = std::move(status);
}

Task<> DiskMonitor::run_evaluation() {
  while (true) {
    if (std::exchange(have_records_changed_, false)) {
      start_and_stop_probes();
    }
    if (isolated_ || std::ranges::any_of(disks_, [](const auto& entry) {
          return entry.second.outage_time && entry.second.condition != DiskCondition::DeclaredLost;
        })) {
      evaluate_disks();
    }
    co_await context_.runtime.wait_for(context_.disks.get_change_condition(),
                                       context_.options.probe_interval);
  }
}

void DiskMonitor::start_and_stop_probes() {
  std::erase_if(disks_,
                [this](const auto& entry) { return context_.find_disk(entry.first) == nullptr; });
  for (const auto& [key, record] : context_.disks.get_records()) {
    MonitoredDisk& disk = disks_[record.id];
    if (std::exchange(disk.recorded_state, record.state) != record.state) {
      disk.record_time = context_.runtime.get_time();
    }
    if (record.state == DiskState::Lost) {
      disk.tasks.cancel();
      disk.status.reset();
      disk.condition = DiskCondition::DeclaredLost;
    } else if (disk.tasks.empty()) {
      disk.tasks.spawn(run_probes(record.id, disk));
    }
  }
}

// A probe from before a pause of the controller says nothing about the time since.
bool DiskMonitor::is_missing(const MonitoredDisk& disk) const {
  const ControllerOptions& options = context_.options;
  const TimePoint now = context_.runtime.get_time();
  return disk.failure_count >= kMissingFailureCountMin && disk.outage_time &&
         now - *disk.outage_time >= options.missing_timeout &&
         now - disk.probe_time <= 2 * (options.missing_timeout + options.probe_interval);
}

void DiskMonitor::evaluate_disks() {
  ServerCounts servers;
  std::map<std::string, ServerCounts> racks;
  for (const auto& [key, record] : context_.disks.get_records()) {
    if (record.state == DiskState::Lost) {
      continue;
    }
    for (ServerCounts* counts : {&servers, &racks[record.rack]}) {
      counts->all.insert(record.server_name);
      if (disks_[record.id].failure_count == 0) {
        counts->responding.insert(record.server_name);
      }
    }
  }
  if (const bool isolated = is_server_minority(servers.responding.size(), servers.all.size());
      isolated != std::exchange(isolated_, isolated)) {
    spdlog::warn("{} of {} servers respond: missing disks are {}", servers.responding.size(),
                 servers.all.size(), isolated ? "not replaced" : "replaced again");
  }

  const TimePoint now = context_.runtime.get_time();
  for (const auto& [key, record] : context_.disks.get_records()) {
    MonitoredDisk& disk = disks_[record.id];
    if (record.state == DiskState::Lost || !disk.outage_time) {
      continue;
    }
    const ServerCounts& rack = racks[record.rack];
    if (!record.rack.empty() && rack.all.size() > 1 && rack.responding.empty()) {
      disk.rack_outage_time = now;
    }
    if (isolated_ || record.in_maintenance) {
      disk.isolation_time = now;
    }
    disk.is_outage_explained = std::max(disk.isolation_time, disk.rack_outage_time) == now;
    const TimePoint start_time = std::max(*disk.outage_time, disk.isolation_time);
    const bool has_failed = disk.status.has_value();
    const bool is_down = !isolated_ && (has_failed || is_missing(disk));
    disk.grace_period_ended =
        is_down && !record.in_maintenance &&
        (now - std::max(start_time, disk.rack_outage_time) >= context_.options.lost_grace_period ||
         now - start_time >= context_.options.rack_lost_grace_period);
    if (!is_down) {
      disk.condition = DiskCondition::Unknown;
    } else {
      const bool is_given_up = record.draining && !record.in_maintenance;
      disk.condition = has_failed || disk.grace_period_ended || is_given_up
                           ? DiskCondition::Replaceable
                           : DiskCondition::Missing;
    }
  }
}

// A probe from before a restarted server's registration must not overwrite that registration.
std::optional<DiskState> DiskMonitor::get_observed_state(DiskId disk_id) const {
  const auto entry = disks_.find(disk_id);
  if (entry == disks_.end() || entry->second.probe_time < entry->second.record_time) {
    return std::nullopt;
  }
  const MonitoredDisk& disk = entry->second;
  if (disk.status) {
    return disk.status->failure.empty() ? DiskState::Up : DiskState::Failed;
  }
  return is_missing(disk) ? std::optional(DiskState::Missing) : std::nullopt;
}

Task<> DiskMonitor::run_record_updates() {
  while (true) {
    co_await context_.runtime.sleep_for(context_.options.probe_interval);
    std::vector<DiskId> disk_ids;
    for (const auto& [key, record] : context_.disks.get_records()) {
      if (record.state != DiskState::Lost &&
          get_observed_state(record.id).value_or(record.state) != record.state) {
        disk_ids.push_back(record.id);
      }
    }
    const std::function<Task<Result<void>>(size_t)> write = [&](size_t index) {
      return write_state(disk_ids[index], false);
    };
    const Result<void> written =
        co_await run_in_parallel(disk_ids.size(), context_.options.metadata_concurrency, write);
    if (written) {
      co_await declare_unused_disks_lost();
    }
  }
}

Task<Result<void>> DiskMonitor::write_state(DiskId disk_id, bool declare_lost) {
  const RecordMutation<DiskRecord> mutate = [&](std::optional<DiskRecord>& record) -> Result<void> {
    const auto disk = disks_.find(disk_id);
    if (record && record->state != DiskState::Lost && disk != disks_.end() &&
        record->state == disk->second.recorded_state) {
      record->state = declare_lost && disk->second.grace_period_ended
                          ? DiskState::Lost
                          : get_observed_state(disk_id).value_or(record->state);
    }
    return {};
  };
  const auto record =
      co_await update_record<DiskRecord>(context_.metadata, format_id(disk_id), mutate);
  FIRN_CO_RETURN_IF_ERROR(record);
  if (*record) {
    spdlog::info("disk {} is {}", context_.describe_disk(disk_id),
                 format_disk_state((*record)->state));
  }
  co_return {};
}

// DiskState::Lost permits columns with one active member, so the controller sets it only for a disk
// that it has replaced in every column.
Task<> DiskMonitor::declare_unused_disks_lost() {
  std::set<DiskId> disk_ids;
  for (const auto& [disk_id, disk] : disks_) {
    if (disk.grace_period_ended && disk.condition == DiskCondition::Replaceable) {
      disk_ids.insert(disk_id);
    }
  }
  for (const auto& [name, volume] : context_.volumes.get_records()) {
    if (!disk_ids.empty()) {
      remove_members(disk_ids, volume);
    }
  }
  std::erase_if(disk_ids, std::ref(may_hold_unrecorded_volume_));
  if (disk_ids.empty()) {
    co_return;
  }
  const auto volumes = co_await list_records<VolumeRecord>(context_.metadata);
  // While the metadata is missing or being rebuilt, a disk may be in columns that no record names.
  const Result<bool> is_rebuilding = co_await is_rebuild_incomplete(context_.metadata);
  if (!volumes || volumes->empty() || is_rebuilding.value_or(true) ||
      std::ranges::any_of(*volumes, &VolumeRecord::is_outdated)) {
    co_return;
  }
  for (const VolumeRecord& volume : *volumes) {
    remove_members(disk_ids, volume);
  }
  for (const DiskId disk_id : disk_ids) {
    const Result<void> written = co_await write_state(disk_id, true);
    if (!written) {
      co_return;
    }
  }
}

}  // namespace firn
