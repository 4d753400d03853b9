// The rules for NBD connections that attachments of volumes and of snapshots share.
#pragma once

#include <functional>
#include <string>

#include "base/result.h"
#include "runtime/clock.h"

namespace firn {

Result<void> validate_max_connections(uint32_t max_connections);

// Waits briefly, because a client that has just exited may not have been noticed yet. Fails with
// ErrorCode::Conflict if one is still connected.
Task<Result<void>> wait_for_disconnect(Clock& clock, std::string export_description,
                                       std::function<uint32_t()> count_connections);

}  // namespace firn
