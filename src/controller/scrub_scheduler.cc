#include "controller/scrub_scheduler.h"

#include <absl/strings/numbers.h>

#include "base/threshold.h"

namespace firn {
namespace {

constexpr uint32_t kSlotCount = 1024;
constexpr Threshold kConcurrentColumnCountMax(64);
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
  while (true) {
    const TimePoint start_time = runtime.get_time();
    const size_t column_count = co_await scrub_slot(slot_index);
    slot_index = (slot_index + 1) % kSlotCount;
    if (column_count > 0 || start_time - save_time >= options.retry_delay_max) {
      const Result<void> saved = co_await save_cursor(slot_index);
      save_time = saved ? start_time : save_time;
    }
    co_await runtime.sleep_until(start_time + options.scrub_interval / kSlotCount);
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

Task<size_t> ScrubScheduler::scrub_slot(uint32_t slot_index) {
  std::vector<std::pair<std::string, ColumnId>> columns;
  for (const auto& [name, volume] : context_.volumes.get_records()) {
    for (uint32_t index = 0; index < volume.columns.size(); ++index) {
      if (volume.lifecycle == VolumeLifecycle::Ready &&
          hash_pair(volume.id, index) % kSlotCount == slot_index) {
        columns.emplace_back(name, ColumnId{volume.id, index});
      }
    }
  }
  const std::function<Task<Result<void>>(size_t)> scrub = [&](size_t index) {
    return scrub_column(columns[index].first, columns[index].second);
  };
  co_await run_in_parallel(columns.size(), kConcurrentColumnCountMax.get(), scrub);
  co_return columns.size();
}

// Scrubs one member at a time, so that reads always have two undisturbed replicas.
Task<Result<void>> ScrubScheduler::scrub_column(std::string volume_name, ColumnId column_id) {
  const VolumeRecord* volume = context_.find_column_volume(volume_name, column_id);
  if (volume == nullptr) {
    co_return {};
  }
  const ColumnMembership membership = volume->columns[column_id.index];
  for (const ColumnMember& member : membership.members) {
    co_await scrub_member(volume_name, column_id, member.disk_id);
  }
  co_return {};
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
  co_return co_await context_.call_replica(request, context_.options.transfer_timeout);
}

}  // namespace firn
