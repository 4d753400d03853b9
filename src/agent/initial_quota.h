// Keeps a new or resumed attachment within its project's quota until the controller gives it a
// limit.
#pragma once

#include "volume/volume.h"

namespace firn {

// Admits no allocating write. A limit of 0 could not be told from that of a used-up quota.
inline constexpr uint64_t kInitialChargeLimit = 1;

// Lifts kInitialChargeLimit if the project has no quota. If no controller replaces it within a few
// seconds, derives a limit from the charges of the project's volumes.
Task<> end_initial_charge_limit(VolumeEnvironment environment, RpcClient& rpc,
                                std::string project_name, Volume& volume);

}  // namespace firn
