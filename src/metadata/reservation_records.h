// The room in a project's quota that a running clone, snapshot, rollback or flatten has taken.
#pragma once

#include <map>
#include <span>

#include "metadata/record_store.h"

namespace firn {

struct ReservationRecord {
  // Followed by "PROJECT_ID/ID".
  static constexpr std::string_view kPrefix = "quota_reservations/";
  std::string key;
  Revision revision = 0;
  uint64_t size_bytes = 0;
  int64_t start_unix_seconds = 0;
  // Nonzero for a flatten, which uses `size_bytes` as the snapshot bytes of this volume grow.
  VolumeId volume_id = 0;
  uint64_t initial_snapshot_bytes = 0;
  bool is_renewed = false;  // It precedes all that await admission, despite its `revision`.

  bool has_expired(Duration unix_time) const;
  // The part of a flatten's reservation that is not in its volume's `snapshot_bytes` yet.
  uint64_t get_unused_bytes(uint64_t snapshot_bytes) const;
};

std::string get_reservation_prefix(uint64_t project_id);
std::string encode_reservation(const ReservationRecord& reservation);
// An invalid value yields a reservation of 0 bytes that has expired.
Task<Result<std::vector<ReservationRecord>>> list_reservations(MetadataStore& store,
                                                               std::string prefix);

// False once a flatten of the volume has ended and its charge is recorded.
bool may_be_flattening(const VolumeRecord& record);
// Returns the room of a project that writes must not use. `snapshot_bytes` has an entry for each
// volume that may_be_flattening().
uint64_t sum_unused_reservations(std::span<const ReservationRecord> reservations,
                                 uint64_t project_id,
                                 const std::map<VolumeId, uint64_t>& snapshot_bytes,
                                 Duration unix_time);

}  // namespace firn
