// The layout of a write buffer file. docs/internals/format.md has the offsets.
//
// The file is a header area and then equal segments. A segment is a run of records, each a header
// and a payload, that ends at the first invalid header.
#pragma once

#include <optional>
#include <vector>

#include "base/ids.h"
#include "format/envelope.h"
#include "format/log_entry.h"

namespace firn {

struct BufferFileHeader {
  static constexpr FormatType kFormat{"FBUF", 1, "write buffer"};
  // Sequence marks, each replaced by one atomic store.
  static constexpr size_t kCommittedMarkOffset = 512;
  static constexpr size_t kDurableMarkOffset = 520;
  // An AttachmentId, also replaced by one atomic store. See WriteBuffer::get_content_origin().
  static constexpr size_t kContentOriginOffset = 528;
  // A sequence number up to which every operation is a flush. Earlier releases leave it unchanged.
  static constexpr size_t kFlushOnlySequenceOffset = 536;
  // One byte per segment: nonzero if the segment is backed by memory.
  static constexpr size_t kSegmentFlagsOffset = 1024;

  VolumeId volume_id = 0;
  AttachmentId attachment_id = 0;
  uint64_t boot_id = 0;
  uint32_t segment_bytes = 0;
  uint32_t segment_count = 0;
  FIRN_FIELDS(volume_id, attachment_id, boot_id, segment_bytes, segment_count)

  // The offset of segment `segment_count` is the size of the file.
  uint64_t get_segment_offset(uint32_t segment_index) const;
};

inline constexpr size_t kBufferRecordHeaderBytes = 64;

struct BufferRecordHeader {
  OperationPiece piece;
  uint32_t piece_index = 0;  // Within the operation.
  uint32_t payload_checksum = 0;
  FIRN_FIELDS(piece, piece_index, payload_checksum)
};

// A mark is a 48-bit sequence number and a 16-bit checksum.
uint64_t encode_sequence_mark(uint64_t sequence);

// `output` has kBufferRecordHeaderBytes.
void encode_buffer_record_header(const BufferRecordHeader& header, AttachmentId attachment_id,
                                 uint8_t* output);

struct BufferRecord {
  BufferRecordHeader header;
  uint32_t segment_index = 0;
  uint32_t segment_offset = 0;  // Of the record header.
};

struct BufferFileContent {
  BufferFileHeader header;
  uint64_t committed_sequence = 0;
  uint64_t durable_sequence = 0;
  // Every piece of the operations after `durable_sequence` up to `committed_sequence`, in order.
  std::vector<BufferRecord> undurable_records;
  // Pieces of an operation that was never acknowledged.
  std::vector<BufferRecord> uncommitted_records;
};

// Verifies the file, reading only flagged segments. Fails with ErrorCode::Corrupt if any undurable
// operation is missing or damaged.
Result<BufferFileContent> decode_buffer_file(ByteSpan file, uint64_t volume_bytes);

}  // namespace firn
