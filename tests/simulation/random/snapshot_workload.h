// Concurrent operators that take, read, compare, roll back, clone, flatten and delete at random.
#pragma once

#include <deque>
#include <set>

#include "simulation/cluster/snapshot_client.h"

namespace firn::sim {

class SnapshotWorkload {
 public:
  SnapshotWorkload(Cluster& cluster, std::deque<VolumeClient>& volumes, WorkloadOptions options);

  // Returns when the actions in progress have ended.
  Task<> stop();
  // Those that have been attached and not deleted.
  std::vector<VolumeClient*> list_clones();
  void allow_clone_ends() { std::ranges::for_each(clones_, &VolumeClient::allow_ends); }
  // Deletes the others, which a failed request may have left with a lost attachment.
  Task<Result<void>> delete_abandoned_clones();
  // Reads and compares every snapshot that was not deleted.
  Task<Result<void>> verify_snapshots();
  // Succeeds when only the original volumes remain, without a snapshot.
  Task<Result<void>> delete_all();

 private:
  Task<> run_operator();
  Task<> run_reader(SnapshotClient& snapshot);
  VolumeClient& draw_volume();
  // Returns a snapshot that has an image and is not being deleted, or null.
  SnapshotClient* draw_snapshot(const VolumeClient* volume = nullptr);
  Task<> reattach_volume(VolumeClient& volume);

  Task<> create_snapshot();
  Task<> delete_snapshot();
  Task<> read_snapshot();
  Task<> compare_snapshots();
  Task<> check_random_list();
  Task<> roll_back_volume();
  Task<> act_on_detached_volume();
  Task<> create_clone();
  Task<> flatten_clone();
  Task<> delete_clone();

  Task<> take_snapshot(VolumeClient& volume);
  Task<Result<void>> check_list(VolumeClient& volume);
  Task<Result<void>> delete_volume(VolumeClient& clone);

  Cluster& cluster_;
  World& world_;
  std::deque<VolumeClient>& volumes_;
  WorkloadOptions options_;
  DelayRange action_interval_;
  bool is_stopped_ = false;
  std::deque<VolumeClient> clones_;
  std::set<std::string> deleted_names_;  // Of the clones whose deletion has begun.
  std::set<std::string> busy_names_;     // Of the volumes that an action has detached.
  std::deque<SnapshotClient> snapshots_;
  TaskScope tasks_;
};

}  // namespace firn::sim
