#include "runtime/uring/receive_queue.h"

#include <sys/socket.h>

#include <algorithm>

namespace firn {
namespace {

// The consumer sees the bytes of a receive call only after it has returned.
constexpr size_t kFillBytesMax = 128 * kKiB;

}  // namespace

ReceiveQueue::ReceiveQueue(std::shared_ptr<void> socket_owner, int socket)
    : socket_owner_(std::move(socket_owner)), socket_(socket) {
  std::ranges::generate(blocks_, [] { return Buffer::allocate(kBlockBytes); });
}

// The load also orders the producer's last access before the destruction, for ThreadSanitizer.
ReceiveQueue::~ReceiveQueue() {
  FIRN_CHECK(waiting_user_data_ == 0);
}

size_t ReceiveQueue::fill(CompletionPoster& poster) {
  const uint64_t block_index = produced_bytes_ / kBlockBytes;
  if (block_index == released_block_count_ + kBlockCount) {
    return 0;
  }
  const size_t offset = produced_bytes_ % kBlockBytes;
  const ssize_t size = ::recv(socket_, blocks_[block_index % kBlockCount].data() + offset,
                              std::min(kBlockBytes - offset, kFillBytesMax), MSG_DONTWAIT);
  if (size <= 0) {
    return 0;
  }
  produced_bytes_ += size;
  notify_consumer(poster);
  return size;
}

void ReceiveQueue::close(CompletionPoster& poster) {
  is_closed_ = true;
  notify_consumer(poster);
}

// Each side stores its change and then loads the other side's, all sequentially consistent. So at
// least one sees the other, and the exchange selects one.
void ReceiveQueue::notify_consumer(CompletionPoster& poster) {
  if (const uint64_t user_data = waiting_user_data_.exchange(0); user_data != 0) {
    poster.post_completion(user_data, 0);
  }
}

bool ReceiveQueue::request_completion(uint64_t user_data) {
  const auto must_wait = [this] { return produced_bytes_ == consumed_bytes_ && !is_closed_; };
  if (!must_wait()) {
    return false;
  }
  waiting_user_data_ = user_data;
  return must_wait() || waiting_user_data_.exchange(0) == 0;
}

Buffer ReceiveQueue::take_bytes(size_t size_max) {
  release_consumed_blocks();
  const size_t offset = consumed_bytes_ % kBlockBytes;
  const size_t size = std::min({size_max, produced_bytes_ - consumed_bytes_, kBlockBytes - offset});
  const Buffer& block = blocks_[consumed_bytes_ / kBlockBytes % kBlockCount];
  consumed_bytes_ += size;
  return block.slice(offset, size);
}

// The previous block usually holds the start of a request, and is free at the next call. An older
// one that is still referenced is replaced, so the producer always has room.
void ReceiveQueue::release_consumed_blocks() {
  const uint64_t current_index = consumed_bytes_ / kBlockBytes;
  for (uint64_t index = released_block_count_; index < current_index; ++index) {
    if (Buffer& block = blocks_[index % kBlockCount]; !block.is_unique()) {
      if (index + 1 == current_index) {
        return;
      }
      block = Buffer::allocate(kBlockBytes);
    }
    released_block_count_ = index + 1;
  }
}

}  // namespace firn
