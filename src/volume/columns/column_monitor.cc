#include "volume/columns/column_monitor.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <map>
#include <set>

#include "base/backoff.h"
#include "volume/columns/absence_check.h"
#include "volume/common/idle_time.h"

namespace firn {
namespace {

using Replica = ColumnSet::Replica;

constexpr Duration kScanInterval = 500ms;
constexpr Duration kOutageScanInterval = 20ms;
constexpr Duration kRackProbeInterval = 1s;
constexpr size_t kDomainRackCountMin = 3;
constexpr Duration kRefreshIntervalMin = 1s;
constexpr Duration kRefreshIntervalMax = 10s;
// How long the writer waits for a congested column before it gives up copies in other columns.
constexpr Duration kNarrowCongestionTimeout = 1s;
constexpr Duration kWideCongestionTimeout = 30s;
constexpr int kOutlierFactor = 3;
// The controller reports a disk as missing after this silence.
constexpr Duration kHangDuration = 4s;
// A disk hangs if it reports no completion, or answers no probe, for this long and for
// kOutlierFactor appends. A shorter stall may be one that reaches all disks in turn.
constexpr Duration kDeviceHangDurationMin = 850ms;
// The device operations for which an append can wait on a disk that also repairs: those of its own
// pieces, of the repair, and of two rounds of the journal.
constexpr int kBusyAppendOperationCount = 12;
// After this wait for one member the others may be idle, so that get_longest_wait() is 0 for them.
constexpr Duration kBacklogWaitMin = 1s;
// Up to this many columns, they may overlap, and a few failed disks can leave none whole.
constexpr size_t kNarrowColumnCountMax = 24;
// A volume with fewer whole columns needs the others.
constexpr size_t kWholeColumnCountMin = 2;
constexpr Duration kHeartbeatRetryIntervalMin = 50ms;
constexpr Duration kHeartbeatRetryIntervalMax = 200ms;
// Leaves time for many heartbeat attempts before the lease expires.
constexpr Duration kLeaseRemainderMin = kLeaseDuration / 2;

// The lowest recent append latency of the disks that answer, or 0 if none has one. One operation on
// the fastest device takes at most this long.
Duration get_least_append_latency(const ColumnSet& columns, TimePoint now) {
  std::optional<Duration> least_latency;
  for (uint32_t index = 0; index < columns.size(); ++index) {
    for (const Replica& replica : columns.get_write_set(index)) {
      Duration latency = replica.health->last_append_latency;
      // One slow append may only have met a stall.
      if (replica.health->previous_append_latency > 0ns) {
        latency = std::min(latency, replica.health->previous_append_latency);
      }
      if (latency > 0ns && !columns.is_silent(replica, now)) {
        least_latency = std::min(least_latency.value_or(latency), latency);
      }
    }
  }
  return least_latency.value_or(0ns);
}

bool may_have_backlog(const ColumnMembership& membership, const Replica& replica, TimePoint now) {
  return membership.find_member(replica.disk_id)->state == MemberState::Joining ||
         replica.health->get_longest_wait(now) >= kBacklogWaitMin;
}

// Returns the columns that respond, and whose `heartbeat_times` entry precedes an outage of a
// member's server that has ended. One disk stands for its server, because an idle volume contacts
// few disks during a restart.
std::vector<uint32_t> list_returned_columns(const ColumnSet& columns,
                                            const std::vector<TimePoint>& heartbeat_times,
                                            TimePoint now) {
  std::map<const LaneRecords*, TimePoint> outage_times;  // By server.
  for (uint32_t index = 0; index < columns.size(); ++index) {
    for (const Replica& replica : columns.get_write_set(index)) {
      const DiskHealth& health = *replica.health;
      if (health.reachable && health.unreachable_time != TimePoint::min()) {
        TimePoint& outage_time = outage_times[health.server_records];
        outage_time = std::max(outage_time, health.unreachable_time);
      }
    }
  }
  std::vector<uint32_t> indexes;
  for (uint32_t index = 0; index < columns.size() && !outage_times.empty(); ++index) {
    const auto has_returned = [&](const Replica& replica) {
      const auto outage = outage_times.find(replica.health->server_records);
      return outage != outage_times.end() && outage->second > heartbeat_times[index];
    };
    const auto is_responsive = [&](const Replica& replica) {
      return replica.health->reachable && !columns.is_stalled(*replica.health, now);
    };
    if (std::ranges::any_of(columns.get_write_set(index), has_returned) &&
        std::ranges::all_of(columns.get_write_set(index), is_responsive)) {
      indexes.push_back(index);
    }
  }
  return indexes;
}

}  // namespace

ColumnMonitor::ColumnMonitor(VolumeEnvironment environment, ColumnSet& columns)
    : environment_(environment), columns_(columns) {
  tasks_.spawn(run_scans());
}

Duration ColumnMonitor::get_lease_outage_duration(TimePoint now) const {
  return is_lease_outage_detected() ? now - *lease_outage_time_ : 0ns;
}

bool ColumnMonitor::is_lease_outage_detected() const {
  return lease_outage_time_ && columns_.get_lease_expiry() <= *lease_outage_time_;
}

Task<> ColumnMonitor::run_scans() {
  Runtime& runtime = environment_.runtime;
  std::vector<TimePoint> heartbeat_times(columns_.size(), runtime.get_time());
  while (columns_.check_health()) {
    const TimePoint now = runtime.get_time();
    // Without a round between them, ColumnSet takes successive restarts for simultaneous ones.
    for (const uint32_t index : list_returned_columns(columns_, heartbeat_times, now)) {
      heartbeat_times[index] = now;
      tasks_.spawn(send_heartbeat(index));
    }
    const TimePoint next_scan_time = scan_columns(now);
    co_await runtime.wait_until(columns_.get_health_condition(), next_scan_time);
    co_await runtime.sleep_until(std::min(next_scan_time, now + kOutageScanInterval / 4));
  }
}

TimePoint ColumnMonitor::scan_columns(TimePoint now) {
  if (now >= columns_.get_lease_expiry() && !is_lease_outage_detected()) {
    lease_outage_time_ = now;
  }
  std::vector<uint32_t> usable_columns;
  std::vector<uint32_t> impaired_columns;
  std::vector<uint32_t> stalled_columns;  // Unusable, although every member is operational.
  bool can_store_log = false;
  bool has_free_space = false;  // In a usable column, outside the reserve.
  for (uint32_t index = 0; index < columns_.size(); ++index) {
    const ColumnGrade grade = columns_.get_grade(index, now);
    if (grade != ColumnGrade::Unusable) {
      usable_columns.push_back(index);
      has_free_space = has_free_space || grade != ColumnGrade::Full;
      can_store_log = can_store_log || !columns_.is_log_blocked(now) ||
                      columns_.can_open_extent(index, SpaceUse::Data);
    } else if (const std::vector<Replica>& write_set = columns_.get_write_set(index);
               write_set.size() >= 2 && std::ranges::all_of(write_set, &Replica::is_operational)) {
      stalled_columns.push_back(index);
    }
    if (grade != ColumnGrade::Whole) {
      impaired_columns.push_back(index);
    }
  }

  if (stalled_columns.size() > 1 && now >= next_rack_probe_time_) {
    probe_silent_racks(stalled_columns, usable_columns, now);
  }
  if (usable_columns.size() == columns_.size()) {
    unusable_start_time_.reset();
  } else if (!unusable_start_time_) {
    unusable_start_time_ = now;
  }
  // Waiting for the outage would use up the reserve, and the full disks would be marked absent too.
  if (can_store_log && !has_free_space && unusable_start_time_) {
    start_restore_if_due(*unusable_start_time_, now);
  }
  if (now >= next_restore_time_) {
    std::vector<uint32_t> working_columns = usable_columns;
    working_columns.insert(working_columns.end(), stalled_columns.begin(), stalled_columns.end());
    if (auto slow_members = bottlenecks_.find_slow_members(working_columns, now);
        !slow_members.empty()) {
      next_restore_time_ = TimePoint::max();
      tasks_.spawn(exclude_slow_members(std::move(slow_members)));
    }
  }
  if (can_store_log) {
    outage_start_time_.reset();
  } else if (!outage_start_time_) {
    outage_start_time_ = now;
    next_probe_time_ = now;
  }
  // Probes clear errors, and discover repairs and free space on columns that receive no appends.
  const Duration interval = outage_start_time_ ? std::clamp((now - *outage_start_time_) / 8,
                                                            kOutageScanInterval, kScanInterval)
                                               : kScanInterval;
  if (now >= next_probe_time_ && !impaired_columns.empty()) {
    next_probe_time_ = now + interval;
    probe_impaired_columns(impaired_columns, now);
  }
  if (outage_start_time_) {
    start_restore_if_due(*outage_start_time_, now);
    // Stalled disks and disks without space still renew the lease.
    const std::vector<uint32_t>& indexes =
        usable_columns.empty() ? stalled_columns : usable_columns;
    return indexes.empty() ? now + interval : std::min(now + interval, renew_lease(now, indexes));
  }
  return renew_lease(now, usable_columns);
}

void ColumnMonitor::start_restore_if_due(TimePoint start_time, TimePoint now) {
  if (now - start_time >= environment_.options.absent_delay && now >= next_restore_time_) {
    next_restore_time_ = TimePoint::max();
    tasks_.spawn(restore_columns(now));
  }
}

TimePoint ColumnMonitor::renew_lease(TimePoint now, const std::vector<uint32_t>& usable_columns) {
  if (const TimePoint expiry = columns_.get_lease_expiry(); expiry > now) {
    if (const TimePoint due_time = align_idle_time(expiry - kLeaseRemainderMin); due_time > now) {
      heartbeat_retry_interval_ = {};
      return due_time;
    }
  }
  if (now >= next_heartbeat_time_) {
    heartbeat_retry_interval_ = increase_backoff(
        heartbeat_retry_interval_, kHeartbeatRetryIntervalMin, kHeartbeatRetryIntervalMax);
    next_heartbeat_time_ = now + heartbeat_retry_interval_;
    tasks_.spawn(send_heartbeat(usable_columns[heartbeat_column_++ % usable_columns.size()]));
  }
  return next_heartbeat_time_;
}

// A failed rack impairs a third of all columns of a cluster for hours, and a congested link makes
// every column of an agent slow. Such columns are probed in turn, because probes from all volumes
// would themselves keep the disks slow.
void ColumnMonitor::probe_impaired_columns(const std::vector<uint32_t>& indexes, TimePoint now) {
  const bool needs_columns =
      outage_start_time_ || columns_.size() - indexes.size() < kWholeColumnCountMin;
  const auto is_reachable = [](const Replica& replica) { return replica.health->reachable; };
  const auto has_error = [](const Replica& replica) { return replica.last_error.has_value(); };
  std::vector<uint32_t> waiting_indexes;
  for (const uint32_t index : indexes) {
    const std::vector<Replica>& write_set = columns_.get_write_set(index);
    if ((needs_columns && (!is_wide() || columns_.get_grade(index, now) == ColumnGrade::Full)) ||
        (std::ranges::all_of(write_set, is_reachable) &&
         std::ranges::any_of(write_set, has_error))) {
      probe_column(index);
    } else {
      waiting_indexes.push_back(index);
    }
  }
  if (!waiting_indexes.empty()) {
    probe_column(waiting_indexes[probe_position_++ % waiting_indexes.size()]);
  }
}

// A disk stalls only when it is asked. Without these probes, a write would wait for one deadline
// per server of a rack that has failed.
void ColumnMonitor::probe_silent_racks(const std::vector<uint32_t>& stalled_indexes,
                                       const std::vector<uint32_t>& usable_indexes, TimePoint now) {
  std::map<std::string_view, std::set<std::string_view>> silent_servers;  // By rack.
  for (const uint32_t index : stalled_indexes) {
    for (const Replica& replica : columns_.get_write_set(index)) {
      if (columns_.is_silent(replica, now)) {
        const DiskRecord& disk = get_disk_record(replica.disk_id);
        silent_servers[disk.rack].insert(disk.server_name);
      }
    }
  }
  std::erase_if(silent_servers,
                [](const auto& entry) { return entry.first.empty() || entry.second.size() < 2; });
  if (silent_servers.size() != 1 || !are_racks_domains()) {
    return;
  }
  next_rack_probe_time_ = now + kRackProbeInterval;
  const std::string rack(silent_servers.begin()->first);
  for (const uint32_t index : usable_indexes) {
    if (std::ranges::any_of(columns_.get_write_set(index), [&](const Replica& replica) {
          return get_disk_record(replica.disk_id).rack == rack;
        })) {
      probe_column(index);
    }
  }
}

bool ColumnMonitor::is_wide() const {
  return columns_.size() > kNarrowColumnCountMax;
}

void ColumnMonitor::probe_column(uint32_t index) {
  const std::vector<ColumnSet::Replica> write_set = columns_.get_write_set(index);
  for (const ColumnSet::Replica& replica : write_set) {
    if (replica.health->reachable && outstanding_probes_.emplace(index, replica.disk_id).second) {
      tasks_.spawn(probe_member(index, replica.disk_id));
    }
  }
}

Task<> ColumnMonitor::probe_member(uint32_t index, DiskId disk_id) {
  const HeartbeatRequest request;
  const BufferChain payload;
  progress_.record_request(disk_id, environment_.runtime.get_time());
  const auto reply = co_await columns_.call_member(index, disk_id, request, payload);
  outstanding_probes_.erase({index, disk_id});
  const TimePoint now = environment_.runtime.get_time();
  progress_.record_reply(disk_id, reply ? reply->status.progress : std::nullopt, now);
  // Once a column has moved off all of its known members, none of them can name the new ones.
  if (has_error_code(reply, ErrorCode::UnknownColumn) &&
      now >= refresh_time_ + kRefreshIntervalMax &&
      std::ranges::none_of(columns_.get_write_set(index), &Replica::is_operational)) {
    refresh_time_ = now;
    co_await columns_.refresh_memberships();
  }
}

Task<> ColumnMonitor::send_heartbeat(uint32_t index) {
  const HeartbeatRequest request;
  const BufferChain payload;
  if (!columns_.awaits_record(index)) {  // The heartbeats would accumulate.
    co_await columns_.call_write_set(index, request, payload);
  }
}

const DiskRecord& ColumnMonitor::get_disk_record(DiskId disk_id) const {
  static const DiskRecord kUnknownDisk;
  const auto& records = environment_.disks.get_disk_records().get_records();
  const auto record = records.find(format_id(disk_id));
  return record == records.end() ? kUnknownDisk : record->second;
}

bool ColumnMonitor::are_racks_domains() const {
  std::set<std::string_view> racks;
  for (uint32_t index = 0; index < columns_.size() && racks.size() < kDomainRackCountMin; ++index) {
    for (const ColumnMember& member : columns_.get_membership(index).members) {
      racks.insert(get_disk_record(member.disk_id).rack);
    }
    racks.erase("");
  }
  return racks.size() >= kDomainRackCountMin;
}

// A stalled disk has failed if it has been silent for kOutlierFactor times as long as any request
// to another failure domain has recently waited. Otherwise its stall may be the onset of a general
// overload. Two disks that hang do not excuse each other. If all disks are slow, a silence
// that a backlog explains is no failure. This thread sees only its own requests, so a disk also has
// not failed while it reports that it works on a queue, and another domain has a queue too.
std::set<DiskId> ColumnMonitor::find_failed_disks(TimePoint now) const {
  struct Suspect {
    Duration silence_duration;
    bool hangs = false;
    bool serves_queue = false;
  };
  struct Domain {
    Duration longest_wait{};
    Duration longest_wait_without_hangs{};
    bool has_backlog = false;
  };
  const bool uses_racks = are_racks_domains();
  const auto get_domain_name = [&](DiskId disk_id) {
    const DiskRecord& disk = get_disk_record(disk_id);
    return uses_racks && !disk.rack.empty() ? "rack " + disk.rack : disk.server_name;
  };
  std::map<std::string, Domain> domains;
  std::map<DiskId, Suspect> suspects;
  const Duration append_latency = get_least_append_latency(columns_, now);
  const Duration busy_silence_max =
      std::min(kBusyAppendOperationCount * append_latency, kHangDuration);
  const Duration device_hang_duration =
      std::clamp(kOutlierFactor * append_latency, kDeviceHangDurationMin, kHangDuration);
  for (uint32_t index = 0; index < columns_.size(); ++index) {
    for (const Replica& replica : columns_.get_write_set(index)) {
      const DiskHealth& health = *replica.health;
      if (!replica.is_operational()) {
        continue;
      }
      const Duration silence_duration = std::max(health.get_silence(RpcLane::Normal, now),
                                                 health.get_silence(RpcLane::Bulk, now));
      const DiskProgress progress =
          progress_.get_progress(replica.disk_id, columns_.get_deadline(), now);
      const Duration stall_duration = progress.stall_ms * 1ms;
      const bool serves_queue = progress.backlog_ms * 1ms >= silence_duration / kOutlierFactor &&
                                stall_duration < std::min(silence_duration / 2, kHangDuration);
      const bool hangs = silence_duration >= kHangDuration ||
                         (!serves_queue && stall_duration >= device_hang_duration) ||
                         progress_.is_silent(replica.disk_id, device_hang_duration, now);
      Domain& domain = domains[get_domain_name(replica.disk_id)];
      const Duration longest_wait = health.get_longest_wait(now);
      domain.longest_wait = std::max(domain.longest_wait, longest_wait);
      if (!hangs) {
        domain.longest_wait_without_hangs =
            std::max(domain.longest_wait_without_hangs, longest_wait);
      }
      domain.has_backlog |=
          (serves_queue || !hangs) && progress_.has_recent_backlog(replica.disk_id, now);
      const bool may_be_busy = !hangs && silence_duration < busy_silence_max &&
                               may_have_backlog(columns_.get_membership(index), replica, now);
      if (columns_.is_stalled(health, now) && !may_be_busy) {
        suspects[replica.disk_id] = {silence_duration, hangs, serves_queue};
      }
    }
  }
  std::set<DiskId> failed_ids;
  for (const auto& entry : suspects) {
    const Suspect& suspect = entry.second;
    const std::string domain_name = get_domain_name(entry.first);
    const auto excuses_suspect = [&](const auto& named_domain) {
      const auto& [name, domain] = named_domain;
      const Duration wait = suspect.hangs ? domain.longest_wait_without_hangs : domain.longest_wait;
      return name != domain_name && (wait >= suspect.silence_duration / kOutlierFactor ||
                                     (suspect.serves_queue && domain.has_backlog));
    };
    if (std::ranges::none_of(domains, excuses_suspect)) {
      failed_ids.insert(entry.first);
    }
  }
  return failed_ids;
}

// A wide volume probes its columns in turn. Returns whether a report is still to be expected.
bool ColumnMonitor::request_progress_reports(const std::vector<SilentMembers>& candidates,
                                             TimePoint now) {
  bool is_report_pending = false;
  for (const SilentMembers& candidate : candidates) {
    const auto lacks_report = [&](const Replica& replica) {
      return replica.is_operational() && columns_.is_stalled(*replica.health, now) &&
             progress_.is_report_pending(replica.disk_id, environment_.options.absent_delay, now);
    };
    if (std::ranges::any_of(columns_.get_write_set(candidate.column_index), lacks_report)) {
      probe_column(candidate.column_index);
      is_report_pending = true;
    }
  }
  return is_report_pending;
}

// Marks failed members absent where that leaves a usable column, unless a column without failed
// members is only congested. Otherwise reads the metadata store, which is the only source of a new
// membership or generation when no known member responds.
Task<> ColumnMonitor::restore_columns(TimePoint now) {
  const TimePoint start_time = outage_start_time_.value_or(now);
  // A disk that refuses admitted data counts as failed, unless another column has space for it.
  bool is_out_of_space = outage_start_time_ && columns_.is_log_blocked(now);
  for (uint32_t index = 0; index < columns_.size() && is_out_of_space; ++index) {
    is_out_of_space = !columns_.can_open_extent(index, SpaceUse::Data) ||
                      std::ranges::any_of(columns_.get_write_set(index), [&](const auto& replica) {
                        return columns_.is_silent(replica, now);
                      });
  }
  const std::set<DiskId> failed_ids = find_failed_disks(now);
  bool has_congested_column = false;
  std::vector<SilentMembers> silent_members;
  for (uint32_t index = 0; index < columns_.size(); ++index) {
    const std::vector<Replica>& write_set = columns_.get_write_set(index);
    ColumnMembership membership = columns_.get_membership(index);
    SilentMembers silent{index, membership.version};
    bool is_restorable = true;
    for (const Replica& replica : write_set) {
      if (!replica.is_operational() || failed_ids.contains(replica.disk_id) ||
          (is_out_of_space && replica.space_grant.first_allowed_use > SpaceUse::Data)) {
        silent.disk_ids.push_back(replica.disk_id);
        is_restorable &= membership.mark_absent(replica.disk_id);
      } else {
        is_restorable &= !columns_.is_silent(replica, now);
      }
    }
    if (silent.disk_ids.empty()) {
      has_congested_column |=
          write_set.size() >= 2 && columns_.get_grade(index, now) == ColumnGrade::Unusable;
    } else if (is_restorable) {
      silent_members.push_back(std::move(silent));
    }
  }
  const bool is_congested =
      has_congested_column &&
      now - start_time < (is_wide() ? kWideCongestionTimeout : kNarrowCongestionTimeout);
  Duration retry_interval = kOutageScanInterval;
  // All volumes of a cluster can be in an outage at once.
  const Duration refresh_interval =
      is_congested ? kRefreshIntervalMax
                   : std::clamp((now - start_time) / 16, kRefreshIntervalMin, kRefreshIntervalMax);
  const bool is_refresh_due = now - std::max(start_time, refresh_time_) >= refresh_interval;
  if (!is_congested) {
    if (request_progress_reports(silent_members, now)) {
      silent_members.clear();
    }
    co_await remove_unsafe_absences(environment_.runtime, columns_, silent_members);
  }
  if (!silent_members.empty() && !is_congested) {
    spdlog::warn("volume id {}: no column is whole; marking members absent: {}",
                 format_id(columns_.get_column_id(0).volume_id), columns_.describe_silent_disks());
    retry_interval = environment_.options.absent_delay;
    co_await columns_.mark_absent(std::move(silent_members));
  } else if (is_refresh_due) {
    refresh_time_ = now;
    co_await columns_.refresh_memberships();
  }
  next_restore_time_ = environment_.runtime.get_time() + retry_interval;
}

// The controller lets such a member rejoin after a delay that doubles each time.
Task<> ColumnMonitor::exclude_slow_members(std::vector<SilentMembers> slow_members) {
  co_await remove_unsafe_absences(environment_.runtime, columns_, slow_members);
  if (!slow_members.empty()) {
    spdlog::warn("volume id {}: server {} is far slower than its peers; marking its members absent",
                 format_id(columns_.get_column_id(0).volume_id),
                 get_disk_record(slow_members.front().disk_ids.front()).server_name);
    co_await columns_.mark_absent(std::move(slow_members));
  }
  next_restore_time_ = environment_.runtime.get_time();
}

}  // namespace firn
