// The unsent bytes of a stream. They are encoded and written either by the stream's own thread, or
// in a job, so that large messages do not delay its event loop. journal/thread-roles.md has the
// measurements.
#pragma once

#include <deque>
#include <functional>
#include <memory>

#include "runtime/send_encoder.h"
#include "runtime/task.h"

namespace firn {

class SendQueue {
 public:
  // Copies a prefix of `parts` without blocking, and returns its size, or a negated errno. In a
  // job, it runs on another thread and may outlive the queue.
  using Writer = std::function<ssize_t(std::span<const ByteSpan> parts)>;
  // See Runtime::run_job.
  using JobRunner = std::function<Task<>(std::move_only_function<void()> job)>;

  // A transfer ends after this many bytes, about what a socket buffer takes at once.
  static constexpr size_t kTransferBytesMax = 2 * kMiB;

  struct Outcome {
    bool is_blocked = false;  // The writer has not taken all that it was offered.
    int error_number = 0;     // If it is set, the queue must be cleared.
  };

  SendQueue();

  // `encoder` may be null. All others that one queue gets are the same.
  void push_bytes(Buffer bytes, const std::shared_ptr<SendEncoder>& encoder);
  // Encoded bytes count with the size that they had before.
  size_t get_size() const { return size_; }
  // Discards the bytes. A job in progress may still write its part of them.
  void clear();

  // One transfer at a time. After cancelling one, clear the queue.
  Outcome transfer_bytes(const Writer& writer);
  Task<Outcome> transfer_bytes_in_job(JobRunner run_job, Writer writer);

 private:
  struct Item {
    Buffer bytes;
    bool is_encoded = false;
  };
  class Transfer;

  void begin_transfer();
  Outcome end_transfer();

  std::deque<Item> items_;  // They follow those of `transfer_`.
  std::shared_ptr<SendEncoder> encoder_;
  std::shared_ptr<Transfer> transfer_;
  size_t size_ = 0;
};

}  // namespace firn
