#include "format/map_page.h"

#include <cstring>

#include "format/block.h"

namespace firn {

void encode_page_chunk(uint32_t page_index, std::span<const Fragment> fragments,
                       std::span<uint8_t> output) {
  FIRN_CHECK(output.size() == PageChunk::kHeaderBytes + fragments.size_bytes());
  encode_into(page_index, output.data() + kEnvelopeHeaderBytes);
  std::memcpy(output.data() + PageChunk::kHeaderBytes, fragments.data(), fragments.size_bytes());
  write_envelope_header(PageChunk::kFormat, output);
}

Result<PageChunk> decode_page_chunk(ByteSpan bytes) {
  const Result<ByteSpan> body = get_envelope_body(PageChunk::kFormat, bytes);
  FIRN_RETURN_IF_ERROR(body);
  if (body->size() <= sizeof(uint32_t) || body->size() % sizeof(Fragment) != sizeof(uint32_t)) {
    return make_error(ErrorCode::Corrupt, "invalid block map page size: size={}", body->size());
  }
  PageChunk chunk{.page_index = *decode_value<uint32_t>(*body)};
  const ByteSpan fragment_bytes = body->subspan(sizeof(uint32_t));
  chunk.fragments.resize(fragment_bytes.size() / sizeof(Fragment));
  std::memcpy(chunk.fragments.data(), fragment_bytes.data(), fragment_bytes.size());
  for (const Fragment fragment : chunk.fragments) {
    const uint32_t end_offset =
        fragment.get_location().skip_sectors(fragment.get_sector_count()).offset;
    if (fragment.get_sector_count() == 0 || fragment.get_end() > kPageSectors ||
        (!fragment.is_hole() && end_offset > kExtentBlocksMax * kBlockDataBytes)) {
      return make_error(ErrorCode::Corrupt, "invalid fragment: page_index={} start={} end={}",
                        chunk.page_index, fragment.get_start(), fragment.get_end());
    }
  }
  return chunk;
}

}  // namespace firn
