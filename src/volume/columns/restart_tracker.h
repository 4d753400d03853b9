// Tells from the replies of a column's members that one of them may have restarted.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <set>

#include "rpc/storage_messages.h"
#include "runtime/clock.h"

namespace firn {

class RestartTracker {
 public:
  void record_reply(DiskId disk_id, const ReplicaStatus& status) {
    const ReplicaVersion version{status.incarnation, status.listing_count};
    ReplicaVersion& known = versions_.try_emplace(disk_id, version).first->second;
    if (known.incarnation != version.incarnation) {
      restarted_ids_.insert(disk_id);
      ++restart_count_;
    }
    change_count_ += std::exchange(known, version) != version ? 1 : 0;
  }

  // Grows when a member shows that it has restarted, or that another one has listed it.
  uint64_t get_change_count() const { return change_count_; }
  // From the member's latest reply.
  uint64_t get_incarnation(DiskId disk_id) const {
    const auto version = versions_.find(disk_id);
    return version == versions_.end() ? 0 : version->second.incarnation;
  }

  uint64_t get_restart_count() const { return restart_count_; }
  // The restart count at the latest accept_restarts().
  uint64_t get_accepted_restart_count() const { return accepted_restart_count_; }
  // Since the latest accept_restarts().
  bool has_restarted(DiskId disk_id) const { return restarted_ids_.contains(disk_id); }
  // The write set is current with the incarnations that are known now.
  void accept_restarts() {
    restarted_ids_.clear();
    accepted_restart_count_ = restart_count_;
  }

  // The whole write set has accepted a request that was sent at `send_time`.
  void record_round(TimePoint send_time) {
    accept_restarts();
    round_time_ = std::max(round_time_, send_time);
  }
  TimePoint get_round_time() const { return round_time_; }

 private:
  struct ReplicaVersion {
    uint64_t incarnation = 0;
    uint32_t listing_count = 0;
    bool operator==(const ReplicaVersion&) const = default;
  };

  absl::flat_hash_map<DiskId, ReplicaVersion> versions_;
  uint64_t change_count_ = 0;
  std::set<DiskId> restarted_ids_;
  uint64_t restart_count_ = 0;
  uint64_t accepted_restart_count_ = 0;
  TimePoint round_time_ = TimePoint::min();
};

}  // namespace firn
