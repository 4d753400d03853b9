// The simulator's WorkerLoop, which shares the process of its owner.
#pragma once

#include "runtime/worker_loop.h"

namespace firn::sim {

// How long another thread takes to react: usually a wake-up, and rarely a preemption.
Duration draw_thread_delay(Runtime& runtime);

// Posted functions run after draw_thread_delay(). `runtime` must outlive the loop.
std::unique_ptr<WorkerLoop> create_worker_loop(Runtime& runtime);

}  // namespace firn::sim
