// The ids of deleted volumes whose tombstones were collected, packed into 256 keys. An old disk
// image may hold such a volume, and only this evidence lets the controller drop its columns.
#pragma once

#include <set>
#include <span>

#include "base/ids.h"
#include "metadata/metadata_store.h"

namespace firn {

// Followed by the first two digits of the ids. A value is a concatenation of ids in the format of
// format_id(), oldest first.
inline constexpr std::string_view kTombstoneArchivePrefix = "archived_volume_ids/";
// A full key drops its oldest id, so the archive covers about a million deletions in 17 MB.
inline constexpr size_t kArchivedIdsPerKeyMax = 4096;

// Durable on success. Idempotent.
Task<Result<void>> archive_volume_ids(MetadataStore& metadata, std::set<VolumeId> volume_ids);
Task<Result<bool>> is_volume_archived(MetadataStore& metadata, VolumeId volume_id);
// Whether the volume has a tombstone or is archived.
Task<Result<bool>> is_volume_deleted(MetadataStore& metadata, VolumeId volume_id);
// Ignores the entries with other keys, and invalid ids.
std::set<VolumeId> decode_archived_ids(std::span<const KeyValue> entries);

}  // namespace firn
