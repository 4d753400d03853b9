// How full disks and clusters are. Volumes fill spare space with garbage and free it on demand, so
// only the occupied bytes count: live data, which includes snapshots and block maps, and the rest
// of open extents. journal/capacity.md has the reasoning.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/saturating.h"
#include "controller/space_accounts.h"

namespace firn {

struct ClusterHealth;
struct DiskReport;

// Returns the data of the volume and its snapshots in one replica, without garbage and without what
// a clone inherits. Without `status`, that is as of the last clean detach.
uint64_t get_used_bytes(const VolumeRecord& record, const VolumeStatus* status);

// Sets ClusterHealth::space_accounts, and DiskReport::space of every disk.
void compute_disk_spaces(ClusterHealth& cluster);

// Returns the space of each of `disks` if all of them fill up: sparse files on one file system
// divide its free space. Each has a status.
std::vector<DiskSpace> divide_shared_space(const std::vector<const DiskReport*>& disks);

// The loss of a server or rack after which the other disks can hold the least.
struct WorstLoss {
  std::string name;  // "server <name>" or "rack <name>".
  // Data that can be added before that loss could no longer be rebuilt. Negative beyond that point.
  int64_t headroom_bytes = 0;
  // The columns for whose third replica the other disks would have no room, whatever their size.
  uint64_t excess_column_count = 0;
};

// Sizes are those of one replica.
struct ClusterSpace {
  uint64_t writable_bytes = 0;          // With two copies while only two failure domains work.
  std::optional<WorstLoss> worst_loss;  // Empty if every loss leaves fewer than three domains.
};

// Requires DiskReport::space.
ClusterSpace compute_cluster_space(const ClusterHealth& cluster);

}  // namespace firn
