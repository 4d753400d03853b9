#include "storage/slot_allocator.h"

namespace firn::storage {

SlotAllocator::Slot::~Slot() {
  if (allocator_ != nullptr) {
    allocator_->freed_slots_.push_back({index_, allocator_->clock_.get_time()});
  }
}

void SlotAllocator::Slot::free_as_discarded() {
  std::exchange(allocator_, nullptr)->discarded_slots_.push_back(index_);
}

std::optional<SlotAllocator::Slot> SlotAllocator::claim(uint32_t index) {
  if (index >= claimed_.size() || claimed_[index]) {
    return std::nullopt;
  }
  claimed_[index] = true;
  return Slot(*this, index);
}

void SlotAllocator::finish_claims() {
  // An unclaimed slot below a claimed one was in use, and may not have been discarded.
  bool was_used = false;
  for (auto index = static_cast<uint32_t>(claimed_.size()); index-- > 0;) {
    if (claimed_[index]) {
      was_used = true;
    } else if (was_used || index <= highest_used_index_) {
      freed_slots_.push_back({index, clock_.get_time()});
    } else {
      discarded_slots_.push_back(index);
    }
  }
  claimed_ = {};
}

std::optional<SlotAllocator::Slot> SlotAllocator::allocate() {
  uint32_t index = 0;
  if (!freed_slots_.empty()) {
    index = freed_slots_.back().index;
    freed_slots_.pop_back();
  } else if (!discarded_slots_.empty()) {
    index = discarded_slots_.back();
    discarded_slots_.pop_back();
  } else {
    return std::nullopt;
  }
  return Slot(*this, index);
}

std::optional<SlotAllocator::Slot> SlotAllocator::allocate_free_since(TimePoint time) {
  if (freed_slots_.empty() || freed_slots_.front().time > time) {
    return std::nullopt;
  }
  const uint32_t index = freed_slots_.front().index;
  freed_slots_.pop_front();
  return Slot(*this, index);
}

}  // namespace firn::storage
