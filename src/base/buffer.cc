#include "base/buffer.h"

#include <sys/mman.h>

#include <algorithm>
#include <new>

namespace firn {
namespace {

constexpr size_t kPageBytes = 4096;

// Shares one allocation with the bytes that follow it.
class InlineOwner final : public BufferOwner {
  void release() override {
    this->~InlineOwner();
    ::operator delete(this);
  }
};

class AlignedOwner final : public BufferOwner {
 public:
  AlignedOwner(size_t size, size_t alignment)
      : alignment_(std::align_val_t{alignment}),
        bytes_(static_cast<uint8_t*>(::operator new(size, alignment_))) {}
  ~AlignedOwner() override { ::operator delete(bytes_, alignment_); }
  uint8_t* get_bytes() const { return bytes_; }

 private:
  void release() override { delete this; }
  std::align_val_t alignment_;
  uint8_t* bytes_;
};

}  // namespace

Buffer Buffer::allocate(size_t size) {
  auto* memory = static_cast<uint8_t*>(::operator new(sizeof(InlineOwner) + size));
  return {*new (memory) InlineOwner, {memory + sizeof(InlineOwner), size}};
}

Buffer Buffer::allocate_aligned(size_t size) {
  auto* owner = new AlignedOwner(size, kPageBytes);
  return {*owner, {owner->get_bytes(), size}};
}

Buffer Buffer::allocate_huge_pages(size_t size) {
  auto* owner = new AlignedOwner(size, kHugePageBytes);
  ::madvise(owner->get_bytes(), size, MADV_HUGEPAGE);
  return {*owner, {owner->get_bytes(), size}};
}

Buffer Buffer::allocate_zeroed(size_t size) {
  Buffer buffer = allocate(size);
  std::ranges::fill(buffer.get_span(), 0);
  return buffer;
}

Buffer Buffer::copy_from(ByteSpan bytes) {
  Buffer buffer = allocate(bytes.size());
  copy_bytes(bytes, buffer.data());
  return buffer;
}

uint8_t* copy_bytes(ByteSpan source, uint8_t* destination) {
  return std::copy(source.data(), source.data() + source.size(), destination);
}

size_t get_total_size(const BufferChain& chain) {
  size_t total_size = 0;
  for (const Buffer& buffer : chain) {
    total_size += buffer.size();
  }
  return total_size;
}

size_t get_total_size(std::span<const ByteSpan> parts) {
  size_t total_size = 0;
  for (const ByteSpan part : parts) {
    total_size += part.size();
  }
  return total_size;
}

Buffer concatenate_buffers(const BufferChain& chain) {
  Buffer result = Buffer::allocate(get_total_size(chain));
  uint8_t* output = result.data();
  for (const Buffer& buffer : chain) {
    output = copy_bytes(buffer.get_span(), output);
  }
  return result;
}

}  // namespace firn
