#include "controller/rebuild_survey.h"

#include <algorithm>

#include "base/threshold.h"
#include "controller/placeholder_disk.h"
#include "controller/volume_events.h"
#include "metadata/rebuild_state.h"
#include "rpc/admin_messages.h"

namespace firn {
namespace {

constexpr Threshold kDiskConcurrency(256, 2);

// A disk that does not answer is left out.
Task<Result<void>> survey_disk(RebuildPass& pass, const DiskRecord& disk) {
  if (disk.state == DiskState::Lost) {
    pass.availability.lost_ids.insert(disk.id);
    co_return {};
  }
  const ListColumnsRequest columns_request{disk.id};
  const auto columns = co_await pass.call_disk(disk.id, columns_request);
  if (!columns) {
    co_return {};
  }
  for (const ColumnSummary& column : columns->columns) {
    VolumeEvidence& evidence = pass.volumes[column.column_id.volume_id];
    evidence.accepts_forks = pass.options.accepted_fork_ids.contains(column.column_id.volume_id);
    evidence.add_disk_state(column.column_id.index, column.state);
    evidence.replicas[column.column_id.index].insert(disk.id);
    if (evidence.accepts_forks) {
      evidence.disk_memberships[column.column_id.index][disk.id] = column.state.membership;
    }
  }
  for (std::optional<ColumnId> next_id = ColumnId(); next_id;) {
    const ListLabelsRequest request{disk.id, *next_id};
    const auto page = co_await pass.call_disk(disk.id, request);
    if (!page) {
      co_return {};
    }
    for (const ColumnLabel& entry : page->labels) {
      pass.volumes[entry.column_id.volume_id].add_label(entry.label);
    }
    next_id = page->next_column_id > next_id ? page->next_column_id : std::nullopt;
  }
  pass.availability.responding_ids.insert(disk.id);
  co_return {};
}

}  // namespace

Task<Result<void>> survey_disks(RebuildPass& pass) {
  const Result<KeyValueList> state = co_await pass.metadata.list(kRebuildStateKey);
  FIRN_CO_RETURN_IF_ERROR(state);
  pass.survey_revision = state->revision;
  pass.volumes.clear();
  pass.availability = {};
  pass.report.responding_server_names.clear();
  pass.report.silent_disk_ids.clear();
  const auto records = co_await list_records<DiskRecord>(pass.metadata);
  FIRN_CO_RETURN_IF_ERROR(records);
  for (const DiskRecord& record : *records) {
    pass.disks[record.id] = record;
  }
  const auto survey = [&](size_t index) { return survey_disk(pass, (*records)[index]); };
  co_await run_in_parallel(records->size(), kDiskConcurrency.get(), survey);
  for (const DiskRecord& record : *records) {
    if (pass.availability.responding_ids.contains(record.id)) {
      pass.report.responding_server_names.insert(record.server_name);
    } else if (record.state != DiskState::Lost) {
      pass.report.silent_disk_ids.insert(record.id);
    }
  }
  // A single server may have only old images.
  pass.is_survey_conclusive =
      !pass.volumes.empty() && pass.report.responding_server_names.size() >= 2;
  if (pass.availability.responding_ids.empty()) {
    co_return make_error(ErrorCode::Conflict,
                         "no disk is registered and responds; restart the storage servers with "
                         "the new etcd, so that they register their disks");
  }
  co_return co_await apply_volume_events(pass.metadata, pass.volumes);
}

Task<Result<void>> register_unknown_members(RebuildPass& pass) {
  std::set<DiskId> unknown_ids;
  for (const auto& [volume_id, evidence] : pass.volumes) {
    for (const auto& [index, membership] : evidence.memberships) {
      for (const ColumnMember& member : membership.members) {
        if (!pass.disks.contains(member.disk_id)) {
          unknown_ids.insert(member.disk_id);
        }
      }
    }
  }
  for (const DiskId disk_id : unknown_ids) {
    FIRN_CO_RETURN_IF_ERROR(co_await register_placeholder_disk(pass.metadata, disk_id));
    pass.report.silent_disk_ids.insert(disk_id);
  }
  co_return {};
}

size_t count_lost_servers(const RebuildPass& pass) {
  std::vector<DiskRecord> lost_disks;
  lost_disks.reserve(pass.availability.lost_ids.size());
  for (const DiskId disk_id : pass.availability.lost_ids) {
    lost_disks.push_back(pass.disks.at(disk_id));
  }
  return count_servers(lost_disks);
}

size_t count_silent_servers(const RebuildPass& pass) {
  std::vector<DiskRecord> silent_disks;
  for (const DiskId disk_id : pass.report.silent_disk_ids) {
    const auto disk = pass.disks.find(disk_id);
    silent_disks.push_back(
        disk != pass.disks.end()
            ? disk->second
            : DiskRecord{.id = disk_id, .server_name = std::string(kPlaceholderServerName)});
  }
  return count_servers(silent_disks);
}

bool require_silent_disks(RebuildPass& pass) {
  if (count_silent_servers(pass) < 2) {
    return false;
  }
  pass.report.required_disk_ids.insert(pass.report.silent_disk_ids.begin(),
                                       pass.report.silent_disk_ids.end());
  return true;
}

}  // namespace firn
