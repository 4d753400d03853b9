// What only a hypervisor knows about a guest, recorded in the volume's record so that it is ordered
// with each change of ownership. Every function is safe to repeat.
#pragma once

#include "metadata/record_store.h"

namespace firn {

// Lets the provisional attachment `incoming_id` become the owner. Fails with ErrorCode::Conflict if
// it has ended.
Task<Result<void>> confirm_incoming(MetadataStore& store, std::string name,
                                    AttachmentId incoming_id);

// Makes add_incoming() fail for the source `attachment_id`, until unblock_migration(). Fails with
// ErrorCode::Conflict if that attachment has ended, or is the source of a pending migration: after
// a success, no other host can receive its guest.
Task<Result<void>> block_migration(MetadataStore& store, std::string name,
                                   AttachmentId attachment_id);
// Also succeeds if the volume does not exist.
Task<Result<void>> unblock_migration(MetadataStore& store, std::string name,
                                     AttachmentId attachment_id);

// Adds `save` to VolumeRecord::memory_saves. Also succeeds if the volume does not exist.
Task<Result<void>> record_memory_save(MetadataStore& store, std::string name, MemorySave save);

}  // namespace firn
