// The data of a write, which may be scattered and may change at any time.
#pragma once

#include "base/buffer.h"

namespace firn {

// Yields each byte once, so that a checksum can only describe the copy.
class WritePayload {
 public:
  WritePayload() = default;
  // NOLINTNEXTLINE(google-explicit-constructor): a Buffer is the usual payload.
  WritePayload(Buffer buffer)
      : buffer_(std::move(buffer)), current_(buffer_.get_span()), size_(buffer_.size()) {}
  // `segments` have `size` bytes together. They and their memory must outlive the payload.
  WritePayload(std::span<const ByteSpan> segments, size_t size)
      : later_segments_(segments), size_(size) {}

  // The bytes that are still to be copied.
  size_t size() const { return size_; }
  // Whether its owner can still change it.
  bool is_mutable() const { return size_ != 0 && buffer_.empty(); }
  // Consumes as many bytes as `destination` has.
  void copy_to(std::span<uint8_t> destination);
  // Like copy_to(), and returns the CRC32C of the copy. A large copy bypasses the cache, for a
  // destination that only other cores and devices read. Its address and size are multiples of 64.
  uint32_t copy_with_checksum(std::span<uint8_t> destination);

 private:
  // Requires size() > 0.
  ByteSpan get_next_bytes();

  Buffer buffer_;
  ByteSpan current_;
  std::span<const ByteSpan> later_segments_;
  size_t size_ = 0;
};

}  // namespace firn
