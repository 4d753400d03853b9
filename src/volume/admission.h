// Decides when an operation of a volume enters its log. All backpressure acts here.
#pragma once

#include <optional>

#include "rpc/backpressure_reason.h"
#include "volume/common/write_pacer.h"
#include "volume/log/write_credit.h"
#include "volume/maintenance.h"
#include "volume/space_admission.h"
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

  // An operation is acknowledged before it is stored only with credit and reserved space, and
  // within the byte limit.
  struct Decision {
    TimePoint time;
    bool has_credit = false;          // The disks are expected to store it within the age limit.
    bool has_reserved_space = false;  // Only reserved space is certain.
    bool exceeds_byte_limit = false;  // Only a zeroing can, because it may have any size.
  };

  // Free space on disks and in the buffer's file system appears without a notification.
  static constexpr Duration kPollInterval = 20ms;

  Admission(Access store, LogWriter& log, WriteBuffer& buffer, Maintenance& maintenance,
            VolumeMemory& memory);

  // Returns when `operation` is admitted and its buffer space reserved. The caller must append it,
  // or call cancel_admission(), without suspending. Fails when the volume does. A write whose
  // `payload` has only zero blocks is changed to a zeroing, so that it needs no space or credit.
  Task<Result<Decision>> admit(OperationPiece& operation, const WritePayload& payload);
  void cancel_admission() { credit_.release_unused(); }
  // Like admit() for a flush, but ahead of the waiting operations, and without credit.
  bool try_admit_flush(TimePoint now);

  void set_paused(bool paused) { paused_ = paused; }
  bool is_paused() const { return paused_; }
  std::optional<BackpressureReason> get_backpressure_reason(TimePoint now) const;
  // How long the first waiting operation has been held back.
  Duration get_wait_time(TimePoint now) const;

 private:
  struct Obstacle {
    BackpressureReason reason;
    Duration retry_delay = kPollInterval;
    // A short entry would lower the throughput for which the pacer and the credit are waiting.
    bool needs_send = true;
  };
  struct Waiter : ListHook {
    Condition became_first;
    std::optional<BackpressureReason> reason;  // As of its latest check.
    TimePoint wait_start_time = TimePoint::max();
  };

  void convert_zero_write(OperationPiece& operation, const WritePayload& payload);
  // Reserves the operation's buffer space if there is no obstacle.
  std::optional<Obstacle> find_obstacle(const OperationPiece& operation, TimePoint now);
  std::optional<BackpressureReason> check_limits(const OperationPiece& operation, TimePoint now);
  bool exceeds_byte_limit(const OperationPiece& operation) const;
  std::optional<Obstacle> check_pace(TimePoint now);
  // A limit on the undurable data is only a symptom while the log waits for space.
  BackpressureReason get_root_cause(BackpressureReason limit, TimePoint now) const;

  Access store_;
  LogWriter& log_;
  WriteBuffer& buffer_;
  Maintenance& maintenance_;
  VolumeMemory& memory_;
  IntrusiveList<Waiter> waiters_;  // In arrival order.
  WorkQueue work_{*store_.environment.work_group, WorkClass::Write};
  WritePacer pacer_;
  SpaceAdmission space_{store_.columns, store_.extents, store_.map, log_};
  WriteCredit credit_{store_.environment, store_.columns, log_};
  bool paused_ = false;
};

}  // namespace firn
