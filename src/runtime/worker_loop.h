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
  using Function = std::move_only_function<void()>;

  // Waits until the worker has run the functions that were posted to it. Those that the worker has
  // posted may still run afterwards.
  virtual ~WorkerLoop() = default;
  // Only the owner calls this one.
  virtual void post_to_worker(Function function) = 0;
  // Only the worker calls these two.
  virtual void post_to_owner(Function function) = 0;
  virtual Runtime& get_runtime() = 0;
};

// Fails at a resource limit of the process.
using WorkerLoopFactory = std::function<Result<std::unique_ptr<WorkerLoop>>()>;

}  // namespace firn
