// Unsigned arithmetic that stops at 0.
#pragma once

#include <cstdint>

namespace firn {

constexpr uint64_t subtract_saturating(uint64_t value, uint64_t subtrahend) {
  return value > subtrahend ? value - subtrahend : 0;
}

}  // namespace firn
