// The rules for the clients of an attachment.
#pragma once

#include <functional>
#include <string>

#include "base/result.h"
#include "metadata/records.h"
#include "runtime/clock.h"

namespace firn {

Result<void> validate_max_connections(uint32_t max_connections);

// An empty `guest_id` declares no guest.
Result<void> validate_guest_id(const std::string& guest_id);
// A repeated attach may omit the guest, but cannot change it.
Result<void> check_same_guest(const AttachmentRecord& current, const std::string& volume_name,
                              const std::string& guest_id);

// Waits briefly, because a client that has just exited may not have been noticed yet. Fails with
// ErrorCode::Conflict if one is still connected.
Task<Result<void>> wait_for_disconnect(Clock& clock, std::string export_description,
                                       std::function<uint32_t()> count_connections);

}  // namespace firn
