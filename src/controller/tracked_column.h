// The state of a column that the RepairScheduler keeps in memory, and the RepairPlanner reads.
#pragma once

#include <map>
#include <set>

#include "controller/survivor_prover.h"

namespace firn {

// Consecutive requests to a joining member that have failed for lack of an answer.
struct FailureSeries {
  uint32_t count = 0;
  TimePoint first_time;
  TimePoint last_time;
};

// What this leader has learned about one member. Losing it only repeats requests.
struct TrackedReplica {
  MemberState state = MemberState::Active;
  uint64_t incarnation = 0;
  uint32_t installed_version = 0;
  uint32_t copied_version = 0;
  uint32_t survivor_copy_version = 0;  // Of a protective copy, which permits no promotion.
  bool lacks_column = false;
  bool is_copying = false;
  bool is_replacement = false;  // This leader has added it, and it has not been active.
  TimePoint no_space_time;      // Until then the member is replaced instead of retried.
  bool has_column = false;      // It has accepted a state, so it may hold a partial copy.
  FailureSeries failures;
  std::string last_error;  // Of the failure that has set `retry_delay`.
  TimePoint retry_time;
  Duration retry_delay{};
  // A member that writers keep marking absent, although it answers probes, waits ever longer.
  TimePoint rejoin_time;
  Duration rejoin_delay{};
  TaskScope request;  // At most one.
};

struct TrackedColumn {
  bool is_promotion_prepared(uint32_t version) const {
    return skipped_version == version && skip_count >= kWitnessSkipCount;
  }

  std::map<DiskId, TrackedReplica> replicas;
  // Disks that have left the write set while joining. Cleared when no member is joining.
  std::set<DiskId> abandoned_target_ids;
  SurvivorProof survivor_proof;
  // This leader has reached `skipped_version` by `skip_count` consecutive skips of the margin.
  uint32_t skipped_version = 0;
  uint32_t skip_count = 0;
  bool lacks_space = false;  // See ColumnPlan.
  TimePoint expiry_time;     // Extended while work remains.
  uint64_t scan_number = 0;
};

}  // namespace firn
