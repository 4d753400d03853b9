#include "runtime/uring/receive_thread.h"

namespace firn {
namespace {

// Outlasts a sender's wake-up.
constexpr Duration kInitialPollTime = 2ms;
// Outlasts a delay of the event loop, which would otherwise have to catch up without this thread.
constexpr Duration kPollTimeMax = 32ms;

}  // namespace

ReceiveThread::ReceiveThread(std::unique_ptr<CompletionPoster> poster)
    : poster_(std::move(poster)), thread_([this] { run_thread(); }) {}

ReceiveThread::~ReceiveThread() {
  {
    const std::scoped_lock lock(mutex_);
    stopping_ = true;
    is_changed_ = true;
  }
  changed_.notify_one();
  thread_.join();
}

void ReceiveThread::add_queue(ReceiveQueue& queue, uint64_t user_data) {
  {
    const std::scoped_lock lock(mutex_);
    added_jobs_.push_back({&queue, user_data, RateCredit(kInitialPollTime, kPollTimeMax)});
    ++job_count_;
    is_changed_ = true;
  }
  changed_.notify_one();
}

bool ReceiveThread::take_added_jobs(std::vector<Job>& jobs) {
  std::unique_lock lock(mutex_);
  changed_.wait(lock, [&] { return is_changed_ || !jobs.empty(); });
  is_changed_ = false;
  jobs.insert(jobs.end(), added_jobs_.begin(), added_jobs_.end());
  added_jobs_.clear();
  return !stopping_;
}

void ReceiveThread::run_thread() {
  ::pthread_setname_np(::pthread_self(), "firn-receiver");
  std::vector<Job> jobs;
  while ((!jobs.empty() && !is_changed_) || take_added_jobs(jobs)) {
    size_t received_bytes = 0;
    for (auto job = jobs.begin(); job != jobs.end();) {
      const size_t size = job->queue->fill(*poster_);
      received_bytes += size;
      // Each socket needs only its share of the rate that justifies this thread.
      if (job->credit.add_bytes(size * jobs.size()) > 0ns) {
        ++job;
        continue;
      }
      --job_count_;
      job->queue->close(*poster_);
      poster_->post_completion(job->user_data, 0);
      job = jobs.erase(job);
    }
    if (received_bytes == 0) {
      std::this_thread::yield();
    }
  }
}

}  // namespace firn
