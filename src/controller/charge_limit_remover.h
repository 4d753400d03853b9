// Agents up to commit 77667fd hold back the allocating writes of a volume in a project until a
// controller raises its limit. During a rolling upgrade, this keeps those limits removed.
#pragma once

#include <map>

#include "controller/cluster_context.h"

namespace firn {

class ChargeLimitRemover {
 public:
  explicit ChargeLimitRemover(ClusterContext& context);

 private:
  Task<> run_rounds();
  Task<> remove_limits(std::string agent_name, std::vector<VolumeRecord> volumes);
  Task<> remove_limit(std::string address, VolumeRecord volume);

  ClusterContext& context_;
  // For each volume, a generation whose writer has no limits. A restarted agent claims a new one.
  std::map<VolumeId, Generation> exempt_generations_;
  TaskScope tasks_;
};

}  // namespace firn
