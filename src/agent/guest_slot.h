// The state of one attachment in the GuestTable of its host. All accesses are lock-free and
// sequentially consistent, so a paused or killed agent blocks no other.
#pragma once

#include <array>
#include <atomic>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/ids.h"
#include "base/result.h"
#include "base/units.h"

namespace firn {

enum class SlotState : uint8_t { Free, Initializing, Live, Ended };

enum class SlotField : uint8_t {
  State,
  Flags,
  FlushedEpoch,  // A client may have seen a flush of this epoch complete.
  DurableEpoch,
  // These two count the saves of flushes that have no epoch here, because another agent has
  // acknowledged them: the source of a migration, or an agent of an earlier release.
  RequestedSaveCount,
  CompletedSaveCount,
  SealExpiryMs,  // Until this time of the host's clock, the source keeps a seal that it has set.
  PeersVersion,  // Incremented when another slot joins or leaves one of this slot's records.
  EndNumber,     // GuestTable::generate_number() at the attachment's end.
  Count,
};

namespace slot_flags {
// While a slot has one of these three, the flushes of its guest's other volumes are not early.
inline constexpr uint64_t kSealed = 1U << 0U;           // For the destination of its migration.
inline constexpr uint64_t kSealedForReboot = 1U << 1U;  // See GuestOrder::prepare_reboot().
inline constexpr uint64_t kUnsampledWrites = 1U << 2U;  // See GuestOrder::UnsampledWrite.
inline constexpr uint64_t kWaiting = 1U << 3U;          // Signal it when a durable epoch rises.
inline constexpr uint64_t kStopped = 1U << 4U;          // Its agent has stopped serving it.
inline constexpr uint64_t kIncoming = 1U << 5U;         // It has never owned the volume.
inline constexpr uint64_t kSourceSealed = 1U << 6U;
inline constexpr uint64_t kSourceLost = 1U << 7U;  // No further save will complete.
inline constexpr uint64_t kHasGroup = 1U << 8U;
inline constexpr uint64_t kReadOnly = 1U << 9U;   // Of a snapshot. It is related to no other slot.
inline constexpr uint64_t kReleased = 1U << 10U;  // Its agent writes it no more, so it is reusable.
// Converted from the markers of another agent, which may still run an earlier release and publish
// nothing. Until that agent opens the slot, peers flush durably, and each of their writes needs a
// save.
inline constexpr uint64_t kUnpublished = 1U << 11U;
// The source has release 77667fd, whose seal covers none of its guest's other volumes.
inline constexpr uint64_t kPartialSeal = 1U << 12U;
}  // namespace slot_flags

// The largest value of a field, which also stands for "no limit".
inline constexpr uint64_t kSlotValueMax = (uint64_t{1} << 48U) - 1;

struct SlotIdentity {
  AttachmentId attachment_id = 0;
  VolumeId volume_id = 0;
  AttachmentId source_id = 0;  // Whose agent completes the slot's saves.
  std::string volume_name;     // May be outdated or empty.
};

// A client process in whose record the slot is.
struct SlotMember {
  std::string process_id;
  uint64_t join_number = 0;  // From GuestTable::generate_number(). Identifies the member.
  // What the process depends on since it has closed the attachment. Until then, kSlotValueMax.
  uint64_t final_epoch = kSlotValueMax;
  uint64_t final_save_count = 0;
  // The process has connected to a later attachment of the volume, and so has seen any rollback.
  bool has_reattached = false;

  bool has_left() const { return final_epoch != kSlotValueMax; }
};

// The shared memory of one slot. A field has the slot's incarnation in its upper 16 bits.
struct SlotLayout {
  using Word = std::atomic<uint64_t>;
  struct Member {
    Word join_number;  // 0 if the entry is free. Written last, and read first and last.
    Word final_epoch;
    Word final_save_count;
    Word reattached_join_number;
    std::array<Word, 7> process_id;
  };

  std::array<Word, std::to_underlying(SlotField::Count)> fields;
  Word attachment_id;
  Word volume_id;
  Word source_id;
  Word used_member_count;
  std::array<Word, 8> volume_name;
  std::array<Word, 18> group;
  std::array<Member, 88> members;
};

// A reference to one incarnation of a slot. After the slot has been freed, every field reads as 0,
// and changes have no effect. The same holds for a default-constructed reference.
class GuestSlot {
 public:
  GuestSlot() = default;
  explicit GuestSlot(SlotLayout& layout);
  // Takes a free slot, and leaves it in SlotState::Initializing. Fails if it is not free.
  static std::optional<GuestSlot> try_claim(SlotLayout& layout);
  bool operator==(const GuestSlot&) const = default;

  uint64_t get_value(SlotField field) const;
  SlotState get_state() const { return static_cast<SlotState>(get_value(SlotField::State)); }
  bool has_any_flag(uint64_t flags) const { return (get_value(SlotField::Flags) & flags) != 0; }
  bool is_source_sealed(TimePoint now) const {
    return has_any_flag(slot_flags::kSourceSealed) &&
           now.time_since_epoch() / 1ms < static_cast<int64_t>(get_value(SlotField::SealExpiryMs));
  }
  bool is_source_guest_sealed(TimePoint now) const {
    return is_source_sealed(now) && !has_any_flag(slot_flags::kPartialSeal);
  }
  // Meaningful only if get_state() afterwards is not SlotState::Free.
  AttachmentId get_attachment_id() const { return layout_->attachment_id; }
  SlotIdentity get_identity() const;
  std::string get_group() const;  // Empty if it has none.
  std::vector<SlotMember> list_members() const;

  // Any agent may call these.
  void raise_value(SlotField field, uint64_t value) const;
  uint64_t increment_value(SlotField field) const;  // Returns the new value.
  void set_flags(uint64_t flags, bool are_set) const;
  bool change_state(SlotState expected_state, SlotState state) const;
  void remove_member(const SlotMember& member) const;
  void record_reattachment(const SlotMember& member) const;

  // Only the attachment's agent may call these. They do nothing after slot_flags::kReleased.
  void set_identity(const SlotIdentity& identity) const;
  void set_group(const std::string& group) const;  // Keeps an existing group.
  // Adds `member`, or changes the final values of the one with its `join_number`.
  Result<void> store_member(const SlotMember& member) const;

 private:
  template <typename Function>
  uint64_t update_value(SlotField field, Function compute_value) const;
  bool is_writable() const;
  std::span<SlotLayout::Member> get_used_members() const;

  SlotLayout* layout_ = nullptr;
  uint64_t incarnation_ = 0;  // Shifted as in a field.
};

}  // namespace firn
