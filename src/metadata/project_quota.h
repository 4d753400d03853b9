// A project's quota limits the sum of its volumes' sizes.
//
// The charge is not stored. It is derived from one listing of the volume records, so no crash,
// rebuild or earlier release can make it wrong. A write that raises it also rewrites the project's
// record, at the revision that preceded the listing. So of two concurrent writes, one lists again.
#pragma once

#include <span>

#include "metadata/metadata_store.h"
#include "metadata/provisioning_records.h"

namespace firn {

// `volumes` are the records of all projects, because a clone may be in another project than its
// parent. Returns those that are charged to some project, each once: the volumes, and the deleted
// parents that a clone needs.
std::vector<const VolumeRecord*> list_charged_volumes(std::span<const VolumeRecord* const> volumes);
// Whether `volume`, a result of list_charged_volumes(), is charged to `project`.
bool is_charged_to(const VolumeRecord& volume, const ProjectRecord& project);

// Whether replacing `previous` with `next` adds a volume, bytes or labels to a project.
bool is_project_growth(const std::optional<VolumeRecord>& previous, const VolumeRecord& next);

// Requires is_project_growth(). Returns the entry of the project, which the transaction that stores
// `next` must write back. Fails with ErrorCode::QuotaExceeded, with ErrorCode::NotFound if the
// project is deleted, and with ErrorCode::Unavailable while its charge is unknown.
Task<Result<KeyValue>> check_project_growth(MetadataStore& store,
                                            std::optional<VolumeRecord> previous,
                                            VolumeRecord next);

}  // namespace firn
