#include "operations/disk_changes.h"

#include <algorithm>
#include <map>

#include "controller/disk_administration.h"
#include "controller/stop_check.h"
#include "metadata/record_cache.h"
#include "operations/reports.h"
#include "support/progress_printer.h"

namespace firn {
namespace {

constexpr Duration kPollInterval = 250ms;
constexpr Duration kRegistrationTimeout = 30s;

// Returns the address of the server's thread with the fewest disks.
Task<Result<std::string>> select_server_thread(ClusterClient& client, std::string server_name,
                                               std::string disk_name) {
  const auto cluster = co_await query_readable_cluster(client);
  FIRN_CO_RETURN_IF_ERROR(cluster);
  std::map<std::string, size_t> disk_counts;
  std::optional<std::string> silent_address;
  for (const DiskReport& disk : cluster->disks) {
    if (disk.record.server_name != server_name) {
      continue;
    }
    if (!disk.status) {
      silent_address = disk.record.address;
      continue;
    }
    ++disk_counts[disk.record.address];
    if (disk.record.name == fmt::format("{}/{}", server_name, disk_name) &&
        disk.status->failure.empty()) {
      co_return make_error(ErrorCode::AlreadyExists,
                           "disk {} exists and works; choose another name with --name",
                           disk.record.name);
    }
  }
  if (disk_counts.empty() && !silent_address) {
    co_return make_error(ErrorCode::NotFound,
                         "no disk is registered for server '{}'; a new server joins when you start "
                         "`firn server` on it",
                         server_name);
  }
  co_return disk_counts.empty() ? *silent_address
                                : std::ranges::min_element(disk_counts, {}, [](const auto& entry) {
                                    return entry.second;
                                  })->first;
}

Task<Result<DiskRecord>> find_registered_disk(ClusterClient& client, DiskId disk_id) {
  const auto record = co_await find_record<DiskRecord>(*client.metadata, format_id(disk_id));
  FIRN_CO_RETURN_IF_ERROR(record);
  if (!*record || (*record)->state != DiskState::Up) {
    co_return make_error(ErrorCode::Unavailable,
                         "the server has added disk {}, but has not registered it in etcd yet",
                         format_id(disk_id));
  }
  co_return **record;
}

std::set<std::string> list_missing_members(const ColumnMembership& column,
                                           const RecordCache<DiskRecord>& disks) {
  std::set<std::string> names;
  for (const ColumnMember& member : column.members) {
    const auto disk = disks.get_records().find(format_id(member.disk_id));
    if (disk != disks.get_records().end() && disk->second.state == DiskState::Missing) {
      names.insert(disk->second.name);
    }
  }
  return names;
}

// Returns the disks that are active members of `column_ids`, but do not serve them. The records
// show such a disk as missing only after a delay.
Task<Result<std::set<std::string>>> list_silent_members(ClusterClient& client,
                                                        const RecordCache<VolumeRecord>& volumes,
                                                        std::set<ColumnId> column_ids) {
  const auto disks =
      co_await get_disk_reports(*client.runtime, *client.metadata, *client.rpc, kProbeTimeout);
  FIRN_CO_RETURN_IF_ERROR(disks);
  std::set<DiskId> member_ids;
  for (const auto& [name, volume] : volumes.get_records()) {
    for (uint32_t index = 0; index < volume.columns.size(); ++index) {
      for (const ColumnMember& member : volume.columns[index].members) {
        if (member.state == MemberState::Active && column_ids.contains({volume.id, index})) {
          member_ids.insert(member.disk_id);
        }
      }
    }
  }
  std::set<std::string> names;
  for (const DiskReport& disk : *disks) {
    if (member_ids.contains(disk.record.id) && !(disk.status && disk.status->failure.empty())) {
      names.insert(disk.record.name);
    }
  }
  co_return names;
}

std::string describe_missing_members(const std::set<std::string>& names) {
  return names.empty() ? ""
                       : fmt::format("; waiting for missing members to return or be replaced: {}",
                                     fmt::join(names, ", "));
}

}  // namespace

Task<Result<DiskRecord>> add_disk(ClusterClient& client, std::string server_name,
                                  AddDiskRequest request) {
  FIRN_CO_RETURN_IF_ERROR(validate_name("server", server_name));
  if (const Result<void> valid = validate_name("disk", request.name); !valid) {
    co_return make_error(valid.error().code, "{}; --name sets the name", valid.error().message);
  }
  const auto address = co_await select_server_thread(client, server_name, request.name);
  FIRN_CO_RETURN_IF_ERROR(address);
  const auto reply = co_await client.rpc->call(*address, request);
  if (!reply) {
    const bool is_denied = reply.error().message.ends_with(std::generic_category().message(EACCES));
    co_return make_error(
        reply.error().code, "server '{}': {}{}", server_name, reply.error().message,
        is_denied ? "; name the GPT partition firn-*, or make the server's user its owner" : "");
  }
  const auto attempt = [&] { return find_registered_disk(client, reply->disk_id); };
  co_return co_await retry_for(*client.runtime, kRegistrationTimeout, attempt);
}

std::set<ColumnId> list_cluster_columns(const ClusterHealth& cluster,
                                        const std::set<DiskId>& disk_ids) {
  const bool has_lost_disk = std::ranges::any_of(cluster.disks, [&](const DiskReport& disk) {
    return disk.record.state == DiskState::Lost && disk_ids.contains(disk.record.id);
  });
  std::set<ColumnId> column_ids;
  for (const VolumeReport& volume : cluster.volumes) {
    column_ids.merge(list_member_columns(volume.record, disk_ids));
    for (uint32_t index = 0; has_lost_disk && index < volume.record.columns.size(); ++index) {
      if (!is_complete_without(volume.record.columns[index], disk_ids)) {
        column_ids.insert({volume.record.id, index});
      }
    }
  }
  return column_ids;
}

Task<Result<void>> wait_until_unused(ClusterClient& client, std::set<DiskId> disk_ids,
                                     std::set<ColumnId> column_ids) {
  const RecordCache<VolumeRecord> volumes(*client.runtime, *client.metadata);
  const RecordCache<DiskRecord> disks(*client.runtime, *client.metadata);
  const GetControllerProgressRequest request;
  ProgressPrinter printer(*client.runtime);
  while (true) {
    co_await client.runtime->sleep_for(kPollInterval);
    const auto progress = co_await call_leader(client, request);
    if (!volumes.is_loaded() || !disks.is_loaded()) {
      continue;
    }
    size_t remaining_count = 0;
    std::set<std::string> missing_names;
    for (const auto& [name, volume] : volumes.get_records()) {
      column_ids.merge(list_member_columns(volume, disk_ids));
      for (uint32_t index = 0; index < volume.columns.size(); ++index) {
        if (column_ids.contains({volume.id, index}) &&
            !is_complete_without(volume.columns[index], disk_ids)) {
          ++remaining_count;
          missing_names.merge(list_missing_members(volume.columns[index], disks));
        }
      }
    }
    if (remaining_count == 0) {
      const auto silent_names = co_await list_silent_members(client, volumes, column_ids);
      FIRN_CO_RETURN_IF_ERROR(silent_names);
      if (silent_names->empty()) {
        co_return co_await check_columns_recorded(get_loss_environment(client), disk_ids);
      }
      printer.print_line(fmt::format("{} columns are moved{}", column_ids.size(),
                                     describe_missing_members(*silent_names)));
      co_await client.runtime->sleep_for(kProbeTimeout);
      continue;
    }
    for (const DiskId disk_id : disk_ids) {
      const auto disk = disks.get_records().find(format_id(disk_id));
      if (disk != disks.get_records().end() && !disk->second.draining &&
          disk->second.state != DiskState::Lost) {
        co_return make_error(ErrorCode::Conflict, "the drain of {} was cancelled",
                             disk->second.name);
      }
      if (progress && std::ranges::count(progress->blocked_disk_ids, disk_id) != 0) {
        const bool has_maintenance =
            std::ranges::any_of(disks.get_records(), [](const auto& entry) {
              return entry.second.in_maintenance && !entry.second.draining &&
                     entry.second.state != DiskState::Lost;
            });
        co_return make_error(
            ErrorCode::NoSpace,
            "no disk in a suitable failure domain has room for a column of disk {}{}; "
            "the drain continues when you add one{}",
            format_id(disk_id),
            has_maintenance ? ", or a member of that column is in maintenance" : "",
            has_maintenance ? ", or after `firn server maintenance exit`" : "");
      }
    }
    printer.print_line(fmt::format("{} of {} columns left{}{}", remaining_count, column_ids.size(),
                                   describe_missing_members(missing_names),
                                   progress ? "" : "; no controller responds"));
  }
}

DiskLossEnvironment get_loss_environment(ClusterClient& client) {
  return {*client.runtime, *client.metadata, *client.rpc};
}

bool is_disk_working(const ClusterHealth& cluster, DiskId disk_id) {
  return std::ranges::any_of(cluster.disks, [&](const DiskReport& disk) {
    return disk.record.id == disk_id && disk.status && disk.status->failure.empty();
  });
}

std::set<DiskId> list_unusable_ids(const std::vector<RetiredDisk>& disks) {
  std::set<DiskId> disk_ids;
  for (const RetiredDisk& disk : disks) {
    if (!disk.works) {
      disk_ids.insert(disk.record.id);
    }
  }
  return disk_ids;
}

Task<Result<size_t>> retire_disks(ClusterClient& client, const ClusterHealth& cluster,
                                  std::vector<RetiredDisk> disks) {
  std::set<DiskId> disk_ids;
  for (RetiredDisk& disk : disks) {
    disk_ids.insert(disk.record.id);
    disk.works |= is_disk_working(cluster, disk.record.id);
  }
  const std::set<ColumnId> column_ids = list_cluster_columns(cluster, disk_ids);
  FIRN_CO_RETURN_IF_ERROR(check_drain(cluster, disk_ids, !column_ids.empty()));
  const DiskLossEnvironment environment = get_loss_environment(client);
  FIRN_CO_RETURN_IF_ERROR(co_await check_columns_recorded(environment, disk_ids));
  FIRN_CO_RETURN_IF_ERROR(co_await declare_disks_lost(environment, list_unusable_ids(disks)));
  for (const RetiredDisk& disk : disks) {
    if (disk.works) {
      FIRN_CO_RETURN_IF_ERROR(co_await set_disk_draining(*client.metadata, disk.record.id, true));
    }
  }
  FIRN_CO_RETURN_IF_ERROR(co_await wait_until_unused(client, disk_ids, column_ids));
  FIRN_CO_RETURN_IF_ERROR(co_await declare_disks_lost(environment, disk_ids));
  co_return column_ids.size();
}

}  // namespace firn
