// Chooses the column for a record, from the columns' health, windows, space and shares.
#pragma once

#include <array>
#include <optional>
#include <vector>

#include "format/layout.h"
#include "volume/columns/column_balance.h"
#include "volume/common/decaying_rate.h"
#include "volume/extents/block_allocator.h"

namespace firn {

class ColumnSelector {
 public:
  // Why an append to a column should wait, least severe first.
  enum class WindowState : uint8_t { Open, Closed, AtCapacity };
  struct Selection {
    uint32_t column_index = 0;
    WindowState window = WindowState::Open;
  };

  ColumnSelector(Runtime& runtime, ColumnSet& columns, const ExtentTable& extents,
                 const BlockAllocator& allocator, uint64_t layout_seed);

  // Returns the position of `record` in the layout, which orders the columns for it.
  uint64_t assign_position(const OutgoingRecord& record);
  // The position that the next cold record of `tier` gets.
  uint64_t get_cold_position(ColdTier tier) const;
  uint32_t get_layout_column(uint64_t position, uint32_t step) {
    return layout_.get_column(position, step);
  }
  // Returns nothing if no column outside `excluded` can store `record` now. If space is the cause,
  // also requests a reservation.
  std::optional<Selection> select_column(const OutgoingRecord& record, uint64_t position,
                                         const RecordDestinations& excluded, FlushMode flush_mode);
  WindowState get_window_state(uint32_t column_index, TimePoint now) const;
  // The bytes per second that the volume has lately appended.
  double get_append_rate(TimePoint now) const { return append_rate_.get_rate(now); }

  // Counts `record` towards the column's share. Returns the lane to pass to end_append().
  RpcLane begin_append(uint32_t column_index, const OutgoingRecord& record, TimePoint now);
  void end_append(uint32_t column_index, RpcLane lane);
  // The column has stored a log entry.
  void record_stored_entry(uint32_t column_index);

 private:
  bool may_pass_windows(uint32_t column_index, TimePoint now);
  bool should_avoid_for_latency(uint32_t column_index, TimePoint now);
  double get_space_price(uint32_t column_index) const;
  double get_space_price_max(TimePoint now) const;
  bool should_conserve_slots(TimePoint now) const;
  uint64_t get_first_position() const;

  Runtime& runtime_;
  ColumnSet& columns_;
  const ExtentTable& extents_;
  const BlockAllocator& allocator_;
  Layout layout_;
  ColumnBalance balance_;
  DecayingRate append_rate_{250ms};
  // The column of the latest log entry, and until when the next one counts as its direct successor.
  uint32_t serial_column_index_ = 0;
  TimePoint serial_end_time_ = TimePoint::min();
  std::vector<uint32_t> append_counts_;           // In flight, by column.
  std::vector<uint32_t> normal_append_counts_;    // By column: those in flight in RpcLane::Normal.
  std::array<uint64_t, 2> cold_record_counts_{};  // By tier.
  std::array<uint64_t, 2> cold_block_counts_{};
  uint64_t map_block_count_ = 0;
};

}  // namespace firn
