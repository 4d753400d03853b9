// The size of a volume. Changing it needs the metadata store, but no controller.
#pragma once

#include "metadata/metadata_store.h"
#include "metadata/records.h"

namespace firn {

// Fails with ErrorCode::InvalidArgument.
Result<void> validate_volume_size(uint64_t size_bytes);

// Commits the new size with one update, or changes nothing. Refuses a smaller size. An attachment
// keeps its size until it receives a ReloadVolumeRequest or is resumed. With `volume_id`, another
// volume with that name remains unchanged.
Task<Result<VolumeRecord>> resize_volume(MetadataStore& metadata, std::string name,
                                         uint64_t size_bytes,
                                         std::optional<VolumeId> volume_id = {},
                                         std::optional<ProjectIdentity> required_project = {});

}  // namespace firn
