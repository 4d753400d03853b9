// The requests of DiskService for volume labels.
#include "metadata/outdated_record.h"
#include "storage/disk_service.h"

#include "base/threshold.h"

namespace firn::storage {
namespace {

constexpr Threshold kLabelPageBytes(kMiB);

}  // namespace

Task<Result<EmptyReply>> DiskService::handle_request(PutLabelRequest request) {
  FIRN_CO_RETURN_IF_ERROR(control_queue_.check_capacity(0));
  const RequestQueue::Reservation reservation(control_queue_, 0);
  const Result<ColumnPointer> column = disk_->find_column(request.column_id);
  FIRN_CO_RETURN_IF_ERROR(column);
  // After a rollback of the metadata store, the stored label is the only copy of the settings.
  if (const std::optional<VolumeLabel>& stored = (*column)->label) {
    const SettingsStamp stored_stamp = decode_settings_stamp(stored->record);
    const Result<VolumeRecord> record = decode_record<VolumeRecord>(request.label.record);
    if (record && record->get_settings_stamp().lacks_change_of(stored_stamp)) {
      co_return make_error(ErrorCode::Fenced,
                           "the label with settings_version={} lacks a change in the disk's, which "
                           "has settings_version={}",
                           record->settings_version, stored_stamp.settings_version);
    }
    // The disk would keep its label, and the sender would take the later settings for stored.
    if (record && stored_stamp.lacks_change_of(record->get_settings_stamp()) &&
        !request.label.is_newer_than(*stored)) {
      co_return make_error(ErrorCode::Fenced,
                           "the label with generation={} revision={} has later settings than the "
                           "disk's, which has generation={} revision={}",
                           request.label.generation, request.label.revision, stored->generation,
                           stored->revision);
    }
  }
  FIRN_CO_RETURN_IF_ERROR(disk_->put_label(**column, request.label));
  FIRN_CO_RETURN_IF_ERROR(co_await commit_column(**column));
  co_return EmptyReply();
}

Task<Result<ListLabelsRequest::Reply>> DiskService::handle_request(ListLabelsRequest request) {
  ListLabelsRequest::Reply reply;
  size_t page_bytes = 0;
  const ColumnMap& columns = disk_->get_columns();
  for (auto entry = columns.lower_bound(request.first_column_id); entry != columns.end(); ++entry) {
    if (page_bytes >= kLabelPageBytes.get()) {
      reply.next_column_id = entry->first;
      break;
    }
    if (const std::optional<VolumeLabel>& label = entry->second->label) {
      reply.labels.push_back({entry->first, *label});
      page_bytes += get_encoded_size(reply.labels.back());
    }
  }
  co_return reply;
}

}  // namespace firn::storage
