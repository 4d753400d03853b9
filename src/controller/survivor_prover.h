// Obtains the evidence that lets a column's survivor be the only source of a protective copy: that
// it is no old image. Such a copy is never promoted, because no evidence shows that the record
// which calls the survivor active is current. spec/survivor.pml is the model.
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
    retry_time = {};
    retry_delay = {};
  }

  std::optional<ProvenReplica> replica;
  uint32_t version = 0;
  TimePoint retry_time;
  Duration retry_delay{};
  TaskScope request;  // At most one.
};

class SurvivorProver {
 public:
  // `report_proof` is called after each new proof.
  SurvivorProver(ClusterContext& context, const DiskMonitor& monitor,
                 std::function<void()> report_proof);

  // Fills `proof` in the background, unless it is valid for `target` or its retry is not due.
  // Half of the servers must confirm the history of the metadata store.
  void request_proof(SurvivorProof& proof, const ReplicaTarget& target);
  std::optional<ProvenReplica> find_proven_replica(const SurvivorProof& proof,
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
  Task<Result<void>> join_next_check();
  Task<Result<void>> check_history();

  ClusterContext& context_;
  const DiskMonitor& monitor_;
  std::function<void()> report_proof_;
  HistoryChecks checks_;
};

}  // namespace firn
