// Buffered reads of exact sizes from a Stream.
#pragma once

#include "runtime/runtime.h"

namespace firn {

class StreamReader {
 public:
  // One receive requests up to `buffer_size` bytes, or the size of the read if that is larger.
  StreamReader(Stream& stream, size_t buffer_size) : stream_(stream), buffer_size_(buffer_size) {}

  // Returns the next `size` bytes. The result refers to a receive buffer and keeps all of it
  // allocated, so copy bytes that are retained for long.
  Task<Result<Buffer>> read(size_t size);
  // After a failed read: the bytes that were received and not returned.
  Buffer get_unread_bytes() const { return buffer_.slice(begin_, end_ - begin_); }
  // Before the first read: `bytes` precede those of the stream.
  void set_unread_bytes(Buffer bytes) {
    end_ = bytes.size();
    buffer_ = std::move(bytes);
  }

 private:
  // Makes room for `size` bytes from begin_.
  void reserve_buffer(size_t size);

  Stream& stream_;
  size_t buffer_size_;
  Buffer buffer_;
  size_t begin_ = 0;
  size_t end_ = 0;
};

}  // namespace firn
