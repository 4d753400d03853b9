// Requests for the administration of a cluster. All are safe to repeat.
#pragma once

#include <string>
#include <vector>

#include "base/boot_time.h"
#include "rpc/storage_messages.h"

namespace firn {

// Replies once a label that is at least as new is synced. Served in every state of the column.
struct PutLabelRequest {
  static constexpr RpcMethod kMethod = RpcMethod::PutLabel;
  using Reply = EmptyReply;
  DiskId disk_id = 0;
  ColumnId column_id;
  VolumeLabel label;
  FIRN_FIELDS(disk_id, column_id, label)
};

struct ColumnLabel {
  ColumnId column_id;
  VolumeLabel label;
  FIRN_FIELDS(column_id, label)
};

// Lists the labels of the columns whose id is at least `first_column_id`. Performs no disk I/O.
struct ListLabelsRequest {
  static constexpr RpcMethod kMethod = RpcMethod::ListLabels;
  struct Reply {
    std::vector<ColumnLabel> labels;
    std::optional<ColumnId> next_column_id;  // If set, the listing continues there.
    FIRN_FIELDS(labels, next_column_id)
  };
  DiskId disk_id = 0;
  ColumnId first_column_id;
  FIRN_FIELDS(disk_id, first_column_id)
};

// Opens a further disk, formats it if it is empty, and replies when the server will open it again
// after a restart. Registration follows in the background.
struct AddDiskRequest {
  static constexpr RpcMethod kMethod = RpcMethod::AddDisk;
  struct Reply {
    DiskId disk_id = 0;
    FIRN_FIELDS(disk_id)
  };
  std::string name;
  std::string path;
  uint64_t create_size = 0;
  FIRN_FIELDS(name, path, create_size)
};

struct ControllerProgress {
  struct VolumeUsage {
    VolumeId volume_id = 0;
    uint64_t used_bytes = 0;  // The live bytes and `snapshot_bytes`.
    uint64_t snapshot_bytes = 0;
    FIRN_FIELDS(volume_id, used_bytes, snapshot_bytes)
  };
  // It has neither accepted nor refused a connection to the agent's `address`.
  struct SilentHost {
    std::string agent_name;
    std::string address;
    uint64_t silence_ms = 0;
    FIRN_FIELDS(agent_name, address, silence_ms)
  };
  // Work that the controller refuses or keeps retrying. See ClusterProblem.
  struct BlockedOperation {
    std::string code;
    std::string message;
    std::string volume_name;  // Empty if it concerns no single volume.
    std::vector<DiskId> disk_ids;
    bool degrades_health = true;
    FIRN_FIELDS(code, message, volume_name, disk_ids, degrades_health)
  };

  uint32_t queued_column_count = 0;  // Planned moves that have not started.
  uint64_t queued_bytes = 0;
  uint64_t copied_bytes_per_second = 0;  // By repairs and moves on all disks.
  std::vector<DiskId> blocked_disk_ids;  // Draining disks with a column that no disk can take.
  uint32_t outdated_label_count = 0;     // Volumes whose current record is on fewer than two disks.
  std::vector<VolumeId> unrecorded_volume_ids;  // On a disk, but neither recorded nor deleted.
  // They have left the controller's latest request unanswered.
  std::vector<DiskId> silent_disk_ids;
  std::vector<std::string> silent_agent_names;
  std::vector<VolumeUsage> sampled_usages;  // The last answers of the writers in projects.
  std::vector<SilentHost> silent_hosts;
  std::optional<BootTime> boot_time;  // The controller's clock, which measures the lag of mirrors.
  std::vector<BlockedOperation> blocked_operations;
  // In ascending order. A column of each has no target for a copy, for lack of space.
  std::vector<VolumeId> space_waiting_volume_ids;
  FIRN_FIELDS(queued_column_count, queued_bytes, copied_bytes_per_second, blocked_disk_ids,
              outdated_label_count, unrecorded_volume_ids)
  FIRN_ADDED_FIELDS(silent_disk_ids, silent_agent_names, sampled_usages, silent_hosts, boot_time,
                    blocked_operations, space_waiting_volume_ids)
};

// Answered by the leading controller.
struct GetControllerProgressRequest {
  static constexpr RpcMethod kMethod = RpcMethod::GetControllerProgress;
  using Reply = ControllerProgress;
  FIRN_FIELDS()
};

}  // namespace firn
