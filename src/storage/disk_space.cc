// What a Disk states about its space: that of its ledger, as far as the file system under a sparse
// file provides it.
#include <algorithm>
#include <bit>

#include "base/saturating.h"
#include "storage/disk.h"

namespace firn::storage {
namespace {

// A writer recomputes its policy whenever a stated size changes, so the sizes have this precision.
constexpr int kStatedBitCount = 7;
constexpr uint64_t kLowSpaceDivisor = 5;

// The last quarter of a file system's reserve is for reclamation, and the last eighth for
// checkpoints.
constexpr uint64_t kReclamationReserveDivisor = 4;
constexpr uint64_t kCheckpointReserveDivisor = 8;
constexpr uint64_t kBackingReserveDivisor = 8;
constexpr uint64_t kBackingReserveBytesMax = kGiB;
// All replicas of a development cluster share one file system.
constexpr uint64_t kReplicasPerFileSystem = 3;
// A disk cannot count the volumes on other disks of its file system.
constexpr uint64_t kAssumedForeignVolumeCount = 7;
constexpr uint64_t kBackingPlentifulBytes = 16 * kGiB;
constexpr Duration kBackingRefreshIntervalMin = 1ms;
constexpr Duration kBackingRefreshIntervalMax = 100ms;

uint64_t round_stated_bytes(uint64_t size_bytes) {
  const int shift = std::max(static_cast<int>(std::bit_width(size_bytes)) - kStatedBitCount, 0);
  return size_bytes >> shift << shift;
}

uint32_t clamp_grant(uint64_t size_bytes) {
  return std::min<uint64_t>(round_stated_bytes(size_bytes), SpaceGrant::kBytesMax);
}

double compute_fraction(uint64_t size_bytes, uint64_t capacity_bytes) {
  return static_cast<double>(round_stated_bytes(size_bytes)) / static_cast<double>(capacity_bytes);
}

}  // namespace

void Disk::record_writer(Column& column, uint64_t credit_holder_id) {
  if (credit_holder_id != 0) {
    column.reserving_generation = column.state.generation;
    column.writer_request_time = runtime_.get_time();
    column.credit_holder_id = credit_holder_id;
  }
  ledger_.renew_account(column.id, column.reserve_bytes,
                        column.reserving_generation == column.state.generation);
}

uint64_t Disk::get_used_bytes() const {
  return superblock_.get_capacity_bytes() - get_free_bytes();
}

uint64_t Disk::get_shared_backing_bytes() const {
  return subtract_saturating(backing_free_bytes_, backing_reserve_bytes_) / kReplicasPerFileSystem;
}

bool Disk::has_unmet_demand() const {
  const uint64_t demand_bytes = ledger_.get_demand_bytes();
  return demand_bytes > 0 &&
         demand_bytes >= std::min(ledger_.get_shared_bytes(), get_shared_backing_bytes());
}

uint64_t Disk::get_usable_bytes() const {
  if (backing_store_full_ || journal_.is_out_of_space()) {
    return 0;
  }
  const uint64_t used_bytes = get_used_bytes();
  const uint64_t backed_bytes = used_bytes + std::min(backing_free_bytes_, UINT64_MAX - used_bytes);
  return std::min(superblock_.get_capacity_bytes() - ledger_.get_reserve_bytes(),
                  subtract_saturating(backed_bytes, backing_reserve_bytes_));
}

std::optional<SharedSpace> Disk::get_shared_space() const {
  if (backing_space_.file_system_id == 0) {
    return std::nullopt;
  }
  const uint64_t free_bytes =
      subtract_saturating(backing_space_.free_bytes, backing_reserve_bytes_);
  const uint64_t owned_bytes = get_used_bytes() + (backing_free_bytes_ - backing_space_.free_bytes);
  const uint64_t host_id = backing_space_.is_remote ? 0 : runtime_.get_boot_id();
  return SharedSpace{host_id ^ backing_space_.file_system_id, free_bytes,
                     subtract_saturating(get_usable_bytes(), owned_bytes)};
}

SpaceState Disk::get_space_state() const {
  const uint64_t shared_bytes = ledger_.get_shared_bytes();
  if (backing_store_full_ || journal_.is_out_of_space() ||
      backing_free_bytes_ <= backing_reserve_bytes_ || shared_bytes == 0 ||
      get_first_use_for_metadata() > SpaceUse::Repair) {
    return SpaceState::Full;
  }
  return backing_free_bytes_ <= 2 * backing_reserve_bytes_ ||
                 shared_bytes <= superblock_.get_capacity_bytes() / kLowSpaceDivisor
             ? SpaceState::Low
             : SpaceState::Normal;
}

uint64_t Disk::get_available_bytes(const Column& column, SpaceUse use) const {
  const uint64_t divisor = use == SpaceUse::Repair ? 1
                           : use == SpaceUse::Data ? kReclamationReserveDivisor
                                                   : kCheckpointReserveDivisor;
  const bool lacks_backing_space =
      backing_store_full_ ||
      (use != SpaceUse::Checkpoint && backing_free_bytes_ <= backing_reserve_bytes_ / divisor);
  return lacks_backing_space ? 0 : ledger_.get_available_bytes(column.id, use);
}

void Disk::describe_grant(const Column& column, ReplicaStatus& status) {
  const uint64_t granted_bytes = ledger_.renew_grant(column.id);
  status.space_state = get_space_state();
  const uint64_t shared_bytes = ledger_.get_shared_bytes();
  const uint64_t backing_bytes = get_shared_backing_bytes();
  const bool is_full = status.space_state == SpaceState::Full;
  status.space_grant = {
      .reserved_bytes = clamp_grant(backing_bytes > 0 ? granted_bytes : 0),
      .shared_bytes = clamp_grant(is_full ? 0 : std::min(shared_bytes, backing_bytes)),
      .backing_bytes =
          clamp_grant(backing_bytes / (ledger_.get_account_count() + kAssumedForeignVolumeCount)),
      .first_allowed_use = SpaceUse::None};
  ColumnSpace& space = status.column_space.emplace();
  space.unit_bytes = get_allocation_unit_bytes();
  space.refuses_new_data = !is_full && shared_bytes <= ledger_.get_overwrite_margin_bytes();
  for (const SpaceUse use : {SpaceUse::Checkpoint, SpaceUse::Reclamation, SpaceUse::Data}) {
    const uint64_t available_bytes = get_available_bytes(column, use);
    space.get_available_bytes(use) = std::min<uint64_t>(available_bytes, SpaceGrant::kBytesMax);
    if (available_bytes >= space.unit_bytes && use >= get_first_use_for_metadata()) {
      status.space_grant.first_allowed_use = use;
    }
  }
  const uint64_t demand_bytes_max =
      ledger_.is_demand_urgent() ? UINT64_MAX
                                 : subtract_saturating(std::min(shared_bytes, backing_bytes), 1);
  const uint64_t demand_bytes = std::min(ledger_.get_demand_bytes(), demand_bytes_max);
  const double free_fraction = std::min(
      compute_fraction(subtract_saturating(shared_bytes, demand_bytes),
                       superblock_.get_capacity_bytes()),
      compute_fraction(subtract_saturating(backing_bytes, demand_bytes) * kReplicasPerFileSystem,
                       backing_capacity_bytes_));
  status.free_fraction = is_full ? 0 : static_cast<float>(free_fraction);
}

void Disk::describe_space(Column* column, ReplicaStatus& status) {
  const Duration device_latency = std::min(file_->get_least_write_latency(), kStallTimeout);
  status.credit_grant = credits_.get_grant(column != nullptr ? column->credit_holder_id : 0,
                                           device_latency, runtime_.get_time());
  status.device_latency_us = device_latency / 1us;
  refresh_backing_space();
  if (column == nullptr || column->dropped) {
    status.space_state = get_space_state();
  } else {
    describe_grant(*column, status);
  }
}

Result<void> Disk::charge_space(Column& column, uint64_t size_bytes, SpaceUse use) {
  // The probe of a full file system borrows chunks.
  FIRN_CHECK(!checks_space_ledger_ || backing_store_full_ || ledger_.check_invariants());
  refresh_backing_space();
  if (size_bytes > get_available_bytes(column, use)) {
    return make_error(ErrorCode::NoSpace, "disk {} is full; discard data, or add disks",
                      format_id(get_id()));
  }
  ledger_.charge_space(column.id, size_bytes, use);
  return {};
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
