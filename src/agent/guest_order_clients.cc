// How a client process joins and leaves the records of an attachment.
#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include "agent/guest_order.h"
#include "runtime/concurrency.h"

namespace firn {
namespace {

// Shorter than the timeout of an NBD handshake.
constexpr Duration kAdmissionTimeout = 5s;
constexpr Duration kSealRetryInterval = 100ms;

bool needs_seal(const GuestSlot& slot) {
  return slot.get_state() == SlotState::Live && slot.has_any_flag(slot_flags::kIncoming) &&
         !slot.has_any_flag(slot_flags::kSourceSealed);
}

}  // namespace

Task<Result<void>> GuestOrder::wait_for_client_admission(std::string process_id) {
  const TimePoint deadline = runtime_.get_time() + kAdmissionTimeout;
  FIRN_CO_RETURN_IF_ERROR(open_slot());
  FIRN_CO_RETURN_IF_ERROR(clients_->check_free_connection(process_id, max_connections_));
  record_reattachment(process_id);
  host_.get_table().collect_ended_slots();
  if (process_id.ends_with(kMapperProcessSuffix)) {
    host_.get_table().join_group(slot_, "mapper/" + project_);
  }
  const auto has_process = [&](const GuestSlot& slot) {
    return std::ranges::any_of(slot.list_members(), [&](const SlotMember& member) {
      return member.process_id == process_id && (slot == slot_ || !member.has_left());
    });
  };
  if (!has_process(slot_)) {
    FlushSample sample;
    for (const Peer& peer : waiter_->get_peers()) {
      // The process's own record covers the other slots.
      if (!has_process(peer.slot)) {
        sample.add_peer(peer, runtime_.get_time());
      }
    }
    const FlushState state = co_await waiter_->wait_for_outcome(sample, kAdmissionTimeout);
    if (state != FlushState::Saved) {
      const std::unexpected<Error> error = make_order_error(state, "serve a new process");
      spdlog::warn("{}", error.error().message);
      co_return error;
    }
  }
  // The process joins before it looks for incoming slots, because it may be connecting to one.
  FIRN_CO_RETURN_IF_ERROR(add_client(process_id));
  ++admission_counts_[process_id];
  const absl::Cleanup end_admission = [&] { tasks_.spawn(remove_unconnected_client(process_id)); };
  const Result<void> sealed = co_await seal_sources(deadline);
  if (!sealed) {
    spdlog::warn("volume {}: {}", identity_.volume_name, sealed.error().message);
  }
  co_return sealed;
}

Result<void> GuestOrder::add_connection(const std::string& process_id) {
  FIRN_RETURN_IF_ERROR(open_slot());
  FIRN_RETURN_IF_ERROR(clients_->check_free_connection(process_id, max_connections_));
  FIRN_RETURN_IF_ERROR(add_client(process_id));
  clients_->add_connection(process_id);
  return {};
}

Result<void> GuestOrder::add_client(const std::string& process_id) {
  std::erase_if(departures_, [](const auto& entry) { return entry.second.removal.empty(); });
  // While the disks stall, probes would otherwise fill the slot.
  if (slot_.list_members().size() == std::tuple_size_v<decltype(SlotLayout::members)>) {
    for (const SlotMember& member : slot_.list_members()) {
      if (const auto departure = departures_.find(member.process_id);
          departure != departures_.end() && departure->second.sample.is_saved() &&
          runtime_.has_process_ended(member.process_id)) {
        host_.get_table().remove_member(slot_, member);
        departures_.erase(departure);
      }
    }
  }
  FIRN_RETURN_IF_ERROR(clients_->add_client(process_id));
  departures_.erase(process_id);
  return {};
}

// A front end that accepts the connection adds it before this task resumes.
Task<> GuestOrder::remove_unconnected_client(std::string process_id) {
  co_await runtime_.yield();
  if (--admission_counts_.at(process_id) == 0) {
    admission_counts_.erase(process_id);
    clients_->remove_unconnected_client(process_id);
  }
}

void GuestOrder::record_reattachment(const std::string& process_id) const {
  if (is_incoming_) {
    return;
  }
  for (const SlotSnapshot& other : host_.get_table().list_slots()) {
    if (const SlotMember* const member = other.find_member(process_id);
        member != nullptr && other.has_ended && other.slot != slot_ &&
        other.volume_id == identity_.volume_id) {
      other.slot.record_reattachment(*member);
      host_.get_table().announce_change(process_id);
    }
  }
}

Task<Result<void>> GuestOrder::seal_sources(TimePoint deadline) {
  std::vector<GuestSlot> slots;
  for (const Peer& peer : waiter_->get_peers()) {
    if (!peer.has_member_left() && !peer.has_own_member_left &&
        peer.slot.get_state() == SlotState::Live) {
      slots.insert(slots.end(), {slot_, peer.slot});
    }
  }
  const SlotResolver resolver = host_.get_resolver();
  for (const GuestSlot& slot : slots) {
    for (Result<void> sealed; needs_seal(slot);) {
      const Duration timeout = deadline - runtime_.get_time();
      sealed = co_await run_with_timeout(runtime_, timeout, resolver.seal_source(slot));
      if (sealed) {
        break;
      }
      if (runtime_.get_time() + kSealRetryInterval >= deadline) {
        co_return make_error(ErrorCode::Unavailable,
                             "the client's guest has several volumes, and the source of migrating "
                             "volume {} has not saved its flushes: {}",
                             slot.get_identity().volume_name, sealed.error().message);
      }
      co_await runtime_.sleep_for(kSealRetryInterval);
    }
  }
  co_return Result<void>();
}

void GuestOrder::handle_leave(SlotMember member, bool has_connected) {
  if (has_connected) {
    member.final_epoch = slot_.get_value(SlotField::FlushedEpoch);
    // Its guest may have switched over, after early flushes on the source.
    if (slot_.has_any_flag(slot_flags::kIncoming) &&
        !slot_.is_source_guest_sealed(runtime_.get_time())) {
      member.final_save_count = slot_.increment_value(SlotField::RequestedSaveCount);
    }
  } else if (!member.has_left()) {
    host_.get_table().remove_member(slot_, member);
    return;
  }
  // Changing a member cannot fail.
  std::ignore = slot_.store_member(member);
  host_.get_table().announce_change(member.process_id);
  start_departure(member);
}

void GuestOrder::start_departure(const SlotMember& member) {
  Departure& departure = departures_[member.process_id];
  for (const Peer& peer : waiter_->get_peers()) {
    if (peer.process_id == member.process_id) {
      departure.sample.add_peer(peer, runtime_.get_time());
    }
  }
  FlushSample sample = departure.sample;
  sample.add_peer({slot_, member.process_id, member.final_epoch, member.final_save_count},
                  runtime_.get_time());
  departure.removal.spawn(remove_member_when_saved(member, std::move(sample)));
}

// Until then, the process's other volumes wait for this one, and a new process waits for them.
Task<> GuestOrder::remove_member_when_saved(SlotMember member, FlushSample sample) {
  co_await waiter_->wait_until_saved(std::move(sample));
  host_.get_table().remove_member(slot_, member);
}

}  // namespace firn
