#include "controller/scrub_scheduler.h"

#include <absl/strings/numbers.h>

#include "base/threshold.h"

namespace firn {
namespace {

constexpr uint32_t kSlotCount = 1024;
constexpr Threshold kConcurrentColumnCountMax(64);
constexpr size_t kDisksPerRunningColumn = 4;
// A disk continues a scrub after a timeout, so a repeated request would scrub the replica twice.
constexpr Duration kScrubTimeout = 365 * 24h;
constexpr int kAttemptCountMax = 3;
constexpr Duration kDeferredScrubInterval = 5s;
constexpr const char* kCursorKey = "scrub/next_slot";

}  // namespace

ScrubScheduler::ScrubScheduler(ClusterContext& context, const DiskMonitor& monitor)
    : context_(context), monitor_(monitor) {
  tasks_.spawn(run_slots());
  tasks_.spawn(run_deferred_scrubs());
}

Task<> ScrubScheduler::run_deferred_scrubs() {
  while (true) {
    co_await context_.runtime.sleep_for(kDeferredScrubInterval);
    const auto replicas = std::exchange(deferred_replicas_, {});
    for (const auto& [volume_name, column_id, disk_id] : replicas) {
      co_await scrub_member(volume_name, column_id, disk_id);
    }
  }
}

Task<> ScrubScheduler::run_slots() {
  Runtime& runtime = context_.runtime;
  const ControllerOptions& options = context_.options;
  co_await runtime.sleep_for(options.missing_timeout);  // Until all disks have been probed.
  Result<KeyValue> cursor = co_await context_.metadata.get(kCursorKey);
  while (!cursor) {
    co_await runtime.sleep_for(options.retry_delay_min);
    cursor = co_await context_.metadata.get(kCursorKey);
  }
  uint32_t slot_index = 0;
  if (!absl::SimpleAtoi(cursor->value.value_or(""), &slot_index) || slot_index >= kSlotCount) {
    slot_index = 0;
  }
  TimePoint save_time = runtime.get_time();
  TimePoint due_time = save_time;
  // A slot starts on time although earlier ones still run, and late ones catch up.
  for (uint64_t slot_number = slot_index;; ++slot_number) {
    co_await start_slot(slot_number);
    const TimePoint now = runtime.get_time();
    if (std::exchange(is_cursor_due_, false) || now - save_time >= options.retry_delay_max) {
      uint64_t unfinished_number = slot_number + 1;
      for (const auto& [column_id, number] : running_columns_) {
        unfinished_number = std::min(unfinished_number, number);
      }
      const Result<void> saved = co_await save_cursor(unfinished_number % kSlotCount);
      save_time = saved ? now : save_time;
    }
    due_time =
        std::max(due_time, now - options.scrub_interval) + (options.scrub_interval / kSlotCount);
    co_await runtime.sleep_until(due_time);
  }
}

Task<Result<void>> ScrubScheduler::save_cursor(uint32_t slot_index) {
  const Result<KeyValue> cursor = co_await context_.metadata.get(kCursorKey);
  FIRN_CO_RETURN_IF_ERROR(cursor);
  const std::optional<std::string> value = std::to_string(slot_index);
  const Result<Revision> revision =
      co_await context_.metadata.compare_and_swap(kCursorKey, cursor->revision, value);
  FIRN_CO_RETURN_IF_ERROR(revision);
  co_return {};
}

Task<> ScrubScheduler::start_slot(uint64_t slot_number) {
  std::vector<std::pair<std::string, ColumnId>> columns;
  for (const auto& [name, volume] : context_.volumes.get_records()) {
    for (uint32_t index = 0; index < volume.columns.size(); ++index) {
      if (volume.lifecycle == VolumeLifecycle::Ready &&
          hash_pair(volume.id, index) % kSlotCount == slot_number % kSlotCount) {
        columns.emplace_back(name, ColumnId{volume.id, index});
      }
    }
  }
  // Each disk limits its own rate, so a large cluster needs more columns at a time.
  const size_t running_count_max =
      std::max<size_t>(kConcurrentColumnCountMax.get(),
                       context_.disks.get_records().size() / kDisksPerRunningColumn);
  for (const auto& [name, column_id] : columns) {
    while (running_columns_.size() >= running_count_max) {
      co_await column_finished_.wait();
    }
    if (running_columns_.emplace(column_id, slot_number).second) {
      tasks_.spawn(scrub_column(name, column_id));
    }
  }
}

// Scrubs one member at a time, so that reads always have two undisturbed replicas.
Task<> ScrubScheduler::scrub_column(std::string volume_name, ColumnId column_id) {
  if (const VolumeRecord* volume = context_.find_column_volume(volume_name, column_id)) {
    const ColumnMembership membership = volume->columns[column_id.index];
    for (const ColumnMember& member : membership.members) {
      co_await scrub_member(volume_name, column_id, member.disk_id);
    }
  }
  running_columns_.erase(column_id);
  is_cursor_due_ = true;
  column_finished_.notify_all();
}

Task<> ScrubScheduler::scrub_member(std::string volume_name, ColumnId column_id, DiskId disk_id) {
  const Duration retry_delay =
      context_.options.retry_delay_min +
      std::min(context_.options.scrub_interval / kSlotCount, context_.options.retry_delay_max);
  Result<void> result = co_await scrub_replica(volume_name, column_id, disk_id);
  for (int attempt_count = 1; !result && attempt_count < kAttemptCountMax; ++attempt_count) {
    co_await context_.runtime.sleep_for(retry_delay);
    result = co_await scrub_replica(volume_name, column_id, disk_id);
  }
  if (!result) {
    spdlog::warn("scrub of volume {} column {} on disk {} failed: {}", volume_name, column_id.index,
                 context_.describe_disk(disk_id), result.error().message);
  }
}

// Skips a disk that is no active member, and defers one that is not healthy.
Task<Result<void>> ScrubScheduler::scrub_replica(std::string volume_name, ColumnId column_id,
                                                 DiskId disk_id) {
  const VolumeRecord* volume = context_.find_column_volume(volume_name, column_id);
  const ColumnMember* member =
      volume == nullptr ? nullptr : volume->columns[column_id.index].find_member(disk_id);
  if (member == nullptr || member->state != MemberState::Active) {
    co_return {};
  }
  if (monitor_.get_condition(disk_id) != DiskCondition::Healthy) {
    deferred_replicas_.emplace(volume_name, column_id, disk_id);
    co_return {};
  }
  const ScrubColumnRequest request{make_replica_target(*volume, column_id.index, disk_id)};
  std::optional<Result<void>> result;
  Condition finished;
  TaskScope call;
  call.spawn(store_result(context_.call_replica(request, kScrubTimeout), result, finished));
  while (!result) {
    co_await context_.runtime.wait_for(finished, context_.options.transfer_timeout);
    if (!result && monitor_.get_condition(disk_id) != DiskCondition::Healthy) {
      co_return make_error(ErrorCode::Unavailable, "the disk has stopped responding");
    }
  }
  co_return *result;
}

}  // namespace firn
