#include "controller/usage_recorder.h"

#include <map>

#include "controller/snapshot_metadata.h"

namespace firn {
namespace {

// The figures of a lost attachment are reported as unknown, except in the sum of a project.
bool needs_measurement(const VolumeRecord& record) {
  const bool has_unclean_end =
      !record.attachment && record.has_ended_uncleanly(record.get_last_attachment_id());
  return !record.is_attached() && record.lease_wait_pending &&
         (has_unclean_end || !record.project.empty()) &&
         record.lifecycle == VolumeLifecycle::Ready && !record.is_importing();
}

}  // namespace

UsageRecorder::UsageRecorder(ClusterContext& context) : context_(context) {
  tasks_.spawn(request_measurements());
}

Task<> UsageRecorder::request_measurements() {
  const RecordSelection<VolumeRecord> selection(context_.volumes, needs_measurement);
  // The last attachment, for each volume whose measurement this controller has requested.
  std::map<VolumeId, AttachmentId> requested_ids;
  while (true) {
    while (selection.get_records().empty()) {
      co_await context_.volumes.get_change_condition().wait();
    }
    std::vector<VolumeRecord> unmeasured;
    std::map<VolumeId, AttachmentId> previous_ids = std::exchange(requested_ids, {});
    for (const auto& [name, record] : selection.get_records()) {
      if (auto requested = previous_ids.extract(record->id);
          requested && requested.mapped() == record->get_last_attachment_id()) {
        requested_ids.insert(std::move(requested));
      } else {
        unmeasured.push_back(*record);
      }
    }
    for (const VolumeRecord& record : unmeasured) {
      const Result<void> requested =
          co_await request_reclaim(context_.metadata, record.name, record.id);
      if (requested) {
        requested_ids[record.id] = record.get_last_attachment_id();
      }
    }
    co_await context_.runtime.sleep_for(context_.options.reconcile_interval);
  }
}

}  // namespace firn
