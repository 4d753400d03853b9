#include "volume/columns/drain_responder.h"

#include <spdlog/spdlog.h>

#include "runtime/concurrency.h"

namespace firn {
namespace {

constexpr Duration kReportInterval = 100ms;
constexpr Duration kReportTimeout = 1s;

}  // namespace

void DrainResponder::record_notice(DiskId disk_id, ColumnId column_id, const DrainNotice& notice) {
  if (notice.attachment_id != attachment_id_) {
    return;
  }
  const TimePoint now = clock_.get_time();
  if (!is_draining(now)) {
    spdlog::warn("attachment {}: a forced attach has begun; acknowledging only saved writes",
                 format_id(attachment_id_));
  }
  notice_time_ = now;
  next_request_ = {disk_id, column_id, attachment_id_, DrainReport{.notice_id = notice.id}};
  notice_arrived_.notify_all();
}

// Every append and heartbeat brings the notice again, so a lost report is repeated.
Task<> DrainResponder::send_reports(std::function<DrainReport()> get_report) {
  while (true) {
    while (!next_request_) {
      co_await notice_arrived_.wait();
    }
    DrainWriterRequest request = *std::exchange(next_request_, std::nullopt);
    const uint64_t notice_id = request.report->notice_id;
    request.report = get_report();
    request.report->notice_id = notice_id;
    co_await run_with_timeout(clock_, kReportTimeout, disks_.call(request));
    co_await clock_.sleep_for(kReportInterval);
  }
}

}  // namespace firn
