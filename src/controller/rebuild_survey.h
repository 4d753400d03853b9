// Asks all disks for their columns and labels, and tracks those that do not respond.
#pragma once

#include "controller/rebuild_pass.h"

namespace firn {

// Replaces the results of an earlier call.
Task<Result<void>> survey_disks(RebuildPass& pass);
// Gives a placeholder record to each member of `pass.volumes` that no server has registered.
Task<Result<void>> register_unknown_members(RebuildPass& pass);

size_t count_lost_servers(const RebuildPass& pass);
size_t count_silent_servers(const RebuildPass& pass);
// A write set spans two servers, so silent disks of two servers may hold a volume of which no
// responding disk knows. Returns true in that case, and reports them as required.
bool require_silent_disks(RebuildPass& pass);

}  // namespace firn
