// The forms of `firn volume attach` and `firn volume detach` that take VOLUME@NAME.
#pragma once

#include "cli/commands/command.h"
#include "cli/operations/snapshots.h"

namespace firn {

Task<Result<AttachVolumeRequest::Reply>> attach_snapshot(ClusterClient& client, std::string name,
                                                         std::string base_name,
                                                         std::string agent_name,
                                                         uint32_t max_connections);

// Ends the attachments on `agent_name`, or on every agent if that is empty, that match
// `attachment_id`. With `force`, also forgets those of agents that do not respond.
Task<Result<CommandOutput>> detach_snapshot(ClusterClient& client, std::string name,
                                            std::string agent_name,
                                            std::optional<AttachmentId> attachment_id, bool force);

}  // namespace firn
