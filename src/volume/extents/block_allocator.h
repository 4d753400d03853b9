// Keeps the open extents of each column, and assigns their blocks to records.
#pragma once

#include <array>
#include <optional>
#include <vector>

#include "volume/extents/outgoing_record.h"

namespace firn {

class BlockAllocator {
 public:
  struct ReservedBlocks {
    uint32_t extent_index = 0;
    uint32_t first_block = 0;
    ExtentTable::Pin pin;
    uint64_t added_bytes = 0;  // The space that each member allocates for them.
  };

  BlockAllocator(VolumeEnvironment environment, ColumnSet& columns, ExtentTable& extents);

  // Opens an extent if `record` does not fit into the open one. The caller sends the request before
  // its next suspension, and then extends the extent's stored blocks or abandons it.
  ReservedBlocks reserve_blocks(uint32_t column_index, const OutgoingRecord& record);
  // The blocks that remain in the extent to which `record` would go. At least 1.
  uint32_t get_free_blocks(uint32_t column_index, const OutgoingRecord& record) const;
  // Whether `record` would open an extent at `destination`.
  bool needs_slot(RecordDestination destination, const OutgoingRecord& record) const;
  // The space that each member of `destination` would allocate for `record`.
  uint64_t get_added_bytes(RecordDestination destination, const OutgoingRecord& record) const;

  // The blocks that remain in the extent of the column's next compaction. At least 1.
  uint32_t get_free_compaction_blocks(uint32_t column_index, ColdTier tier) const;
  // Like reserve_blocks().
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

  uint32_t get_payload_bytes_max() const { return payload_bytes_max_; }
  // The id of the next extent.
  ExtentId get_next_extent_id() const { return {columns_.get_generation(), next_extent_counter_}; }
  uint64_t get_appended_bytes() const { return appended_bytes_; }

 private:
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

  static size_t get_stream(const OutgoingRecord& record);
  uint32_t get_free_stream_blocks(uint32_t column_index, size_t stream) const;
  bool can_extend(const OpenExtent& open, RecordDestination destination,
                  uint32_t block_count) const;
  // The open map and cold extents, or none if packing would leave as many.
  std::vector<uint32_t> list_packable_extents() const;
  bool is_open(const std::optional<OpenExtent>& open) const;
  bool has_avoidable_padding(const OpenExtent& open) const;
  uint32_t get_open_extent(RecordDestination destination, ExtentKind kind, size_t stream,
                           uint32_t block_count);
  ReservedBlocks reserve_stream_blocks(uint32_t column_index, ExtentKind kind, size_t stream,
                                       uint32_t record_bytes);

  Runtime& runtime_;
  ColumnSet& columns_;
  ExtentTable& extents_;
  uint32_t payload_bytes_max_;
  std::vector<std::array<std::optional<OpenExtent>, kStreamCount>> open_extents_;  // By column.
  uint32_t next_extent_counter_;
  bool is_packing_ = false;
  uint64_t appended_bytes_ = 0;
};

}  // namespace firn
