#include "agent/slot_resolver.h"

#include "agent/owner_client.h"
#include "agent/ownership.h"
#include "runtime/concurrency.h"

namespace firn {
namespace {

constexpr Duration kResolutionTimeout = 3s;

}  // namespace

void SlotResolver::apply_record(const GuestSlot& slot, const VolumeRecord& record,
                                TimePoint read_time) const {
  const SlotIdentity identity = slot.get_identity();
  const AttachmentId attachment_id = identity.attachment_id;
  if (record.id != identity.volume_id) {
    return;
  }
  if (has_incoming_attachment(record, attachment_id)) {
    slot.raise_value(SlotField::SealExpiryMs,
                     (read_time + kSealLeaseDuration).time_since_epoch() / 1ms);
    return;
  }
  const std::optional<uint64_t> saved_epoch = record.find_saved_epoch(attachment_id);
  const bool is_incoming = slot.has_any_flag(slot_flags::kIncoming);
  const bool is_source_live = has_live_attachment(record, identity.source_id);
  if (!is_source_live) {
    const bool is_clean = record.find_saved_epoch(identity.source_id) &&
                          !record.has_ended_uncleanly(identity.source_id);
    // A valid seal has lasted until the end of the source.
    if (is_clean || slot.is_source_sealed(clock_.get_time())) {
      slot.raise_value(SlotField::CompletedSaveCount, kSlotValueMax);
    } else {
      slot.set_flags(slot_flags::kSourceLost, true);
    }
  } else {
    slot.set_flags(slot_flags::kSourceSealed | slot_flags::kSourceLost, false);
  }
  // A record that merely lacks the attachment may be outdated. It never lists a cancelled one.
  if (!has_live_attachment(record, attachment_id) &&
      (saved_epoch || is_incoming || record.ended_attachments.size() >= kEndedAttachmentCountMax)) {
    slot.raise_value(SlotField::DurableEpoch, saved_epoch.value_or(0));
    table_.end_slot(slot);
  }
}

Task<Result<VolumeRecord>> SlotResolver::read_and_apply_record(GuestSlot slot) const {
  const SlotIdentity identity = slot.get_identity();
  if (identity.volume_id == 0) {
    co_return make_error(ErrorCode::NotFound, "a converted loss has no volume");
  }
  const TimePoint read_time = clock_.get_time();
  Result<VolumeRecord> record =
      co_await get_volume_by_id(metadata_, identity.volume_name, identity.volume_id);
  if (record) {
    apply_record(slot, *record, read_time);
  } else if (record.error().code == ErrorCode::NotFound) {
    slot.set_flags(slot_flags::kSourceLost, true);
    table_.end_slot(slot);
  }
  co_return record;
}

Task<Result<void>> SlotResolver::resolve_dependency(FlushDependency dependency) const {
  return run_with_timeout(clock_, kResolutionTimeout, complete_save(dependency));
}

Task<Result<void>> SlotResolver::complete_save(FlushDependency dependency) const {
  const GuestSlot slot = dependency.slot;
  const SlotIdentity identity = slot.get_identity();
  const Result<VolumeRecord> record = co_await read_and_apply_record(slot);
  FIRN_CO_RETURN_IF_ERROR(record);
  if (!dependency.needs_save()) {
    co_return Result<void>();
  }
  if (has_incoming_attachment(*record, identity.attachment_id) &&
      identity.source_id == identity.attachment_id) {
    // Converted from a marker, and not reopened yet.
    co_return co_await seal_source(slot);
  }
  if (!has_live_attachment(*record, identity.source_id)) {
    co_return Result<void>();
  }
  const uint64_t save_count = slot.get_value(SlotField::RequestedSaveCount);
  OwnerClient source(metadata_, rpc_, *record);
  const Result<void> saved = co_await source.flush(
      identity.source_id == identity.attachment_id ? FlushScope::Volume : FlushScope::Guest);
  FIRN_CO_RETURN_IF_ERROR(saved);
  slot.raise_value(SlotField::CompletedSaveCount, save_count);
  co_return Result<void>();
}

Task<Result<void>> SlotResolver::seal_source(GuestSlot slot) const {
  const AttachmentId incoming_id = slot.get_attachment_id();
  const Result<VolumeRecord> record = co_await read_and_apply_record(slot);
  FIRN_CO_RETURN_IF_ERROR(record);
  if (has_incoming_attachment(*record, incoming_id)) {
    const uint64_t save_count = slot.get_value(SlotField::RequestedSaveCount);
    OwnerClient source(metadata_, rpc_, *record);
    Result<void> sealed = co_await source.flush(FlushScope::Seal);
    if (has_error_code(sealed, ErrorCode::UnsupportedVersion)) {
      if (record->flush_mode != FlushMode::Durable) {
        co_return make_error(ErrorCode::UnsupportedVersion,
                             "agent {0} has a release that migrates a guest with several volumes "
                             "only in durable mode; upgrade it, or run `firn volume set {1} "
                             "--flush-mode durable`",
                             record->attachment->agent_name, record->name);
      }
      sealed = co_await source.flush(FlushScope::Volume);
    }
    FIRN_CO_RETURN_IF_ERROR(sealed);
    slot.raise_value(SlotField::CompletedSaveCount, save_count);
    slot.set_flags(slot_flags::kSourceSealed, true);
  }
  co_return Result<void>();
}

}  // namespace firn
