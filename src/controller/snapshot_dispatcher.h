// Routes a snapshot change to the volume's writer. The controller itself is the writer of a
// detached volume: it claims a generation without an attachment, so any attach preempts it and a
// crash leaves nothing to clean up.
#pragma once

#include <functional>
#include <limits>
#include <map>
#include <memory>

#include "controller/cluster_context.h"
#include "rpc/snapshot_messages.h"
#include "volume/detached_volume.h"

namespace firn {

// How often a writer is asked whether it has freed its space.
inline constexpr Duration kReclaimPollInterval = 100ms;

class SnapshotDispatcher {
 public:
  // The writer of a volume in one generation, which can be reached without the metadata store.
  struct Route {
    VolumeRecord record;
    std::string agent_address;
    std::shared_ptr<DetachedVolume> writer;  // Set instead if the volume is detached.
  };

  explicit SnapshotDispatcher(ClusterContext& context)
      : context_(context), data_rpc_(context.runtime, context.options.credentials) {}

  // On success the change is saved. After ErrorCode::Unavailable or ErrorCode::Timeout its outcome
  // is unknown. Fences no salvage whose generation is above `fenced_salvage_max`, and none
  // for a snapshot of a mirror.
  Task<Result<SnapshotState>> apply_change(std::string name, VolumeId volume_id,
                                           SnapshotChange change,
                                           Generation fenced_salvage_max = kAnyGeneration);
  // The steps of apply_change(), for changes that must follow each other closely.
  Task<Result<Route>> open_route(VolumeRecord record, SnapshotChange change);
  Task<Result<SnapshotState>> send_change(Route route, SnapshotChange change);
  // Stores the space figures of a detached volume in its record.
  Task<Result<void>> record_content(Route route, bool is_rollback = false);
  // Cleans the detached volume of `record` down to its allowance. Claims at most one generation,
  // and none if another was claimed after `record`, so it never fences a later writer or salvage.
  Task<Result<void>> free_space(VolumeRecord record);
  // For reading and writing volumes in this process.
  Task<VolumeEnvironment> get_volume_environment();
  // Closing a writer also stops its sweep.
  void close_idle_writers(const std::function<bool(VolumeId)>& is_retained);

 private:
  static constexpr Generation kAnyGeneration = std::numeric_limits<Generation>::max();

  struct ClaimMode {
    bool requires_same_generation = false;
    Generation fenced_salvage_max = kAnyGeneration;
    // Ends the restorability of saved guests, and the base of an incremental import.
    bool records_rollback = false;
  };

  struct WriterSlot {
    Semaphore mutex{1};  // Held while the writer is replaced.
    std::shared_ptr<DetachedVolume> writer;
    TimePoint last_use_time;
    size_t user_count = 0;  // Without those that hold `writer`.
  };

  // Bounds `task` by the timeout, and reports the end of the writer as ErrorCode::Unavailable.
  template <typename T>
  Task<Result<T>> run_request(std::string name, Task<Result<T>> task);
  Task<Result<Route>> find_route(VolumeRecord record, SnapshotChange change, ClaimMode mode);
  Task<Result<SnapshotState>> call_writer(Route route, SnapshotChange change);
  Task<Result<SnapshotState>> route_change(VolumeRecord record, SnapshotChange change,
                                           ClaimMode mode);
  // Also ends the writer in `slot`. Returns the record with the new generation.
  Task<Result<VolumeRecord>> claim_generation(WriterSlot& slot, VolumeRecord record,
                                              SnapshotChange change, ClaimMode mode);
  Task<Result<void>> open_writer(WriterSlot& slot, VolumeRecord record, SnapshotChange change,
                                 ClaimMode mode);
  Task<Result<void>> record_state(VolumeRecord record, SnapshotState state);

  ClusterContext& context_;
  // Sweeps move data, which must not delay the probes that share `context_.rpc`.
  RpcClient data_rpc_;
  std::optional<DiskClient> disks_;  // Created with the first writer.
  WorkScheduler scheduler_{context_.runtime, context_.options.volume.work_slice,
                           context_.options.volume.simulated_time_factor};
  std::map<VolumeId, WriterSlot> slots_;
};

}  // namespace firn
