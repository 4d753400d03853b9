// The quota check for several volumes that are useful only together. See project_quota.h.
#pragma once

#include <vector>

#include "metadata/metadata_store.h"
#include "metadata/records.h"

namespace firn {

// Fails like check_project_growth() unless all of `volumes` fit. They are at least one, new, and in
// one project. Reserves nothing, so the creation of each is checked again.
Task<Result<void>> check_group_quota(MetadataStore& store, std::vector<VolumeRecord> volumes);

}  // namespace firn
