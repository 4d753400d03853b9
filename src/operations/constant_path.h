// A socket path and an export name that are the same for every attachment of a volume, for a driver
// that stores them in a guest's definition.
//
// The path is a symbolic link to one attachment's socket, and is never replaced. So a process that
// reconnects after its attachment has ended cannot reach a later one, which may lack its writes.
// The driver removes the link when that process has ended.
#pragma once

#include "operations/activation.h"

namespace firn {

// Calls activate_volume(), and returns its reply with the constant path and export name. Fails with
// ErrorCode::Conflict if the link exists for another attachment.
Task<Result<AttachVolumeRequest::Reply>> activate_with_constant_path(ClusterClient& client,
                                                                     std::string agent_name,
                                                                     AttachVolumeRequest request,
                                                                     MigrationPolicy policy);

// Returns the attachment that the volume's link refers to, if it has one.
std::optional<AttachmentId> find_linked_attachment(const ClusterClient& client,
                                                   const std::string& volume_name);

// Succeeds if the volume has no link.
Result<void> remove_constant_path(const ClusterClient& client, const std::string& volume_name);

}  // namespace firn
