// A record that is to be stored, and the column to which a copy of it goes.
#pragma once

#include <absl/container/inlined_vector.h>

#include "volume/columns/column_set.h"
#include "volume/extents/extent_table.h"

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

struct RecordDestination {
  uint32_t column_index = 0;
  uint32_t membership_version = 0;
  bool operator==(const RecordDestination&) const = default;
};

using RecordDestinations = absl::InlinedVector<RecordDestination, 2>;

}  // namespace firn
