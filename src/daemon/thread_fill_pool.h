// The FillPool of production.
#pragma once

#include <thread>

#include "runtime/uring/job_pool.h"
#include "volume/log/payload_fill.h"

namespace firn {

class ThreadFillPool final : public FillPool {
 public:
  explicit ThreadFillPool(size_t thread_count) : jobs_("firn-fill", thread_count, kPollDuration) {}

  bool accepts_write(size_t payload_bytes, bool has_backlog) override {
    return has_backlog && payload_bytes >= kPayloadBytesMin && payload_bytes <= kPayloadBytesMax;
  }
  void submit_fill(std::shared_ptr<PayloadFill> fill) override {
    jobs_.submit_job(JobLength::Short, [fill = std::move(fill)] { fill->try_run(); });
  }
  void wait_for_fill(PayloadFill& fill) override {
    while (!fill.is_finished()) {
      std::this_thread::yield();
    }
  }
  // One iteration of the event loop.
  Duration get_poll_interval() override { return 0ns; }

 private:
  // Bridges the other work of a volume's thread between two batches of requests.
  static constexpr Duration kPollDuration = 200us;
  // A smaller copy costs less than its hand-off.
  static constexpr size_t kPayloadBytesMin = 16 * kKiB;
  // A staged write is not split, so it can leave this much of a segment unused.
  static constexpr size_t kPayloadBytesMax = 128 * kKiB;

  JobPool jobs_;
};

}  // namespace firn
