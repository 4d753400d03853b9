#include "agent/attachment.h"

#include <spdlog/spdlog.h>

#include <array>

#include "agent/lease_wait.h"
#include "agent/ownership.h"

namespace firn {
namespace {

constexpr Duration kShortGracePeriod = 30ms;
constexpr Duration kMigrationPollInterval = 1s;
// Indexed by ClosedVolumeFlushes.
constexpr std::array<std::string_view, 3> kClosedVolumeFlushesNames{"saved", "unsaved", "lost"};

}  // namespace

Attachment::Attachment(VolumeEnvironment environment, VolumeRecord record,
                       std::unique_ptr<WriteBuffer> buffer)
    : options_(environment.options),
      environment_{environment.runtime, environment.metadata, environment.disks, options_,
                   environment.scheduler},
      claimed_record_(std::move(record)),
      attachment_(*claimed_record_.attachment),
      reply_{.attachment_id = attachment_.id,
             .generation = claimed_record_.generation,
             .protocol = attachment_.protocol},
      volume_(environment_, claimed_record_, std::move(buffer)) {}

Task<Result<void>> Attachment::recover(RecoveryHints hints) {
  if (hints.has_silent_disks) {
    // They have had their grace period, and a guest waits.
    options_.recovery_grace_period = std::min(options_.recovery_grace_period, kShortGracePeriod);
  }
  Runtime& runtime = environment_.runtime;
  const TimePoint start_time = runtime.get_time();
  LeaseWait lease_wait(runtime);
  const Result<Volume::Recovery> recovery =
      co_await volume_.recover(std::move(hints.preloaded_map));
  FIRN_CO_RETURN_IF_ERROR(recovery);
  EndedAttachment recovered;
  if (const std::optional<RecoveredEpoch>& predecessor = recovery->predecessor) {
    recovered = {predecessor->attachment_id, predecessor->epoch};
    reply_.recovered_epoch = predecessor->epoch;
    reply_.recovered_attachment_id = predecessor->attachment_id;
    reply_.recovered_write_unix_us = volume_.get_committed_root().predecessor_write_unix_us;
  }
  if (recovery->is_lease_wait_pending) {
    co_await lease_wait.wait_until_expired(recovery->fence_time);
    const Result<void> cleared =
        co_await clear_lease_wait(environment_.metadata, claimed_record_, recovered);
    FIRN_CO_RETURN_IF_ERROR(cleared);
  }
  reply_.recovery_seconds = to_seconds(runtime.get_time() - start_time);
  co_return volume_.check_health();
}

void Attachment::serve(std::unique_ptr<Endpoint> endpoint) {
  endpoint_ = std::move(endpoint);
  endpoint_->apply_settings(claimed_record_);
  // The destination may have asked an earlier process for that.
  if (claimed_record_.incoming) {
    save_flushes_during_migration();
  }
  endpoint_->serve_device(volume_);
  reply_.socket_path = endpoint_->get_socket_path();
  reply_.export_name = endpoint_->get_export_name();
  spdlog::info("volume {}: serving attachment {} in generation {} after {:.3f} s",
               claimed_record_.name, format_id(attachment_.id), reply_.generation,
               reply_.recovery_seconds);
}

Task<Result<void>> Attachment::reload_settings() {
  const Semaphore::Permit permit = co_await reload_mutex_.acquire();
  const Result<VolumeRecord> record =
      co_await firn::get_volume(environment_.metadata, claimed_record_.name);
  FIRN_CO_RETURN_IF_ERROR(record);
  FIRN_CO_RETURN_IF_ERROR(volume_.apply_settings(*record));
  flush_mode_ = record->flush_mode;
  if (endpoint_) {
    endpoint_->apply_settings(*record);
  }
  co_return Result<void>();
}

void Attachment::save_flushes_during_migration() {
  has_new_save_request_ = true;
  if (migration_task_.empty()) {
    migration_task_.spawn(wait_for_migration_end());
  }
}

Task<> Attachment::wait_for_migration_end() {
  volume_.set_destination_waits(true);
  for (bool has_ended = false; !has_ended;) {
    co_await environment_.runtime.sleep_for(kMigrationPollInterval);
    has_new_save_request_ = false;
    const Result<VolumeRecord> record =
        co_await firn::get_volume(environment_.metadata, claimed_record_.name);
    has_ended = record && !record->incoming && !has_new_save_request_;
  }
  volume_.set_destination_waits(false);
}

void Attachment::expect_handover() {
  volume_.expect_handover();
  if (endpoint_ && !std::exchange(has_migration_started_, true)) {
    endpoint_->get_order().record_migration_start();
  }
}

void Attachment::update_closed_volume_flushes(const ClientDirectory& directory) {
  CrossVolumeOrder order(environment_.runtime, directory, claimed_record_, attachment_.id);
  if (order.restore_clients()) {
    final_closed_volume_flushes_ = order.get_closed_volume_flushes();
  }
}

Result<void> Attachment::check_handover_order() const {
  add_barriers();
  if (get_closed_volume_flushes() != ClosedVolumeFlushes::Saved) {
    return make_error(
        ErrorCode::Busy,
        "volume {} cannot migrate yet: its client has flushed another volume, whose writes are not "
        "known to be saved",
        claimed_record_.name);
  }
  return {};
}

VolumeStatus Attachment::get_status() const {
  VolumeStatus status = volume_.get_status();
  status.flush_mode = flush_mode_;
  status.closed_volume_flushes =
      kClosedVolumeFlushesNames.at(std::to_underlying(get_closed_volume_flushes()));
  if (endpoint_) {
    status.connection_count = endpoint_->get_connection_count();
    status.throttled_seconds = to_seconds(endpoint_->get_throttled_time());
    status.multi_volume_client = endpoint_->get_order().has_multi_volume_client();
    if (endpoint_->get_order().is_write_waiting()) {
      status.backpressure_reason = get_reason_name(BackpressureReason::OtherVolume);
    }
  }
  return status;
}

}  // namespace firn
