// The writer's part of a DrainWriterRequest.
#pragma once

#include <functional>

#include "client/disk_client.h"
#include "rpc/drain_messages.h"

namespace firn {

class DrainResponder {
 public:
  DrainResponder(Clock& clock, DiskClient& disks, AttachmentId attachment_id)
      : clock_(clock), disks_(disks), attachment_id_(attachment_id) {}

  // Ignores a notice for another attachment.
  void record_notice(DiskId disk_id, ColumnId column_id, const DrainNotice& notice);
  // Whether operations must be acknowledged only when they are stored.
  bool is_draining(TimePoint now) const { return now < notice_time_ + kDrainDuration; }
  // Answers the notices until it is cancelled. `get_report` omits the id.
  Task<> send_reports(std::function<DrainReport()> get_report);

 private:
  // A report counts until its notice expires, and the fence follows within the remainder.
  static constexpr Duration kDrainDuration = 3 * DrainNotice::kLifetime;

  Clock& clock_;
  DiskClient& disks_;
  AttachmentId attachment_id_;
  std::optional<DrainWriterRequest> next_request_;  // For the latest notice, until it is sent.
  TimePoint notice_time_ = TimePoint::min();
  Condition notice_arrived_;
};

}  // namespace firn
