// The one division of used bytes into live data, open extents, pending deletions and garbage.
// Placement, repairs, moves and all reports read it. The used and usable bytes come from the
// disks' ledgers, and the garbage from the volumes. journal/space-accounts.md has the reasoning.
#pragma once

#include <algorithm>
#include <span>
#include <unordered_map>
#include <vector>

#include "format/block.h"
#include "metadata/records.h"
#include "rpc/control_messages.h"
#include "rpc/storage_messages.h"

namespace firn {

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

// What a volume states about one member of each column.
struct VolumeSpace {
  std::vector<uint64_t> column_garbage_bytes;  // Empty if unknown.
  uint64_t mean_live_bytes = 0;
  // These two are empty unless they are from a current status.
  std::vector<uint64_t> column_allocated_bytes{};
  std::vector<uint64_t> column_live_bytes{};

  uint64_t get_garbage_bytes(size_t column_index) const {
    return column_index < column_garbage_bytes.size() ? column_garbage_bytes[column_index] : 0;
  }
  bool has_column_sizes(size_t column_index) const {
    return column_index < std::min(column_allocated_bytes.size(), column_live_bytes.size());
  }
};

// `status` is that of the attachment, or null.
VolumeSpace compute_volume_space(const VolumeRecord& record, const VolumeStatus* status);

struct DiskSpace {
  uint64_t live_bytes = 0;
  uint64_t usable_bytes = 0;
  bool is_full = false;     // The occupied bytes have reached get_live_bytes_max().
  uint64_t open_bytes = 0;  // Holds no live data, but only further writes of its volume can use it.
  uint64_t pending_bytes = 0;  // Extents and replicas whose deletion has not reached the disk yet.
  // The part of `live_bytes` that is only assumed to be live, and may be open or garbage.
  uint64_t unknown_bytes = 0;
  uint64_t used_bytes = 0;  // All of those, and the garbage.
  uint32_t column_count = 0;
  uint32_t column_count_max = UINT32_MAX;

  uint32_t count_free_columns() const {
    return column_count_max - std::min(column_count, column_count_max);
  }
  // What neither cleaning nor waiting frees.
  uint64_t get_occupied_bytes() const { return live_bytes + open_bytes; }
  uint64_t get_live_bytes_max() const {
    return static_cast<uint64_t>(kLiveFillMax * static_cast<double>(usable_bytes));
  }
};

// Keeps no reference to its inputs.
class SpaceAccounts {
 public:
  struct Volume {
    const VolumeRecord* record = nullptr;
    VolumeSpace space;
  };
  struct Disk {
    DiskId id = 0;
    const DiskStatus* status = nullptr;  // See ProbeDiskRequest::lists_columns.
  };

  SpaceAccounts() = default;
  // `disks` may omit any disk. Its used bytes then count as unknown, except for the garbage.
  SpaceAccounts(std::span<const Volume> volumes, std::span<const Disk> disks);

  // `status` may be later than the constructor's. What the disk has gained since is unknown.
  DiskSpace get_disk_space(DiskId disk_id, const DiskStatus& status) const;
  // The bytes that a complete member occupies, and thus that a copy needs. The mean of the volume's
  // columns if neither the volume nor a member has stated them. 0 for a volume without an account.
  uint64_t get_column_bytes(ColumnId column_id) const;
  // The part of get_column_bytes() that is allocated to open extents, but unwritten. 0 if unstated.
  uint64_t get_column_open_bytes(ColumnId column_id) const;
  uint64_t get_mean_live_bytes(VolumeId volume_id) const;

 private:
  struct VolumeSizes {
    uint64_t mean_live_bytes = 0;
    std::vector<uint64_t> column_bytes;
    std::vector<uint64_t> column_open_bytes;
  };

  // None of these is iterated.
  std::unordered_map<VolumeId, VolumeSizes> volumes_;
  std::unordered_map<DiskId, DiskSpace> listed_disks_;
  std::unordered_map<DiskId, uint64_t> garbage_bytes_;
};

}  // namespace firn
