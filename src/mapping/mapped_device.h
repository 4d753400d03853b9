// Which attachment an NBD device of this host serves, and whether that attachment has ended.
#pragma once

#include "mapping/kernel_nbd.h"
#include "operations/cluster_client.h"

namespace firn {

// The kernel stores this as the device's backend, so it outlives every process.
struct MappingIdentity {
  AttachmentId attachment_id = 0;
  // Release 0.2.0 has stored neither of these.
  VolumeId volume_id = 0;
  std::string name;  // VOLUME or VOLUME@SNAPSHOT.

  std::string format_backend() const;
  std::string get_volume_name() const { return name.substr(0, name.find('@')); }
};

struct MappedDevice {
  NbdDevice device;
  MappingIdentity identity;
};

std::vector<MappedDevice> list_mapped_devices();
std::optional<NbdDevice> find_mapped_device(AttachmentId attachment_id);

// Returns true only on proof. A store that is unavailable, empty or outdated gives none.
Task<bool> has_attachment_ended(ClusterClient& client, MappingIdentity identity);

// Returns the devices of `name` whose attachments have ended. `record` is that of its volume.
Task<std::vector<NbdDevice>> list_ended_devices(ClusterClient& client, std::string name,
                                                Result<VolumeRecord> record);

}  // namespace firn
