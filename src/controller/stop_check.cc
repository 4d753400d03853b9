#include "controller/stop_check.h"

#include <map>

#include "base/quantities.h"
#include "controller/disk_administration.h"
#include "controller/link_probe.h"
#include "controller/topology.h"

namespace firn {
namespace {

constexpr size_t kRemainingDomainCountMin = 2;
// A fault that many disks share, as of a driver, must not take much of the cluster's space.
constexpr size_t kDisksPerAutomaticDrain = 10;

bool is_ready(const DiskReport& disk, ColumnId column_id) {
  return disk.has_working_replica(column_id) && !disk.record.in_maintenance &&
         disk.status->catching_up_column_count == 0;
}

// A comparison is void once a stopped member is marked absent. `disk` then rejects requests until
// it has compared with a remaining member, which a partition may have prevented so far.
std::set<std::string> describe_pending_comparisons(const DiskReport& disk, ColumnId column_id,
                                                   const std::map<DiskId, const DiskReport*>& disks,
                                                   const std::vector<DiskId>& remaining_ids) {
  std::set<std::string> descriptions;
  if (const auto peers = disk.pending_comparisons.find(column_id);
      peers != disk.pending_comparisons.end()) {
    for (const DiskId peer_id : peers->second) {
      if (std::ranges::count(remaining_ids, peer_id) != 0) {
        descriptions.insert(
            fmt::format("{} with {}", disk.record.name, disks.at(peer_id)->record.name));
      }
    }
  }
  return descriptions;
}

// Returns the worst state of the links from `users` to `disk`, and adds the reasons to `causes`.
LinkState check_member_links(const ClusterHealth& cluster, const std::vector<VolumeUser>& users,
                             const DiskRecord& disk, StopCheck& causes) {
  LinkState worst_state = LinkState::Working;
  for (const VolumeUser& user : users) {
    // A writer acts on its own view, which can lag behind a link that works again.
    const std::optional<VolumeStatus>& status = user.volume->status;
    const bool is_avoided = user.role == VolumeUser::Role::Owner && status &&
                            std::ranges::binary_search(status->unreachable_disk_ids, disk.id);
    const LinkState state = is_avoided ? LinkState::Broken : get_link_state(cluster, user, disk.id);
    if (state == LinkState::Broken) {
      causes.unreachable_members.insert(fmt::format("{} from {}", disk.name, user.agent_name));
    } else if (state == LinkState::Unknown) {
      causes.unprobed_agent_names.insert(user.agent_name);
    }
    worst_state = std::max(worst_state, state);
  }
  return worst_state;
}

struct DrainTarget {
  const DiskRecord* record = nullptr;
  uint64_t available_bytes = 0;
  uint32_t free_column_count = 0;
};

struct DrainedReplica {
  const VolumeRecord* volume = nullptr;
  size_t column_index = 0;
  uint64_t live_bytes = 0;
};

// Returns one entry per member that a column needs once `leaving_ids` are gone, largest first.
std::vector<DrainedReplica> list_drained_replicas(const ClusterHealth& cluster,
                                                  const std::set<DiskId>& leaving_ids) {
  std::vector<DrainedReplica> replicas;
  for (const VolumeReport& volume : cluster.volumes) {
    const VolumeRecord& record = volume.record;
    for (uint32_t index = 0;
         record.lifecycle == VolumeLifecycle::Ready && index < record.columns.size(); ++index) {
      size_t leaving_count = 0;
      size_t remaining_count = 0;
      for (const ColumnMember& member : record.columns[index].members) {
        const bool is_leaving = leaving_ids.contains(member.disk_id);
        leaving_count += is_leaving ? 1 : 0;
        remaining_count += !is_leaving && member.is_in_write_set() ? 1 : 0;
      }
      replicas.insert(
          replicas.end(),
          std::min(leaving_count, kReplicaCount - std::min(remaining_count, kReplicaCount)),
          {&record, index, cluster.space_accounts.get_column_bytes({record.id, index})});
    }
  }
  std::ranges::stable_sort(replicas, std::greater{}, &DrainedReplica::live_bytes);
  return replicas;
}

// Gives each replica the target with the most space outside the failure domains of its partners.
Result<void> check_replicas_fit(const ClusterHealth& cluster, const Topology& topology,
                                const std::set<DiskId>& leaving_ids,
                                std::vector<DrainTarget> targets) {
  std::map<const ColumnMembership*, std::vector<DiskId>> partner_ids;
  for (const DrainedReplica& replica : list_drained_replicas(cluster, leaving_ids)) {
    const ColumnMembership& column = replica.volume->columns[replica.column_index];
    const auto [partners, is_new] = partner_ids.try_emplace(&column);
    for (const ColumnMember& member : column.members) {
      if (is_new && member.is_in_write_set() && !leaving_ids.contains(member.disk_id)) {
        partners->second.push_back(member.disk_id);
      }
    }
    DrainTarget* best = nullptr;
    for (DrainTarget& target : targets) {
      const auto shares_domain = [&](DiskId partner_id) {
        return topology.is_same_domain(partner_id, target.record->id);
      };
      if ((best == nullptr || std::pair(target.available_bytes, target.free_column_count) >
                                  std::pair(best->available_bytes, best->free_column_count)) &&
          target.free_column_count > 0 &&
          target.record->extent_blocks >= replica.volume->extent_blocks &&
          std::ranges::none_of(partners->second, shares_domain)) {
        best = &target;
      }
    }
    if (best == nullptr || best->available_bytes < replica.live_bytes) {
      return make_error(ErrorCode::NoSpace,
                        "column {} of volume '{}' must move, but no disk outside the failure "
                        "domains of its other members has {} free and extent_blocks>={}, and is "
                        "below its maximum of columns; add a "
                        "disk first, with `firn disk add`",
                        replica.column_index, replica.volume->name, format_size(replica.live_bytes),
                        replica.volume->extent_blocks);
    }
    best->available_bytes -= replica.live_bytes;
    --best->free_column_count;
    partners->second.push_back(best->record->id);
  }
  return {};
}

// The end of a move replaces an active member, which the record does not name, with a joining one.
// `joining_ids` are those that keep running.
size_t count_remaining_domains(const Topology& topology, const ColumnMembership& column,
                               const std::vector<DiskId>& remaining_ids,
                               const std::vector<DiskId>& joining_ids) {
  size_t count = topology.count_domains(remaining_ids);
  if (column.count_members(MemberState::Active) >= kReplicaCount &&
      column.count_members(MemberState::Joining) > 0) {
    for (const DiskId replaced_id : remaining_ids) {
      std::vector<DiskId> later_ids = joining_ids;
      std::ranges::remove_copy(remaining_ids, std::back_inserter(later_ids), replaced_id);
      count = std::min<size_t>(count, topology.count_domains(later_ids));
    }
  }
  return count;
}

}  // namespace

StopCheck check_server_stop(const ClusterHealth& cluster,
                            const std::set<std::string>& server_names) {
  std::map<DiskId, const DiskReport*> disks;
  for (const DiskReport& disk : cluster.disks) {
    disks[disk.record.id] = &disk;
  }
  const Topology topology(list_disk_records(cluster));
  auto users = list_volume_users(cluster);
  StopCheck check;
  for (const VolumeReport& volume : cluster.volumes) {
    const VolumeRecord& record = volume.record;
    for (uint32_t index = 0;
         record.lifecycle == VolumeLifecycle::Ready && index < record.columns.size(); ++index) {
      bool is_affected = false;
      std::vector<DiskId> remaining_ids;
      std::vector<DiskId> joining_ids;
      std::set<std::string> awaited_names;
      for (const ColumnMember& member : record.columns[index].members) {
        const DiskReport* disk = disks[member.disk_id];
        if (disk != nullptr && server_names.contains(disk->record.server_name)) {
          is_affected |= member.is_in_write_set();
        } else if (disk != nullptr && member.state == MemberState::Active &&
                   is_ready(*disk, {record.id, index})) {
          remaining_ids.push_back(member.disk_id);
        } else {
          if (disk != nullptr && member.state == MemberState::Joining &&
              !disk->record.in_maintenance) {
            joining_ids.push_back(member.disk_id);
          }
          awaited_names.insert(disk != nullptr ? disk->record.name : format_id(member.disk_id));
        }
      }
      if (!is_affected) {
        continue;
      }
      StopCheck causes;
      const std::vector<DiskId> ready_ids = remaining_ids;
      for (const DiskId disk_id : ready_ids) {
        const DiskReport& disk = *disks[disk_id];
        std::set<std::string> pending =
            describe_pending_comparisons(disk, {record.id, index}, disks, ready_ids);
        const LinkState link_state =
            check_member_links(cluster, users[record.id], disk.record, causes);
        if (!pending.empty() || link_state == LinkState::Broken) {
          awaited_names.insert(disk.record.name);
        }
        if (!pending.empty() || link_state != LinkState::Working) {
          causes.pending_comparisons.merge(pending);
          std::erase(remaining_ids, disk_id);
        }
      }
      if (count_remaining_domains(topology, record.columns[index], remaining_ids, joining_ids) <
          kRemainingDomainCountMin) {
        ++check.unsafe_column_count;
        check.unsafe_volume_names.insert(record.name);
        check.awaited_disk_names.merge(awaited_names);
        check.pending_comparisons.merge(causes.pending_comparisons);
        check.unreachable_members.merge(causes.unreachable_members);
        check.unprobed_agent_names.merge(causes.unprobed_agent_names);
      } else {
        ++check.degraded_column_count;
      }
    }
  }
  return check;
}

Result<void> check_drain(const ClusterHealth& cluster, const std::set<DiskId>& disk_ids,
                         bool awaits_repairs) {
  const Topology topology(list_disk_records(cluster));
  std::set<uint32_t> domains;
  uint64_t required_bytes = 0;
  uint64_t available_bytes = 0;
  std::set<DiskId> leaving_ids;
  std::vector<DrainTarget> targets;
  std::string_view remedy = "add a disk first, with `firn disk add`";
  std::vector<const DiskReport*> target_disks;
  for (const DiskReport& disk : cluster.disks) {
    if (disk.record.draining || disk_ids.contains(disk.record.id)) {
      leaving_ids.insert(disk.record.id);
      required_bytes += disk.space.get_occupied_bytes();
    } else if (disk.record.in_maintenance && disk.record.state != DiskState::Lost) {
      remedy = "disks in maintenance take no columns: run `firn server maintenance exit` first";
    } else if (disk.status && disk.status->failure.empty()) {
      domains.insert(topology.describe_disk(disk.record).domain);
      targets.push_back(
          {&disk.record,
           subtract_saturating(disk.space.get_live_bytes_max(), disk.space.get_occupied_bytes()),
           disk.space.count_free_columns()});
      target_disks.push_back(&disk);
    }
  }
  for (const DiskSpace& space : divide_shared_space(target_disks)) {
    available_bytes += subtract_saturating(space.get_live_bytes_max(), space.get_occupied_bytes());
  }
  const bool has_columns = std::ranges::any_of(cluster.volumes, [&](const VolumeReport& volume) {
    return !list_member_columns(volume.record, disk_ids).empty();
  });
  if ((has_columns || awaits_repairs) && domains.size() < kReplicaCount) {
    return make_error(
        ErrorCode::Conflict,
        "the remaining working disks are in {} failure domains, but a column needs {}; {}",
        domains.size(), kReplicaCount, remedy);
  }
  if (has_columns && required_bytes > available_bytes) {
    return make_error(ErrorCode::NoSpace,
                      "{} must move, but the remaining disks can take only {}; {}",
                      format_size(required_bytes), format_size(available_bytes), remedy);
  }
  return has_columns ? check_replicas_fit(cluster, topology, leaving_ids, std::move(targets))
                     : Result<void>();
}

Result<void> check_unreliable_drain(const ClusterHealth& cluster,
                                    const std::set<DiskId>& disk_ids) {
  if (cluster.is_rebuild_incomplete || !cluster.unreadable_volumes.empty()) {
    return make_error(ErrorCode::Busy, "volumes lack a readable record");
  }
  size_t disk_count = 0;
  size_t drained_count = 0;
  std::set<std::string> drained_server_names;
  for (const DiskReport& disk : cluster.disks) {
    const bool is_selected = disk_ids.contains(disk.record.id);
    if (is_selected && !disk.status) {
      return make_error(ErrorCode::Busy, "the size of their data is unknown");
    }
    disk_count += disk.record.state != DiskState::Lost ? 1 : 0;
    if (disk.record.state != DiskState::Lost && (disk.record.draining || is_selected)) {
      ++drained_count;
      drained_server_names.insert(disk.record.server_name);
    }
  }
  if (drained_server_names.size() > 1 && drained_count > disk_count / kDisksPerAutomaticDrain) {
    return make_error(ErrorCode::Busy, "{} drained disks await their replacement",
                      drained_count - disk_ids.size());
  }
  if (!check_drain(cluster, disk_ids, /*awaits_repairs=*/true)) {
    return make_error(ErrorCode::NoSpace, "the other disks lack the space or the failure domains");
  }
  return {};
}

Result<void> check_automatic_drain(const ClusterHealth& cluster, DiskId disk_id) {
  if (cluster.degraded_column_count != 0) {
    return make_error(ErrorCode::Busy, "columns lack a copy");
  }
  if (cluster.is_rebuild_incomplete || !cluster.unreadable_volumes.empty()) {
    return make_error(ErrorCode::Busy, "volumes lack a readable record");
  }
  size_t disk_count = 0;
  size_t drained_count = 0;
  for (const DiskReport& disk : cluster.disks) {
    if (disk.record.state == DiskState::Lost) {
      continue;
    }
    if (disk.record.in_maintenance) {
      return make_error(ErrorCode::Busy, "a server is in maintenance");
    }
    if (disk.record.draining && disk.status && disk.status->column_count != 0) {
      return make_error(ErrorCode::Busy, "another disk is draining");
    }
    ++disk_count;
    drained_count += disk.record.draining ? 1 : 0;
  }
  if (const size_t count_max = std::max<size_t>(disk_count / kDisksPerAutomaticDrain, 1);
      drained_count >= count_max) {
    return make_error(ErrorCode::Busy, "{} drained disks await their replacement; the limit is {}",
                      drained_count, count_max);
  }
  if (!check_drain(cluster, {disk_id}, /*awaits_repairs=*/true)) {
    return make_error(ErrorCode::NoSpace, "the other disks lack the space or the failure domains");
  }
  return {};
}

}  // namespace firn
