// The first step of a rebuild with a backup: restores its keys, except the records of volumes.
#pragma once

#include "controller/metadata_rebuild.h"
#include "metadata/disk_inventory.h"

namespace firn {

struct BackupKeySource {
  const RebuildOptions& options;   // With a backup.
  const DiskInventory& inventory;  // The servers' copy of the disk records.
  bool has_volume_records;         // Whether the store has any.
};

// Does nothing if the store has had the keys of a backup restored, or was never empty.
Task<Result<void>> restore_backup_keys(Runtime& runtime, MetadataStore& metadata, RpcClient& rpc,
                                       BackupKeySource source);

}  // namespace firn
