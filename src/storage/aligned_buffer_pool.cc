#include "storage/aligned_buffer_pool.h"

#include <absl/container/btree_map.h>

#include <algorithm>
#include <array>
#include <bit>
#include <list>
#include <vector>

#include "format/block.h"

namespace firn::storage {
namespace {

constexpr size_t kSizeClassCount = std::bit_width(kExtentBlocksMax);
// Direct I/O pins each page of a buffer and passes it to the device as a segment of its own, which
// huge pages avoid (journal/server-cost.md). A smaller buffer would keep too much of one allocated.
constexpr size_t kHugePageBufferBytesMin = 256 * kKiB;

}  // namespace

// One allocation, which is divided into buffers of one size class and freed only as a whole.
struct AlignedBufferPool::Slab {
  size_t size_class = 0;
  Buffer memory;
  size_t used_count = 0;
};

// One buffer of a slab. It belongs to the pool's free list, or to itself while it is in use.
class AlignedBufferPool::Owner final : public BufferOwner {
 public:
  Owner(std::list<Slab>::iterator slab, std::span<uint8_t> bytes) : slab_(slab), bytes_(bytes) {}

  Buffer acquire(std::shared_ptr<State> state, size_t size);
  std::span<uint8_t> get_bytes() const { return bytes_; }
  bool is_part_of(const Slab& slab) const { return &*slab_ == &slab; }

 private:
  void release() override;

  std::list<Slab>::iterator slab_;
  std::span<uint8_t> bytes_;
  std::shared_ptr<State> state_;  // Set only while a Buffer refers to this owner.
};

struct AlignedBufferPool::State {
  std::list<Slab> used_slabs;
  std::list<Slab> unused_slabs;  // Least recently used first.
  std::array<std::vector<std::unique_ptr<Owner>>, kSizeClassCount> free_owners;
  size_t free_bytes = 0;
  // Those that allocate_message() has acquired, by the end of their bytes.
  absl::btree_map<const uint8_t*, Owner*> message_owners;

  // The caller acquires it.
  Owner& take_free_owner(uint32_t block_count) {
    FIRN_CHECK(block_count >= 1 && block_count <= kExtentBlocksMax);
    const size_t size_class = std::bit_width(block_count - 1);
    auto& owners = free_owners[size_class];
    if (owners.empty()) {
      add_slab(size_class);
    }
    Owner& owner = *owners.back().release();
    owners.pop_back();
    return owner;
  }

  void add_slab(size_t size_class) {
    const size_t buffer_bytes = size_t{kBlockBytes} << size_class;
    const Buffer memory = buffer_bytes < kHugePageBufferBytesMin
                              ? Buffer::allocate_aligned(buffer_bytes)
                              : Buffer::allocate_huge_pages(std::max(buffer_bytes, kHugePageBytes));
    const auto slab = unused_slabs.insert(unused_slabs.end(), Slab{size_class, memory});
    for (size_t offset = 0; offset < memory.size(); offset += buffer_bytes) {
      free_owners[size_class].push_back(
          std::make_unique<Owner>(slab, memory.get_span().subspan(offset, buffer_bytes)));
    }
    free_bytes += memory.size();
  }

  void evict_slabs() {
    while (free_bytes > kFreeBytesMax && !unused_slabs.empty()) {
      const Slab& slab = unused_slabs.front();
      std::erase_if(free_owners[slab.size_class],
                    [&](const auto& owner) { return owner->is_part_of(slab); });
      free_bytes -= slab.memory.size();
      unused_slabs.pop_front();
    }
  }
};

Buffer AlignedBufferPool::Owner::acquire(std::shared_ptr<State> state, size_t size) {
  state_ = std::move(state);
  state_->free_bytes -= bytes_.size();
  if (slab_->used_count++ == 0) {
    state_->used_slabs.splice(state_->used_slabs.end(), state_->unused_slabs, slab_);
  }
  return {*this, bytes_.first(size)};
}

void AlignedBufferPool::Owner::release() {
  const std::shared_ptr<State> state = std::move(state_);
  state->message_owners.erase(std::to_address(bytes_.end()));
  state->free_bytes += bytes_.size();
  state->free_owners[slab_->size_class].emplace_back(this);
  if (--slab_->used_count == 0) {
    state->unused_slabs.splice(state->unused_slabs.end(), state->used_slabs, slab_);
  }
  state->evict_slabs();  // May destroy this object.
}

AlignedBufferPool::AlignedBufferPool() : state_(std::make_shared<State>()) {}

Buffer AlignedBufferPool::allocate_blocks(uint32_t block_count) {
  return state_->take_free_owner(block_count).acquire(state_, size_t{block_count} * kBlockBytes);
}

// The message follows as many bytes as the trailers of a record of its size take.
Buffer AlignedBufferPool::allocate_message(size_t size) {
  const uint32_t block_count = get_record_block_count(size);
  if (block_count == 0 || block_count > kExtentBlocksMax) {
    return Buffer::allocate(size);
  }
  Owner& owner = state_->take_free_owner(block_count);
  state_->message_owners.emplace(std::to_address(owner.get_bytes().end()), &owner);
  return owner.acquire(state_, get_trailer_bytes(size) + size).slice(get_trailer_bytes(size));
}

Buffer AlignedBufferPool::allocate_record_blocks(const Buffer& record) {
  const uint32_t block_count = get_record_block_count(record.size());
  const auto entry = state_->message_owners.upper_bound(record.data());
  if (record.is_unique() && entry != state_->message_owners.end() &&
      std::less_equal()(entry->second->get_bytes().data(), record.data())) {
    return {*entry->second, entry->second->get_bytes().first(size_t{block_count} * kBlockBytes)};
  }
  return allocate_blocks(block_count);
}

size_t AlignedBufferPool::get_allocated_bytes() const {
  size_t allocated_bytes = 0;
  for (const std::list<Slab>* slabs : {&state_->used_slabs, &state_->unused_slabs}) {
    for (const Slab& slab : *slabs) {
      allocated_bytes += slab.memory.size();
    }
  }
  return allocated_bytes;
}

}  // namespace firn::storage
