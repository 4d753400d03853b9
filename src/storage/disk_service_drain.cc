// Passes the notice of a forced attach to a column's writer, and the writer's reports back.
#include "storage/disk_service.h"

namespace firn::storage {

Task<Result<DrainWriterRequest::Reply>> DiskService::handle_request(DrainWriterRequest request) {
  FIRN_CO_RETURN_IF_ERROR(disk_->get_health());
  const Result<ColumnPointer> found = disk_->find_column(request.column_id);
  FIRN_CO_RETURN_IF_ERROR(found);
  Column& column = **found;
  const TimePoint now = runtime_.get_time();
  if (request.report) {
    if (request.report->notice_id == column.drain_notice.id) {
      column.drain_report = request.report;
    }
  } else if (column.drain_notice.attachment_id != request.attachment_id ||
             now >= column.drain_notice_expiry_time) {
    // Unique also across restarts of the disk.
    column.drain_notice = {request.attachment_id,
                           std::max(column.drain_notice.id, disk_->get_incarnation() / 2) + 1};
    column.drain_notice_expiry_time = now + DrainNotice::kLifetime;
    column.drain_report.reset();
  }
  const Duration silence = time_counter_.get_elapsed_time(column.writer_request_time);
  co_return DrainWriterRequest::Reply{static_cast<uint32_t>(silence / 1ms), column.drain_report};
}

}  // namespace firn::storage
