#include "agent/slot_resolver.h"

#include "agent/owner_client.h"
#include "agent/ownership.h"
#include "agent/source_host.h"
#include "runtime/concurrency.h"

namespace firn {
namespace {

constexpr Duration kResolutionTimeout = 3s;

// Whether the end of the source proves the flushes for which the slot needs saves to be saved.
bool has_source_saved_flushes(const VolumeRecord& record, const SlotIdentity& identity) {
  const auto source =
      std::ranges::find(record.ended_attachments, identity.source_id, &EndedAttachment::id);
  if (source == record.ended_attachments.end() || !source->has_ended_cleanly()) {
    return false;
  }
  const bool has_owned_volume = has_live_attachment(record, identity.attachment_id) ||
                                record.find_saved_epoch(identity.attachment_id);
  // A detach that is not restorable may have left flushes of the guest's other volumes unsaved.
  return has_owned_volume || source->has_current_content;
}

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
    // A valid seal has lasted until the end of the source.
    if (has_source_saved_flushes(record, identity) ||
        slot.is_source_guest_sealed(clock_.get_time())) {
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
  const bool is_own_source = identity.source_id == identity.attachment_id;
  // Converted from a marker, and not reopened yet.
  const bool is_converted =
      is_own_source && has_incoming_attachment(*record, identity.attachment_id);
  if (is_converted) {
    const Result<void> sealed = co_await seal_source(slot);
    FIRN_CO_RETURN_IF_ERROR(sealed);
  } else if (!has_live_attachment(*record, identity.source_id)) {
    co_return Result<void>();
  }
  const uint64_t save_count = slot.get_value(SlotField::RequestedSaveCount);
  const FlushScope scope = is_own_source && !is_converted ? FlushScope::Volume : FlushScope::Guest;
  OwnerClient source(metadata_, rpc_, *record);
  const auto reply = co_await source.forward_flush(scope);
  FIRN_CO_RETURN_IF_ERROR(reply);
  if (scope == FlushScope::Guest && !reply->supports_scope) {
    const Result<void> saved = co_await save_source_host(metadata_, rpc_, *record);
    FIRN_CO_RETURN_IF_ERROR(saved);
  }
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
    const auto reply = co_await source.forward_flush(FlushScope::Seal);
    FIRN_CO_RETURN_IF_ERROR(reply);
    if (reply->supports_scope) {
      slot.raise_value(SlotField::CompletedSaveCount, save_count);
    } else {
      slot.set_flags(slot_flags::kPartialSeal, true);
    }
    slot.set_flags(slot_flags::kSourceSealed, true);
  }
  co_return Result<void>();
}

}  // namespace firn
