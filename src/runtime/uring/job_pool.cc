#include "runtime/uring/job_pool.h"

#include <spdlog/spdlog.h>

#include <csignal>
#include <system_error>

namespace firn {

JobPool::JobPool(size_t thread_count) {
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
      worker->thread = std::jthread(&JobPool::run_worker, this, std::ref(*worker));
      workers_.push_back(std::move(worker));
    }
  } catch (const std::system_error& error) {
    spdlog::warn("continuing with {} send threads: {}", workers_.size(), error.what());
  }
  ::pthread_sigmask(SIG_SETMASK, &previous_signals, nullptr);
}

JobPool::~JobPool() {
  {
    const std::scoped_lock lock(mutex_);
    is_stopping_ = true;
  }
  for (const std::unique_ptr<Worker>& worker : workers_) {
    worker->woken.notify_one();
  }
}

void JobPool::submit_job(Job job) {
  Worker* worker = nullptr;
  {
    const std::scoped_lock lock(mutex_);
    jobs_.push_back(std::move(job));
    if (idle_workers_.empty()) {
      return;
    }
    worker = idle_workers_.back();
    idle_workers_.pop_back();
    worker->is_idle = false;
    worker->exclusion.exclude_current_processor(worker->thread.native_handle());
  }
  worker->woken.notify_one();
}

void JobPool::run_worker(Worker& worker) {
  ::pthread_setname_np(::pthread_self(), "firn-send");
  std::unique_lock lock(mutex_);
  while (!jobs_.empty() || !is_stopping_) {
    if (jobs_.empty()) {
      worker.is_idle = true;
      idle_workers_.push_back(&worker);
      worker.woken.wait(lock, [&] { return !worker.is_idle || is_stopping_; });
      continue;
    }
    Job job = std::move(jobs_.front());
    jobs_.pop_front();
    lock.unlock();
    std::exchange(job, nullptr)();
    lock.lock();
  }
}

}  // namespace firn
