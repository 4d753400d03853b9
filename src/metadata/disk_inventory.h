// The disk records of a metadata store that was lost or rolled back, as the storage servers last
// saw them. Only they name the servers that are down, and have the marks of the disks.
#pragma once

#include <map>

#include "metadata/lost_keys.h"
#include "metadata/records.h"

namespace firn {

// Under kLostKeyPrefix, so a complete rebuild deletes it.
inline constexpr const char* kDiskInventoryKey = "rebuild/lost/disks";

struct DiskInventory {
  StoreVersion version;
  std::map<DiskId, DiskRecord> disks;  // The state of each is Missing or Lost.
  Revision report_revision = 0;        // Of kDiskInventoryKey, after get_disk_inventory().
  // For the disks that the replaced reports did not call lost either, the revision of the first.
  std::map<DiskId, Revision> first_report_revisions;

  Revision get_first_report_revision(DiskId disk_id) const;
  // Returns whether `disks` has changed. Ignores a placeholder that is not lost, and a `value` that
  // cannot be decoded.
  bool add_record(std::string_view value);
};

std::string encode_disk_inventory(const DiskInventory& inventory);
// Returns no value if `text` does not start with a version.
std::optional<DiskInventory> decode_disk_inventory(std::string_view text);

// Stores `inventory`, unless the store has one with a later version.
Task<Result<void>> report_disk_inventory(MetadataStore& store, DiskInventory inventory);
// If the store has been complete under its present id, reports an empty inventory. That supersedes
// the copies of earlier stores, which a server has kept if it was down meanwhile.
Task<Result<void>> supersede_obsolete_inventories(MetadataStore& store);
// Keeps an empty inventory.
Task<Result<void>> remove_disk_inventory(MetadataStore& store);
// Returns an empty inventory if no server has reported one.
Task<Result<DiskInventory>> get_disk_inventory(MetadataStore& store);

// Creates the missing records of the disks that are not lost, without their marks. A disk that
// only the rolled-back content of the store calls lost may hold data again, and is drained instead.
Task<Result<void>> register_inventory_disks(MetadataStore& store, const DiskInventory& inventory);
// Adds the marks, and clears none. Lost is final and `inventory` may be outdated, so a disk that a
// column names is drained instead. Requires the records of all volumes.
Task<Result<void>> restore_disk_marks(MetadataStore& store, const DiskInventory& inventory);

// Adds the drain, the maintenance and the exemption of `saved` to `record`.
void add_disk_marks(DiskRecord& record, const DiskRecord& saved);

}  // namespace firn
