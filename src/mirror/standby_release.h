// The work of a mirror whose role is Promoting or Disabling. Both discard a partial transfer, as
// a standby on full disks does.
#pragma once

#include "mirror/mirror_context.h"
#include "mirror/site_client.h"

namespace firn {

// Fails with ErrorCode::DataLoss if a standby volume has a lost column, after replacing the
// mirror's lag with that error. Reads only cached records otherwise.
Task<Result<void>> check_standby_not_lost(MirrorContext& context, MirrorRecord mirror);

// Makes the mirror a primary, or returns it to its previous role with the reason. `site` is null if
// this controller does not know the mirror's site.
Task<Result<void>> promote_mirror(MirrorContext& context, MirrorRecord mirror, SiteClient* site);

// Frees the space of the uncommitted transfer of a standby, and keeps its copy and restore points.
Task<Result<void>> free_partial_transfer(MirrorContext& context, MirrorRecord mirror);

// Makes the volumes ordinary ones, and deletes the mirror. Hidden snapshots that cannot be deleted
// now are left to the SpaceReclaimer.
Task<Result<void>> disable_mirror(MirrorContext& context, MirrorRecord mirror);

}  // namespace firn
