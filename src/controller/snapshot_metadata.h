// Checks and updates of volume records that snapshot changes and the reclamation of space share.
#pragma once

#include <string>

#include "controller/cluster_context.h"
#include "rpc/snapshot_messages.h"

namespace firn {

// Fails unless `record` is Ready and belongs to `volume_id`.
Result<void> check_identity(const VolumeRecord& record, VolumeId volume_id);
// Fails with ErrorCode::Conflict if an attachment or an import forbids `change`.
Result<void> check_change(const VolumeRecord& record, const SnapshotChange& change);
// A rollback begins by adding this id to the volume's ended attachments. That outdates every
// earlier request for a rollback, except a repetition of this one.
AttachmentId get_rollback_id(const SnapshotChange& rollback);
// Fails while a rebuild of the metadata is incomplete.
Task<Result<void>> check_records_complete(MetadataStore& metadata);

// A volume that has lost its label may be a clone of any parent.
bool may_be_clone_of(const VolumeRecord& record, const VolumeRecord& parent);
bool has_cached_clone(const ClusterContext& context, const VolumeRecord& parent);

// Records that the SpaceReclaimer has work on the volume.
Task<Result<void>> request_reclaim(MetadataStore& metadata, std::string name, VolumeId volume_id);
// Sets `has_deferred_flatten`, and requests a reclaim.
Task<Result<void>> set_deferred_flatten(MetadataStore& metadata, VolumeRecord volume,
                                        bool is_deferred);
// Has the parent of `clone`, if any, release the clones that no longer need it.
Task<Result<void>> request_parent_reclaim(MetadataStore& metadata, VolumeRecord clone);

}  // namespace firn
