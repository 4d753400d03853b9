#include "base/buffer.h"

#include <sys/mman.h>

#include <algorithm>
#include <memory>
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
  explicit AlignedOwner(size_t size)
      : bytes_(static_cast<uint8_t*>(::operator new(size, kAlignment))) {}
  ~AlignedOwner() override { ::operator delete(bytes_, kAlignment); }
  uint8_t* get_bytes() const { return bytes_; }

 private:
  static constexpr std::align_val_t kAlignment{kPageBytes};

  void release() override { delete this; }
  uint8_t* bytes_;
};

// Has its own mapping, because MADV_HUGEPAGE stays on a range of the heap after its deallocation.
// Any small allocation there would make a whole huge page resident.
class HugePageOwner final : public BufferOwner {
 public:
  explicit HugePageOwner(size_t size)
      : mapping_bytes_(size + kHugePageBytes),
        mapping_(::mmap(nullptr, mapping_bytes_, PROT_READ | PROT_WRITE,
                        MAP_PRIVATE | MAP_ANONYMOUS, -1, 0)) {
    if (mapping_ == MAP_FAILED) {
      throw std::bad_alloc();
    }
    void* start = mapping_;
    size_t remaining_bytes = mapping_bytes_;
    bytes_ = static_cast<uint8_t*>(std::align(kHugePageBytes, size, start, remaining_bytes));
    ::madvise(bytes_, size, MADV_HUGEPAGE);
  }
  ~HugePageOwner() override { ::munmap(mapping_, mapping_bytes_); }
  uint8_t* get_bytes() const { return bytes_; }

 private:
  void release() override { delete this; }
  size_t mapping_bytes_;
  void* mapping_;
  uint8_t* bytes_ = nullptr;
};

}  // namespace

Buffer Buffer::allocate(size_t size) {
  auto* memory = static_cast<uint8_t*>(::operator new(sizeof(InlineOwner) + size));
  return {*new (memory) InlineOwner, {memory + sizeof(InlineOwner), size}};
}

Buffer Buffer::allocate_aligned(size_t size) {
  auto* owner = new AlignedOwner(size);
  return {*owner, {owner->get_bytes(), size}};
}

Buffer Buffer::allocate_huge_pages(size_t size) {
  auto* owner = new HugePageOwner(size);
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

Buffer concatenate_buffers(const BufferChain& chain) {
  Buffer result = Buffer::allocate(get_total_size(chain));
  uint8_t* output = result.data();
  for (const Buffer& buffer : chain) {
    output = copy_bytes(buffer.get_span(), output);
  }
  return result;
}

}  // namespace firn
