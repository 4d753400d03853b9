// After a restore of etcd, the records of volumes come back from the disks, but a mirror's record
// keeps its old role. The marks of the volumes decide who can write, so the role follows them.
#pragma once

#include "mirror/mirror_context.h"

namespace firn {

// Also removes a mirror whose volumes were all deleted. Reads etcd only if the cached volumes
// contradict `mirror`.
Task<Result<void>> repair_mirror_role(MirrorContext& context, MirrorRecord mirror);

}  // namespace firn
