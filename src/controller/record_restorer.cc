#include "controller/record_restorer.h"

#include "metadata/key_creation.h"
#include "metadata/rebuild_state.h"
#include "metadata/restore_detection.h"

namespace firn {

RecordRestorer::RecordRestorer(ClusterContext& context) : context_(context) {
  tasks_.spawn(run_restorations());
}

void RecordRestorer::report_deferred_volumes(ControllerProgress& progress) const {
  for (const DeferredVolume& volume : deferred_volumes_) {
    progress.blocked_operations.push_back(
        {.code = kVolumeDeferredCode,
         .message =
             fmt::format("`firn metadata rebuild` cannot restore a volume yet: {}", volume.reason),
         .volume_name = volume.name.empty() ? format_id(volume.id) : volume.name});
  }
}

Task<> RecordRestorer::run_restorations() {
  const RecordSelection<VolumeRecord> outdated(
      context_.volumes, [](const VolumeRecord& volume) { return volume.is_outdated; });
  bool has_read_mark = false;
  bool is_interrupted = false;  // An earlier leader has left its rebuild incomplete.
  while (true) {
    bool needs_rebuild = std::exchange(is_interrupted, false) || !outdated.get_records().empty();
    if (!needs_rebuild) {
      needs_rebuild = co_await detect_restoration();
    }
    if (needs_rebuild) {
      spdlog::warn("etcd was rolled back; rebuilding the metadata from the disks");
      co_await rebuild_until_complete();
    }
    co_await context_.runtime.sleep_for(context_.options.reconcile_interval);
    if (!has_read_mark) {
      const Result<bool> detected = co_await detect_interrupted_rebuild();
      has_read_mark = detected.has_value();
      is_interrupted = detected.value_or(false);
    }
  }
}

Task<bool> RecordRestorer::detect_restoration() {
  if (context_.runtime.get_time() >= next_initialization_time_) {
    const Result<void> initialized = co_await initialize_log_offset(context_.metadata);
    if (has_error_code(initialized, ErrorCode::UnsupportedVersion)) {
      next_initialization_time_ = TimePoint::max();
    } else if (has_error_code(initialized, ErrorCode::PermissionDenied)) {
      spdlog::warn("only the storage servers can detect a restored snapshot: {}",
                   initialized.error().message);
      next_initialization_time_ = context_.runtime.get_time() + context_.options.audit_interval;
    }
  }
  // Without the position, only the mark of a server can show a restoration.
  if (context_.runtime.get_time() < next_initialization_time_) {
    const Result<bool> is_marked = co_await is_store_marked_restored(context_.metadata);
    co_return is_marked.value_or(false);
  }
  const Result<bool> is_restored = co_await is_store_restored(context_.metadata);
  co_return is_restored.value_or(false);
}

Task<Result<bool>> RecordRestorer::detect_interrupted_rebuild() {
  const Result<KeyValue> mark = co_await context_.metadata.get(kControllerRebuildKey);
  FIRN_CO_RETURN_IF_ERROR(mark);
  if (!mark->value) {
    co_return false;
  }
  const Result<bool> is_incomplete = co_await is_rebuild_incomplete(context_.metadata);
  FIRN_CO_RETURN_IF_ERROR(is_incomplete);
  if (!*is_incomplete) {  // An operator has completed it.
    FIRN_CO_RETURN_IF_ERROR(co_await delete_mark(*mark));
  }
  co_return *is_incomplete;
}

Task<Result<Revision>> RecordRestorer::delete_mark(KeyValue mark) {
  const std::optional<std::string> no_value;
  co_return co_await context_.metadata.compare_and_swap(kControllerRebuildKey, mark.revision,
                                                        no_value);
}

Task<Result<RebuildReport>> RecordRestorer::attempt_rebuild() {
  MetadataStore& metadata = context_.metadata;
  FIRN_CO_RETURN_IF_ERROR(co_await create_key(metadata, kControllerRebuildKey, "1"));
  const RebuildOptions options{.request_timeout = context_.options.request_timeout};
  Result<RebuildReport> report =
      co_await rebuild_metadata(context_.runtime, metadata, context_.rpc, options);
  if (report && report->is_complete) {
    const Result<KeyValue> mark = co_await metadata.get(kControllerRebuildKey);
    FIRN_CO_RETURN_IF_ERROR(mark);
    FIRN_CO_RETURN_IF_ERROR(co_await delete_mark(*mark));
  }
  co_return report;
}

Task<> RecordRestorer::rebuild_until_complete() {
  for (Duration retry_delay{};;) {
    const Result<RebuildReport> report = co_await attempt_rebuild();
    deferred_volumes_ = report ? report->deferred_volumes : std::vector<DeferredVolume>();
    if (!report) {
      spdlog::warn("cannot rebuild the metadata: {}", report.error().message);
    } else if (report->is_complete) {
      spdlog::info("the metadata is rebuilt");
      co_return;
    } else {
      spdlog::warn(
          "the rebuild has restored {} volumes, defers {} and waits for {} disks; `firn metadata "
          "rebuild` names them",
          report->restored_volumes.size(), report->deferred_volumes.size(),
          report->required_disk_ids.size());
    }
    retry_delay = context_.options.increase_retry_delay(retry_delay);
    co_await context_.runtime.sleep_for(retry_delay);
  }
}

}  // namespace firn
