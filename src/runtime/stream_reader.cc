#include "runtime/stream_reader.h"

#include <algorithm>
#include <cstring>

namespace firn {

// Taken bytes are copied only for a read that does not lie within one run of them.
Task<Result<Buffer>> StreamReader::read(size_t size) {
  while (end_ - begin_ < size) {
    if (begin_ == end_ && taken_bytes_.size() >= size) {
      co_return std::exchange(taken_bytes_, taken_bytes_.slice(size)).slice(0, size);
    }
    if (begin_ != end_) {
      move_taken_bytes(size);
      if (end_ - begin_ == size) {
        break;
      }
    }
    Buffer next = co_await stream_.take_received_bytes(buffer_size_);
    if (taken_bytes_.try_extend(next)) {
      continue;
    }
    move_taken_bytes(size);
    taken_bytes_ = std::move(next);
    if (taken_bytes_.empty()) {
      reserve_buffer(size);
      const Result<size_t> received_size = co_await stream_.receive(buffer_.slice(end_));
      FIRN_CO_RETURN_IF_ERROR(received_size);
      end_ += *received_size;
    }
  }
  begin_ += size;
  co_return buffer_.slice(begin_ - size, size);
}

// Moves taken bytes to the buffer until that holds `size` bytes.
void StreamReader::move_taken_bytes(size_t size) {
  if (const size_t count = std::min(taken_bytes_.size(), size - (end_ - begin_)); count != 0) {
    reserve_buffer(size);
    copy_bytes(taken_bytes_.get_span().first(count), buffer_.data() + end_);
    end_ += count;
    taken_bytes_ = taken_bytes_.slice(count);
  }
}

void StreamReader::reserve_buffer(size_t size) {
  const size_t buffered_size = end_ - begin_;
  // Restarting an empty, unshared buffer keeps receives in memory that is already cached.
  if (buffer_.size() - begin_ < size || (buffered_size == 0 && buffer_.is_unique())) {
    const size_t capacity = std::max(size, buffer_size_);
    Buffer next =
        buffer_.is_unique() && buffer_.size() == capacity ? buffer_ : Buffer::allocate(capacity);
    if (buffered_size != 0) {
      std::memmove(next.data(), buffer_.data() + begin_, buffered_size);
    }
    buffer_ = std::move(next);
    begin_ = 0;
    end_ = buffered_size;
  }
}

}  // namespace firn
