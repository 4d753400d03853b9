#include "controller/disk_loss.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "client/history_confirmation.h"
#include "client/host_probe.h"
#include "client/probe_timeout.h"
#include "controller/disk_administration.h"
#include "controller/tombstone_archive.h"
#include "controller/volume_evidence.h"
#include "metadata/agent_address.h"
#include "metadata/outdated_record.h"
#include "metadata/record_store.h"
#include "rpc/reachability_messages.h"
#include "runtime/concurrency.h"

namespace firn {
namespace {

constexpr Duration kRequestTimeout = 2s;
constexpr size_t kDiskConcurrency = 256;

class CopySurvey {
 public:
  CopySurvey(DiskLossEnvironment environment, std::set<DiskId> disk_ids)
      : environment_(environment), disk_ids_(std::move(disk_ids)) {}

  Task<Result<void>> check_remaining_copies() {
    FIRN_CO_RETURN_IF_ERROR(co_await survey_disks());
    const auto volumes = co_await list_needed_volumes(environment_.metadata);
    FIRN_CO_RETURN_IF_ERROR(volumes);
    std::vector<AffectedColumn> columns;
    for (const VolumeRecord& volume : *volumes) {
      for (uint32_t index = 0; index < volume.columns.size(); ++index) {
        if (!unrecorded_columns_.contains({volume.id, index})) {
          add_affected_column({volume.id, index}, volume.name, volume.columns[index], columns);
        }
      }
    }
    for (const auto& [column_id, membership] : unrecorded_columns_) {
      add_affected_column(column_id, format_id(column_id.volume_id), membership, columns);
    }
    FIRN_CO_RETURN_IF_ERROR(check_columns(columns));
    FIRN_CO_RETURN_IF_ERROR(co_await check_survivors_current(columns));
    co_return co_await check_writers_disconnected(columns, *volumes);
  }

  Task<Result<void>> check_columns_recorded() {
    FIRN_CO_RETURN_IF_ERROR(co_await survey_disks());
    for (const auto& [column_id, membership] : unrecorded_columns_) {
      for (const ColumnMember& member : membership.members) {
        if (is_selected(member.disk_id) && disks_.contains(member.disk_id) &&
            disks_.at(member.disk_id).columns.contains(column_id)) {
          co_return make_error(
              ErrorCode::Conflict,
              "disk {} holds data of volume {}, whose record in etcd is missing or "
              "outdated; run `firn metadata rebuild` until it succeeds",
              disks_.at(member.disk_id).record.name, format_id(column_id.volume_id));
        }
      }
    }
    co_return {};
  }

  // Returns those of `disk_ids` that another command could count as a remaining copy.
  std::vector<DiskId> list_countable_disks() const {
    std::vector<DiskId> countable_ids;
    for (const auto& [disk_id, disk] : disks_) {
      if (disk_ids_.contains(disk_id) && !disk.columns.empty() && !disk.record.draining) {
        countable_ids.push_back(disk_id);
      }
    }
    return countable_ids;
  }

 private:
  struct SurveyedDisk {
    DiskRecord record;
    std::map<ColumnId, ColumnSummary> columns;  // Empty unless the disk responds and works.
  };

  struct AffectedColumn {
    ColumnId id;
    std::string volume_name;
    std::vector<DiskId> active_ids;  // Without lost disks.
  };

  Task<Result<void>> survey_disks() {
    auto records = co_await list_records<DiskRecord>(environment_.metadata);
    FIRN_CO_RETURN_IF_ERROR(records);
    std::erase_if(*records,
                  [](const DiskRecord& record) { return record.state == DiskState::Lost; });
    for (const DiskRecord& record : *records) {
      disks_[record.id].record = record;
    }
    const std::function<Task<Result<void>>(size_t)> query = [&](size_t index) {
      return query_disk(disks_.at((*records)[index].id));
    };
    co_await run_in_parallel(disk_ids_.empty() ? 0 : records->size(), kDiskConcurrency, query);
    // After the listings, so that a record that lacks a listed state proves a rollback.
    const Result<KeyValueList> content = co_await environment_.metadata.list("");
    FIRN_CO_RETURN_IF_ERROR(content);
    co_return find_unrecorded_columns(*content);
  }

  Result<void> find_unrecorded_columns(const KeyValueList& content) {
    std::map<VolumeId, VolumeRecord> records;
    for (const KeyValue& entry : content.entries) {
      if (entry.key.starts_with(VolumeRecord::kPrefix)) {
        const Result<VolumeRecord> record = decode_record<VolumeRecord>(*entry.value);
        FIRN_RETURN_IF_ERROR(record);
        records[record->id] = *record;
      }
    }
    std::map<VolumeId, VolumeEvidence> volumes;
    for (const auto& [disk_id, disk] : disks_) {
      for (const auto& [column_id, summary] : disk.columns) {
        volumes[column_id.volume_id].add_state(column_id.index, summary.state);
        volumes[column_id.volume_id].replicas[column_id.index].insert(disk_id);
      }
    }
    const std::set<VolumeId> archived_ids = decode_archived_ids(content.entries);
    for (const auto& [volume_id, evidence] : volumes) {
      if (has_tombstone(content, volume_id) || archived_ids.contains(volume_id)) {
        continue;
      }
      const auto record = records.find(volume_id);
      const auto is_behind = [&](const auto& entry) {
        return is_record_behind(record->second, entry.first, evidence.generation, entry.second);
      };
      if (record != records.end() && !record->second.is_outdated &&
          std::ranges::none_of(evidence.memberships, is_behind)) {
        continue;
      }
      for (const auto& [index, membership] : evidence.memberships) {
        if (!is_column_dropped(membership, evidence.replicas.at(index), availability_)) {
          unrecorded_columns_[{volume_id, index}] = membership;
        }
      }
    }
    return {};
  }

  void add_affected_column(ColumnId column_id, const std::string& volume_name,
                           const ColumnMembership& membership,
                           std::vector<AffectedColumn>& columns) const {
    AffectedColumn column{column_id, volume_name, {}};
    for (const ColumnMember& member : membership.members) {
      if (member.state == MemberState::Active && disks_.contains(member.disk_id)) {
        column.active_ids.push_back(member.disk_id);
      }
    }
    if (std::ranges::any_of(column.active_ids, [&](DiskId id) { return is_selected(id); })) {
      columns.push_back(std::move(column));
    }
  }

  bool is_selected(DiskId disk_id) const { return disk_ids_.contains(disk_id); }

  template <typename Request>
  Task<Result<typename Request::Reply>> call_disk(const DiskRecord& disk) const {
    return send_probe(environment_.clock, environment_.rpc, disk.address, Request{disk.id},
                      kRequestTimeout);
  }

  Task<Result<void>> query_disk(SurveyedDisk& disk) {
    const auto status = co_await call_disk<ProbeDiskRequest>(disk.record);
    if (status && status->failure.empty()) {
      const auto listing = co_await call_disk<ListColumnsRequest>(disk.record);
      if (listing) {
        availability_.responding_ids.insert(disk.record.id);
      }
      for (size_t index = 0; listing && index < listing->columns.size(); ++index) {
        disk.columns.emplace(listing->columns[index].column_id, listing->columns[index]);
      }
    }
    co_return {};
  }

  // A copy that is catching up may be an old image, unless it is proven. A draining disk may be
  // about to be lost, so its copy suffices only if no working one is given up in its favour.
  bool has_remaining_copy(const AffectedColumn& column) const {
    bool discards_working_copy = false;
    bool has_unsettled_copy = false;
    for (const DiskId disk_id : column.active_ids) {
      const SurveyedDisk& disk = disks_.at(disk_id);
      const auto summary = disk.columns.find(column.id);
      if (summary == disk.columns.end()) {
        continue;
      }
      if (is_selected(disk_id)) {
        discards_working_copy = true;
      } else if (summary->second.lacks_blocks ||
                 (summary->second.catching_up && !summary->second.is_proven)) {
        continue;
      } else if (disk.record.draining) {
        has_unsettled_copy = true;
      } else {
        return true;
      }
    }
    return has_unsettled_copy && !discards_working_copy;
  }

  // Whether a remaining copy is catching up, and has a responding member to compare with.
  bool has_pending_copy(const AffectedColumn& column) const {
    size_t responding_count = 0;
    bool is_catching_up = false;
    for (const DiskId disk_id : column.active_ids) {
      const SurveyedDisk& disk = disks_.at(disk_id);
      if (const auto summary = disk.columns.find(column.id); summary != disk.columns.end()) {
        ++responding_count;
        is_catching_up |= !is_selected(disk_id) && summary->second.catching_up;
      }
    }
    return is_catching_up && responding_count > 1;
  }

  Result<void> check_columns(const std::vector<AffectedColumn>& columns) const {
    std::set<std::string> pending_names;
    std::set<std::string> volume_names;
    std::set<std::string> disk_names;
    for (const AffectedColumn& column : columns) {
      if (!has_remaining_copy(column)) {
        (has_pending_copy(column) ? pending_names : volume_names).insert(column.volume_name);
        for (const DiskId disk_id : column.active_ids) {
          disk_names.insert(
              fmt::format("{} ({})", disks_.at(disk_id).record.name, format_id(disk_id)));
        }
      }
    }
    if (!pending_names.empty()) {
      return make_error(
          ErrorCode::Conflict,
          "the remaining copies are still catching up for these volumes: {}; repeat "
          "the command when `firn status` no longer reports disk_catching_up. If that "
          "lasts, see the logs of their servers",
          fmt::join(pending_names, ", "));
    }
    if (!volume_names.empty()) {
      return make_error(ErrorCode::Conflict,
                        "no working copy would remain of data of these volumes: {}; its complete "
                        "copies are on {}. Bring one of those disks back and keep it, or give the "
                        "data up with `firn disk declare-lost ID --allow-data-loss`",
                        fmt::join(volume_names, ", "), fmt::join(disk_names, ", "));
    }
    return {};
  }

  size_t count_responding_members(const AffectedColumn& column) const {
    return std::ranges::count_if(
        column.active_ids, [&](DiskId id) { return disks_.at(id).columns.contains(column.id); });
  }

  // A second responding member would expose one that an older store wrongly lists as active.
  Task<Result<void>> check_survivors_current(const std::vector<AffectedColumn>& columns) const {
    std::set<std::string> volume_names;
    for (const AffectedColumn& column : columns) {
      if (count_responding_members(column) < 2) {
        volume_names.insert(column.volume_name);
      }
    }
    if (volume_names.empty()) {
      co_return {};
    }
    std::vector<DiskRecord> records;
    records.reserve(disks_.size());
    for (const auto& [disk_id, disk] : disks_) {
      records.push_back(disk.record);
    }
    const Result<void> confirmed = co_await check_store_current_for_survivor(
        environment_.clock, environment_.metadata, make_history_query(environment_.rpc), records);
    if (!confirmed) {
      co_return make_error(ErrorCode::Conflict,
                           "one copy would remain of data of these volumes: {}; it may lack saved "
                           "writes unless etcd is current: {}. Bring more servers back, or accept "
                           "that risk with `firn disk declare-lost ID --allow-data-loss`",
                           fmt::join(volume_names, ", "), confirmed.error().message);
    }
    co_return {};
  }

  // Only the remaining member will know that the write set is obsolete. If its host returns to an
  // old image, a replaced writer notices that only if the other members have been down for it.
  Task<Result<void>> check_writers_disconnected(const std::vector<AffectedColumn>& columns,
                                                const std::vector<VolumeRecord>& volumes) const {
    if (environment_.are_disks_powered_off) {
      co_return {};
    }
    std::map<DiskId, std::set<VolumeId>> volume_ids;
    for (const AffectedColumn& column : columns) {
      for (const DiskId disk_id : column.active_ids) {
        if (is_selected(disk_id) && count_responding_members(column) < 2) {
          volume_ids[disk_id].insert(column.id.volume_id);
        }
      }
    }
    const std::vector<std::pair<DiskId, std::set<VolumeId>>> entries(volume_ids.begin(),
                                                                     volume_ids.end());
    const auto check_disk = [&](size_t index) {
      return check_disk_unreachable(disks_.at(entries[index].first).record, entries[index].second,
                                    volumes);
    };
    co_return co_await run_in_parallel(entries.size(), kDiskConcurrency, check_disk);
  }

  // A host that answers shows that the disk is down. A silent one may only be cut off from this
  // one.
  Task<Result<void>> check_disk_unreachable(const DiskRecord& disk,
                                            const std::set<VolumeId>& volume_ids,
                                            const std::vector<VolumeRecord>& volumes) const {
    const HostResponse response = co_await probe_host(environment_.rpc, disk.address);
    if (response == HostResponse::DaemonAnswers || response == HostResponse::HostAnswers) {
      co_return {};
    }
    std::vector<const VolumeRecord*> written_volumes;
    for (const VolumeRecord& volume : volumes) {
      if (volume_ids.contains(volume.id) && (volume.attachment || volume.lease_wait_pending)) {
        written_volumes.push_back(&volume);
      }
    }
    const auto check_volume = [&](size_t index) -> Task<Result<void>> {
      const VolumeRecord& volume = *written_volumes[index];
      const Result<void> checked = co_await check_writer_link(volume, disk.id);
      if (!checked) {
        co_return make_error(ErrorCode::Conflict,
                             "disk {0} may only be cut off from this host, and a writer of volume "
                             "'{1}' may still use "
                             "it: {2}. Repair the network, or power off or disconnect server {3}, "
                             "and run `firn disk "
                             "declare-lost {4} --powered-off`",
                             disk.name, volume.name, checked.error().message, disk.server_name,
                             format_id(disk.id));
      }
      co_return {};
    };
    co_return co_await run_in_parallel(written_volumes.size(), kDiskConcurrency, check_volume);
  }

  // Succeeds if the only possible writer of `volume` reports that it does not reach the disk.
  Task<Result<void>> check_writer_link(const VolumeRecord& volume, DiskId disk_id) const {
    if (volume.lease_wait_pending) {
      co_return make_error(ErrorCode::Conflict, "an earlier attachment has not been fenced");
    }
    const std::string& agent_name = volume.attachment->agent_name;
    const Result<std::string> address =
        co_await find_agent_address(environment_.metadata, agent_name, volume.name);
    FIRN_CO_RETURN_IF_ERROR(address);
    const ProbeDiskLinksRequest request{{disk_id}};
    const auto reply = co_await send_probe(environment_.clock, environment_.rpc, *address, request,
                                           kRequestTimeout + ProbeDiskLinksRequest::kTimeout);
    if (!reply) {
      co_return make_error(ErrorCode::Conflict, "agent {} does not answer ({})", agent_name,
                           reply.error().message);
    }
    if (reply->unreachable_disk_ids.empty()) {
      co_return make_error(ErrorCode::Conflict, "agent {} reaches that disk", agent_name);
    }
    co_return {};
  }

  DiskLossEnvironment environment_;
  std::set<DiskId> disk_ids_;
  std::map<DiskId, SurveyedDisk> disks_;
  DiskAvailability availability_;
  // The latest memberships of the volumes whose record is missing or outdated.
  std::map<ColumnId, ColumnMembership> unrecorded_columns_;
};

}  // namespace

Task<Result<void>> check_disk_loss(DiskLossEnvironment environment, std::set<DiskId> disk_ids) {
  CopySurvey survey(environment, std::move(disk_ids));
  co_return co_await survey.check_remaining_copies();
}

Task<Result<void>> check_columns_recorded(DiskLossEnvironment environment,
                                          std::set<DiskId> disk_ids) {
  CopySurvey survey(environment, std::move(disk_ids));
  co_return co_await survey.check_columns_recorded();
}

Task<Result<void>> declare_disks_lost(DiskLossEnvironment environment, std::set<DiskId> disk_ids) {
  CopySurvey survey(environment, disk_ids);
  FIRN_CO_RETURN_IF_ERROR(co_await survey.check_remaining_copies());
  // Of two concurrent calls, at least one sees the other's flags in its second check.
  const std::vector<DiskId> flagged_ids = survey.list_countable_disks();
  for (const DiskId disk_id : flagged_ids) {
    FIRN_CO_RETURN_IF_ERROR(co_await set_disk_draining(environment.metadata, disk_id, true));
  }
  if (!flagged_ids.empty()) {
    const Result<void> checked = co_await check_disk_loss(environment, disk_ids);
    for (size_t index = 0; !checked && index < flagged_ids.size(); ++index) {
      FIRN_CO_RETURN_IF_ERROR(
          co_await set_disk_draining(environment.metadata, flagged_ids[index], false));
    }
    FIRN_CO_RETURN_IF_ERROR(checked);
  }
  co_return co_await record_disks_lost(environment.metadata, disk_ids);
}

}  // namespace firn
