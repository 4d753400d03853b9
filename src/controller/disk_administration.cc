#include "controller/disk_administration.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <set>

#include "controller/copysets.h"
#include "metadata/record_store.h"
#include "runtime/concurrency.h"

namespace firn {
namespace {

constexpr size_t kUpdateConcurrency = 8;

bool has_any_member(const ColumnMembership& column, const std::set<DiskId>& disk_ids) {
  return std::ranges::any_of(column.members, [&](const ColumnMember& member) {
    return disk_ids.contains(member.disk_id);
  });
}

// Returns a member of `disk_ids` if the column has no other active member that is not lost.
std::optional<DiskId> find_last_active_member(const ColumnMembership& column,
                                              const std::set<DiskId>& disk_ids,
                                              const std::set<DiskId>& lost_ids) {
  std::optional<DiskId> last_id;
  for (const ColumnMember& member : column.members) {
    if (member.state == MemberState::Active && !lost_ids.contains(member.disk_id)) {
      if (!disk_ids.contains(member.disk_id)) {
        return std::nullopt;
      }
      last_id = member.disk_id;
    }
  }
  return last_id;
}

Task<Result<void>> check_other_copies(MetadataStore& metadata, std::set<DiskId> disk_ids) {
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
  std::map<DiskId, std::set<std::string>> volume_names;
  for (const VolumeRecord& volume : *volumes) {
    for (const ColumnMembership& column : volume.columns) {
      if (const auto disk_id = find_last_active_member(column, disk_ids, lost_ids)) {
        volume_names[*disk_id].insert(volume.name);
      }
    }
  }
  if (!volume_names.empty()) {
    const auto& [disk_id, names] = *volume_names.begin();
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
    const std::set<DiskId> disk_ids{disk_id};
    const Result<void> checked = co_await check_other_copies(metadata, disk_ids);
    FIRN_CO_RETURN_IF_ERROR(checked);
  }
  const std::function<void(DiskRecord&)> change = [](DiskRecord& disk) {
    disk.state = DiskState::Lost;
  };
  co_return co_await update_disk(metadata, disk_id, change);
}

Task<Result<void>> record_disks_lost(MetadataStore& metadata, std::set<DiskId> disk_ids) {
  if (!disk_ids.empty()) {
    FIRN_CO_RETURN_IF_ERROR(co_await check_other_copies(metadata, disk_ids));
  }
  const std::vector<DiskId> ids(disk_ids.begin(), disk_ids.end());
  const auto record_loss = [&](size_t index) -> Task<Result<void>> {
    FIRN_CO_RETURN_IF_ERROR(co_await declare_disk_lost(metadata, ids[index], true));
    co_return {};
  };
  co_return co_await run_in_parallel(ids.size(), kUpdateConcurrency, record_loss);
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
