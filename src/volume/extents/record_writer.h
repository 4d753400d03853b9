// Stores records on whole columns, within the windows of their disks, and redirects around stalled
// and failed ones.
#pragma once

#include <array>
#include <optional>
#include <vector>

#include "format/layout.h"
#include "volume/columns/column_balance.h"
#include "volume/columns/column_set.h"
#include "volume/columns/replicator.h"
#include "volume/common/decaying_rate.h"
#include "volume/extents/extent_table.h"
#include "volume/extents/record_queue.h"

namespace firn {

// Cold data that is cleaned again is likely to live long, and has extents of its own.
enum class ColdTier : uint8_t { Young, Old };

struct OutgoingRecord {
  ExtentKind kind = ExtentKind::Log;
  uint64_t entry_index = 0;  // Of a log entry.
  BufferChain bytes;
  uint32_t header_bytes = 0;
  uint32_t checksum = 0;
  ColdTier tier = ColdTier::Young;  // Of a cold record.

  uint32_t get_block_count() const { return get_record_block_count(get_total_size(bytes)); }
  SpaceUse get_use() const { return get_space_use(kind, get_total_size(bytes) > header_bytes); }
};

struct StoredRecord {
  Location location;
  ExtentTable::Pin pin;
};

class RecordWriter {
 public:
  struct ReservedBlocks {
    uint32_t extent_index = 0;
    uint32_t first_block = 0;
    ExtentTable::Pin pin;
    uint64_t added_bytes = 0;  // The space that each member allocates for them.
  };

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
  // The blocks that remain in the extent of the column's next compaction. At least 1.
  uint32_t get_free_compaction_blocks(uint32_t column_index, ColdTier tier) const;
  // The caller sends the request before its next suspension, and then extends the extent's stored
  // blocks or abandons it.
  ReservedBlocks reserve_compaction_blocks(uint32_t column_index, ColdTier tier,
                                           uint32_t record_bytes);

  // If map and cold records have more open extents than they need, closes these, so that the
  // cleaner can free their unwritten blocks, and returns true.
  bool close_surplus_extents();
  // Adds the bytes that cleaning frees in each column after close_surplus_extents().
  std::vector<uint64_t> add_packable_bytes(std::vector<uint64_t> column_bytes) const;
  // While this is set, map and cold records each fill one extent at a time.
  void set_packing(bool is_packing) { is_packing_ = is_packing; }
  bool is_packing() const { return is_packing_; }

  // A multiple of kSectorBytes. A record with a header of half this size still fits in an extent.
  uint32_t get_payload_bytes_max() const { return payload_bytes_max_; }
  // The id of the next extent.
  ExtentId get_next_extent_id() const { return {columns_.get_generation(), next_extent_counter_}; }
  uint64_t get_appended_bytes() const { return appended_bytes_; }
  Replicator& get_replicator() { return replicator_; }
  uint64_t get_relayed_bytes() const { return replicator_.get_relayed_bytes(); }
  uint64_t get_redirect_count() const { return redirect_count_; }

 private:
  // Why an append to a column should wait, least severe first.
  enum class WindowState : uint8_t { Open, Closed, AtCapacity };
  struct Selection {
    uint32_t column_index = 0;
    WindowState window = WindowState::Open;
  };
  // Each column has one open extent per stream. Compactions are not ordered with appends, so they
  // share no extent. The first three streams have the values of their ExtentKind.
  static constexpr size_t kOldColdStream = 3;
  static constexpr size_t kFirstCompactionStream = 4;  // Plus the tier.
  static constexpr size_t kStreamCount = 6;
  struct OpenExtent {
    uint32_t index = 0;
    ExtentId id;
    uint32_t membership_version = 0;
    uint32_t record_bytes = 0;  // Of all its records, without their padding.
  };
  struct Destination {
    uint32_t column_index = 0;
    uint32_t membership_version = 0;
    bool operator==(const Destination&) const = default;
  };
  // The copies of one record that are in flight.
  struct Attempts {
    absl::InlinedVector<Destination, 2> destinations;
    std::optional<StoredRecord> first_stored;
    Condition finished;
  };

  Duration get_time_until_stall(const Attempts& attempts) const;
  Task<std::optional<uint32_t>> wait_for_redirect(const OutgoingRecord& record, uint64_t position,
                                                  Attempts& attempts);
  bool is_log_urgent(TimePoint now) const;
  std::optional<uint32_t> select_stalled_column(const OutgoingRecord& record, uint64_t position,
                                                TimePoint now);
  WindowState get_window_state(uint32_t column_index, TimePoint now) const;
  bool should_avoid_for_latency(uint32_t column_index, TimePoint now);
  double get_space_price(uint32_t column_index) const;
  double get_space_price_max(TimePoint now) const;
  bool needs_slot(Destination destination, const OutgoingRecord& record) const;
  bool should_conserve_slots(TimePoint now) const;
  uint64_t assign_position(const OutgoingRecord& record);
  uint64_t get_first_position() const;
  uint32_t get_free_bytes(const OutgoingRecord& record, uint64_t position);
  uint64_t get_cold_position(ColdTier tier) const;
  uint32_t get_free_blocks(uint32_t column_index, size_t stream) const;
  std::optional<Selection> select_column(const OutgoingRecord& record, uint64_t position,
                                         const Attempts& attempts);
  Task<uint32_t> wait_for_column(const OutgoingRecord& record, uint64_t position,
                                 const Attempts& attempts);
  uint64_t get_added_bytes(Destination destination, const OutgoingRecord& record) const;
  static size_t get_stream(const OutgoingRecord& record);
  bool can_extend(const OpenExtent& open, Destination destination, uint32_t block_count) const;
  // The open map and cold extents, or none if packing would leave as many.
  std::vector<uint32_t> list_packable_extents() const;
  bool is_open(const std::optional<OpenExtent>& open) const;
  bool has_avoidable_padding(const OpenExtent& open) const;
  uint32_t get_open_extent(Destination destination, ExtentKind kind, size_t stream,
                           uint32_t block_count);
  ReservedBlocks reserve_blocks(uint32_t column_index, ExtentKind kind, size_t stream,
                                uint32_t record_bytes);
  Task<> append_copy(const OutgoingRecord& record, uint32_t column_index, Attempts& attempts);

  VolumeEnvironment environment_;
  ColumnSet& columns_;
  ExtentTable& extents_;
  Replicator replicator_;
  Layout layout_;
  ColumnBalance balance_;
  DecayingRate append_rate_{250ms};
  std::optional<TimePoint> credited_backlog_time_;
  // The column of the latest log entry, and until when the next one counts as its direct successor.
  uint32_t serial_column_index_ = 0;
  TimePoint serial_end_time_ = TimePoint::min();
  uint32_t payload_bytes_max_;
  std::vector<std::array<std::optional<OpenExtent>, kStreamCount>> open_extents_;  // By column.
  std::vector<uint32_t> normal_append_counts_;  // By column: those in flight in RpcLane::Normal.
  uint32_t next_extent_counter_ = environment_.options.first_stamp_counter;
  std::array<uint64_t, 2> cold_record_counts_{};  // By tier.
  std::array<uint64_t, 2> cold_block_counts_{};
  uint64_t map_block_count_ = 0;
  // By kind, so that a record without space does not delay the checkpoint that frees it.
  std::array<RecordQueue, 3> column_queues_;
  bool is_packing_ = false;
  uint64_t appended_bytes_ = 0;
  uint64_t redirect_count_ = 0;
};

}  // namespace firn
