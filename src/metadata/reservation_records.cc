#include "metadata/reservation_records.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <algorithm>

namespace firn {
namespace {

constexpr int64_t kLifetimeSeconds = 120;

ReservationRecord decode_reservation(const KeyValue& entry) {
  std::vector<std::string> fields = absl::StrSplit(entry.value.value_or(""), ' ');
  fields.resize(5, "0");
  ReservationRecord reservation{entry.key, entry.revision};
  if (!absl::SimpleAtoi(fields[0], &reservation.size_bytes) ||
      !absl::SimpleAtoi(fields[1], &reservation.start_unix_seconds) ||
      !absl::SimpleAtoi(fields[2], &reservation.volume_id) ||
      !absl::SimpleAtoi(fields[3], &reservation.initial_snapshot_bytes) ||
      !absl::SimpleAtob(fields[4], &reservation.is_renewed)) {
    return {entry.key, entry.revision};
  }
  return reservation;
}

}  // namespace

bool ReservationRecord::has_expired(Duration unix_time) const {
  return std::abs((unix_time / 1s) - start_unix_seconds) > kLifetimeSeconds;
}

uint64_t ReservationRecord::get_unused_bytes(uint64_t snapshot_bytes) const {
  const uint64_t used_bytes = snapshot_bytes - std::min(snapshot_bytes, initial_snapshot_bytes);
  return size_bytes - std::min(size_bytes, used_bytes);
}

std::string get_reservation_prefix(uint64_t project_id) {
  return fmt::format("{}{}/", ReservationRecord::kPrefix, format_id(project_id));
}

std::string encode_reservation(const ReservationRecord& reservation) {
  return fmt::format("{} {} {} {} {:d}", reservation.size_bytes, reservation.start_unix_seconds,
                     reservation.volume_id, reservation.initial_snapshot_bytes,
                     reservation.is_renewed);
}

Task<Result<std::vector<ReservationRecord>>> list_reservations(MetadataStore& store,
                                                               std::string prefix) {
  const Result<KeyValueList> list = co_await store.list(prefix);
  FIRN_CO_RETURN_IF_ERROR(list);
  std::vector<ReservationRecord> reservations;
  std::ranges::transform(list->entries, std::back_inserter(reservations), decode_reservation);
  co_return reservations;
}

bool may_be_flattening(const VolumeRecord& record) {
  return record.origin || record.reclaim_request_count != 0;
}

uint64_t sum_unused_reservations(std::span<const ReservationRecord> reservations,
                                 uint64_t project_id,
                                 const std::map<VolumeId, uint64_t>& snapshot_bytes,
                                 Duration unix_time) {
  const std::string prefix = get_reservation_prefix(project_id);
  std::map<VolumeId, uint64_t> flatten_bytes;
  uint64_t total_bytes = 0;
  for (const ReservationRecord& reservation : reservations) {
    if (!reservation.key.starts_with(prefix) || reservation.has_expired(unix_time)) {
      continue;
    }
    if (reservation.volume_id == 0) {
      total_bytes += reservation.size_bytes;
    } else if (const auto volume = snapshot_bytes.find(reservation.volume_id);
               volume != snapshot_bytes.end()) {
      // A repeated request stores another reservation for the same flatten.
      uint64_t& unused_bytes = flatten_bytes[reservation.volume_id];
      unused_bytes = std::max(unused_bytes, reservation.get_unused_bytes(volume->second));
    }
  }
  for (const auto& [volume_id, unused_bytes] : flatten_bytes) {
    total_bytes += unused_bytes;
  }
  return total_bytes;
}

}  // namespace firn
