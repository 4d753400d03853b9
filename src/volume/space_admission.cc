#include "volume/space_admission.h"

#include <algorithm>

namespace firn {
namespace {

// Whether a column refuses new data, and no operational one has space for it.
bool is_growth_refused(const ColumnSet& columns) {
  const auto refuses_new_data = [](const ColumnSet::Replica& replica) {
    return replica.column_space && replica.column_space->refuses_new_data;
  };
  bool has_refusal = false;
  for (uint32_t index = 0; index < columns.size(); ++index) {
    const std::vector<ColumnSet::Replica>& write_set = columns.get_write_set(index);
    if (std::ranges::any_of(write_set, refuses_new_data)) {
      has_refusal = true;
    } else if (columns.get_space_grant(index).shared_bytes > 0 &&
               std::ranges::all_of(write_set, &ColumnSet::Replica::is_operational)) {
      return false;
    }
  }
  return has_refusal;
}

}  // namespace

std::optional<BackpressureReason> SpaceAdmission::check_space(WaitingOperation& operation) {
  const bool is_write = operation.piece.kind == OperationKind::Write;
  const bool is_full = columns_.is_full();
  if (is_write && (is_full || is_growth_refused(columns_)) && get_growth_bytes(operation) > 0) {
    return BackpressureReason::ClusterFull;
  }
  // Up to one extent keeps the log pipelined without any grant. A write beyond the reserved space
  // waits for the whole backlog, so with a larger grant it waits here, for a part of it.
  const uint64_t required_bytes = log_.estimate_required_space(operation.piece.get_payload_bytes());
  const uint64_t reserved_bytes = get_reserved_bytes(operation, required_bytes);
  const uint64_t shared_bytes = is_full ? 0 : columns_.get_space_offer().shared_bytes;
  const uint64_t slot_bytes = extents_.get_slot_bytes();
  if (required_bytes <= (is_write ? std::max(reserved_bytes, std::min(shared_bytes, slot_bytes))
                                  : reserved_bytes + slot_bytes)) {
    return std::nullopt;
  }
  if (log_.get_oldest_undurable_time()) {
    return BackpressureReason::ReserveLimit;
  }
  if (is_write && required_bytes > reserved_bytes + shared_bytes) {
    // It is acknowledged only when stored, so it needs no space for a redirected copy.
    const uint64_t stored_bytes = get_record_block_count(required_bytes / 2) * kBlockBytes;
    const uint64_t growth_bytes = get_growth_bytes(operation);
    if (growth_bytes > shared_bytes || !reserver_.reserve_write(stored_bytes, growth_bytes)) {
      return BackpressureReason::ClusterFull;
    }
  }
  return std::nullopt;
}

bool SpaceAdmission::has_reserved_space(WaitingOperation& operation) {
  reserver_.consume_write_reservation();
  requester_.end_wait();
  const uint64_t required_bytes = log_.estimate_required_space(operation.piece.get_payload_bytes());
  return required_bytes <= get_reserved_bytes(operation, required_bytes);
}

void SpaceAdmission::request_space(const OperationPiece& operation, TimePoint now) {
  requester_.request_space(log_.estimate_required_space(operation.get_payload_bytes()), now);
}

// A write that adds data would keep its part of the reserve of a full disk for good.
uint64_t SpaceAdmission::get_reserved_bytes(WaitingOperation& operation, uint64_t required_bytes) {
  const ColumnSet::SpaceOffer& offer = columns_.get_space_offer();
  const bool uses_full_columns = required_bytes > offer.reserved_bytes &&
                                 offer.overwrite_reserved_bytes > offer.reserved_bytes &&
                                 get_growth_bytes(operation) == 0;
  return uses_full_columns ? offer.overwrite_reserved_bytes : offer.reserved_bytes;
}

}  // namespace firn
