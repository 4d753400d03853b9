// Finds volumes by id, although their records are stored by name.
#pragma once

#include <map>
#include <memory>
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
  using VolumeListing = RecordListing<VolumeRecord>;
  using SharedListing = std::shared_ptr<const Result<VolumeListing>>;

  // Returns a listing that began after this call. Concurrent callers share one, and only one runs
  // at a time, so requests with unknown ids cannot multiply the load on etcd.
  Task<SharedListing> list_volumes(ClusterClient& client);
  std::string get_name_hint(VolumeId volume_id);
  void replace_hints(const std::vector<VolumeRecord>& records);

  std::mutex mutex_;  // Guards the following members.
  std::map<VolumeId, std::string> names_;
  bool is_listing_ = false;
  // Receives the result of the next listing to begin. Null if no caller waits for that.
  std::shared_ptr<SharedListing> next_listing_;
};

}  // namespace firn
