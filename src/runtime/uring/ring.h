// Awaitable io_uring operations that are safe to cancel.
#pragma once

#include <liburing.h>

#include <deque>
#include <memory>
#include <optional>
#include <vector>

#include "base/buffer.h"
#include "base/units.h"
#include "runtime/clock.h"
#include "runtime/poll_source.h"
#include "runtime/uring/client_poll_policy.h"
#include "runtime/uring/disk_poll_policy.h"
#include "runtime/uring/mailbox.h"
#include "runtime/uring/uring_options.h"

namespace firn {

// What happens to an operation in flight when its coroutine is destroyed.
enum class CancelPolicy : uint8_t { Interrupt, Finish };

class Ring {
  // Lives until the completion has arrived and the Operation is destroyed.
  struct Request {
    Waiter waiter;
    std::shared_ptr<void> resources;
    Buffer buffer;
    std::optional<int> result;
    bool abandoned = false;
  };

 public:
  // Prepare get_entry(), then await the operation for its result: a count or a negated errno.
  // `resources` must own the file descriptor and all memory except `buffer` that the entry names.
  // The ring keeps both alive until the kernel has finished with them.
  class Operation {
   public:
    Operation(Ring& ring, CancelPolicy policy, std::shared_ptr<void> resources, Buffer buffer = {});
    Operation(const Operation&) = delete;
    Operation& operator=(const Operation&) = delete;
    ~Operation();

    io_uring_sqe* get_entry() { return entry_; }
    // Ends the wait with -ECANCELED, unless the operation completes first.
    void interrupt();

    static bool await_ready() { return false; }
    void await_suspend(std::coroutine_handle<> caller) {
      request_->waiter.handle = caller;
      io_uring_sqe_set_data(entry_, request_);
    }
    int await_resume() const { return request_->result.value_or(-ECANCELED); }

   private:
    Ring& ring_;
    CancelPolicy policy_;
    io_uring_sqe* entry_;
    Request* request_;
  };

  static Result<std::unique_ptr<Ring>> create(const UringOptions& options);
  Ring(const Ring&) = delete;
  Ring& operator=(const Ring&) = delete;
  // Waits up to 5 s for the operations in flight, and leaks the rest. No Operation may be left.
  ~Ring();

  // Returns when `descriptor`, which `resources` owns, has one of the poll(2) `events`, or an
  // error.
  Task<> wait_for_poll_events(std::shared_ptr<void> resources, int descriptor, unsigned events);

  DiskPollPolicy& get_disk_poll_policy() { return disk_poll_policy_; }

  // Resumes when no other task is ready, before the loop waits for further events.
  Condition::Awaiter wait_for_iteration_end() { return iteration_ended_.wait(); }
  // Runs the ready tasks and then those that wait for the end of the iteration.
  void finish_iteration();

  // Submits the prepared entries, waits up to `timeout` (without one, indefinitely) for a
  // completion, and moves the coroutines of all completed operations to the ready queue.
  void submit_and_wait(std::optional<Duration> timeout);
  // Like submit_and_wait, but polls first if a completion is likely to arrive soon and no other
  // thread of the process polls. Also returns when `mailbox` has functions.
  void poll_and_wait(const Clock& clock, TimePoint deadline, Mailbox& mailbox);
  // The time spent polling without work. Thread-safe.
  Duration get_poll_time() const { return poll_time_.load(std::memory_order_relaxed); }
  // See Runtime::expect_completion.
  void expect_completion(TimePoint now, Duration latency) {
    client_poll_policy_.expect_completion(now, latency);
  }
  // See Runtime::add_poll_source.
  void add_poll_source(PollSource& source) {
    poll_sources_.push_back(source);
    record_client_event(source.get_activity());
  }
  // A request has arrived or a reply has left. Polling pays only while these follow each other
  // closely, because no client waits for the loop's other events.
  void record_client_event(ClientActivity& client) { client_poll_policy_.record_event(client); }

 private:
  Ring(const io_uring& ring, const UringOptions& options);
  // Makes no system call.
  bool has_completions() const;
  void poll_sources();
  io_uring_sqe* allocate_entry();
  Request* allocate_request();
  void release_request(Request& request);
  void process_completions();

  io_uring ring_;
  UringOptions options_;
  DiskPollPolicy disk_poll_policy_{options_.disk_poll_duration};
  std::atomic<Duration> poll_time_{0ns};
  ClientPollPolicy client_poll_policy_{options_.poll_duration};
  std::deque<Request> requests_;
  std::vector<Request*> free_requests_;
  Condition iteration_ended_;
  IntrusiveList<PollSource> poll_sources_;
};

}  // namespace firn
