// Rebuilds the metadata after a volume record was marked as outdated, or the store was restored
// from a snapshot. The rebuild covers all volumes, because the store has also lost the clones and
// deletions of the same period.
#pragma once

#include "controller/cluster_context.h"
#include "controller/metadata_rebuild.h"
#include "rpc/admin_messages.h"

namespace firn {

inline constexpr const char* kVolumeDeferredCode = "volume_deferred";

class RecordRestorer {
 public:
  explicit RecordRestorer(ClusterContext& context);

  // Adds the volumes that the latest attempt has deferred, with their reasons.
  void report_deferred_volumes(ControllerProgress& progress) const;

 private:
  Task<> run_restorations();
  Task<bool> detect_restoration();
  Task<Result<bool>> detect_interrupted_rebuild();
  Task<Result<Revision>> delete_mark(KeyValue mark);
  Task<Result<RebuildReport>> attempt_rebuild();
  Task<> rebuild_until_complete();

  ClusterContext& context_;
  TimePoint next_initialization_time_ = TimePoint::min();  // Of kLogOffsetKey.
  std::vector<DeferredVolume> deferred_volumes_;
  TaskScope tasks_;
};

}  // namespace firn
