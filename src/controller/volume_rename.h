// Changes the name of a detached volume.
#pragma once

#include "metadata/record_store.h"

namespace firn {

// Moves the record of `volume` to `new_name` in one revision, and returns it. Succeeds if the
// volume has that name already.
Task<Result<VolumeRecord>> rename_volume(MetadataStore& metadata, VolumeRecord volume,
                                         std::string new_name,
                                         std::optional<ProjectIdentity> required_project = {});

}  // namespace firn
