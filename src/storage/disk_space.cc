// The reserve of a Disk, and each column's share of it.
#include <algorithm>

#include "storage/disk.h"

namespace firn::storage {
namespace {

constexpr uint64_t kReserveSlotsPerColumn = 4;
// Undurable writes get at most this fraction of a disk, so that a small one can still be filled.
constexpr uint64_t kUndurableReserveDivisor = 32;
// The last quarter of the reserve is for reclamation, and the last eighth for checkpoints.
constexpr uint64_t kReclamationReserveDivisor = 4;
constexpr uint64_t kCheckpointReserveDivisor = 8;
// A column opens a log extent and a map or cold extent however little it writes.
constexpr uint64_t kPartlyFilledSlotsPerColumn = 2;

// A copy leaves writers at most this fraction of the disk, beyond the reserve.
constexpr uint64_t kMarginDivisor = 64;
// A copy that has had no slot for this long claims the whole margin.
constexpr Duration kCopyWaitTimeMax = 500ms;
constexpr Duration kDemandDuration = 1s;

constexpr uint64_t kBackingReserveDivisor = 8;
constexpr uint64_t kBackingReserveBytesMax = kGiB;
// All replicas of a development cluster share one file system.
constexpr uint64_t kReplicasPerFileSystem = 3;
// A disk cannot count the volumes on other disks of its file system.
constexpr uint64_t kAssumedForeignVolumeCount = 7;
constexpr uint64_t kBackingPlentifulBytes = 16 * kGiB;
constexpr Duration kBackingRefreshIntervalMin = 1ms;
constexpr Duration kBackingRefreshIntervalMax = 100ms;

uint64_t subtract_saturating(uint64_t value, uint64_t subtrahend) {
  return value - std::min(value, subtrahend);
}

uint32_t clamp_grant(uint64_t bytes) {
  return std::min<uint64_t>(bytes, SpaceGrant::kBytesMax);
}

}  // namespace

uint64_t Disk::get_reserve_bytes() const {
  const uint64_t undurable_count =
      std::min<uint64_t>(divide_rounding_up(reserve_bytes_, superblock_.get_slot_bytes()),
                         divide_rounding_up(superblock_.slot_count, kUndurableReserveDivisor));
  return std::min<uint64_t>(undurable_count + (kReserveSlotsPerColumn * columns_.size()),
                            superblock_.slot_count / 4) *
         superblock_.get_slot_bytes();
}

uint64_t Disk::get_margin_bytes() const {
  return std::min<uint64_t>(get_reserve_bytes(),
                            superblock_.slot_count / kMarginDivisor * superblock_.get_slot_bytes());
}

// The margin covers what busy volumes allocate until the writer learns of the space.
void Disk::record_waiting_write(uint64_t awaited_bytes) {
  raise_demand(awaited_bytes + get_margin_bytes());
}

// Garbage may have settled within the margin, or writes may use all that the cleaners free. So the
// copy claims a growing part of the margin: that part is not stated as free, and the copy may take
// its next slot from it.
void Disk::record_waiting_copy(Duration wait_time) {
  const double share = std::min(to_seconds(wait_time) / to_seconds(kCopyWaitTimeMax), 1.0);
  claimed_margin_bytes_ = static_cast<uint64_t>(share * static_cast<double>(get_margin_bytes()));
  raise_demand(claimed_margin_bytes_);
}

void Disk::raise_demand(uint64_t demand_bytes) {
  const TimePoint now = runtime_.get_time();
  if (demand_bytes >= demand_bytes_ || now >= demand_end_time_) {
    demand_bytes_ = demand_bytes;
    demand_end_time_ = now + kDemandDuration;
  }
}

uint64_t Disk::get_shared_chunk_bytes() const {
  return subtract_saturating(get_free_bytes(), get_reserve_bytes());
}

uint64_t Disk::get_shared_backing_bytes() const {
  return subtract_saturating(backing_free_bytes_, backing_reserve_bytes_) / kReplicasPerFileSystem;
}

uint64_t Disk::get_demand_bytes() const {
  return runtime_.get_time() < demand_end_time_ ? demand_bytes_ : 0;
}

bool Disk::has_unmet_demand() const {
  const uint64_t demand_bytes = get_demand_bytes();
  return demand_bytes > 0 &&
         demand_bytes >= std::min(get_shared_chunk_bytes(), get_shared_backing_bytes());
}

uint64_t Disk::get_usable_bytes() const {
  if (backing_store_full_ || journal_.is_out_of_space()) {
    return 0;
  }
  const uint64_t used_bytes = superblock_.get_capacity_bytes() - get_free_bytes();
  const uint64_t backed_bytes = used_bytes + std::min(backing_free_bytes_, UINT64_MAX - used_bytes);
  return std::min(superblock_.get_capacity_bytes() - get_reserve_bytes(),
                  subtract_saturating(backed_bytes, backing_reserve_bytes_));
}

std::optional<SharedSpace> Disk::get_shared_space() const {
  if (backing_space_.file_system_id == 0) {
    return std::nullopt;
  }
  const uint64_t free_bytes =
      subtract_saturating(backing_space_.free_bytes, backing_reserve_bytes_);
  const uint64_t used_bytes = superblock_.get_capacity_bytes() - get_free_bytes();
  const uint64_t owned_bytes = used_bytes + (backing_free_bytes_ - backing_space_.free_bytes);
  const uint64_t host_id = backing_space_.is_remote ? 0 : runtime_.get_boot_id();
  return SharedSpace{host_id ^ backing_space_.file_system_id, free_bytes,
                     subtract_saturating(get_usable_bytes(), owned_bytes)};
}

SpaceState Disk::get_space_state() const {
  if (backing_store_full_ || journal_.is_out_of_space() ||
      backing_free_bytes_ <= backing_reserve_bytes_ || get_shared_chunk_bytes() == 0 ||
      get_first_use_for_metadata() > SpaceUse::Repair) {
    return SpaceState::Full;
  }
  return backing_free_bytes_ <= 2 * backing_reserve_bytes_ ||
                 get_shared_chunk_bytes() <=
                     superblock_.slot_count / 5 * superblock_.get_slot_bytes()
             ? SpaceState::Low
             : SpaceState::Normal;
}

SpaceUse Disk::get_first_allowed_use(uint64_t size_bytes) const {
  const uint64_t slot_bytes = superblock_.get_slot_bytes();
  const uint64_t free_bytes = get_free_bytes();
  const uint64_t reserve_bytes = get_reserve_bytes();
  const auto has_reached = [&](uint64_t divisor) {
    return free_bytes < size_bytes + round_up(reserve_bytes / divisor, slot_bytes) ||
           backing_free_bytes_ <= backing_reserve_bytes_ / divisor;
  };
  if (free_bytes < size_bytes || backing_store_full_) {
    return SpaceUse::None;
  }
  if (has_reached(kCheckpointReserveDivisor)) {
    return SpaceUse::Checkpoint;
  }
  if (has_reached(kReclamationReserveDivisor)) {
    return SpaceUse::Reclamation;
  }
  // A copy never takes the last slot above the reserve, without which the disk would be full.
  const uint64_t margin_bytes = std::max(
      subtract_saturating(get_margin_bytes(), claimed_margin_bytes_) / slot_bytes * slot_bytes,
      slot_bytes);
  return has_reached(1) || free_bytes < size_bytes + reserve_bytes + margin_bytes
             ? SpaceUse::Data
             : SpaceUse::Repair;
}

// If the reserve is smaller than the sum of the requests, every share shrinks in proportion.
uint64_t Disk::get_granted_bytes(const Column& column) const {
  const uint64_t slot_bytes = superblock_.get_slot_bytes();
  const uint64_t column_overhead_bytes = kReserveSlotsPerColumn * slot_bytes;
  const double fraction =
      static_cast<double>(column.reserve_bytes + column_overhead_bytes) /
      static_cast<double>(reserve_bytes_ + (column_overhead_bytes * columns_.size()));
  const uint64_t reserve_count = get_reserve_bytes() / slot_bytes;
  const uint64_t data_bytes =
      (reserve_count - divide_rounding_up(reserve_count, kReclamationReserveDivisor)) * slot_bytes;
  return subtract_saturating(
      static_cast<uint64_t>(fraction * static_cast<double>(data_bytes)),
      (kPartlyFilledSlotsPerColumn * slot_bytes) + column.used_reserve_bytes);
}

void Disk::describe_space(Column* column, ReplicaStatus& status) {
  const Duration device_latency = std::min(file_->get_least_write_latency(), kStallTimeout);
  status.credit_grant = credits_.get_grant(device_latency, runtime_.get_time());
  status.device_latency_us = device_latency / 1us;
  refresh_backing_space();
  status.space_state = get_space_state();
  if (column == nullptr || column->dropped) {
    return;
  }
  const uint64_t shared_bytes = get_shared_chunk_bytes();
  if (shared_bytes > 0) {
    column->used_reserve_bytes = 0;
  }
  const uint64_t backing_bytes = get_shared_backing_bytes();
  status.space_grant = {
      .reserved_bytes = clamp_grant(backing_bytes > 0 ? get_granted_bytes(*column) : 0),
      .shared_bytes = clamp_grant(
          status.space_state == SpaceState::Full ? 0 : std::min(shared_bytes, backing_bytes)),
      .backing_bytes = clamp_grant(backing_bytes / (columns_.size() + kAssumedForeignVolumeCount)),
      .first_allowed_use = std::max(get_first_allowed_use(get_allocation_unit_bytes()),
                                    get_first_use_for_metadata())};
  const uint64_t demand_bytes = get_demand_bytes();
  const double slot_fraction =
      static_cast<double>(subtract_saturating(shared_bytes, demand_bytes)) /
      static_cast<double>(superblock_.get_capacity_bytes());
  const double backing_fraction =
      static_cast<double>(subtract_saturating(backing_bytes, demand_bytes) *
                          kReplicasPerFileSystem) /
      static_cast<double>(backing_capacity_bytes_);
  status.free_fraction = status.space_state == SpaceState::Full
                             ? 0
                             : static_cast<float>(std::min(slot_fraction, backing_fraction));
}

Result<void> Disk::charge_space(Column& column, uint64_t size_bytes, SpaceUse use) {
  refresh_backing_space();
  if (use < get_first_allowed_use(size_bytes)) {
    return make_error(ErrorCode::NoSpace, "disk {} is full; discard data, or add disks",
                      format_id(get_id()));
  }
  if (use == SpaceUse::Repair) {
    claimed_margin_bytes_ = 0;
  }
  column.used_reserve_bytes =
      get_shared_chunk_bytes() > 0 ? 0 : column.used_reserve_bytes + size_bytes;
  return {};
}

void Disk::refund_space(Column& column, uint64_t size_bytes) {
  column.used_reserve_bytes = subtract_saturating(column.used_reserve_bytes, size_bytes);
}

// In a sparse file, an append needs new space even though its extent has the chunk.
Result<void> Disk::check_backing_space(SpaceUse use) const {
  if (use == SpaceUse::Data &&
      backing_free_bytes_ <= backing_reserve_bytes_ / kReclamationReserveDivisor) {
    return make_error(ErrorCode::NoSpace,
                      "the file system that holds disk {} is nearly full; free space in it",
                      format_id(get_id()));
  }
  return {};
}

void Disk::refresh_backing_space() {
  const TimePoint now = runtime_.get_time();
  if (now < backing_refresh_time_) {
    return;
  }
  if (const std::optional<BackingSpace> space = file_->get_backing_space()) {
    backing_space_ = *space;
    // Free chunks that the file has allocated need no further space.
    const uint64_t used_bytes =
        superblock_.get_slot_offset(superblock_.slot_count) - get_free_bytes();
    backing_free_bytes_ =
        space->free_bytes + subtract_saturating(space->allocated_bytes, used_bytes);
    backing_capacity_bytes_ = std::max<uint64_t>(space->capacity_bytes, 1);
    backing_reserve_bytes_ =
        std::min(space->capacity_bytes / kBackingReserveDivisor, kBackingReserveBytesMax);
  }
  backing_refresh_time_ =
      now + (backing_free_bytes_ < kBackingPlentifulBytes ? kBackingRefreshIntervalMin
                                                          : kBackingRefreshIntervalMax);
}

}  // namespace firn::storage
