// Limits the cleaning of a volume that writes slowly on disks with scarce space.
//
// Such a volume may be one of hundreds, which all see the same free fraction and would clean at the
// same time. Their copies would take the free space and the disks' bandwidth before any checkpoint
// has deleted a victim (journal/small-volume-cleaning.md).
#pragma once

#include "volume/cleaning/space_policy.h"

namespace firn {

// A cleaner that frees more per byte written saturates the disks, and the durability lag then
// lowers the write rate that the headroom allows (journal/cleaner-concurrency.md).
inline constexpr double kFreedBytesPerWrittenByteMax = 1.2;
// In slots per second. A volume below this write rate is a slow writer.
inline constexpr double kFastWriterSlotRateMin = 25;
// Independently of writes, an excess is freed at its size per this time, or more slowly.
inline constexpr Duration kExcessTime = 1s;

class SlowWriterLimits {
 public:
  SlowWriterLimits(SpaceView store, LogView log) : store_(store), log_(log) {}

  // `victim_bytes` is the size of the victims in progress, and `batch_bytes` what a batch frees.
  void update_state(uint64_t victim_bytes, uint64_t batch_bytes);
  void record_batch_start(size_t victim_count);

  // Whether the limits apply, as of update_state().
  bool is_active() const { return is_active_; }
  // Whether the next batch must wait until a checkpoint has deleted the previous victims.
  bool is_awaiting_deletion() const { return is_awaiting_deletion_; }
  // A batch gets no further victim once its victims have this size.
  uint64_t get_batch_bytes_max() const;
  // A constant part of `batch_bytes` that differs between volumes. The first batch starts when this
  // much is due, so equal volumes take turns.
  uint64_t get_start_offset_bytes(uint64_t batch_bytes) const;
  // The time in which an excess is freed independently of writes.
  Duration get_excess_time(int64_t excess_bytes, int64_t allowance_bytes) const;
  // False if the column's excess is only its part of the volume's, which is paced.
  bool allows_unpaced_victims(uint32_t column_index) const;

 private:
  SpaceView store_;
  LogView log_;
  bool is_active_ = false;
  bool is_awaiting_deletion_ = false;
  // Of the latest batch, until its victims are deleted.
  std::optional<TimePoint> batch_start_time_;
  int64_t victim_count_ = 1;
  // From the start of a batch to the deletion of its victims, per victim.
  Duration victim_reclaim_time_{};
};

}  // namespace firn
