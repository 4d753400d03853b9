#include "storage/damage_list.h"

#include <algorithm>
#include <array>
#include <map>
#include <set>

#include "storage/block_io.h"

namespace firn::storage {
namespace {

constexpr uint64_t kCopyBytes = 12 * kKiB;
constexpr std::array<uint64_t, 2> kCopyOffsets{36 * kKiB, 48 * kKiB};
constexpr size_t kRangeCountMax = 400;
constexpr size_t kTruncatedVolumeCountMax = 100;
constexpr VolumeId kAllVolumesId = 0;
constexpr size_t kFaultTimeCountMax = 16;  // More than an automatic drain requires.

}  // namespace

struct DamageList::StoredDamageList {
  static constexpr FormatType kFormat{"FDMG", 1, "damage list"};

  DiskId disk_id = 0;
  std::vector<DamagedRange> ranges;
  std::vector<VolumeId> truncated_volume_ids;  // Those with ranges that `ranges` omits.
  uint64_t read_error_count = 0;
  std::vector<int64_t> read_fault_unix_ns;  // The latest faults, in ascending order.
  FIRN_FIELDS(disk_id, ranges)
  FIRN_ADDED_FIELDS(truncated_volume_ids, read_error_count, read_fault_unix_ns)
};

Task<Result<void>> DamageList::load_ranges() {
  StoredDamageList stored{superblock_.disk_id};
  const Buffer bytes = Buffer::allocate_aligned(kCopyBytes);
  for (const uint64_t offset : kCopyOffsets) {
    co_await read_available_blocks(file_, offset, bytes);
    Result<StoredDamageList> list = decode_envelope<StoredDamageList>(bytes.get_span());
    // A newly formatted disk may have any content here.
    if (has_error_code(list, ErrorCode::UnsupportedVersion) && !columns_.empty()) {
      co_return forward_error(list);
    }
    if (list && list->disk_id == superblock_.disk_id) {
      stored = std::move(*list);
      break;
    }
  }
  for (const DamagedRange& range : stored.ranges) {
    const auto entry = columns_.find(range.column_id);
    if (entry != columns_.end() && !entry->second->is_extent_deleted(range.extent_id) &&
        uint64_t{range.first_block} + range.block_count <= superblock_.extent_blocks) {
      entry->second->damaged_blocks[range.extent_id].add(
          {range.first_block, range.first_block + range.block_count});
    }
  }
  for (const auto& [column_id, column] : columns_) {
    column->has_unlisted_damage = std::ranges::any_of(
        stored.truncated_volume_ids,
        [&](VolumeId id) { return id == column->id.volume_id || id == kAllVolumesId; });
  }
  std::vector<TimePoint> fault_times;
  for (const int64_t unix_ns : stored.read_fault_unix_ns) {
    const Duration unix_time =
        std::min(std::max(Duration(unix_ns), Duration::zero()), open_unix_time_);
    fault_times.push_back(open_time_ - (open_unix_time_ - unix_time));
  }
  file_.get_read_errors().restore_history(stored.read_error_count, fault_times);
  stored_envelope_ = encode_envelope(stored);
  co_return Result<void>();
}

Task<Result<void>> DamageList::store_ranges() {
  const Semaphore::Permit lock = co_await store_lock_.acquire();
  const Buffer envelope = encode_envelope(select_ranges());
  if (std::ranges::equal(envelope.get_span(), stored_envelope_.get_span())) {
    co_return Result<void>();
  }
  FIRN_CHECK(envelope.size() <= kCopyBytes);
  stored_envelope_ = {};
  const Buffer bytes = pad_to_blocks(envelope.get_span());
  // In sequence, so that a power loss tears at most one copy.
  for (const uint64_t offset : kCopyOffsets) {
    FIRN_CO_RETURN_IF_ERROR(co_await file_.write_durably(offset, bytes));
  }
  stored_envelope_ = envelope;
  co_return Result<void>();
}

// Selects round-robin by volume, so that a volume with many ranges displaces no other volume.
DamageList::StoredDamageList DamageList::select_ranges() const {
  std::map<VolumeId, size_t> range_counts;
  std::multimap<size_t, DamagedRange> ranges_by_round;
  std::set<VolumeId> truncated_ids;
  for (const auto& [column_id, column] : columns_) {
    if (column->has_unlisted_damage) {
      truncated_ids.insert(column_id.volume_id);
    }
    for (const DamagedRange& range : column->list_damaged_ranges(kRangeCountMax + 1)) {
      ranges_by_round.emplace(range_counts[column_id.volume_id]++, range);
      if (ranges_by_round.size() > kRangeCountMax) {
        const auto omitted = ranges_by_round.extract(std::prev(ranges_by_round.end()));
        truncated_ids.insert(omitted.mapped().column_id.volume_id);
      }
    }
  }
  if (truncated_ids.size() > kTruncatedVolumeCountMax) {
    truncated_ids = {kAllVolumesId};
  }
  StoredDamageList list{superblock_.disk_id, {}, {truncated_ids.begin(), truncated_ids.end()}};
  for (const auto& [round, range] : ranges_by_round) {
    list.ranges.push_back(range);
  }
  const ReadErrorHistory& errors = file_.get_read_errors();
  list.read_error_count = errors.get_total_error_count();
  for (const TimePoint time : errors.list_fault_times(kFaultTimeCountMax)) {
    list.read_fault_unix_ns.push_back((open_unix_time_ + (time - open_time_)) / 1ns);
  }
  return list;
}

}  // namespace firn::storage
