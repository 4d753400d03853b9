// Decides when an operation of a volume may be acknowledged. All backpressure acts here.
#pragma once

#include <optional>

#include "rpc/backpressure_reason.h"
#include "volume/columns/space_requester.h"
#include "volume/common/write_pacer.h"
#include "volume/maintenance.h"
#include "volume/volume_memory.h"

namespace firn {

// Operations are admitted in arrival order, whatever their connections.
class Admission {
 public:
  struct Access {
    Access(auto& store)
        : environment(store.environment),
          columns(store.columns),
          extents(store.extents),
          map(store.map),
          pager(store.pager),
          writer(store.writer) {}

    VolumeEnvironment environment;
    ColumnSet& columns;
    const ExtentTable& extents;
    BlockMap& map;
    MapPager& pager;
    const RecordWriter& writer;
  };

  // Free space on disks and in the buffer's file system appears without a notification.
  static constexpr Duration kPollInterval = 20ms;

  Admission(Access store, LogWriter& log, WriteBuffer& buffer, Maintenance& maintenance,
            VolumeMemory& memory);

  // Returns the time at which `operation` was admitted and its buffer space reserved. The caller
  // must append it without suspending. Fails when the volume does.
  Task<Result<TimePoint>> admit(OperationPiece operation);
  // Like admit() for a flush, but ahead of the waiting operations.
  bool try_admit_flush(TimePoint now);
  // Whether the disks have reserved space for `operation` and the undurable ones before it.
  bool has_reserved_space(const OperationPiece& operation);

  void set_paused(bool paused) { paused_ = paused; }
  bool is_paused() const { return paused_; }
  std::optional<BackpressureReason> get_backpressure_reason(TimePoint now) const;
  // How long the first waiting operation has been held back.
  Duration get_wait_time(TimePoint now) const;

 private:
  struct Obstacle {
    BackpressureReason reason;
    Duration retry_delay = kPollInterval;
  };
  struct Waiter : ListHook {
    Condition became_first;
    std::optional<BackpressureReason> reason;  // As of its latest check.
    TimePoint wait_start_time = TimePoint::max();
  };

  // Reserves the operation's buffer space if there is no obstacle.
  std::optional<Obstacle> find_obstacle(const OperationPiece& operation, TimePoint now);
  std::optional<BackpressureReason> check_limits(const OperationPiece& operation, TimePoint now);
  std::optional<BackpressureReason> check_space(const OperationPiece& operation, TimePoint now);
  std::optional<Obstacle> check_pace(TimePoint now);
  // A limit on the undurable data is only a symptom while the log waits for space.
  BackpressureReason get_root_cause(BackpressureReason limit, TimePoint now) const;
  uint64_t get_reserved_bytes(const OperationPiece& operation);
  // Whether the write turns as much stored data into garbage as it adds.
  bool is_overwrite(const OperationPiece& operation);

  Access store_;
  LogWriter& log_;
  WriteBuffer& buffer_;
  Maintenance& maintenance_;
  VolumeMemory& memory_;
  IntrusiveList<Waiter> waiters_;  // In arrival order.
  WorkQueue work_{*store_.environment.work_group, WorkClass::Write};
  WritePacer pacer_;
  SpaceRequester space_requester_{store_.columns};
  bool paused_ = false;
};

}  // namespace firn
