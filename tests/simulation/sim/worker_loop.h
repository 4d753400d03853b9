// The simulator's WorkerLoop, which shares the process of its owner.
#pragma once

#include "runtime/worker_loop.h"

namespace firn::sim {

// Posted functions run after a random delay. `runtime` must outlive the loops.
WorkerLoopFactory make_worker_loop_factory(Runtime& runtime);

}  // namespace firn::sim
