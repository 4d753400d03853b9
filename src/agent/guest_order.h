// Orders the writes of a guest across its volumes: no write survives on one volume without the
// writes that the guest had seen flushed on another. docs/internals/architecture.md describes the
// protocol.
//
// An early flush publishes its epoch in the attachment's slot. A write samples the slots of its
// peers, and is admitted when the sample is saved. So nothing acknowledged has an unsaved
// dependency. Wherever the guest may continue in another process, that step waits like a write.
#pragma once

#include <map>
#include <memory>
#include <string>

#include "agent/client_tracker.h"
#include "agent/flush_waiter.h"
#include "volume/volume.h"

namespace firn {

// One per attachment. A request counts as one of every client. Destroying the object leaves the
// slot for the next agent process. While it has no slot, it refuses connections, and no wait ends
// with FlushState::Saved.
class GuestOrder {
 public:
  // Exists from before a write with a mutable payload looks for peers until it has been copied. A
  // peer that appears meanwhile acknowledges no flush early, so that write needs no sample.
  class UnsampledWrite {
   public:
    explicit UnsampledWrite(GuestOrder& order);
    UnsampledWrite(const UnsampledWrite&) = delete;
    UnsampledWrite& operator=(const UnsampledWrite&) = delete;
    ~UnsampledWrite();

   private:
    GuestOrder& order_;
  };

  GuestOrder(GuestHost& host, const VolumeRecord& volume, const AttachmentRecord& attachment);

  // `volume` must stay valid until release_volume() or destruction.
  void set_volume(Volume& volume);
  // Does nothing unless `volume` is the current one.
  void release_volume(Volume& volume);
  // For an incoming attachment. See SlotResolver::apply_record().
  void apply_incoming_record(const VolumeRecord& record, TimePoint read_time) const;

  // Fails if the slot has another group.
  Result<void> join_guest(const std::string& guest_id);

  // See BlockDevice. A new process may continue the guest of an earlier one, or of a source.
  Task<Result<void>> wait_for_client_admission(std::string process_id);
  Result<void> add_connection(const std::string& process_id);
  // Null while there is no slot, and so no connection.
  ClientTracker* get_clients() { return clients_ ? &*clients_ : nullptr; }

  bool has_peers() { return waiter_ && !waiter_->get_peers().empty(); }
  // A write takes its sample when its payload can no longer change.
  FlushSample take_sample();
  // One call at a time.
  Task<> wait_until_writable(FlushSample sample);
  // Takes a sample, and waits up to `timeout` until it is saved.
  Task<FlushState> save_other_volumes(Duration timeout);
  // Likewise for the destination of this attachment's migration.
  Task<Result<void>> save_for_destination();
  // While it is sealed, no volume of this attachment's guests acknowledges a flush early.
  void set_sealed(bool is_sealed) { slot_.set_flags(slot_flags::kSealed, is_sealed); }
  bool is_sealed() const { return slot_.has_any_flag(slot_flags::kSealed); }

  // For an attachment without connections: whether a client still runs and has another volume.
  bool has_running_guest();
  void record_agent_stop() { slot_.set_flags(slot_flags::kStopped, true); }
  // Follows record_agent_stop(). Returns whether a reboot may make the attachment restorable.
  Task<bool> prepare_reboot();

  // How long wait_until_writable() has been in progress.
  Duration get_write_wait_time() const;
  // Whether the guest of a client has another volume.
  bool has_multi_volume_client();
  // The worst state of the flushes that a client has lost, or that precede its close of a volume.
  FlushState get_closed_volume_flushes();
  // For a state other than FlushState::Saved. `action` is what the volume cannot do.
  std::unexpected<Error> make_order_error(FlushState state, std::string_view action) const;

 private:
  // A process that has left, and is still a member.
  struct Departure {
    FlushSample sample;  // Of its other volumes.
    TaskScope removal;
  };

  Result<void> open_slot();
  // Ends the slots of this volume's earlier attachments, whose agents may never run again.
  void end_replaced_slots() const;
  void record_reattachment(const std::string& process_id) const;
  Result<void> add_client(const std::string& process_id);
  Task<> remove_unconnected_client(std::string process_id);
  // Seals the source of each incoming slot that shares a record with this one, or that is this one.
  Task<Result<void>> seal_sources(TimePoint deadline);
  void handle_leave(SlotMember member, bool has_connected);
  void start_departure(const SlotMember& member);
  Task<> remove_member_when_saved(SlotMember member, FlushSample sample);
  // See Volume::set_early_flush_handler().
  bool publish_flush(uint64_t epoch);
  bool forbids_early_flush();
  Task<> resolve_sealed_peer(GuestSlot slot);
  void publish_durable_epoch();
  Task<> publish_durable_epochs();

  GuestHost& host_;
  Runtime& runtime_;
  SlotIdentity identity_;
  std::string project_;
  std::string guest_id_;
  uint32_t max_connections_;
  bool is_incoming_;
  bool is_migration_source_;
  std::vector<GuestSlot> handover_peers_;  // The peers that were incoming at the handover.
  GuestSlot slot_;
  // Both are set with `slot_`.
  std::optional<ClientTracker> clients_;
  std::optional<FlushWaiter> waiter_;
  Volume* volume_ = nullptr;
  size_t unsampled_write_count_ = 0;
  std::optional<TimePoint> write_wait_start_time_;
  std::map<std::string, size_t> admission_counts_;  // By process id.
  std::map<std::string, Departure> departures_;     // Likewise.
  Condition flush_published_;
  TaskScope publication_task_;
  TaskScope seal_resolution_task_;
  TaskScope tasks_;
};

}  // namespace firn
