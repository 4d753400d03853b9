// The flushes of other volumes that a guest may have seen complete at one instant.
#pragma once

#include <absl/container/inlined_vector.h>

#include "agent/guest_table.h"

namespace firn {

// Worst last. A flush counts as lost from the end of its attachment until a recovery finds it.
enum class FlushState : uint8_t { Saved, Unsaved, Lost };

struct FlushDependency {
  GuestSlot slot;
  uint64_t epoch = 0;
  uint64_t save_count = 0;

  bool needs_save() const { return save_count > slot.get_value(SlotField::CompletedSaveCount); }
  FlushState get_state() const {
    const bool needs_epoch = epoch > slot.get_value(SlotField::DurableEpoch);
    const bool is_unsaved = needs_epoch || needs_save();
    // A slot is freed only if no write depends on it.
    const SlotState state = slot.get_state();
    if (!is_unsaved || state == SlotState::Free) {
      return FlushState::Saved;
    }
    // An attachment that has ended cleanly has raised its durable epoch first.
    const bool is_lost =
        (state == SlotState::Ended && epoch > slot.get_value(SlotField::DurableEpoch)) ||
        (slot.has_any_flag(slot_flags::kSourceLost) && needs_save());
    return is_lost ? FlushState::Lost : FlushState::Unsaved;
  }
};

struct FlushSample {
  // Adds nothing if the flushes of `peer` are saved.
  void add_peer(const Peer& peer, TimePoint now) {
    if (peer.has_unsaved_flushes(now)) {
      dependencies.push_back(
          {peer.slot, std::min(peer.epoch_max, peer.slot.get_value(SlotField::FlushedEpoch)),
           peer.needs_new_saves(now) ? peer.slot.increment_value(SlotField::RequestedSaveCount)
                                     : peer.save_count});
    }
  }
  FlushState get_state() const {
    FlushState state = FlushState::Saved;
    for (const FlushDependency& dependency : dependencies) {
      state = std::max(state, dependency.get_state());
    }
    return state;
  }
  bool is_saved() const { return get_state() == FlushState::Saved; }

  absl::InlinedVector<FlushDependency, 1> dependencies;
};

}  // namespace firn
