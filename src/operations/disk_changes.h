// Adds disks to running servers, and moves the replicas off disks.
#pragma once

#include <set>
#include <string>
#include <vector>

#include "controller/cluster_health.h"
#include "controller/disk_loss.h"
#include "operations/cluster_client.h"
#include "rpc/admin_messages.h"

namespace firn {

// Returns when the server has opened the disk and registered it in etcd.
Task<Result<DiskRecord>> add_disk(ClusterClient& client, std::string server_name,
                                  AddDiskRequest request);

// Returns the columns that have a member in `disk_ids`. A lost disk leaves its columns before they
// are repaired, so with one of those every degraded column counts.
std::set<ColumnId> list_cluster_columns(const ClusterHealth& cluster,
                                        const std::set<DiskId>& disk_ids);

// Waits until no column names one of `disk_ids`, and those that did have three active members.
// Prints its progress on stderr.
Task<Result<void>> wait_until_unused(ClusterClient& client, std::set<DiskId> disk_ids,
                                     std::set<ColumnId> column_ids);

struct RetiredDisk {
  DiskRecord record;
  bool works = false;
};

DiskLossEnvironment get_loss_environment(ClusterClient& client);
bool is_disk_working(const ClusterHealth& cluster, DiskId disk_id);
std::set<DiskId> list_unusable_ids(const std::vector<RetiredDisk>& disks);

// Declares `disks` lost, and returns the number of their columns. A disk that works, or works again
// in `cluster`, keeps its copies until they are replaced. The others are declared lost first; if
// check_disk_loss() refuses that, nothing is changed.
Task<Result<size_t>> retire_disks(ClusterClient& client, const ClusterHealth& cluster,
                                  std::vector<RetiredDisk> disks);

}  // namespace firn
