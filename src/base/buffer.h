// Reference-counted byte ranges. The count is not atomic: one thread owns all references to an
// allocation, although another thread may read the bytes while the owner holds a reference.
#pragma once

#include <absl/container/inlined_vector.h>

#include <cstddef>
#include <cstdint>
#include <span>
#include <string_view>
#include <utility>

#include "base/result.h"

namespace firn {

using ByteSpan = std::span<const uint8_t>;

inline constexpr size_t kHugePageBytes = size_t{2} << 20;

// Owner of the memory behind one or more Buffers.
class BufferOwner {
 public:
  BufferOwner() = default;
  BufferOwner(const BufferOwner&) = delete;
  BufferOwner& operator=(const BufferOwner&) = delete;
  virtual ~BufferOwner() = default;

 private:
  friend class Buffer;
  // Called when the last Buffer is destroyed.
  virtual void release() = 0;
  uint32_t reference_count_ = 0;
};

class Buffer {
 public:
  Buffer() = default;
  Buffer(BufferOwner& owner, std::span<uint8_t> bytes) : owner_(&owner), bytes_(bytes) {
    ++owner_->reference_count_;
  }
  Buffer(const Buffer& other) : owner_(other.owner_), bytes_(other.bytes_) {
    if (owner_ != nullptr) {
      ++owner_->reference_count_;
    }
  }
  Buffer(Buffer&& other) noexcept
      : owner_(std::exchange(other.owner_, nullptr)), bytes_(std::exchange(other.bytes_, {})) {}
  Buffer& operator=(Buffer other) noexcept {
    std::swap(owner_, other.owner_);
    std::swap(bytes_, other.bytes_);
    return *this;
  }
  ~Buffer() {
    if (owner_ != nullptr && --owner_->reference_count_ == 0) {
      owner_->release();
    }
  }

  // The content is uninitialized.
  static Buffer allocate(size_t size);
  // The content is uninitialized and starts at a multiple of 4096, as O_DIRECT requires.
  static Buffer allocate_aligned(size_t size);
  // Likewise, and physically contiguous where the kernel has huge pages to spare. `size` is a
  // multiple of kHugePageBytes.
  static Buffer allocate_huge_pages(size_t size);
  static Buffer allocate_zeroed(size_t size);
  static Buffer copy_from(ByteSpan bytes);

  uint8_t* data() const { return bytes_.data(); }
  size_t size() const { return bytes_.size(); }
  bool empty() const { return bytes_.empty(); }
  std::span<uint8_t> get_span() const { return bytes_; }
  bool is_unique() const { return owner_ != nullptr && owner_->reference_count_ == 1; }

  // Returns a reference to `size` bytes at `offset`, without copying.
  Buffer slice(size_t offset, size_t size) const {
    FIRN_CHECK(offset <= bytes_.size() && size <= bytes_.size() - offset);
    Buffer result = *this;
    result.bytes_ = bytes_.subspan(offset, size);
    return result;
  }
  Buffer slice(size_t offset) const { return slice(offset, size() - offset); }

 private:
  BufferOwner* owner_ = nullptr;
  std::span<uint8_t> bytes_;
};

// Buffers whose concatenation is one message.
using BufferChain = absl::InlinedVector<Buffer, 4>;

// Returns the end of the copy. g++ 12 compiles std::ranges::copy from const bytes to a byte loop.
uint8_t* copy_bytes(ByteSpan source, uint8_t* destination);

size_t get_total_size(const BufferChain& chain);
size_t get_total_size(std::span<const ByteSpan> parts);
Buffer concatenate_buffers(const BufferChain& chain);

inline ByteSpan as_byte_span(std::string_view text) {
  return {reinterpret_cast<const uint8_t*>(text.data()), text.size()};
}

inline std::string_view as_string_view(ByteSpan bytes) {
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

}  // namespace firn
