#include "cli/operations/quota_reservation.h"

#include <algorithm>
#include <map>

#include "base/quantities.h"
#include "cli/operations/projects.h"
#include "metadata/reservation_records.h"

namespace firn {
namespace {

constexpr Duration kWaitTimeout = 10s;
constexpr Duration kPollInterval = 200ms;

// Adds up the reservations before `revision`, and removes those that have expired.
Task<Result<uint64_t>> sum_earlier_reservations(ClusterClient& client, ProjectRecord project,
                                                Revision revision) {
  const std::string prefix = get_reservation_prefix(project.id);
  const auto reservations = co_await list_reservations(*client.metadata, prefix);
  FIRN_CO_RETURN_IF_ERROR(reservations);
  uint64_t reserved_bytes = 0;
  // The reservations of one volume's flatten cover the same data, so only the largest counts.
  std::map<VolumeId, uint64_t> flatten_bytes;
  for (const ReservationRecord& reservation : *reservations) {
    if (reservation.has_expired(client.runtime->get_unix_time())) {
      const QuotaReservation expired{reservation.key, reservation.revision};
      co_await release_quota(client, expired);
    } else if (reservation.revision < revision || reservation.is_renewed) {
      if (reservation.volume_id == 0) {
        reserved_bytes += reservation.size_bytes;
      } else {
        uint64_t& size_bytes = flatten_bytes[reservation.volume_id];
        size_bytes = std::max(size_bytes, reservation.size_bytes);
      }
    }
  }
  for (const auto& [volume_id, size_bytes] : flatten_bytes) {
    reserved_bytes += size_bytes;
  }
  co_return reserved_bytes;
}

Task<Result<void>> check_room(ClusterClient& client, ProjectRecord project, uint64_t required_bytes,
                              Revision revision) {
  // Read first: an operation that ends in between is then counted twice, and not omitted.
  const Result<uint64_t> reserved_bytes =
      co_await sum_earlier_reservations(client, project, revision);
  FIRN_CO_RETURN_IF_ERROR(reserved_bytes);
  const Result<uint64_t> free_bytes = co_await check_quota(client, project, required_bytes);
  FIRN_CO_RETURN_IF_ERROR(free_bytes);
  if (*reserved_bytes + required_bytes > *free_bytes) {
    co_return make_error(ErrorCode::Busy,
                         "other operations have reserved {} of the {} that project '{}' has left; "
                         "try again",
                         format_size(*reserved_bytes), format_size(*free_bytes), project.name);
  }
  co_return Result<void>();
}

}  // namespace

Task<Result<QuotaReservation>> reserve_quota(ClusterClient& client, ProjectRecord project,
                                             uint64_t required_bytes, VolumeId volume_id,
                                             uint64_t initial_snapshot_bytes) {
  // A stored reservation limits the project's writes, so one that cannot fit is refused first.
  FIRN_CO_RETURN_IF_ERROR(co_await check_quota(client, project, required_bytes));
  if (project.quota_bytes == 0 || required_bytes == 0) {
    co_return QuotaReservation();
  }
  const std::string key =
      get_reservation_prefix(project.id) + format_id(client.runtime->generate_random());
  const std::optional<std::string> value =
      encode_reservation({.size_bytes = required_bytes,
                          .start_unix_seconds = client.runtime->get_unix_time() / 1s,
                          .volume_id = volume_id,
                          .initial_snapshot_bytes = initial_snapshot_bytes});
  const Result<Revision> revision = co_await client.metadata->compare_and_swap(key, 0, value);
  if (!revision) {
    co_return make_error(ErrorCode::Unavailable, "{}", revision.error().message);
  }
  const QuotaReservation reservation{key, *revision};
  const TimePoint deadline = client.runtime->get_time() + kWaitTimeout;
  while (true) {
    const Result<void> admitted = co_await check_room(client, project, required_bytes, *revision);
    if (admitted) {
      co_return reservation;
    }
    if (admitted.error().code != ErrorCode::Busy || client.runtime->get_time() >= deadline) {
      co_await release_quota(client, reservation);
      co_return forward_error(admitted);
    }
    co_await client.runtime->sleep_for(kPollInterval);
  }
}

Task<> release_quota(ClusterClient& client, QuotaReservation reservation) {
  if (!reservation.key.empty()) {
    const std::optional<std::string> no_value;
    co_await client.metadata->compare_and_swap(reservation.key, reservation.revision, no_value);
  }
}

Task<> transfer_quota_to_flatten(ClusterClient& client, QuotaReservation reservation,
                                 uint64_t size_bytes, VolumeId volume_id,
                                 uint64_t initial_snapshot_bytes) {
  const std::optional<std::string> value =
      encode_reservation({.size_bytes = size_bytes,
                          .start_unix_seconds = client.runtime->get_unix_time() / 1s,
                          .volume_id = volume_id,
                          .initial_snapshot_bytes = initial_snapshot_bytes,
                          .is_renewed = true});
  co_await client.metadata->compare_and_swap(reservation.key, reservation.revision, value);
}

Task<std::vector<QuotaReservation>> list_flatten_reservations(ClusterClient& client,
                                                              VolumeId volume_id) {
  const std::string prefix(ReservationRecord::kPrefix);
  const auto records = co_await list_reservations(*client.metadata, prefix);
  std::vector<QuotaReservation> reservations;
  for (const ReservationRecord& record : records.value_or(std::vector<ReservationRecord>())) {
    if (record.volume_id == volume_id) {
      reservations.push_back({record.key, record.revision});
    }
  }
  co_return reservations;
}

}  // namespace firn
