// Decides when an operation of a volume may be acknowledged. All backpressure acts here.
#pragma once

#include <optional>

#include "rpc/backpressure_reason.h"
#include "rpc/quota_messages.h"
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

  // See LimitChargeRequest.
  LimitChargeRequest::Reply limit_charge(std::optional<uint64_t> charged_bytes_max);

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
    OperationPiece operation;
    Condition became_first;  // Also notified when is_measurement_due().
    // See measure_mapped_bytes(). Measured only while a trim waits behind a write at the quota.
    std::optional<uint64_t> mapped_bytes;
    std::optional<BackpressureReason> reason;  // As of its latest check.
    TimePoint wait_start_time = TimePoint::max();

    bool is_trim() const { return operation.kind == OperationKind::Zero; }
    // A lower bound of what the operation takes from the charge.
    uint64_t get_freed_bytes() const { return is_trim() ? mapped_bytes.value_or(0) : 0; }
    // An upper bound of what it adds to the charge.
    uint64_t get_added_bytes() const {
      return is_trim() ? 0 : operation.get_payload_bytes() - mapped_bytes.value_or(0);
    }
  };

  // Reserves the operation's buffer space if there is no obstacle.
  std::optional<Obstacle> find_obstacle(const OperationPiece& operation, TimePoint now);
  std::optional<BackpressureReason> check_limits(const OperationPiece& operation, TimePoint now);
  std::optional<BackpressureReason> check_space(const OperationPiece& operation, TimePoint now);
  uint64_t get_charged_bytes() const;
  bool exceeds_quota(const OperationPiece& operation);
  // Returns 0 unless the pages of the range are resident.
  uint64_t count_mapped_sectors(uint64_t sector, uint64_t sector_count);
  bool is_measurement_due(const Waiter& waiter);
  // Returns the mapped bytes in the operation's range that no earlier waiting trim covers.
  Task<uint64_t> measure_mapped_bytes(const Waiter& waiter);
  bool is_covered_by_waiting_trims();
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
  uint64_t charged_bytes_max_ = kUnlimitedCharge;
  uint64_t overdraft_bytes_ = 0;  // Written beyond the limit, and not yet made up for by trims.
  size_t waiting_trim_count_ = 0;
  bool paused_ = false;
};

}  // namespace firn
