// The space that the disks of a ColumnSet have stated.
#include <algorithm>
#include <set>

#include "volume/columns/column_set.h"

namespace firn {
namespace {

bool is_replica_full(const ColumnSet::Replica& replica) {
  return replica.health->space_state == SpaceState::Full || replica.space_grant.shared_bytes == 0;
}

double count_columns_per_disk(const ColumnSet& columns) {
  std::set<DiskId> disk_ids;
  double replica_count = 0;
  for (uint32_t index = 0; index < columns.size(); ++index) {
    for (const ColumnSet::Replica& replica : columns.get_write_set(index)) {
      disk_ids.insert(replica.disk_id);
      ++replica_count;
    }
  }
  return disk_ids.empty() ? 1 : replica_count / static_cast<double>(disk_ids.size());
}

}  // namespace

ColumnGrade ColumnSet::get_grade(uint32_t index, TimePoint now) const {
  const std::vector<Replica>& write_set = get_write_set(index);
  const auto is_unusable = [&](const Replica& replica) {
    return replica.last_error || is_silent(replica, now);
  };
  if (!health_ || is_generation_exhausted() || write_set.size() < 2 ||
      std::ranges::any_of(write_set, is_unusable)) {
    return ColumnGrade::Unusable;
  }
  if (std::ranges::any_of(write_set, is_replica_full)) {
    return ColumnGrade::Full;
  }
  return write_set.size() == 2 ? ColumnGrade::TwoCopies : ColumnGrade::Whole;
}

bool ColumnSet::is_full() const {
  bool has_full_column = false;
  for (const Column& column : columns_) {
    if (std::ranges::any_of(column.write_set, is_replica_full)) {
      has_full_column = true;
    } else if (std::ranges::all_of(column.write_set, &Replica::is_operational)) {
      return false;
    }
  }
  return has_full_column;
}

double ColumnSet::get_free_fraction(uint32_t index) const {
  float least = 1;
  for (const Replica& replica : get_write_set(index)) {
    least = is_replica_full(replica) ? 0 : std::min(least, replica.free_fraction);
  }
  return least;
}

SpaceGrant ColumnSet::get_space_grant(uint32_t index) const {
  SpaceGrant least;
  for (const Replica& replica : get_write_set(index)) {
    const SpaceGrant& grant = replica.space_grant;
    least = {std::min(least.reserved_bytes, grant.reserved_bytes),
             std::min(least.shared_bytes, grant.shared_bytes),
             std::min(least.backing_bytes, grant.backing_bytes),
             std::max(least.first_allowed_use, grant.first_allowed_use)};
  }
  return least;
}

// Columns may share disks and file systems, so only their reserved bytes add up exactly.
const ColumnSet::SpaceOffer& ColumnSet::get_space_offer() const {
  const TimePoint now = environment_.runtime.get_time();
  if (space_offer_ && now < space_offer_->expiry_time) {
    return *space_offer_;
  }
  if (columns_per_disk_ == 0) {
    columns_per_disk_ = count_columns_per_disk(*this);
  }
  SpaceOffer offer;
  uint64_t backing_bytes = SpaceGrant::kBytesMax;
  double free_fraction_sum = 0;
  uint32_t responsive_count = 0;
  for (uint32_t index = 0; index < size(); ++index) {
    const SpaceGrant grant = get_space_grant(index);
    TimePoint expiry_time = TimePoint::max();
    for (const Replica& replica : get_write_set(index)) {
      expiry_time = std::min(expiry_time, replica.grant_expiry_time);
    }
    if (now < expiry_time) {
      offer.reserved_bytes += grant.shared_bytes > 0 ? grant.reserved_bytes : 0;
      offer.overwrite_reserved_bytes += grant.reserved_bytes;
      offer.expiry_time = std::min(offer.expiry_time, expiry_time);
    }
    offer.shared_bytes = std::max<uint64_t>(offer.shared_bytes, grant.shared_bytes);
    offer.has_oversubscribed_disk |= grant.shared_bytes > 0 && grant.reserved_bytes == 0;
    if (grant.shared_bytes > 0 || grant.reserved_bytes > 0) {
      backing_bytes = std::min<uint64_t>(backing_bytes, grant.backing_bytes);
    }
    if (is_responsive(index, now)) {
      // A grant at its maximum understates the disk's space by any amount.
      offer.free_bytes += static_cast<uint64_t>(
          grant.shared_bytes /
          (grant.shared_bytes < SpaceGrant::kBytesMax ? columns_per_disk_ : 1));
      free_fraction_sum += get_free_fraction(index);
      ++responsive_count;
    }
  }
  offer.reserved_bytes = std::min(offer.reserved_bytes, backing_bytes);
  offer.overwrite_reserved_bytes = std::min(offer.overwrite_reserved_bytes, backing_bytes);
  // During an outage, the bounds on undurable data apply.
  offer.free_bytes = responsive_count > 0 ? offer.free_bytes : offer.shared_bytes;
  offer.mean_free_fraction = responsive_count > 0 ? free_fraction_sum / responsive_count : 1;
  return space_offer_.emplace(offer);
}

bool ColumnSet::Replica::can_allocate(SpaceUse use, uint64_t size_bytes) const {
  // The reply for another column of the disk may have stated more shared space.
  return use >= space_grant.first_allowed_use &&
         (!column_space ||
          size_bytes <= std::max(column_space->get_available_bytes(use), space_grant.shared_bytes));
}

bool ColumnSet::can_allocate(uint32_t index, SpaceUse use, uint64_t size_bytes) const {
  return std::ranges::all_of(get_write_set(index), [&](const Replica& replica) {
    return replica.can_allocate(use, size_bytes + columns_[index].allocating_bytes);
  });
}

std::optional<uint32_t> ColumnSet::get_reservation_unit_bytes(uint32_t index) const {
  std::optional<uint32_t> unit_bytes;
  for (const Replica& replica : get_write_set(index)) {
    if (replica.column_space) {
      unit_bytes = std::max(unit_bytes.value_or(0), replica.unit_bytes);
    }
  }
  return unit_bytes;
}

void ColumnSet::set_space(Replica& replica, const SpaceGrant& grant, float free_fraction) {
  if (replica.space_grant != grant || replica.free_fraction != free_fraction) {
    replica.space_grant = grant;
    // Also maps NaN to 0.
    replica.free_fraction = free_fraction > 0 ? std::min(free_fraction, 1.0F) : 0;
    space_offer_.reset();
  }
}

void ColumnSet::record_space(Replica& replica, const ReplicaStatus& status) {
  // Some columns get few replies, so they adopt what is not specific to a column.
  const bool has_disk_changed = replica.free_fraction != status.free_fraction;
  for (uint32_t index = 0; index < size() && has_disk_changed; ++index) {
    if (Replica* other = find_replica(index, replica.disk_id)) {
      SpaceGrant grant = status.space_grant;
      grant.reserved_bytes = other->space_grant.reserved_bytes;
      if (status.column_space && grant.shared_bytes == 0) {
        grant.first_allowed_use = other->space_grant.first_allowed_use;
      }
      set_space(*other, grant, status.free_fraction);
    }
  }
  set_space(replica, status.space_grant, status.free_fraction);
  replica.column_space = status.column_space;
  const TimePoint now = environment_.runtime.get_time();
  if (now >= replica.grant_expiry_time || replica.grant_expiry_time == TimePoint::max()) {
    space_offer_.reset();
  }
  replica.grant_expiry_time =
      now + (status.column_space ? Duration(ColumnSpace::kGrantLifetime) : Duration(24h));
  const uint32_t unit_bytes =
      status.column_space ? std::max(status.column_space->unit_bytes, 1U) : UINT32_MAX;
  if (std::exchange(replica.unit_bytes, unit_bytes) != unit_bytes && unit_handler_) {
    uint32_t unit_bytes_max = 0;
    for (const Column& column : columns_) {
      for (const Replica& member : column.write_set) {
        unit_bytes_max = std::max(unit_bytes_max, member.unit_bytes);
      }
    }
    unit_handler_(unit_bytes_max);
  }
}

}  // namespace firn
