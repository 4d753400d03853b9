// A mirror's command that was pending in a backup or an older store may have been completed and
// reversed since. It must not run again, so a rebuild cancels it, and the operator repeats it.
#pragma once

#include "metadata/metadata_store.h"
#include "runtime/runtime.h"

namespace firn {

// Returns the keys of a backup with the pending commands of its mirrors cancelled.
std::vector<KeyValue> cancel_saved_mirror_commands(Runtime& runtime, std::vector<KeyValue> entries);

// Cancels those in a restored store. Fails with ErrorCode::Conflict if a mirror changes meanwhile.
Task<Result<void>> cancel_mirror_commands(Runtime& runtime, MetadataStore& store);

}  // namespace firn
