#include "metadata/outdated_record.h"

namespace firn {
namespace {

constexpr Duration kRestorationTimeout = 15s;
constexpr Duration kRestorationPollInterval = 100ms;

}  // namespace

bool are_contradictory(const ColumnMembership& first, const ColumnMembership& second) {
  return first.version == second.version && first.members != second.members;
}

bool is_membership_behind(const VolumeRecord& record, uint32_t column_index,
                          const ColumnMembership& membership) {
  if (column_index >= record.columns.size()) {
    return false;
  }
  const ColumnMembership& recorded = record.columns[column_index];
  // What an aborted widening has left cannot replace a lost column.
  if (recorded.members.empty() && membership.version < record.column_version_min) {
    return false;
  }
  return membership.version > recorded.version || are_contradictory(membership, recorded);
}

bool is_record_behind(const VolumeRecord& record, uint32_t column_index, Generation generation,
                      const ColumnMembership& membership) {
  if (record.lifecycle == VolumeLifecycle::Deleting || column_index >= record.columns.size()) {
    return false;
  }
  return generation > record.generation || is_membership_behind(record, column_index, membership);
}

bool lacks_attachment(const VolumeRecord& record, AttachmentId attachment_id) {
  return attachment_id != 0 && record.ended_attachments.size() < kEndedAttachmentCountMax &&
         record.attachment.value_or(AttachmentRecord()).id != attachment_id &&
         !record.find_saved_epoch(attachment_id);
}

SettingsStamp decode_settings_stamp(std::string_view labeled_record) {
  const Result<VolumeRecord> record = decode_record<VolumeRecord>(labeled_record);
  return record ? record->get_settings_stamp() : SettingsStamp();
}

Task<Result<void>> mark_outdated_if(MetadataStore& store, VolumeRecord volume,
                                    std::function<bool(const VolumeRecord&)> is_behind) {
  const auto mark_outdated = [&](VolumeRecord& record) -> Result<void> {
    record.is_outdated |= record.id == volume.id && record.lifecycle != VolumeLifecycle::Deleting &&
                          is_behind(record);
    return {};
  };
  const Result<VolumeRecord> record =
      co_await update_unchecked_volume(store, volume.name, mark_outdated);
  FIRN_CO_RETURN_IF_ERROR(record);
  co_return check_record_current(*record);
}

Result<void> check_record_current(const VolumeRecord& record) {
  if (record.is_outdated) {
    return make_error(ErrorCode::Unavailable,
                      "the record of volume {} is older than its disks, because etcd was rolled "
                      "back; the controller restores it once all of its disks respond, and `firn "
                      "metadata rebuild` names those that do not",
                      record.name);
  }
  return {};
}

Task<bool> wait_for_restoration(Clock& clock, MetadataStore& store, std::string name) {
  const TimePoint deadline = clock.get_time() + kRestorationTimeout;
  for (bool was_outdated = false; clock.get_time() < deadline; was_outdated = true) {
    const Result<VolumeRecord> record = co_await get_unchecked_volume(store, name);
    if (!record || !record->is_outdated) {
      co_return record&& was_outdated;
    }
    co_await clock.sleep_for(kRestorationPollInterval);
  }
  co_return false;
}

}  // namespace firn
