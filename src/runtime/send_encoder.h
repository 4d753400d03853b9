// A transformation, such as encryption, that a stream applies to bytes as they leave its queue.
#pragma once

#include <span>

#include "base/buffer.h"
#include "base/units.h"

namespace firn {

// Any thread may call it, but only one at a time, and in the order of the stream.
class SendEncoder {
 public:
  static constexpr size_t kInputBytesMax = 256 * kKiB;
  static constexpr size_t kOutputBytesMax = kInputBytesMax + 512;

  virtual ~SendEncoder() = default;
  // Encodes the concatenation of `input`, which has 1 to kInputBytesMax bytes. Returns the number
  // of bytes that it has written to `output`.
  virtual size_t encode_bytes(std::span<const ByteSpan> input,
                              std::span<uint8_t, kOutputBytesMax> output) = 0;
};

}  // namespace firn
