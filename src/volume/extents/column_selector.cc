#include "volume/extents/column_selector.h"

#include <algorithm>
#include <tuple>

#include "volume/columns/space_reserver.h"
#include "volume/extents/column_credit_check.h"

namespace firn {
namespace {

// Cold records fill this many extents at a time, so that a small volume keeps few of them open.
constexpr uint64_t kOpenColdExtentCount = 4;
// A slow disk with this much more free space than the mean of the columns is used like any other.
constexpr double kSlowDiskFreeFactorMax = 1.25;
// The replies to this share keep the free fraction of a nearly full column current.
constexpr double kColumnShareMin = 1.0 / 8;
// Below this mean free fraction, records avoid a column whose price exceeds the mean by the factor.
constexpr double kPricedFreeFractionMax = 0.5;
constexpr double kPriceFactorMax = 1.15;
// Keeps the price of a full disk finite.
constexpr double kPriceFreeFractionOffset = 0.01;
// An awaited log entry that starts this soon after the previous one was stored prefers its column,
// whose servers are still awake (journal/commit-latency.md).
constexpr Duration kSerialEntryGapMax = 250us;
// That column may exceed its share by this much more than another. All columns exceed theirs while
// a slow one is avoided.
constexpr int64_t kSerialExcessBytes = 512 * kKiB;
// For a smaller entry, the sends and wake-ups cost more than the payload.
constexpr uint64_t kSharingEntryBytesMax = 96 * kKiB;
// Covers the event loop iteration in which the volumes of a thread send their entries.
constexpr Duration kSharedSendInterval = 500us;
constexpr uint64_t kSharedDiskBytesMax = 512 * kKiB;
// Only every Nth log entry prefers a lagging column, which may have just returned.
constexpr uint64_t kCatchUpEntryInterval = 4;
// With fewer columns, the smallest windows still admit an append to most of them.
constexpr uint32_t kWideColumnCountMin = 25;

// Returns the first column of `layout` with the most members on servers to which the thread is
// about to send anyway, or nothing if no column has such a member.
std::optional<uint32_t> find_shared_column(const ColumnSet& columns, Layout& layout,
                                           uint64_t position, TimePoint now) {
  const auto shares_send = [now](const ColumnSet::Replica& replica) {
    const TimePoint time =
        replica.health->get_server_record(RpcLane::Normal).get_oldest_send_time();
    return time <= now && now - time < kSharedSendInterval &&
           replica.health->outstanding_bytes < kSharedDiskBytesMax;
  };
  std::optional<uint32_t> best_index;
  ptrdiff_t best_count = 0;
  for (uint32_t step = 0; step < columns.size(); ++step) {
    const uint32_t index = layout.get_column(position, step);
    const ptrdiff_t count = std::ranges::count_if(columns.get_write_set(index), shares_send);
    if (count > best_count) {
      best_index = index;
      best_count = count;
    }
  }
  return best_index;
}

// Whether a full column can still store three copies of a record in an open extent.
bool lacks_only_slots(const ColumnSet& columns, uint32_t column_index) {
  const SpaceGrant grant = columns.get_space_grant(column_index);
  return grant.first_allowed_use <= SpaceUse::Data && grant.backing_bytes > 0 &&
         columns.get_write_set(column_index).size() > 2;
}

}  // namespace

ColumnSelector::ColumnSelector(Runtime& runtime, ColumnSet& columns, const ExtentTable& extents,
                               const BlockAllocator& allocator, uint64_t layout_seed)
    : runtime_(runtime),
      columns_(columns),
      extents_(extents),
      allocator_(allocator),
      layout_(layout_seed, columns.size()),
      balance_(columns.size()),
      append_counts_(columns.size()),
      normal_append_counts_(columns.size()) {}

uint64_t ColumnSelector::assign_position(const OutgoingRecord& record) {
  if (record.kind == ExtentKind::Log) {
    return record.entry_index;
  }
  const uint32_t block_count = record.get_block_count();
  if (record.kind == ExtentKind::Map) {
    map_block_count_ += block_count;
    return get_first_position() + (map_block_count_ / extents_.get_extent_blocks());
  }
  const uint64_t position = get_cold_position(record.tier);
  cold_block_counts_[std::to_underlying(record.tier)] += block_count;
  ++cold_record_counts_[std::to_underlying(record.tier)];
  return position;
}

uint64_t ColumnSelector::get_first_position() const {
  return uint64_t{columns_.get_generation()} * kOpenColdExtentCount;
}

uint64_t ColumnSelector::get_cold_position(ColdTier tier) const {
  const uint64_t group_index = cold_block_counts_[std::to_underlying(tier)] /
                               (kOpenColdExtentCount * extents_.get_extent_blocks());
  return get_first_position() + (group_index * kOpenColdExtentCount) +
         (cold_record_counts_[std::to_underlying(tier)] % kOpenColdExtentCount);
}

ColumnSelector::WindowState ColumnSelector::get_window_state(uint32_t column_index,
                                                             TimePoint now) const {
  const RpcLane lane = columns_.get_lane(now);
  const double rate = append_rate_.get_rate(now);
  // An extent changes its lane only while it has no append in flight.
  bool is_closed = lane == RpcLane::Bulk && normal_append_counts_[column_index] != 0;
  for (const ColumnSet::Replica& replica : columns_.get_write_set(column_index)) {
    const FlowRecord& record = replica.health->get_record(lane);
    if (!record.has_capacity(now)) {
      return WindowState::AtCapacity;
    }
    is_closed = is_closed || !record.has_window() || record.is_window_claimed(rate, now) ||
                !replica.health->get_server_record(lane).has_window();
  }
  return is_closed ? WindowState::Closed : WindowState::Open;
}

// If the latency exceeds its target without a queue, a window admits one append, and columns that
// share a server or disk take turns. Some would rarely find all their windows open at once.
bool ColumnSelector::may_pass_windows(uint32_t column_index, TimePoint now) {
  return columns_.size() >= kWideColumnCountMin && balance_.is_lagging(column_index) &&
         append_counts_[column_index] == 0 && !should_avoid_for_latency(column_index, now);
}

bool ColumnSelector::should_avoid_for_latency(uint32_t column_index, TimePoint now) {
  return std::ranges::any_of(
      columns_.get_write_set(column_index), [&](const ColumnSet::Replica& replica) {
        return columns_.is_slow(*replica.health, now) &&
               replica.free_fraction <=
                   kSlowDiskFreeFactorMax * columns_.get_space_offer().mean_free_fraction;
      });
}

// The mean over the members, because columns that share their fullest disk differ in the others.
double ColumnSelector::get_space_price(uint32_t column_index) const {
  const std::vector<ColumnSet::Replica>& write_set = columns_.get_write_set(column_index);
  double price_sum = 0;
  for (const ColumnSet::Replica& replica : write_set) {
    price_sum += 1 / (replica.free_fraction + kPriceFreeFractionOffset);
  }
  return price_sum / static_cast<double>(std::max<size_t>(write_set.size(), 1));
}

// A few disks that fill before the others can leave no column with space.
double ColumnSelector::get_space_price_max(TimePoint now) const {
  if (columns_.get_space_offer().mean_free_fraction >= kPricedFreeFractionMax) {
    return std::numeric_limits<double>::infinity();
  }
  double price_sum = 0;
  uint32_t usable_count = 0;
  for (uint32_t index = 0; index < columns_.size(); ++index) {
    if (columns_.get_grade(index, now) != ColumnGrade::Unusable) {
      price_sum += get_space_price(index);
      ++usable_count;
    }
  }
  return kPriceFactorMax * price_sum / std::max(usable_count, 1U);
}

// An oversubscribed disk has too few slots for an open extent in each of its columns. A volume that
// appends less than one extent per second does not need the bandwidth of several columns.
bool ColumnSelector::should_conserve_slots(TimePoint now) const {
  return columns_.get_space_offer().has_oversubscribed_disk &&
         append_rate_.get_rate(now) < static_cast<double>(extents_.get_slot_bytes());
}

// Among the columns of the best grade, a log entry prefers those whose credit it does not exceed.
// Every record then prefers an open window, and then disks that are not fuller than the others. A
// log entry then prefers low latency if flushes wait for it, and then the column that exceeds its
// share least.
//
// In the reserve, copies fill one extent at a time. Each slot that they take then empties a victim.
// A volume that conserves slots fills one extent at a time with every kind of record.
std::optional<ColumnSelector::Selection> ColumnSelector::select_column(
    const OutgoingRecord& record, uint64_t position, const RecordDestinations& excluded,
    FlushMode flush_mode) {
  const TimePoint now = runtime_.get_time();
  const bool is_log = record.kind == ExtentKind::Log;
  const bool is_awaited = is_log && flush_mode == FlushMode::Durable;
  using Rank = std::tuple<ColumnGrade, bool, bool, WindowState, bool, bool, int64_t>;
  constexpr size_t kCreditRankIndex = 2;
  constexpr Rank kBestRank(ColumnGrade::Whole, false, false, WindowState::Open, false, false, 0);
  Rank best_rank(ColumnGrade::Unusable, false, false, WindowState::Open, false, false, 0);
  const double price_max = get_space_price_max(now);
  const bool conserves_slots = should_conserve_slots(now);
  ColumnCreditCheck credit_check(columns_, record, now);
  std::optional<Selection> best;
  uint64_t lacking_bytes = 0;
  std::optional<uint32_t> preferred_index;
  if (is_awaited && now < serial_end_time_) {
    preferred_index = serial_column_index_;
  } else if (is_log && !is_awaited && !record.bytes.empty() &&
             get_total_size(record.bytes) <= kSharingEntryBytesMax) {
    preferred_index = find_shared_column(columns_, layout_, position, now);
  } else if (is_log && position % kCatchUpEntryInterval == 0) {
    preferred_index = balance_.find_lagging_column();
  }
  for (uint32_t step = preferred_index ? 0 : 1; step <= columns_.size() && best_rank != kBestRank;
       ++step) {
    const uint32_t index = step == 0 ? *preferred_index : layout_.get_column(position, step - 1);
    const RecordDestination destination{index, columns_.get_membership(index).version};
    ColumnGrade grade = columns_.get_grade(index, now);
    if (grade == ColumnGrade::Unusable && has_outage(columns_, index, now)) {
      balance_.clear_lag(index);
    }
    if (conserves_slots && grade == ColumnGrade::Full &&
        !allocator_.needs_slot(destination, record) && lacks_only_slots(columns_, index)) {
      grade = ColumnGrade::Whole;
    }
    WindowState window = get_window_state(index, now);
    if (window == WindowState::Closed && is_log && may_pass_windows(index, now)) {
      window = WindowState::Open;
    }
    const bool is_packed =
        conserves_slots || (!is_log && (allocator_.is_packing() || grade == ColumnGrade::Full));
    const int64_t allowed_bytes = is_awaited && step == 0 ? kSerialExcessBytes : 0;
    Rank rank(grade, is_packed && allocator_.needs_slot(destination, record), false, window,
              get_space_price(index) > price_max,
              is_awaited && should_avoid_for_latency(index, now),
              is_log ? std::max<int64_t>(balance_.get_excess_bytes(index) - allowed_bytes, 0) : 0);
    // The check is costly and can only worsen the rank, so most columns of a wide stripe skip it.
    std::get<kCreditRankIndex>(rank) = is_log && rank < best_rank &&
                                       grade != ColumnGrade::Unusable &&
                                       credit_check.exceeds_credit(index);
    if (rank < best_rank && std::ranges::count(excluded, destination) == 0) {
      if (const uint64_t added_bytes = allocator_.get_added_bytes(destination, record);
          added_bytes > 0 && grade != ColumnGrade::Unusable &&
          !columns_.can_allocate(index, record.get_use(), added_bytes)) {
        lacking_bytes = std::max(lacking_bytes, added_bytes);
        continue;
      }
      best = {index, window};
      best_rank = rank;
    }
  }
  if (std::get<kCreditRankIndex>(best_rank)) {
    const uint32_t index = credit_check.get_reference_column();
    const uint64_t added_bytes =
        allocator_.get_added_bytes({index, columns_.get_membership(index).version}, record);
    if (!excluded.empty()) {
      // No credit covers a further copy, so it waits as for a closed window.
      best->window = std::max(best->window, WindowState::Closed);
    } else if (columns_.get_grade(index, now) == ColumnGrade::Unusable &&
               (added_bytes == 0 || columns_.can_allocate(index, record.get_use(), added_bytes))) {
      // A fast column looks stalled at the onset of an overload, and a slow, idle one does not.
      best = {index, get_window_state(index, now)};
    }
  }
  if (std::get<ColumnGrade>(best_rank) == ColumnGrade::Full) {
    columns_.report_unusable_column();
  }
  // An empty record only asks for the size of the next one.
  if (!best && lacking_bytes > 0 && !record.bytes.empty()) {
    columns_.get_reserver().request_reservation(record.get_use(), lacking_bytes);
    if (is_log) {
      columns_.report_blocked_log(lacking_bytes);
    }
  }
  return best;
}

RpcLane ColumnSelector::begin_append(uint32_t column_index, const OutgoingRecord& record,
                                     TimePoint now) {
  const uint32_t block_count = record.get_block_count();
  if (record.kind != ExtentKind::Cold) {
    // A column with less free space than the others gets a proportionally smaller share.
    const double mean_fraction = columns_.get_space_offer().mean_free_fraction;
    const double fraction = columns_.get_free_fraction(column_index);
    const double share =
        fraction < mean_fraction ? std::max(fraction / mean_fraction, kColumnShareMin) : 1;
    balance_.add_bytes(column_index, static_cast<int64_t>(block_count * kBlockBytes / share));
  }
  append_rate_.add_amount(uint64_t{block_count} * kBlockBytes, now);
  if (record.kind == ExtentKind::Log) {
    serial_column_index_ = column_index;
    serial_end_time_ = TimePoint::min();
  }
  const RpcLane lane = columns_.get_lane(now);
  ++append_counts_[column_index];
  normal_append_counts_[column_index] += lane == RpcLane::Normal ? 1 : 0;
  return lane;
}

void ColumnSelector::end_append(uint32_t column_index, RpcLane lane) {
  --append_counts_[column_index];
  normal_append_counts_[column_index] -= lane == RpcLane::Normal ? 1 : 0;
}

void ColumnSelector::record_stored_entry(uint32_t column_index) {
  if (column_index == serial_column_index_) {
    serial_end_time_ = runtime_.get_time() + kSerialEntryGapMax;
  }
}

}  // namespace firn
