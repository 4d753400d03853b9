// A WorkerLoop whose connections suffer the faults of its process.
#pragma once

#include "runtime/fault/fault_control.h"
#include "runtime/worker_loop.h"

namespace firn {

std::unique_ptr<WorkerLoop> create_fault_worker_loop(std::unique_ptr<WorkerLoop> base,
                                                     const FaultControl& control);

}  // namespace firn
