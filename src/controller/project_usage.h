// What each project has provisioned, and what it uses.
#pragma once

#include <algorithm>
#include <vector>

#include "metadata/provisioning_records.h"

namespace firn {

// `space` is a VolumeRecord or a VolumeStatus. An earlier release updates `snapshot_bytes` alone.
uint64_t get_billed_snapshot_bytes(const auto& space) {
  return space.snapshot_bytes - std::min(space.snapshot_bytes, space.mirror_snapshot_bytes);
}

struct ClusterHealth;

struct ProjectReport {
  ProjectRecord record;        // Without an id if only volumes name the project.
  uint64_t charged_bytes = 0;  // See metadata/project_quota.h.
  // These two omit deleted parents.
  uint64_t size_bytes = 0;
  uint64_t volume_count = 0;
  // For a volume whose agent has not answered, as of the controller's last sample, or else of the
  // last clean detach.
  uint64_t live_bytes = 0;
  uint64_t snapshot_bytes = 0;

  uint64_t get_used_bytes() const { return live_bytes + snapshot_bytes; }
  bool exceeds_quota() const {
    return record.quota_bytes != 0 && charged_bytes > record.quota_bytes;
  }
};

// Reports, in name order, `records` and the projects that only `cluster.volumes` name.
// `other_clones` are the clones that `cluster.volumes` omits.
std::vector<ProjectReport> summarize_projects(const std::vector<ProjectRecord>& records,
                                              const ClusterHealth& cluster,
                                              const std::vector<VolumeRecord>& other_clones = {});

}  // namespace firn
