// Converts the marker files, in which earlier releases recorded their clients, into slots.
//
//   DIRECTORY/PROCESS/VOLUME.ATTACHMENT.KIND   a marker
//   DIRECTORY/ATTACHMENT/NAME                  exists until the attachment has ended
//   DIRECTORY/snapshots/...                    the same for read-only attachments
#pragma once

#include "agent/agent.h"
#include "agent/guest_table.h"

namespace firn {

// Keeps only the markers that a running agent of an earlier release may still use. Safe to repeat
// and to interrupt. Fails with ErrorCode::Conflict while another thread converts.
Result<void> convert_markers(Runtime& runtime, GuestTable& table, const AgentOptions& options);

}  // namespace firn
