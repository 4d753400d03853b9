// Builds inputs with valid checksums from mutated bytes, and damages them afterwards.
#pragma once

#include <algorithm>
#include <vector>

#include "format/block.h"
#include "format/envelope.h"

namespace firn::fuzz {

// Inverts bits after the checksums have been computed.
struct Corruption {
  uint32_t offset = 0;  // Modulo the size of the damaged bytes.
  uint8_t mask = 0;
  FIRN_FIELDS(offset, mask)
};

void apply_corruptions(const std::vector<Corruption>& corruptions, std::span<uint8_t> bytes);

// Returns an intact envelope around an arbitrary `body`.
Buffer seal_envelope(const FormatType& type, ByteSpan body);

// Returns `record`, which is not empty, as intact blocks.
Buffer frame_blocks(ByteSpan record, uint32_t header_bytes, uint64_t nonce, uint32_t first_block);

// Returns `size` bytes that depend only on their offset.
Buffer generate_pattern(size_t size);

inline bool are_equal(ByteSpan first, ByteSpan second) {
  return as_string_view(first) == as_string_view(second);
}

// Aborts unless `value`, which was decoded from `input`, encodes to a prefix of `input`. Added
// fields may be missing or unknown in `input`, so only those that both have are compared.
template <typename T>
void check_round_trip(const T& value, ByteSpan input) {
  const Buffer bytes = encode_value(value);
  size_t size = bytes.size();
  if constexpr (Extensible<T>) {
    const auto sum_sizes = [](const auto&... fields) {
      return (get_encoded_size(fields) + ... + size_t{0});
    };
    size -= sizeof(uint32_t) + std::apply(sum_sizes, value.get_added_fields());
    FIRN_CHECK(are_equal(encode_value(decode_value<T>(bytes.get_span()).value()).get_span(),
                         bytes.get_span()));
    if (const size_t offset = size + sizeof(uint32_t); input.size() >= offset) {
      const size_t common_size =
          std::min<size_t>(decode_value<uint32_t>(input.subspan(size, sizeof(uint32_t))).value(),
                           bytes.size() - offset);
      FIRN_CHECK(are_equal(input.subspan(offset, common_size),
                           bytes.get_span().subspan(offset, common_size)));
    }
  }
  FIRN_CHECK(as_string_view(input).starts_with(as_string_view(bytes.get_span().first(size))));
}

// Decodes `input` both as a whole envelope and as the body of an intact one. Returns whether the
// body is valid.
template <typename T>
bool decode_as_envelope_and_body(ByteSpan input) {
  if (const Result<T> value = decode_envelope<T>(input)) {
    check_round_trip(*value, input.subspan(kEnvelopeHeaderBytes));
  }
  const Result<T> value = decode_envelope<T>(seal_envelope(T::kFormat, input).get_span());
  if (value) {
    check_round_trip(*value, input);
  }
  return value.has_value();
}

}  // namespace firn::fuzz
