// A live migration, with the steps that QEMU and libvirt take.
#pragma once

#include "simulation/cluster/volume_client.h"

namespace firn::sim {

class Migration {
 public:
  // `source` is a guest of `volume`.
  Migration(Cluster& cluster, VolumeClient& volume, Guest& source, Node& destination)
      : cluster_(cluster), volume_(volume), source_(source), destination_(destination) {}

  Task<Result<void>> open_destination(bool is_provisional = false);
  // Reads and flushes on the destination while the source runs.
  Task<Result<void>> probe_destination();
  // Stops the source guest, flushes, and starts a guest on the destination that remembers every
  // write of the source.
  Task<Result<Guest*>> switch_over();
  // Moves the ownership while the source guest runs, as a writer on the destination would.
  Task<Result<void>> force_handover();
  Task<Result<void>> detach_source();
  Task<Result<void>> detach_destination();
  // Whether the destination neither owns the volume nor has ended.
  bool is_pending();
  // Requires that the migration is not pending. Lets the source guest continue.
  void finish();

 private:
  Task<Result<void>> detach(Node& agent, AttachmentId attachment_id);

  Cluster& cluster_;
  VolumeClient& volume_;
  Guest& source_;
  Node& destination_;
  uint64_t destination_boot_id_ = 0;
  size_t metadata_loss_count_ = volume_.get_metadata_loss_count();
  Generation start_generation_ = volume_.get_generation();
  AttachVolumeRequest::Reply incoming_;
  Guest* destination_guest_ = nullptr;
};

// Runs a migration with random timing, which may be cancelled at any step.
Task<> migrate_randomly(Cluster& cluster, VolumeClient& volume);

}  // namespace firn::sim
