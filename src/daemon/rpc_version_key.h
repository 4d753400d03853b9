// The key that makes daemons and commands of commit 77667fd refuse RPC protocol version 1. Without
// it they accept that version, and refuse projects, renames and widening.
#pragma once

#include "metadata/metadata_store.h"
#include "runtime/clock.h"

namespace firn {

// Creates the key whenever `metadata` lacks it, until the task is cancelled.
Task<> maintain_rpc_version_key(Clock& clock, MetadataStore& metadata);

}  // namespace firn
