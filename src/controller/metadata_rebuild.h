// Recreates the metadata after its store was lost or rolled back. Generations and memberships
// always come from the disks. A backup adds what they cannot know, such as deletions and lost
// disks.
#pragma once

#include <optional>
#include <set>
#include <string>
#include <vector>

#include "controller/metadata_backup.h"
#include "metadata/records.h"
#include "rpc/rpc_client.h"

namespace firn {

// Exists from a rebuild of an empty store until the keys of a backup are restored.
inline constexpr const char* kLacksBackupKey = "rebuild/lacks_backup";
// Exists while a controller's own rebuild is incomplete, so that the next leader continues it.
inline constexpr const char* kControllerRebuildKey = "rebuild/controller";

// Returns the key that exists once the keys of `backup` are restored.
std::string get_restored_backup_key(const MetadataBackup& backup);

struct RebuildOptions {
  std::optional<MetadataBackup> backup;
  std::set<VolumeId> discarded_ids;  // Recorded as deleted, unless their record is current.
  Duration request_timeout = 10s;
  // The operator confirms that the members which all forks of a column call active are current.
  std::set<VolumeId> accepted_fork_ids;
};

struct DeferredVolume {
  VolumeId id = 0;
  std::string name;  // Empty if unknown.
  std::string reason;
};

struct RebuildReport {
  std::vector<VolumeRecord> restored_volumes;
  std::set<VolumeId> ended_migration_ids;  // Restored without their incoming attachments.
  std::vector<DeferredVolume> deferred_volumes;
  std::vector<std::string> deleted_volume_names;  // Recorded, but on none of their disks.
  std::set<DiskId> required_disk_ids;             // The completion waits for these.
  size_t current_volume_count = 0;                // Their records needed no change.
  // A volume whose disks are all outside these servers cannot be found.
  std::set<std::string> responding_server_names;
  std::set<DiskId> silent_disk_ids;  // Registered or named by a column, and not lost.
  // False while a volume is deferred, or `silent_disk_ids` could hold a whole write set.
  bool is_complete = false;
};

// Surveys the disks, also those that register meanwhile, and restores each volume whose record is
// missing or older than the disks. Every writer of such a volume is fenced first. Other volumes are
// not touched. Safe to interrupt and to repeat; repeat it until the report `is_complete`.
Task<Result<RebuildReport>> rebuild_metadata(Runtime& runtime, MetadataStore& metadata,
                                             RpcClient& rpc, RebuildOptions options);

}  // namespace firn
