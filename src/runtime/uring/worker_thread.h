// A WorkerLoop on a thread of its own.
#pragma once

#include "runtime/uring/uring_runtime.h"
#include "runtime/worker_loop.h"

namespace firn {

// `owner` must outlive the loop.
Result<std::unique_ptr<WorkerLoop>> start_worker_thread(UringRuntime& owner,
                                                        const UringOptions& options);

}  // namespace firn
