// Fences the volumes that a rebuild has selected, and writes their records.
#pragma once

#include "controller/rebuild_pass.h"

namespace firn {

// Adds each of `pass.volumes` to the restored or the deferred volumes of `pass.report`.
Task<Result<void>> restore_volumes(RebuildPass& pass);

}  // namespace firn
