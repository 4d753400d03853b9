// Stores records on whole columns, within the windows of their disks, and redirects around stalled
// and failed ones.
#pragma once

#include <array>
#include <optional>
#include <vector>

#include "volume/columns/replicator.h"
#include "volume/extents/column_selector.h"
#include "volume/extents/record_queue.h"

namespace firn {

struct StoredRecord {
  Location location;
  ExtentTable::Pin pin;
};

class RecordWriter {
 public:
  RecordWriter(VolumeEnvironment environment, ColumnSet& columns, ExtentTable& extents,
               uint64_t layout_seed);

  // Returns when every member of some column's write set has synced `record`. Waits indefinitely
  // while that is impossible, and also once the writer is fenced.
  Task<StoredRecord> write_record(OutgoingRecord record);
  // Stores `bytes`, at most get_payload_bytes_max(), as a record without a header.
  Task<StoredRecord> write_bytes(ExtentKind kind, Buffer bytes, ColdTier tier = ColdTier::Young);
  // The append time of the oldest undurable operation, while an acknowledged one is undurable. Log
  // entries then have priority over those of other volumes, once they have waited long.
  void set_credited_backlog_time(std::optional<TimePoint> time) { credited_backlog_time_ = time; }
  // The time that this thread spends on checksumming and sending a record of `size` bytes.
  static Duration estimate_cost(uint32_t size) { return 10us + (size * 3 / 4 * 1ns); }

  // The largest cold record that fills no more than the extent to which it would go now. A
  // positive multiple of kSectorBytes.
  uint32_t get_free_cold_bytes(ColdTier tier);
  // Likewise for a log entry, with its header.
  uint32_t get_free_log_bytes(uint64_t entry_index);

  // A multiple of kSectorBytes. A record with a header of half this size still fits in an extent.
  uint32_t get_payload_bytes_max() const { return allocator_.get_payload_bytes_max(); }
  BlockAllocator& get_allocator() { return allocator_; }
  const BlockAllocator& get_allocator() const { return allocator_; }
  Replicator& get_replicator() { return replicator_; }
  uint64_t get_relayed_bytes() const { return replicator_.get_relayed_bytes(); }
  uint64_t get_redirect_count() const { return redirect_count_; }

 private:
  using Selection = ColumnSelector::Selection;
  using WindowState = ColumnSelector::WindowState;
  // The copies of one record that are in flight.
  struct Attempts {
    RecordDestinations destinations;
    std::optional<StoredRecord> first_stored;
    Condition finished;
  };

  Duration get_time_until_stall(const Attempts& attempts) const;
  Task<std::optional<uint32_t>> wait_for_redirect(const OutgoingRecord& record, uint64_t position,
                                                  Attempts& attempts);
  bool is_log_urgent(TimePoint now) const;
  std::optional<uint32_t> select_stalled_column(const OutgoingRecord& record, uint64_t position,
                                                TimePoint now);
  uint32_t get_free_bytes(const OutgoingRecord& record, uint64_t position);
  std::optional<Selection> select_column(const OutgoingRecord& record, uint64_t position,
                                         const Attempts& attempts) {
    return selector_.select_column(record, position, attempts.destinations,
                                   replicator_.get_flush_mode());
  }
  Task<uint32_t> wait_for_column(const OutgoingRecord& record, uint64_t position,
                                 const Attempts& attempts);
  Task<> append_copy(const OutgoingRecord& record, uint32_t column_index, Attempts& attempts);

  VolumeEnvironment environment_;
  ColumnSet& columns_;
  ExtentTable& extents_;
  Replicator replicator_;
  BlockAllocator allocator_;
  ColumnSelector selector_;
  std::optional<TimePoint> credited_backlog_time_;
  // By kind, so that a record without space does not delay the checkpoint that frees it.
  std::array<RecordQueue, 3> column_queues_;
  uint32_t background_append_count_ = 0;  // Of cold and map records, in flight.
  uint64_t redirect_count_ = 0;
};

}  // namespace firn
