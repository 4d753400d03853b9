#include "storage/journal.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/threshold.h"
#include "runtime/concurrency.h"
#include "storage/block_io.h"

namespace firn::storage {
namespace {

constexpr Threshold kSnapshotSliceBytes(256 * kKiB);
constexpr Threshold kUpdateBytesMin(256 * kKiB,
                                    kBlockBytes);  // Per segment, if the area has the space.
// Written when formatting, so that small snapshots need no new space in a sparse file.
constexpr uint64_t kPreallocatedBytes = 128 * kKiB;
constexpr Duration kNoSpaceRetryInterval = 100ms;
// Also the time within which the first entries of a burst arrive, which then share one round.
constexpr Duration kSlowDeviceLatencyMin = 40ms;

}  // namespace

Task<Result<void>> create_journal(DiskFile& file, Superblock superblock, JournalContent content) {
  std::vector<uint8_t> records;
  for (const Buffer& batch_records : content.batches) {
    records.insert(records.end(), batch_records.data(),
                   batch_records.data() + batch_records.size());
  }
  const JournalBatch batch{.disk_id = superblock.disk_id,
                           .segment_id = {content.position.highest_segment_number},
                           .kind = BatchKind::SnapshotEnd,
                           .records = Buffer::copy_from(records)};
  const uint64_t size = std::min(kPreallocatedBytes, superblock.get_journal_area_bytes());
  const Buffer first_area = pad_to_blocks(encode_envelope(batch).get_span(), size);
  const Buffer second_area = pad_to_blocks({}, size);
  for (uint32_t mirror = 0; mirror < kJournalMirrorCount; ++mirror) {
    FIRN_CO_RETURN_IF_ERROR(
        co_await file.write(superblock.get_journal_offset(0, mirror), first_area));
    FIRN_CO_RETURN_IF_ERROR(
        co_await file.write(superblock.get_journal_offset(1, mirror), second_area));
  }
  co_return co_await file.sync();
}

Task<Result<void>> erase_journal(DiskFile& file, Superblock superblock) {
  const Buffer zeros = pad_to_blocks({}, kMiB);
  const uint64_t begin_offset = superblock.get_journal_offset(0, 0);
  const uint64_t end_offset = begin_offset + superblock.get_journal_bytes();
  for (uint64_t offset = begin_offset; offset < end_offset; offset += zeros.size()) {
    const Buffer bytes = Buffer::allocate_aligned(std::min(zeros.size(), end_offset - offset));
    FIRN_CO_RETURN_IF_ERROR(co_await file.read(offset, bytes));
    // Other data is harmless, and a sparse file keeps its holes.
    if (as_string_view(bytes.get_span()).contains(JournalBatch::kFormat.magic)) {
      FIRN_CO_RETURN_IF_ERROR(co_await file.write(offset, zeros.slice(0, bytes.size())));
    }
  }
  co_return Result<void>();
}

Task<Result<void>> format_disk(DiskFile& file, Superblock superblock) {
  superblock.format_complete = false;
  FIRN_CO_RETURN_IF_ERROR(co_await store_superblock(file, superblock));
  const JournalContent no_content;
  FIRN_CO_RETURN_IF_ERROR(co_await create_journal(file, superblock, no_content));
  superblock.format_complete = true;
  co_return co_await store_superblock(file, superblock);
}

Journal::Journal(Runtime& runtime, DiskFile& file, const Superblock& superblock,
                 SnapshotSource source)
    : runtime_(runtime),
      file_(file),
      superblock_(superblock),
      snapshot_source_(std::move(source)) {}

void Journal::start(JournalPosition position) {
  current_.area = position.area;
  highest_segment_number_ = position.highest_segment_number;
  round_requested_ = true;
  tasks_.spawn(run_commit_rounds());
}

JournalSequence Journal::add_record(const JournalRecord& record) {
  add_optional_record(record);
  return ++last_sequence_;
}

void Journal::add_optional_record(const JournalRecord& record) {
  append_journal_record(record, current_.pending_records);
  if (next_) {
    append_journal_record(record, next_->pending_records);
  }
  has_unwritten_records_ = true;
}

Task<Result<void>> Journal::wait_until_durable(JournalSequence sequence) {
  while (health_ && !is_durable(sequence)) {
    round_requested_ |= started_round_ == completed_round_;
    round_request_.notify_all();
    co_await round_end_.wait();
  }
  co_return health_;
}

Task<> Journal::commit_if_device_is_slow(JournalSequence sequence) {
  co_await runtime_.sleep_for(kSlowDeviceLatencyMin);
  is_device_slow_ = true;
  std::ignore = co_await wait_until_durable(sequence);
}

Task<Result<void>> Journal::sync() {
  const uint64_t round = started_round_ + 1;
  round_requested_ = true;
  round_request_.notify_all();
  while (health_ && completed_round_ < round) {
    co_await round_end_.wait();
  }
  co_return health_;
}

void Journal::request_idle_commit() {
  if (last_batch_has_records_ || has_unwritten_records_) {
    idle_commit_requested_ = true;
    round_requested_ = true;
    round_request_.notify_all();
  }
}

void Journal::fail(const Error& cause) {
  if (health_) {
    health_ = make_error(
        ErrorCode::Io, "disk {} takes no more writes: {}; check the device and restart the server",
        format_id(superblock_.disk_id), cause.message);
    spdlog::error("{}", health_.error().message);
    round_end_.notify_all();
  }
}

Task<> Journal::run_commit_rounds() {
  while (health_) {
    if (!round_requested_ && !next_ && !out_of_space_) {
      co_await round_request_.wait();
      continue;
    }
    round_requested_ = false;
    ++started_round_;
    const JournalSequence sequence = last_sequence_;
    const Result<void> result = co_await commit();
    if (has_error_code(result, ErrorCode::NoSpace)) {
      // The start of the other area is allocated, so a new segment is likely to fit.
      current_is_writable_ = false;
      next_.reset();
      if (std::exchange(out_of_space_, true)) {
        co_await runtime_.sleep_for(kNoSpaceRetryInterval);
      }
    } else if (!result) {
      fail(result.error());
    } else if (health_) {
      out_of_space_ = false;
      completed_round_ = started_round_;
      first_undurable_sequence_ = sequence + 1;
      round_end_.notify_all();
    }
  }
}

Task<Result<void>> Journal::commit() {
  std::vector<Write> writes;
  if (std::exchange(idle_commit_requested_, false) || !is_durable(last_sequence_)) {
    current_is_writable_ = current_is_writable_ && has_space_for_batch(current_);
    if (current_is_writable_) {
      prepare_update(writes);
    } else {
      current_.pending_records.clear();
    }
  }
  bool snapshot_complete = false;
  if (next_ || !current_is_writable_ ||
      current_.size > 2 * snapshot_bytes_ + kUpdateBytesMin.get()) {
    const Result<bool> complete = prepare_snapshot_slice(writes);
    FIRN_CO_RETURN_IF_ERROR(complete);
    snapshot_complete = *complete;
  }
  const TimePoint start_time = runtime_.get_time();
  const Result<void> stored = co_await write_and_sync(writes);
  is_device_slow_ = runtime_.get_time() - start_time >= kSlowDeviceLatencyMin;
  FIRN_CO_RETURN_IF_ERROR(stored);
  if (snapshot_complete) {
    current_ = std::move(*next_);
    next_.reset();
    current_is_writable_ = true;
    snapshot_bytes_ = current_.size;
    last_batch_has_records_ = true;
  }
  co_return stored;
}

// An append can wait for two rounds. On a slow device, durable writes beside the sync halve that.
Task<Result<void>> Journal::write_and_sync(const std::vector<Write>& writes) {
  const bool is_concurrent = is_device_slow_ && !writes.empty();
  std::optional<Result<void>> synced;
  Condition sync_end;
  TaskScope scope;
  if (is_concurrent) {
    scope.spawn(store_result(file_.sync(), synced, sync_end));
  }
  Result<void> written;
  if (!writes.empty()) {
    const std::function<Task<Result<void>>(size_t)> write = [&](size_t index) {
      const auto& [offset, bytes] = writes[index];
      return is_concurrent ? file_.write_durably(offset, bytes) : file_.write(offset, bytes);
    };
    written = co_await run_in_parallel(writes.size(), writes.size(), write);
  }
  if (!is_concurrent) {
    FIRN_CO_RETURN_IF_ERROR(written);
    synced.emplace(co_await file_.sync());
  }
  while (!synced) {
    co_await sync_end.wait();
  }
  if (!*synced) {
    // Never retried: after a failed sync the content of the covered writes is unknown.
    co_return make_error(ErrorCode::Io, "sync failed: {}", synced->error().message);
  }
  co_return written;
}

Result<bool> Journal::prepare_snapshot_slice(std::vector<Write>& writes) {
  const bool is_first_slice = !next_;
  if (is_first_slice) {
    next_ = Segment{.id = {++highest_segment_number_, runtime_.generate_random()},
                    .area = 1 - current_.area};
  }
  bool complete = false;
  const size_t slice_end = next_->pending_records.size() + kSnapshotSliceBytes.get();
  // Without a writable current segment, this round's records are durable only in a whole snapshot.
  while (!complete && (!current_is_writable_ || next_->pending_records.size() < slice_end)) {
    next_->snapshot_cursor = snapshot_source_(next_->snapshot_cursor, next_->pending_records);
    complete = !next_->snapshot_cursor;
  }
  if (has_space_for_batch(*next_)) {
    prepare_batch(*next_, complete ? BatchKind::SnapshotEnd : BatchKind::Snapshot,
                  std::exchange(next_->pending_records, {}), writes);
    return complete;
  }
  if (is_first_slice) {
    return make_error(ErrorCode::Io, "metadata exceeds the journal area: size={} area_size={}",
                      next_->pending_records.size(), superblock_.get_journal_area_bytes());
  }
  // Concurrent updates filled the area. A snapshot in one batch contains none.
  next_.reset();
  current_is_writable_ = false;
  return prepare_snapshot_slice(writes);
}

void Journal::prepare_update(std::vector<Write>& writes) {
  std::vector<uint8_t>& records = current_.pending_records;
  if (!is_durable(last_sequence_) || get_batch_disk_bytes(records.size()) > kBlockBytes) {
    prepare_batch(current_, BatchKind::Update, std::exchange(records, {}), writes);
    has_unwritten_records_ = false;
  } else if (last_batch_has_records_) {
    prepare_batch(current_, BatchKind::Update, {}, writes);
    has_unwritten_records_ = !records.empty();
  } else if (std::exchange(has_unwritten_records_, false)) {
    prepare_batch(current_, BatchKind::Provisional, records, writes);
  }
}

void Journal::prepare_batch(Segment& segment, BatchKind kind, ByteSpan records,
                            std::vector<Write>& writes) {
  const JournalBatch batch{superblock_.disk_id, segment.id, segment.size, kind,
                           Buffer::copy_from(records)};
  const Buffer bytes = pad_to_blocks(encode_envelope(batch).get_span());
  // The reader prefers the first mirror, so it finds the batch that replaces a provisional one even
  // if the device has lost the other write.
  const bool is_provisional = kind == BatchKind::Provisional;
  for (uint32_t mirror = is_provisional ? kJournalMirrorCount - 1 : 0; mirror < kJournalMirrorCount;
       ++mirror) {
    writes.push_back({superblock_.get_journal_offset(segment.area, mirror) + segment.size, bytes});
  }
  if (!is_provisional) {
    segment.size += bytes.size();
    last_batch_has_records_ = !records.empty();
  }
}

bool Journal::has_space_for_batch(const Segment& segment) const {
  return segment.size + get_batch_disk_bytes(segment.pending_records.size()) <=
         superblock_.get_journal_area_bytes();
}

}  // namespace firn::storage
