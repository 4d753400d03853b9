// Decides when an operation of a volume enters its log. All backpressure acts here.
#pragma once

#include <optional>

#include "rpc/backpressure_reason.h"
#include "volume/columns/full_member_excluder.h"
#include "volume/common/write_pacer.h"
#include "volume/log/write_credit.h"
#include "volume/maintenance.h"
#include "volume/space_admission.h"
#include "volume/trim_lookahead.h"
#include "volume/volume_memory.h"

namespace firn {

// Operations are admitted in arrival order, whatever their connections.
class Admission {
 public:
  struct Access {
    Access(auto& store)
        : environment(store.environment),
          columns(store.columns),
          ancestors(store.ancestors),
          extents(store.extents),
          map(store.map),
          pager(store.pager),
          reader(store.reader),
          writer(store.writer),
          catalog(store.catalog) {}

    VolumeEnvironment environment;
    ColumnSet& columns;
    const CloneAncestors& ancestors;
    ExtentTable& extents;
    BlockMap& map;
    MapPager& pager;
    ExtentReader& reader;
    const RecordWriter& writer;
    const SnapshotCatalog& catalog;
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
  // A mutable `payload` may be replaced by a copy.
  Task<Result<Decision>> admit(OperationPiece& operation, WritePayload& payload);
  void cancel_admission();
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

  void convert_zero_write(OperationPiece& operation, const WritePayload& payload);
  // Reserves the operation's buffer space if there is no obstacle.
  std::optional<Obstacle> find_obstacle(WaitingOperation& waiter, TimePoint now);
  std::optional<BackpressureReason> check_limits(WaitingOperation& waiter, TimePoint now);
  bool exceeds_byte_limit(const OperationPiece& operation) const;
  std::optional<Obstacle> check_pace(TimePoint now);
  // A limit on the undurable data is only a symptom while the log waits for space.
  BackpressureReason get_root_cause(BackpressureReason limit, TimePoint now) const;

  Access store_;
  LogWriter& log_;
  WriteBuffer& buffer_;
  Maintenance& maintenance_;
  VolumeMemory& memory_;
  IntrusiveList<WaitingOperation> waiters_;  // In arrival order.
  uint64_t arrival_count_ = 0;
  uint64_t admitted_index_ = 0;  // Of the latest admitted operation.
  WorkQueue work_{*store_.environment.work_group, WorkClass::Write};
  WritePacer pacer_;
  GrowthMeter growth_{store_, store_.catalog, log_};
  SpaceAdmission space_{store_.columns, store_.extents, growth_, log_};
  TrimLookahead lookahead_{store_.environment.runtime, waiters_, growth_,
                           store_.columns.get_reserver(), work_};
  FullMemberExcluder excluder_{store_.environment.runtime, store_.columns};
  WriteCredit credit_{store_.environment, store_.columns, log_};
  bool paused_ = false;
};

}  // namespace firn
