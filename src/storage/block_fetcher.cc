#include "storage/block_fetcher.h"

#include <algorithm>

#include "base/threshold.h"

namespace firn::storage {
namespace {

constexpr Threshold kPieceBlocks(256);
constexpr Threshold kExtentConcurrency(4);
// A copy fails with ErrorCode::NoSpace when it has got no space for this long.
constexpr Duration kSpaceTimeout = 30s;
// By this time, the volumes have freed their garbage.
constexpr Duration kReserveDelay = 10s;
constexpr Duration kSpaceRetryInterval = 5ms;
// A copy that waits for space slows the writes of volumes only when it is behind a schedule that
// takes this multiple of the time at the rate limit (journal/rebuild-pacing.md).
constexpr int kScheduleTimeFactor = 4;
// A copy starts this far ahead of that schedule, and never gets further ahead.
constexpr Duration kScheduleLeadMax = 5s;

}  // namespace

Task<Result<void>> BlockFetcher::fetch_extents(std::vector<MissingBlocks>& extents) {
  const std::function<Task<Result<void>>(size_t)> fetch = [&](size_t index) {
    return fetch_extent(extents[index]);
  };
  FIRN_CO_RETURN_IF_ERROR(
      co_await run_in_parallel(extents.size(), kExtentConcurrency.get(), fetch));
  std::erase_if(extents, [&](const MissingBlocks& missing) {
    return missing.blocks.empty() || column_.is_extent_deleted(missing.identity.id);
  });
  FIRN_CO_RETURN_IF_ERROR(co_await disk_.commit_metadata());
  co_return disk_.check_writable(column_);
}

Task<Result<void>> BlockFetcher::fetch_extent(MissingBlocks& missing) {
  missing.source_error.reset();
  missing.unreadable_blocks.clear();
  std::shared_ptr<Extent> extent;
  BlockSet written_blocks;
  const std::vector<BlockRange> ranges = missing.blocks.split_ranges(kPieceBlocks.get());
  for (const BlockRange& range : ranges) {
    FIRN_CO_RETURN_IF_ERROR(co_await fetch_range(missing, range, extent, written_blocks));
  }
  if (written_blocks.empty()) {
    co_return Result<void>();
  }
  FIRN_CO_RETURN_IF_ERROR(co_await disk_.sync());
  disk_.add_stored_blocks(*extent, written_blocks);
  missing.blocks.remove(written_blocks);
  fetched_block_count_ += written_blocks.get_block_count();
  disk_.get_counters().copied_bytes += uint64_t{written_blocks.get_block_count()} * kBlockBytes;
  column_.clear_damage(missing.identity.id, written_blocks);
  co_return Result<void>();
}

Task<Result<void>> BlockFetcher::fetch_range(MissingBlocks& missing, BlockRange range,
                                             std::shared_ptr<Extent>& extent,
                                             BlockSet& written_blocks) {
  if (column_.is_extent_deleted(missing.identity.id)) {
    co_return Result<void>();
  }
  Semaphore::Permit permit =
      co_await throttle_.acquire(uint64_t{range.get_block_count()} * kBlockBytes);
  FIRN_CO_RETURN_IF_ERROR(disk_.check_writable(column_));
  Piece piece{range, disk_.allocate_blocks(range.get_block_count()), BlockSet(range)};
  Task<bool> read = read_piece(missing, piece);
  if (throttle_.get_io_class() == IoClass::Repair) {
    Task<> limited_read = peers_.get_repair_window().run_read(piece.bytes.size(), std::move(read));
    co_await limited_read;
  } else {
    co_await read;
  }
  BlockSet valid_blocks(range);
  valid_blocks.remove(piece.missing_blocks);
  if (valid_blocks.empty() || column_.is_extent_deleted(missing.identity.id)) {
    co_return Result<void>();
  }
  auto destination =
      disk_.allocate_extent_space(column_, missing.identity, valid_blocks, space_use_);
  Clock& clock = disk_.get_clock();
  const TimePoint start_time = clock.get_time();
  const auto get_wait_time = [&] {
    return clock.get_time() - std::max(start_time, allocation_time_);
  };
  due_time_ = due_time_.value_or(start_time + kScheduleLeadMax);
  while (space_use_ == SpaceUse::Repair && has_error_code(destination, ErrorCode::NoSpace) &&
         get_wait_time() < kSpaceTimeout) {
    permit = {};
    co_await clock.sleep_for(kSpaceRetryInterval);
    if (column_.is_extent_deleted(missing.identity.id)) {
      co_return Result<void>();
    }
    disk_.get_ledger().record_waiting_copy(piece.bytes.size(), get_wait_time());
    if (clock.get_time() >= *due_time_) {
      disk_.get_ledger().raise_urgency();
    }
    is_using_reserve_ |= may_use_reserve_ && get_wait_time() >= kReserveDelay;
    destination = disk_.allocate_extent_space(column_, missing.identity, valid_blocks,
                                              is_using_reserve_ ? SpaceUse::Data : space_use_);
  }
  FIRN_CO_RETURN_IF_ERROR(destination);
  extent = *destination;
  allocation_time_ = clock.get_time();
  const Duration piece_time = kScheduleTimeFactor * throttle_.compute_duration(piece.bytes.size());
  due_time_ = std::min(std::max(*due_time_, allocation_time_) + piece_time,
                       allocation_time_ + kScheduleLeadMax);
  for (const BlockRange& valid : valid_blocks.get_ranges()) {
    const Buffer bytes = slice_blocks(piece.bytes, range, valid);
    FIRN_CO_RETURN_IF_ERROR(
        co_await disk_.write_blocks(*extent, valid.begin, bytes, throttle_.get_io_class()));
  }
  written_blocks.add(valid_blocks);
  co_return Result<void>();
}

Task<bool> BlockFetcher::read_piece(MissingBlocks& missing, Piece& piece) {
  std::vector<DiskId> partly_readable_sources;
  const std::vector<DiskId> sources = sort_sources(missing.sources);
  for (const DiskId source : sources) {
    const bool readable = co_await read_from_source(missing, source, piece.range, piece);
    if (!readable) {
      partly_readable_sources.push_back(source);
    }
  }
  for (const DiskId source : partly_readable_sources) {
    const std::vector<BlockRange> single_blocks = piece.missing_blocks.split_ranges(1);
    for (const BlockRange& block : single_blocks) {
      const bool readable = co_await read_from_source(missing, source, block, piece);
      if (!readable) {
        missing.unreadable_blocks[source].add(block);
      }
    }
  }
  const bool is_complete = piece.missing_blocks.empty();
  co_return is_complete;
}

std::vector<DiskId> BlockFetcher::sort_sources(std::vector<DiskId> sources) {
  std::ranges::stable_sort(sources, {}, [this](DiskId source) {
    return std::pair(!column_.is_active_member(source), read_counts_[source]);
  });
  return sources;
}

Task<bool> BlockFetcher::read_from_source(MissingBlocks& missing, DiskId source, BlockRange range,
                                          Piece& piece) {
  if (piece.missing_blocks.empty()) {
    co_return true;
  }
  if (const auto entry = unresponsive_sources_.find(source); entry != unresponsive_sources_.end()) {
    missing.source_error = entry->second;
    co_return true;
  }
  ++read_counts_[source];
  const Result<Buffer> bytes = co_await peers_.read_blocks(source, column_.id, missing.identity.id,
                                                           range, throttle_.get_io_class());
  --read_counts_[source];
  if (!bytes) {
    const ErrorCode code = bytes.error().code;
    if (code != ErrorCode::Io && code != ErrorCode::NotFound && code != ErrorCode::UnknownColumn) {
      missing.source_error =
          Error{code, fmt::format("disk {}: {}", format_id(source), bytes.error().message)};
      unresponsive_sources_.emplace(source, *missing.source_error);
    }
    co_return code != ErrorCode::Io;
  }
  const BlockSet valid_blocks = find_valid_blocks(bytes->get_span(), missing.identity.nonce, range);
  for (const BlockRange& valid : valid_blocks.get_ranges()) {
    copy_bytes(slice_blocks(*bytes, range, valid).get_span(),
               slice_blocks(piece.bytes, piece.range, valid).data());
  }
  piece.missing_blocks.remove(valid_blocks);
  co_return true;
}

}  // namespace firn::storage
