#include "controller/scrub_scheduler.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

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
// One line per disk: its id, the index of its first slot with a deferred replica, and the number of
// slots up to the last.
constexpr const char* kDeferredSlotsKey = "scrub/deferred_slots";

uint32_t get_slot_index(ColumnId column_id) {
  return hash_pair(column_id.volume_id, column_id.index) % kSlotCount;
}

Task<Result<void>> replace_value(MetadataStore& metadata, std::string key,
                                 std::optional<std::string> value) {
  const Result<KeyValue> entry = co_await metadata.get(key);
  FIRN_CO_RETURN_IF_ERROR(entry);
  FIRN_CO_RETURN_IF_ERROR(co_await metadata.compare_and_swap(key, entry->revision, value));
  co_return {};
}

}  // namespace

ScrubScheduler::ScrubScheduler(ClusterContext& context, const DiskMonitor& monitor)
    : context_(context), monitor_(monitor) {
  tasks_.spawn(run_slots());
  tasks_.spawn(run_deferred_scrubs());
}

Task<> ScrubScheduler::run_deferred_scrubs() {
  while (true) {
    co_await context_.runtime.sleep_for(kDeferredScrubInterval);
    retried_replicas_ = std::exchange(deferred_replicas_, {});
    for (; !retried_replicas_.empty(); retried_replicas_.erase(retried_replicas_.begin())) {
      const auto& [volume_name, column_id, disk_id] = *retried_replicas_.begin();
      co_await scrub_member(volume_name, column_id, disk_id);
    }
  }
}

Task<> ScrubScheduler::run_slots() {
  Runtime& runtime = context_.runtime;
  const ControllerOptions& options = context_.options;
  co_await runtime.sleep_for(options.missing_timeout);  // Until all disks have been probed.
  const std::optional<std::string> cursor = co_await wait_for_value(kCursorKey);
  uint32_t slot_index = 0;
  if (!absl::SimpleAtoi(cursor.value_or(""), &slot_index) || slot_index >= kSlotCount) {
    slot_index = 0;
  }
  saved_deferred_slots_ = co_await wait_for_value(kDeferredSlotsKey);
  restore_deferred_replicas(saved_deferred_slots_.value_or(""));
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
      const Result<void> saved =
          co_await save_cursor(unfinished_number % kSlotCount, format_deferred_slots(slot_number));
      save_time = saved ? now : save_time;
    }
    due_time =
        std::max(due_time, now - options.scrub_interval) + (options.scrub_interval / kSlotCount);
    co_await runtime.sleep_until(due_time);
  }
}

Task<std::optional<std::string>> ScrubScheduler::wait_for_value(std::string key) {
  while (true) {
    Result<KeyValue> entry = co_await context_.metadata.get(key);
    if (entry) {
      co_return std::move(entry->value);
    }
    co_await context_.runtime.sleep_for(context_.options.retry_delay_min);
  }
}

// The cursor passes a deferred replica only after the store has it.
Task<Result<void>> ScrubScheduler::save_cursor(uint32_t slot_index,
                                               std::optional<std::string> deferred_slots) {
  if (deferred_slots != saved_deferred_slots_) {
    saved_deferred_slots_ = "";  // Equals no formatted value, because the outcome may be unknown.
    FIRN_CO_RETURN_IF_ERROR(
        co_await replace_value(context_.metadata, kDeferredSlotsKey, deferred_slots));
    saved_deferred_slots_ = std::move(deferred_slots);
  }
  co_return co_await replace_value(context_.metadata, kCursorKey, std::to_string(slot_index));
}

std::optional<std::string> ScrubScheduler::format_deferred_slots(uint64_t slot_number) const {
  std::map<DiskId, std::set<uint32_t>> distances;  // From each slot to `slot_number`.
  for (const ReplicaSet* replicas : {&deferred_replicas_, &retried_replicas_}) {
    for (const auto& [volume_name, column_id, disk_id] : *replicas) {
      distances[disk_id].insert((slot_number + kSlotCount - get_slot_index(column_id)) %
                                kSlotCount);
    }
  }
  std::string text;
  for (const auto& [disk_id, values] : distances) {
    text += fmt::format("{} {} {}\n", format_id(disk_id),
                        (slot_number + kSlotCount - *values.rbegin()) % kSlotCount,
                        *values.rbegin() - *values.begin() + 1);
  }
  return text.empty() ? std::nullopt : std::optional(text);
}

void ScrubScheduler::restore_deferred_replicas(const std::string& deferred_slots) {
  struct SlotRange {
    uint32_t first_index = 0;
    uint32_t count = 0;
  };
  std::map<DiskId, SlotRange> ranges;
  for (const absl::string_view line : absl::StrSplit(deferred_slots, '\n')) {
    const std::vector<std::string> fields = absl::StrSplit(line, ' ');
    if (SlotRange range; fields.size() == 3 && absl::SimpleAtoi(fields[1], &range.first_index) &&
                         absl::SimpleAtoi(fields[2], &range.count)) {
      ranges[parse_id(fields[0]).value_or(0)] = range;
    }
  }
  for (const auto& [name, volume] : context_.volumes.get_records()) {
    for (uint32_t index = 0; index < volume.columns.size(); ++index) {
      const ColumnId column_id{volume.id, index};
      for (const ColumnMember& member : volume.columns[index].members) {
        if (const auto range = ranges.find(member.disk_id);
            range != ranges.end() &&
            (get_slot_index(column_id) + kSlotCount - range->second.first_index) % kSlotCount <
                range->second.count) {
          deferred_replicas_.emplace(name, column_id, member.disk_id);
        }
      }
    }
  }
}

Task<> ScrubScheduler::start_slot(uint64_t slot_number) {
  std::vector<std::pair<std::string, ColumnId>> columns;
  for (const auto& [name, volume] : context_.volumes.get_records()) {
    for (uint32_t index = 0; index < volume.columns.size(); ++index) {
      if (volume.lifecycle == VolumeLifecycle::Ready &&
          get_slot_index({volume.id, index}) == slot_number % kSlotCount) {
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
