// What all parts of a controller share: the environment, record caches and requests to disks.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <set>
#include <string>

#include "controller/controller_options.h"
#include "metadata/record_views.h"
#include "rpc/rpc_client.h"
#include "rpc/storage_messages.h"
#include "runtime/concurrency.h"

namespace firn {

struct ClusterContext {
  ClusterContext(Runtime& owner_runtime, MetadataStore& store, ControllerOptions controller_options)
      : runtime(owner_runtime),
        metadata(store),
        options(std::move(controller_options)),
        rpc(runtime, options.credentials),
        disks(runtime, metadata),
        volumes(runtime, metadata) {}

  // These return null for a missing record. The pointer is invalid after the next suspension.
  const DiskRecord* find_disk(DiskId disk_id) const;
  // Whether `disk_id` is on the server of one of `other_ids`.
  bool shares_server(DiskId disk_id, const std::set<DiskId>& other_ids) const;
  const VolumeRecord* find_volume(const std::string& name, VolumeId volume_id) const;
  // Likewise if the record lacks the column, because the store was rolled back.
  const VolumeRecord* find_column_volume(const std::string& name, ColumnId column_id) const;

  std::vector<DiskRecord> list_disks() const;

  // Returns "<name> (<id>)", or the id alone for an unregistered disk.
  std::string describe_disk(DiskId disk_id) const;

  template <typename Request>
  Task<Result<typename Request::Reply>> call_disk(DiskId disk_id, Request request,
                                                  Duration timeout) {
    const DiskRecord* disk = find_disk(disk_id);
    if (disk == nullptr) {
      co_return make_error(ErrorCode::Unavailable, "disk {} is not registered", format_id(disk_id));
    }
    auto call = rpc.call(disk->address, std::move(request));
    co_return co_await run_with_timeout(runtime, timeout, std::move(call));
  }

  // Fails with ErrorCode::Fenced if the disk has a newer state than `request.target`.
  template <typename Request>
  Task<Result<void>> call_replica(Request request, Duration timeout) {
    const Result<ReplicaReply> reply = co_await call_disk(request.target.disk_id, request, timeout);
    FIRN_CO_RETURN_IF_ERROR(reply);
    if (const std::optional<ColumnState>& state = reply->status.newer_state) {
      co_return make_error(ErrorCode::Fenced, "the disk has generation {} and version {}",
                           state->generation, state->membership.version);
    }
    co_return {};
  }

  // Each column's share of the space that a writer may need after it stops admitting writes: the
  // undurable limit in half-full extents, and as much again as the limit for reclamation.
  uint64_t get_reserve_bytes(const VolumeRecord& volume) const {
    constexpr uint64_t kCleanerSlotCount = 12;
    const uint64_t cleaner_bytes = kCleanerSlotCount * volume.extent_blocks * 4 * kKiB;
    return divide_rounding_up((3 * options.undurable_bytes_max) + cleaner_bytes,
                              volume.columns.size());
  }

  Runtime& runtime;
  MetadataStore& metadata;
  const ControllerOptions options;
  RpcClient rpc;
  RecordCache<DiskRecord> disks;
  RecordCache<VolumeRecord> volumes;

 private:
  absl::flat_hash_map<DiskId, const DiskRecord*> disks_by_id_;  // Points into `disks`.
  RecordCache<DiskRecord>::Subscription disk_subscription_{
      disks, [this](const DiskRecord* previous, const DiskRecord* current) {
        if (previous != nullptr) {
          disks_by_id_.erase(previous->id);
        }
        if (current != nullptr) {
          disks_by_id_[current->id] = current;
        }
      }};
};

ReplicaTarget make_replica_target(const VolumeRecord& volume, uint32_t column_index,
                                  DiskId disk_id);

// Returns one target per member of each column from `first_column_index` on.
std::vector<ReplicaTarget> list_replica_targets(const VolumeRecord& volume,
                                                uint32_t first_column_index = 0);

// Addresses a replica of a deleted volume, with a state that no disk rejects.
ReplicaTarget make_deletion_target(ColumnId column_id, DiskId disk_id);

}  // namespace firn
