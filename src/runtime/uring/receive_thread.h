// A thread that receives from busy Unix sockets ahead of the event loop. The kernel's part of a
// receive, which copies, frees pages and wakes the sender, is a third of the cost of a write.
#pragma once

#include <condition_variable>
#include <mutex>
#include <thread>
#include <vector>

#include "runtime/uring/rate_credit.h"
#include "runtime/uring/receive_queue.h"

namespace firn {

// The event loop's thread owns it. It polls its sockets, and closes the queue of one whose rate
// does not justify that.
class ReceiveThread {
 public:
  explicit ReceiveThread(std::unique_ptr<CompletionPoster> poster);
  // Every queue must be closed.
  ~ReceiveThread();

  // `queue` must stay valid until the completion `user_data`, which follows its close.
  void add_queue(ReceiveQueue& queue, uint64_t user_data);
  // Whether a queue is open, or was a moment ago.
  bool is_active() const { return job_count_.load(std::memory_order_relaxed) != 0; }

 private:
  struct Job {
    ReceiveQueue* queue = nullptr;
    uint64_t user_data = 0;
    RateCredit credit;
  };

  void run_thread();
  // Returns false if the thread is to stop.
  bool take_added_jobs(std::vector<Job>& jobs);

  std::unique_ptr<CompletionPoster> poster_;
  std::atomic<uint32_t> job_count_ = 0;
  std::atomic<bool> is_changed_ = false;  // Lets the thread skip the mutex.
  std::condition_variable changed_;
  std::mutex mutex_;  // Guards the following two members.
  std::vector<Job> added_jobs_;
  bool stopping_ = false;
  std::thread thread_;
};

}  // namespace firn
