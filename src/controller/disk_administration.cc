#include "controller/disk_administration.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "controller/copysets.h"
#include "metadata/record_store.h"

namespace firn {
namespace {

bool has_any_member(const ColumnMembership& column, const std::set<DiskId>& disk_ids) {
  return std::ranges::any_of(column.members, [&](const ColumnMember& member) {
    return disk_ids.contains(member.disk_id);
  });
}

bool is_last_active_member(const ColumnMembership& column, DiskId disk_id,
                           const std::set<DiskId>& lost_ids) {
  const ColumnMember* member = column.find_member(disk_id);
  return member != nullptr && member->state == MemberState::Active &&
         std::ranges::none_of(column.members, [&](const ColumnMember& other) {
           return other.state == MemberState::Active && other.disk_id != disk_id &&
                  !lost_ids.contains(other.disk_id);
         });
}

Task<Result<void>> check_other_copies(MetadataStore& metadata, DiskId disk_id) {
  const auto disks = co_await list_records<DiskRecord>(metadata);
  FIRN_CO_RETURN_IF_ERROR(disks);
  const auto volumes = co_await list_needed_volumes(metadata);
  FIRN_CO_RETURN_IF_ERROR(volumes);
  std::set<DiskId> lost_ids;
  for (const DiskRecord& disk : *disks) {
    if (disk.state == DiskState::Lost) {
      lost_ids.insert(disk.id);
    }
  }
  std::vector<std::string> names;
  for (const VolumeRecord& volume : *volumes) {
    if (std::ranges::any_of(volume.columns, [&](const ColumnMembership& column) {
          return is_last_active_member(column, disk_id, lost_ids);
        })) {
      names.push_back(volume.name);
    }
  }
  if (!names.empty() && !lost_ids.contains(disk_id)) {
    co_return make_error(ErrorCode::Conflict,
                         "disk {} holds the last complete copy of data of these volumes: {}; bring "
                         "the disk back, or salvage and delete the volumes first",
                         format_id(disk_id), fmt::join(names, ", "));
  }
  co_return {};
}

Task<Result<DiskRecord>> update_disk(MetadataStore& metadata, DiskId disk_id,
                                     std::function<void(DiskRecord&)> change) {
  const RecordMutation<DiskRecord> mutate = [&](std::optional<DiskRecord>& record) -> Result<void> {
    if (!record) {
      return make_error(ErrorCode::NotFound,
                        "disk {} does not exist; `firn disk list` shows the disk ids",
                        format_id(disk_id));
    }
    change(*record);
    return {};
  };
  auto record = co_await update_record<DiskRecord>(metadata, format_id(disk_id), mutate);
  FIRN_CO_RETURN_IF_ERROR(record);
  co_return std::move(**record);
}

}  // namespace

Task<Result<std::vector<VolumeRecord>>> list_needed_volumes(MetadataStore& metadata) {
  auto volumes = co_await list_records<VolumeRecord>(metadata);
  FIRN_CO_RETURN_IF_ERROR(volumes);
  std::set<VolumeId> parent_ids;
  for (const VolumeRecord& volume : *volumes) {
    parent_ids.insert(volume.origin.value_or(CloneOrigin()).volume_id);
  }
  std::erase_if(*volumes, [&](const VolumeRecord& volume) {
    return volume.lifecycle != VolumeLifecycle::Ready ||
           (volume.is_retired() && !parent_ids.contains(volume.id));
  });
  co_return volumes;
}

Task<Result<DiskRecord>> declare_disk_lost(MetadataStore& metadata, DiskId disk_id,
                                           bool allow_data_loss) {
  if (!allow_data_loss) {
    const Result<void> checked = co_await check_other_copies(metadata, disk_id);
    FIRN_CO_RETURN_IF_ERROR(checked);
  }
  const std::function<void(DiskRecord&)> change = [](DiskRecord& disk) {
    disk.state = DiskState::Lost;
  };
  co_return co_await update_disk(metadata, disk_id, change);
}

Task<Result<DiskRecord>> set_disk_draining(MetadataStore& metadata, DiskId disk_id, bool draining) {
  return update_disk(metadata, disk_id, [draining](DiskRecord& disk) {
    disk.draining = draining;
    disk.drain_reason.clear();
  });
}

Task<Result<DiskRecord>> set_disk_exempt(MetadataStore& metadata, DiskId disk_id, bool is_exempt) {
  return update_disk(metadata, disk_id, [is_exempt](DiskRecord& disk) {
    disk.is_exempt = is_exempt;
    if (is_exempt && !disk.drain_reason.empty()) {
      disk.draining = false;
      disk.drain_reason.clear();
    }
  });
}

Task<Result<DiskRecord>> drain_unreliable_disk(MetadataStore& metadata, DiskId disk_id,
                                               std::string reason) {
  return update_disk(metadata, disk_id, [reason = std::move(reason)](DiskRecord& disk) {
    if (!disk.is_exempt && !disk.draining) {
      disk.draining = true;
      disk.drain_reason = reason;
    }
  });
}

Task<Result<DiskRecord>> set_disk_maintenance(MetadataStore& metadata, DiskId disk_id,
                                              bool in_maintenance) {
  return update_disk(metadata, disk_id,
                     [in_maintenance](DiskRecord& disk) { disk.in_maintenance = in_maintenance; });
}

std::set<ColumnId> list_member_columns(const VolumeRecord& volume,
                                       const std::set<DiskId>& disk_ids) {
  std::set<ColumnId> column_ids;
  for (uint32_t index = 0; index < volume.columns.size(); ++index) {
    if (has_any_member(volume.columns[index], disk_ids)) {
      column_ids.insert({volume.id, index});
    }
  }
  return column_ids;
}

bool is_complete_without(const ColumnMembership& column, const std::set<DiskId>& disk_ids) {
  return column.count_members(MemberState::Active) >= kReplicaCount &&
         !has_any_member(column, disk_ids);
}

}  // namespace firn
