#include "runtime/uring/processor_exclusion.h"

#include <unistd.h>

#include <utility>

namespace firn {

// The affinity only tunes behavior, so errors are ignored. An empty set is such an error.
void ProcessorExclusion::exclude_processor(pthread_t thread, int processor) {
  cpu_set_t processors;
  if (std::exchange(excluded_processor_, processor) != processor &&
      ::sched_getaffinity(::getpid(), sizeof(processors), &processors) == 0) {
    CPU_CLR(processor, &processors);
    ::pthread_setaffinity_np(thread, sizeof(processors), &processors);
  }
}

}  // namespace firn
