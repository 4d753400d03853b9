#include "base/write_payload.h"

#ifdef __x86_64__
#include <emmintrin.h>
#endif

#include <algorithm>
#include <array>
#include <cstring>
#include <utility>

#include "base/checksum.h"

namespace firn {
namespace {

constexpr size_t kLineBytes = 64;

// memcmp() may read a byte again after a mismatch, so its result is unreliable if `bytes` change.
bool is_zero(ByteSpan bytes) {
  for (; bytes.size() >= kLineBytes; bytes = bytes.subspan(kLineBytes)) {
    uint64_t bits = 0;
#pragma GCC unroll 8
    for (size_t offset = 0; offset < kLineBytes; offset += sizeof(uint64_t)) {
      uint64_t word = 0;
      std::memcpy(&word, &bytes[offset], sizeof(word));
      bits |= word;
    }
    if (bits != 0) {
      return false;
    }
  }
  return std::ranges::all_of(bytes, [](uint8_t byte) { return byte == 0; });
}

#ifdef __x86_64__
// Reads each byte of `source` once, and stores it to `cached`, which may be the same address, and
// past the cache to `destination`. Prefetches as much of `next_source`.
void stream_bytes(ByteSpan source, uint8_t* cached, uint8_t* destination, ByteSpan next_source) {
  for (size_t line = 0; line < source.size(); line += kLineBytes) {
    __builtin_prefetch(&next_source[std::min(line, next_source.size() - 1)]);
#pragma GCC unroll 4
    for (size_t offset = 0; offset < kLineBytes; offset += sizeof(__m128i)) {
      __m128i value = _mm_loadu_si128(reinterpret_cast<const __m128i*>(&source[line + offset]));
      asm("" : "+x"(value));  // Keeps the compiler from loading it for each store.
      _mm_store_si128(reinterpret_cast<__m128i*>(&cached[line + offset]), value);
      _mm_stream_si128(reinterpret_cast<__m128i*>(&destination[line + offset]), value);
    }
  }
}
#endif

}  // namespace

ByteSpan WritePayload::Cursor::get_next_bytes() {
  while (current.empty()) {
    current = later_segments.front();
    later_segments = later_segments.subspan(1);
  }
  return current;
}

ByteSpan WritePayload::Cursor::consume_bytes(size_t size_max) {
  const size_t size = std::min(get_next_bytes().size(), size_max);
  return std::exchange(current, current.subspan(size)).first(size);
}

void WritePayload::Cursor::skip_bytes(size_t size) {
  while (size != 0) {
    size -= consume_bytes(size).size();
  }
}

bool WritePayload::Cursor::consume_block() {
  bool is_zero_block = true;
  for (size_t size = kZeroBlockBytes; size != 0;) {
    const ByteSpan bytes = consume_bytes(size);
    is_zero_block = is_zero_block && is_zero(bytes);
    size -= bytes.size();
  }
  return is_zero_block;
}

void WritePayload::skip_bytes(size_t size) {
  FIRN_CHECK(size <= size_);
  size_ -= size;
  cursor_.skip_bytes(size);
}

WritePayload::Run WritePayload::find_next_run(uint64_t volume_offset) const {
  Run run{.data_bytes = std::min<size_t>(-volume_offset % kZeroBlockBytes, size_)};
  Cursor cursor = cursor_;
  cursor.skip_bytes(run.data_bytes);
  while (run.data_bytes + run.zero_bytes + kZeroBlockBytes <= size_) {
    if (cursor.consume_block()) {
      run.zero_bytes += kZeroBlockBytes;
    } else if (run.zero_bytes == 0) {
      run.data_bytes += kZeroBlockBytes;
    } else {
      break;
    }
  }
  return run.zero_bytes != 0 ? run : Run{.data_bytes = size_};
}

bool WritePayload::has_only_zero_blocks(uint64_t volume_offset) const {
  bool is_zero_range = volume_offset % kZeroBlockBytes == 0 && size_ % kZeroBlockBytes == 0;
  Cursor cursor = cursor_;
  for (size_t offset = 0; is_zero_range && offset < size_; offset += kZeroBlockBytes) {
    is_zero_range = cursor.consume_block();
  }
  return is_zero_range;
}

void WritePayload::copy_to(std::span<uint8_t> destination) {
  FIRN_CHECK(destination.size() <= size_);
  size_ -= destination.size();
  while (!destination.empty()) {
    const ByteSpan bytes = cursor_.consume_bytes(destination.size());
    copy_bytes(bytes, destination.data());
    destination = destination.subspan(bytes.size());
  }
}

// Other cores last used source and destination, so a cached store would first have to take each
// line from them. The checksum is computed from a private copy of each chunk in the L1 cache.
uint32_t WritePayload::copy_with_checksum(std::span<uint8_t> destination) {
#ifdef __x86_64__
  constexpr size_t kChunkBytes = 4096;
  if (destination.size() >= kChunkBytes) {
    alignas(kLineBytes) std::array<uint8_t, kChunkBytes> storage;  // NOLINT(*-member-init)
    uint32_t checksum = 0;
    while (!destination.empty()) {
      const std::span chunk(storage.data(), std::min(kChunkBytes, destination.size()));
      ByteSpan source = cursor_.get_next_bytes();
      if (source.size() >= chunk.size()) {
        source = source.first(chunk.size());
        skip_bytes(chunk.size());
      } else {
        copy_to(chunk);
        source = chunk;
      }
      stream_bytes(source, chunk.data(), destination.data(),
                   size_ > 0 ? cursor_.get_next_bytes() : chunk);
      checksum = extend_checksum(checksum, chunk);
      destination = destination.subspan(chunk.size());
    }
    _mm_sfence();
    return checksum;
  }
#endif
  copy_to(destination);
  return compute_checksum(destination);
}

}  // namespace firn
