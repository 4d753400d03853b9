#include "controller/deletion_check.h"

#include "controller/unrecorded_clones.h"
#include "controller/volume_evidence.h"
#include "metadata/outdated_record.h"
#include "metadata/rebuild_state.h"

namespace firn {
namespace {

Task<Result<ListReplicaRequest::Reply>> query_monitored_disk(ClusterContext& context,
                                                             const DiskMonitor& monitor,
                                                             ListReplicaRequest request) {
  const DiskId disk_id = request.target.disk_id;
  if (const DiskCondition condition = monitor.get_condition(disk_id);
      condition > DiskCondition::Unknown) {
    co_return make_error(
        condition == DiskCondition::DeclaredLost ? ErrorCode::DataLoss : ErrorCode::Unavailable,
        "disk {} is down", format_id(disk_id));
  }
  co_return co_await context.call_disk(disk_id, request, context.options.missing_timeout / 2);
}

}  // namespace

Task<Result<ReplicaSurvey>> survey_monitored_replicas(ClusterContext& context,
                                                      const DiskMonitor& monitor,
                                                      VolumeRecord volume) {
  const ReplicaQuery query = [&](ListReplicaRequest request) {
    return query_monitored_disk(context, monitor, std::move(request));
  };
  co_return co_await survey_replicas(context.metadata, volume, volume.columns.size(), query);
}

Task<Result<DeletionCheck>> verify_record_before_deletion(ClusterContext& context,
                                                          const DiskMonitor& monitor,
                                                          VolumeRecord volume) {
  // A write with an unknown outcome can create a record again after its deletion.
  const Result<KeyValue> tombstone = co_await context.metadata.get(get_tombstone_key(volume.id));
  FIRN_CO_RETURN_IF_ERROR(tombstone);
  if (tombstone->value) {
    co_return DeletionCheck::Passed;
  }
  const Result<ReplicaSurvey> survey = co_await survey_monitored_replicas(context, monitor, volume);
  FIRN_CO_RETURN_IF_ERROR(survey);
  if (survey->awaits_disks) {
    co_return DeletionCheck::AwaitsDisks;
  }
  if (!survey->root || !survey->root->settings.has_clones) {
    co_return survey->has_lost_column ? DeletionCheck::Unreadable : DeletionCheck::Passed;
  }
  // The deletion of such a volume waits for the rebuild, which reads its catalog.
  const Result<bool> is_rebuilding = co_await is_rebuild_incomplete(context.metadata);
  FIRN_CO_RETURN_IF_ERROR(is_rebuilding);
  if (*is_rebuilding && volume.has_had_clones) {
    co_return DeletionCheck::Passed;
  }
  if (survey->has_lost_column) {
    co_return DeletionCheck::Unreadable;
  }
  const Result<bool> is_outdated = co_await has_unrecorded_clone(
      context.runtime, context.metadata, context.rpc, volume, context.options.request_timeout);
  if (has_error_code(is_outdated, ErrorCode::DataLoss) ||
      has_error_code(is_outdated, ErrorCode::Corrupt)) {
    co_return DeletionCheck::Unreadable;
  }
  if (!is_outdated) {
    co_return make_error(ErrorCode::Unavailable, "cannot list the clones of volume '{}': {}",
                         volume.name, is_outdated.error().message);
  }
  if (*is_outdated) {
    // A rebuild that has restored the record meanwhile has also read the catalog.
    const auto is_behind = [&](const VolumeRecord& record) {
      return record.generation < volume.generation + kRebuildMargin;
    };
    FIRN_CO_RETURN_IF_ERROR(co_await mark_outdated_if(context.metadata, volume, is_behind));
  }
  co_return DeletionCheck::Passed;
}

}  // namespace firn
