// Records are found by name, and a name can pass to a new volume while a command waits or retries.
#pragma once

#include "metadata/record_store.h"

namespace firn {

// Fails with ErrorCode::NotFound unless `record` is that of `expected_id`.
inline Result<void> check_volume_id(const VolumeRecord& record, VolumeId expected_id) {
  if (record.id != expected_id) {
    return make_error(
        ErrorCode::NotFound,
        "volume '{}' (id {}) was deleted or renamed; the new volume of that name (id {}) is "
        "unchanged",
        record.name, format_id(expected_id), format_id(record.id));
  }
  return {};
}

// Fails like a missing volume if `record` is outside `required_project`, which is that of a token.
inline Result<void> check_volume_project(const VolumeRecord& record,
                                         const std::optional<ProjectIdentity>& required_project) {
  if (required_project && !record.is_in_project(*required_project)) {
    return make_error(ErrorCode::NotFound, "volume {} does not exist", format_id(record.id));
  }
  return {};
}

// The record that keeps a deleted volume's extents for its clones has no content of its own.
inline Result<void> check_not_retired(const VolumeRecord& record) {
  if (record.is_retired()) {
    return make_error(
        ErrorCode::Conflict,
        "volume '{}' was deleted, and only keeps data for its clones; use the clones, "
        "and salvage them if that data is damaged",
        record.name);
  }
  return {};
}

// Reads the record of `volume` again. Fails with ErrorCode::NotFound if that volume was deleted.
inline Task<Result<void>> check_volume_exists(MetadataStore& store, VolumeRecord volume) {
  const Result<VolumeRecord> current = co_await get_volume(store, volume.name);
  FIRN_CO_RETURN_IF_ERROR(current);
  co_return check_volume_id(*current, volume.id);
}

}  // namespace firn
