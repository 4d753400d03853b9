// Imports, exports and incremental backups while other faults strike.
#pragma once

#include "simulation/cluster/cluster.h"

namespace firn::sim {

struct MetadataLoss {
  bool is_lost = false;  // Until the rebuild is complete.
  Condition changed;
};

// Imports an image, changes it, restores a full and an incremental backup of it to a second volume,
// and deletes both volumes. Commands crash at random times and are repeated. Reports a violation if
// an export differs from the model, or if an incomplete import can be attached.
// A loss of the metadata interrupts it. Each volume must then be importing, or hold a whole image.
Task<> run_backup_and_restore(Cluster& cluster, MetadataLoss& loss);

}  // namespace firn::sim
