#include "frontend/read_ahead_stream.h"

#include <algorithm>

namespace firn {
namespace {

constexpr size_t kChunkBytes = 256 * kKiB;

}  // namespace

void ReadAheadStream::start_read_ahead() {
  if (!is_receiving_) {
    is_read_ahead_requested_ = true;
    if (tasks_.empty()) {
      tasks_.spawn(read_ahead());
    }
  }
}

Task<> ReadAheadStream::read_ahead() {
  Buffer free_space;
  while (is_read_ahead_requested_ && !end_ && buffered_bytes_ < kReadAheadBytesMax) {
    if (free_space.empty()) {
      free_space = Buffer::allocate(kChunkBytes);
    }
    const Result<size_t> size = co_await base_->receive(free_space);
    if (size) {
      chunks_.push_back(free_space.slice(0, *size));
      free_space = free_space.slice(*size);
      buffered_bytes_ += *size;
    } else {
      end_ = size.error();
    }
    received_.notify_all();
  }
}

Task<Buffer> ReadAheadStream::take_received_bytes(size_t size_max) {
  Buffer bytes;
  if (chunks_.empty() && tasks_.empty() && !end_) {
    is_receiving_ = true;
    bytes = co_await base_->take_received_bytes(size_max);
    is_receiving_ = false;
  }
  co_return bytes;
}

Task<Result<size_t>> ReadAheadStream::receive(Buffer destination) {
  is_receiving_ = true;
  is_read_ahead_requested_ = false;
  while (chunks_.empty() && !tasks_.empty()) {
    co_await received_.wait();
  }
  Result<size_t> size;
  if (!chunks_.empty()) {
    Buffer& chunk = chunks_.front();
    size = std::min(chunk.size(), destination.size());
    copy_bytes(chunk.get_span().first(*size), destination.data());
    buffered_bytes_ -= *size;
    chunk = chunk.slice(*size);
    if (chunk.empty()) {
      chunks_.pop_front();
    }
  } else if (end_) {
    size = std::unexpected(*end_);
  } else {
    size = co_await base_->receive(std::move(destination));
  }
  is_receiving_ = false;
  co_return size;
}

}  // namespace firn
