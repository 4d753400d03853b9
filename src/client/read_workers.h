// Worker loops that send, receive, verify and copy the reads of a busy event loop, over connections
// of their own. journal/read-workers.md has the measurements.
#pragma once

#include <memory>
#include <vector>

#include "client/block_read.h"
#include "runtime/worker_loop.h"

namespace firn {

struct ReadWorkerOptions {
  size_t worker_count = 0;
  WorkerLoopFactory start_loop;
  RpcCredentials credentials;
};

// Only as many workers are in use as the rate of reads needs, because each one polls. A worker
// starts when it is first needed. Destroying this stops all access to submitted reads.
class ReadWorkers {
 public:
  ReadWorkers(const Clock& clock, ReadWorkerOptions options);
  ~ReadWorkers();

  bool is_enabled() const { return !workers_.empty(); }
  // Has a worker execute `read`, and then notifies `executed` on this loop. Both must stay valid
  // until then. Reads with the same `address_index` share a worker, and so a connection. Returns
  // false and does nothing if that worker cannot start.
  bool submit_read(size_t address_index, BlockRead& read, Condition& executed);

 private:
  class Worker;

  void update_active_count(const BlockRead& read);

  const Clock& clock_;
  ReadWorkerOptions options_;
  size_t active_count_ = 1;
  TimePoint sample_start_time_;
  Duration sample_cost_{};  // Estimated, so that the simulator makes the same choices.
  std::vector<std::unique_ptr<Worker>> workers_;
};

}  // namespace firn
