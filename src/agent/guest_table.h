// A file with one GuestSlot per attachment of the host, which all agents and agent threads map. It
// outlives an agent process, like the write buffers.
//
// A record is the set of slots that have a member with one process id, or that have one group.
// Slots of different volumes that share a record are peers.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "agent/guest_slot.h"
#include "runtime/runtime.h"

namespace firn {

// A copy of a slot's identity and records.
struct SlotSnapshot : SlotIdentity {
  GuestSlot slot;
  bool has_ended = false;
  std::string group;
  std::vector<SlotMember> members;

  // Returns null if there is none.
  const SlotMember* find_member(const std::string& process_id) const;
};

// What the clients of one slot may have seen flushed on another, through one shared record.
struct Peer {
  GuestSlot slot;
  std::string process_id;  // Empty for a group.
  uint64_t epoch_max = kSlotValueMax;
  uint64_t save_count = 0;
  bool has_own_member_left = false;
  // The own slot's handover saves what slot_flags::kPartialSeal omits.
  bool accepts_partial_seal = false;

  bool has_member_left() const { return epoch_max != kSlotValueMax; }
  bool has_unsaved_epoch() const;
  // Whether the process has an incoming attachment whose migration may have been cancelled. Its
  // guest may run on the source or here, so each of its writes needs a new save. Likewise with
  // slot_flags::kUnpublished and slot_flags::kPartialSeal.
  bool needs_new_saves(TimePoint now) const;
  bool has_unsaved_flushes(TimePoint now) const;
};

// One instance per thread.
class GuestTable {
 public:
  static Result<std::unique_ptr<GuestTable>> open(Runtime& runtime, const std::string& directory);

  // Returns a positive number that is larger than all earlier results on this host.
  uint64_t generate_number() const;
  std::vector<SlotSnapshot> list_slots() const;
  // Finds no slot with slot_flags::kReleased.
  std::optional<GuestSlot> find_slot(AttachmentId attachment_id) const;
  Result<GuestSlot> add_slot(const SlotIdentity& identity, uint64_t flags);
  // The attachment can never serve again.
  void end_slot(const GuestSlot& slot) const;
  // Ends the attachment's slot, if it has one. Only the attachment's agent thread may call it.
  void release_slot(AttachmentId attachment_id) const;
  // Frees the slots and members of ended attachments on which no write can depend any more.
  void collect_ended_slots() const;

  // Adds the process to the slot, or reverts its leaving. Returns its member.
  Result<SlotMember> join_process(const GuestSlot& slot, const std::string& process_id) const;
  void join_group(const GuestSlot& slot, const std::string& group) const;
  void remove_member(const GuestSlot& slot, const SlotMember& member) const;
  // Increments SlotField::PeersVersion of every slot with that process, or else with that group.
  void announce_change(const std::string& process_id, const std::string& group = {}) const;
  std::vector<Peer> list_peers(const GuestSlot& slot) const;

  // The path of the HostEvent on which an attachment with peers waits.
  std::string get_event_path(AttachmentId attachment_id) const;

 private:
  struct Header;

  GuestTable(Runtime& runtime, std::string directory, std::unique_ptr<SharedMemory> memory)
      : runtime_(runtime), directory_(std::move(directory)), memory_(std::move(memory)) {}
  Header& get_header() const;
  SlotLayout& get_layout(uint64_t index) const;

  Runtime& runtime_;
  std::string directory_;
  std::unique_ptr<SharedMemory> memory_;
};

}  // namespace firn
