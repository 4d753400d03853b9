// Rebuilds the block map of a volume as an exact prefix of its previous writer's history.
#pragma once

#include "volume/recovery/log_replay.h"

namespace firn {

struct RecoveredState {
  AttachmentId attachment_id = 0;  // Whose history was recovered; 0 for a new volume.
  FenceTiming fence;
  ReplayOutcome replay;
  Root root;  // From which the log was replayed.

  // Whether the directory of `root` describes the recovered map.
  bool is_map_unchanged() const {
    return replay.cut.sequence == root.start.sequence && replay.unreplicated_offsets.empty();
  }
};

// Fences earlier writers and fills the empty `store`. Writes nothing to it: the prefix is final
// only after the caller has rewritten the unreplicated fragments and committed a root.
Task<Result<RecoveredState>> recover_store(VolumeStore& store, RecoveryMode mode);

// Copies the recovered fragments that not every remaining member listed.
Task<Result<void>> rewrite_unreplicated_tail(VolumeStore& store, const ReplayOutcome& replay);

// Runs `task` until it ends, the writer is fenced, or the recovery timeout passes without progress.
Task<Result<void>> run_recovery_step(VolumeStore& store, Task<Result<void>> task);

}  // namespace firn
