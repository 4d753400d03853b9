// The data of a write, which may be scattered and may change at any time.
#pragma once

#include "base/buffer.h"

namespace firn {

// Yields each byte once, so that a checksum can only describe the copy.
class WritePayload {
 public:
  // The size and alignment, in the volume, of the blocks that are not stored if they are zero.
  static constexpr size_t kZeroBlockBytes = 4096;

  // `data_bytes`, and then whole zero blocks.
  struct Run {
    size_t data_bytes = 0;
    size_t zero_bytes = 0;
  };

  WritePayload() = default;
  // NOLINTNEXTLINE(google-explicit-constructor): a Buffer is the usual payload.
  WritePayload(Buffer buffer)
      : buffer_(std::move(buffer)), cursor_{buffer_.get_span()}, size_(buffer_.size()) {}
  // `segments` have `size` bytes together. They and their memory must outlive the payload.
  WritePayload(std::span<const ByteSpan> segments, size_t size)
      : cursor_{{}, segments}, size_(size) {}

  // The bytes that are still to be copied.
  size_t size() const { return size_; }
  // Returns the same bytes without a reference to their buffer, for another thread.
  WritePayload get_view() const {
    WritePayload view;
    view.cursor_ = cursor_;
    view.size_ = size_;
    return view;
  }
  // Whether its owner can still change it.
  bool is_mutable() const { return size_ != 0 && buffer_.empty(); }
  // Consumes as many bytes as `destination` has.
  void copy_to(std::span<uint8_t> destination);
  // Like copy_to(), and returns the CRC32C of the copy. A large copy bypasses the cache, for a
  // destination that only other cores and devices read. Its address and size are multiples of 64.
  uint32_t copy_with_checksum(std::span<uint8_t> destination);
  // Consumes `size` bytes without reading them.
  void skip_bytes(size_t size);
  // Describes the remaining bytes, which start at `volume_offset`, up to the end of the first
  // consecutive zero blocks, or else all of them. Each of the zero bytes was read as 0. For a
  // mutable payload, another call can have another result.
  Run find_next_run(uint64_t volume_offset) const;
  // Whether the remaining bytes are only zero blocks. Stops at the first block that is not.
  bool has_only_zero_blocks(uint64_t volume_offset) const;

 private:
  // Each function requires that its bytes exist.
  struct Cursor {
    ByteSpan get_next_bytes();
    // Returns at least one byte.
    ByteSpan consume_bytes(size_t size_max);
    void skip_bytes(size_t size);
    // Returns whether the block is zero.
    bool consume_block();

    ByteSpan current;
    std::span<const ByteSpan> later_segments;
  };

  Buffer buffer_;
  Cursor cursor_;
  size_t size_ = 0;
};

}  // namespace firn
