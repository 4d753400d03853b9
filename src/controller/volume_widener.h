// Adds columns to volumes that are narrower than their `stripe_width_max` allows on the usable
// disks. docs/internals/repair.md#widening lists the steps; a crash after any of them needs no
// undo.
#pragma once

#include <map>
#include <set>
#include <string>

#include "controller/column_auditor.h"
#include "controller/label_publisher.h"

namespace firn {

class VolumeWidener {
 public:
  VolumeWidener(ClusterContext& context, const DiskMonitor& monitor, ColumnAuditor& auditor,
                const LabelPublisher& labels);

  // Adds the volumes whose latest attempt has met replicas that it cannot drop.
  void report_blocked_widenings(ControllerProgress& progress) const;

 private:
  struct Plan {
    uint32_t stripe_width = 0;
    std::vector<ColumnMembership> added_columns;
  };
  struct Backoff {
    Duration delay{};
    TimePoint retry_time;
    std::string volume_name;
    std::string orphan_error;  // Why the latest attempt has kept the replicas of an earlier one.
  };

  Task<> run_scans();
  bool is_candidate(const VolumeRecord& volume) const;
  Task<Result<void>> widen_volume(std::string name, Topology& topology);
  Task<Result<void>> add_columns(VolumeRecord volume, Plan plan, std::string& orphan_error);
  // Fails unless every member accepts the state that `volume` has for it.
  Task<Result<void>> install_states(const VolumeRecord& volume);
  Task<Result<void>> create_replicas(const VolumeRecord& widened, uint32_t first_column_index);
  // The replicas beyond the columns of `volume` that have a generation, which a rollback of the
  // metadata store leaves. Fails if a disk does not respond, or if one of them has an extent or at
  // least the generation of `volume`.
  Task<Result<std::vector<ReplicaTarget>>> list_orphan_replicas(const VolumeRecord& volume);
  // Drops none of them unless all are unused. Requires a successful install_states(volume).
  Task<Result<void>> drop_orphan_replicas(const VolumeRecord& volume);

  Task<> run_releases();
  // Lets writers use the added columns, once a rebuild of the metadata would find them.
  Task<Result<void>> release_columns(VolumeRecord volume);
  Task<Result<void>> notify_agent(VolumeRecord volume);

  ClusterContext& context_;
  const DiskMonitor& monitor_;
  ColumnAuditor& auditor_;
  const LabelPublisher& labels_;
  std::map<VolumeId, Backoff> backoffs_;
  std::map<VolumeId, size_t> notified_column_counts_;
  TaskScope tasks_;
};

}  // namespace firn
