#include "controller/record_restorer.h"

#include "controller/metadata_rebuild.h"
#include "metadata/restore_detection.h"

namespace firn {

RecordRestorer::RecordRestorer(ClusterContext& context) : context_(context) {
  tasks_.spawn(run_restorations());
}

Task<> RecordRestorer::run_restorations() {
  const RecordSelection<VolumeRecord> outdated(
      context_.volumes, [](const VolumeRecord& volume) { return volume.is_outdated; });
  while (true) {
    bool needs_rebuild = !outdated.get_records().empty();
    if (!needs_rebuild && has_raft_position_) {
      needs_rebuild = co_await detect_restoration();
    }
    if (needs_rebuild) {
      spdlog::warn("etcd was rolled back; rebuilding the metadata from the disks");
      co_await rebuild_until_complete();
    }
    co_await context_.runtime.sleep_for(context_.options.reconcile_interval);
  }
}

Task<bool> RecordRestorer::detect_restoration() {
  const Result<void> initialized = co_await initialize_log_offset(context_.metadata);
  if (has_error_code(initialized, ErrorCode::UnsupportedVersion)) {
    spdlog::info("a restored snapshot of etcd cannot be detected: {}", initialized.error().message);
    has_raft_position_ = false;
    co_return false;
  }
  const Result<bool> is_restored = co_await is_store_restored(context_.metadata);
  co_return is_restored.value_or(false);
}

Task<> RecordRestorer::rebuild_until_complete() {
  const RebuildOptions options{.request_timeout = context_.options.request_timeout};
  for (Duration retry_delay{};;) {
    const Result<RebuildReport> report =
        co_await rebuild_metadata(context_.runtime, context_.metadata, context_.rpc, options);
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
