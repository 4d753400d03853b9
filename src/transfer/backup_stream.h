// The file format of full and incremental backups. docs/backup.md gives the byte layout.
#pragma once

#include "format/envelope.h"
#include "transfer/chunk.h"

namespace firn {

struct BackupHeader {
  static constexpr FormatType kFormat{"FBAK", 1, "backup header"};
  uint64_t stream_id = 0;  // Random. Binds the chunks to this header.
  ImageDescription image;
  FIRN_FIELDS(stream_id, image)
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
  // Fills its argument and returns the size filled, which is smaller only at the end of the input.
  using ReadFunction = std::function<Result<size_t>(std::span<uint8_t>)>;

  // Reads the header.
  static Result<BackupReader> open(ReadFunction read_input);
  const ImageDescription& get_image() const { return header_.image; }
  bool has_ended() const { return image_offset_ == header_.image.size_bytes; }
  // A ChunkSource. Returns the last chunk only if the input ends with it.
  Result<Chunk> read_chunk();

 private:
  explicit BackupReader(ReadFunction read_input) : read_input_(std::move(read_input)) {}
  Result<Buffer> read_bytes(size_t size);
  template <typename T>
  Result<T> read_envelope();
  Result<Chunk> decode_chunk();

  ReadFunction read_input_;
  BackupHeader header_;
  uint64_t input_offset_ = 0;
  uint64_t image_offset_ = 0;
};

}  // namespace firn
