// Obtains the evidence for a copy from a column's survivor.
//
// The proof shows that the survivor is no old image, which permits a protective copy. After an
// undetected rollback of etcd it may still be a member that was marked absent, so the promotion of
// the copy needs a witness too. spec/survivor.pml and spec/witness.pml are the models.
#pragma once

#include <functional>
#include <optional>

#include "controller/cluster_context.h"
#include "controller/disk_monitor.h"

namespace firn {

// The evidence for one column. It holds for one membership version and one incarnation of the disk.
struct SurvivorProof {
  void reset() {
    request.cancel();
    replica.reset();
    witness_id.reset();
    retry_time = {};
    retry_delay = {};
  }

  std::optional<ProvenReplica> replica;
  std::optional<DiskId> witness_id;  // See WitnessListing.
  uint32_t version = 0;
  TimePoint retry_time;
  Duration retry_delay{};
  std::string last_error;  // Of the failure that has set `retry_delay`.
  TaskScope request;       // At most one.
};

class SurvivorProver {
 public:
  // `report_proof` is called after each new proof or witness.
  SurvivorProver(ClusterContext& context, const DiskMonitor& monitor,
                 std::function<void()> report_proof);

  // Fills `proof` in the background, unless it is valid for `target` or its retry is not due.
  // Half of the servers must confirm the history of the metadata store.
  void request_proof(SurvivorProof& proof, const ReplicaTarget& target);
  std::optional<ProvenReplica> find_proven_replica(const SurvivorProof& proof,
                                                   const ColumnMembership& membership) const;
  // Likewise adds a witness to a valid `proof`: another active member whose server shows that the
  // survivor has all that the member has stored. Only a later copy includes that.
  void request_witness(SurvivorProof& proof, const ReplicaTarget& target);
  std::optional<DiskId> find_witness(const SurvivorProof& proof,
                                     const ColumnMembership& membership) const;

 private:
  // Calls that wait for the same check share the next one.
  struct HistoryChecks {
    Semaphore mutex{1};
    uint64_t started_count = 0;
    Result<void> last_result;
  };

  Task<> obtain_proof(SurvivorProof& proof, ReplicaTarget target);
  Task<Result<ProvenReplica>> prove_replica(ReplicaTarget target);
  Task<> obtain_witness(SurvivorProof& proof, ReplicaTarget target);
  Task<Result<void>> compare_with_witness(ReplicaTarget target, uint64_t incarnation,
                                          DiskId witness_id);
  void delay_retry(SurvivorProof& proof) const;
  Task<Result<void>> join_next_check();
  Task<Result<void>> check_history();

  ClusterContext& context_;
  const DiskMonitor& monitor_;
  std::function<void()> report_proof_;
  HistoryChecks checks_;
};

}  // namespace firn
