#include "format/block.h"

#include <algorithm>
#include <cstring>

#include <immintrin.h>
#include <unistd.h>
#include <x86intrin.h>
#include <array>
#include <cstdio>
#include <ctime>
#include <string>

#include "base/checksum.h"
extern "C" unsigned crc32_iscsi_01(const unsigned char*, int, unsigned);

namespace firn {
namespace {

constexpr size_t kTrailerFieldBytes = kBlockBytes - kBlockDataBytes - sizeof(uint32_t);

uint32_t compute_trailer_checksum(ByteSpan block) {
  return compute_checksum(block.subspan(kBlockDataBytes, kTrailerFieldBytes));
}

void advance_checksum(ByteSpan data, BlockTrailer& trailer) {
  trailer.checksum_before = trailer.checksum_after;
  trailer.checksum_after = extend_checksum(trailer.checksum_before, data);
}

// Writes the padding and the trailer of `block`, and advances `trailer` to the next block.
void finish_block(size_t data_bytes, BlockTrailer& trailer, std::span<uint8_t> block) {
  std::fill(block.data() + data_bytes, block.data() + kBlockDataBytes, 0);
  encode_into(trailer, block.data() + kBlockDataBytes);
  encode_into(compute_trailer_checksum(block), block.data() + kBlockDataBytes + kTrailerFieldBytes);
  ++trailer.block_index;
  ++trailer.index_in_record;
}

// Frames a record that arrives in parts. Each block is checksummed while it is in the L1 cache.
class RecordFramer {
 public:
  RecordFramer(BlockTrailer trailer, std::span<uint8_t> blocks)
      : trailer_(trailer), blocks_(blocks) {
    FIRN_CHECK(blocks.size() == size_t{get_record_block_count(trailer.record_bytes)} * kBlockBytes);
  }

  void append_data(ByteSpan data) {
    while (!data.empty()) {
      const size_t size = std::min(data.size(), kBlockDataBytes - filled_bytes_);
      std::memmove(blocks_.data() + filled_bytes_, data.data(), size);
      data = data.subspan(size);
      filled_bytes_ += size;
      if (filled_bytes_ == kBlockDataBytes) {
        finish_open_block();
      }
    }
  }

  // Returns the checksum of the record.
  uint32_t finish_record() {
    if (filled_bytes_ > 0) {
      finish_open_block();
    }
    return trailer_.checksum_after;
  }

 private:
  void finish_open_block() {
    advance_checksum(blocks_.first(filled_bytes_), trailer_);
    finish_block(filled_bytes_, trailer_, blocks_.first(kBlockBytes));
    blocks_ = blocks_.subspan(kBlockBytes);
    filled_bytes_ = 0;
  }

  BlockTrailer trailer_;
  std::span<uint8_t> blocks_;  // From the open one.
  size_t filled_bytes_ = 0;
};

// Prefetches the first block of `blocks`, if any. Without `always_inline`, g++ removes the call,
// which has no visible effect.
[[gnu::always_inline]] inline void prefetch_block(ByteSpan blocks) {
  constexpr size_t kCacheLineBytes = 64;
  const size_t size = std::min<size_t>(blocks.size(), kBlockBytes);
#pragma GCC unroll 8
  for (size_t offset = 0; offset < size; offset += kCacheLineBytes) {
    __builtin_prefetch(blocks.data() + offset);
  }
}

constexpr uint32_t get_power(size_t n) {
  uint32_t v = 1U << 31;
  for (; n != 0; --n) {
    v = (v >> 1) ^ (0x82f63b78 & (0 - (v & 1)));
  }
  return v;
}
const auto kShift = [] {
  std::array<uint32_t, 4097> t{1U << 31};
  for (size_t i = 1; i < t.size(); ++i) {
    uint32_t v = t[i - 1];
    for (int n = 0; n < 8; ++n) {
      v = (v >> 1) ^ (0x82f63b78 & (0 - (v & 1)));
    }
    t[i] = v;
  }
  return t;
}();
#define TGT __attribute__((target("avx2,pclmul,vpclmulqdq,sse4.2")))
TGT inline uint32_t shift_crc(uint32_t c, size_t n) {
  const uint64_t p = uint64_t(_mm_cvtsi128_si64(_mm_clmulepi64_si128(
                         _mm_cvtsi32_si128(c), _mm_cvtsi32_si128(kShift[n]), 0)))
                     << 1;
  return _mm_crc32_u32(0, uint32_t(p)) ^ uint32_t(p >> 32);
}
inline uint64_t ld(const uint8_t* p) {
  uint64_t v;
  std::memcpy(&v, p, 8);
  return v;
}
TGT inline uint32_t tail_crc(uint64_t c, const uint8_t* s, size_t n) {
  for (; n >= 8; n -= 8, s += 8) {
    c = _mm_crc32_u64(c, ld(s));
  }
  for (; n != 0; --n) {
    c = _mm_crc32_u8(c, *s++);
  }
  return c;
}
TGT uint32_t three_streams(uint32_t crc, const uint8_t* s, size_t n, const uint8_t* pf) {
  const size_t len = n / 192 * 64;
  uint64_t a = ~crc, b = 0, c = 0;
  for (size_t o = 0; o < len; o += 64) {
    __builtin_prefetch(pf + 3 * o);
    __builtin_prefetch(pf + 3 * o + 64);
    __builtin_prefetch(pf + 3 * o + 128);
#pragma GCC unroll 8
    for (size_t i = 0; i < 64; i += 8) {
      a = _mm_crc32_u64(a, ld(s + o + i));
      b = _mm_crc32_u64(b, ld(s + len + o + i));
      c = _mm_crc32_u64(c, ld(s + 2 * len + o + i));
    }
  }
  __builtin_prefetch(pf + 3 * len);
  __builtin_prefetch(pf + 3 * len + 64);
  return ~tail_crc(shift_crc(a, 2 * len) ^ shift_crc(b, len) ^ c, s + 3 * len, n - 3 * len);
}
template <size_t B, bool kWrite = false>
TGT uint32_t fused(uint32_t crc, const uint8_t* s, uint8_t* d, size_t n, const uint8_t* pf) {
  constexpr size_t S = 128 + B;
  constexpr uint32_t k1 = get_power(8 * S + 31), k2 = get_power(8 * S - 33);
  const __m256i k = _mm256_setr_epi64x(k1, k2, k1, k2);
  uint64_t c = ~crc;
  if (n >= S) {
    __m256i x[4] = {};
    uint64_t carry = c;
    for (; n >= S; n -= S, s += S, d += S, pf += S) {
      __m256i y[S / 32];
#pragma GCC unroll 8
      for (size_t i = 0; i < S / 64; ++i) {
        __builtin_prefetch(pf + 64 * i);
        if (kWrite) {
          asm volatile("prefetchw %0" ::"m"(d[2048 + 64 * i]));
        }
      }
#pragma GCC unroll 8
      for (size_t i = 0; i < S / 32; ++i) {
        y[i] = _mm256_loadu_si256((const __m256i*)s + i);
      }
#pragma GCC unroll 16
      for (size_t i = 0; i < B; i += 8) {
        carry = _mm_crc32_u64(carry, ld(s + i));
      }
#pragma GCC unroll 4
      for (size_t i = 0; i < 4; ++i) {
        x[i] =
            _mm256_clmulepi64_epi128(x[i], k, 0) ^ _mm256_clmulepi64_epi128(x[i], k, 0x11) ^
            (i == 0 ? y[B / 32] ^ _mm256_zextsi128_si256(_mm_cvtsi32_si128(carry)) : y[B / 32 + i]);
      }
      carry = 0;
#pragma GCC unroll 8
      for (size_t i = 0; i < S / 32; ++i) {
        _mm256_storeu_si256((__m256i*)d + i, y[i]);
      }
    }
    c = tail_crc(0, (const uint8_t*)x, 128);
  }
  for (size_t i = 0; i < n + 32; i += 64) {
    __builtin_prefetch(pf + i);
  }
  c = tail_crc(c, s, n);
  std::memmove(d, s, n);
  return ~uint32_t(c);
}
inline void copy_prefetching(const uint8_t* s, uint8_t* d, size_t n, const uint8_t* pf) {
  for (; n >= 64; n -= 64, s += 64, d += 64, pf += 64) {
    __builtin_prefetch(pf);
    __m128i a = _mm_loadu_si128((const __m128i*)s), b = _mm_loadu_si128((const __m128i*)s + 1),
            c = _mm_loadu_si128((const __m128i*)s + 2), e = _mm_loadu_si128((const __m128i*)s + 3);
    _mm_storeu_si128((__m128i*)d, a);
    _mm_storeu_si128((__m128i*)d + 1, b);
    _mm_storeu_si128((__m128i*)d + 2, c);
    _mm_storeu_si128((__m128i*)d + 3, e);
  }
  __builtin_prefetch(pf);
  std::memmove(d, s, n);
}
constexpr int kVariants = 11;
const char* const kNames[] = {"start",      "crc,move",     "burst,crc,move", "move,crc",
                              "pfmove,crc", "3stream,move", "fused0",         "fused64",
                              "fused128",   "fused64w",     "fused64near"};
inline uint32_t move_crc(int v, uint32_t c, const uint8_t* s, uint8_t* d, size_t n) {
  const uint8_t* pf = s + 4096;
  switch (v) {
    case 2:
      for (size_t i = 0; i < n; i += 64) {
        __builtin_prefetch(pf + i);
      }
      [[fallthrough]];
    default:
      c = extend_checksum(c, {s, n});
      std::memmove(d, s, n);
      return c;
    case 3:
      std::memmove(d, s, n);
      return extend_checksum(c, {d, n});
    case 4:
      copy_prefetching(s, d, n, pf);
      return extend_checksum(c, {d, n});
    case 5:
      c = three_streams(c, s, n, pf);
      std::memmove(d, s, n);
      return c;
    case 6:
      return fused<0>(c, s, d, n, pf);
    case 7:
      return fused<64>(c, s, d, n, pf);
    case 8:
      return fused<128>(c, s, d, n, pf);
    case 9:
      return fused<64, true>(c, s, d, n, pf);
    case 10:
      return fused<64>(c, s, d, n, s + 1536);
  }
}
double get_cpu_ns() {
  timespec t;
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &t);
  return t.tv_sec * 1e9 + t.tv_nsec;
}
// Appends the totals of each 3 seconds to a file.
struct Timer {
  int kind;
  size_t bytes;
  int v = __rdtsc() * 0x9e3779b97f4a7c15ULL / (UINT64_MAX / kVariants + 1);
  double start = get_cpu_ns();
  ~Timer() {
    static thread_local double ns[3][kVariants], total[3][kVariants];
    static thread_local time_t last = time(nullptr);
    if (bytes < 65536) {
      return;
    }
    ns[kind][v] += get_cpu_ns() - start;
    total[kind][v] += bytes;
    if (time(nullptr) != last) {
      last = time(nullptr);
      if (FILE* f = fopen(("/tmp/firn-kernel-times/" + std::to_string(gettid())).c_str(), "a")) {
        for (int k = 0; k < 3; ++k) {
          for (int i = 0; i < kVariants; ++i) {
            fprintf(f, "%s %s %.0f %.0f\n",
                    k == 2 ? "gather"
                    : k    ? "frame-copy"
                           : "frame-inplace",
                    kNames[i], std::exchange(ns[k][i], 0), std::exchange(total[k][i], 0));
          }
        }
        fclose(f);
      }
    }
  }
};

Result<uint32_t> gather_derived(int v, std::span<const CoveredRange> ranges, uint64_t source_nonce,
                                BlockTrailer out, uint8_t* d) {
  const uint8_t* block = nullptr;
  BlockTrailer in;
  uint32_t s = 0, pos = 0, data_bytes = 0, filled = 0;
  const auto finish_source = [&] {
    return block == nullptr || pos > data_bytes ||
           extend_checksum(s, {block + pos, data_bytes - pos}) == in.checksum_after;
  };
  for (size_t index = 0; index < ranges.size(); ++index) {
    auto [offset, size, source] = ranges[index];
    while (size > 0) {
      if (block != source.data()) {
        if (!finish_source()) {
          return make_error(ErrorCode::Corrupt, "mismatch");
        }
        block = source.data();
        __builtin_prefetch(block + 8160);
        in = *decode_value<BlockTrailer>(source.subspan(kBlockDataBytes, 32));
        if (in.nonce != source_nonce ||
            *decode_value<uint32_t>(source.subspan(4092, 4)) != compute_trailer_checksum(source)) {
          return make_error(ErrorCode::Corrupt, "trailer");
        }
        data_bytes = std::min<uint64_t>(
            in.record_bytes - uint64_t{in.index_in_record} * kBlockDataBytes, kBlockDataBytes);
        s = in.checksum_before;
        pos = 0;
      }
      const uint32_t begin = offset % kBlockDataBytes;
      const uint32_t n = std::min({size, kBlockDataBytes - begin, kBlockDataBytes - filled});
      if (begin != pos) {
        s = extend_checksum(s, {block + pos, begin - pos});
      }
      const uint32_t difference = shift_crc(s ^ out.checksum_after, n);
      s = move_crc(v, s, block + begin, d + filled, n);
      out.checksum_after = s ^ difference;
      pos = begin + n;
      filled += n;
      offset += n;
      size -= n;
      if (pos == kBlockDataBytes) {
        source = source.subspan(kBlockBytes);
      }
      if (filled == kBlockDataBytes) {
        finish_block(filled, out, {d, kBlockBytes});
        out.checksum_before = out.checksum_after;
        d += kBlockBytes;
        filled = 0;
      }
    }
  }
  if (!finish_source()) {
    return make_error(ErrorCode::Corrupt, "mismatch");
  }
  if (filled != 0) {
    finish_block(filled, out, {d, kBlockBytes});
  }
  return out.checksum_after;
}

}  // namespace

uint32_t frame_record(ByteSpan record, uint32_t header_bytes, uint64_t nonce, uint32_t first_block,
                      std::span<uint8_t> blocks) {
  FIRN_CHECK(blocks.size() == size_t{get_record_block_count(record.size())} * kBlockBytes);
  BlockTrailer trailer{.nonce = nonce,
                       .block_index = static_cast<uint16_t>(first_block),
                       .record_bytes = static_cast<uint32_t>(record.size()),
                       .header_bytes = header_bytes};
  const Timer timer{size_t(record.data() - blocks.data()) > 65536, record.size()};
  for (; !blocks.empty(); blocks = blocks.subspan(kBlockBytes)) {
    const ByteSpan data = record.first(std::min<size_t>(record.size(), kBlockDataBytes));
    // The checksum loads `data` into the L1 cache. Reading the copy would wait for its stores.
    trailer.checksum_before = trailer.checksum_after;
    trailer.checksum_after =
        move_crc(timer.v, trailer.checksum_before, data.data(), blocks.data(), data.size());
    finish_block(data.size(), trailer, blocks.first(kBlockBytes));
    record = record.subspan(data.size());
  }
  return trailer.checksum_after;
}

// A device or another core has written the source, so it is not cached (journal/cleaning-cost.md).
Result<uint32_t> gather_record(std::span<const CoveredRange> ranges, uint64_t source_nonce,
                               uint64_t nonce, uint32_t first_block, std::span<uint8_t> blocks) {
  BlockTrailer trailer{.nonce = nonce, .block_index = static_cast<uint16_t>(first_block)};
  for (const CoveredRange& range : ranges) {
    trailer.record_bytes += range.size;
  }
  const Timer timer{2, trailer.record_bytes};
  if (timer.v != 0) {
    return gather_derived(timer.v, ranges, source_nonce, trailer, blocks.data());
  }
  RecordFramer framer(trailer, blocks);
  const uint8_t* verified_block = nullptr;  // The output may have overwritten its start.
  for (size_t index = 0; index < ranges.size(); ++index) {
    auto [offset, size, source] = ranges[index];
    const ByteSpan next_source = index + 1 < ranges.size() ? ranges[index + 1].blocks : ByteSpan();
    while (size > 0) {
      FIRN_CHECK(source.size() >= kBlockBytes);
      const ByteSpan block = source.first(kBlockBytes);
      source = source.subspan(kBlockBytes);
      prefetch_block(source.empty() ? next_source : source);
      if (std::exchange(verified_block, block.data()) != block.data()) {
        FIRN_RETURN_IF_ERROR(verify_block(block, source_nonce, offset / kBlockDataBytes));
      }
      const uint32_t part_bytes = std::min(size, kBlockDataBytes - (offset % kBlockDataBytes));
      framer.append_data(block.subspan(offset % kBlockDataBytes, part_bytes));
      offset += part_bytes;
      size -= part_bytes;
    }
  }
  return framer.finish_record();
}

Result<BlockTrailer> verify_block(ByteSpan block, uint64_t nonce, uint32_t block_index) {
  FIRN_CHECK(block.size() == kBlockBytes);
  const BlockTrailer trailer = *decode_value<BlockTrailer>(block.subspan(kBlockDataBytes));
  const uint64_t preceding_bytes = uint64_t{trailer.index_in_record} * kBlockDataBytes;
  if (trailer.nonce != nonce || trailer.block_index != block_index ||
      *decode_value<uint32_t>(block.last(sizeof(uint32_t))) != compute_trailer_checksum(block) ||
      preceding_bytes >= trailer.record_bytes || trailer.header_bytes > trailer.record_bytes) {
    return make_error(ErrorCode::Corrupt, "invalid block trailer: block_index={}", block_index);
  }
  const size_t data_bytes =
      std::min<uint64_t>(trailer.record_bytes - preceding_bytes, kBlockDataBytes);
  const uint32_t checksum = extend_checksum(trailer.checksum_before, block.first(data_bytes));
  if (checksum != trailer.checksum_after) {
    return make_error(ErrorCode::Corrupt,
                      "block checksum mismatch: block_index={} stored={:#x} computed={:#x}",
                      block_index, trailer.checksum_after, checksum);
  }
  return trailer;
}

Result<void> extract_data(ByteSpan blocks, uint64_t nonce, uint32_t first_block,
                          size_t skipped_bytes, ScatterList output) {
  const size_t block_count = get_record_block_count(skipped_bytes + output.size());
  if (blocks.size() != block_count * kBlockBytes) {
    return make_error(ErrorCode::Corrupt, "block range size mismatch: expected={} actual={}",
                      block_count * kBlockBytes, blocks.size());
  }
  for (size_t index = 0; index < block_count; ++index) {
    const ByteSpan block = blocks.subspan(index * kBlockBytes, kBlockBytes);
    FIRN_RETURN_IF_ERROR(verify_block(block, nonce, first_block + index));
    const size_t size = std::min(output.size(), kBlockDataBytes - skipped_bytes);
    output.write_bytes(block.subspan(skipped_bytes, size));
    skipped_bytes = 0;
  }
  return {};
}

}  // namespace firn
