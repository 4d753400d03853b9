// Decides when a volume writes checkpoints, and how fast it may be written while space is short.
#pragma once

#include "volume/checkpoint/checkpointer.h"
#include "volume/cleaning/cleaner.h"

namespace firn {

class Maintenance {
 public:
  Maintenance(CopyAccess store, const uint64_t& volume_bytes, LogWriter& log,
              Checkpointer& checkpointer);

  // Whether the log after the committed checkpoint has reached its bound.
  bool is_tail_full() const { return has_tail_reached(1); }
  // In bytes per second. Proportional to the space that is left, so writes slow down to the rate at
  // which the cleaner frees space before that runs out.
  double get_write_rate_limit(TimePoint now) const;
  // Ends cleaning. Checkpoints continue.
  Task<> stop_cleaning() { return cleaner_.stop(); }
  // Until `end_time`, only the tail bound or a lack of space starts a checkpoint of a busy volume.
  void postpone_checkpoints(TimePoint end_time) {
    postponement_end_time_ = std::max(postponement_end_time_, end_time);
  }

  const Cleaner& get_cleaner() const { return cleaner_; }
  // Notified after each checkpoint.
  Condition& get_progress_condition() { return progressed_; }

 private:
  // The bytes that are left below the volume's own space bound.
  int64_t get_bound_headroom() const;
  // The bytes that can be written before the disks are full or the bound is reached.
  uint64_t get_headroom() const;
  bool has_tail_reached(uint64_t divisor) const;
  bool is_checkpoint_due() const;
  Task<> run_checkpoints();
  Task<> forward_cleaner_progress();

  SpaceView store_;
  const uint64_t& volume_bytes_;
  const VolumeOptions& options_;
  LogWriter& log_;
  Checkpointer& checkpointer_;
  Cleaner cleaner_;
  TimePoint checkpoint_time_ = store_.environment.runtime.get_time();
  TimePoint postponement_end_time_ = TimePoint::min();
  // The released bytes when the volume last had half of its space margin left.
  mutable uint64_t absorbed_release_bytes_ = 0;
  Condition progressed_;
  TaskScope tasks_;
};

}  // namespace firn
