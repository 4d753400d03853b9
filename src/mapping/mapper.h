// Keeps an attachment of this host mapped as a block device.
#pragma once

#include <functional>

#include "operations/cluster_client.h"
#include "support/output.h"

namespace firn {

struct MapRequest {
  std::string name;  // VOLUME or VOLUME@SNAPSHOT.
  std::string guest_id;
};

// Attaches and maps `request.name`, unless it is mapped, and passes the outcome to `report`. Then
// reconnects the device after each restart of the agent, and returns when the device is unmapped,
// its attachment has ended, the host shuts down, or another process already does this. Renames the
// calling process, and moves it to a systemd unit of its own.
void run_mapper(ClusterClient& client, const MapRequest& request,
                const std::function<void(const Result<Json>&)>& report);

// Removes the device of the local attachment of `name`. Returns its path, if there was one.
// Fails with ErrorCode::Conflict if that device is in use. Also removes the devices of its ended
// attachments, even if the volume was deleted.
Task<Result<std::optional<std::string>>> remove_device(ClusterClient& client, std::string name);

}  // namespace firn
