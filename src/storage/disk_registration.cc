#include "storage/disk_registration.h"

#include <spdlog/spdlog.h>

#include "metadata/key_creation.h"
#include "metadata/rebuild_state.h"
#include "metadata/record_store.h"
#include "rpc/storage_messages.h"
#include "runtime/concurrency.h"

namespace firn::storage {
namespace {

constexpr Duration kRetryInterval = 500ms;
constexpr Duration kProbeTimeout = 1s;
constexpr Duration kDisplacementCheckInterval = 2s;
// Longer than the election of another controller.
constexpr Duration kControllerTimeout = 10s;

}  // namespace

DiskRegistration::DiskRegistration(Clock& clock, MetadataStore& metadata, RpcClient& rpc,
                                   DiskRecord record, uint64_t incarnation)
    : clock_(clock),
      metadata_(metadata),
      rpc_(rpc),
      record_(std::move(record)),
      incarnation_(incarnation) {}

Task<Result<void>> DiskRegistration::register_disk(bool has_columns) {
  has_columns_ = has_columns;
  for (bool warned = false;; warned = true) {
    const Result<void> result = co_await attempt_registration();
    if (result || result.error().code == ErrorCode::Conflict) {
      co_return result;
    }
    if (!warned) {
      spdlog::warn("cannot register disk {}, retrying: {}", record_.name, result.error().message);
    }
    co_await clock_.sleep_for(kRetryInterval);
  }
}

Task<Error> DiskRegistration::wait_until_displaced(RecordCache<DiskRecord>& records) {
  const std::string key = format_id(record_.id);
  while (true) {
    co_await clock_.sleep_for(kDisplacementCheckInterval);
    const auto cached = records.get_records().find(key);
    // A metadata store that is empty, or older than the disk, has at most a placeholder.
    if (cached == records.get_records().end() ||
        (cached->second.address.empty() && cached->second.state != DiskState::Lost)) {
      std::ignore = co_await store_record(record_.address);
      continue;
    }
    if (!has_other_address(cached->second)) {
      continue;
    }
    // The cache may be older than this disk's registration.
    const auto stored = co_await find_record<DiskRecord>(metadata_, key);
    if (stored && *stored && has_other_address(**stored)) {
      const Occupancy occupancy = co_await probe_address(**stored);
      if (occupancy == Occupancy::Occupied) {
        co_return make_copy_error(**stored);
      }
    }
  }
}

// A placeholder of a metadata rebuild has no address.
bool DiskRegistration::has_other_address(const DiskRecord& stored) const {
  return stored.state != DiskState::Lost && !stored.address.empty() &&
         stored.address != record_.address;
}

Task<DiskRegistration::Occupancy> DiskRegistration::probe_address(DiskRecord stored) {
  const ProbeDiskRequest request{stored.id};
  bool connection_failed = false;
  Task<Result<Message<Buffer>>> call = rpc_.call_encoded(
      stored.address, ProbeDiskRequest::kMethod, encode_value(request), {}, &connection_failed);
  const auto reply = co_await run_with_timeout(clock_, kProbeTimeout, std::move(call));
  if (has_error_code(reply, ErrorCode::Unavailable) && !connection_failed) {
    co_return Occupancy::Vacant;  // The server there does not have the disk.
  }
  const Result<DiskStatus> status =
      reply ? decode_value<DiskStatus>(reply->fields.get_span()) : forward_error(reply);
  if (!status) {
    co_return Occupancy::Unknown;
  }
  // Two addresses can lead to the same server.
  co_return status->incarnation != incarnation_ && status->failure.empty() ? Occupancy::Occupied
                                                                           : Occupancy::Vacant;
}

Task<bool> DiskRegistration::is_controller_running() {
  const std::string name(ControllerRecord::kLeaderName);
  const auto leader = co_await find_record<ControllerRecord>(metadata_, name);
  if (!leader || !leader_change_time_ || *leader != leader_) {
    leader_ = leader.value_or(std::nullopt);
    leader_change_time_ = clock_.get_time();
  }
  co_return clock_.get_time() - *leader_change_time_ < kControllerTimeout;
}

Task<Result<void>> DiskRegistration::attempt_registration() {
  const Result<std::string> vacant_address = co_await find_vacant_address();
  FIRN_CO_RETURN_IF_ERROR(vacant_address);
  co_return co_await store_record(*vacant_address);
}

Task<Result<std::string>> DiskRegistration::find_vacant_address() {
  const auto stored = co_await find_record<DiskRecord>(metadata_, format_id(record_.id));
  FIRN_CO_RETURN_IF_ERROR(stored);
  if (!*stored || !has_other_address(**stored)) {
    co_return record_.address;
  }
  had_other_address_ = true;
  const Occupancy occupancy = co_await probe_address(**stored);
  if (occupancy == Occupancy::Occupied) {
    co_return std::unexpected(make_copy_error(**stored));
  }
  // The original may be restarting, or unreachable only from here. A controller decides that.
  if (occupancy == Occupancy::Unknown && (*stored)->state == DiskState::Up) {
    const bool has_controller = co_await is_controller_running();
    if (has_controller) {
      co_return make_error(ErrorCode::Unavailable, "it is still registered as {} at {}, and up",
                           (*stored)->name, (*stored)->address);
    }
  }
  co_return (*stored)->address;
}

Task<Result<void>> DiskRegistration::store_record(std::string vacant_address) {
  bool may_create = !has_columns_;
  const RecordMutation<DiskRecord> mutate = [&](std::optional<DiskRecord>& stored) -> Result<void> {
    if (!stored && !may_create) {
      return {};
    }
    if (stored && has_other_address(*stored) && stored->address != vacant_address) {
      return make_error(ErrorCode::Unavailable, "it has just been registered at {}",
                        stored->address);
    }
    DiskRecord record = record_;
    if (stored) {
      record.draining = stored->draining;
      record.in_maintenance = stored->in_maintenance;
      record.is_exempt = stored->is_exempt;
      record.drain_reason = stored->drain_reason;
      record.unknown_fields = stored->unknown_fields;
    }
    if (!stored || stored->state != DiskState::Lost) {
      stored = record;
    }
    return {};
  };
  auto stored = co_await update_record(metadata_, format_id(record_.id), mutate);
  if (stored && !*stored) {
    FIRN_CO_RETURN_IF_ERROR(co_await create_key(metadata_, kReplacesStoreKey, "1"));
    may_create = true;
    stored = co_await update_record(metadata_, format_id(record_.id), mutate);
  }
  FIRN_CO_RETURN_IF_ERROR(stored);
  // The maintenance may have ended by the time of the next registration.
  record_.in_maintenance = false;
  if ((*stored)->state == DiskState::Lost) {
    spdlog::error(
        "disk {} ({}) was declared lost; to reuse it, write zeros to its first and last MiB and "
        "restart the server",
        record_.name, format_id(record_.id));
  }
  co_return {};
}

Error DiskRegistration::make_copy_error(const DiskRecord& stored) const {
  return make_error(ErrorCode::Conflict,
                    "{} has the same id as {}, which runs at {}, so one is a copy of the other; to "
                    "use {} as an empty disk, write zeros to its first and last MiB",
                    record_.name, stored.name, stored.address, record_.name)
      .error();
}

}  // namespace firn::storage
