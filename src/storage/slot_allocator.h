// Allocates extent slots, most recently freed first, so that a sparse file stays small.
#pragma once

#include <algorithm>
#include <deque>
#include <optional>
#include <vector>

#include "base/units.h"
#include "runtime/clock.h"

namespace firn::storage {

// Must outlive its slots.
class SlotAllocator {
 public:
  // Owns one slot and frees it when destroyed.
  class Slot {
   public:
    Slot(Slot&& other) noexcept
        : allocator_(std::exchange(other.allocator_, nullptr)), index_(other.index_) {}
    Slot& operator=(Slot&&) = delete;
    ~Slot();
    uint32_t get_index() const { return index_; }
    // Frees the slot as one that holds no device space.
    void free_as_discarded();

   private:
    friend class SlotAllocator;
    Slot(SlotAllocator& allocator, uint32_t index) : allocator_(&allocator), index_(index) {}
    SlotAllocator* allocator_;
    uint32_t index_;
  };

  SlotAllocator(const Clock& clock, uint32_t slot_count)
      : clock_(clock), claimed_(slot_count, false) {}

  // While opening the disk: returns no slot if `index` is out of range or already claimed.
  std::optional<Slot> claim(uint32_t index);
  // Likewise: notes that the slot has held an extent, which may have been deleted since.
  void record_use(uint32_t index) {
    highest_used_index_ = std::max<int64_t>(highest_used_index_, index);
  }
  // Makes all unclaimed slots free.
  void finish_claims();

  std::optional<Slot> allocate();
  // Returns a slot that has been free, but not discarded, since `time` or earlier.
  std::optional<Slot> allocate_free_since(TimePoint time);
  size_t get_free_count() const { return freed_slots_.size() + discarded_slots_.size(); }

 private:
  struct FreedSlot {
    uint32_t index = 0;
    TimePoint time;
  };

  const Clock& clock_;
  std::vector<bool> claimed_;
  int64_t highest_used_index_ = -1;
  std::deque<FreedSlot> freed_slots_;  // Oldest first.
  std::vector<uint32_t> discarded_slots_;
};

}  // namespace firn::storage
