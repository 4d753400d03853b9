// Keeps a helper thread off the processor of the event loop that wakes it.
#pragma once

#include <pthread.h>
#include <sched.h>

namespace firn {

// Linux often queues a woken thread on the processor of its waker, even while others are idle, and
// the loop then stops for milliseconds (journal/thread-roles.md). Not thread-safe.
class ProcessorExclusion {
 public:
  // Lets `thread` run on the processors of the process except `processor`, if there are others.
  // Makes system calls only if `processor` differs from that of the previous call.
  void exclude_processor(pthread_t thread, int processor);
  void exclude_current_processor(pthread_t thread) { exclude_processor(thread, ::sched_getcpu()); }

 private:
  int excluded_processor_ = -1;
};

}  // namespace firn
