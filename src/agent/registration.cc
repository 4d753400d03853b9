#include "agent/registration.h"

#include <spdlog/spdlog.h>

#include "agent/agent_probe.h"
#include "runtime/concurrency.h"

namespace firn {
namespace {

constexpr Duration kRetryInterval = 500ms;

std::string get_first_address(const AgentRecord& record) {
  return record.shard_addresses.empty() ? "" : record.shard_addresses.front();
}

// An agent locks its buffer directory, so two such processes cannot run at the same time.
bool is_same_agent(const AgentRecord& first, const AgentRecord& second) {
  return first.boot_id == second.boot_id && first.buffer_directory == second.buffer_directory &&
         get_first_address(first) == get_first_address(second);
}

std::unexpected<Error> make_name_conflict(const AgentRecord& record) {
  return make_error(ErrorCode::Conflict,
                    "another running agent has the name '{}' (address {}); give this agent a "
                    "unique name with agent.name or --name, or stop the other one",
                    record.name, get_first_address(record));
}

}  // namespace

Registration::Registration(Runtime& runtime, MetadataStore& metadata, RpcClient& rpc,
                           const AgentOptions& options)
    : runtime_(runtime),
      metadata_(metadata),
      rpc_(rpc),
      own_record_{.name = options.name,
                  .shard_addresses = options.shard_addresses,
                  .boot_id = runtime.get_boot_id(),
                  .buffer_directory = options.buffer_directory,
                  .supports_widening = true},
      answers_challenges_(options.shard_index == 0) {}

Task<Result<void>> Registration::register_agent() {
  while (true) {
    const Result<void> result = co_await attempt_registration();
    if (result && answers_challenges_) {
      tasks_.spawn(answer_challenges());
    }
    if (result || result.error().code == ErrorCode::Conflict) {
      co_return result;
    }
    spdlog::warn("cannot register agent {}: {}", own_record_.name, result.error().message);
    co_await runtime_.sleep_for(kRetryInterval);
  }
}

Task<Result<void>> Registration::attempt_registration() {
  const RecordMutation<AgentRecord> register_or_challenge =
      [this](std::optional<AgentRecord>& record) {
        if (!record || is_same_agent(*record, own_record_)) {
          record = record.value_or(own_record_);
          record->shard_addresses = own_record_.shard_addresses;
          record->supports_widening = own_record_.supports_widening;
        } else {
          ++record->challenge_count;
        }
        return Result<void>{};
      };
  const auto record = co_await update_record(metadata_, own_record_.name, register_or_challenge);
  FIRN_CO_RETURN_IF_ERROR(record);
  if (is_same_agent(**record, own_record_)) {
    co_return Result<void>{};
  }
  const TimePoint deadline = runtime_.get_time() + kChallengeTimeout;
  // The registered agent may not see the challenge in time, if its etcd member has failed.
  if (const std::string address = get_first_address(**record);
      !address.empty() && std::ranges::count(own_record_.shard_addresses, address) == 0) {
    const Result<void> probed = co_await run_with_timeout(
        runtime_, kChallengeTimeout, probe_agent(rpc_, address, own_record_.name));
    if (probed) {
      co_return make_name_conflict(**record);
    }
  }
  co_await runtime_.sleep_until(deadline);
  co_return co_await replace_unanswered_record(**record);
}

Task<Result<void>> Registration::replace_unanswered_record(AgentRecord challenged) {
  const RecordMutation<AgentRecord> replace =
      [&](std::optional<AgentRecord>& record) -> Result<void> {
    if (record && is_same_agent(*record, own_record_)) {
      return {};
    }
    // A store that was rolled back may show an earlier boot, so only an answer proves a conflict.
    if (record && !is_same_agent(*record, challenged)) {
      return make_error(ErrorCode::Unavailable, "its record has changed during the challenge");
    }
    if (record && record->answer_count >= challenged.challenge_count) {
      return make_name_conflict(*record);
    }
    record = own_record_;
    return {};
  };
  const auto record = co_await update_record(metadata_, own_record_.name, replace);
  FIRN_CO_RETURN_IF_ERROR(record);
  co_return Result<void>{};
}

Task<> Registration::answer_challenges() {
  bool was_interrupted = false;
  const RecordMutation<AgentRecord> answer = [&](std::optional<AgentRecord>& record) {
    // The store is empty, or older than this process, which listens on the recorded address.
    if (!record || (was_interrupted && !is_same_agent(*record, own_record_) &&
                    get_first_address(*record) == get_first_address(own_record_))) {
      record = own_record_;
    } else if (is_same_agent(*record, own_record_)) {
      record->shard_addresses = own_record_.shard_addresses;
      record->answer_count = record->challenge_count;
    } else {
      spdlog::error(
          "the agent at {} took the name '{}' while this one was unreachable; give that agent a "
          "unique name, then restart this one",
          get_first_address(*record), record->name);
    }
    return Result<void>{};
  };
  const std::string key = get_record_key<AgentRecord>(own_record_.name);
  while (true) {
    Result<KeyValueList> changes = co_await metadata_.list(key);
    const auto answered = co_await update_record(metadata_, own_record_.name, answer);
    if (answered && changes) {
      changes = co_await metadata_.wait_for_changes(key, changes->revision);
    }
    was_interrupted = !answered || !changes;
    if (was_interrupted) {
      co_await runtime_.sleep_for(kRetryInterval);
    }
  }
}

}  // namespace firn
