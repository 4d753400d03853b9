// The operator's actions on one volume, with one guest for each attachment that they create.
#pragma once

#include <deque>
#include <set>

#include "simulation/cluster/workload.h"

namespace firn::sim {

// Hosts' clock rates lie within 1 +- kClockDriftMax.
inline constexpr double kClockDriftMax = 0.045;

// Whether the attachment is or recently was the owner.
inline bool has_owned_volume(const VolumeRecord& record, AttachmentId id) {
  return (record.attachment && record.attachment->id == id) || record.find_saved_epoch(id);
}

class VolumeClient {
 public:
  // The sizes in `volume` and in all calls are the guest's.
  VolumeClient(Cluster& cluster, CreateVolumeRequest volume, SectorLayout layout = {});

  const CreateVolumeRequest& get_volume() const { return volume_; }
  const SectorLayout& get_layout() const { return layout_; }
  VolumeHistory& get_history() { return history_; }
  // The guest of the attachment with the highest generation, or null.
  Guest* get_guest() const { return current_guest_; }
  // Of get_guest(). Only a record from a snapshot of the metadata store has a lower one.
  Generation get_generation() const { return current_generation_; }

  // A nonzero `initial_size_bytes` creates it smaller than get_volume(), for resize_volume().
  Task<Result<EmptyReply>> create_volume(uint64_t initial_size_bytes = 0);
  // Stores the size. Attachments that start afterwards must have it.
  Task<Result<void>> resize_volume(uint64_t size_bytes);
  // Sends ReloadVolumeRequest to the agent of `guest`, and reconnects it.
  Task<Result<void>> reload_attachment(Guest& guest);
  // A repeated attach returns the existing guest.
  Task<Result<Guest*>> attach_volume(Node& agent, bool force);
  // Detaches the attachment of get_guest() by force.
  Task<Result<void>> detach_volume();

  // Reads the metadata service directly. The record of a deleted volume is empty.
  VolumeRecord read_record() const;
  // Returns one of the guests that have owned the volume.
  Guest& draw_guest();
  Semaphore& get_migration_mutex() { return migration_mutex_; }
  // Starts the guest that continues `source` on the destination of a migration.
  Guest& add_incoming_guest(Guest& source, Node& agent, const AttachVolumeRequest::Reply& reply);
  // Makes that guest get_guest() if its attachment has become the owner.
  void adopt_handover();
  // For each change of a replaced store. Calls adopt_handover(). Makes the source get_guest() again
  // if a rebuild has restored it as the owner. The rebuild does so if the disks have no checkpoint
  // of the destination. A record from a snapshot of the store decides nothing: then the handover is
  // reverted when the source serves again.
  void follow_replaced_metadata();
  // The client has asked to detach this attachment, which may not have a guest yet.
  void expect_detach(AttachmentId attachment_id) { detached_ids_.insert(attachment_id); }
  // The client sends a flush to this incoming attachment, which closes an epoch if it has become
  // the owner meanwhile.
  void expect_probe_flush(AttachmentId attachment_id) { probed_ids_.insert(attachment_id); }
  void forget_incoming_guest() { incoming_guest_ = nullptr; }

  // Runs a workload on get_guest() and on the guest of every later attachment.
  void start_workloads(const WorkloadOptions& options);
  void stop_workloads();
  // From now on every attachment may end, also one whose attach is in flight.
  void allow_ends();
  // The calls of allow_ends(). A rebuilt record lists an incoming attachment among the ended ones.
  size_t get_metadata_loss_count() const { return metadata_loss_count_; }
  void start_burst();
  void start_synced_writes();

 private:
  Guest& add_guest(Node& agent, const AttachVolumeRequest::Reply& reply);
  void add_workload(Guest& guest);
  void revert_handover_if_unrecorded();
  void revert_handover();
  void check_recovered_epoch(const AttachVolumeRequest::Reply& reply);

  Cluster& cluster_;
  CreateVolumeRequest volume_;
  SectorLayout layout_;
  VolumeHistory history_;
  std::deque<Guest> guests_;
  Guest* current_guest_ = nullptr;
  Generation current_generation_ = 0;
  size_t metadata_loss_count_ = 0;
  Semaphore migration_mutex_{1};
  Guest* migration_source_ = nullptr;
  Guest* incoming_guest_ = nullptr;
  // The source of get_guest(), until an attach shows that a later attachment has served.
  Guest* handover_source_ = nullptr;
  Generation switch_over_generation_ = 0;  // Of the record when the incoming guest started.
  Generation handover_generation_ = 0;     // Of the record that showed the handover.
  uint64_t stored_size_bytes_ = 0;         // Of the latest confirmed resize.
  // Forced attach requests that are in flight or failed, and so may still take effect.
  size_t unresolved_attach_count_ = 0;
  // The agents of the failed ones, each with its start_count at the failure.
  std::vector<std::pair<const Node*, uint64_t>> failed_attach_agents_;
  std::set<AttachmentId> detached_ids_;
  std::set<AttachmentId> probed_ids_;
  std::optional<WorkloadOptions> workload_options_;
  std::deque<Workload> workloads_;
};

// Whether a rebuild of the metadata has restored `record` after it had `generation`.
bool is_rebuilt_since(const VolumeRecord& record, Generation generation);

}  // namespace firn::sim
