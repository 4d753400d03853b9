// Injects a random subset of all faults, at random times and right after metadata changes.
#pragma once

#include <deque>
#include <span>

#include "simulation/cluster/volume_client.h"
#include "simulation/random/backup_run.h"
#include "simulation/random/disk_damage.h"

namespace firn::sim {

class FaultInjector {
 public:
  FaultInjector(Cluster& cluster, std::deque<VolumeClient>& volumes, DiskDamage& damage);

  // Ends every fault and starts every node. Attach and detach requests stay in flight.
  void stop();
  // A rebuild may undo recent changes of volume records, such as the deletion of a clone.
  // `handler` runs before each loss of the metadata.
  void set_metadata_loss_handler(std::function<void()> handler) {
    metadata_loss_handler_ = std::move(handler);
  }
  // Returns when the requests that were in flight at stop() have ended.
  Task<> wait_for_requests() { return requests_.join(); }
  bool has_hardware_changes() const { return has_hardware_changes_; }

 private:
  struct FaultType {
    const char* name;
    Task<> (FaultInjector::*inject)();
  };
  static std::span<const FaultType> get_fault_types();

  Task<> inject_periodically();
  Task<> inject_after_metadata_changes();
  Task<> inject_random_fault();
  Duration draw_duration();
  Clock::Timer sleep_random_duration();
  Node& draw_any_node();
  VolumeClient& draw_volume();
  Node& draw_attached_agent();
  Disk& draw_disk();
  Task<> restart_later(Node& node);
  Task<> block_links(std::vector<std::pair<Host*, Host*>> links,
                     std::optional<DelayRange> duration = {});
  Task<> block_link_later(Host& source, Host& destination);
  Task<> request_attach(VolumeClient& volume, Node& agent, bool force, Duration delay);
  Task<> request_reattach(VolumeClient& volume);
  void cut_all_power();
  void wipe_last_active_member();

  Task<> kill_server();
  Task<> kill_agent();
  Task<> kill_controller();
  Task<> upgrade_agent();
  Task<> cut_server_power();
  Task<> cut_agent_power();
  Task<> cut_agent_power_during_partition();
  Task<> cut_cluster_power();
  Task<> cut_cluster_power_and_wipe_disk();
  Task<> pause_node();
  Task<> pause_writer_and_attach();
  Task<> partition_writer_and_attach();
  Task<> partition_links();
  Task<> partition_node();
  Task<> delay_node();
  Task<> reset_connections();
  Task<> stall_disk();
  Task<> slow_disk();
  Task<> wipe_disk();
  Task<> roll_back_disk();
  Task<> corrupt_blocks();
  Task<> fail_disk_io();
  Task<> fill_buffer_file_system();
  Task<> fill_cluster();
  Task<> resize_volume();
  Task<> back_up_and_restore();
  Task<> rotate_key();
  Task<> advance_clock();
  Task<> stop_metadata_service();
  Task<> lose_metadata_replies();
  Task<> attach_by_force();
  Task<> attach_twice();
  Task<> detach_and_attach();
  Task<> reconnect_guest();
  Task<> migrate_guest();
  Task<> migrate_guest_during_fault();
  Task<> lose_migration_source();
  Task<> change_rate_limits();
  Task<> disturb_repair_source();
  Task<> disable_two_members();
  // Returns when the column has an active member that `previous` lacks.
  Task<> wait_for_promotion(ColumnId column_id, ColumnMembership previous);
  Task<> roll_back_to_full_image();
  Task<> roll_back_to_obsolete_membership();
  Task<> roll_back_again_when_healthy(Node& restored_server);

  void enable_hardware_changes();
  std::pair<Node&, Node&> stop_two_servers();
  Task<> exchange_disks();
  Task<> exchange_racks();
  Task<> hang_disk();

  void enable_metadata_loss();
  DiskId draw_disk_id();
  Task<> drain_disk();
  Task<> enter_maintenance();
  Task<> lose_metadata();
  void enable_metadata_rollback();
  Task<> take_metadata_snapshots();
  Task<> roll_back_metadata();
  Task<> use_metadata_snapshot();
  // Starts the store with `snapshot`, or empty.
  Task<> replace_and_rebuild_metadata(std::optional<KeyValueList> snapshot);

  Cluster& cluster_;
  World& world_;
  std::deque<VolumeClient>& volumes_;
  DiskDamage& damage_;
  std::vector<FaultType> enabled_types_;
  DelayRange fault_interval_;
  double long_fault_probability_;
  double follow_up_probability_;
  bool is_rotating_key_ = false;
  bool has_disabled_members_ = false;
  bool is_stopped_ = false;
  bool has_hardware_changes_ = false;
  bool has_started_backup_ = false;
  std::function<void()> metadata_loss_handler_;
  MetadataLoss metadata_loss_;
  KeyValueList initial_metadata_;
  std::vector<KeyValueList> metadata_snapshots_;
  std::optional<VolumeClient> filler_volume_;
  TaskScope requests_;
  TaskScope faults_;
};

}  // namespace firn::sim
