// Shares one device between volumes: start-time fair queuing in front of a short device queue.
// journal/disk-scheduling.md has the measurements behind the limits.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/node_hash_map.h>

#include <boost/intrusive/list.hpp>
#include <boost/intrusive/set.hpp>

#include "base/ids.h"
#include "storage/device_queue_limit.h"
#include "storage/monitored_file.h"

namespace firn::storage {

enum class IoClass : uint8_t {
  Foreground,
  Cleaning,  // A quarter of the share of the volume's foreground I/O.
  Repair,    // Includes scrubs and discards. All volumes together get a quarter of one volume's
             // share, and at least a tenth of the device.
  Recovery,  // All volumes together get a fixed fraction of the device, however many others use it.
};

struct IoSource {
  VolumeId volume_id = 0;
  IoClass io_class = IoClass::Foreground;
  // See AppendRequest. After a long wait, such an operation precedes those of all other volumes.
  bool is_credited = false;
  bool is_read = false;  // Set by the scheduler.
};

// Must outlive its operations, which may be cancelled. They are unordered, as those of DiskFile.
class DiskScheduler {
 public:
  // While the device is shared, at most `window_bytes` of queued operations are in flight, and as
  // much of small ones that passed the queue. DeviceQueueLimit can lower the former. With 0, every
  // operation starts at once.
  DiskScheduler(const Clock& clock, MonitoredFile& file, uint64_t window_bytes);

  Task<Result<void>> read(IoSource source, uint64_t offset, Buffer destination);
  Task<Result<void>> write(IoSource source, uint64_t offset, Buffer bytes);
  // See DiskFile::write_durably. `bytes` is never split: use write() above get_piece_bytes().
  Task<Result<void>> write_durably(IoSource source, uint64_t offset, Buffer bytes);
  // Queues with the repairs, at the cost of one piece whatever `size` is.
  Task<Result<void>> discard(uint64_t offset, uint64_t size);
  // Larger operations are split.
  uint64_t get_piece_bytes(IoClass io_class) const;
  // Lowers the window of a slow device, also while it is not shared. UINT64_MAX ends that.
  void set_window_limit(uint64_t limit_bytes);
  // Credited operations pass the queue while at most `window_bytes` of passing ones are in flight.
  void set_burst_window(uint64_t window_bytes) { burst_window_bytes_ = window_bytes; }
  bool fits_burst_window(uint64_t size) const {
    return bypassing_cost_ + size <= burst_window_bytes_;
  }
  // While `is_short`, writes depend on cleaning, which then has the share of foreground I/O.
  void set_space_shortage(bool is_short) { is_space_short_ = is_short; }
  // From the first call until the second, or until a timeout, all queued operations of the volume
  // except repairs have the priority of IoClass::Recovery.
  void begin_recovery(VolumeId volume_id);
  void end_recovery(VolumeId volume_id) { recovery_expiry_times_.erase(volume_id); }
  // For how long the queue has not been empty.
  Duration get_backlog_duration() const;

 private:
  using Transfer = Task<Result<void>> (DiskFile::*)(uint64_t, Buffer);
  using FlowKey = std::pair<VolumeId, IoClass>;
  using QueueHook =
      boost::intrusive::set_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;
  using ShareHook =
      boost::intrusive::list_base_hook<boost::intrusive::tag<IoClass>,
                                       boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;

  struct Flow {
    uint64_t finish_tag = 0;
    uint64_t outstanding_cost = 0;  // Queued and in flight.
    uint64_t outstanding_read_cost = 0;
  };

  struct ReservedShare;

  // Holds a position in the queue, and then a part of a window.
  struct Operation : QueueHook, ListHook, ShareHook {
    Operation(DiskScheduler& owner, IoSource source, uint64_t size);
    Operation(const Operation&) = delete;
    Operation& operator=(const Operation&) = delete;
    ~Operation();
    void leave_queues();
    bool operator<(const Operation& other) const { return start_tag < other.start_tag; }

    DiskScheduler& scheduler;
    FlowKey key;
    Flow& flow;
    uint64_t cost;
    uint64_t read_cost;  // `cost` or 0.
    uint64_t start_tag;
    TimePoint queue_time;
    uint64_t* window_cost = nullptr;  // Null while queued.
    ReservedShare* share = nullptr;
    Condition started;
  };

  // Operations that get a least fraction of the device, however many flows there are.
  struct ReservedShare {
    void add_operation(Operation& operation) {
      operation.share = this;
      queue.push_back(operation);
    }

    boost::intrusive::list<Operation, boost::intrusive::base_hook<ShareHook>,
                           boost::intrusive::constant_time_size<false>>
        queue;               // Its part of `queue_`, oldest first.
    uint64_t debt_cost = 0;  // Of the other operations that may precede its next one.
  };

  static FlowKey get_flow_key(IoSource source);
  void record_user(IoSource source);
  bool is_shared() const;
  bool has_window_limit() const { return window_bytes_ < configured_window_bytes_; }
  bool has_short_window() const;
  uint64_t get_queue_limit_bytes() const;
  bool has_overdue_operation() const;
  bool is_recovering(VolumeId volume_id) const;
  ReservedShare* find_due_share();
  void charge_shares(const Operation& operation);
  Operation& select_next_operation();
  void start_queued_operations();
  Task<Result<void>> transfer_pieces(Transfer transfer, IoSource source, uint64_t offset,
                                     Buffer bytes);
  Task<Result<void>> transfer_piece(Transfer transfer, IoSource source, uint64_t offset,
                                    Buffer bytes);

  const Clock& clock_;
  MonitoredFile& file_;
  uint64_t configured_window_bytes_;
  bool is_space_short_ = false;
  TimePoint cleaning_until_ = TimePoint::min();
  uint64_t window_bytes_;
  uint64_t burst_window_bytes_ = 0;
  DeviceQueueLimit queue_limit_;
  absl::node_hash_map<FlowKey, Flow> flows_;
  boost::intrusive::multiset<Operation, boost::intrusive::base_hook<QueueHook>,
                             boost::intrusive::constant_time_size<false>>
      queue_;
  IntrusiveList<Operation> credited_queue_;  // The credited ones of `queue_`, oldest first.
  ReservedShare recovery_share_;
  ReservedShare repair_share_;
  absl::flat_hash_map<VolumeId, TimePoint> recovery_expiry_times_;
  TimePoint backlog_start_time_;
  uint64_t virtual_time_ = 0;      // The least start tag when an operation last left the queue.
  uint64_t prioritized_cost_ = 0;  // Of the credited operations that have started in a row.
  uint64_t dequeued_cost_ = 0;
  uint64_t bypassing_cost_ = 0;
  VolumeId last_user_ = 0;  // 0 stands for repair.
  TimePoint last_use_time_ = TimePoint::min();
  TimePoint shared_until_ = TimePoint::min();
  // Set while the last foreground operation passed the queue: its volume's own cleaning must not
  // delay the next.
  TimePoint light_load_until_ = TimePoint::min();
};

}  // namespace firn::storage
