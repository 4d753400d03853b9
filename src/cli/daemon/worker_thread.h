// The production WorkerLoop: a thread with an io_uring event loop.
#pragma once

#include "runtime/fault/fault_control.h"
#include "runtime/uring/uring_runtime.h"
#include "runtime/worker_loop.h"

namespace firn {

// Call it on the thread of `owner`. `fault_control` may be null. Both must outlive the result.
Result<std::unique_ptr<WorkerLoop>> start_worker_thread(UringRuntime& owner,
                                                        const UringOptions& options,
                                                        const FaultControl* fault_control,
                                                        WorkerLoop::MainTask main_task);

}  // namespace firn
