// Admits the operations that add to a project's charge at once, such as clones.
//
// Each stores a reservation before it measures the project, and counts the earlier reservations. So
// concurrent operations, on any hosts, cannot all take the same room.
#pragma once

#include "cli/operations/cluster_client.h"
#include "metadata/provisioning_records.h"

namespace firn {

struct QuotaReservation {
  std::string key;  // Empty if nothing is reserved.
  Revision revision = 0;
};

// Fails with ErrorCode::QuotaExceeded if the quota is used up or lacks `required_bytes`, and with
// ErrorCode::Busy if earlier reservations hold that room for more than a few seconds. The last two
// parameters are for a flatten; see ReservationRecord.
Task<Result<QuotaReservation>> reserve_quota(ClusterClient& client, ProjectRecord project,
                                             uint64_t required_bytes, VolumeId volume_id = 0,
                                             uint64_t initial_snapshot_bytes = 0);
// A reservation that is not released expires after two minutes.
Task<> release_quota(ClusterClient& client, QuotaReservation reservation);
// Replaces the admitted `reservation` with one of `size_bytes` for the flatten of `volume_id`.
// After a failure it remains unchanged until it expires.
Task<> transfer_quota_to_flatten(ClusterClient& client, QuotaReservation reservation,
                                 uint64_t size_bytes, VolumeId volume_id,
                                 uint64_t initial_snapshot_bytes);
// Returns those of the flattens of `volume`, or none if the metadata store does not answer.
Task<std::vector<QuotaReservation>> list_flatten_reservations(ClusterClient& client,
                                                              VolumeId volume_id);

}  // namespace firn
