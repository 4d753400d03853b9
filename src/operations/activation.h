// Serves a volume on this host for a driver that cannot tell a start, a live migration and a
// restart after a host's failure apart. Both operations may be repeated.
#pragma once

#include "operations/attachment.h"

namespace firn {

// Returns the attachment of `request.name` that `agent_name` has, incoming or not, with the options
// that it was created with. Otherwise sends `request`. An incoming one requires `request.guest_id`.
Task<Result<AttachVolumeRequest::Reply>> reuse_or_attach(ClusterClient& client,
                                                         std::string agent_name,
                                                         AttachVolumeRequest request);

enum class MigrationPolicy : uint8_t { Allow, Refuse };

// Like reuse_or_attach(). If another agent has the volume for `request.guest_id`, ends that
// attachment if it has no client, and otherwise migrates from it if `policy` allows. If that agent
// does not answer, `request.takeover_after_ms` decides. First ends a pending migration that lacks a
// client, and an unused attachment of `agent_name` that allows too few connections.
Task<Result<AttachVolumeRequest::Reply>> activate_volume(ClusterClient& client,
                                                         std::string agent_name,
                                                         AttachVolumeRequest request,
                                                         MigrationPolicy policy);

// Ends the attachment of `agent_name`, incoming or not, and no other. Returns it, if there was one.
// On the source of a migration, fails unless the destination answers.
Task<Result<std::optional<AttachmentRecord>>> deactivate_volume(ClusterClient& client,
                                                                std::string agent_name,
                                                                std::string name);

// May be lost.
std::optional<AttachmentRecord> find_agent_attachment(const VolumeRecord& record,
                                                      const std::string& agent_name);

}  // namespace firn
