// Faults that destroy data, and the operator who replaces disks.
//
// P2 covers one damaged replica per column. A column has at most one member per server, so damage
// stays on one server until the cluster reports the health `ok`, which is all that an operator
// sees.
#pragma once

#include <map>

#include "simulation/cluster/cluster.h"

namespace firn::sim {

class DiskDamage {
 public:
  explicit DiskDamage(Cluster& cluster);

  // Returns the only server that may be damaged now.
  Node& select_server();
  // Returns false if a server is already damaged.
  bool select_server_if_none(Node& server);
  // Like select_server(), but returns false if another server than `server` is damaged.
  bool select_server_again(Node& server);
  bool is_damaged(const Node& server) const { return &server == damaged_server_; }
  bool has_latent_damage() const { return has_latent_damage_; }
  // Increases with every damage.
  uint64_t get_damage_count() const { return damage_count_; }
  // Allows damage to any server again if the cluster's health is `ok`.
  Task<> release_server_if_healthy();
  // These three leave the server stopped.
  void wipe_disk();
  void wipe_server();
  // Restores one disk to an image that take_snapshots() saved.
  void roll_back_disk();
  void take_snapshots();
  // Discards the result of a running health query, which may see incomplete metadata.
  void cancel_audit() { ++damage_count_; }
  void corrupt_blocks();
  // Makes reads, writes or syncs of the returned disk fail until the caller clears its conditions.
  Disk& enable_io_errors();
  // Makes every write of `disk` fail. Returns false if another server than `server` is damaged.
  bool fail_writes(Node& server, Disk& disk);

 private:
  Disk& draw_disk(const Node& server);
  Task<> run_operator();
  Task<> replace_disks(Node& server);
  Task<> declare_lost_if_column_is_missing(Node& server, DiskId disk_id);
  Task<> declare_lost(DiskId disk_id);

  Cluster& cluster_;
  World& world_;
  Node* damaged_server_ = nullptr;
  uint64_t damage_count_ = 0;
  // No health report can show that bit rot or a failed sync has left no damage.
  bool has_latent_damage_ = false;
  std::map<const Disk*, std::vector<Disk::Image>> snapshots_;  // Never iterated.
  TaskScope tasks_;
};

}  // namespace firn::sim
