// The changes of a mirror's record that users request. The MirrorService completes them.
#pragma once

#include "metadata/mirror_records.h"
#include "runtime/runtime.h"

namespace firn {

// Succeeds, and sets the interval, if these volumes are the primary of such a mirror already.
Task<Result<MirrorRecord>> record_new_mirror(Runtime& runtime, MetadataStore& metadata,
                                             std::vector<VolumeRecord> volumes, std::string site,
                                             Duration interval);

// Fails with ErrorCode::Conflict unless the mirror has the revision of `mirror`, or the one that
// this command has given it. Changes nothing if the command's effect holds already.
Task<Result<MirrorRecord>> record_mirror_command(Runtime& runtime, MetadataStore& metadata,
                                                 MirrorRecord mirror, MirrorCommand command);

// Records MirrorCommand::Disable for a volume whose mirror has lost its record.
Task<Result<MirrorRecord>> record_orphan_release(Runtime& runtime, MetadataStore& metadata,
                                                 VolumeRecord volume);

}  // namespace firn
