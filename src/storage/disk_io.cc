// The data path of Disk, and the maintenance of its extent records.
#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/threshold.h"
#include "storage/block_io.h"
#include "storage/disk.h"

namespace firn::storage {
namespace {

// The append limit advances in steps that double while an extent is busy. A larger step needs fewer
// journal writes, and a longer scan after a crash.
constexpr Threshold kAppendLimitStepMin(64);
constexpr uint32_t kAppendLimitStepMax = 512;
// A step also covers this many appends of the current size (journal/server-cost.md).
constexpr Threshold kAppendCountPerStepMin(8);
// Bounds the scan of idle extents when the disk is opened (journal/checkpoint-cost.md).
constexpr Threshold kIdleScanBlocksMax(256 * kMiB / kBlockBytes);
constexpr Threshold kRerecordedExtentCountMax(8);
constexpr Threshold kDurableWriteCountMax(4);
constexpr Duration kMaintenanceInterval = 1s;

// Shortens the scan after a crash. Needs no write of its own while another record is pending.
void record_recent_extents(const Column& column, const Extent& excluded, Journal& journal) {
  auto entry = column.extents.rbegin();
  for (size_t count = std::min(column.extents.size(), kRerecordedExtentCountMax.get()); count > 0;
       --count) {
    const Extent& extent = *(entry++)->second;
    if (extent.append_limit != 0 && &extent != &excluded) {
      journal.add_record(extent.make_record());
    }
  }
}

// Calls `transfer(offset, bytes)` for each of `runs`, which `blocks` holds. Blocks without a chunk
// are not transferred but zeroed.
template <typename Transfer>
Task<Result<void>> transfer_runs(const Superblock& superblock, BlockRuns runs, Buffer blocks,
                                 Transfer transfer) {
  if (runs.size() == 1 && runs[0].first_data_block) {
    return transfer(superblock.get_data_offset(*runs[0].first_data_block), std::move(blocks));
  }
  const BlockRange range{runs.front().blocks.begin, runs.back().blocks.end};
  std::vector<std::pair<uint64_t, Buffer>> parts;
  for (const BlockRun& run : runs) {
    const Buffer bytes = slice_blocks(blocks, range, run.blocks);
    if (run.first_data_block) {
      parts.emplace_back(superblock.get_data_offset(*run.first_data_block), bytes);
    } else {
      std::ranges::fill(bytes.get_span(), 0);
    }
  }
  const size_t part_count = parts.size();
  return run_in_parallel(part_count, part_count,
                         [parts = std::move(parts), transfer](size_t index) {
                           return transfer(parts[index].first, parts[index].second);
                         });
}

BlockRuns list_block_runs(const Extent& extent, uint32_t first_block, const Buffer& blocks) {
  return extent.chunks.list_block_runs(
      {first_block, static_cast<uint32_t>(first_block + (blocks.size() / kBlockBytes))});
}

}  // namespace

Result<std::shared_ptr<Extent>> Disk::admit_append(Column& column, const AppendRequest& request,
                                                   uint32_t end_block, SpaceUse use) {
  if (request.first_block != 0 && !column.extents.contains(request.extent_id)) {
    return make_error(ErrorCode::Conflict, "extent {} does not exist: first_block={}",
                      format_extent_id(request.extent_id), request.first_block);
  }
  FIRN_RETURN_IF_ERROR(check_backing_space(use));
  Result<std::shared_ptr<Extent>> result =
      find_or_make_extent(column, get_extent_identity(request));
  FIRN_RETURN_IF_ERROR(result);
  Extent& extent = **result;
  // Repair may have copied blocks beyond the last append. They have the same bytes.
  if (extent.pending_append_count == 0 && request.first_block > extent.admitted_end &&
      request.first_block <= extent.stored_blocks.get_prefix_end()) {
    extent.admitted_end = extent.written_end = request.first_block;
  }
  if (extent.append_failed || request.first_block != extent.admitted_end) {
    return make_error(ErrorCode::Conflict,
                      "append does not continue extent {}: first_block={} length={} failed={}",
                      format_extent_id(request.extent_id), request.first_block, extent.admitted_end,
                      extent.append_failed);
  }
  FIRN_RETURN_IF_ERROR(allocate_chunks(
      column, *result, chunks_.get_covering_mask(BlockRange{request.first_block, end_block}), use));
  extent.admitted_end = end_block;
  extent.recently_appended = true;
  if (end_block > extent.append_limit) {
    extent.append_limit_step = std::clamp<uint32_t>(2 * extent.append_limit_step,
                                                    kAppendLimitStepMin.get(), kAppendLimitStepMax);
    const uint32_t step = std::max<uint32_t>(
        extent.append_limit_step, kAppendCountPerStepMin.get() * (end_block - request.first_block));
    extent.append_limit =
        preallocate_chunks(extent, std::min(end_block + step, superblock_.extent_blocks));
    journal_.add_record(extent.make_record());
    record_recent_extents(column, extent, journal_);
  }
  schedule_record_revision(extent);
  if (request.kind == ExtentKind::Log && !extent.is_log_head) {
    if (const std::shared_ptr<Extent> previous = std::exchange(column.log_head, *result).lock()) {
      previous->is_log_head = false;
      schedule_record_revision(*previous);
    }
    extent.is_log_head = true;
  }
  return result;
}

void Disk::schedule_record_revision(Extent& extent) {
  if (!extent.deleted) {
    extent.unlink();
    open_extents_.push_back(extent);
  }
}

// A nearly idle volume appends to the same log extent again, which then needs no new limit.
uint32_t Disk::get_idle_append_limit(const Extent& extent) const {
  if (!extent.is_log_head || extent.append_failed) {
    return 0;
  }
  const uint32_t step =
      std::min(kAppendLimitStepMin.get(), kIdleScanBlocksMax.get() / columns_.size());
  return std::min(extent.append_limit, extent.admitted_end + step);
}

Task<Result<void>> Disk::append(Column& column, const AppendRequest& request, Buffer payload,
                                RecordForm form) {
  const uint32_t block_count = get_append_block_count(payload.size(), form);
  if (payload.empty() || request.header_bytes > payload.size() ||
      uint64_t{request.first_block} + block_count > superblock_.extent_blocks) {
    co_return make_error(ErrorCode::InvalidArgument,
                         "invalid append: size={} header_bytes={} first_block={} extent_blocks={}",
                         payload.size(), request.header_bytes, request.first_block,
                         superblock_.extent_blocks);
  }
  const TimePoint start_time = runtime_.get_time();
  credits_.renew_holder(request.credit_holder_id, start_time);
  const BlockRange range{request.first_block, request.first_block + block_count};
  const SpaceUse use = get_space_use(request.kind, payload.size() > request.header_bytes);
  Buffer blocks = form == RecordForm::Framed ? payload : buffers_.allocate_record_blocks(payload);
  if (form == RecordForm::Plain) {
    const uint32_t checksum = frame_record(payload.get_span(), request.header_bytes, request.nonce,
                                           range.begin, blocks.get_span());
    if (checksum != request.checksum) {
      co_return make_error(ErrorCode::Corrupt,
                           "append checksum mismatch: sent={:#x} computed={:#x}", request.checksum,
                           checksum);
    }
  }
  payload = {};
  const Result<std::shared_ptr<Extent>> admitted = admit_append(column, request, range.end, use);
  FIRN_CO_RETURN_IF_ERROR(admitted);
  Extent& extent = **admitted;
  Column::PendingAppend pending;
  pending.number = ++column.admitted_append_count;
  column.pending_appends.push_back(pending);
  ++extent.pending_append_count;
  ++pending_append_count_;
  const absl::Cleanup end_append = [&] {
    --extent.pending_append_count;
    --pending_append_count_;
    column.append_end.notify_all();
  };

  const auto update_window = [this] {
    scheduler_.set_window_limit(
        credits_.get_window_limit(file_->get_least_write_latency(), runtime_.get_time()));
  };
  update_window();
  scheduler_.set_burst_window(request.is_credited ? credits_.get_burst_window(start_time) : 0);
  const IoClass io_class =
      request.kind == ExtentKind::Cold ? IoClass::Cleaning : IoClass::Foreground;
  // The device may have just slowed down, so the first credited appends of a burst wait for no
  // other operation: they pass the queue, and their records are committed beside their blocks.
  const bool starts_burst = scheduler_.fits_burst_window(blocks.size());
  const JournalSequence sequence = journal_.get_last_sequence();
  TaskScope concurrent_commit;
  if (starts_burst && !journal_.is_durable(sequence)) {
    concurrent_commit.spawn(journal_.commit_if_device_is_slow(sequence));
  }
  // One durable write replaces a write and a sync, unless a group sync is due or has others to
  // cover.
  const bool durable = starts_burst || (journal_.is_durable(sequence) &&
                                        pending_append_count_ <= kDurableWriteCountMax.get() &&
                                        blocks.size() <= scheduler_.get_piece_bytes(io_class) &&
                                        extent.chunks.list_block_runs(range).size() == 1);
  std::optional<MeteredAppend> measurement;
  if (request.kind == ExtentKind::Log) {
    measurement.emplace(runtime_, credits_.get_meter());
  }
  Result<void> result = co_await write_blocks(extent, range.begin, std::move(blocks), io_class,
                                              durable, request.is_credited);
  // The sync must also cover all earlier appends of the extent.
  while (extent.written_end != range.begin) {
    co_await extent.write_end.wait();
  }
  if (result && extent.append_failed) {
    result =
        make_error(get_health() ? ErrorCode::NoSpace : ErrorCode::Io,
                   "an earlier append to extent {} failed", format_extent_id(request.extent_id));
  }
  extent.append_failed = !result;
  extent.written_end = range.end;
  extent.write_end.notify_all();
  FIRN_CO_RETURN_IF_ERROR(result);
  if (starts_burst) {
    FIRN_CO_RETURN_IF_ERROR(co_await journal_.wait_until_durable(sequence));
  }
  if (!durable || extent.stored_blocks.get_prefix_end() < range.begin) {
    FIRN_CO_RETURN_IF_ERROR(co_await journal_.sync());
  }
  if (measurement) {
    measurement->complete(uint64_t{block_count} * kBlockBytes);
    const TimePoint now = runtime_.get_time();
    credits_.record_stored_entry(request, uint64_t{block_count} * kBlockBytes, now - start_time,
                                 now);
    update_window();
  }
  extent.stored_blocks.add(range);
  extent.unverified_blocks.remove(range);
  extent.has_unrecorded_blocks = true;
  counters_.appended_bytes += uint64_t{block_count} * kBlockBytes;
  co_return check_writable(column);
}

Task<Result<void>> Disk::write_blocks(const Extent& extent, uint32_t first_block, Buffer blocks,
                                      IoClass io_class, bool durable, bool is_credited) {
  FIRN_CO_RETURN_IF_ERROR(get_health());
  while (has_allocated_withheld_chunks_) {
    co_await discard_end_.wait();
  }
  const IoSource source{extent.column_id.volume_id, io_class, is_credited};
  BlockRuns runs = list_block_runs(extent, first_block, blocks);
  FIRN_CHECK(std::ranges::all_of(
      runs, [](const BlockRun& run) { return run.first_data_block.has_value(); }));
  Task<Result<void>> write =
      transfer_runs(superblock_, std::move(runs), std::move(blocks),
                    [this, source, durable](uint64_t offset, Buffer bytes) {
                      return durable ? scheduler_.write_durably(source, offset, std::move(bytes))
                                     : scheduler_.write(source, offset, std::move(bytes));
                    });
  const Result<void> result = co_await write;
  co_return result ? result : handle_write_error(result.error());
}

Result<void> Disk::handle_write_error(const Error& error) {
  if (error.code != ErrorCode::NoSpace) {
    journal_.fail(error);
    return get_health();
  }
  const auto failure =
      make_error(ErrorCode::NoSpace, "the file system that holds disk {} is full; free space in it",
                 format_id(get_id()));
  if (!std::exchange(backing_store_full_, true)) {
    spdlog::warn("{}", failure.error().message);
  }
  return failure;
}

Task<Result<void>> Disk::read_blocks(const Extent& extent, uint32_t first_block, Buffer blocks,
                                     IoClass io_class) {
  const IoSource source{extent.column_id.volume_id, io_class};
  Task<Result<void>> read =
      transfer_runs(superblock_, list_block_runs(extent, first_block, blocks), blocks,
                    std::bind_front(&DiskScheduler::read, &scheduler_, source));
  const Result<void> result = co_await read;
  if (!result) {
    co_return make_error(ErrorCode::Io, "disk {} cannot read blocks [{}, {}) of extent {}: {}",
                         format_id(get_id()), first_block,
                         first_block + blocks.size() / kBlockBytes,
                         format_extent_id(extent.identity.id), result.error().message);
  }
  counters_.read_bytes += blocks.size();
  co_return result;
}

Task<Buffer> Disk::read_available_blocks(const Extent& extent, BlockRange range, IoClass io_class) {
  Buffer blocks = buffers_.allocate_blocks(range.get_block_count());
  const IoSource source{extent.column_id.volume_id, io_class};
  const auto read_run = [&](uint64_t offset, Buffer bytes) -> Task<Result<void>> {
    const Result<void> result = co_await scheduler_.read(source, offset, bytes);
    if (!result) {
      co_await read_each_block(*file_, offset, bytes);
    }
    co_return Result<void>();
  };
  Task<Result<void>> read =
      transfer_runs(superblock_, extent.chunks.list_block_runs(range), blocks, std::cref(read_run));
  std::ignore = co_await read;
  co_return blocks;
}

Task<BlockSet> Disk::find_valid_blocks(const Extent& extent, BlockRange range, IoClass io_class) {
  const Buffer blocks = co_await read_available_blocks(extent, range, io_class);
  co_return storage::find_valid_blocks(blocks.get_span(), extent.identity.nonce, range);
}

Task<> Disk::rewrite_bytes(uint64_t offset, Buffer bytes) {
  const Result<void> result = co_await file_->write(offset, std::move(bytes));
  if (!result) {
    std::ignore = handle_write_error(result.error());
  }
}

Task<Result<void>> Disk::recover_appended_blocks(Extent& extent) {
  BlockSet candidates({0, extent.append_limit});
  candidates.remove(extent.stored_blocks);
  ScannedBlocks scanned = co_await scan_blocks(extent, std::move(candidates));
  extent.stored_blocks.add(scanned.valid_blocks);
  extent.unverified_blocks = std::move(scanned.unreadable_blocks);
  extent.append_limit = 0;
  extent.admitted_end = extent.written_end = extent.stored_blocks.get_prefix_end();
  co_return Result<void>();
}

Task<Result<void>> Disk::resolve_unverified_blocks(Extent& extent, BlockRange range) {
  BlockSet blocks(range);
  blocks.intersect(extent.unverified_blocks);
  if (blocks.empty()) {
    co_return Result<void>();
  }
  const ScannedBlocks scanned = co_await scan_blocks(extent, blocks);
  if (!scanned.valid_blocks.empty()) {
    // As at the opening, a failed disk still serves these blocks.
    std::ignore = co_await sync();
  }
  blocks.remove(scanned.unreadable_blocks);
  if (!blocks.empty()) {
    extent.unverified_blocks.remove(blocks);
    add_stored_blocks(extent, scanned.valid_blocks);
  }
  if (!scanned.unreadable_blocks.empty()) {
    co_return make_error(ErrorCode::Io, "disk {} cannot read {} blocks of extent {}",
                         format_id(get_id()), scanned.unreadable_blocks.get_block_count(),
                         format_extent_id(extent.identity.id));
  }
  co_return Result<void>();
}

Task<Disk::ScannedBlocks> Disk::scan_blocks(const Extent& extent, BlockSet candidates) {
  ScannedBlocks scanned;
  for (const BlockRange& range : candidates.get_ranges()) {
    const BlockRuns runs = extent.chunks.list_block_runs(range);
    for (const BlockRun& run : runs) {
      if (run.first_data_block) {
        co_await recover_run(extent, run.blocks, superblock_.get_data_offset(*run.first_data_block),
                             scanned);
      }
    }
  }
  co_return scanned;
}

Task<> Disk::recover_run(const Extent& extent, BlockRange range, uint64_t offset,
                         ScannedBlocks& scanned) {
  const Buffer blocks = buffers_.allocate_blocks(range.get_block_count());
  const BlockSet unreadable_blocks =
      co_await storage::read_available_blocks(*file_, offset, blocks);
  const BlockSet valid_blocks =
      storage::find_valid_blocks(blocks.get_span(), extent.identity.nonce, range);
  for (const BlockRange& valid : valid_blocks.get_ranges()) {
    co_await rewrite_bytes(offset + (uint64_t{valid.begin - range.begin} * kBlockBytes),
                           slice_blocks(blocks, range, valid));
  }
  scanned.valid_blocks.add(valid_blocks);
  for (const BlockRange& unreadable : unreadable_blocks.get_ranges()) {
    scanned.unreadable_blocks.add({range.begin + unreadable.begin, range.begin + unreadable.end});
  }
}

// Records the stored blocks, so that a damaged one does not appear as never written, and lowers the
// limit of idle extents, so that opening the disk scans little. Until such a record is durable, the
// previous limit still covers the blocks.
Task<> Disk::run_journal_maintenance() {
  while (get_health()) {
    for (auto entry = open_extents_.begin(); entry != open_extents_.end();) {
      Extent& extent = *entry++;
      const uint32_t previous_limit = extent.append_limit;
      if (!std::exchange(extent.recently_appended, false) && extent.pending_append_count == 0) {
        lower_append_limit(extent, get_idle_append_limit(extent));
        extent.append_limit_step = 0;
        extent.unlink();
        if (extent.chunks.get_preallocated_mask() != 0) {
          idle_extents_.push_back(extent);
        }
      }
      if (std::exchange(extent.has_unrecorded_blocks, false) ||
          extent.append_limit != previous_limit) {
        journal_.add_optional_record(extent.make_record());
      }
    }
    journal_.request_idle_commit();
    co_await runtime_.sleep_for(kMaintenanceInterval);
  }
}

}  // namespace firn::storage
