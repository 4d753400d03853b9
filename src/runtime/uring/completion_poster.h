// Completes operations of an event loop from another thread.
#pragma once

#include <liburing.h>

#include <cstdint>
#include <memory>

namespace firn {

// One thread at a time uses a poster.
class CompletionPoster {
 public:
  // Posts to the ring `ring_descriptor`. Returns null at the memlock or file descriptor limit.
  static std::unique_ptr<CompletionPoster> create(int ring_descriptor);
  CompletionPoster(const CompletionPoster&) = delete;
  CompletionPoster& operator=(const CompletionPoster&) = delete;
  ~CompletionPoster() { io_uring_queue_exit(&ring_); }

  void post_completion(uint64_t user_data, int result);

 private:
  CompletionPoster(const io_uring& ring, int ring_descriptor)
      : ring_(ring), ring_descriptor_(ring_descriptor) {}

  // Returns whether the latest message has failed and must be posted again.
  bool take_failure(uint64_t user_data);

  io_uring ring_;
  int ring_descriptor_;
};

}  // namespace firn
