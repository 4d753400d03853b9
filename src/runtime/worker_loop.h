// A further event loop that takes work off the loop that owns it. Production runs it on a thread of
// its own, and the simulator on the owner's.
#pragma once

#include <functional>
#include <memory>

#include "runtime/runtime.h"

namespace firn {

// The two loops share no Buffer reference, Condition or object of a Runtime. A posted function runs
// in a later iteration, in the order of posting, and sees all that its poster wrote before.
class WorkerLoop {
 public:
  // Runs on the worker until the WorkerLoop is destroyed. It starts before any posted function.
  using MainTask = std::function<Task<>(Runtime&)>;

  // Cancels the main task and waits for the worker. No posted function runs afterwards.
  virtual ~WorkerLoop() = default;
  // Only the owner calls this.
  virtual void post_to_worker(std::function<void()> function) = 0;
  // Only the worker calls this.
  virtual void post_to_owner(std::function<void()> function) = 0;
};

// Fails at a resource limit of the process.
using WorkerLoopFactory = std::function<Result<std::unique_ptr<WorkerLoop>>(WorkerLoop::MainTask)>;

}  // namespace firn
