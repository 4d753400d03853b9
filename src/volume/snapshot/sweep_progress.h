// Decides how much the next pass of a sweep must free, and when the sweep gives up.
#pragma once

#include <algorithm>
#include <cstdint>
#include <limits>
#include <optional>
#include <vector>

#include "base/clone_origin.h"

namespace firn {

// Padding, rewritten maps, and extents that a failed append leaves partly filled can outweigh what
// a pass frees. Each such pass in a row doubles the minimum. Only a new lowest amount of garbage
// counts as progress, so a sweep ends also if the amount oscillates.
class SweepProgress {
 public:
  explicit SweepProgress(uint64_t slot_bytes) : slot_bytes_(slot_bytes) {}

  // For when something other than a pass has added garbage.
  void reset_baseline() { lowest_garbage_bytes_ = std::numeric_limits<uint64_t>::max(); }

  void record_reference_scan(uint64_t garbage_bytes) {
    if (garbage_bytes + (slot_bytes_ / 2) <= lowest_garbage_bytes_) {
      lowest_garbage_bytes_ = garbage_bytes;
      stalled_pass_count_ = 0;
    } else {
      doubling_count_ = std::max(doubling_count_, ++stalled_pass_count_);
    }
  }

  bool has_stalled() const { return stalled_pass_count_ >= kStalledPassCountMax; }
  uint64_t get_freed_bytes_min() const {
    return (kFreedExtentCountMin * slot_bytes_) << doubling_count_;
  }

 private:
  static constexpr uint32_t kStalledPassCountMax = 5;
  static constexpr uint64_t kFreedExtentCountMin = 2;

  uint64_t slot_bytes_;
  uint64_t lowest_garbage_bytes_ = std::numeric_limits<uint64_t>::max();
  uint32_t stalled_pass_count_ = 0;
  uint32_t doubling_count_ = 0;
};

// What a sweeper knows beyond the catalog. A renewal passes it to the next generation, which would
// otherwise repeat the passes that have freed nothing.
struct SweepState {
  // See measure_user_snapshots(): the snapshots and clone bases, and the bytes that they retain.
  std::vector<SnapshotId> user_snapshot_ids;
  uint64_t user_snapshot_bytes = 0;
  struct Sweep {
    SweepProgress progress;
    // The counts below at the start of the previous reference scan.
    uint64_t previous_request_count = 0;
    uint64_t previous_snapshot_count = 0;
  };

  uint64_t request_count = 0;
  uint64_t new_snapshot_count = 0;
  uint64_t irreducible_excess_bytes = 0;  // What the latest sweep left.
  // The unmapped bytes of retained extents at that sweep's last reference scan.
  uint64_t swept_unmapped_bytes = 0;
  std::optional<Sweep> running_sweep;
};

}  // namespace firn
