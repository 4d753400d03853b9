// A second interface of a Stream that can receive on the threads of Runtime::run_job.
#pragma once

#include <cstdint>
#include <functional>
#include <span>

#include "runtime/task.h"

namespace firn {

class JobReceiver {
 public:
  // Fills a prefix of `destination` without blocking, and returns its size. Returns 0 if no byte
  // has arrived, and also at the end of the stream or after an error, which receive() then reports.
  using Reader = std::function<size_t(std::span<uint8_t> destination)>;
  using Job = std::move_only_function<void(const Reader& reader)>;

  virtual ~JobReceiver() = default;
  // Whether a job for the `pending_size` bytes that the peer is sending would relieve the loop.
  virtual bool should_receive_in_job(size_t pending_size) = 0;
  // Waits like Stream::receive_batch(), and then runs `job` like Runtime::run_job(). It counts as a
  // receive of the stream. After a cancellation, `job` may outlive the stream.
  virtual Task<> receive_in_job(size_t pending_size, Job job) = 0;
};

}  // namespace firn
