#include "volume/log/write_buffer.h"

#include <algorithm>
#include <atomic>
#include <cstring>
#include <ranges>

namespace firn {
namespace {

// Takes about 30 µs.
constexpr uint64_t kReleaseSliceBytes = 64 * kKiB;
// On a virtual machine, one thread gets new memory more slowly than a burst fills it.
constexpr size_t kPrefaultCountMax = 4;
// Bounds the staged and the discarded bytes together.
constexpr uint64_t kStagingSegmentCountMax = 4;

// `record_end` is the end of a record in `segment`. A scan must stop there, and not continue into
// payload of an earlier use.
void terminate_records(const Buffer& segment, size_t record_end) {
  if (record_end < segment.size()) {
    std::memset(segment.data() + record_end, 0, kBufferRecordHeaderBytes);
  }
  std::atomic_signal_fence(std::memory_order_seq_cst);
}

}  // namespace

void StagedWrite::discard_range() {
  if (!has_range()) {
    return;
  }
  unlink();
  fill_->try_cancel();
  if (buffer_->discarded_bytes_ == 0) {
    buffer_->discard_sequence_ = buffer_->committed_sequence_ + 1;
  }
  buffer_->discarded_bytes_ += range_.size();
  buffer_->staged_bytes_ -= range_.size();
}

void StagedWrite::cancel_fill() {
  discard_range();
  if (is_filling()) {
    pool_->wait_for_fill(*fill_);
  }
  range_ = {};
}

// Lives until the WriteBuffer and all payloads are gone: a send to a paused server can outlast the
// attachment.
class WriteBuffer::Mapping {
 public:
  Mapping(std::unique_ptr<SharedMemory> shared_memory, const BufferFileHeader& header)
      : memory(std::move(shared_memory)), header_(header), segments_(header.segment_count) {}

  Buffer reference_segment(uint32_t index) {
    Segment& segment = segments_[index];
    if (segment.mapping == nullptr) {
      segment.mapping = this;
      ++reference_count_;
    }
    return {segment,
            memory->get_bytes().subspan(header_.get_segment_offset(index), header_.segment_bytes)};
  }

  void add_reference() { ++reference_count_; }
  AttachmentId get_attachment_id() const { return header_.attachment_id; }

  void remove_reference() {
    if (--reference_count_ == 0) {
      const std::shared_ptr<Mapping> last_owner = std::move(self);
    }
  }

  std::shared_ptr<Mapping> self;  // Set while there is a reference.
  bool has_write_buffer = false;
  std::unique_ptr<SharedMemory> memory;
  // Allocated and unreferenced. The last one was used most recently and is probably still cached.
  std::vector<uint32_t> free_segments;

 private:
  struct Segment final : BufferOwner {
    void release() override {
      Mapping& owner = *std::exchange(mapping, nullptr);
      owner.free_segments.push_back(this - owner.segments_.data());
      owner.remove_reference();
    }
    Mapping* mapping = nullptr;
  };

  BufferFileHeader header_;
  std::vector<Segment> segments_;
  size_t reference_count_ = 0;
};

WriteBuffer::WriteBuffer(const std::shared_ptr<Mapping>& mapping, const BufferFileHeader& header)
    : header_(header), mapping_(mapping.get()), file_(mapping_->memory->get_bytes()) {
  mapping_->self = mapping;
  mapping_->add_reference();
  mapping_->has_write_buffer = true;
  mapping_->free_segments.clear();
}

WriteBuffer::~WriteBuffer() {
  cancel_staging();
  mapping_->has_write_buffer = false;
  mapping_->remove_reference();
}

std::weak_ptr<WriteBuffer::Mapping> WriteBuffer::get_mapping() const {
  return mapping_->self;
}

uint64_t WriteBuffer::get_available_bytes() const {
  return mapping_->memory->get_available_bytes();
}

Result<std::unique_ptr<WriteBuffer>> WriteBuffer::create(Runtime& runtime, const std::string& path,
                                                         VolumeId volume_id,
                                                         AttachmentId attachment_id,
                                                         const VolumeOptions& options) {
  // Twice the undurable limits leaves room for segments that pending sends still refer to.
  const uint64_t capacity = 2 * (options.undurable_bytes_max +
                                 (options.undurable_operations_max * kBufferRecordHeaderBytes));
  const BufferFileHeader header{
      volume_id, attachment_id, runtime.get_boot_id(),
      static_cast<uint32_t>(options.buffer_segment_bytes),
      static_cast<uint32_t>(divide_rounding_up(capacity, options.buffer_segment_bytes) + 4)};
  auto memory = runtime.open_shared_memory(path, header.get_segment_offset(header.segment_count));
  FIRN_RETURN_IF_ERROR(memory);
  FIRN_RETURN_IF_ERROR((*memory)->allocate(0, header.get_segment_offset(1)));
  std::unique_ptr<WriteBuffer> buffer(
      new WriteBuffer(std::make_shared<Mapping>(std::move(*memory), header), header));
  buffer->store_mark(BufferFileHeader::kCommittedMarkOffset, 0);
  buffer->store_mark(BufferFileHeader::kDurableMarkOffset, 0);
  buffer->file_[BufferFileHeader::kSegmentFlagsOffset] = 1;
  std::ranges::copy(encode_envelope(header).get_span(), buffer->file_.begin());
  buffer->current_segment_ = buffer->mapping_->reference_segment(0);
  for (uint32_t index = header.segment_count - 1; index > 0; --index) {
    buffer->unallocated_segments_.push_back(index);
  }
  return buffer;
}

Result<std::unique_ptr<WriteBuffer>> WriteBuffer::open(Runtime& runtime, const std::string& path,
                                                       VolumeId volume_id,
                                                       AttachmentId attachment_id,
                                                       uint64_t volume_bytes,
                                                       const std::weak_ptr<Mapping>& previous) {
  // With the same mapping, the segments of earlier payloads stay out of use until they are gone.
  std::shared_ptr<Mapping> mapping = previous.lock();
  Result<std::unique_ptr<SharedMemory>> memory;
  if (!mapping || mapping->has_write_buffer || mapping->get_attachment_id() != attachment_id) {
    mapping.reset();
    memory = runtime.open_shared_memory(path, 0);
    FIRN_RETURN_IF_ERROR(memory);
  }
  const Result<BufferFileContent> content =
      decode_buffer_file((mapping ? mapping->memory : *memory)->get_bytes(), volume_bytes);
  FIRN_RETURN_IF_ERROR(content);
  const BufferFileHeader& header = content->header;
  if (header.volume_id != volume_id || header.attachment_id != attachment_id ||
      header.boot_id != runtime.get_boot_id()) {
    return make_error(ErrorCode::Corrupt, "write buffer {} is from another attachment or boot",
                      path);
  }
  if (!mapping) {
    mapping = std::make_shared<Mapping>(std::move(*memory), header);
  }
  std::unique_ptr<WriteBuffer> buffer(new WriteBuffer(mapping, header));
  buffer->committed_sequence_ = content->committed_sequence;
  buffer->durable_sequence_ = content->durable_sequence;
  buffer->flush_only_sequence_ = buffer->load_word(BufferFileHeader::kFlushOnlySequenceOffset);
  // Their sequence number will be assigned again. Erasing the last one first keeps the earlier ones
  // visible to the next process if this one dies here.
  for (const BufferRecord& record : content->uncommitted_records | std::views::reverse) {
    std::memset(
        &buffer->file_[header.get_segment_offset(record.segment_index) + record.segment_offset], 0,
        kBufferRecordHeaderBytes);
    std::atomic_signal_fence(std::memory_order_seq_cst);
  }
  // Segments without an undurable piece become free when this vector is destroyed.
  std::vector<Buffer> segments(header.segment_count);
  for (uint32_t index = header.segment_count; index-- > 0;) {
    if (buffer->is_allocated(index)) {
      segments[index] = buffer->mapping_->reference_segment(index);
    } else {
      buffer->unallocated_segments_.push_back(index);
    }
  }
  for (const BufferRecord& record : content->undurable_records) {
    const OperationPiece& piece = record.header.piece;
    buffer->recovered_pieces_.push_back(
        {piece,
         segments[record.segment_index].slice(record.segment_offset + kBufferRecordHeaderBytes,
                                              piece.get_payload_bytes()),
         record.header.payload_checksum});
  }
  return buffer;
}

uint64_t WriteBuffer::get_piece_capacity() const {
  const uint64_t free_bytes = current_segment_.size() - segment_offset_;
  return free_bytes < kBufferRecordHeaderBytes
             ? 0
             : (free_bytes - kBufferRecordHeaderBytes) / kSectorBytes * kSectorBytes;
}

bool WriteBuffer::reserve(uint64_t payload_bytes, uint32_t piece_bytes_max) {
  if (current_segment_.is_unique()) {
    segment_offset_ = 0;
  }
  // Splitting at the end of a segment adds at most one header and wastes less than one record.
  constexpr uint64_t kSplitBytes = (2 * kBufferRecordHeaderBytes) + kSectorBytes;
  const uint64_t required_bytes =
      payload_bytes + (((payload_bytes / piece_bytes_max) + 1) * kBufferRecordHeaderBytes);
  const uint64_t current_bytes = get_piece_capacity();
  if (required_bytes <= current_bytes) {
    return true;
  }
  const uint64_t segment_count = divide_rounding_up(required_bytes + kSplitBytes - current_bytes,
                                                    header_.segment_bytes - kSplitBytes);
  while (mapping_->free_segments.size() < segment_count) {
    if (!allocate_segment() && !cancel_staging()) {
      return false;
    }
  }
  return true;
}

void WriteBuffer::stage_write(StagedWrite& staged, uint64_t volume_offset,
                              const WritePayload& payload, FillPool& pool) {
  const size_t size = payload.size();
  if (size > header_.segment_bytes / 2 ||
      staged_bytes_ + discarded_bytes_ + size > kStagingSegmentCountMax * header_.segment_bytes) {
    return;
  }
  if (staging_offset_ + kBufferRecordHeaderBytes + size > staging_segment_.size()) {
    if (mapping_->free_segments.empty()) {
      return;
    }
    staging_segment_ = take_free_segment();
    staging_offset_ = 0;
  }
  uint8_t* const record = staging_segment_.data() + staging_offset_;
  staged.buffer_ = this;
  staged.pool_ = &pool;
  staged.payload_ = payload;
  staged.range_ = staging_segment_.slice(staging_offset_ + kBufferRecordHeaderBytes, size);
  staging_offset_ += kBufferRecordHeaderBytes + size;
  terminate_records(staging_segment_, staging_offset_);
  // Sequence number 0 is always durable, so a scan skips the range.
  const OperationPiece padding{.sector_count = static_cast<uint32_t>(size / kSectorBytes)};
  encode_buffer_record_header({padding}, header_.attachment_id, record);
  std::atomic_signal_fence(std::memory_order_seq_cst);
  staged_writes_.push_back(staged);
  staged_bytes_ += size;
  staged.fill_ = std::make_shared<PayloadFill>(payload, volume_offset, staged.range_.get_span());
  pool.submit_fill(staged.fill_);
}

bool WriteBuffer::cancel_staging() {
  while (!staged_writes_.empty()) {
    staged_writes_.back().cancel_fill();
  }
  return !std::exchange(staging_segment_, {}).empty();
}

BufferedPieces WriteBuffer::append(const OperationPiece& operation, WritePayload payload,
                                   uint32_t piece_bytes_max, absl::FunctionRef<bool()> may_commit,
                                   StagedWrite* staged) {
  FIRN_CHECK(operation.sequence == committed_sequence_ + 1);
  BufferedPieces pieces;
  // The admission may have replaced a mutable payload by a copy, which differs from the staged one.
  const bool has_staged_payload = staged != nullptr && operation.kind == OperationKind::Write &&
                                  staged->payload_.is_mutable() == payload.is_mutable();
  const std::optional<uint32_t> staged_checksum =
      has_staged_payload ? staged->get_checksum() : std::nullopt;
  if (!staged_checksum) {
    append_pieces(operation, std::move(payload), piece_bytes_max, pieces);
  }
  // A refused staged write stays padding, because other connections may commit the ranges after it.
  const bool is_committed = may_commit();
  if (is_committed && staged_checksum) {
    pieces.push_back(append_staged_piece(operation, *staged, *staged_checksum));
  } else if (staged != nullptr) {
    staged->discard_range();
  }
  if (!is_committed) {
    erase_uncommitted_pieces(pieces);
    return {};
  }
  const bool has_only_flushed = operation.kind == OperationKind::Flush && !may_have_written();
  committed_sequence_ = operation.sequence;
  store_mark(BufferFileHeader::kCommittedMarkOffset, committed_sequence_);
  // Follows the commit mark, because a write may reuse an uncommitted sequence number.
  if (has_only_flushed) {
    flush_only_sequence_ = committed_sequence_;
    store_word(BufferFileHeader::kFlushOnlySequenceOffset, flush_only_sequence_);
  }
  return pieces;
}

BufferedPiece WriteBuffer::append_staged_piece(const OperationPiece& operation, StagedWrite& staged,
                                               uint32_t checksum) {
  FIRN_CHECK(&staged == &staged_writes_.front() &&
             staged.range_.size() == operation.get_payload_bytes());
  staged.unlink();
  staged_bytes_ -= staged.range_.size();
  Buffer stored = std::exchange(staged.range_, {});
  encode_buffer_record_header({operation, 0, checksum}, header_.attachment_id,
                              stored.data() - kBufferRecordHeaderBytes);
  return {operation, std::move(stored), checksum};
}

void WriteBuffer::append_pieces(const OperationPiece& operation, WritePayload payload,
                                uint32_t piece_bytes_max, BufferedPieces& pieces) {
  if (operation.kind != OperationKind::Write) {
    append_piece(operation, payload, pieces);
  }
  uint64_t sector = operation.sector;
  const auto append_part = [&](OperationKind kind, size_t size) {
    OperationPiece piece = operation;
    piece.kind = kind;
    piece.sector = sector;
    piece.sector_count = size / kSectorBytes;
    piece.ends_operation = size == payload.size();
    piece.ends_epoch &= piece.ends_operation;
    append_piece(piece, payload, pieces);
    sector += piece.sector_count;
  };
  while (operation.kind == OperationKind::Write && payload.size() > 0) {
    // A run is not examined again, even if the payload changes. So its zero blocks save more than
    // the two headers that they add, and the reservation suffices.
    WritePayload::Run run = payload.find_next_run(sector * kSectorBytes);
    while (run.data_bytes > 0) {
      const size_t size =
          std::min<uint64_t>({run.data_bytes, piece_bytes_max, prepare_piece_capacity()});
      append_part(OperationKind::Write, size);
      run.data_bytes -= size;
    }
    if (run.zero_bytes > 0) {
      append_part(OperationKind::Zero, run.zero_bytes);
      payload.skip_bytes(run.zero_bytes);
    }
  }
}

void WriteBuffer::append_piece(const OperationPiece& piece, WritePayload& payload,
                               BufferedPieces& pieces) {
  prepare_piece_capacity();
  const size_t size = piece.get_payload_bytes();
  BufferRecordHeader header{piece, static_cast<uint32_t>(pieces.size())};
  uint8_t* const record = current_segment_.data() + segment_offset_;
  Buffer stored = current_segment_.slice(segment_offset_ + kBufferRecordHeaderBytes, size);
  header.payload_checksum = payload.copy_with_checksum(stored.get_span());
  segment_offset_ += kBufferRecordHeaderBytes + size;
  terminate_records(current_segment_, segment_offset_);
  encode_buffer_record_header(header, header_.attachment_id, record);
  pieces.push_back({piece, std::move(stored), header.payload_checksum});
}

// In the order of open(). The next record replaces the first of them in the current segment.
void WriteBuffer::erase_uncommitted_pieces(const BufferedPieces& pieces) {
  for (const BufferedPiece& piece : pieces | std::views::reverse) {
    uint8_t* const record = piece.payload.data() - kBufferRecordHeaderBytes;
    std::memset(record, 0, kBufferRecordHeaderBytes);
    std::atomic_signal_fence(std::memory_order_seq_cst);
    if (const auto offset = static_cast<size_t>(record - current_segment_.data());
        offset < segment_offset_) {
      segment_offset_ = offset;
    }
  }
}

void WriteBuffer::set_durable_sequence(uint64_t sequence) {
  durable_sequence_ = sequence;
  if (sequence >= discard_sequence_) {
    discarded_bytes_ = 0;
  }
  store_mark(BufferFileHeader::kDurableMarkOffset, sequence);
}

AttachmentId WriteBuffer::get_content_origin() const {
  return load_word(BufferFileHeader::kContentOriginOffset);
}

void WriteBuffer::set_content_origin(AttachmentId attachment_id) {
  store_word(BufferFileHeader::kContentOriginOffset, attachment_id);
}

// Writes may allocate the same segments during their prefault.
Task<> WriteBuffer::allocate_ahead(uint64_t target_bytes) {
  SharedMemory& memory = *mapping_->memory;
  for (bool has_room = true; has_room && !unallocated_segments_.empty() &&
                             get_allocated_bytes() + header_.segment_bytes <= target_bytes;) {
    const size_t count = std::min({kPrefaultCountMax, unallocated_segments_.size(),
                                   (target_bytes - get_allocated_bytes()) / header_.segment_bytes});
    const std::vector<uint32_t> indexes(
        unallocated_segments_.rbegin(),
        unallocated_segments_.rbegin() + static_cast<ptrdiff_t>(count));
    TaskScope prefaults;
    for (const uint32_t index : indexes) {
      prefaults.spawn(memory.prefault(header_.get_segment_offset(index), header_.segment_bytes));
    }
    co_await prefaults.join();
    for (const uint32_t index : indexes) {
      while (has_room && !is_allocated(index)) {
        has_room = allocate_segment();
      }
      if (!is_allocated(index)) {
        memory.deallocate(header_.get_segment_offset(index), header_.segment_bytes);
      }
    }
  }
}

bool WriteBuffer::release_slice() {
  if (partial_segment_bytes_ == 0) {
    std::vector<uint32_t>& free = mapping_->free_segments;
    // One segment stays, so that small writes proceed when the file system is full.
    const size_t retained_count = current_segment_.empty() ? 1 : 0;
    if (free.size() <= retained_count) {
      return cancel_staging();
    }
    file_[BufferFileHeader::kSegmentFlagsOffset + free.back()] = 0;
    unallocated_segments_.push_back(free.back());
    free.pop_back();
    partial_segment_bytes_ = header_.segment_bytes;
  }
  const uint64_t size = std::min(kReleaseSliceBytes, partial_segment_bytes_);
  partial_segment_bytes_ -= size;
  mapping_->memory->deallocate(
      header_.get_segment_offset(unallocated_segments_.back()) + partial_segment_bytes_, size);
  return true;
}

bool WriteBuffer::allocate_segment() {
  if (unallocated_segments_.empty()) {
    return false;
  }
  const uint32_t index = unallocated_segments_.back();
  if (!mapping_->memory->allocate(header_.get_segment_offset(index), header_.segment_bytes)) {
    return false;
  }
  partial_segment_bytes_ = 0;
  unallocated_segments_.pop_back();
  std::memset(&file_[header_.get_segment_offset(index)], 0, kBufferRecordHeaderBytes);
  file_[BufferFileHeader::kSegmentFlagsOffset + index] = 1;
  mapping_->free_segments.push_back(index);
  return true;
}

Buffer WriteBuffer::take_free_segment() {
  FIRN_CHECK(!mapping_->free_segments.empty());
  const uint32_t index = mapping_->free_segments.back();
  mapping_->free_segments.pop_back();
  return mapping_->reference_segment(index);
}

uint64_t WriteBuffer::prepare_piece_capacity() {
  if (get_piece_capacity() == 0) {
    current_segment_ = take_free_segment();
    segment_offset_ = 0;
  }
  return get_piece_capacity();
}

void WriteBuffer::store_mark(size_t offset, uint64_t sequence) {
  store_word(offset, encode_sequence_mark(sequence));
}

uint64_t WriteBuffer::load_word(size_t offset) const {
  return *reinterpret_cast<const uint64_t*>(&file_[offset]);
}

// The process can die between any two instructions, so no store may move across this one.
void WriteBuffer::store_word(size_t offset, uint64_t value) {
  std::atomic_signal_fence(std::memory_order_seq_cst);
  std::atomic_ref(*reinterpret_cast<uint64_t*>(&file_[offset]))
      .store(value, std::memory_order_release);
  std::atomic_signal_fence(std::memory_order_seq_cst);
}

}  // namespace firn
