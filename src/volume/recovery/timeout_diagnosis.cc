#include "volume/recovery/timeout_diagnosis.h"

#include <absl/strings/str_join.h>

#include <algorithm>
#include <map>
#include <set>

#include "rpc/reachability_messages.h"
#include "runtime/concurrency.h"

namespace firn {
namespace {

constexpr Duration kQueryTimeout = 1s;

struct AwaitedDisks {
  std::set<DiskId> silent_ids;
  std::set<DiskId> unproven_ids;  // They refuse requests until they are compared with a peer.
  std::map<std::pair<DiskId, ColumnId>, std::set<DiskId>> peer_ids;  // Those peers, by replica.
  std::set<DiskId> refusing_ids;  // They respond, but refuse requests for another reason.
};

Task<AwaitedDisks> classify_awaited_disks(VolumeStore& store) {
  Runtime& runtime = store.environment.runtime;
  std::map<DiskId, std::set<ColumnId>> columns_by_disk;
  for (uint32_t index = 0; index < store.columns.size(); ++index) {
    for (const ColumnSet::Replica& replica : store.columns.get_write_set(index)) {
      if (store.columns.is_silent(replica, runtime.get_time())) {
        columns_by_disk[replica.disk_id].insert(store.columns.get_column_id(index));
      }
    }
  }
  AwaitedDisks disks;
  const auto classify_disk = [&](DiskId disk_id) -> Task<> {
    const ListPendingComparisonsRequest request{disk_id};
    auto call = store.environment.disks.call(request);
    const auto reply = co_await run_with_timeout(runtime, kQueryTimeout, std::move(call));
    if (!reply) {
      disks.silent_ids.insert(disk_id);
      co_return;
    }
    for (const PendingComparison& comparison : reply->comparisons) {
      if (columns_by_disk.at(disk_id).contains(comparison.column_id)) {
        disks.unproven_ids.insert(disk_id);
        disks.peer_ids[{disk_id, comparison.column_id}].insert(comparison.peer_id);
      }
    }
    if (!disks.unproven_ids.contains(disk_id)) {
      disks.refusing_ids.insert(disk_id);
    }
  };
  TaskScope queries;
  for (const auto& entry : columns_by_disk) {
    queries.spawn(classify_disk(entry.first));
  }
  co_await queries.join();
  co_return disks;
}

}  // namespace

Task<std::string> describe_awaited_disks(VolumeStore& store) {
  const AwaitedDisks disks = co_await classify_awaited_disks(store);
  const auto format_disks = [&](const std::set<DiskId>& disk_ids) {
    std::set<std::string> descriptions;
    for (const DiskId disk_id : disk_ids) {
      descriptions.insert(store.environment.disks.describe_disk(disk_id));
    }
    return descriptions.empty() ? "none" : absl::StrJoin(descriptions, ", ");
  };
  std::string text = "disks that do not respond: " + format_disks(disks.silent_ids);
  if (!disks.refusing_ids.empty()) {
    text += ". Disks that respond but refuse requests: " + format_disks(disks.refusing_ids);
  }
  if (disks.unproven_ids.empty()) {
    co_return text + (disks.silent_ids.empty() ? ""
                                               : ". Restore the disks that do not respond, or "
                                                 "declare them lost");
  }
  text += fmt::format(
      ". Disks that respond but are unproven: {}. Keep them: they wait for a comparison with "
      "another copy, because a restarted disk may be an old image",
      format_disks(disks.unproven_ids));
  std::set<std::string> commands;
  for (const auto& [replica, peer_ids] : disks.peer_ids) {
    // A peer that responds can still prove the replica.
    if (!std::ranges::includes(disks.silent_ids, peer_ids)) {
      continue;
    }
    for (const DiskId peer_id : peer_ids) {
      commands.insert(
          fmt::format("`firn disk declare-lost {} --allow-data-loss --yes`", format_id(peer_id)));
    }
  }
  if (!commands.empty()) {
    text += fmt::format(
        ". Restore the disks that do not respond. If they are gone for good, trust the unproven "
        "disks with {}",
        absl::StrJoin(commands, " and "));
  }
  co_return text;
}

}  // namespace firn
