// Bounds the tombstones of deleted volumes by moving the ids of old ones to the archive
// (tombstone_archive.h).
#pragma once

#include <map>

#include "controller/cluster_context.h"

namespace firn {

// Once per `audit_interval`, removes the tombstones that are not among the `kept_tombstone_count`
// newest, existed one interval earlier, and name a volume that no disk has. A disk that neither
// answers nor is lost prevents all removals. Also deletes a volume whose record exists despite its
// tombstone, and calls collect_volume_events().
class TombstoneCollector {
 public:
  explicit TombstoneCollector(ClusterContext& context);

 private:
  using Tombstones = std::map<VolumeId, Revision>;

  Task<> run_collections();
  Task<Result<void>> collect_tombstones();
  Task<Result<void>> delete_recreated_records(const KeyValueList& tombstones);
  Task<Result<void>> exclude_stored_volumes(Tombstones& tombstones);

  ClusterContext& context_;
  Revision previous_revision_ = 0;  // Of the previous listing.
  TaskScope tasks_;
};

}  // namespace firn
