#include "agent/guest_table.h"

#include <algorithm>
#include <map>

#include "runtime/host_ipc.h"

namespace firn {
namespace {

constexpr uint64_t kHeaderBytes = 4096;
constexpr uint64_t kSlotBytes = 8192;
constexpr uint64_t kSlotCountMax = 8192;
constexpr uint64_t kMagic = 0x31'54'53'47'4E'52'49'46;  // "FIRNGST1"

static_assert(sizeof(SlotLayout) <= kSlotBytes && SlotLayout::Word::is_always_lock_free);

uint64_t get_slot_offset(uint64_t index) {
  return kHeaderBytes + (index * kSlotBytes);
}

Peer make_peer(const SlotSnapshot& other, const SlotMember& member) {
  return {other.slot, member.process_id, member.final_epoch, member.final_save_count};
}

// A process that has reattached the volume depends on the ended slot only in those attachments that
// it had opened before the end.
bool depends_on_member(const SlotMember& own, const SlotSnapshot& other, const SlotMember& member) {
  return !member.has_reattached || own.join_number < other.slot.get_value(SlotField::EndNumber);
}

bool may_be_peers(const SlotSnapshot& first, const SlotSnapshot& second) {
  return first.volume_id != second.volume_id && !first.slot.has_any_flag(slot_flags::kReadOnly) &&
         !second.slot.has_any_flag(slot_flags::kReadOnly);
}

// Whether every process of the slot's group needs the saves that the slot's members need from a
// migration's source. If the source is on this host, the group has the source's own slots instead.
bool shares_saves_with_group(const SlotSnapshot& snapshot,
                             const std::vector<SlotSnapshot>& snapshots) {
  const auto is_source = [&](const SlotSnapshot& other) {
    return other.attachment_id == snapshot.source_id && other.slot != snapshot.slot &&
           other.group == snapshot.group;
  };
  return !snapshot.group.empty() && snapshot.slot.has_any_flag(slot_flags::kIncoming) &&
         std::ranges::none_of(snapshots, is_source);
}

}  // namespace

const SlotMember* SlotSnapshot::find_member(const std::string& process_id) const {
  const auto member = std::ranges::find(members, process_id, &SlotMember::process_id);
  return member == members.end() ? nullptr : &*member;
}

bool Peer::has_unsaved_epoch() const {
  return std::min(epoch_max, slot.get_value(SlotField::FlushedEpoch)) >
         slot.get_value(SlotField::DurableEpoch);
}

bool Peer::needs_new_saves(TimePoint now) const {
  if (process_id.empty() || has_member_left() ||
      !slot.has_any_flag(slot_flags::kIncoming | slot_flags::kUnpublished) ||
      slot.get_value(SlotField::CompletedSaveCount) == kSlotValueMax) {
    return false;
  }
  const bool has_valid_seal =
      accepts_partial_seal ? slot.is_source_sealed(now) : slot.is_source_guest_sealed(now);
  return slot.get_state() == SlotState::Ended || slot.has_any_flag(slot_flags::kUnpublished) ||
         (slot.has_any_flag(slot_flags::kSourceSealed) && !has_valid_seal);
}

bool Peer::has_unsaved_flushes(TimePoint now) const {
  return has_unsaved_epoch() || save_count > slot.get_value(SlotField::CompletedSaveCount) ||
         needs_new_saves(now);
}

struct GuestTable::Header {
  SlotLayout::Word magic;
  SlotLayout::Word slot_count;  // The memory of these slots is allocated.
  SlotLayout::Word last_number;
};

Result<std::unique_ptr<GuestTable>> GuestTable::open(Runtime& runtime,
                                                     const std::string& directory) {
  const std::string path = directory + "/guests";
  auto memory = runtime.get_host_ipc().map_file(path, get_slot_offset(kSlotCountMax));
  FIRN_RETURN_IF_ERROR(memory);
  FIRN_RETURN_IF_ERROR((*memory)->allocate(0, kHeaderBytes));
  std::unique_ptr<GuestTable> table(new GuestTable(runtime, directory, std::move(*memory)));
  Header& header = table->get_header();
  if (uint64_t magic = 0; !header.magic.compare_exchange_strong(magic, kMagic) && magic != kMagic) {
    return make_error(ErrorCode::Corrupt,
                      "{} is damaged or has a later format: magic={:#x}; stop the guests and "
                      "agents of this host, and delete that file",
                      path, magic);
  }
  return table;
}

GuestTable::Header& GuestTable::get_header() const {
  return *reinterpret_cast<Header*>(memory_->get_bytes().data());
}

SlotLayout& GuestTable::get_layout(uint64_t index) const {
  return *reinterpret_cast<SlotLayout*>(&memory_->get_bytes()[get_slot_offset(index)]);
}

uint64_t GuestTable::generate_number() const {
  return ++get_header().last_number;
}

std::string GuestTable::get_event_path(AttachmentId attachment_id) const {
  return fmt::format("{}/{}.event", directory_, format_id(attachment_id));
}

std::vector<SlotSnapshot> GuestTable::list_slots() const {
  std::vector<SlotSnapshot> snapshots;
  const uint64_t slot_count = std::min(get_header().slot_count.load(), kSlotCountMax);
  for (uint64_t index = 0; index < slot_count; ++index) {
    const GuestSlot slot(get_layout(index));
    if (const SlotState state = slot.get_state(); state >= SlotState::Live) {
      SlotSnapshot snapshot{slot.get_identity(), slot, state == SlotState::Ended, slot.get_group(),
                            slot.list_members()};
      if (slot.get_state() != SlotState::Free) {
        snapshots.push_back(std::move(snapshot));
      }
    }
  }
  return snapshots;
}

std::optional<GuestSlot> GuestTable::find_slot(AttachmentId attachment_id) const {
  for (const SlotSnapshot& snapshot : list_slots()) {
    if (snapshot.attachment_id == attachment_id &&
        !snapshot.slot.has_any_flag(slot_flags::kReleased) &&
        snapshot.slot.get_state() != SlotState::Free) {
      return snapshot.slot;
    }
  }
  return std::nullopt;
}

Result<GuestSlot> GuestTable::add_slot(const SlotIdentity& identity, uint64_t flags) {
  for (uint64_t index = 0; index < kSlotCountMax; ++index) {
    if (uint64_t slot_count = index; get_header().slot_count == index) {
      FIRN_RETURN_IF_ERROR(memory_->allocate(get_slot_offset(index), kSlotBytes));
      get_header().slot_count.compare_exchange_strong(slot_count, index + 1);
    }
    if (const std::optional<GuestSlot> slot = GuestSlot::try_claim(get_layout(index))) {
      slot->set_identity(identity);
      slot->set_flags(flags, true);
      slot->change_state(SlotState::Initializing, SlotState::Live);
      return *slot;
    }
  }
  return make_error(ErrorCode::NoSpace, "this host has {} attachments, which is the limit",
                    kSlotCountMax);
}

void GuestTable::end_slot(const GuestSlot& slot) const {
  if (slot.get_state() == SlotState::Live) {
    slot.raise_value(SlotField::EndNumber, generate_number());
    slot.change_state(SlotState::Live, SlotState::Ended);
  }
}

void GuestTable::release_slot(AttachmentId attachment_id) const {
  if (const std::optional<GuestSlot> slot = find_slot(attachment_id)) {
    end_slot(*slot);
    slot->set_flags(slot_flags::kReleased, true);
    runtime_.remove_shared_memory(get_event_path(attachment_id));
    collect_ended_slots();
  }
}

void GuestTable::collect_ended_slots() const {
  const std::vector<SlotSnapshot> snapshots = list_slots();
  std::map<std::string, bool> exits;  // By process id. Each answer takes a scan of /proc.
  const auto has_exited = [&](const std::string& process_id) {
    const auto [entry, is_new] = exits.try_emplace(process_id);
    if (is_new) {
      entry->second = runtime_.has_process_ended(process_id);
    }
    return entry->second;
  };
  for (const SlotSnapshot& ended : snapshots) {
    if (!ended.has_ended) {
      continue;
    }
    const auto has_live_peer = [&](const auto& is_related) {
      return std::ranges::any_of(snapshots, [&](const SlotSnapshot& other) {
        return !other.has_ended && may_be_peers(ended, other) && is_related(other);
      });
    };
    const bool shares_saves = shares_saves_with_group(ended, snapshots);
    bool is_needed = false;
    bool is_group_needed = false;
    for (const SlotMember& member : ended.members) {
      const auto has_dependent_member = [&](const SlotSnapshot& other) {
        const SlotMember* const own = other.find_member(member.process_id);
        return own != nullptr && depends_on_member(*own, ended, member);
      };
      // Also without members: a further process of the guest can connect at any time.
      const auto is_dependent_in_group = [&](const SlotSnapshot& other) {
        const auto is_dependent = [&](const SlotMember& own) {
          return own.process_id != member.process_id && depends_on_member(own, ended, member);
        };
        return other.group == ended.group &&
               (!member.has_reattached || std::ranges::any_of(other.members, is_dependent));
      };
      if (!make_peer(ended, member).has_unsaved_flushes(runtime_.get_time())) {
        continue;
      }
      if (!(member.has_reattached || has_exited(member.process_id)) ||
          (shares_saves && has_live_peer(is_dependent_in_group))) {
        is_needed = true;
        is_group_needed = shares_saves;
      } else if (has_live_peer(has_dependent_member)) {
        is_needed = true;
      } else {
        remove_member(ended.slot, member);
      }
    }
    // An attachment calls this before it adds its slot, so a later guest with this id needs no
    // save.
    if (!is_group_needed && !ended.group.empty() &&
        ended.slot.has_any_flag(slot_flags::kIncoming)) {
      ended.slot.set_flags(slot_flags::kHasGroup, false);
      announce_change({}, ended.group);
    }
    if (!is_needed && !ended.group.empty() && Peer{ended.slot}.has_unsaved_epoch()) {
      is_needed =
          has_live_peer([&](const SlotSnapshot& other) { return other.group == ended.group; });
      ended.slot.set_flags(is_needed ? 0 : slot_flags::kHasGroup, false);
    }
    if (!is_needed && ended.slot.has_any_flag(slot_flags::kReleased)) {
      ended.slot.change_state(SlotState::Ended, SlotState::Free);
      for (const SlotMember& member : ended.members) {
        announce_change(member.process_id);
      }
      announce_change({}, ended.group);
    }
  }
}

Result<SlotMember> GuestTable::join_process(const GuestSlot& slot,
                                            const std::string& process_id) const {
  const std::vector<SlotMember> members = slot.list_members();
  const auto existing = std::ranges::find(members, process_id, &SlotMember::process_id);
  SlotMember member{process_id};
  if (existing == members.end()) {
    member.join_number = generate_number();
  } else {
    member.join_number = existing->join_number;
    member.final_save_count = existing->final_save_count;
  }
  FIRN_RETURN_IF_ERROR(slot.store_member(member));
  announce_change(process_id);
  return member;
}

void GuestTable::join_group(const GuestSlot& slot, const std::string& group) const {
  slot.set_group(group);
  announce_change({}, slot.get_group());
}

void GuestTable::remove_member(const GuestSlot& slot, const SlotMember& member) const {
  slot.remove_member(member);
  slot.increment_value(SlotField::PeersVersion);
  announce_change(member.process_id);
  if (slot.has_any_flag(slot_flags::kIncoming)) {
    announce_change({}, slot.get_group());
  }
}

void GuestTable::announce_change(const std::string& process_id, const std::string& group) const {
  if (process_id.empty() && group.empty()) {
    return;
  }
  for (const SlotSnapshot& snapshot : list_slots()) {
    if (process_id.empty() ? snapshot.group == group
                           : snapshot.find_member(process_id) != nullptr) {
      snapshot.slot.increment_value(SlotField::PeersVersion);
      // See shares_saves_with_group().
      if (!process_id.empty() && snapshot.slot.has_any_flag(slot_flags::kIncoming)) {
        announce_change({}, snapshot.group);
      }
    }
  }
}

std::vector<Peer> GuestTable::list_peers(const GuestSlot& slot) const {
  const std::vector<SlotSnapshot> snapshots = list_slots();
  const auto own = std::ranges::find(snapshots, slot, &SlotSnapshot::slot);
  std::vector<Peer> peers;
  for (const SlotSnapshot& other : snapshots) {
    if (own == snapshots.end() || !may_be_peers(*own, other)) {
      continue;
    }
    const bool has_same_group = !own->group.empty() && other.group == own->group;
    if (has_same_group) {
      peers.push_back({other.slot});
    }
    const bool shares_saves = has_same_group && shares_saves_with_group(other, snapshots);
    for (const SlotMember& own_member : own->members) {
      for (const SlotMember& member : other.members) {
        if ((shares_saves || member.process_id == own_member.process_id) &&
            depends_on_member(own_member, other, member)) {
          peers.push_back(make_peer(other, member));
          peers.back().process_id = own_member.process_id;
          peers.back().has_own_member_left = own_member.has_left();
        }
      }
    }
  }
  return peers;
}

}  // namespace firn
