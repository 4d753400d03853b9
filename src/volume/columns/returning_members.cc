#include "volume/columns/returning_members.h"

namespace firn {
namespace {

// A disk whose appends take this long looks stalled between its replies.
constexpr Duration kSlowAppendLatencyMin = 100ms;

// An absent member gets no requests, so only its record shows that it has stopped since.
bool is_disk_up(DiskClient& disks, DiskId disk_id) {
  const auto& records = disks.get_disk_records().get_records();
  const auto record = records.find(format_id(disk_id));
  return record != records.end() && record->second.state == DiskState::Up;
}

}  // namespace

std::vector<CreditAccount*> list_returning_accounts(DiskClient& disks, const ColumnSet& columns,
                                                    uint32_t column_index, TimePoint now) {
  std::vector<CreditAccount*> accounts;
  if (columns.get_write_set(column_index).size() > 2) {
    return accounts;
  }
  for (const ColumnMember& member : columns.get_membership(column_index).members) {
    if (member.is_in_write_set() || !is_disk_up(disks, member.disk_id)) {
      continue;
    }
    const DiskHealth& health = disks.get_health(member.disk_id);
    if (health.reachable && health.writable &&
        (!columns.is_stalled(health, now) || health.last_append_latency >= kSlowAppendLatencyMin)) {
      accounts.push_back(&disks.get_disk_credit(member.disk_id));
    }
  }
  return accounts;
}

}  // namespace firn
