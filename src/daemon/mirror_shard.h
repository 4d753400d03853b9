// The controller's second thread, so that the data of mirrors delays none of its probes.
#pragma once

#include <atomic>

#include "daemon/shard_group.h"

namespace firn {

// `is_leader` must outlive the result.
std::unique_ptr<Shard> create_mirror_shard(const ShardContext& context, const Config& config,
                                           const std::atomic<bool>& is_leader);

}  // namespace firn
