#include "runtime/uring/wakeup_thread.h"

#include <spdlog/spdlog.h>
#include <sys/eventfd.h>
#include <sys/prctl.h>

#include <thread>

#include "runtime/uring/processor_exclusion.h"

namespace firn {
namespace {

constexpr Duration kCheckInterval = 40us;
// After this many checks without a function, the thread sleeps without a timer.
constexpr int kEmptyCheckCountMax = 50;

// The creating thread calls the public functions.
class WakeupThread {
 public:
  ~WakeupThread() {
    if (thread_.joinable()) {
      mailbox_.post([this] { is_stopping_ = true; });
      thread_.join();
    }
  }

  // Returns false at a resource limit of the process.
  bool try_start() {
    if (!std::exchange(has_tried_start_, true) && event_.is_open()) {
      try {
        thread_ = std::thread(&WakeupThread::run_thread, this);
      } catch (const std::system_error& error) {
        spdlog::warn("continuing without a wake-up thread: {}", error.what());
      }
    }
    return thread_.joinable();
  }

  bool has_pending_functions() const { return pending_count_ != 0; }
  bool is_suspended() const { return std::chrono::steady_clock::now() < resume_time_.load(); }

  void post_function(Mailbox::Function function) {
    exclusion_.exclude_current_processor(thread_.native_handle());
    ++pending_count_;
    mailbox_.post([this, function = std::move(function)]() mutable {
      std::exchange(function, nullptr)();
      --pending_count_;
    });
  }

 private:
  void run_thread() {
    ::pthread_setname_np(::pthread_self(), "firn-wakeup");
    // The default slack of 50 µs would double the interval.
    ::prctl(PR_SET_TIMERSLACK, 1);
    WakeupDelayBudget budget;
    for (int empty_count = 0; !is_stopping_;) {
      if (empty_count == kEmptyCheckCountMax) {
        wait_for_function();
      }
      const TimePoint start_time = std::chrono::steady_clock::now();
      if (mailbox_.has_functions()) {
        mailbox_.run_functions();
        empty_count = 0;
      } else {
        std::this_thread::sleep_for(kCheckInterval);
        ++empty_count;
      }
      const TimePoint now = std::chrono::steady_clock::now();
      budget.record_step(now - start_time, now);
      resume_time_ = budget.get_resume_time();
    }
  }

  void wait_for_function() {
    while (mailbox_.begin_sleep()) {
      eventfd_t ignored_count = 0;
      ::eventfd_read(event_.get(), &ignored_count);
      mailbox_.end_sleep();
    }
  }

  FileDescriptor event_{::eventfd(0, EFD_CLOEXEC)};
  Mailbox mailbox_{event_.get()};
  std::atomic<size_t> pending_count_ = 0;
  std::atomic<TimePoint> resume_time_{TimePoint::min()};
  bool is_stopping_ = false;  // Belongs to `thread_`.
  bool has_tried_start_ = false;
  ProcessorExclusion exclusion_;
  std::thread thread_;
};

thread_local bool are_wakeups_delegated = false;
thread_local std::unique_ptr<WakeupThread> wakeup_thread;

}  // namespace

void run_wakeup(Mailbox::Function wakeup) {
  if (are_wakeups_delegated && !wakeup_thread) {
    wakeup_thread = std::make_unique<WakeupThread>();
  }
  if (wakeup_thread &&
      (wakeup_thread->has_pending_functions() ||
       (are_wakeups_delegated && !wakeup_thread->is_suspended())) &&
      wakeup_thread->try_start()) {
    wakeup_thread->post_function(std::move(wakeup));
  } else {
    wakeup();
  }
}

void set_wakeups_delegated(bool are_delegated) {
  are_wakeups_delegated = are_delegated;
}

}  // namespace firn
