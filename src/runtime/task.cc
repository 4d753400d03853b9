#include "runtime/task.h"

#include "runtime/ready_queue.h"

namespace firn {
namespace {

thread_local IntrusiveList<Waiter> ready_queue;

void run_first_task() {
  const std::coroutine_handle<> handle = ready_queue.front().handle;
  ready_queue.pop_front();
  handle.resume();
}

}  // namespace

void Waiter::schedule() {
  unlink();
  ready_queue.push_back(*this);
}

void run_ready_tasks() {
  while (!ready_queue.empty()) {
    run_first_task();
  }
}

void run_ready_tasks_with_polling(absl::FunctionRef<void()> poll) {
  while (!ready_queue.empty()) {
    run_first_task();
    IntrusiveList<Waiter> earlier_tasks;
    earlier_tasks.swap(ready_queue);
    poll();
    ready_queue.splice(ready_queue.end(), earlier_tasks);
  }
}

bool has_ready_tasks() {
  return !ready_queue.empty();
}

// NOLINTNEXTLINE(readability-make-member-function-const): destroys *this.
std::coroutine_handle<> TaskPromiseBase::finish() noexcept {
  if (scope == nullptr) {
    return continuation;
  }
  scope->task_finished_.notify_all();
  self.destroy();
  return std::noop_coroutine();
}

void TaskScope::spawn(Task<> task) {
  const auto handle = std::exchange(task.handle_, nullptr);
  handle.promise().scope = this;
  tasks_.push_back(handle.promise());
  handle.resume();
}

void TaskScope::cancel() {
  while (!tasks_.empty()) {
    tasks_.back().self.destroy();
  }
  task_finished_.notify_all();
}

Task<> TaskScope::join() {
  while (!tasks_.empty()) {
    co_await task_finished_.wait();
  }
}

}  // namespace firn
