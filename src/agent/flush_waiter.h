// Waits until other slots have saved a sample, and wakes the slots that wait for this one.
#pragma once

#include <functional>

#include "agent/guest_host.h"
#include "runtime/host_ipc.h"

namespace firn {

// One per attachment. Signals only shorten a wait: each waiter also polls.
class FlushWaiter {
 public:
  // `handle_signal` runs when a peer may be waiting for the flushes of `slot`.
  FlushWaiter(GuestHost& host, GuestSlot slot, std::function<void()> handle_signal);

  // Valid until the caller's next suspension.
  const std::vector<Peer>& get_peers();
  // Call it after raising the slot's durable epoch.
  void wake_peers();
  // Returns only when `sample` is saved.
  Task<> wait_until_saved(FlushSample sample);
  // Also returns after `timeout`, or at a loss that the metadata store does not refute.
  Task<FlushState> wait_for_outcome(FlushSample sample, Duration timeout);

 private:
  Task<> receive_signals(std::unique_ptr<HostEvent> event);
  Task<> wait_while_unsaved(const FlushSample& sample, TimePoint deadline, FlushState state_max);
  Task<> resolve_periodically(const FlushSample& sample);
  Task<> resolve_sample(const FlushSample& sample);
  void signal_slot(const GuestSlot& slot);

  GuestHost& host_;
  GuestSlot slot_;
  std::function<void()> handle_signal_;
  std::vector<Peer> peers_;
  std::optional<uint64_t> peers_version_;
  size_t waiter_count_ = 0;
  Condition progress_;
  TaskScope signal_task_;
};

}  // namespace firn
