// The slot of an attachment, and the rules for its writes and flushes.
#include "agent/guest_order.h"

#include <absl/cleanup/cleanup.h>

#include "agent/ownership.h"

namespace firn {
namespace {

constexpr Duration kSealResolutionInterval = 1s;
// A destination repeats its request.
constexpr Duration kDestinationSaveTimeout = 2s;
// For which a stopping agent waits until the other volumes of a running guest have stopped too.
constexpr Duration kPeerStopTimeout = 2s;
constexpr Duration kPeerStopPollInterval = 20ms;
// Longer than the agent waits for prepare_reboot().
constexpr Duration kRebootSaveTimeout = 1min;

std::string format_guest_group(const std::string& project, const std::string& guest_id) {
  return fmt::format("guest/{}/{}", project, guest_id);
}

// Whether a client of both slots may flush the peer's volume.
bool is_open_in_process(const Peer& peer) {
  return !peer.process_id.empty() && !peer.has_own_member_left && !peer.has_member_left() &&
         peer.slot.get_state() == SlotState::Live;
}

}  // namespace

GuestOrder::UnsampledWrite::UnsampledWrite(GuestOrder& order) : order_(order) {
  if (order_.unsampled_write_count_++ == 0) {
    order_.slot_.set_flags(slot_flags::kUnsampledWrites, true);
  }
}

GuestOrder::UnsampledWrite::~UnsampledWrite() {
  if (--order_.unsampled_write_count_ == 0) {
    order_.slot_.set_flags(slot_flags::kUnsampledWrites, false);
  }
}

GuestOrder::GuestOrder(GuestHost& host, const VolumeRecord& volume,
                       const AttachmentRecord& attachment)
    : host_(host),
      runtime_(host.get_runtime()),
      identity_{attachment.id, volume.id, attachment.id, volume.name},
      project_(volume.project),
      guest_id_(attachment.guest_id),
      max_connections_(attachment.max_connections),
      is_incoming_(has_incoming_attachment(volume, attachment.id)),
      is_migration_source_(!is_incoming_ && volume.incoming) {
  if (is_incoming_) {
    identity_.source_id = volume.attachment->id;
  }
  // Each connection repeats it, and reports the error.
  std::ignore = open_slot();
}

Result<void> GuestOrder::open_slot() {
  if (waiter_) {
    return {};
  }
  FIRN_RETURN_IF_ERROR(host_.open_table());
  GuestTable& table = host_.get_table();
  if (!is_incoming_ && !is_migration_source_) {
    end_replaced_slots();
  }
  table.collect_ended_slots();
  const std::optional<GuestSlot> existing = table.find_slot(identity_.attachment_id);
  const Result<GuestSlot> slot = existing ? *existing : table.add_slot(identity_, 0);
  FIRN_RETURN_IF_ERROR(slot);
  slot_ = *slot;
  // The destination may have asked an agent of an earlier release, whose slot has no name.
  if (is_migration_source_ && (!existing || slot_.get_identity().volume_name.empty())) {
    set_sealed(true);
  }
  slot_.set_identity(identity_);
  slot_.set_flags(slot_flags::kIncoming, is_incoming_);
  slot_.set_flags(slot_flags::kUnsampledWrites | slot_flags::kUnpublished, false);
  // A rebuild of the metadata can restore an attachment.
  slot_.change_state(SlotState::Ended, SlotState::Live);
  if (!guest_id_.empty()) {
    slot_.set_group(format_guest_group(project_, guest_id_));
  }
  table.announce_change({}, slot_.get_group());
  waiter_.emplace(host_, slot_, [this] {
    if (volume_ != nullptr && Peer{slot_}.has_unsaved_epoch()) {
      volume_->request_send();
    }
  });
  clients_.emplace(runtime_, table, slot_, std::bind_front(&GuestOrder::handle_leave, this));
  for (const SlotMember& member : slot_.list_members()) {
    if (member.has_left()) {
      start_departure(member);
    }
  }
  return {};
}

Result<void> GuestOrder::join_guest(const std::string& guest_id) {
  FIRN_RETURN_IF_ERROR(open_slot());
  const std::string group = format_guest_group(project_, guest_id);
  host_.get_table().join_group(slot_, group);
  if (slot_.get_group() != group) {
    return make_error(ErrorCode::Conflict,
                      "volume {} is already attached for another guest than '{}'; detach it to "
                      "change that",
                      identity_.volume_name, guest_id);
  }
  return {};
}

void GuestOrder::end_replaced_slots() const {
  for (const SlotSnapshot& other : host_.get_table().list_slots()) {
    if (other.volume_id == identity_.volume_id && other.attachment_id != identity_.attachment_id &&
        !other.slot.has_any_flag(slot_flags::kReadOnly | slot_flags::kIncoming)) {
      host_.get_table().end_slot(other.slot);
    }
  }
}

void GuestOrder::set_volume(Volume& volume) {
  publication_task_.cancel();
  volume_ = &volume;
  const bool was_incoming = std::exchange(is_incoming_, false);
  if (was_incoming) {
    // The source has saved everything.
    slot_.raise_value(SlotField::CompletedSaveCount, kSlotValueMax);
  }
  slot_.set_flags(slot_flags::kIncoming | slot_flags::kSourceSealed | slot_flags::kStopped |
                      slot_flags::kSealedForReboot | slot_flags::kPartialSeal,
                  false);
  if (was_incoming && waiter_) {
    for (const Peer& peer : waiter_->get_peers()) {
      if (peer.slot.has_any_flag(slot_flags::kIncoming)) {
        handover_peers_.push_back(peer.slot);
      }
    }
    host_.get_table().announce_change({}, slot_.get_group());
  }
  volume.set_early_flush_handler(std::bind_front(&GuestOrder::publish_flush, this));
  publication_task_.spawn(publish_durable_epochs());
}

void GuestOrder::release_volume(Volume& volume) {
  if (volume_ == &volume) {
    publish_durable_epoch();
    publication_task_.cancel();
    volume_ = nullptr;
  }
}

void GuestOrder::apply_incoming_record(const VolumeRecord& record, TimePoint read_time) const {
  if (waiter_) {
    host_.get_resolver().apply_record(slot_, record, read_time);
  }
}

FlushSample GuestOrder::take_sample() {
  FlushSample sample;
  if (waiter_) {
    for (const Peer& peer : waiter_->get_peers()) {
      const TimePoint now = runtime_.get_time();
      if (is_incoming_ || std::ranges::count(handover_peers_, peer.slot) > 0) {
        Peer migrating_peer = peer;
        migrating_peer.accepts_partial_seal = true;
        sample.add_peer(migrating_peer, now);
      } else {
        sample.add_peer(peer, now);
      }
    }
  }
  return sample;
}

Task<> GuestOrder::wait_until_writable(FlushSample sample) {
  if (!sample.is_saved()) {
    write_wait_start_time_ = runtime_.get_time();
    const absl::Cleanup end_wait = [this] { write_wait_start_time_.reset(); };
    co_await waiter_->wait_until_saved(std::move(sample));
  }
}

Duration GuestOrder::get_write_wait_time() const {
  return write_wait_start_time_ ? runtime_.get_time() - *write_wait_start_time_ : 0ns;
}

bool GuestOrder::publish_flush(uint64_t epoch) {
  // A flush that waits anyway must not count as lost with its attachment.
  if (forbids_early_flush()) {
    return false;
  }
  slot_.raise_value(SlotField::FlushedEpoch, epoch);
  flush_published_.notify_all();
  // Whoever sets a flag reads the epoch afterwards, so one of the two sees the other.
  return !forbids_early_flush();
}

bool GuestOrder::forbids_early_flush() {
  if (!waiter_) {
    return false;  // There is no client.
  }
  if (slot_.get_state() != SlotState::Live || is_sealed()) {
    return true;
  }
  constexpr uint64_t kFlags = slot_flags::kSealed | slot_flags::kSealedForReboot |
                              slot_flags::kUnsampledWrites | slot_flags::kUnpublished;
  for (const Peer& peer : waiter_->get_peers()) {
    if (peer.slot.has_any_flag(kFlags) && peer.slot.get_state() == SlotState::Live) {
      if (seal_resolution_task_.empty()) {
        seal_resolution_task_.spawn(resolve_sealed_peer(peer.slot));
      }
      return true;
    }
  }
  return false;
}

// The flags of an attachment that has ended stay if its agent is down.
Task<> GuestOrder::resolve_sealed_peer(GuestSlot slot) {
  co_await runtime_.sleep_for(kSealResolutionInterval);
  const SlotResolver resolver = host_.get_resolver();
  const FlushDependency dependency{slot};
  co_await resolver.resolve_dependency(dependency);
}

void GuestOrder::publish_durable_epoch() {
  const uint64_t epoch = volume_->get_durable_epoch();
  if (waiter_ && epoch > slot_.get_value(SlotField::DurableEpoch)) {
    slot_.raise_value(SlotField::DurableEpoch, epoch);
    waiter_->wake_peers();
  }
}

Task<> GuestOrder::publish_durable_epochs() {
  for (Result<void> advanced; advanced;) {
    publish_durable_epoch();
    const uint64_t epoch = volume_->get_durable_epoch();
    if (slot_.get_value(SlotField::FlushedEpoch) > epoch) {
      advanced = co_await volume_->wait_for_epoch(epoch + 1);
    } else {
      co_await flush_published_.wait();
    }
  }
}

Task<FlushState> GuestOrder::save_other_volumes(Duration timeout) {
  if (!open_slot()) {
    co_return FlushState::Unsaved;
  }
  co_return co_await waiter_->wait_for_outcome(take_sample(), timeout);
}

Task<Result<void>> GuestOrder::save_for_destination() {
  FIRN_CO_RETURN_IF_ERROR(open_slot());
  FlushSample sample = take_sample();
  // Two cancelled migrations within one host would otherwise wait for each other.
  for (FlushDependency& dependency : sample.dependencies) {
    if (dependency.slot.has_any_flag(slot_flags::kIncoming)) {
      dependency.save_count = 0;
    }
  }
  const FlushState state = co_await waiter_->wait_for_outcome(sample, kDestinationSaveTimeout);
  co_return state == FlushState::Saved ? Result<void>() : make_order_error(state, "migrate");
}

std::unexpected<Error> GuestOrder::make_order_error(FlushState state,
                                                    std::string_view action) const {
  if (state == FlushState::Lost) {
    return make_error(ErrorCode::Conflict,
                      "volume {} cannot {}: its guest has lost a flushed write of another volume; "
                      "stop the guest, detach all of its volumes, attach them again, and boot it",
                      identity_.volume_name, action);
  }
  return make_error(ErrorCode::Busy,
                    "volume {} cannot {} yet: its guest has flushed another volume, whose writes "
                    "are not known to be saved",
                    identity_.volume_name, action);
}

bool GuestOrder::has_running_guest() {
  return clients_ && clients_->count_absent_clients() > 0 &&
         std::ranges::any_of(waiter_->get_peers(), is_open_in_process);
}

// Until the resume, the guest of a running client can still be saved. The seal covers the volumes
// that it opens meanwhile, or that resume earlier. It would slow down those that keep running.
Task<bool> GuestOrder::prepare_reboot() {
  const auto is_running = [](const Peer& peer) {
    return is_open_in_process(peer) &&
           !peer.slot.has_any_flag(slot_flags::kStopped | slot_flags::kIncoming);
  };
  const TimePoint deadline = runtime_.get_time() + kPeerStopTimeout;
  while (has_running_guest() && std::ranges::any_of(waiter_->get_peers(), is_running)) {
    if (runtime_.get_time() >= deadline) {
      co_return false;
    }
    co_await runtime_.sleep_for(kPeerStopPollInterval);
  }
  slot_.set_flags(slot_flags::kSealedForReboot, clients_ && clients_->count_absent_clients() > 0);
  const FlushState state = co_await save_other_volumes(kRebootSaveTimeout);
  co_return state == FlushState::Saved;
}

bool GuestOrder::has_multi_volume_client() {
  return waiter_ && std::ranges::any_of(waiter_->get_peers(), [](const Peer& peer) {
           return is_open_in_process(peer) ||
                  (peer.process_id.empty() && peer.slot.get_state() == SlotState::Live);
         });
}

FlushState GuestOrder::get_closed_volume_flushes() {
  if (!waiter_) {
    return FlushState::Unsaved;
  }
  FlushState worst_state = FlushState::Saved;
  for (const auto& [process_id, departure] : departures_) {
    worst_state = std::max(worst_state, departure.sample.get_state());
  }
  for (const Peer& peer : waiter_->get_peers()) {
    FlushSample sample;
    sample.add_peer(peer, runtime_.get_time());
    const FlushState state = sample.get_state();
    const bool is_closed = peer.has_member_left() || peer.slot.get_state() == SlotState::Ended ||
                           (!peer.process_id.empty() && clients_->is_absent(peer.process_id));
    if (state == FlushState::Lost || is_closed) {
      worst_state = std::max(worst_state, state);
    }
  }
  return worst_state;
}

}  // namespace firn
