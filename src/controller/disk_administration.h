// Operator actions on disks. They need the metadata store, but no controller.
#pragma once

#include <set>

#include "metadata/metadata_store.h"
#include "metadata/records.h"

namespace firn {

// The volumes whose last copy must be kept: the ready ones, and the deleted parents of clones.
Task<Result<std::vector<VolumeRecord>>> list_needed_volumes(MetadataStore& metadata);

// Sets the disk's state to Lost, for good; the controller then replaces it in every column. Fails
// with ErrorCode::NotFound for an unknown id. Unless `allow_data_loss` is set, fails with
// ErrorCode::Conflict if the disk is the last active member of a column. That check reads only the
// records; declare_disks_lost() first asks the disks.
Task<Result<DiskRecord>> declare_disk_lost(MetadataStore& metadata, DiskId disk_id,
                                           bool allow_data_loss = false);
// Likewise for several disks, with one check for all of them.
Task<Result<void>> record_disks_lost(MetadataStore& metadata, std::set<DiskId> disk_ids);

// These fail with ErrorCode::NotFound for an unknown id. The flags survive restarts of the server.
Task<Result<DiskRecord>> set_disk_draining(MetadataStore& metadata, DiskId disk_id, bool draining);
Task<Result<DiskRecord>> set_disk_maintenance(MetadataStore& metadata, DiskId disk_id,
                                              bool in_maintenance);
// An exemption also cancels a drain that drain_unreliable_disk() has started.
Task<Result<DiskRecord>> set_disk_exempt(MetadataStore& metadata, DiskId disk_id, bool is_exempt);
// Changes nothing if the disk is exempt or draining.
Task<Result<DiskRecord>> drain_unreliable_disk(MetadataStore& metadata, DiskId disk_id,
                                               std::string reason);

// Returns the columns that name one of `disk_ids` as a member, in any state.
std::set<ColumnId> list_member_columns(const VolumeRecord& volume,
                                       const std::set<DiskId>& disk_ids);
// True if the column has three active members and does not name one of `disk_ids`.
bool is_complete_without(const ColumnMembership& column, const std::set<DiskId>& disk_ids);

}  // namespace firn
