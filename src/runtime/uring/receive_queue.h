// A ring of blocks that the receive thread fills from a socket and the event loop drains.
#pragma once

#include <array>
#include <atomic>
#include <memory>

#include "base/buffer.h"
#include "base/units.h"
#include "runtime/uring/completion_poster.h"

namespace firn {

// One producer and one consumer, whose thread also creates and destroys the queue. Until close(),
// only the producer receives from the socket. The socket reports its end again to a later receive.
class ReceiveQueue {
 public:
  // `socket_owner` keeps `socket` open.
  ReceiveQueue(std::shared_ptr<void> socket_owner, int socket);
  ~ReceiveQueue();

  // Producer. Makes at most one receive call, which does not block, and returns its byte count.
  size_t fill(CompletionPoster& poster);
  // Producer. No fill() may follow.
  void close(CompletionPoster& poster);

  // Consumer. Returns at most `size_max` bytes, or none, without copying them. They may be
  // retained.
  Buffer take_bytes(size_t size_max);
  // Consumer. Whether the queue is closed and empty.
  bool is_drained() const { return is_closed_ && produced_bytes_ == consumed_bytes_; }
  // Consumer. Returns true if the producer will post the completion `user_data` when there are
  // bytes or the queue closes. Returns false if that is already so.
  bool request_completion(uint64_t user_data);

 private:
  // A request that spans two blocks is copied.
  static constexpr size_t kBlockBytes = 512 * kKiB;
  static constexpr size_t kBlockCount = 4;
  static constexpr size_t kCacheLineBytes = 64;

  void notify_consumer(CompletionPoster& poster);
  void release_consumed_blocks();

  std::shared_ptr<void> socket_owner_;
  int socket_;
  // The producer owns those from `produced_bytes_` to `released_block_count_ + kBlockCount`.
  std::array<Buffer, kBlockCount> blocks_;
  std::atomic<uint64_t> released_block_count_ = 0;
  alignas(kCacheLineBytes) std::atomic<uint64_t> produced_bytes_ = 0;
  std::atomic<bool> is_closed_ = false;
  std::atomic<uint64_t> waiting_user_data_ = 0;
  alignas(kCacheLineBytes) uint64_t consumed_bytes_ = 0;
};

}  // namespace firn
