#include "controller/snapshot_metadata.h"

#include <algorithm>

#include "base/random.h"
#include "controller/volume_evidence.h"
#include "metadata/mirror_records.h"
#include "metadata/outdated_record.h"
#include "metadata/rebuild_state.h"
#include "metadata/unverified_import.h"
#include "metadata/volume_identity.h"

namespace firn {

Result<void> check_identity(const VolumeRecord& record, VolumeId volume_id) {
  FIRN_RETURN_IF_ERROR(check_volume_id(record, volume_id));
  if (record.lifecycle != VolumeLifecycle::Ready) {
    return make_error(ErrorCode::Unavailable, "volume '{}' is being {}", record.name,
                      record.lifecycle == VolumeLifecycle::Creating ? "created" : "deleted");
  }
  return check_record_current(record);
}

AttachmentId get_rollback_id(const SnapshotChange& rollback) {
  const uint64_t seed = SeededRandom(rollback.last_attachment_id).generate() ^ rollback.snapshot_id;
  return std::max<AttachmentId>(SeededRandom(seed).generate(), 1);
}

Result<void> check_change(const VolumeRecord& record, const SnapshotChange& change) {
  FIRN_RETURN_IF_ERROR(check_volume_project(record, change.required_project));
  const bool is_creation = change.action == SnapshotAction::Create;
  // A mirror takes the last snapshots of a demoted volume. It rolls a standby back, and deletes its
  // incomplete snapshots.
  const bool is_by_mirror =
      has_mirror_mark(record, is_creation ? MirrorMark::Demoted : MirrorMark::Standby) &&
      change.request_id != 0 && change.request_id == record.import->transfer_id;
  if ((is_creation || change.action == SnapshotAction::Rollback) && !is_by_mirror) {
    FIRN_RETURN_IF_ERROR(check_not_standby(record));
  }
  if (change.action == SnapshotAction::Rollback && !is_by_mirror &&
      is_mirror_snapshot_name(change.snapshot_name)) {
    return make_error(ErrorCode::Conflict, "volume '{}' is no longer a standby", record.name);
  }
  if (change.action == SnapshotAction::Delete && change.request_id != 0 && !is_by_mirror &&
      is_mirror_snapshot_name(change.snapshot_name)) {
    return make_error(ErrorCode::Conflict, "volume '{}' is no longer a standby with transfer_id={}",
                      record.name, format_id(change.request_id));
  }
  if (change.action == SnapshotAction::Rollback && record.attachment) {
    return make_error(ErrorCode::Conflict,
                      "volume '{0}' is attached to agent '{1}'; run `firn volume detach {0}` first",
                      record.name, record.attachment->agent_name);
  }
  if (change.action == SnapshotAction::Rollback &&
      change.last_attachment_id != record.get_last_attachment_id() &&
      get_rollback_id(change) != record.get_last_attachment_id()) {
    return make_error(
        ErrorCode::Conflict,
        "volume '{}' was attached or rolled back after the rollback was requested; repeat the "
        "command, with the current last_attachment_id, to discard that content too",
        record.name);
  }
  if (is_creation && record.is_importing() && !is_by_mirror) {
    return make_error(ErrorCode::Conflict, "volume '{}' holds {}", record.name,
                      is_unverified(record) ? "an unverified import; run `firn volume verify` first"
                                            : "an incomplete import; repeat the import first");
  }
  const auto reader = std::ranges::find_if(record.snapshot_attachments, [&](const auto& attached) {
    return attached.snapshot_id == change.snapshot_id ||
           attached.base_snapshot_id == change.snapshot_id;
  });
  if (change.action == SnapshotAction::Delete && reader != record.snapshot_attachments.end()) {
    return make_error(ErrorCode::Conflict,
                      "snapshot '{0}@{1}' is in use on agent '{2}'; run `firn volume detach "
                      "{0}@{3}` first",
                      record.name, change.snapshot_name, reader->agent_name, reader->snapshot_name);
  }
  return {};
}

Task<Result<void>> check_records_complete(MetadataStore& metadata) {
  FIRN_CO_RETURN_IF_ERROR(co_await check_store_intact(metadata));
  const Result<bool> is_incomplete = co_await is_rebuild_incomplete(metadata);
  FIRN_CO_RETURN_IF_ERROR(is_incomplete);
  if (*is_incomplete) {
    co_return make_error(ErrorCode::Unavailable,
                         "a volume may lack its record until `firn metadata rebuild` is complete");
  }
  co_return Result<void>();
}

bool may_be_clone_of(const VolumeRecord& record, const VolumeRecord& parent) {
  if (is_unlabeled(record)) {
    return parent.has_had_clones && record.id != parent.id && !record.is_retired();
  }
  return record.origin && record.origin->volume_id == parent.id;
}

bool has_cached_clone(const ClusterContext& context, const VolumeRecord& parent) {
  return std::ranges::any_of(context.volumes.get_records(), [&](const auto& entry) {
    return may_be_clone_of(entry.second, parent);
  });
}

Task<Result<void>> request_reclaim(MetadataStore& metadata, std::string name, VolumeId volume_id) {
  const auto volume = co_await find_volume_by_id(metadata, name, volume_id);
  FIRN_CO_RETURN_IF_ERROR(volume);
  if (!*volume) {
    co_return make_error(ErrorCode::NotFound, "volume '{}' does not exist", name);
  }
  const auto add_request = [&](VolumeRecord& record) -> Result<void> {
    record.reclaim_request_count += record.id == volume_id ? 1 : 0;
    return {};
  };
  const auto updated = co_await update_volume(metadata, (*volume)->name, add_request);
  FIRN_CO_RETURN_IF_ERROR(updated);
  co_return Result<void>();
}

Task<Result<void>> set_deferred_flatten(MetadataStore& metadata, VolumeRecord volume,
                                        bool is_deferred) {
  const auto set_flag = [&](VolumeRecord& record) -> Result<void> {
    FIRN_RETURN_IF_ERROR(check_identity(record, volume.id));
    record.has_deferred_flatten = is_deferred;
    ++record.reclaim_request_count;
    return {};
  };
  const auto updated = co_await update_volume(metadata, volume.name, set_flag);
  FIRN_CO_RETURN_IF_ERROR(updated);
  co_return Result<void>();
}

Task<Result<void>> request_parent_reclaim(MetadataStore& metadata, VolumeRecord clone) {
  Result<void> result;
  if (clone.origin) {
    result = co_await request_reclaim(metadata, clone.origin->volume_name, clone.origin->volume_id);
  }
  co_return has_error_code(result, ErrorCode::NotFound) ? Result<void>() : result;
}

}  // namespace firn
