#include "runtime/stream_reader.h"

#include <algorithm>
#include <cstring>

namespace firn {

Task<Result<Buffer>> StreamReader::read(size_t size) {
  while (end_ - begin_ < size) {
    reserve_buffer(size);
    const Result<size_t> received_size = co_await stream_.receive(buffer_.slice(end_));
    FIRN_CO_RETURN_IF_ERROR(received_size);
    end_ += *received_size;
  }
  begin_ += size;
  co_return buffer_.slice(begin_ - size, size);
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
