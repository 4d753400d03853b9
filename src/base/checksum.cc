#include "base/checksum.h"

#include <isa-l/crc.h>

#ifdef __x86_64__
#include <immintrin.h>
#endif

#include <array>

namespace firn {
namespace {

// Polynomials over GF(2) are bit-reflected: bit 31 is the coefficient of x^0.
constexpr uint32_t kCastagnoliPolynomial = 0x82f63b78;

constexpr uint32_t multiply_polynomials(uint32_t left, uint32_t right) {
  uint32_t product = 0;
  for (; left != 0; left <<= 1) {
    product ^= right & (0 - (left >> 31));
    right = (right >> 1) ^ (kCastagnoliPolynomial & (0 - (right & 1)));
  }
  return product;
}

constexpr size_t kDigitBits = 6;
constexpr size_t kRadix = 1U << kDigitBits;

// Element [i][d] is x^(8 * d * kRadix^i): multiplying by it shifts a checksum over d * kRadix^i
// bytes.
constexpr auto kShiftFactors = [] {
  std::array<std::array<uint32_t, kRadix>, (64 / kDigitBits) + 1> factors{};
  uint32_t unit = 1U << 23;
  for (auto& row : factors) {
    uint32_t power = 1U << 31;
    for (uint32_t& factor : row) {
      factor = power;
      power = multiply_polynomials(power, unit);
    }
    unit = power;
  }
  return factors;
}();

#ifdef __x86_64__
// The CRC32 instruction reduces the terms from x^32 on.
[[gnu::target("pclmul,sse4.2")]] uint32_t multiply_in_hardware(uint32_t left, uint32_t right) {
  const __m128i lanes = _mm_clmulepi64_si128(_mm_cvtsi64_si128(left), _mm_cvtsi64_si128(right), 0);
  const uint64_t product = static_cast<uint64_t>(_mm_cvtsi128_si64(lanes)) << 1U;
  return _mm_crc32_u32(0, product) ^ (product >> 32U);
}
#endif

uint32_t apply_factor(uint32_t checksum, uint32_t factor) {
#ifdef __x86_64__
  if (__builtin_cpu_supports("pclmul") && __builtin_cpu_supports("sse4.2")) {
    return multiply_in_hardware(checksum, factor);
  }
#endif
  return multiply_polynomials(checksum, factor);
}

}  // namespace

uint32_t extend_checksum(uint32_t checksum, ByteSpan bytes) {
  // ISA-L does not modify the input, and applies neither inversion.
  return ~crc32_iscsi(const_cast<uint8_t*>(bytes.data()), static_cast<int>(bytes.size()),
                      ~checksum);
}

uint32_t combine_checksums(uint32_t first_checksum, uint32_t second_checksum, size_t second_size) {
  for (size_t index = 0; second_size != 0; ++index, second_size /= kRadix) {
    first_checksum = apply_factor(first_checksum, kShiftFactors[index][second_size % kRadix]);
  }
  return first_checksum ^ second_checksum;
}

}  // namespace firn
