// Tells from the replies of a column's members that one of them may have restarted.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "rpc/storage_messages.h"

namespace firn {

class RestartTracker {
 public:
  void record_reply(DiskId disk_id, const ReplicaStatus& status) {
    const ReplicaVersion version{status.incarnation, status.listing_count};
    ReplicaVersion& known = versions_.try_emplace(disk_id, version).first->second;
    change_count_ += std::exchange(known, version) != version ? 1 : 0;
  }

  // Grows when a member shows that it has restarted, or that another one has listed it.
  uint64_t get_change_count() const { return change_count_; }
  // From the member's latest reply.
  uint64_t get_incarnation(DiskId disk_id) const {
    const auto version = versions_.find(disk_id);
    return version == versions_.end() ? 0 : version->second.incarnation;
  }

 private:
  struct ReplicaVersion {
    uint64_t incarnation = 0;
    uint32_t listing_count = 0;
    bool operator==(const ReplicaVersion&) const = default;
  };

  absl::flat_hash_map<DiskId, ReplicaVersion> versions_;
  uint64_t change_count_ = 0;
};

}  // namespace firn
