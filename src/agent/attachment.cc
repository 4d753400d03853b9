#include "agent/attachment.h"

#include <spdlog/spdlog.h>

#include <array>

#include "agent/client_connections.h"
#include "agent/ownership.h"
#include "runtime/elapsed_time_counter.h"

namespace firn {
namespace {

constexpr Duration kShortGracePeriod = 30ms;
constexpr Duration kLeaseWaitDuration = kLeaseDuration + kLeaseMargin;
constexpr ElapsedTimeCounter::Options kLeaseWaitOptions{
    .sample_interval = 20ms, .counted_interval_max = 50ms, .elapsed_time_max = kLeaseWaitDuration};
constexpr Duration kMigrationPollInterval = 1s;
// Shorter waits for another volume are part of normal operation.
constexpr Duration kReportedOrderWaitMin = 100ms;
// Indexed by FlushState.
constexpr std::array<std::string_view, 3> kFlushStateNames{"saved", "unsaved", "lost"};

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
             .protocol = attachment_.protocol,
             .guest_id = attachment_.guest_id},
      volume_(environment_, claimed_record_, std::move(buffer)) {}

Attachment::~Attachment() {
  if (order_) {
    order_->release_volume(volume_);
  }
}

Task<Result<void>> Attachment::recover(RecoveryHints hints) {
  if (hints.has_silent_disks) {
    // They have had their grace period, and a guest waits.
    options_.recovery_grace_period = std::min(options_.recovery_grace_period, kShortGracePeriod);
  }
  Runtime& runtime = environment_.runtime;
  const TimePoint start_time = runtime.get_time();
  ElapsedTimeCounter lease_wait(runtime, kLeaseWaitOptions);  // Must precede the fence.
  const Result<Volume::Recovery> recovery =
      co_await volume_.recover(std::move(hints.preloaded_map));
  FIRN_CO_RETURN_IF_ERROR(recovery);
  EndedAttachment recovered;
  // The content of a new volume, or of one that was rolled back, is that of no attachment.
  if (const std::optional<RecoveredEpoch>& predecessor = recovery->predecessor;
      predecessor && predecessor->attachment_id != 0) {
    recovered = {predecessor->attachment_id, predecessor->epoch};
    reply_.recovered_epoch = predecessor->epoch;
    reply_.recovered_attachment_id = predecessor->attachment_id;
    reply_.recovered_write_unix_us = volume_.get_committed_root().predecessor_write_unix_us;
  }
  if (recovery->is_lease_wait_pending) {
    const Duration remaining_time = kLeaseWaitDuration - recovery->fence.writer_silence;
    co_await lease_wait.wait_until_elapsed(recovery->fence.time, remaining_time);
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
  order_ = endpoint_->get_order();
  order_->set_volume(volume_);
  if (order_->is_sealed()) {
    seal_for_migration();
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

Task<Result<void>> Attachment::declare_guest(std::string guest_id) {
  if (guest_id.empty() || !attachment_.guest_id.empty()) {
    co_return check_same_guest(attachment_, claimed_record_.name, guest_id);
  }
  FIRN_CO_RETURN_IF_ERROR(order_->join_guest(guest_id));
  const auto record_guest = [&](VolumeRecord& record) -> Result<void> {
    if (has_live_attachment(record, attachment_.id)) {
      record.attachment->guest_id = guest_id;
    }
    return {};
  };
  const Result<VolumeRecord> updated =
      co_await update_volume(environment_.metadata, claimed_record_.name, record_guest);
  FIRN_CO_RETURN_IF_ERROR(updated);
  attachment_.guest_id = reply_.guest_id = guest_id;
  co_return Result<void>();
}

void Attachment::seal_for_migration() {
  order_->set_sealed(true);
  migration_task_.cancel();
  migration_task_.spawn(unseal_after_migration());
}

Task<> Attachment::unseal_after_migration() {
  for (bool has_ended = false; !has_ended;) {
    co_await environment_.runtime.sleep_for(kMigrationPollInterval);
    const Result<VolumeRecord> record =
        co_await firn::get_volume(environment_.metadata, claimed_record_.name);
    has_ended = record && !record->incoming;
  }
  co_await environment_.runtime.sleep_for(kSealRetentionDuration);
  // After a renewal, the next generation has the seal.
  if (volume_.check_health()) {
    order_->set_sealed(false);
  }
}

VolumeStatus Attachment::get_status() const {
  VolumeStatus status = volume_.get_status();
  status.flush_mode = flush_mode_;
  status.closed_volume_flushes =
      kFlushStateNames.at(std::to_underlying(order_->get_closed_volume_flushes()));
  if (endpoint_) {
    status.connection_count = endpoint_->get_connection_count();
    status.throttled_seconds = to_seconds(endpoint_->get_throttled_time());
    status.multi_volume_client = order_->has_multi_volume_client();
    if (const Duration wait_time = order_->get_write_wait_time();
        wait_time >= kReportedOrderWaitMin) {
      status.backpressure_reason = get_reason_name(BackpressureReason::OtherVolume);
      status.backpressure_seconds = to_seconds(wait_time);
    }
  }
  return status;
}

}  // namespace firn
