#include "cli/daemon/rpc_version_tracker.h"

#include <spdlog/spdlog.h>
#include <algorithm>

#include "base/units.h"
#include "cli/operations/daemon_list.h"
#include "cli/operations/rpc_upgrade.h"
#include "metadata/rebuild_state.h"
#include "metadata/record_store.h"
#include "rpc/version_message.h"
#include "runtime/concurrency.h"

namespace firn {
namespace {

// Limits how long an unavailable metadata store delays the start and the stop of a daemon.
constexpr Duration kMetadataTimeout = 1s;
constexpr Duration kPolicyPollInterval = 5ms;
constexpr Duration kErrorRetryInterval = 1s;
constexpr Duration kUpdateInterval = 30s;
constexpr Duration kProbeTimeout = 5s;
constexpr size_t kProbeConcurrency = 64;

}  // namespace

RpcVersionTracker::RpcVersionTracker(Clock& clock, MetadataStore& metadata,
                                     RpcVersionPolicy& policy, const DaemonName& daemon,
                                     Options options)
    : clock_(clock),
      metadata_(metadata),
      policy_(policy),
      options_(std::move(options)),
      daemon_key_(get_upgraded_daemon_key(daemon.role, daemon.name)),
      is_controller_(daemon.role == "controller") {
  const std::string saved = read_file(options_.state_path).value_or("");
  if (saved == std::to_string(kRpcProtocolVersion)) {
    saved_version_min_ = kRpcProtocolVersion;
    policy_.raise_version_min(kRpcProtocolVersion);
  } else if (saved == "1") {
    saved_version_min_ = 1;
    awaits_rebuild_ = true;
  }
  tasks_.spawn(track_version());
}

void RpcVersionTracker::report_started() {
  is_started_ = true;
  if (policy_.get_version_min() != kRpcProtocolVersion) {
    tasks_.cancel();
    tasks_.spawn(track_version());
  }
}

Task<> RpcVersionTracker::report_stopped() {
  tasks_.cancel();
  std::ignore = co_await run_with_timeout(clock_, kMetadataTimeout, remove_daemon_key());
}

// The last daemon to start finishes the upgrade. Controllers also notice that the last old one has
// been unregistered.
Task<> RpcVersionTracker::track_version() {
  bool checks_daemons = true;
  while (true) {
    const Result<void> updated = co_await update_policy(checks_daemons);
    if (!updated) {
      co_await clock_.sleep_for(kErrorRetryInterval);
      continue;
    }
    checks_daemons = is_controller_;
    if (policy_.get_version_min() == kRpcProtocolVersion) {
      co_await clock_.sleep_for(kUpdateInterval);
      continue;
    }
    const Result<void> raised =
        co_await run_with_timeout(clock_, kUpdateInterval, wait_for_raised_version());
    if (!raised) {
      co_await clock_.sleep_for(kErrorRetryInterval);
    }
  }
}

Task<Result<void>> RpcVersionTracker::update_policy(bool checks_daemons) {
  Result<uint16_t> version_min = co_await get_rpc_version_min(metadata_);
  if (version_min && *version_min == 1) {
    const Result<void> advanced = co_await advance_upgrade(checks_daemons);
    FIRN_CO_RETURN_IF_ERROR(advanced);
    // Read after the registrations, which the first daemon of a new cluster writes after the key.
    version_min = co_await get_rpc_version_min(metadata_);
  }
  FIRN_CO_RETURN_IF_ERROR(version_min);
  if (*version_min == 1 && policy_.get_version_min() == 0) {
    spdlog::info("accepting RPC protocol version 1 until every registered daemon is upgraded");
  } else if (*version_min != 1 && policy_.get_version_min() == 1) {
    spdlog::info("every daemon is upgraded; refusing RPC protocol version 1 from now on");
  }
  policy_.raise_version_min(*version_min);
  save_version_min();
  if (*version_min == 1) {
    co_return Result<void>{};
  }
  co_return co_await remove_daemon_key();
}

Task<Result<void>> RpcVersionTracker::advance_upgrade(bool checks_daemons) {
  // True if the store has lost the key, for example through a restore.
  bool is_finished = policy_.get_version_min() == kRpcProtocolVersion;
  const std::string version = std::to_string(kRpcProtocolVersion);
  if (!is_finished && is_started_) {
    const Result<KeyValue> own_key = co_await metadata_.get(daemon_key_);
    FIRN_CO_RETURN_IF_ERROR(own_key);
    awaits_rebuild_ |= has_written_daemon_key_ && !own_key->value;
    may_have_daemon_key_ = true;
    const Result<void> written = co_await set_key(daemon_key_, version);
    FIRN_CO_RETURN_IF_ERROR(written);
    has_written_daemon_key_ = true;
  }
  if (!is_finished && checks_daemons) {
    const Result<bool> are_upgraded = co_await are_all_daemons_upgraded();
    FIRN_CO_RETURN_IF_ERROR(are_upgraded);
    is_finished = *are_upgraded;
  }
  if (!is_finished) {
    co_return Result<void>{};
  }
  co_return co_await set_key(kRpcVersionMinKey, version);
}

Task<Result<bool>> RpcVersionTracker::are_all_daemons_upgraded() {
  const Result<KeyValue> rebuild_state = co_await metadata_.get(kRebuildStateKey);
  FIRN_CO_RETURN_IF_ERROR(rebuild_state);
  const auto remaining_names = co_await list_daemons_to_upgrade(metadata_);
  FIRN_CO_RETURN_IF_ERROR(remaining_names);
  if (!remaining_names->empty() || rebuild_state->value == kRebuildIncomplete ||
      (awaits_rebuild_ && !rebuild_state->value)) {
    co_return false;
  }
  const auto daemons = co_await list_daemons(metadata_);
  FIRN_CO_RETURN_IF_ERROR(daemons);
  const auto volumes = co_await list_readable_records<VolumeRecord>(metadata_);
  FIRN_CO_RETURN_IF_ERROR(volumes);
  // After a rebuild, only their attachments name the agents that have not started yet.
  const auto has_unregistered_agent = [&](const VolumeRecord& volume) {
    return volume.is_attached() &&
           std::ranges::none_of(*daemons, [&](const RegisteredDaemon& daemon) {
             return daemon.role == "agent" && daemon.name == volume.attachment->agent_name;
           });
  };
  if (std::ranges::any_of(volumes->records, has_unregistered_agent)) {
    co_return false;
  }
  // The key of a daemon that has crashed remains, although its successor may run version 1.
  const auto probe_daemon = [&](size_t index) -> Task<Result<void>> {
    const GetVersionRequest request;
    const auto reply = co_await run_with_timeout(
        clock_, kProbeTimeout, options_.probe_client->call((*daemons)[index].address, request));
    co_return reply ? Result<void>() : forward_error(reply);
  };
  const size_t probe_count = options_.probe_client != nullptr ? daemons->size() : 0;
  const Result<void> probed =
      co_await run_in_parallel(probe_count, kProbeConcurrency, probe_daemon);
  co_return probed.has_value();
}

void RpcVersionTracker::save_version_min() {
  const uint16_t version_min = policy_.get_version_min();
  if (options_.state_path.empty() ||
      std::exchange(saved_version_min_, version_min) == version_min) {
    return;
  }
  if (const Result<void> written = write_file(options_.state_path, std::to_string(version_min));
      !written) {
    spdlog::warn("cannot save the minimum RPC protocol version: {}", written.error().message);
  }
}

Task<Result<void>> RpcVersionTracker::wait_for_raised_version() {
  Result<KeyValueList> keys = co_await metadata_.list(kRpcVersionMinKey);
  while (keys && keys->entries.empty()) {
    keys = co_await metadata_.wait_for_changes(kRpcVersionMinKey, keys->revision);
  }
  FIRN_CO_RETURN_IF_ERROR(keys);
  co_return Result<void>{};
}

Task<Result<void>> RpcVersionTracker::set_key(std::string key, std::optional<std::string> value) {
  while (true) {
    const Result<KeyValue> entry = co_await metadata_.get(key);
    FIRN_CO_RETURN_IF_ERROR(entry);
    if (entry->value.has_value() == value.has_value()) {
      co_return Result<void>{};
    }
    const Result<Revision> written =
        co_await metadata_.compare_and_swap(key, entry->revision, value);
    if (!has_error_code(written, ErrorCode::Conflict)) {
      FIRN_CO_RETURN_IF_ERROR(written);
      co_return Result<void>{};
    }
  }
}

Task<Result<void>> RpcVersionTracker::remove_daemon_key() {
  if (may_have_daemon_key_) {
    const std::optional<std::string> no_value;
    const Result<void> removed = co_await set_key(daemon_key_, no_value);
    FIRN_CO_RETURN_IF_ERROR(removed);
    may_have_daemon_key_ = false;
  }
  co_return Result<void>{};
}

Task<> wait_for_version_policy(Clock& clock, const RpcVersionPolicy& policy) {
  const TimePoint deadline = clock.get_time() + kMetadataTimeout;
  while (policy.get_version_min() == 0 && clock.get_time() < deadline) {
    co_await clock.sleep_for(kPolicyPollInterval);
  }
}

}  // namespace firn
