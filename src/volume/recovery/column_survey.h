// The two request rounds of recovery: fencing every column, and listing its log tail.
#pragma once

#include <vector>

#include "format/root.h"
#include "volume/recovery/fence_timing.h"
#include "volume/store/volume_store.h"

namespace firn {

enum class RecoveryMode : uint8_t {
  // Requires two active members per column (one if only one is active), and marks silent members
  // absent. Waits indefinitely for them.
  Exact,
  // Uses the members that answer within the grace period, and changes no membership.
  Salvage,
  // Requires the same members as Exact, waits for no others, and changes no membership.
  Follow,
};

// Whether the servers must confirm the history of the metadata store if a member is silent.
enum class HistoryPolicy : uint8_t {
  Confirm,  // Without that, a salvage fails, and a recovery waits for the member.
  Assume,   // For a caller that has read the volume before, and must continue without the store.
};

struct SurveyedRoot : Root {
  // Whether every column had a quorum. If not, which only a salvage accepts, a later root may
  // exist.
  bool has_quorum = false;
  FenceTiming fence;
};

struct TailListing {
  std::vector<ListedExtent> extents;
  bool is_authoritative = false;  // A record that it lacks without damage was not saved.
};

struct ColumnTail {
  std::vector<TailListing> listings;  // One per member that answered.
  bool has_quorum = false;            // In both rounds.
  bool covers_write_set = false;      // No silent member remains in the write set.
};

// Installs this writer's generation on every column, and returns the highest root.
Task<Result<SurveyedRoot>> fence_columns(VolumeStore& store, RecoveryMode mode,
                                         HistoryPolicy history_policy = HistoryPolicy::Confirm);

// Returns, per column, the log extents that may hold entries after `root`.
Task<Result<std::vector<ColumnTail>>> list_tails(VolumeStore& store, RecoveryMode mode,
                                                 const SurveyedRoot& root);

}  // namespace firn
