// Holds acknowledged operations in shared memory until they are durable, so that they outlive the
// agent process. Memory is allocated in segments, which are reused in any order.
#pragma once

#include <absl/functional/function_ref.h>

#include <memory>
#include <string>
#include <vector>

#include "base/write_payload.h"
#include "format/buffer_file.h"
#include "runtime/runtime.h"
#include "volume/common/volume_options.h"
#include "volume/log/payload_fill.h"

namespace firn {

// The segment that holds a piece is not reused while `payload`, even an empty one, refers to it.
struct BufferedPiece {
  OperationPiece piece;
  Buffer payload;
  uint32_t checksum = 0;
};

using BufferedPieces = absl::InlinedVector<BufferedPiece, 2>;

class WriteBuffer;

// A range of the buffer that receives the payload of a write before that is appended. Until then,
// and after a crash, the range is padding. The buffer may take it back at any time.
class StagedWrite : public ListHook {
 public:
  StagedWrite() = default;
  StagedWrite(const StagedWrite&) = delete;
  StagedWrite& operator=(const StagedWrite&) = delete;
  ~StagedWrite() { cancel_fill(); }

  bool has_range() const { return is_linked(); }
  // Whether another thread may still access the payload. The destructor would wait for it.
  bool is_filling() const { return fill_ && !fill_->is_finished(); }
  // See PayloadFill::try_run().
  bool try_fill() { return has_range() && fill_->try_run(); }

 private:
  friend class WriteBuffer;

  // Empty unless the range has the whole payload.
  std::optional<uint32_t> get_checksum() const {
    return has_range() && fill_->is_finished() ? fill_->get_checksum() : std::nullopt;
  }
  // Leaves the range as padding. A fill that has started continues, and keeps the range allocated.
  void discard_range();
  // Also waits for that fill, and frees the range.
  void cancel_fill();

  WriteBuffer* buffer_ = nullptr;
  FillPool* pool_ = nullptr;
  WritePayload payload_;  // Keeps its buffer for a fill that outlasts the append.
  Buffer range_;
  std::shared_ptr<PayloadFill> fill_;
};

// Destroying a WriteBuffer leaves the file as it is. Payloads stay valid afterwards.
class WriteBuffer {
 public:
  class Mapping;

  static Result<std::unique_ptr<WriteBuffer>> create(Runtime& runtime, const std::string& path,
                                                     VolumeId volume_id, AttachmentId attachment_id,
                                                     const VolumeOptions& options);
  // Fails with ErrorCode::NotFound or ErrorCode::Corrupt if the acknowledged operations of this
  // attachment are gone for good: the file is missing, damaged, foreign or from another boot.
  // `previous` may be the mapping of an earlier WriteBuffer, whose payloads keep the file locked.
  static Result<std::unique_ptr<WriteBuffer>> open(Runtime& runtime, const std::string& path,
                                                   VolumeId volume_id, AttachmentId attachment_id,
                                                   uint64_t volume_bytes,
                                                   const std::weak_ptr<Mapping>& previous = {});
  WriteBuffer(const WriteBuffer&) = delete;
  WriteBuffer& operator=(const WriteBuffer&) = delete;
  ~WriteBuffer();

  std::weak_ptr<Mapping> get_mapping() const;
  AttachmentId get_attachment_id() const { return header_.attachment_id; }
  uint64_t get_committed_sequence() const { return committed_sequence_; }
  uint64_t get_durable_sequence() const { return durable_sequence_; }
  // False only if the attachment has never written or zeroed, in any agent process.
  bool may_have_written() const { return flush_only_sequence_ != committed_sequence_; }
  uint64_t get_allocated_bytes() const {
    return (header_.segment_count - unallocated_segments_.size()) * header_.segment_bytes;
  }
  // See SharedMemory.
  uint64_t get_available_bytes() const;
  // Returns the pieces that open() found after the durable sequence, in order.
  std::vector<BufferedPiece> take_recovered_pieces() {
    return std::exchange(recovered_pieces_, {});
  }

  // Returns false if there is no room for the next append.
  bool reserve(uint64_t payload_bytes, uint32_t piece_bytes_max);
  // Gives `staged` a range and submits its fill, unless the allocated memory has no room.
  // `pool` and the memory of `payload` must outlive `staged`.
  // Staged writes must be appended or destroyed in the order of these calls.
  void stage_write(StagedWrite& staged, uint64_t volume_offset, const WritePayload& payload,
                   FillPool& pool);
  // Stores the whole `operation` as pieces of at most `piece_bytes_max`, then sets the commit mark.
  // The zero blocks of a write become pieces of OperationKind::Zero. Requires a successful
  // reserve(). If `may_commit` returns false after the copy, the operation is erased and the result
  // is empty. If `staged` has a finished copy of `payload`, that becomes the only piece, and
  // otherwise its range is discarded.
  BufferedPieces append(
      const OperationPiece& operation, WritePayload payload, uint32_t piece_bytes_max,
      absl::FunctionRef<bool()> may_commit = [] { return true; }, StagedWrite* staged = nullptr);
  // Must precede dropping the pieces up to `sequence`.
  void set_durable_sequence(uint64_t sequence);
  // The attachment whose checkpoint has the content that a guest of this one may have seen: this
  // one once it has a checkpoint, and before that the source of its migration, or 0.
  AttachmentId get_content_origin() const;
  void set_content_origin(AttachmentId attachment_id);
  // Makes every later open() fail with ErrorCode::Corrupt, so that the attachment cannot resume.
  void invalidate_file() { file_.front() = 0; }
  // Backs up to `target_bytes` of the file with memory, as far as there is room. Another thread
  // does most of the work.
  Task<> allocate_ahead(uint64_t target_bytes);
  // Returns a small part of the unused segments to the host. Returns false if none is left.
  bool release_slice();

 private:
  friend class StagedWrite;

  WriteBuffer(const std::shared_ptr<Mapping>& mapping, const BufferFileHeader& header);
  uint64_t get_piece_capacity() const;
  bool is_allocated(uint32_t segment_index) const {
    return file_[BufferFileHeader::kSegmentFlagsOffset + segment_index] != 0;
  }
  // Makes the next unallocated segment free.
  bool allocate_segment();
  // Opens the next segment if the current one is full, and returns get_piece_capacity().
  uint64_t prepare_piece_capacity();
  Buffer take_free_segment();
  void append_pieces(const OperationPiece& operation, WritePayload payload,
                     uint32_t piece_bytes_max, BufferedPieces& pieces);
  BufferedPiece append_staged_piece(const OperationPiece& operation, StagedWrite& staged,
                                    uint32_t checksum);
  // Frees the segments that only staging occupies. Returns false if there was no staging.
  bool cancel_staging();
  // Consumes the payload bytes of `piece`, which must fit prepare_piece_capacity().
  void append_piece(const OperationPiece& piece, WritePayload& payload, BufferedPieces& pieces);
  void erase_uncommitted_pieces(const BufferedPieces& pieces);
  void store_mark(size_t offset, uint64_t sequence);
  uint64_t load_word(size_t offset) const;
  void store_word(size_t offset, uint64_t value);

  BufferFileHeader header_;
  Mapping* mapping_;
  std::span<uint8_t> file_;
  std::vector<uint32_t> unallocated_segments_;
  uint64_t partial_segment_bytes_ = 0;  // The backed prefix of the last unallocated segment.
  Buffer current_segment_;
  size_t segment_offset_ = 0;
  // Staged writes have segments of their own. Replacing a header can hide the later records of its
  // segment from the next process, so those must be uncommitted.
  Buffer staging_segment_;
  size_t staging_offset_ = 0;
  IntrusiveList<StagedWrite> staged_writes_;  // Those with a range, in order.
  uint64_t staged_bytes_ = 0;
  // Discarded ranges occupy memory until the records next to them are durable. They count towards
  // the limit of staging until the first operation after the first of them is.
  uint64_t discarded_bytes_ = 0;
  uint64_t discard_sequence_ = 0;
  uint64_t committed_sequence_ = 0;
  uint64_t durable_sequence_ = 0;
  uint64_t flush_only_sequence_ = 0;
  std::vector<BufferedPiece> recovered_pieces_;
};

}  // namespace firn
