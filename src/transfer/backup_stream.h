// The file format of full and incremental backups. docs/internals/backup-format.md gives the byte
// layout.
#pragma once

#include "format/envelope.h"
#include "transfer/chunk.h"

namespace firn {

// What a restored volume takes from the source, as of the export.
struct VolumeSettings {
  FlushMode flush_mode = FlushMode::Fast;
  RateLimits rate_limits;
  FIRN_FIELDS(flush_mode, rate_limits)
};

struct BackupHeader {
  static constexpr FormatType kFormat{"FBAK", 2, "backup header"};
  uint64_t stream_id = 0;  // Random. Binds the chunks to this header.
  ImageDescription image;
  std::optional<VolumeSettings> settings;  // Empty in version 1.
  FIRN_FIELDS(stream_id, image, settings)
};

// Precedes the data of a chunk.
struct BackupChunkHeader {
  static constexpr FormatType kFormat{"FCHK", 1, "backup chunk header"};
  uint64_t stream_id = 0;
  uint64_t offset = 0;
  uint64_t end_offset = 0;
  uint32_t data_checksum = 0;
  std::vector<ChangedRange> ranges;
  FIRN_FIELDS(stream_id, offset, end_offset, data_checksum, ranges)
};

Buffer encode_chunk_header(uint64_t stream_id, const Chunk& chunk);

// Accepts arbitrary input, and returns only verified data.
class BackupReader {
 public:
  // Reads the header.
  static Result<BackupReader> open(ReadFunction read_input);
  const ImageDescription& get_image() const { return header_.image; }
  const std::optional<VolumeSettings>& get_settings() const { return header_.settings; }
  // For an input that has a size of its own, such as a block device.
  void allow_trailing_bytes() { allows_trailing_bytes_ = true; }
  // A ChunkSource. By default, returns the last chunk only if the input ends with it.
  Result<Chunk> read_chunk();

 private:
  explicit BackupReader(ReadFunction read_input) : read_input_(std::move(read_input)) {}
  bool has_ended() const { return image_offset_ == header_.image.size_bytes; }
  Result<Buffer> read_bytes(size_t size);
  Result<Buffer> read_envelope(const FormatType& type);
  Result<Chunk> decode_chunk();

  ReadFunction read_input_;
  BackupHeader header_;
  uint64_t input_offset_ = 0;
  uint64_t image_offset_ = 0;
  bool allows_trailing_bytes_ = false;
};

}  // namespace firn
