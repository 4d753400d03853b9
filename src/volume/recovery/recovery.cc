#include "volume/recovery/recovery.h"

#include <ranges>

#include "metadata/lost_column.h"
#include "volume/checkpoint/checkpoint_loader.h"
#include "volume/recovery/recovery_deadline.h"
#include "volume/recovery/timeout_diagnosis.h"

namespace firn {

Task<Result<RecoveredState>> recover_store(VolumeStore& store, RecoveryMode mode) {
  const Result<SurveyedRoot> root = co_await fence_columns(store, mode);
  FIRN_CO_RETURN_IF_ERROR(root);
  RecoveredState state{root->attachment_id, root->fence};

  std::optional<Result<std::vector<ColumnTail>>> tails;
  Condition listed;
  TaskScope listing;
  listing.spawn(store_result(list_tails(store, mode, *root), tails, listed));
  const Result<void> loaded = co_await load_checkpoint(store, *root);
  FIRN_CO_RETURN_IF_ERROR(loaded);
  co_await listing.join();
  FIRN_CO_RETURN_IF_ERROR(*tails);

  Result<ReplayOutcome> replay = co_await replay_log(store, *root, std::move(**tails));
  FIRN_CO_RETURN_IF_ERROR(replay);
  state.replay = std::move(*replay);
  state.root = *root;

  if (mode == RecoveryMode::Exact &&
      store.map.get_memory_usage().full_bytes <= store.environment.options.eager_map_bytes_max) {
    WorkQueue work(*store.environment.work_group, WorkClass::Background);
    const Result<void> settled =
        co_await store.pager.load_pages(store.map.get_unsettled_pages(), work);
    // A slow disk only defers the load.
    if (!has_error_code(settled, ErrorCode::Timeout)) {
      FIRN_CO_RETURN_IF_ERROR(settled);
    }
  }
  co_return state;
}

Task<Result<void>> rewrite_unreplicated_tail(VolumeStore& store, const ReplayOutcome& replay) {
  if (replay.unreplicated_offsets.empty()) {
    co_return Result<void>{};
  }
  const Result<void> rewritten = co_await relocate_fragments(
      store, replay.unreplicated_offsets, replay.unreplicated_pages, store.recovery_progress);
  if (!rewritten) {
    // Such an entry was never durable, so the next attempt may cut before it.
    co_return make_error(ErrorCode::Unavailable, "cannot rewrite the log tail of volume {}: {}",
                         store.name, rewritten.error().message);
  }
  co_return Result<void>{};
}

Task<Result<void>> run_recovery_step(VolumeStore& store, Task<Result<void>> task) {
  Runtime& runtime = store.environment.runtime;
  const Duration timeout = store.environment.options.recovery_timeout;
  RecoveryDeadline deadline(store, timeout);
  Condition& changed = store.columns.get_lease_condition();
  std::optional<Result<void>> result;
  TaskScope scope;
  scope.spawn(store_result(std::move(task), result, changed));
  while (!result && store.columns.check_health() && !deadline.has_expired()) {
    co_await runtime.wait_until(changed, deadline.get_time());
  }
  scope.cancel();
  if (!store.columns.check_health() && store.columns.needs_record_check()) {
    // Tells a newer writer from a metadata store that was rolled back.
    const Result<void> refreshed = co_await store.columns.refresh_memberships();
    FIRN_CO_RETURN_IF_ERROR(refreshed);
  }
  FIRN_CO_RETURN_IF_ERROR(store.columns.check_health());
  if (!result) {
    const std::set<DiskId> lost_ids = list_lost_disk_ids(
        std::views::values(store.environment.disks.get_disk_records().get_records()));
    for (uint32_t index = 0; index < store.columns.size(); ++index) {
      // With ErrorCode::DataLoss, a resume would give up its write buffer.
      if (is_column_lost(store.columns.get_membership(index), lost_ids)) {
        co_return make_error(ErrorCode::Unavailable, "{}", describe_lost_column(store.name, index));
      }
    }
    const std::string awaited_disks = co_await describe_awaited_disks(store);
    co_return make_error(ErrorCode::Unavailable, "volume {} was not recovered within {:g} s; {}",
                         store.name, to_seconds(timeout), awaited_disks);
  }
  if (has_error_code(*result, ErrorCode::DataLoss)) {
    co_return make_error(ErrorCode::DataLoss,
                         "saved data of volume {} is missing: {}. Restore the absent or lost disks "
                         "that `firn status` lists, or run `firn volume salvage`",
                         store.name, result->error().message);
  }
  co_return *result;
}

}  // namespace firn
