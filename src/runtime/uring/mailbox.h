// Functions that other threads post to an event loop.
#pragma once

#include <atomic>
#include <functional>
#include <mutex>
#include <vector>

#include "runtime/uring/adaptive_mutex.h"
#include "runtime/uring/posix.h"

namespace firn {

// Only post() is thread-safe. It makes a system call only if the loop sleeps.
class Mailbox {
 public:
  using Function = std::move_only_function<void()>;

  // The loop wakes when the eventfd `event` is readable.
  explicit Mailbox(int event) : event_(event) {}
  // Waits for calls of post() whose function has already run.
  ~Mailbox();

  void post(Function function);
  bool has_functions() const { return has_functions_.load(std::memory_order_relaxed); }
  // Returns false if the loop must not sleep. Otherwise, call end_sleep() afterwards.
  bool begin_sleep();
  void end_sleep();
  void run_functions();

 private:
  int event_;
  std::vector<Function> running_functions_;
  alignas(64) std::atomic<bool> has_functions_ = false;
  std::atomic<int> waking_thread_count_ = 0;
  AdaptiveMutex mutex_;  // Guards the following members, and changes of `has_functions_`.
  std::vector<Function> functions_;
  bool is_sleeping_ = false;
};

}  // namespace firn
