#include "storage/aligned_buffer_pool.h"

#include <array>
#include <bit>
#include <vector>

#include "format/block.h"

namespace firn::storage {
namespace {

constexpr size_t kCachedBytesMax = 32 * kMiB;
constexpr size_t kSizeClassCount = std::bit_width(kExtentBlocksMax);
// Direct I/O pins each page of a buffer and passes it to the device as a segment of its own, which
// huge pages avoid (journal/server-cost.md). A smaller buffer would keep too much of one allocated.
constexpr size_t kHugePageBufferBytesMin = 256 * kKiB;

}  // namespace

struct AlignedBufferPool::FreeLists {
  std::array<std::vector<std::unique_ptr<Owner>>, kSizeClassCount> owners;
  size_t cached_bytes = 0;
  Buffer huge_page_remainder;

  Buffer allocate_memory(size_t size) {
    if (size < kHugePageBufferBytesMin) {
      return Buffer::allocate_aligned(size);
    }
    if (size >= kHugePageBytes) {
      return Buffer::allocate_huge_pages(size);
    }
    if (huge_page_remainder.size() < size) {
      huge_page_remainder = Buffer::allocate_huge_pages(kHugePageBytes);
    }
    return std::exchange(huge_page_remainder, huge_page_remainder.slice(size)).slice(0, size);
  }
};

class AlignedBufferPool::Owner final : public BufferOwner {
 public:
  Owner(size_t size_class, Buffer memory) : size_class_(size_class), memory_(std::move(memory)) {}

  Buffer acquire(std::shared_ptr<FreeLists> free_lists, size_t size) {
    free_lists_ = std::move(free_lists);
    return {*this, memory_.get_span().first(size)};
  }

 private:
  void release() override {
    const std::shared_ptr<FreeLists> free_lists = std::move(free_lists_);
    std::unique_ptr<Owner> self(this);
    if (free_lists->cached_bytes + memory_.size() <= kCachedBytesMax) {
      free_lists->cached_bytes += memory_.size();
      free_lists->owners[size_class_].push_back(std::move(self));
    }
  }

  size_t size_class_;
  Buffer memory_;
  std::shared_ptr<FreeLists> free_lists_;  // Set only while a Buffer refers to this owner.
};

AlignedBufferPool::AlignedBufferPool() : free_lists_(std::make_shared<FreeLists>()) {}

Buffer AlignedBufferPool::allocate_blocks(uint32_t block_count) {
  FIRN_CHECK(block_count >= 1 && block_count <= kExtentBlocksMax);
  const size_t size_class = std::bit_width(block_count - 1);
  auto& owners = free_lists_->owners[size_class];
  std::unique_ptr<Owner> owner;
  if (owners.empty()) {
    owner = std::make_unique<Owner>(size_class,
                                    free_lists_->allocate_memory(kBlockBytes << size_class));
  } else {
    owner = std::move(owners.back());
    owners.pop_back();
    free_lists_->cached_bytes -= kBlockBytes << size_class;
  }
  return owner.release()->acquire(free_lists_, size_t{block_count} * kBlockBytes);
}

}  // namespace firn::storage
