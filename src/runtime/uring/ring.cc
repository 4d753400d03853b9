#include "runtime/uring/ring.h"

#include <algorithm>
#include <array>
#include <mutex>
#include <thread>

#include "runtime/ready_queue.h"
#include "runtime/uring/posix.h"

namespace firn {
namespace {

constexpr Duration kDrainTimeout = 5s;
constexpr unsigned kKernelWorkerCountMax = 65536;
// Other tasks run for this long, and to the end of one, before the sources are polled again.
constexpr Duration kSourcePollInterval = 20us;
// An iteration stops polling this long after its first poll, but only after kSourcePollCountMin
// polls, because a preemption of the thread also counts as time.
constexpr Duration kSourcePollDurationMax = 200us;
constexpr int kSourcePollCountMin = 3;

// Held by the thread that polls. A hypervisor's other cores belong to its guests.
std::mutex polling_mutex;

// IORING_FEAT_NO_IOWAIT and IORING_ENTER_NO_IOWAIT of Linux 6.15, which liburing 2.3 cannot pass.
constexpr unsigned kNoIowaitFeature = 1U << 17U;
constexpr unsigned kNoIowaitFlag = 1U << 7U;

// Like io_uring_submit_and_wait_timeout() for one completion. The sleep does not count as I/O wait,
// as which the pending receives of an idle daemon would otherwise appear.
int submit_and_sleep(io_uring& ring, std::optional<Duration> timeout) {
  __kernel_timespec relative_time{};
  io_uring_getevents_arg argument{};
  if (timeout) {
    relative_time = {.tv_sec = *timeout / 1s, .tv_nsec = (*timeout % 1s).count()};
    argument.ts = reinterpret_cast<uintptr_t>(&relative_time);
  }
  ring.sq.sqe_head = ring.sq.sqe_tail;
  io_uring_smp_store_release(ring.sq.ktail, ring.sq.sqe_tail);
  const unsigned flags = IORING_ENTER_GETEVENTS | IORING_ENTER_EXT_ARG |
                         ((ring.features & kNoIowaitFeature) != 0 ? kNoIowaitFlag : 0);
  return io_uring_enter2(ring.ring_fd, io_uring_sq_ready(&ring), 1, flags,
                         reinterpret_cast<sigset_t*>(&argument), sizeof(argument));
}

}  // namespace

Ring::Operation::Operation(Ring& ring, CancelPolicy policy, std::shared_ptr<void> resources,
                           Buffer buffer)
    : ring_(ring),
      policy_(policy),
      entry_(ring.allocate_entry()),
      request_(ring.allocate_request()) {
  request_->resources = std::move(resources);
  request_->buffer = std::move(buffer);
}

Ring::Operation::~Operation() {
  if (request_->result) {
    ring_.release_request(*request_);
    return;
  }
  request_->abandoned = true;
  if (policy_ == CancelPolicy::Interrupt) {
    interrupt();
  }
}

// If the request is reused meanwhile, its new entry is submitted after this one.
void Ring::Operation::interrupt() {
  io_uring_sqe* entry = ring_.allocate_entry();
  io_uring_prep_cancel(entry, request_, 0);
  io_uring_sqe_set_data(entry, nullptr);
}

Result<std::unique_ptr<Ring>> Ring::create(const UringOptions& options) {
  io_uring_params parameters{};
  parameters.flags = IORING_SETUP_SINGLE_ISSUER | IORING_SETUP_DEFER_TASKRUN |
                     IORING_SETUP_TASKRUN_FLAG | IORING_SETUP_SUBMIT_ALL | IORING_SETUP_CQSIZE;
  parameters.cq_entries = options.completion_queue_entries;
  io_uring ring{};
  if (const int result =
          io_uring_queue_init_params(options.submission_queue_entries, &ring, &parameters);
      result < 0) {
    return make_error(
        ErrorCode::Io, "cannot create an io_uring instance: {}; {}", describe_errno(-result),
        result == -ENOMEM ? "raise the memlock limit with `ulimit -l` or systemd's LimitMEMLOCK="
                          : "use Linux 6.1 or later, set the sysctl kernel.io_uring_disabled to 0, "
                            "and allow io_uring in a container's seccomp profile");
  }
  // Each request to a hung device occupies a kernel worker. With the default of four per processor,
  // the other devices of the thread would get none. The disks' own windows bound the requests.
  std::array<unsigned, 2> worker_limits{kKernelWorkerCountMax, 0};
  io_uring_register_iowq_max_workers(&ring, worker_limits.data());
  return std::unique_ptr<Ring>(new Ring(ring, options));
}

Ring::Ring(const io_uring& ring, const UringOptions& options) : ring_(ring), options_(options) {}

Ring::~Ring() {
  const auto deadline = std::chrono::steady_clock::now() + kDrainTimeout;
  while (free_requests_.size() < requests_.size()) {
    FIRN_CHECK(std::ranges::all_of(requests_, [](const Request& request) {
      return request.abandoned || request.resources == nullptr;
    }));
    if (std::chrono::steady_clock::now() >= deadline) {
      // A device hangs. The kernel may still access the memory of its requests.
      [[maybe_unused]] const auto* leaked_requests =
          std::make_unique<std::deque<Request>>(std::move(requests_)).release();
      break;
    }
    submit_and_wait(deadline - std::chrono::steady_clock::now());
  }
  io_uring_queue_exit(&ring_);
}

Task<> Ring::wait_for_poll_events(std::shared_ptr<void> resources, int descriptor,
                                  unsigned events) {
  Operation operation(*this, CancelPolicy::Interrupt, std::move(resources));
  io_uring_prep_poll_add(operation.get_entry(), descriptor, events);
  co_await operation;
}

// The first task after a poll serves the source, and does not count towards the next interval. The
// tasks of several sources do, so only the limit on the polls makes the iteration end.
void Ring::finish_iteration() {
  std::optional<TimePoint> poll_time;
  TimePoint poll_end_time = TimePoint::max();
  int poll_count = 0;
  const auto poll_if_due = [&] {
    if (poll_sources_.empty()) {
      return;
    }
    const TimePoint now = std::chrono::steady_clock::now();
    if (poll_time && now >= *poll_time &&
        (now < poll_end_time || poll_count < kSourcePollCountMin)) {
      poll_end_time = std::min(poll_end_time, now + kSourcePollDurationMax);
      ++poll_count;
      poll_sources();
      poll_time.reset();
    }
    if (!poll_time && !has_ready_tasks()) {
      poll_time = now + kSourcePollInterval;
    }
  };
  do {
    run_ready_tasks_with_polling(poll_if_due);
    iteration_ended_.notify_all();
  } while (has_ready_tasks());
}

void Ring::submit_and_wait(std::optional<Duration> timeout) {
  int result = 0;
  if (!timeout || *timeout > 0ns) {
    result = submit_and_sleep(ring_, timeout);
  } else if (io_uring_sq_ready(&ring_) != 0 || has_completions()) {
    result = io_uring_submit_and_get_events(&ring_);
  }
  // After each of these errors, the next call submits the remaining entries.
  FIRN_CHECK(result >= 0 || result == -ETIME || result == -EINTR || result == -EAGAIN ||
             result == -EBUSY);
  process_completions();
}

void Ring::poll_and_wait(const Clock& clock, TimePoint deadline, Mailbox& mailbox) {
  TimePoint now = clock.get_time();
  client_poll_policy_.start_wait(now);
  const TimePoint poll_end_time =
      std::max(disk_poll_policy_.get_poll_end_time(now), client_poll_policy_.get_poll_end_time());
  const auto update_time = [&] { client_poll_policy_.extend_wait(now = clock.get_time()); };
  const auto is_idle = [&] {
    return !has_ready_tasks() && !mailbox.has_functions() && now < deadline;
  };
  poll_sources();
  if (poll_end_time > now || !is_idle()) {
    submit_and_wait(0ns);
    std::unique_lock lock(polling_mutex, std::defer_lock);
    for (update_time(); is_idle() && now < poll_end_time && (lock || lock.try_lock());
         poll_sources()) {
      if (has_completions()) {
        submit_and_wait(0ns);
        update_time();
        continue;
      }
      // The scheduler often queues a thread that this one woke on this processor.
      std::this_thread::yield();
      const TimePoint previous_time = now;
      update_time();
      poll_time_.store(get_poll_time() + (now - previous_time), std::memory_order_relaxed);
    }
  }
  const bool may_sleep = is_idle();
  poll_sources_.remove_and_dispose_if(
      [&](const PollSource& source) {
        return may_sleep || client_poll_policy_.is_inactive(source.get_activity());
      },
      [](PollSource* source) { source->request_wakeup(); });
  if (is_idle() && mailbox.begin_sleep()) {
    submit_and_wait(deadline == TimePoint::max() ? std::nullopt : std::optional(deadline - now));
    mailbox.end_sleep();
    update_time();
  }
}

void Ring::poll_sources() {
  for (PollSource& source : poll_sources_) {
    const bool had_ready_tasks = has_ready_tasks();
    source.poll_memory();
    if (has_ready_tasks() && !had_ready_tasks) {
      record_client_event(source.get_activity());
    }
  }
}

bool Ring::has_completions() const {
  return io_uring_cq_ready(&ring_) != 0 ||
         (IO_URING_READ_ONCE(*ring_.sq.kflags) & (IORING_SQ_TASKRUN | IORING_SQ_CQ_OVERFLOW)) != 0;
}

io_uring_sqe* Ring::allocate_entry() {
  while (io_uring_sq_space_left(&ring_) == 0) {
    submit_and_wait(0ns);
  }
  return io_uring_get_sqe(&ring_);
}

Ring::Request* Ring::allocate_request() {
  if (free_requests_.empty()) {
    return &requests_.emplace_back();
  }
  Request* request = free_requests_.back();
  free_requests_.pop_back();
  return request;
}

void Ring::release_request(Request& request) {
  request.waiter.unlink();
  request.resources.reset();
  request.buffer = {};
  request.result.reset();
  request.abandoned = false;
  free_requests_.push_back(&request);
}

void Ring::process_completions() {
  io_uring_cqe* completion = nullptr;
  // Also fetches completions that overflowed the queue.
  while (io_uring_peek_cqe(&ring_, &completion) == 0) {
    auto* request = static_cast<Request*>(io_uring_cqe_get_data(completion));
    const int result = completion->res;
    io_uring_cqe_seen(&ring_, completion);
    if (request == nullptr) {
      continue;
    }
    if (request->abandoned) {
      release_request(*request);
    } else {
      request->result = result;
      request->waiter.schedule();
    }
  }
}

}  // namespace firn
