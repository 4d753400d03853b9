// Finds volumes by id, although their records are stored by name.
#pragma once

#include <map>
#include <mutex>
#include <string>

#include "metadata/record_store.h"
#include "operations/cluster_client.h"

namespace firn {

// Thread-safe. Remembers names only as hints: every result is a current record.
class VolumeIndex {
 public:
  // Returns no record for a deleted or unknown volume. Fails if its record may be one that cannot
  // be decoded.
  Task<Result<std::optional<VolumeRecord>>> find_volume(ClusterClient& client, VolumeId volume_id);
  void add_volume(const VolumeRecord& record);

 private:
  std::string get_name_hint(VolumeId volume_id);
  void replace_hints(const std::vector<VolumeRecord>& records);

  std::mutex mutex_;
  std::map<VolumeId, std::string> names_;
};

}  // namespace firn
