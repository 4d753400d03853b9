// Compares a survey of the disks with the records of the store and of a backup.
#pragma once

#include "controller/rebuild_pass.h"

namespace firn {

// Leaves in `pass.volumes` those that need a record. Removes the records of volumes that were
// deleted or renamed since a rollback, and records the discards.
Task<Result<void>> select_volumes(RebuildPass& pass);

}  // namespace firn
