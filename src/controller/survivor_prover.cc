#include "controller/survivor_prover.h"

#include <absl/strings/str_join.h>

#include "client/history_confirmation.h"
#include "rpc/survivor_messages.h"

namespace firn {
namespace {

template <typename Reply>
Result<void> check_state_accepted(const Result<Reply>& reply) {
  FIRN_RETURN_IF_ERROR(reply);
  if (const std::optional<ColumnState>& state = reply->status.newer_state) {
    return make_error(ErrorCode::Fenced, "the disk has generation {} and version {}",
                      state->generation, state->membership.version);
  }
  return {};
}

}  // namespace

SurvivorProver::SurvivorProver(ClusterContext& context, const DiskMonitor& monitor,
                               std::function<void()> report_proof)
    : context_(context), monitor_(monitor), report_proof_(std::move(report_proof)) {}

void SurvivorProver::request_proof(SurvivorProof& proof, const ReplicaTarget& target) {
  const std::optional<ProvenReplica> replica = find_proven_replica(proof, target.state.membership);
  if (replica && replica->disk_id == target.disk_id) {
    return;
  }
  if (proof.replica) {
    proof.reset();  // Also ends the search for its witness.
  }
  if (proof.request.empty() && proof.retry_time <= context_.runtime.get_time()) {
    proof.request.spawn(obtain_proof(proof, target));
  }
}

void SurvivorProver::request_witness(SurvivorProof& proof, const ReplicaTarget& target) {
  if (find_proven_replica(proof, target.state.membership) && !proof.witness_id &&
      proof.request.empty() && proof.retry_time <= context_.runtime.get_time()) {
    proof.request.spawn(obtain_witness(proof, target));
  }
}

std::optional<DiskId> SurvivorProver::find_witness(const SurvivorProof& proof,
                                                   const ColumnMembership& membership) const {
  return find_proven_replica(proof, membership) ? proof.witness_id : std::nullopt;
}

void SurvivorProver::delay_retry(SurvivorProof& proof) const {
  proof.retry_delay = context_.options.increase_retry_delay(proof.retry_delay);
  proof.retry_time = context_.runtime.get_time() + proof.retry_delay;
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
  delay_retry(proof);
  proof.last_error = replica.error().message;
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
  FIRN_CO_RETURN_IF_ERROR(check_state_accepted(reply));
  co_return ProvenReplica{target.disk_id, reply->status.incarnation};
}

// Asks all other active members at once, because a silent server takes a timeout.
Task<> SurvivorProver::obtain_witness(SurvivorProof& proof, ReplicaTarget target) {
  const uint64_t incarnation = proof.replica->incarnation;
  std::optional<DiskId> witness_id;
  std::vector<std::string> causes;
  Condition answered;
  const auto ask_member = [&](DiskId disk_id) -> Task<> {
    const Result<void> compared = co_await compare_with_witness(target, incarnation, disk_id);
    if (compared) {
      witness_id = disk_id;
    } else {
      causes.push_back(
          fmt::format("disk {}: {}", context_.describe_disk(disk_id), compared.error().message));
    }
    answered.notify_all();
  };
  TaskScope requests;
  size_t request_count = 0;
  for (const ColumnMember& member : target.state.membership.members) {
    if (member.state == MemberState::Active && member.disk_id != target.disk_id) {
      ++request_count;
      requests.spawn(ask_member(member.disk_id));
    }
  }
  while (!witness_id && causes.size() < request_count) {
    co_await answered.wait();
  }
  requests.cancel();
  if (witness_id) {
    spdlog::info("volume {} column {} version {}: disk {} has all that disk {} has stored",
                 format_id(target.column_id.volume_id), target.column_id.index, proof.version,
                 context_.describe_disk(target.disk_id), context_.describe_disk(*witness_id));
    proof.witness_id = witness_id;
    proof.retry_delay = {};
    report_proof_();
    co_return;
  }
  delay_retry(proof);
  proof.last_error = fmt::format("no witness confirms it ({})", absl::StrJoin(causes, "; "));
  spdlog::warn("volume {} column {} has no witness for the copy of disk {}, retrying in {:g} s: {}",
               format_id(target.column_id.volume_id), target.column_id.index,
               context_.describe_disk(target.disk_id), to_seconds(proof.retry_delay),
               absl::StrJoin(causes, "; "));
}

Task<Result<void>> SurvivorProver::compare_with_witness(ReplicaTarget target, uint64_t incarnation,
                                                        DiskId witness_id) {
  std::vector<DiskRecord> disks;
  for (const DiskId disk_id : {target.disk_id, witness_id}) {
    const DiskRecord* disk = context_.find_disk(disk_id);
    if (disk == nullptr || disk->state == DiskState::Lost) {
      co_return make_error(ErrorCode::Unavailable, "disk {} is lost or not registered",
                           format_id(disk_id));
    }
    disks.push_back(*disk);
  }
  // As in a recovery from these two members: an old image would agree with an old store.
  const HistoryQuery query = make_history_query(context_.rpc);
  FIRN_CO_RETURN_IF_ERROR(
      co_await check_store_current(context_.runtime, context_.metadata, query, disks));
  const Duration timeout = context_.options.request_timeout;
  const ListWitnessRequest list_request{{witness_id, target.column_id, target.state}};
  const auto listed = co_await context_.call_disk(witness_id, list_request, timeout);
  FIRN_CO_RETURN_IF_ERROR(check_state_accepted(listed));
  const CompareWitnessRequest compare_request{target, listed->listing};
  const auto compared = co_await context_.call_disk(target.disk_id, compare_request, timeout);
  FIRN_CO_RETURN_IF_ERROR(check_state_accepted(compared));
  if (compared->status.incarnation != incarnation) {
    co_return make_error(ErrorCode::Conflict, "the survivor has restarted");
  }
  co_return Result<void>();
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
  return check_store_current_for_survivor(context_.runtime, context_.metadata,
                                          make_history_query(context_.rpc), context_.list_disks());
}

}  // namespace firn
