// The work of a mirror whose role is Promoting or Disabling. Both discard a partial transfer.
#pragma once

#include "mirror/mirror_context.h"
#include "mirror/site_client.h"

namespace firn {

// Makes the mirror a primary, or returns it to its previous role with the reason. `site` is null if
// this controller does not know the mirror's site.
Task<Result<void>> promote_mirror(MirrorContext& context, MirrorRecord mirror, SiteClient* site);

// Makes the volumes ordinary ones, and deletes the mirror with its hidden snapshots.
Task<Result<void>> disable_mirror(MirrorContext& context, MirrorRecord mirror);

}  // namespace firn
