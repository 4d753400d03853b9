// Reuses aligned I/O buffers, most recently released first, so that they stay in the CPU cache.
#pragma once

#include <memory>

#include "base/buffer.h"
#include "base/units.h"

namespace firn::storage {

// Buffers may outlive the pool.
class AlignedBufferPool {
 public:
  // Bounds the memory that the pool keeps while no buffer is in use.
  static constexpr size_t kFreeBytesMax = 32 * kMiB;

  AlignedBufferPool();

  // The content is uninitialized. `block_count` is in [1, kExtentBlocksMax].
  Buffer allocate_blocks(uint32_t block_count);
  // Returns `size` uninitialized bytes for a message that may contain a record.
  Buffer allocate_message(size_t size);
  // Returns the blocks for frame_record(`record`). If `record` is the only reference to a buffer of
  // allocate_message(), they overlap it, so that framing writes only to cached memory.
  Buffer allocate_record_blocks(const Buffer& record);
  // Of all used and free buffers.
  size_t get_allocated_bytes() const;

 private:
  struct State;
  struct Slab;
  class Owner;
  std::shared_ptr<State> state_;
};

}  // namespace firn::storage
