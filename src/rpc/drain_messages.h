// The exchange through a disk between a forced attach and an owner that it cannot reach.
// spec/drain_notice.pml is the model.
#pragma once

#include <optional>

#include "base/ids.h"
#include "base/units.h"
#include "rpc/message.h"

namespace firn {

// Asks the writer of one attachment to acknowledge only stored writes, because a forced attach is
// about to fence it. It is part of each ReplicaStatus.
struct DrainNotice {
  static constexpr Duration kLifetime = 30s;  // At the disk.

  AttachmentId attachment_id = 0;
  uint64_t id = 0;  // Unique for the replica.
  FIRN_FIELDS(attachment_id, id)
  FIRN_ADDED_FIELDS()
};

// A writer's answer to a DrainNotice.
struct DrainReport {
  uint64_t notice_id = 0;
  uint64_t durable_sequence = 0;
  bool is_saved = false;  // Every operation that it has acknowledged is durable.
  FIRN_FIELDS(notice_id, durable_sequence, is_saved)
  FIRN_ADDED_FIELDS()
};

// Without `report`, creates a DrainNotice unless the column has one for `attachment_id`. Changes
// nothing on the disk, and is served in every generation and during catch-up.
struct DrainWriterRequest {
  static constexpr RpcMethod kMethod = RpcMethod::DrainWriter;
  struct Reply {
    // A lower bound of the time since a writer's last heartbeat, append or fence. At most 3 s.
    uint32_t writer_silence_ms = 0;
    std::optional<DrainReport> report;  // The latest one for the current notice.
    FIRN_FIELDS(writer_silence_ms, report)
    FIRN_ADDED_FIELDS()
  };
  DiskId disk_id = 0;
  ColumnId column_id;
  AttachmentId attachment_id = 0;
  std::optional<DrainReport> report;  // From the writer.
  FIRN_FIELDS(disk_id, column_id, attachment_id, report)
  FIRN_ADDED_FIELDS()
};

}  // namespace firn
