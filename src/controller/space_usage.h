// How full disks and clusters are. Volumes fill spare space with garbage and free it on demand, so
// only the occupied bytes count: live data, which includes snapshots and block maps, and the rest
// of open extents. journal/capacity.md has the reasoning.
#pragma once

#include <algorithm>
#include <optional>
#include <string>
#include <unordered_map>
#include <vector>

#include "base/saturating.h"
#include "format/block.h"
#include "metadata/records.h"
#include "rpc/control_messages.h"
#include "rpc/storage_messages.h"

namespace firn {

struct ClusterHealth;
struct DiskReport;

// Above this fraction of the usable bytes, cleaning costs too much to sustain overwrites.
inline constexpr double kLiveFillMax = 0.9;

// Cleaning a detached volume leaves a map extent and a cold extent partly filled. So less garbage
// than this is never freed, and counts as occupied.
inline uint64_t get_detached_garbage_bytes_min(const VolumeRecord& record) {
  return uint64_t{3} * record.extent_blocks * kBlockBytes;
}

// Only a clean detach leaves current sizes in the record.
inline bool has_current_sizes(const VolumeRecord& record) {
  return !record.attachment && !record.lease_wait_pending;
}

struct VolumeSpace {
  std::vector<uint64_t> column_garbage_bytes;  // On one member. Empty if unknown.
  uint64_t column_live_bytes = 0;              // The mean.

  uint64_t get_garbage_bytes(size_t column_index) const {
    return column_index < column_garbage_bytes.size() ? column_garbage_bytes[column_index] : 0;
  }
};

// `status` is that of the attachment, or null.
VolumeSpace compute_volume_space(const VolumeRecord& record, const VolumeStatus* status);

// Returns the data of the volume and its snapshots in one replica, without garbage and without what
// a clone inherits. Without `status`, that is as of the last clean detach.
uint64_t get_used_bytes(const VolumeRecord& record, const VolumeStatus* status);

using DiskGarbage = std::unordered_map<DiskId, uint64_t>;

// Adds the garbage of each column to the members of its write set.
void add_disk_garbage(const VolumeRecord& record, const VolumeSpace& space, DiskGarbage& garbage);

struct DiskSpace {
  uint64_t live_bytes = 0;
  uint64_t usable_bytes = 0;
  bool is_full = false;     // The occupied bytes have reached get_live_bytes_max().
  uint64_t open_bytes = 0;  // Holds no live data, but only further writes of its volume can use it.
  uint64_t pending_bytes = 0;  // Extents and replicas whose deletion has not reached the disk yet.
  // The part of `live_bytes` that is only assumed to be live, and may be open or garbage.
  uint64_t unknown_bytes = 0;

  // What neither cleaning nor waiting frees.
  uint64_t get_occupied_bytes() const { return live_bytes + open_bytes; }
  uint64_t get_live_bytes_max() const {
    return static_cast<uint64_t>(kLiveFillMax * static_cast<double>(usable_bytes));
  }
};

// Counts all but `garbage_bytes` as live. compute_disk_spaces() is more exact.
DiskSpace compute_disk_space(const DiskStatus& status, uint64_t garbage_bytes);

// Returns the space of each of `disks` if all of them fill up: sparse files on one file system
// divide its free space. Each has a status.
std::vector<DiskSpace> divide_shared_space(const std::vector<const DiskReport*>& disks);

// The loss of a server or rack after which the other disks can hold the least.
struct WorstLoss {
  std::string name;  // "server <name>" or "rack <name>".
  // Data that can be added before that loss could no longer be rebuilt. Negative beyond that point.
  int64_t headroom_bytes = 0;
};

// Sizes are those of one replica.
struct ClusterSpace {
  uint64_t writable_bytes = 0;          // With two copies while only two failure domains work.
  std::optional<WorstLoss> worst_loss;  // Empty if every loss leaves fewer than three domains.
};

// Requires DiskReport::space.
ClusterSpace compute_cluster_space(const ClusterHealth& cluster);

}  // namespace firn
