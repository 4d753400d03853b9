// Copies live fragments to cold extents through the agent, outside the log order.
#pragma once

#include <array>
#include <functional>
#include <limits>
#include <vector>

#include "volume/cleaning/live_ranges.h"

namespace firn {

// Points `ranges`, whose copies are consecutive from `location`, at those copies, except for the
// sectors that were overwritten meanwhile. The caller pins the sources and the copy.
Task<> remap_ranges(BlockMap& map, std::span<const MappedRange> ranges, Location location,
                    WorkQueue& work);

// Reads ranges from any replica, packs them into records and remaps them. An unreadable range stays
// where it is.
class Relocator {
 public:
  static constexpr size_t kRecordsInFlightMax = 16;

  // Adds the size of the copies to `copied_bytes`.
  Relocator(CopyAccess store, WorkQueue& work, uint64_t& copied_bytes,
            size_t records_in_flight_max = kRecordsInFlightMax)
      : store_(store), work_(work), copied_bytes_(copied_bytes), permits_(records_in_flight_max) {}

  // Returns when the ranges are queued. The caller pins their extents until then.
  Task<> add_ranges(std::span<const MappedRange> ranges, ColdTier tier);
  // Starts the copies of the ranges that do not fill a record yet.
  Task<> start_open_batches();
  // Returns when all ranges are copied and all deferred remaps are applied, with the first error.
  Task<Result<void>> finish();
  // Passes each range and its pinned copy to `handler`, instead of remapping it.
  using CopyHandler = std::function<void(const MappedRange& range, Location copy_location)>;
  void set_copy_handler(CopyHandler handler) { copy_handler_ = std::move(handler); }
  // From now on, ranges stay where they are while the columns are full.
  void stop_when_full() { stop_when_full_ = true; }
  // From now on, `pending_bytes` includes the records that have started and are not stored yet.
  void count_pending_bytes(uint64_t& pending_bytes) { pending_bytes_ = &pending_bytes; }

 private:
  struct Batch {
    ColdTier tier = ColdTier::Young;
    std::vector<MappedRange> ranges;
    std::vector<uint32_t> record_offsets;
    std::vector<ExtentTable::Pin> pins;
    uint32_t size = 0;
  };

  Task<> start_batch(Batch batch);
  Task<Result<void>> read_range(MappedRange range, std::span<uint8_t> output);
  Task<> copy_batch(Batch batch, Semaphore::Permit permit);
  // Stores and remaps `bytes`, which start at `offset` of the batch.
  Task<> store_part(const Batch& batch, std::span<const size_t> readable_indexes, uint32_t offset,
                    Buffer bytes);

  CopyAccess store_;
  WorkQueue& work_;
  uint64_t& copied_bytes_;
  uint64_t* pending_bytes_ = nullptr;
  std::array<Batch, 2> open_batches_;  // By tier.
  std::vector<ExtentId> unreachable_extents_;
  std::vector<std::pair<uint32_t, ExtentTable::Pin>> damaged_extents_;
  CopyHandler copy_handler_;
  bool stop_when_full_ = false;
  Result<void> first_failure_;
  Semaphore permits_;
  TaskScope copies_;
};

// Selects, per extent index, the fragments that end after this offset. 0 selects all of them.
// Indexes past the end select none.
using RelocationOffsets = std::vector<uint32_t>;
inline constexpr uint32_t kRelocateNothing = std::numeric_limits<uint32_t>::max();

// Copies the selected fragments of closed extents in `pages` with a Relocator, which adds to
// `copied_bytes`.
Task<Result<void>> relocate_fragments(CopyAccess store, RelocationOffsets offsets, PageSet pages,
                                      uint64_t& copied_bytes);

}  // namespace firn
