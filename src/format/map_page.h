// Pages of the block map. A page maps 16 MiB of the volume with 8 bytes per fragment.
#pragma once

#include <algorithm>
#include <vector>

#include "base/units.h"
#include "format/envelope.h"
#include "format/log_entry.h"

namespace firn {

inline constexpr uint32_t kPageSectors = 1U << 15;
inline constexpr uint32_t kFragmentSectorsMax = 1U << 9;
inline constexpr uint32_t kHoleExtentIndex = (1U << 22) - 1;
inline constexpr uint32_t kExtentCountMax = kHoleExtentIndex;

// A position in the volume's extent table and in that extent's data bytes.
struct Location {
  uint32_t extent_index = 0;
  uint32_t offset = 0;
  FIRN_FIELDS(extent_index, offset)
  bool operator==(const Location&) const = default;

  Location skip_sectors(uint64_t sector_count) const {
    return {extent_index, static_cast<uint32_t>(offset + (sector_count * kSectorBytes))};
  }
};

// Consecutive sectors of one page that are stored consecutively, or, as a hole, unmapped.
class Fragment {
 public:
  Fragment() = default;
  Fragment(uint32_t start, uint32_t sector_count, Location location)
      : bits_((uint64_t{start} << 49) | (uint64_t{sector_count - 1} << 40) |
              (uint64_t{location.extent_index} << 18) | (location.offset / kPayloadAlignment)) {}

  // A hole has its sector count in place of the offset.
  static Fragment create_hole(uint32_t start, uint32_t sector_count) {
    return {start, 1, {kHoleExtentIndex, sector_count * kPayloadAlignment}};
  }

  bool is_hole() const { return get_location().extent_index == kHoleExtentIndex; }
  // Relative to the page.
  uint32_t get_start() const { return bits_ >> 49; }
  uint32_t get_end() const { return get_start() + get_sector_count(); }
  uint32_t get_sector_count() const {
    return is_hole() ? get_location().offset / kPayloadAlignment
                     : ((bits_ >> 40) & (kFragmentSectorsMax - 1)) + 1;
  }
  Location get_location() const {
    return {static_cast<uint32_t>((bits_ >> 18) & ((1U << 22) - 1)),
            static_cast<uint32_t>(bits_ & ((1U << 18) - 1)) * kPayloadAlignment};
  }
  // Returns the part of this fragment in [start, end), which must lie within it.
  Fragment slice(uint32_t start, uint32_t end) const {
    return is_hole()
               ? create_hole(start, end - start)
               : Fragment(start, end - start, get_location().skip_sectors(start - get_start()));
  }
  // Like slice(), for a range that only overlaps this fragment.
  Fragment clip(uint32_t start, uint32_t end) const {
    return slice(std::max(start, get_start()), std::min(end, get_end()));
  }
  bool operator==(const Fragment&) const = default;

 private:
  uint64_t bits_ = 0;
};

// A page is stored as one or more chunks. Each fragment replaces what earlier ones map in its
// range.
struct PageChunk {
  static constexpr FormatType kFormat{"FMAP", 1, "block map page"};
  static constexpr size_t kHeaderBytes = kEnvelopeHeaderBytes + sizeof(uint32_t);

  uint32_t page_index = 0;
  std::vector<Fragment> fragments;
};

// `output` has PageChunk::kHeaderBytes plus the size of `fragments`.
void encode_page_chunk(uint32_t page_index, std::span<const Fragment> fragments,
                       std::span<uint8_t> output);

// Also checks that each fragment lies within a page and within an extent.
Result<PageChunk> decode_page_chunk(ByteSpan bytes);

}  // namespace firn
