#include "base/checksummed_move.h"

#ifdef __x86_64__
#include <immintrin.h>
#endif

#include <array>
#include <cstring>

#include "base/checksum.h"

namespace firn {
namespace {

constexpr size_t kLineBytes = 64;
constexpr size_t kPrefetchDistanceBytes = 4096;

// The address may be beyond the allocation. Without `always_inline`, g++ removes the call.
[[gnu::always_inline]] inline void prefetch_ahead(const uint8_t* bytes, size_t size) {
#pragma GCC unroll 4
  for (size_t offset = 0; offset < size; offset += kLineBytes) {
    const uintptr_t address = reinterpret_cast<uintptr_t>(bytes) + kPrefetchDistanceBytes + offset;
    __builtin_prefetch(
        reinterpret_cast<const void*>(address));  // NOLINT(performance-no-int-to-ptr)
  }
}

#ifdef __x86_64__
// Each step has bytes for the CRC32 instruction and then for carry-less multiplications, because
// those run on different execution units.
constexpr size_t kScalarBytes = 64;
constexpr size_t kVectorCount = 4;
constexpr size_t kVectorBytes = sizeof(__m256i);
constexpr size_t kStepBytes = kScalarBytes + (kVectorCount * kVectorBytes);

// Returns x^`exponent` modulo the Castagnoli polynomial. Bit 31 is the coefficient of x^0.
consteval uint32_t compute_power(size_t exponent) {
  uint32_t power = 1U << 31U;
  for (; exponent != 0; --exponent) {
    power = (power >> 1U) ^ (0x82f63b78 & (0 - (power & 1U)));
  }
  return power;
}

// The size of `bytes` is a multiple of 8. Applies neither inversion.
[[gnu::target("sse4.2")]] inline uint32_t extend_remainder(uint64_t remainder, ByteSpan bytes) {
#pragma GCC unroll 16
  for (size_t offset = 0; offset < bytes.size(); offset += sizeof(uint64_t)) {
    uint64_t word = 0;
    std::memcpy(&word, &bytes[offset], sizeof(word));
    remainder = _mm_crc32_u64(remainder, word);
  }
  return remainder;
}

// The size of `source` is a multiple of kStepBytes, and not 0. After each step, `sums` has the same
// remainder as all bytes so far. A step loads all of its bytes before it stores any.
[[gnu::target("avx2,vpclmulqdq")]] uint32_t move_steps(uint32_t checksum, ByteSpan source,
                                                       uint8_t* destination) {
  // These advance the low and the high half of a 128-bit lane by one step.
  constexpr int64_t kLowFactor = compute_power((8 * kStepBytes) + 31);
  constexpr int64_t kHighFactor = compute_power((8 * kStepBytes) - 33);
  const __m256i factors = _mm256_setr_epi64x(kLowFactor, kHighFactor, kLowFactor, kHighFactor);
  __m256i sums[kVectorCount] = {};  // NOLINT(*-c-arrays): std::array drops the type's attributes.
  uint32_t initial_remainder = ~checksum;
  for (; !source.empty(); source = source.subspan(kStepBytes), destination += kStepBytes) {
    prefetch_ahead(source.data(), kStepBytes);
    __m256i values[kStepBytes / kVectorBytes];  // NOLINT(*-c-arrays)
#pragma GCC unroll 8
    for (size_t index = 0; index < std::size(values); ++index) {
      values[index] = _mm256_loadu_si256(reinterpret_cast<const __m256i*>(source.data()) + index);
    }
    // A remainder stands for its bytes if it is added to the four bytes that follow them.
    const uint32_t remainder =
        extend_remainder(std::exchange(initial_remainder, 0), source.first(kScalarBytes));
#pragma GCC unroll 8
    for (size_t index = 0; index < kVectorCount; ++index) {
      sums[index] = _mm256_clmulepi64_epi128(sums[index], factors, 0x00) ^
                    _mm256_clmulepi64_epi128(sums[index], factors, 0x11) ^
                    values[(kScalarBytes / kVectorBytes) + index];
    }
    sums[0] ^= _mm256_zextsi128_si256(_mm_cvtsi32_si128(static_cast<int>(remainder)));
#pragma GCC unroll 8
    for (size_t index = 0; index < std::size(values); ++index) {
      _mm256_storeu_si256(reinterpret_cast<__m256i*>(destination) + index, values[index]);
    }
  }
  return ~extend_remainder(0, {reinterpret_cast<const uint8_t*>(sums), sizeof(sums)});
}
#endif

}  // namespace

uint32_t move_with_checksum(uint32_t checksum, ByteSpan source, uint8_t* destination) {
#ifdef __x86_64__
  const size_t size = source.size() / kStepBytes * kStepBytes;
  if (size != 0 && __builtin_cpu_supports("avx2") && __builtin_cpu_supports("vpclmulqdq")) {
    checksum = move_steps(checksum, source.first(size), destination);
    source = source.subspan(size);
    destination += size;
  }
#endif
  prefetch_ahead(source.data(), source.size());
  // The checksum loads `source` into the L1 cache. Reading the copy would wait for its stores.
  checksum = extend_checksum(checksum, source);
  std::memmove(destination, source.data(), source.size());
  return checksum;
}

}  // namespace firn
