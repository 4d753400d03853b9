#include "runtime/uring/job_pool.h"

#include <sched.h>
#include <semaphore.h>
#include <spdlog/spdlog.h>

#include <csignal>
#include <system_error>
#include <thread>

#include "runtime/uring/processor_exclusion.h"

namespace firn {
namespace {

// A longer queue per available thread wakes another one.
constexpr size_t kQueuedJobCountMax = 8;

}  // namespace

// std::binary_semaphore would poll before it sleeps.
struct JobPool::Worker {
  Worker() { ::sem_init(&woken, 0, 0); }

  sem_t woken{};
  ProcessorExclusion exclusion;  // Belongs to whoever has removed the worker from `idle_workers_`.
  std::thread thread;
};

JobPool::JobPool(std::string thread_name, size_t thread_count, Duration poll_duration)
    : thread_name_(std::move(thread_name)), poll_duration_(poll_duration) {
  // The threads inherit the mask, and must leave these signals to the one that waits for them.
  sigset_t stop_signals;
  sigset_t previous_signals;
  ::sigemptyset(&stop_signals);
  ::sigaddset(&stop_signals, SIGTERM);
  ::sigaddset(&stop_signals, SIGINT);
  ::pthread_sigmask(SIG_BLOCK, &stop_signals, &previous_signals);
  try {
    while (workers_.size() < thread_count) {
      auto worker = std::make_unique<Worker>();
      worker->thread = std::thread(&JobPool::run_worker, this, std::ref(*worker));
      idle_workers_.push_back(workers_.emplace_back(std::move(worker)).get());
    }
  } catch (const std::system_error& error) {
    spdlog::warn("continuing with {} threads {}: {}", workers_.size(), thread_name_, error.what());
  }
  ::pthread_sigmask(SIG_SETMASK, &previous_signals, nullptr);
}

JobPool::~JobPool() {
  {
    const std::scoped_lock lock(mutex_);
    is_stopping_ = true;
    for (Worker* worker : std::exchange(idle_workers_, {})) {
      ::sem_post(&worker->woken);
    }
  }
  for (const std::unique_ptr<Worker>& worker : workers_) {
    worker->thread.join();
  }
}

void JobPool::submit_job(JobLength length, Job job) {
  if (!has_threads()) {
    job();
    return;
  }
  std::unique_lock lock(mutex_);
  jobs_.push_back({std::move(job), length, ::sched_getcpu()});
  unlock_and_wake(lock);
}

void JobPool::unlock_and_wake(std::unique_lock<AdaptiveMutex>& lock) {
  has_jobs_.store(!jobs_.empty(), std::memory_order_relaxed);
  if (idle_workers_.empty() || jobs_.size() <= available_count_ * kQueuedJobCountMax) {
    lock.unlock();
    return;
  }
  Worker& worker = *idle_workers_.back();
  idle_workers_.pop_back();
  ++available_count_;
  const int processor = jobs_.front().submitting_processor;
  lock.unlock();
  worker.exclusion.exclude_processor(worker.thread.native_handle(), processor);
  ::sem_post(&worker.woken);
}

bool JobPool::poll_for_job(std::unique_lock<AdaptiveMutex>& lock) {
  if (poll_duration_ == 0ns || std::exchange(has_polling_worker_, true)) {
    return false;
  }
  const TimePoint end_time = std::chrono::steady_clock::now() + poll_duration_;
  for (bool has_time = true; has_time && jobs_.empty(); lock.lock()) {
    lock.unlock();
    while (has_time && !has_jobs_.load(std::memory_order_relaxed)) {
      // Another thread may be waiting for this processor.
      std::this_thread::yield();
      has_time = std::chrono::steady_clock::now() < end_time;
    }
  }
  has_polling_worker_ = false;
  return !jobs_.empty();
}

void JobPool::run_worker(Worker& worker) {
  ::pthread_setname_np(::pthread_self(), thread_name_.c_str());
  while (true) {
    while (::sem_wait(&worker.woken) != 0) {
    }
    std::unique_lock lock(mutex_);
    while (!jobs_.empty() || poll_for_job(lock)) {
      QueuedJob next = std::move(jobs_.front());
      jobs_.pop_front();
      const size_t long_count = next.length == JobLength::Long ? 1 : 0;
      available_count_ -= long_count;
      unlock_and_wake(lock);
      std::exchange(next.job, nullptr)();
      lock.lock();
      available_count_ += long_count;
    }
    if (is_stopping_) {
      return;
    }
    --available_count_;
    idle_workers_.push_back(&worker);
  }
}

}  // namespace firn
