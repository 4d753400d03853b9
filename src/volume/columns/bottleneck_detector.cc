#include "volume/columns/bottleneck_detector.h"

#include <algorithm>
#include <set>

namespace firn {
namespace {

// For a device with a high latency. Otherwise the target of its window suffices, because only a
// saturated disk stays above that.
constexpr Duration kSuspectedLatencyMin = 100ms;
// A queue of this length needs no four round trips to count.
constexpr Duration kSuspectedWaitMin = 300ms;
constexpr Duration kMeasurementTime = 500ms;
constexpr double kBottleneckBusyFractionMin = 0.9;
// A server that is only slightly slower than the others also has the whole queue. So the others
// must be able to store four times as much, even if every holder of their credit sends as much.
constexpr double kPeerBusyFractionMax = 0.25;

Duration get_server_busy_time(const DiskHealth& health, TimePoint now) {
  return health.get_server_record(RpcLane::Normal).get_busy_time(now) +
         health.get_server_record(RpcLane::Bulk).get_busy_time(now);
}

}  // namespace

std::vector<SilentMembers> BottleneckDetector::find_slow_members(
    const std::vector<uint32_t>& usable_columns, TimePoint now) {
  // Records prefer columns with three members, however slow they are.
  std::vector<uint32_t> column_indexes = usable_columns;
  std::erase_if(column_indexes,
                [&](uint32_t index) { return columns_.get_write_set(index).size() < 3; });
  if (columns_.is_log_overdue(now)) {
    if (auto members = find_slow_joining_members(column_indexes, now); !members.empty()) {
      return members;
    }
  }
  const LaneRecords* server = find_suspected_server(column_indexes, now);
  if (server == nullptr) {
    measurement_.reset();
    return {};
  }
  const bool is_measuring = measurement_ && measurement_->server == server;
  if (is_measuring && now - measurement_->start_time < kMeasurementTime) {
    return {};
  }
  const bool is_confirmed = is_measuring && has_confirmed_suspicion(column_indexes, now);
  measurement_ = {server, now};
  std::vector<SilentMembers> slow_members;
  for (const uint32_t index : column_indexes) {
    for (const ColumnSet::Replica& replica : columns_.get_write_set(index)) {
      measurement_->initial_busy_times[replica.disk_id] =
          get_server_busy_time(*replica.health, now);
      if (ColumnMembership membership = columns_.get_membership(index);
          is_confirmed && replica.health->server_records == server &&
          membership.mark_absent(replica.disk_id)) {
        slow_members.push_back({index, columns_.get_membership(index).version, {replica.disk_id}});
      }
    }
  }
  return slow_members;
}

const LaneRecords* BottleneckDetector::find_suspected_server(
    const std::vector<uint32_t>& column_indexes, TimePoint now) const {
  const LaneRecords* server = nullptr;
  const auto is_suspected = [&](const ColumnSet::Replica& replica) {
    const RpcLane lane = columns_.get_lane(now);
    const FlowRecord& record = replica.health->get_server_record(lane);
    const bool has_long_queue =
        now - std::min(record.get_oldest_send_time(), now) >= kSuspectedWaitMin &&
        record.get_silence(now) < kSuspectedWaitMin;
    return has_long_queue ||
           replica.health->get_persistent_latency(lane, now) >=
               std::min(kSuspectedLatencyMin, get_target_latency(replica.health->device_latency));
  };
  for (const uint32_t index : column_indexes) {
    const std::vector<ColumnSet::Replica>& write_set = columns_.get_write_set(index);
    if (std::ranges::count_if(write_set, is_suspected) != 1) {
      return nullptr;
    }
    const LaneRecords* records =
        std::ranges::find_if(write_set, is_suspected)->health->server_records;
    if (server != nullptr && server != records) {
      return nullptr;
    }
    server = records;
  }
  return server;
}

// The credit of the backlog came from the other members, and the joining one is not a copy yet.
std::vector<SilentMembers> BottleneckDetector::find_slow_joining_members(
    const std::vector<uint32_t>& column_indexes, TimePoint now) const {
  std::vector<SilentMembers> slow_members;
  std::set<const LaneRecords*> awaited_servers;
  for (const uint32_t index : column_indexes) {
    const ColumnSet::Replica& awaited = *std::ranges::max_element(
        columns_.get_write_set(index), {}, [&](const ColumnSet::Replica& replica) {
          return now - std::min(replica.health->get_oldest_send_time(), now);
        });
    awaited_servers.insert(awaited.health->server_records);
    ColumnMembership membership = columns_.get_membership(index);
    const SilentMembers member{index, membership.version, {awaited.disk_id}};
    if (membership.find_member(awaited.disk_id)->state == MemberState::Joining &&
        membership.mark_absent(awaited.disk_id)) {
      slow_members.push_back(member);
    }
  }
  // The copies to a server's joining members also delay the appends to its active ones.
  if (slow_members.size() < column_indexes.size() && awaited_servers.size() > 1) {
    return {};
  }
  return slow_members;
}

bool BottleneckDetector::has_confirmed_suspicion(const std::vector<uint32_t>& column_indexes,
                                                 TimePoint now) const {
  const auto confirms = [&](const ColumnSet::Replica& replica) {
    const auto initial = measurement_->initial_busy_times.find(replica.disk_id);
    if (initial == measurement_->initial_busy_times.end()) {
      return false;
    }
    const double busy_fraction =
        to_seconds(get_server_busy_time(*replica.health, now) - initial->second) /
        to_seconds(now - measurement_->start_time);
    return replica.health->server_records == measurement_->server
               ? busy_fraction >= kBottleneckBusyFractionMin
               : busy_fraction * replica.credit->get_holder_count() <= kPeerBusyFractionMax;
  };
  return std::ranges::all_of(column_indexes, [&](uint32_t index) {
    return std::ranges::all_of(columns_.get_write_set(index), confirms);
  });
}

}  // namespace firn
