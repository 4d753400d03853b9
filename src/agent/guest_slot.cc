#include "agent/guest_slot.h"

#include <algorithm>
#include <cstring>

namespace firn {
namespace {

using Word = SlotLayout::Word;

// Truncates `text` so that a null byte ends it.
template <size_t kWordCount>
void store_text(std::array<Word, kWordCount>& words, std::string_view text) {
  std::array<uint64_t, kWordCount> values{};
  text.copy(reinterpret_cast<char*>(values.data()), sizeof(values) - 1);
  std::ranges::copy(values, words.begin());
}

template <size_t kWordCount>
std::string load_text(const std::array<Word, kWordCount>& words) {
  std::array<uint64_t, kWordCount> values{};
  std::ranges::copy(words, values.begin());
  const auto* const text = reinterpret_cast<const char*>(values.data());
  return {text, ::strnlen(text, sizeof(values))};
}

}  // namespace

GuestSlot::GuestSlot(SlotLayout& layout)
    : layout_(&layout), incarnation_(layout.fields.front() & ~kSlotValueMax) {}

std::optional<GuestSlot> GuestSlot::try_claim(SlotLayout& layout) {
  GuestSlot slot(layout);
  uint64_t free_state = slot.incarnation_;
  slot.incarnation_ += kSlotValueMax + 1;
  if (!layout.fields.front().compare_exchange_strong(
          free_state, slot.incarnation_ | std::to_underlying(SlotState::Initializing))) {
    return std::nullopt;
  }
  std::fill(layout.fields.begin() + 1, layout.fields.end(), slot.incarnation_);
  layout.used_member_count = 0;
  return slot;
}

uint64_t GuestSlot::get_value(SlotField field) const {
  const uint64_t word = layout_ != nullptr ? layout_->fields[std::to_underlying(field)].load() : 0;
  return (word & ~kSlotValueMax) == incarnation_ ? word & kSlotValueMax : 0;
}

// Returns the previous value.
template <typename Function>
uint64_t GuestSlot::update_value(SlotField field, Function compute_value) const {
  if (layout_ == nullptr) {
    return 0;
  }
  Word& word = layout_->fields[std::to_underlying(field)];
  for (uint64_t current = word; (current & ~kSlotValueMax) == incarnation_;) {
    const uint64_t next = incarnation_ | compute_value(current & kSlotValueMax);
    if (next == current || word.compare_exchange_weak(current, next)) {
      return current & kSlotValueMax;
    }
  }
  return 0;
}

void GuestSlot::raise_value(SlotField field, uint64_t value) const {
  update_value(field, [=](uint64_t current) { return std::clamp(value, current, kSlotValueMax); });
}

uint64_t GuestSlot::increment_value(SlotField field) const {
  return update_value(field, [](uint64_t current) { return current + 1; }) + 1;
}

void GuestSlot::set_flags(uint64_t flags, bool are_set) const {
  update_value(SlotField::Flags,
               [=](uint64_t current) { return are_set ? current | flags : current & ~flags; });
}

bool GuestSlot::change_state(SlotState expected_state, SlotState state) const {
  const uint64_t expected_value = std::to_underlying(expected_state);
  return expected_value == update_value(SlotField::State, [=](uint64_t current) {
           return current == expected_value ? uint64_t{std::to_underlying(state)} : current;
         });
}

SlotIdentity GuestSlot::get_identity() const {
  return {layout_->attachment_id, layout_->volume_id, layout_->source_id,
          load_text(layout_->volume_name)};
}

std::string GuestSlot::get_group() const {
  return has_any_flag(slot_flags::kHasGroup) ? load_text(layout_->group) : "";
}

std::span<SlotLayout::Member> GuestSlot::get_used_members() const {
  if (layout_ == nullptr) {
    return {};
  }
  return std::span(layout_->members)
      .first(std::min<size_t>(layout_->used_member_count, layout_->members.size()));
}

std::vector<SlotMember> GuestSlot::list_members() const {
  std::vector<SlotMember> members;
  for (const SlotLayout::Member& entry : get_used_members()) {
    if (const uint64_t join_number = entry.join_number; join_number != 0) {
      SlotMember member{load_text(entry.process_id), join_number, entry.final_epoch,
                        entry.final_save_count, entry.reattached_join_number == join_number};
      if (entry.join_number == join_number) {
        members.push_back(std::move(member));
      }
    }
  }
  return get_state() == SlotState::Free ? std::vector<SlotMember>() : members;
}

void GuestSlot::remove_member(const SlotMember& member) const {
  for (SlotLayout::Member& entry : get_used_members()) {
    uint64_t join_number = member.join_number;
    entry.join_number.compare_exchange_strong(join_number, 0);
  }
}

void GuestSlot::record_reattachment(const SlotMember& member) const {
  for (SlotLayout::Member& entry : get_used_members()) {
    if (entry.join_number == member.join_number) {
      entry.reattached_join_number = member.join_number;
    }
  }
}

bool GuestSlot::is_writable() const {
  // In this order, because a released slot can be reused at any time.
  return !has_any_flag(slot_flags::kReleased) && get_state() != SlotState::Free;
}

void GuestSlot::set_identity(const SlotIdentity& identity) const {
  if (is_writable()) {
    layout_->attachment_id = identity.attachment_id;
    layout_->volume_id = identity.volume_id;
    layout_->source_id = identity.source_id;
    store_text(layout_->volume_name, identity.volume_name);
  }
}

void GuestSlot::set_group(const std::string& group) const {
  if (is_writable() && !has_any_flag(slot_flags::kHasGroup)) {
    store_text(layout_->group, group);
    set_flags(slot_flags::kHasGroup, true);
  }
}

Result<void> GuestSlot::store_member(const SlotMember& member) const {
  if (!is_writable()) {
    return {};
  }
  if (member.process_id.empty() ||
      member.process_id.size() >= sizeof(SlotLayout::Member::process_id)) {
    return make_error(ErrorCode::Unavailable, "cannot identify the client's process: id='{}'",
                      member.process_id);
  }
  const std::span<SlotLayout::Member> used = get_used_members();
  const auto find_index = [&](uint64_t join_number) -> size_t {
    const auto has_number = [=](const auto& entry) { return entry.join_number == join_number; };
    return std::ranges::find_if(used, has_number) - used.begin();
  };
  size_t index = find_index(member.join_number);
  const bool is_new = index == used.size();
  index = is_new ? find_index(0) : index;
  if (index == layout_->members.size()) {
    return make_error(ErrorCode::Busy,
                      "{} processes use the attachment or have unsaved flushes, which is the limit",
                      index);
  }
  SlotLayout::Member& entry = layout_->members[index];
  if (is_new) {
    entry.join_number = 0;
    store_text(entry.process_id, member.process_id);
  }
  entry.final_save_count = member.final_save_count;
  entry.final_epoch = member.final_epoch;
  entry.join_number = member.join_number;
  layout_->used_member_count = std::max(used.size(), index + 1);
  return {};
}

}  // namespace firn
