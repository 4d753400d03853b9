// Frees the space of a replacement that will never become active.
#pragma once

#include <functional>

#include "controller/cluster_context.h"

namespace firn {

// Watches `disk_id`, which was added to the column in `version`, and drops its partial copy once
// `is_abandoned` holds. The record does not say whether an absent member has been active, so only
// this task knows that it has not. If the task ends early, the copy stays until three are active.
Task<> watch_replacement(ClusterContext& context, std::string name, ColumnId column_id,
                         DiskId disk_id, uint32_t version,
                         std::function<bool(const ColumnMembership&)> is_abandoned);

}  // namespace firn
