// Packs buffered operations into log entries, and moves them into the block map once they and all
// earlier operations are stored.
#pragma once

#include <algorithm>
#include <deque>
#include <functional>
#include <optional>

#include "volume/common/decaying_rate.h"
#include "volume/log/drain_meter.h"
#include "volume/log/lag_histogram.h"
#include "volume/log/pending_index.h"
#include "volume/log/write_buffer.h"
#include "volume/store/store_access.h"

namespace firn {

// The durable part of the log.
struct LogPosition {
  Watermark watermark;
  uint64_t entry_index = 0;  // Of the first entry with an operation after the watermark.
  uint64_t byte_count = 0;   // The replay cost of this generation's operations up to the watermark.
  // When the last write or zeroing up to the watermark was acknowledged, or 0 if that is unknown.
  uint64_t write_unix_us = 0;
};

class LogWriter {
 public:
  struct Access {
    Access(auto& store)
        : environment(store.environment),
          id(store.id),
          columns(store.columns),
          extents(store.extents),
          map(store.map),
          writer(store.writer) {}

    VolumeEnvironment environment;
    VolumeId id;
    const ColumnSet& columns;
    const ExtentTable& extents;
    BlockMap& map;
    RecordWriter& writer;
  };

  // The next operation follows `durable_position`.
  LogWriter(Access store, WriteBuffer& buffer, LogPosition durable_position);

  // Takes the pieces of whole operations in order. Never blocks. An operation without credit is not
  // acknowledged before it is durable, and neither is one that `exceeds_byte_limit`.
  void append(BufferedPiece buffered, TimePoint append_time, bool has_credit,
              bool exceeds_byte_limit = false);
  // Sends the open entry after the operations that are ready now have been added to it.
  void request_send();

  // Receives the end of each entry that has only flushes. If it returns true, the entry is not
  // written: the handler saves that position, and then calls complete_flush_entry().
  using FlushEntryHandler = std::function<bool(const LogPosition& end)>;
  void set_flush_entry_handler(FlushEntryHandler handler) {
    flush_entry_handler_ = std::move(handler);
  }
  void complete_flush_entry(const LogPosition& end) { complete_entry(end.entry_index - 1, 0, {}); }

  // Keeps the durable position from passing the operations that are appended now, and makes
  // are_flushes_held() true.
  void add_barrier();
  bool are_flushes_held() const { return are_flushes_held_; }
  // Notifies the durable condition.
  void release_flushes();
  bool is_at_barrier() const { return durable_.entry_index == barrier_entry_index_; }
  // Also releases the flushes. The durable position advances only after the caller has suspended.
  void remove_barrier();

  const LogPosition& get_durable_position() const { return durable_; }
  // While a zeroing enters the map, this is ahead of the durable position.
  uint64_t get_durable_epoch() const { return std::max(stored_epoch_, durable_.watermark.epoch); }
  // Whether the map has only a part of an entry's zeroings, and so matches no position. The durable
  // condition is notified when that ends.
  bool is_entry_partly_applied() const { return is_entry_partly_applied_; }
  // Like get_durable_position(), but covering every appended operation.
  const LogPosition& get_appended_position() const { return appended_; }
  // The payload of the undurable operations, which omits zero blocks.
  uint64_t get_undurable_bytes() const { return undurable_bytes_; }
  // The size of the ranges that they write or zero, except for those that exceed the byte limit.
  uint64_t get_undurable_range_bytes() const { return undurable_range_bytes_; }
  // What the disks store for the undurable operations and one more of `payload_bytes`, with a block
  // of padding per entry.
  uint64_t estimate_log_bytes(uint64_t payload_bytes) const {
    return compute_piece_bytes(payload_bytes) + ((entries_.size() + 1) * kBlockBytes);
  }
  // Likewise for the undurable operations up to the last one with credit.
  uint64_t get_credited_bytes() const {
    return credited_bytes_ == 0
               ? 0
               : credited_bytes_ +
                     ((credited_entry_end_index_ - durable_.entry_index) * kBlockBytes);
  }
  // An upper bound of the disk space that the undurable operations need after appending one more
  // with `payload_bytes`.
  uint64_t estimate_required_space(uint64_t payload_bytes) const;
  bool has_entry_in_flight() const { return located_entry_count_ < entries_.size(); }
  // Empty if every operation is durable.
  std::optional<TimePoint> get_oldest_undurable_time() const;
  Duration get_durability_lag(TimePoint now) const {
    return now - get_oldest_undurable_time().value_or(now);
  }
  // Like get_durability_lag(), but only of the operations with credit.
  Duration get_acknowledged_lag(TimePoint now) const;
  // From the append of the latest durable operation until it became durable.
  Duration get_latest_lag() const { return latest_lag_; }
  TimePoint get_last_append_time() const { return last_append_time_; }
  // Whether operations arrive so often that background work would delay them.
  bool is_busy() const { return store_.environment.runtime.get_time() - last_append_time_ < 5ms; }
  // Whether every operation is durable and none has arrived for `idle_delay`.
  bool is_idle() const;
  // In payload bytes per second, over about a minute and over a fraction of a second.
  double get_mean_write_rate(TimePoint now) const { return mean_write_rate_.get_rate(now); }
  double get_current_write_rate(TimePoint now) const { return current_write_rate_.get_rate(now); }
  // In payload bytes per second: the rate that keeps the undurable data short. May be infinite.
  double get_write_rate_limit() const;
  // Of the operations with credit.
  const LagHistogram& get_lag_histogram() const { return lag_histogram_; }
  // Notified when the durable position advances.
  Condition& get_durable_condition() { return durable_advanced_; }
  // Valid until the caller's next suspension.
  const PendingIndex& get_pending_index();

 private:
  struct PendingPiece {
    BufferedPiece buffered;
    TimePoint append_time;
    bool has_credit = false;
    uint64_t entry_index = 0;
    uint64_t range_bytes = 0;  // Its part of `undurable_range_bytes_`.
    Location location;         // Set when its entry and all earlier ones are stored.
  };
  struct SentEntry {
    uint32_t piece_count = 0;
    uint32_t header_bytes = 0;
    TimePoint send_time;
    uint64_t write_unix_us = 0;
    uint64_t epoch = 0;  // The last one that has ended with this entry.
    std::optional<StoredRecord> stored;
    uint32_t located_count = 0;  // Of its pieces.
    uint32_t located_payload_bytes = 0;
  };

  // Of the undurable pieces and one more with `payload_bytes`, including their headers.
  uint64_t compute_piece_bytes(uint64_t payload_bytes) const {
    return undurable_bytes_ + payload_bytes + ((pieces_.size() + 1) * sizeof(OperationPiece));
  }
  Task<> run_entry_timer();
  void send_open_entry();
  Task<> store_entry(OutgoingRecord record);
  void complete_entry(uint64_t entry_index, uint64_t payload_bytes, StoredRecord stored);
  // Whether `entries_[index]` exists, is stored and precedes the barrier.
  bool is_entry_ready(size_t index) const {
    return index < entries_.size() && entries_[index].stored &&
           durable_.entry_index + index < barrier_entry_index_;
  }
  void advance_watermark();
  Task<> continue_advance();
  Task<> pass_barrier();
  // These return false if they have stopped at the end of a slice, and must be called again.
  bool locate_pieces(SentEntry& entry, TimePoint now);
  bool unmap_sectors(const OperationPiece& piece);
  void advance_stored_epoch();
  void mark_entry_durable(const SentEntry& entry);
  void apply_first_operation();

  Access store_;
  WriteBuffer& buffer_;
  uint64_t entry_bytes_max_;
  LogPosition durable_;
  LogPosition appended_;
  uint64_t undurable_bytes_ = 0;
  uint64_t undurable_range_bytes_ = 0;
  uint64_t unstored_bytes_ = 0;  // The payload of the open entry and of those in flight.
  uint64_t credited_bytes_ = 0;  // Without padding.
  uint64_t credited_entry_end_index_ = 0;
  Duration latest_lag_{};
  TimePoint last_append_time_;
  TimePoint creation_time_ = last_append_time_;
  TimePoint last_write_time_ = TimePoint::min();
  LagHistogram lag_histogram_;
  DecayingRate mean_write_rate_{60s};
  DecayingRate current_write_rate_{250ms};
  DrainMeter drain_meter_;

  // The undurable pieces. Prefixes of it are located and indexed; a suffix is the open entry.
  std::deque<PendingPiece> pieces_;
  size_t located_piece_count_ = 0;
  size_t indexed_piece_count_ = 0;
  size_t open_piece_count_ = 0;
  uint64_t open_payload_bytes_ = 0;
  uint64_t open_entry_bytes_max_ = 0;
  uint64_t open_extent_bytes_ = UINT64_MAX;  // What remains in the extent of the open entry.
  TimePoint open_entry_deadline_;
  TimePoint awaited_end_time_ = TimePoint::min();  // Follows the latest request_send().
  PendingIndex pending_index_;

  // The entries from durable_.entry_index on. The pieces of a prefix of them are located.
  std::deque<SentEntry> entries_;
  size_t located_entry_count_ = 0;
  bool is_advance_deferred_ = false;
  bool is_entry_partly_applied_ = false;
  uint64_t stored_epoch_ = 0;
  uint32_t unmapped_sector_count_ = 0;  // Of the first piece.
  WorkQueue unmap_work_{*store_.environment.work_group, WorkClass::Urgent};
  uint64_t barrier_entry_index_ = UINT64_MAX;
  bool are_flushes_held_ = false;

  FlushEntryHandler flush_entry_handler_;
  Condition open_entry_changed_;
  Condition durable_advanced_;
  TaskScope tasks_;
};

}  // namespace firn
