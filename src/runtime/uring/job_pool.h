// Threads that run the jobs of all event loops of a process. See Runtime::run_job.
#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <memory>
#include <mutex>
#include <thread>
#include <vector>

#include "runtime/uring/processor_exclusion.h"

namespace firn {

// Thread-safe. An idle thread sleeps without a timer, and the one that has slept least runs the
// next job, so a light load stays in one thread's cache.
class JobPool {
 public:
  using Job = std::move_only_function<void()>;

  // Starts the threads at once, or fewer at a resource limit of the process.
  explicit JobPool(size_t thread_count);
  // Runs the remaining jobs first.
  ~JobPool();

  bool has_threads() const { return !workers_.empty(); }
  // Requires has_threads(). Jobs start in the order of the calls, and run concurrently.
  void submit_job(Job job);

 private:
  struct Worker {
    std::condition_variable woken;
    bool is_idle = false;
    ProcessorExclusion exclusion;
    std::jthread thread;
  };

  void run_worker(Worker& worker);

  std::mutex mutex_;  // Guards the following three members, and the state of each Worker.
  std::deque<Job> jobs_;
  std::vector<Worker*> idle_workers_;
  bool is_stopping_ = false;
  std::vector<std::unique_ptr<Worker>> workers_;
};

}  // namespace firn
