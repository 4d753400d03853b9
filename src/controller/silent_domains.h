// Decides whether silent servers may hold all replicas of a volume that an old copy of the metadata
// store lacks. A running server with one of its columns would report the rollback.
// spec/hidden_volume.pml is the model.
#pragma once

#include <vector>

#include "metadata/metadata_store.h"
#include "metadata/records.h"

namespace firn {

// Whether a new volume may start on two failure domains. In a larger cluster than that, it needs
// three, so that two silent domains cannot hide it.
bool permits_two_domain_creation(const std::vector<DiskRecord>& disks);

// Fails with ErrorCode::Unavailable if a volume can have been created on the failure domains of
// `silent_disks` alone. They are a subset of `disks`. Reads `metadata` only if they span two.
Task<Result<void>> check_silent_domains(MetadataStore& metadata, std::vector<DiskRecord> disks,
                                        std::vector<DiskRecord> silent_disks);

// For a volume that has `name` in a disk's label. Fails with ErrorCode::Conflict unless the store
// has its record or proves its deletion.
Task<Result<void>> check_volume_known(MetadataStore& metadata, std::string name,
                                      VolumeId volume_id);

}  // namespace firn
