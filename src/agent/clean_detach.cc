#include "agent/clean_detach.h"

#include "agent/owner_client.h"
#include "agent/owner_drain.h"
#include "agent/ownership.h"
#include "rpc/transient_error.h"
#include "runtime/concurrency.h"

namespace firn {
namespace {

constexpr Duration kAnswerTimeout = 1s;
// For an owner whose connection fails. systemd restarts a crashed agent after 1 s.
constexpr Duration kRestartTimeout = 2s;
// For an owner that has answered, and saves nothing.
constexpr Duration kProgressTimeout = 10s;
constexpr Duration kPollInterval = 10ms;

enum class OwnerState : uint8_t { Saved, Stalled, Unreachable };

Task<OwnerState> wait_until_saved(Clock& clock, OwnerClient& owner, PauseVolumeRequest request,
                                  Duration restart_timeout) {
  std::optional<uint64_t> durable_sequence;
  for (TimePoint deadline = clock.get_time() + restart_timeout;;) {
    const auto reply = co_await run_with_timeout(clock, kAnswerTimeout, owner.call(request));
    if (reply && reply->fields.is_saved) {
      co_return OwnerState::Saved;
    }
    if (reply && reply->fields.durable_sequence > durable_sequence) {
      durable_sequence = reply->fields.durable_sequence;
      deadline = clock.get_time() + kProgressTimeout;
    }
    const bool is_silent = !durable_sequence && has_error_code(reply, ErrorCode::Timeout);
    if (clock.get_time() >= deadline || is_silent || (!reply && !is_transient(reply.error()))) {
      co_return reply ? OwnerState::Stalled : OwnerState::Unreachable;
    }
    co_await clock.sleep_for(kPollInterval);
  }
}

}  // namespace

Task<Result<void>> request_clean_detach(Clock& clock, MetadataStore& metadata, RpcClient& rpc,
                                        DiskClient& disks, VolumeRecord record) {
  // Otherwise the detach would pass the volume to the incoming attachment.
  if (record.incoming) {
    const Result<void> cancelled =
        co_await cancel_incoming(metadata, record.name, record.incoming->id);
    FIRN_CO_RETURN_IF_ERROR(cancelled);
  }
  // A slow metadata store must not use up the owner's time.
  OwnerClient owner(metadata, rpc, record);
  const Result<void> found = co_await owner.find_address();
  if (!found && found.error().code != ErrorCode::NotFound) {
    co_return found;
  }
  bool needs_drain = !record.attachment->stopped_epoch;
  if (found) {
    const PauseVolumeRequest pause_request{record.name, record.attachment->id};
    // An owner that has stopped has saved everything.
    const Duration restart_timeout = record.attachment->stopped_epoch ? 0s : kRestartTimeout;
    const OwnerState state =
        co_await wait_until_saved(clock, owner, pause_request, restart_timeout);
    if (state != OwnerState::Unreachable) {
      const DetachVolumeRequest request{record.name, true, record.attachment->id};
      const auto detached = co_await run_with_timeout(clock, kAnswerTimeout, owner.call(request));
      // Without the detach, the owner acknowledges writes again when its pause ends.
      needs_drain = !detached && state == OwnerState::Saved;
    }
  }
  if (needs_drain) {
    co_await drain_owner_through_disks(clock, disks, record, kProgressTimeout);
  }
  co_return Result<void>{};
}

}  // namespace firn
