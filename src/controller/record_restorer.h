// Rebuilds the metadata after a volume record was marked as outdated, or the store was restored
// from a snapshot. The rebuild covers all volumes, because the store has also lost the clones and
// deletions of the same period.
#pragma once

#include "controller/cluster_context.h"
#include "controller/metadata_rebuild.h"

namespace firn {

class RecordRestorer {
 public:
  explicit RecordRestorer(ClusterContext& context);

 private:
  Task<> run_restorations();
  Task<bool> detect_restoration();
  Task<Result<bool>> detect_interrupted_rebuild();
  Task<Result<Revision>> delete_mark(KeyValue mark);
  Task<Result<RebuildReport>> attempt_rebuild();
  Task<> rebuild_until_complete();

  ClusterContext& context_;
  TimePoint next_initialization_time_ = TimePoint::min();  // Of kLogOffsetKey.
  TaskScope tasks_;
};

}  // namespace firn
