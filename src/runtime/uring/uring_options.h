// Tuning of one io_uring event loop.
#pragma once

#include <memory>

#include "base/units.h"

namespace firn {

class JobPool;

// A loop runs a job itself while it needs less than this share of a processor, including its jobs.
// A hand-off adds processor time, so it pays only where the loop could become the limit.
struct JobLoadThresholds {
  double large_send = 0;
  double small_send = 0;
  double other = 0;
};

struct UringOptions {
  // The kernel charges both queues to the user's memlock limit: 20 KiB with these values. Neither
  // limits the number of operations in flight.
  unsigned submission_queue_entries = 128;
  unsigned completion_queue_entries = 512;
  // Runs the jobs of Runtime::run_job, including large sends. Several loops may share it.
  std::shared_ptr<JobPool> job_pool;
  JobLoadThresholds job_load_thresholds;
  // While client events follow each other within this time, the loop polls for the next one. That
  // doubles an agent's commit rate at depth 1. Servers leave it off, because it gained nothing
  // there; see journal/hot-path.md.
  Duration poll_duration = 0ns;
  // The loop polls for up to this long after it has submitted a small transfer to a fast disk.
  Duration disk_poll_duration = 0ns;
};

}  // namespace firn
