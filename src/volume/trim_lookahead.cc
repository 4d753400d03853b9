#include "volume/trim_lookahead.h"

#include <algorithm>
#include <boost/icl/interval_set.hpp>

namespace firn {
namespace {

// After the arrival of an operation, and without one. Deleting a snapshot also changes the result.
constexpr Duration kScanIntervalMin = 250ms;
constexpr Duration kScanIntervalMax = 5s;
// Leaves space for padding, and for what other volumes take while the operations are admitted.
constexpr uint64_t kReservationFactor = 2;
// After this time, a scan assumes that snapshots keep all data in their extents.
constexpr Duration kLookupTimeout = 1s;
constexpr Duration kLookupPollInterval = 5ms;
constexpr Duration kPageCost = 20us;

}  // namespace

Task<> TrimLookahead::prepay_operations() {
  const WaitingOperation& first = waiters_.front();
  if (first.is_prepaid) {
    co_return;
  }
  if (candidate_ && candidate_->end_index <= first.index) {
    candidate_.reset();
  }
  const uint64_t end_index = waiters_.back().index + 1;
  const bool has_arrivals = !candidate_ && end_index != scanned_end_index_;
  if (clock_.get_time() >= scan_time_ + (has_arrivals ? kScanIntervalMin : kScanIntervalMax)) {
    scanned_end_index_ = end_index;
    const uint64_t previous_count = cancellation_count_;
    const std::optional<Prefix> prefix = co_await find_prefix();
    candidate_ = cancellation_count_ == previous_count ? prefix : std::nullopt;
    scan_time_ = clock_.get_time();
  }
  if (!candidate_ || !reserver_.reserve_write(kReservationFactor * candidate_->peak_bytes, 0)) {
    co_return;
  }
  prepaid_end_index_ = candidate_->end_index;
  prepaid_bytes_ = std::exchange(unpaid_bytes_, 0) + candidate_->peak_bytes;
  candidate_.reset();
  scanned_end_index_ = 0;
  for (WaitingOperation& operation : waiters_) {
    operation.is_prepaid = operation.index < prepaid_end_index_;
  }
}

void TrimLookahead::record_cancellation(uint64_t operation_index) {
  ++cancellation_count_;
  candidate_.reset();
  scanned_end_index_ = 0;
  if (operation_index < prepaid_end_index_) {
    prepaid_end_index_ = 0;
    unpaid_bytes_ = prepaid_bytes_;
    for (WaitingOperation& operation : waiters_) {
      operation.is_prepaid = false;
    }
  }
}

// Counts each sector as replaced once, and each write with its whole payload.
Task<std::optional<TrimLookahead::Prefix>> TrimLookahead::find_prefix() {
  std::vector<std::pair<uint64_t, OperationPiece>> operations;
  size_t trim_end_position = 0;
  for (const WaitingOperation& operation : waiters_) {
    operations.emplace_back(operation.index, operation.piece);
    if (operation.piece.kind == OperationKind::Zero) {
      trim_end_position = operations.size();
    }
  }
  operations.resize(trim_end_position);
  using SectorSet = boost::icl::interval_set<uint64_t>;
  SectorSet counted_sectors;
  int64_t growth_bytes = 0;
  int64_t peak_bytes = 0;
  const int64_t growth_bytes_max = -static_cast<int64_t>(unpaid_bytes_);
  const TimePoint lookup_deadline = clock_.get_time() + kLookupTimeout;
  for (const std::pair<uint64_t, OperationPiece>& operation : operations) {
    const OperationPiece& piece = operation.second;
    growth_bytes += static_cast<int64_t>(piece.get_payload_bytes());
    peak_bytes = std::max(peak_bytes, growth_bytes);
    const SectorSet::interval_type range(piece.sector, piece.sector + piece.sector_count);
    const SectorSet new_sectors = SectorSet(range) - counted_sectors;
    counted_sectors += range;
    for (const SectorSet::interval_type& part : new_sectors) {
      for (uint64_t sector = part.lower(); sector < part.upper();) {
        const uint64_t count = std::min(part.upper(), round_up(sector + 1, kPageSectors)) - sector;
        if (work_.add_cost(kPageCost)) {
          co_await work_.wait_for_slice();
        }
        const Result<MapPager::PagePins> pins = co_await meter_.load_pages(sector, count);
        if (has_error_code(pins, ErrorCode::Timeout)) {
          co_return std::nullopt;
        }
        while (clock_.get_time() < lookup_deadline && !meter_.load_references(sector, count)) {
          co_await clock_.sleep_for(kLookupPollInterval);
        }
        growth_bytes -= static_cast<int64_t>(meter_.count_replaced_bytes(sector, count));
        if (piece.kind == OperationKind::Zero && growth_bytes <= growth_bytes_max) {
          co_return Prefix{operation.first + 1, static_cast<uint64_t>(peak_bytes)};
        }
        sector += count;
      }
    }
  }
  co_return std::nullopt;
}

}  // namespace firn
