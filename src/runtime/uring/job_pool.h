// Threads that run the jobs of all event loops of a process. See Runtime::run_job.
#pragma once

#include <atomic>
#include <deque>
#include <functional>
#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "base/units.h"
#include "runtime/uring/adaptive_mutex.h"

namespace firn {

// Whether a job takes longer than waking a thread. Others wait for a short one instead.
enum class JobLength : uint8_t { Short, Long };

// Thread-safe. An idle thread sleeps without a timer, and the one that has slept least wakes first,
// so a light load stays in one thread's cache. A wake-up costs the waker up to 20 µs, so the
// threads wake each other where they can. None is woken on the processor that has submitted its
// job.
class JobPool {
 public:
  using Job = std::move_only_function<void()>;

  // Starts the threads at once, or fewer at a resource limit of the process. A thread without a job
  // polls for `poll_duration` before it sleeps, unless another one does.
  JobPool(std::string thread_name, size_t thread_count, Duration poll_duration = 0ns);
  // Runs the remaining jobs first.
  ~JobPool();

  bool has_threads() const { return !workers_.empty(); }
  // Jobs start in the order of the calls, and run concurrently. Without threads, runs `job` at
  // once.
  void submit_job(JobLength length, Job job);

 private:
  struct Worker;
  struct QueuedJob {
    Job job;
    JobLength length;
    int submitting_processor;
  };

  // Releases `lock`, and wakes a thread if the queued jobs need one.
  void unlock_and_wake(std::unique_lock<AdaptiveMutex>& lock);
  // Releases `lock` meanwhile. Returns whether there is a job.
  bool poll_for_job(std::unique_lock<AdaptiveMutex>& lock);
  void run_worker(Worker& worker);

  std::string thread_name_;
  Duration poll_duration_;
  std::atomic<bool> has_jobs_ = false;  // Lets a thread poll `jobs_` without the lock.
  AdaptiveMutex mutex_;                 // Guards the following five members.
  std::deque<QueuedJob> jobs_;
  std::vector<Worker*> idle_workers_;
  size_t available_count_ = 0;  // Of threads that are neither idle nor in a long job.
  bool has_polling_worker_ = false;
  bool is_stopping_ = false;
  std::vector<std::unique_ptr<Worker>> workers_;
};

}  // namespace firn
