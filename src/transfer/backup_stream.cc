#include "transfer/backup_stream.h"

#include <array>

#include "base/checksum.h"
#include "format/root.h"
#include "metadata/records.h"

namespace firn {
namespace {

constexpr size_t kEnvelopeBodyBytesMax = 256 * kKiB;

struct BackupHeaderVersion1 {
  static constexpr FormatType kFormat{"FBAK", 1, "backup header"};
  uint64_t stream_id = 0;
  ImageDescription image;
  FIRN_FIELDS(stream_id, image)
};

Result<BackupHeader> decode_header(ByteSpan envelope) {
  if (Result<BackupHeaderVersion1> header = decode_envelope<BackupHeaderVersion1>(envelope)) {
    return BackupHeader{header->stream_id, std::move(header->image), std::nullopt};
  }
  return decode_envelope<BackupHeader>(envelope);
}

Result<void> validate_image(const ImageDescription& image) {
  if (image.size_bytes == 0 || image.size_bytes % kSectorBytes != 0 ||
      image.size_bytes > kVolumeBytesMax ||
      (image.base_snapshot_id != 0 && image.snapshot_id == 0)) {
    return make_error(ErrorCode::Corrupt,
                      "invalid backup header: size_bytes={} snapshot_id={} base_snapshot_id={}",
                      image.size_bytes, format_id(image.snapshot_id),
                      format_id(image.base_snapshot_id));
  }
  for (const std::string& name :
       {image.volume_name, image.snapshot_name, image.base_snapshot_name}) {
    if (!name.empty()) {
      FIRN_RETURN_IF_ERROR(validate_name("backup", name));
    }
  }
  return {};
}

}  // namespace

Buffer encode_chunk_header(uint64_t stream_id, const Chunk& chunk) {
  return encode_envelope(BackupChunkHeader{stream_id, chunk.offset, chunk.end_offset,
                                           chunk.data_checksum, chunk.ranges});
}

Result<Buffer> BackupReader::read_bytes(size_t size) {
  Buffer bytes = Buffer::allocate(size);
  const Result<size_t> filled_size = read_input_(bytes.get_span());
  FIRN_RETURN_IF_ERROR(filled_size);
  input_offset_ += *filled_size;
  if (*filled_size < size) {
    return make_error(ErrorCode::Corrupt, "the backup is truncated after {} bytes", input_offset_);
  }
  return bytes;
}

Result<Buffer> BackupReader::read_envelope(const FormatType& type) {
  const Result<Buffer> header = read_bytes(kEnvelopeHeaderBytes);
  FIRN_RETURN_IF_ERROR(header);
  const uint32_t body_size = *decode_value<uint32_t>(header->get_span().last(sizeof(uint32_t)));
  if (body_size > kEnvelopeBodyBytesMax ||
      !as_string_view(header->get_span()).starts_with(type.magic)) {
    return make_error(ErrorCode::Corrupt, "expected a {} with magic '{}' and at most {} bytes",
                      type.name, type.magic, kEnvelopeBodyBytesMax);
  }
  const Result<Buffer> body = read_bytes(body_size);
  FIRN_RETURN_IF_ERROR(body);
  return concatenate_buffers({*header, *body});
}

Result<BackupReader> BackupReader::open(ReadFunction read_input) {
  BackupReader reader(std::move(read_input));
  const Result<Buffer> envelope = reader.read_envelope(BackupHeader::kFormat);
  FIRN_RETURN_IF_ERROR(envelope);
  Result<BackupHeader> header = decode_header(envelope->get_span());
  FIRN_RETURN_IF_ERROR(header);
  FIRN_RETURN_IF_ERROR(
      validate_rate_limits(header->settings.value_or(VolumeSettings()).rate_limits));
  FIRN_RETURN_IF_ERROR(validate_image(header->image));
  reader.header_ = std::move(*header);
  return reader;
}

Result<Chunk> BackupReader::read_chunk() {
  const uint64_t chunk_input_offset = input_offset_;
  Result<Chunk> chunk = decode_chunk();
  if (!chunk) {
    return make_error(chunk.error().code, "chunk at byte {} of the backup: {}", chunk_input_offset,
                      chunk.error().message);
  }
  image_offset_ = chunk->end_offset;
  if (has_ended() && !allows_trailing_bytes_) {
    std::array<uint8_t, 1> byte{};
    const Result<size_t> filled_size = read_input_(byte);
    FIRN_RETURN_IF_ERROR(filled_size);
    if (*filled_size != 0) {
      return make_error(ErrorCode::Corrupt,
                        "data follows the end of the backup at byte {}; apply one backup at a time",
                        input_offset_);
    }
  }
  return chunk;
}

Result<Chunk> BackupReader::decode_chunk() {
  const Result<Buffer> envelope = read_envelope(BackupChunkHeader::kFormat);
  FIRN_RETURN_IF_ERROR(envelope);
  Result<BackupChunkHeader> header = decode_envelope<BackupChunkHeader>(envelope->get_span());
  FIRN_RETURN_IF_ERROR(header);
  if (header->stream_id != header_.stream_id || header->offset != image_offset_ ||
      header->end_offset <= header->offset || header->end_offset > header_.image.size_bytes ||
      header->end_offset % kSectorBytes != 0 || header->ranges.size() > kChunkRangeCountMax) {
    return make_error(ErrorCode::Corrupt,
                      "stream_id={} offset={} end_offset={} range_count={} does not continue "
                      "stream_id={} at offset={}",
                      format_id(header->stream_id), header->offset, header->end_offset,
                      header->ranges.size(), format_id(header_.stream_id), image_offset_);
  }
  const Result<uint64_t> data_bytes =
      validate_chunk_ranges(header->ranges, header->offset, header->end_offset);
  FIRN_RETURN_IF_ERROR(data_bytes);
  Result<Buffer> data = read_bytes(*data_bytes);
  FIRN_RETURN_IF_ERROR(data);
  if (const uint32_t checksum = compute_checksum(data->get_span());
      checksum != header->data_checksum) {
    return make_error(ErrorCode::Corrupt, "data checksum mismatch: stored={:#x} computed={:#x}",
                      header->data_checksum, checksum);
  }
  return Chunk{header->offset, header->end_offset, std::move(header->ranges), header->data_checksum,
               std::move(*data)};
}

}  // namespace firn
