// Empties sparse extents at an even pace, so that a volume's garbage stays at its allowance.
//
// Victims are selected in batches, which share a scan of the map. Batches overlap, so a victim that
// waits for a stalled server delays no other.
#pragma once

#include "volume/cleaning/compactor.h"
#include "volume/cleaning/relocator.h"
#include "volume/cleaning/slow_writer_limits.h"
#include "volume/cleaning/space_policy.h"

namespace firn {

// Cleans from its construction until stop() or its destruction.
class Cleaner {
 public:
  Cleaner(CopyAccess store, LogView log);
  // On full disks, first lets the victims in progress finish, for a limited time. Otherwise the
  // volume would keep both a victim and its partial copy, which has come from the reserve.
  Task<> stop();

  // Whether a batch is in progress.
  bool is_running() const { return batch_permits_.is_held(); }
  // False if the latest selection found no victim.
  bool has_victims() const { return has_victims_; }
  // Whether the next batch waits for a checkpoint to delete dead extents.
  bool is_awaiting_deletion() const { return limits_.is_awaiting_deletion(); }
  // Notified when a victim has been emptied, and when a selection finds none.
  Condition& get_progress_condition() { return progressed_; }
  uint64_t get_cleaned_bytes() const { return relocated_bytes_ + get_compacted_bytes(); }
  // The garbage of recent victims, in bytes per second.
  double get_freeing_rate(TimePoint now) const { return freeing_rate_.get_rate(now); }
  // The part of the cleaned bytes that the servers copied.
  uint64_t get_compacted_bytes() const { return compactor_.get_compacted_bytes(); }
  // Whether the garbage of the volume or of a column is above its allowance, without that of the
  // victims in progress.
  bool has_excess() const {
    return get_excess_bytes(get_allowance_bytes()) > 0 || has_column_excess();
  }

 private:
  struct Batch;
  struct Selection;

  int64_t get_excess_bytes(int64_t allowance_bytes) const {
    return static_cast<int64_t>(get_movable_garbage_bytes(store_)) - freeing_bytes_ -
           allowance_bytes;
  }
  int64_t get_allowance_bytes() const;
  bool has_column_excess() const;
  void update_backlog();
  bool exceeds_freeing_rate() const;
  bool is_lagging() const;
  size_t get_relocation_concurrency() const;
  // Whether the volume is large enough for open extents of `column_bytes` in every column.
  bool can_keep_open_extents(uint64_t column_bytes) const;
  bool uses_compaction() const;
  bool can_compact_most_columns() const;
  uint64_t get_copy_budget() const;
  void update_packing();

  Task<> run_batches();
  Task<> select_victims(Selection& selection);
  Task<> add_victims(Selection& selection, std::vector<int64_t> column_quotas,
                     uint64_t freed_bytes_max);
  Task<> start_victims(Batch& batch, Selection selection);
  Task<> wait_for_demand(uint64_t copied_bytes, bool is_paced);
  Task<> finish_batch(std::unique_ptr<Batch> batch);
  Task<> clean_extent(SourceExtent victim, Relocator& relocator, Semaphore::Permit permit);

  CopyAccess store_;
  LogView log_;
  WorkQueue work_;
  Compactor compactor_;
  SlowWriterLimits limits_{store_, log_};
  // The bytes that should have been freed by now, less those of the victims that have started.
  int64_t backlog_bytes_ = 0;
  // The bytes that victims may still free for the recent writes.
  int64_t freeing_credit_bytes_ = 0;
  uint64_t backlog_log_bytes_;  // The log position and the time of the last update.
  TimePoint backlog_time_;
  // What the victims in progress copy and free.
  int64_t copying_bytes_ = 0;
  int64_t freeing_bytes_ = 0;
  uint64_t relocating_bytes_ = 0;  // Of records in flight, whose victims may have ended.
  uint64_t relocated_bytes_ = 0;
  DecayingRate freeing_rate_{100ms};
  bool has_victims_ = true;
  bool is_urgent_ = false;
  bool is_stopping_ = false;
  TimePoint retry_time_ = TimePoint::min();
  Condition progressed_;
  Semaphore batch_permits_;
  Semaphore victim_permits_;
  TaskScope batches_;
  TaskScope selection_;
};

}  // namespace firn
