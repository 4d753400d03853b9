#include "controller/partial_copy.h"

#include <algorithm>

#include "metadata/outdated_record.h"

namespace firn {
namespace {

// A joining member needs this many versions to become active and then joining or absent.
constexpr uint32_t kPromotionCycleVersionCount = 2;

// Removes `disk_id` from the column if that still has `version`, and then deletes its replica.
// Returns whether it has removed the member.
Task<Result<bool>> drop_member(ClusterContext& context, std::string name, ColumnId column_id,
                               DiskId disk_id, uint32_t version) {
  bool is_removed = false;
  const std::function<Result<void>(VolumeRecord&)> mutate = [&](VolumeRecord& volume) {
    is_removed = volume.id == column_id.volume_id && !volume.is_outdated &&
                 volume.lifecycle == VolumeLifecycle::Ready &&
                 column_id.index < volume.columns.size() &&
                 volume.columns[column_id.index].version == version;
    if (is_removed) {
      ColumnMembership& membership = volume.columns[column_id.index];
      std::erase_if(membership.members,
                    [&](const ColumnMember& member) { return member.disk_id == disk_id; });
      ++membership.version;
    }
    return Result<void>();
  };
  const Result<VolumeRecord> volume = co_await update_volume(context.metadata, name, mutate);
  FIRN_CO_RETURN_IF_ERROR(volume);
  if (is_removed) {
    spdlog::info("volume {} column {}: dropping the partial copy on disk {}", name, column_id.index,
                 context.describe_disk(disk_id));
    // The disk rejects the request if it has joined the column again in a later version.
    const DropColumnRequest request{make_replica_target(*volume, column_id.index, disk_id)};
    const Result<void> dropped =
        co_await context.call_replica(request, context.options.request_timeout);
    FIRN_CO_RETURN_IF_ERROR(dropped);
  }
  co_return is_removed;
}

}  // namespace

Task<> watch_replacement(ClusterContext& context, std::string name, ColumnId column_id,
                         DiskId disk_id, uint32_t version,
                         std::function<bool(const ColumnMembership&)> is_abandoned) {
  while (true) {
    co_await context.runtime.sleep_for(context.options.reconcile_interval);
    const VolumeRecord* volume = context.find_volume(name, column_id.volume_id);
    if (volume == nullptr || column_id.index >= volume->columns.size()) {
      co_return;
    }
    const ColumnMembership& membership = volume->columns[column_id.index];
    const ColumnMember* member = membership.find_member(disk_id);
    if (member == nullptr || member->state == MemberState::Active || membership.version < version ||
        membership.version >= version + kPromotionCycleVersionCount) {
      co_return;
    }
    version = membership.version;
    if (member->state == MemberState::Absent && is_abandoned(membership)) {
      const Result<bool> dropped = co_await drop_member(context, name, column_id, disk_id, version);
      if (!dropped) {
        spdlog::warn("volume {} column {}: cannot drop the partial copy on disk {}: {}", name,
                     column_id.index, context.describe_disk(disk_id), dropped.error().message);
      } else if (*dropped) {
        co_return;
      }
    }
  }
}

}  // namespace firn
