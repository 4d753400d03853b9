#include "agent/flush_waiter.h"

#include <absl/cleanup/cleanup.h>

namespace firn {
namespace {

constexpr Duration kPollInterval = 20ms;
constexpr Duration kLossPollInterval = 200ms;
// After this time, and then at this interval, a waiter suspects that the other agent is down.
constexpr Duration kResolutionInterval = 1s;

}  // namespace

FlushWaiter::FlushWaiter(GuestHost& host, GuestSlot slot, std::function<void()> handle_signal)
    : host_(host), slot_(slot), handle_signal_(std::move(handle_signal)) {
  slot_.set_flags(slot_flags::kWaiting, false);
}

const std::vector<Peer>& FlushWaiter::get_peers() {
  if (const uint64_t version = slot_.get_value(SlotField::PeersVersion);
      version != peers_version_) {
    peers_version_ = version;
    peers_ = host_.get_table().list_peers(slot_);
    // A guest with one volume needs no descriptor for the event.
    if (!peers_.empty() && signal_task_.empty()) {
      const std::string path = host_.get_table().get_event_path(slot_.get_attachment_id());
      if (auto event = host_.get_runtime().get_host_ipc().create_event(path)) {
        signal_task_.spawn(receive_signals(std::move(*event)));
      }
    }
  }
  return peers_;
}

Task<> FlushWaiter::receive_signals(std::unique_ptr<HostEvent> event) {
  while (true) {
    co_await event->wait();
    progress_.notify_all();
    handle_signal_();
  }
}

void FlushWaiter::signal_slot(const GuestSlot& slot) {
  host_.get_runtime().get_host_ipc().signal_event(
      host_.get_table().get_event_path(slot.get_attachment_id()));
}

void FlushWaiter::wake_peers() {
  progress_.notify_all();
  GuestSlot previous_slot;  // The entries of one slot are adjacent.
  for (const Peer& peer : get_peers()) {
    if (std::exchange(previous_slot, peer.slot) != peer.slot &&
        peer.slot.has_any_flag(slot_flags::kWaiting)) {
      signal_slot(peer.slot);
    }
  }
}

Task<> FlushWaiter::wait_until_saved(FlushSample sample) {
  co_await wait_while_unsaved(sample, TimePoint::max(), FlushState::Lost);
}

Task<FlushState> FlushWaiter::wait_for_outcome(FlushSample sample, Duration timeout) {
  const TimePoint deadline = host_.get_runtime().get_time() + timeout;
  co_await wait_while_unsaved(sample, deadline, FlushState::Unsaved);
  if (sample.get_state() == FlushState::Lost) {
    TaskScope resolution;
    Condition resolved;
    const auto resolve_once = [&]() -> Task<> {
      co_await resolve_sample(sample);
      resolved.notify_all();
    };
    resolution.spawn(resolve_once());
    if (!resolution.empty()) {
      co_await host_.get_runtime().wait_until(resolved, deadline);
    }
    resolution.cancel();
  }
  co_return sample.get_state();
}

Task<> FlushWaiter::wait_while_unsaved(const FlushSample& sample, TimePoint deadline,
                                       FlushState state_max) {
  if (sample.is_saved()) {
    co_return;
  }
  Runtime& runtime = host_.get_runtime();
  ++waiter_count_;
  slot_.set_flags(slot_flags::kWaiting, true);
  const absl::Cleanup end_wait = [this] {
    slot_.set_flags(slot_flags::kWaiting, --waiter_count_ > 0);
  };
  for (const FlushDependency& dependency : sample.dependencies) {
    if (dependency.slot != slot_ && dependency.get_state() == FlushState::Unsaved) {
      signal_slot(dependency.slot);
    }
  }
  TaskScope resolution;
  resolution.spawn(resolve_periodically(sample));
  for (FlushState state = sample.get_state();
       state != FlushState::Saved && state <= state_max && runtime.get_time() < deadline;
       state = sample.get_state()) {
    const Duration interval = state == FlushState::Lost ? kLossPollInterval : kPollInterval;
    co_await runtime.wait_until(progress_, std::min(deadline, runtime.get_time() + interval));
  }
}

Task<> FlushWaiter::resolve_periodically(const FlushSample& sample) {
  // No other task completes a save.
  if (std::ranges::any_of(sample.dependencies, &FlushDependency::needs_save)) {
    co_await resolve_sample(sample);
  }
  while (true) {
    co_await host_.get_runtime().sleep_for(kResolutionInterval);
    co_await resolve_sample(sample);
  }
}

Task<> FlushWaiter::resolve_sample(const FlushSample& sample) {
  const SlotResolver resolver = host_.get_resolver();
  for (const FlushDependency& dependency : sample.dependencies) {
    if (dependency.get_state() != FlushState::Saved) {
      // After a failure the dependency stays unsaved, and the next call repeats this.
      co_await resolver.resolve_dependency(dependency);
    }
  }
  progress_.notify_all();
}

}  // namespace firn
