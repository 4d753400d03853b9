#include "controller/survivor_prover.h"

#include "client/history_confirmation.h"
#include "rpc/survivor_messages.h"

namespace firn {

SurvivorProver::SurvivorProver(ClusterContext& context, const DiskMonitor& monitor,
                               std::function<void()> report_proof)
    : context_(context), monitor_(monitor), report_proof_(std::move(report_proof)) {}

void SurvivorProver::request_proof(SurvivorProof& proof, const ReplicaTarget& target) {
  const std::optional<ProvenReplica> replica = find_proven_replica(proof, target.state.membership);
  if ((!replica || replica->disk_id != target.disk_id) && proof.request.empty() &&
      proof.retry_time <= context_.runtime.get_time()) {
    proof.replica.reset();
    proof.request.spawn(obtain_proof(proof, target));
  }
}

std::optional<ProvenReplica> SurvivorProver::find_proven_replica(
    const SurvivorProof& proof, const ColumnMembership& membership) const {
  const DiskStatus* status = proof.replica ? monitor_.find_status(proof.replica->disk_id) : nullptr;
  return status != nullptr && status->incarnation == proof.replica->incarnation &&
                 proof.version == membership.version
             ? proof.replica
             : std::nullopt;
}

Task<> SurvivorProver::obtain_proof(SurvivorProof& proof, ReplicaTarget target) {
  const Result<ProvenReplica> replica = co_await prove_replica(target);
  if (replica) {
    proof.replica = *replica;
    proof.version = target.state.membership.version;
    proof.retry_delay = {};
    report_proof_();
    co_return;
  }
  proof.retry_delay = context_.options.increase_retry_delay(proof.retry_delay);
  proof.retry_time = context_.runtime.get_time() + proof.retry_delay;
  spdlog::warn("volume {} column {} cannot be copied from disk {} alone, retrying in {:g} s: {}",
               format_id(target.column_id.volume_id), target.column_id.index,
               context_.describe_disk(target.disk_id), to_seconds(proof.retry_delay),
               replica.error().message);
}

// The history comes first, because a replica must not install the state of an older store.
Task<Result<ProvenReplica>> SurvivorProver::prove_replica(ReplicaTarget target) {
  FIRN_CO_RETURN_IF_ERROR(co_await join_next_check());
  const ProveReplicaRequest request{target};
  const Result<ReplicaReply> reply =
      co_await context_.call_disk(target.disk_id, request, context_.options.request_timeout);
  FIRN_CO_RETURN_IF_ERROR(reply);
  if (const std::optional<ColumnState>& state = reply->status.newer_state) {
    co_return make_error(ErrorCode::Fenced, "the disk has generation {} and version {}",
                         state->generation, state->membership.version);
  }
  co_return ProvenReplica{target.disk_id, reply->status.incarnation};
}

Task<Result<void>> SurvivorProver::join_next_check() {
  const uint64_t earlier_count = checks_.started_count;
  const Semaphore::Permit permit = co_await checks_.mutex.acquire();
  if (checks_.started_count == earlier_count) {
    ++checks_.started_count;
    checks_.last_result = make_error(ErrorCode::Unavailable, "the check of etcd was cancelled");
    Result<void> result = co_await check_history();
    checks_.last_result = std::move(result);
  }
  co_return checks_.last_result;
}

Task<Result<void>> SurvivorProver::check_history() {
  HistoryQuorum quorum = make_majority_quorum(context_.list_disks());
  quorum.required_count = (quorum.disks.size() + 1) / 2;
  const auto confirmed = co_await confirm_history(context_.runtime, context_.metadata,
                                                  make_history_query(context_.rpc), quorum);
  FIRN_CO_RETURN_IF_ERROR(confirmed);
  const Result<RestoreState> state = co_await get_restore_state(context_.metadata);
  FIRN_CO_RETURN_IF_ERROR(state);
  if (*state == RestoreState::Restored) {
    co_return make_error(ErrorCode::Unavailable, "etcd was rolled back, and is not rebuilt yet");
  }
  co_return Result<void>();
}

}  // namespace firn
