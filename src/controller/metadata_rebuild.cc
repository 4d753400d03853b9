#include "controller/metadata_rebuild.h"

#include <algorithm>
#include <map>

#include "base/threshold.h"
#include "controller/backup_keys.h"
#include "controller/label_publisher.h"
#include "controller/placeholder_disk.h"
#include "controller/tombstone_archive.h"
#include "controller/unrecorded_clones.h"
#include "controller/volume_events.h"
#include "controller/volume_evidence.h"
#include "metadata/disk_inventory.h"
#include "metadata/key_creation.h"
#include "metadata/lost_keys.h"
#include "metadata/outdated_record.h"
#include "metadata/project_records.h"
#include "metadata/rebuild_state.h"
#include "metadata/restore_detection.h"
#include "rpc/admin_messages.h"
#include "rpc/peer_messages.h"

namespace firn {
namespace {

constexpr Threshold kDiskConcurrency(256, 2);
constexpr Threshold kVolumeConcurrency(16);
constexpr Threshold kKeyConcurrency(16);
constexpr int kConflictCountMax = 8;
constexpr size_t kNamePrefixLengthMax = 40;
constexpr GenerationStamp kLastStamp{UINT32_MAX, UINT32_MAX};

using Step = std::function<Task<Result<void>>(size_t)>;

// Returns an empty record without a valid label.
VolumeRecord get_labeled_record(const VolumeEvidence& evidence) {
  return decode_record<VolumeRecord>(evidence.label.value_or(VolumeLabel()).record)
      .value_or(VolumeRecord());
}

// Whether `merged` has the generation and version of another membership, and already includes it.
bool includes_fork(const ColumnState& merged, const ColumnState& fork) {
  return merged.generation == fork.generation &&
         are_contradictory(merged.membership, fork.membership) &&
         merge_forks(merged.membership, fork.membership) == merged.membership;
}

// The disks learn only what the store has committed, so this proves that the store was rolled back.
bool is_behind_disks(const VolumeRecord& record, const VolumeEvidence& evidence) {
  return record.is_outdated || evidence.generation > record.generation ||
         record.get_settings_stamp().lacks_change_of(evidence.settings.get_settings_stamp()) ||
         std::ranges::any_of(evidence.memberships, [&](const auto& entry) {
           return entry.first < record.columns.size() &&
                  (entry.second.version > record.columns[entry.first].version ||
                   are_contradictory(entry.second, record.columns[entry.first]));
         });
}

// Finds a rollback over changes that increment no generation, such as a resize. A label shows the
// record as of the label's revision. One beyond `store_revision` would also block later labels.
bool is_behind_label(const VolumeRecord& record, Revision record_revision, Revision store_revision,
                     const VolumeEvidence& evidence) {
  const VolumeLabel stored = make_volume_label(record, record_revision);
  return evidence.label && evidence.label->is_newer_than(stored) &&
         (encode_record(get_labeled_record(evidence)) != stored.record ||
          evidence.label->revision > store_revision);
}

void add_record_evidence(VolumeEvidence& evidence, const VolumeRecord& record, Revision revision) {
  evidence.add_recorded_label(make_volume_label(record, revision));
  for (uint32_t index = 0; index < record.columns.size(); ++index) {
    // Disks with a higher generation have refused every version since the rollback.
    if (evidence.column_generations[index] <= record.generation) {
      evidence.add_state(index, {record.generation, record.columns[index]});
    }
  }
}

// Changes since the rollback are in no label, and their order among the lost changes is unknown.
// `durable` may be the later choice, and is the safe one.
void keep_recorded_settings(VolumeRecord& restored, const VolumeRecord& recorded) {
  restored.merge_settings(recorded);
  if (recorded.flush_mode == FlushMode::Durable && restored.flush_mode != FlushMode::Durable) {
    restored.flush_mode = FlushMode::Durable;
    ++restored.flush_mode_version;
    ++restored.settings_version;
  }
}

class MetadataRebuilder {
 public:
  MetadataRebuilder(Runtime& runtime, MetadataStore& metadata, RpcClient& rpc,
                    RebuildOptions options)
      : runtime_(runtime), metadata_(metadata), rpc_(rpc), options_(std::move(options)) {}

  Task<Result<RebuildReport>> rebuild() {
    FIRN_CO_RETURN_IF_ERROR(co_await load_disk_inventory());
    const std::string volume_prefix(VolumeRecord::kPrefix);
    const Result<KeyValueList> recorded = co_await metadata_.list(volume_prefix);
    FIRN_CO_RETURN_IF_ERROR(recorded);
    const bool lacks_backup = !options_.backup && recorded->entries.empty();
    if (options_.backup) {
      const BackupKeySource source{options_, inventory_, !recorded->entries.empty()};
      FIRN_CO_RETURN_IF_ERROR(co_await restore_backup_keys(runtime_, metadata_, rpc_, source));
    }
    const Result<bool> is_restored = co_await is_store_restored(metadata_);
    FIRN_CO_RETURN_IF_ERROR(is_restored);
    FIRN_CO_RETURN_IF_ERROR(co_await survey_disks());
    if (*is_restored) {
      FIRN_CO_RETURN_IF_ERROR(co_await mark_unconfirmed_records());
      // A survey shows nothing about a record that has changed since it began.
      FIRN_CO_RETURN_IF_ERROR(co_await survey_disks());
    }
    // After the survey, so that a record is never older than what the disks reported.
    FIRN_CO_RETURN_IF_ERROR(co_await select_volumes());
    for (auto& [volume_id, evidence] : volumes_) {
      evidence.settle_column_count();
    }
    if (!volumes_.empty()) {
      if (lacks_backup) {
        // A later restore compares its backup with the source of the disks' marks.
        const std::string version =
            format_store_version(inventory_.disks.empty() ? StoreVersion() : inventory_.version);
        FIRN_CO_RETURN_IF_ERROR(co_await create_key(metadata_, kLacksBackupKey, version));
      }
      FIRN_CO_RETURN_IF_ERROR(co_await set_incomplete(true));
      FIRN_CO_RETURN_IF_ERROR(co_await register_unknown_members());
    }
    std::vector<VolumeId> volume_ids;
    volume_ids.reserve(volumes_.size());
    for (const auto& [volume_id, evidence] : volumes_) {
      volume_ids.push_back(volume_id);
    }
    // Of two volumes with one name, the later one keeps it.
    std::ranges::stable_sort(volume_ids, std::greater{}, [this](VolumeId volume_id) {
      const VolumeEvidence& evidence = volumes_[volume_id];
      return std::pair(!has_dropped_latest_column(evidence, availability_),
                       evidence.label ? evidence.label->revision : 0);
    });
    for (const VolumeId volume_id : volume_ids) {
      name_owners_.try_emplace(get_labeled_record(volumes_[volume_id]).name, volume_id);
    }
    const Step restore = [&](size_t index) { return restore_or_defer_volume(volume_ids[index]); };
    FIRN_CO_RETURN_IF_ERROR(
        co_await run_in_parallel(volume_ids.size(), kVolumeConcurrency.get(), restore));
    FIRN_CO_RETURN_IF_ERROR(co_await restore_project_ids(metadata_));
    if (report_.deferred_volumes.empty()) {
      FIRN_CO_RETURN_IF_ERROR(co_await defer_unrecorded_clones());
    }
    const bool awaits_disks = require_silent_disks();
    report_.is_complete = report_.deferred_volumes.empty() && !awaits_disks;
    if (report_.is_complete) {
      FIRN_CO_RETURN_IF_ERROR(co_await remove_deleted_projects(metadata_));
      FIRN_CO_RETURN_IF_ERROR(co_await restore_disk_marks(metadata_, inventory_));
      FIRN_CO_RETURN_IF_ERROR(co_await restore_lost_keys(metadata_));
      if (options_.backup) {
        FIRN_CO_RETURN_IF_ERROR(co_await renew_unproven_projects(
            metadata_, options_.backup->content.entries, runtime_));
      }
      FIRN_CO_RETURN_IF_ERROR(co_await mark_complete());
    } else if (awaits_disks) {
      FIRN_CO_RETURN_IF_ERROR(co_await set_incomplete(true));
    }
    co_return std::move(report_);
  }

  // True if rebuild() would have completed, but a disk has registered since its survey.
  bool has_unsurveyed_disks() const { return has_unsurveyed_disks_; }
  // True if rebuild() failed because a controller or another rebuild changed a key meanwhile.
  bool has_write_conflict() const { return has_write_conflict_; }

 private:
  template <typename T>
  Result<T> record_write_conflict(Result<T> written) {
    has_write_conflict_ |= has_error_code(written, ErrorCode::Conflict);
    return written;
  }

  Task<Result<void>> set_incomplete(bool is_incomplete) {
    co_return record_write_conflict(co_await set_rebuild_incomplete(metadata_, is_incomplete));
  }

  template <typename Request>
  Task<Result<typename Request::Reply>> call_disk(DiskId disk_id, Request request) {
    return run_with_timeout(runtime_, options_.request_timeout,
                            rpc_.call(disks_.at(disk_id).address, std::move(request)));
  }

  Task<Result<void>> load_disk_inventory() {
    FIRN_CO_RETURN_IF_ERROR(co_await supersede_obsolete_inventories(metadata_));
    Result<DiskInventory> inventory = co_await get_disk_inventory(metadata_);
    FIRN_CO_RETURN_IF_ERROR(inventory);
    inventory_ = std::move(*inventory);
    co_return co_await register_inventory_disks(metadata_, inventory_);
  }

  // Replaces the results of an earlier call.
  Task<Result<void>> survey_disks() {
    const Result<KeyValueList> state = co_await metadata_.list(kRebuildStateKey);
    FIRN_CO_RETURN_IF_ERROR(state);
    survey_revision_ = state->revision;
    volumes_.clear();
    availability_ = {};
    report_.responding_server_names.clear();
    report_.silent_disk_ids.clear();
    const auto records = co_await list_records<DiskRecord>(metadata_);
    FIRN_CO_RETURN_IF_ERROR(records);
    for (const DiskRecord& record : *records) {
      disks_[record.id] = record;
    }
    const Step survey = [&](size_t index) { return survey_disk((*records)[index]); };
    co_await run_in_parallel(records->size(), kDiskConcurrency.get(), survey);
    for (const DiskRecord& record : *records) {
      if (availability_.responding_ids.contains(record.id)) {
        report_.responding_server_names.insert(record.server_name);
      } else if (record.state != DiskState::Lost) {
        report_.silent_disk_ids.insert(record.id);
      }
    }
    // A single server may have only old images.
    is_survey_conclusive_ = !volumes_.empty() && report_.responding_server_names.size() >= 2;
    if (availability_.responding_ids.empty()) {
      co_return make_error(ErrorCode::Conflict,
                           "no disk is registered and responds; restart the storage servers with "
                           "the new etcd, so that they register their disks");
    }
    co_return co_await apply_volume_events(metadata_, volumes_);
  }

  // A disk that does not answer is left out.
  Task<Result<void>> survey_disk(const DiskRecord& disk) {
    if (disk.state == DiskState::Lost) {
      availability_.lost_ids.insert(disk.id);
      co_return {};
    }
    const ListColumnsRequest columns_request{disk.id};
    const auto columns = co_await call_disk(disk.id, columns_request);
    if (!columns) {
      co_return {};
    }
    for (const ColumnSummary& column : columns->columns) {
      VolumeEvidence& evidence = volumes_[column.column_id.volume_id];
      evidence.add_disk_state(column.column_id.index, column.state);
      evidence.replicas[column.column_id.index].insert(disk.id);
    }
    for (std::optional<ColumnId> next_id = ColumnId(); next_id;) {
      const ListLabelsRequest request{disk.id, *next_id};
      const auto page = co_await call_disk(disk.id, request);
      if (!page) {
        co_return {};
      }
      for (const ColumnLabel& entry : page->labels) {
        volumes_[entry.column_id.volume_id].add_label(entry.label);
      }
      next_id = page->next_column_id > next_id ? page->next_column_id : std::nullopt;
    }
    availability_.responding_ids.insert(disk.id);
    co_return {};
  }

  // The responding members of a column may be a stale one and an old image, which agree with a
  // restored store. Only the silent member could contradict them.
  Task<Result<void>> mark_unconfirmed_records() {
    FIRN_CO_RETURN_IF_ERROR(co_await set_incomplete(true));
    auto records = co_await list_records<VolumeRecord>(metadata_);
    FIRN_CO_RETURN_IF_ERROR(records);
    const auto has_silent_member = [this](const VolumeRecord& record) {
      return std::ranges::any_of(list_replica_targets(record), [this](const ReplicaTarget& target) {
        return target.state.membership.find_member(target.disk_id)->is_in_write_set() &&
               report_.silent_disk_ids.contains(target.disk_id);
      });
    };
    const Step mark = [&](size_t index) -> Task<Result<void>> {
      const RecordMutation<VolumeRecord> mark_outdated = [&](std::optional<VolumeRecord>& record) {
        if (record && record->lifecycle == VolumeLifecycle::Ready && has_silent_member(*record)) {
          record->is_outdated = true;
        }
        return Result<void>();
      };
      const auto marked = co_await update_record(metadata_, (*records)[index].name, mark_outdated);
      co_return marked ? Result<void>() : forward_error(marked);
    };
    FIRN_CO_RETURN_IF_ERROR(co_await run_in_parallel(records->size(), kKeyConcurrency.get(), mark));
    co_return record_write_conflict(co_await record_log_offset(metadata_));
  }

  // Leaves in `volumes_` those that need a record.
  Task<Result<void>> select_volumes() {
    const Result<KeyValueList> content = co_await metadata_.list("");
    FIRN_CO_RETURN_IF_ERROR(content);
    std::set<std::string> keys;
    for (const KeyValue& entry : content->entries) {
      keys.insert(entry.key);
    }
    FIRN_CO_RETURN_IF_ERROR(check_discards(*content));
    std::set<VolumeId> recorded_ids;
    for (const KeyValue& entry : content->entries) {
      if (!entry.key.starts_with(VolumeRecord::kPrefix)) {
        continue;
      }
      const Result<VolumeRecord> record = decode_record<VolumeRecord>(*entry.value);
      FIRN_CO_RETURN_IF_ERROR(record);
      VolumeEvidence& evidence = volumes_[record->id];
      // The survey shows nothing about a volume that was created or changed after it began.
      const bool is_dropped =
          entry.revision <= survey_revision_ && record->lifecycle != VolumeLifecycle::Creating &&
          !keys.contains(get_tombstone_key(record->id)) && has_dropped_column(*record, evidence);
      const bool is_outdated =
          is_dropped || is_behind_disks(*record, evidence) ||
          is_behind_label(*record, entry.revision, content->revision, evidence);
      const bool is_deleted = is_dropped && evidence.replicas.empty();
      const bool is_discarded = is_outdated && options_.discarded_ids.contains(record->id);
      // The volume was deleted since, and remains under another key for its clones.
      const bool is_retired =
          is_outdated && !record->is_retired() && get_labeled_record(evidence).is_retired();
      // Its old name may be that of another volume by now.
      const VolumeRecord labeled = is_outdated ? get_labeled_record(evidence) : VolumeRecord();
      const bool is_renamed =
          labeled.settings_version > record->settings_version && labeled.name != record->name;
      // What remains of a deleted volume must not keep the name from its successor.
      const bool is_succeeded =
          is_dropped && has_dropped_latest_column(evidence, availability_) && has_namesake(*record);
      // Only a discard writes a tombstone, so disks that register later can restore the others.
      if (is_deleted || is_discarded || is_retired || is_renamed || is_succeeded) {
        FIRN_CO_RETURN_IF_ERROR(co_await remove_record(entry));
        if (is_deleted) {
          volumes_.erase(record->id);
          report_.deleted_volume_names.push_back(record->name);
        }
        continue;
      }
      name_owners_[record->name] = record->id;
      recorded_ids.insert(record->id);
      parent_ids_.insert(record->origin.value_or(CloneOrigin()).volume_id);
      if (is_outdated) {
        add_record_evidence(evidence, *record, entry.revision);
        outdated_names_[record->id] = record->name;
      } else {
        volumes_.erase(record->id);
        ++report_.current_volume_count;
      }
    }
    FIRN_CO_RETURN_IF_ERROR(add_backup_evidence(recorded_ids));
    FIRN_CO_RETURN_IF_ERROR(co_await mark_parents());
    for (const VolumeId volume_id : options_.discarded_ids) {
      if (recorded_ids.contains(volume_id)) {
        co_return make_error(ErrorCode::Conflict,
                             "volume {} has a record; delete it with `firn volume delete`",
                             format_id(volume_id));
      }
      const std::string key = get_tombstone_key(volume_id);
      FIRN_CO_RETURN_IF_ERROR(co_await create_key(metadata_, key, "discarded"));
      keys.insert(key);
    }
    const std::set<VolumeId> archived_ids = decode_archived_ids(content->entries);
    std::erase_if(volumes_, [&](const auto& entry) {
      return keys.contains(get_tombstone_key(entry.first)) || archived_ids.contains(entry.first);
    });
    co_return {};
  }

  // A deleted volume keeps the data that its clones inherit, until its disks drop its columns.
  Result<void> check_discards(const KeyValueList& content) const {
    if (options_.discarded_ids.empty()) {
      return {};
    }
    std::map<VolumeId, VolumeRecord> records;
    for (const auto& [volume_id, evidence] : volumes_) {
      records[volume_id] = get_labeled_record(evidence);
    }
    const auto holds_data = [&](VolumeId volume_id) {
      const auto evidence = volumes_.find(volume_id);
      return !has_tombstone(content, volume_id) &&
             (evidence == volumes_.end() ||
              !has_dropped_latest_column(evidence->second, availability_));
    };
    for (const KeyValue& entry : content.entries) {
      if (entry.key.starts_with(VolumeRecord::kPrefix)) {
        const Result<VolumeRecord> record = decode_record<VolumeRecord>(*entry.value);
        FIRN_RETURN_IF_ERROR(record);
        records[record->id] = *record;
      }
    }
    for (const auto& [volume_id, record] : records) {
      if (!holds_data(volume_id)) {
        continue;
      }
      const bool is_discarded = options_.discarded_ids.contains(volume_id);
      if (is_discarded && record.has_had_clones && count_silent_servers() >= 2) {
        return make_error(ErrorCode::Conflict,
                          "nothing was discarded, because the silent disks may hold a clone of "
                          "volume {}; start their servers, or declare them lost",
                          format_id(volume_id));
      }
      if (!is_discarded && record.origin &&
          options_.discarded_ids.contains(record.origin->volume_id) &&
          holds_data(record.origin->volume_id)) {
        return make_error(
            ErrorCode::Conflict,
            "nothing was discarded, because volume {} holds data of its clone '{}' ({}); start the "
            "servers of its disks, declare those lost that are gone, or delete that clone if its "
            "data is not needed",
            format_id(record.origin->volume_id), record.name, format_id(volume_id));
      }
    }
    return {};
  }

  bool has_namesake(const VolumeRecord& record) const {
    return std::ranges::any_of(volumes_, [&](const auto& entry) {
      return entry.first != record.id && get_labeled_record(entry.second).name == record.name;
    });
  }

  // Cloning an attached volume changes none of its column states, so a parent's record may be
  // current in every other respect.
  Task<Result<void>> mark_parents() {
    for (const auto& [volume_id, evidence] : volumes_) {
      parent_ids_.insert(get_labeled_record(evidence).origin.value_or(CloneOrigin()).volume_id);
    }
    const auto mark_parent = [this](VolumeRecord& record) -> Result<void> {
      if (parent_ids_.contains(record.id) && !std::exchange(record.has_had_clones, true)) {
        ++record.reclaim_request_count;
      }
      return {};
    };
    for (const auto& [name, volume_id] : name_owners_) {
      if (parent_ids_.contains(volume_id) && !volumes_.contains(volume_id)) {
        const auto record = co_await update_unchecked_volume(metadata_, name, mark_parent);
        if (!has_error_code(record, ErrorCode::NotFound)) {
          FIRN_CO_RETURN_IF_ERROR(record);
        }
      }
    }
    co_return {};
  }

  // The mark keeps the name reserved, and the parent of a clone in existence.
  Task<Result<void>> remove_record(const KeyValue& entry) {
    FIRN_CO_RETURN_IF_ERROR(co_await set_incomplete(true));
    const std::optional<std::string> no_value;
    FIRN_CO_RETURN_IF_ERROR(record_write_conflict(
        co_await metadata_.compare_and_swap(entry.key, entry.revision, no_value)));
    co_return {};
  }

  Result<void> add_backup_evidence(const std::set<VolumeId>& recorded_ids) {
    for (size_t index = 0; options_.backup && index < options_.backup->content.entries.size();
         ++index) {
      const KeyValue& entry = options_.backup->content.entries[index];
      if (!entry.key.starts_with(VolumeRecord::kPrefix)) {
        continue;
      }
      const Result<VolumeRecord> record = decode_record<VolumeRecord>(*entry.value);
      FIRN_RETURN_IF_ERROR(record);
      if (volumes_.contains(record->id) ||
          (!recorded_ids.contains(record->id) && !has_dropped_column(*record, {}))) {
        add_record_evidence(volumes_[record->id], *record, entry.revision);
      } else if (!recorded_ids.contains(record->id) &&
                 std::ranges::count(report_.deleted_volume_names, record->name) == 0) {
        report_.deleted_volume_names.push_back(record->name);
      }
    }
    return {};
  }

  bool has_dropped_column(const VolumeRecord& record, const VolumeEvidence& evidence) const {
    const std::set<DiskId> no_replicas;
    for (uint32_t index = 0; index < record.columns.size(); ++index) {
      const auto replicas = evidence.replicas.find(index);
      if (is_column_dropped(record.columns[index],
                            replicas == evidence.replicas.end() ? no_replicas : replicas->second,
                            availability_)) {
        return true;
      }
    }
    return false;
  }

  Task<Result<void>> register_unknown_members() {
    std::set<DiskId> unknown_ids;
    for (const auto& [volume_id, evidence] : volumes_) {
      for (const auto& [index, membership] : evidence.memberships) {
        for (const ColumnMember& member : membership.members) {
          if (!disks_.contains(member.disk_id)) {
            unknown_ids.insert(member.disk_id);
          }
        }
      }
    }
    for (const DiskId disk_id : unknown_ids) {
      FIRN_CO_RETURN_IF_ERROR(co_await register_placeholder_disk(metadata_, disk_id));
      report_.silent_disk_ids.insert(disk_id);
    }
    co_return {};
  }

  size_t count_silent_servers() const {
    std::vector<DiskRecord> silent_disks;
    for (const DiskId disk_id : report_.silent_disk_ids) {
      const auto disk = disks_.find(disk_id);
      silent_disks.push_back(
          disk != disks_.end()
              ? disk->second
              : DiskRecord{.id = disk_id, .server_name = std::string(kPlaceholderServerName)});
    }
    return count_servers(silent_disks);
  }

  // A write set spans two servers, so silent disks of two servers may hold a volume of which no
  // responding disk knows. A store that is marked complete may be older than that volume.
  bool require_silent_disks() {
    if (count_silent_servers() < 2) {
      return false;
    }
    report_.required_disk_ids.insert(report_.silent_disk_ids.begin(),
                                     report_.silent_disk_ids.end());
    return true;
  }

  // The mark lets creations take any name that has no record.
  Task<Result<void>> mark_complete() {
    const auto records = co_await list_records<DiskRecord>(metadata_);
    FIRN_CO_RETURN_IF_ERROR(records);
    has_unsurveyed_disks_ = std::ranges::any_of(*records, [this](const DiskRecord& record) {
      return !disks_.contains(record.id) && record.server_name != kPlaceholderServerName &&
             record.state != DiskState::Lost;
    });
    if (has_unsurveyed_disks_) {
      co_return {};
    }
    const Result<KeyValue> state = co_await metadata_.get(kRebuildStateKey);
    FIRN_CO_RETURN_IF_ERROR(state);
    // Without any mark, the next creation asks the disks that have registered by then.
    if (!state->value && !is_survey_conclusive_) {
      co_return {};
    }
    co_return co_await set_incomplete(false);
  }

  Task<Result<void>> restore_or_defer_volume(VolumeId volume_id) {
    VolumeEvidence& evidence = volumes_.at(volume_id);
    const Result<VolumeRecord> record = co_await fence_volume(volume_id, evidence);
    if (record) {
      if (get_labeled_record(evidence).incoming) {
        report_.ended_migration_ids.insert(volume_id);
      }
      co_return co_await write_record(*record);
    }
    report_.deferred_volumes.push_back(
        {volume_id, get_labeled_record(evidence).name, record.error().message});
    co_return {};
  }

  // Disks that were lost together still agree on the membership of that time, and a member that is
  // lost or has dropped its column cannot contradict them. Requires that no active member is
  // silent.
  bool may_have_left_members(const VolumeEvidence& evidence) const {
    return std::ranges::any_of(evidence.memberships, [&](const auto& column) {
      const auto replicas = evidence.replicas.find(column.first);
      return std::ranges::any_of(column.second.members, [&](const ColumnMember& member) {
        const auto saved = inventory_.disks.find(member.disk_id);
        const bool was_lost =
            saved != inventory_.disks.end() && saved->second.state == DiskState::Lost;
        const bool lacks_column =
            replicas == evidence.replicas.end() || !replicas->second.contains(member.disk_id);
        return member.state == MemberState::Active && (was_lost || lacks_column);
      });
    });
  }

  // Only its own disks know a column's members. It counts as lost if the lost disks can have held a
  // write set, which spans two servers, and all other known disks respond.
  void add_lost_columns(VolumeEvidence& evidence) {
    const std::vector<uint32_t> indexes = evidence.list_missing_columns();
    std::vector<DiskRecord> lost_disks;
    lost_disks.reserve(availability_.lost_ids.size());
    for (const DiskId disk_id : availability_.lost_ids) {
      lost_disks.push_back(disks_.at(disk_id));
    }
    if (indexes.empty() || count_servers(lost_disks) < 2) {
      return;
    }
    report_.required_disk_ids.insert(report_.silent_disk_ids.begin(),
                                     report_.silent_disk_ids.end());
    if (report_.silent_disk_ids.empty()) {
      for (const uint32_t index : indexes) {
        evidence.memberships[index] = {.version = kUnknownColumnVersion};
      }
    }
  }

  Task<Result<VolumeRecord>> fence_volume(VolumeId volume_id, VolumeEvidence& evidence) {
    add_lost_columns(evidence);
    FIRN_CO_RETURN_IF_ERROR(check_evidence(evidence, availability_, report_.required_disk_ids));
    if (may_have_left_members(evidence) && require_silent_disks()) {
      co_return make_error(ErrorCode::Unavailable,
                           "a member was declared lost or lacks its column, so the silent disks "
                           "may have a later state");
    }
    const Result<Generation> generation = skip_rebuild_margin(evidence.generation);
    FIRN_CO_RETURN_IF_ERROR(generation);
    std::vector<ReplicaTarget> targets;
    for (const auto& [index, replicas] : evidence.replicas) {
      for (const DiskId disk_id : replicas) {
        const ColumnMembership& latest = evidence.memberships.at(index);
        if (const ColumnMember* member = latest.find_member(disk_id);
            member != nullptr && member->is_in_write_set()) {
          targets.push_back({disk_id, {volume_id, index}, {*generation, latest}});
        }
      }
    }
    const Step fence = [&](size_t index) { return fence_replica(targets[index], evidence); };
    FIRN_CO_RETURN_IF_ERROR(co_await run_in_parallel(targets.size(), targets.size(), fence));
    Result<VolumeRecord> record = derive_volume_record(evidence, *generation);
    FIRN_CO_RETURN_IF_ERROR(record);
    if (!record->is_retired()) {
      FIRN_CO_RETURN_IF_ERROR(validate_name("volume", record->name));
    }
    record->has_had_clones |= parent_ids_.contains(volume_id);
    // The label may miss a request. This one also keeps the tombstones of discarded clones.
    record->reclaim_request_count += record->has_had_clones ? 1 : 0;
    if (record->id != volume_id) {
      co_return make_error(ErrorCode::Corrupt, "the label belongs to volume {}",
                           format_id(record->id));
    }
    co_return record;
  }

  // A disk that has a higher version keeps it and rejects the request. Unlike Fence, ListReplica is
  // answered while the disk compares the column with members that may be down.
  Task<Result<void>> fence_replica(ReplicaTarget target, VolumeEvidence& evidence) {
    const ListReplicaRequest request{target, kLastStamp, kLastStamp};
    const auto reply = co_await call_disk(target.disk_id, request);
    if (!reply) {
      if (reply.error().code != ErrorCode::UnknownColumn && reply.error().code != ErrorCode::Busy) {
        report_.required_disk_ids.insert(target.disk_id);
      }
      co_return make_error(reply.error().code, "disk {}: {}", disks_.at(target.disk_id).name,
                           reply.error().message);
    }
    if (const std::optional<ColumnState>& state = reply->status.newer_state) {
      if (includes_fork(target.state, *state)) {
        target.state = *state;
        co_return co_await fence_replica(std::move(target), evidence);
      }
      co_return make_error(ErrorCode::Conflict, "column {} changed during the rebuild",
                           target.column_id.index);
    }
    if (reply->root) {
      const Result<Root> root = decode_envelope<Root>(reply->root->bytes.get_span());
      FIRN_CO_RETURN_IF_ERROR(root);
      evidence.add_root(*root);
    }
    co_return {};
  }

  Task<Result<void>> write_record(VolumeRecord record) {
    if (outdated_names_.contains(record.id)) {
      record.name = outdated_names_[record.id];
    } else if (name_owners_[record.name] != record.id) {
      record.name =
          fmt::format("{}-{}", record.name.substr(0, kNamePrefixLengthMax), format_id(record.id));
    }
    const RecordMutation<VolumeRecord> write =
        [&](std::optional<VolumeRecord>& stored) -> Result<void> {
      if (stored && stored->id != record.id) {
        return make_error(ErrorCode::Conflict,
                          "volume '{}' was created during the rebuild; repeat the command",
                          record.name);
      }
      if (!stored || stored->generation < record.generation) {
        if (stored) {
          keep_recorded_settings(record, *stored);
        }
        stored = record;
      }
      return {};
    };
    const auto stored = co_await update_record(metadata_, record.name, write, QuotaCheck::Skip);
    FIRN_CO_RETURN_IF_ERROR(stored);
    report_.restored_volumes.push_back(**stored);
    co_return {};
  }

  // Only its parent knows a clone whose disks are all silent.
  Task<Result<void>> defer_unrecorded_clones() {
    const Result<bool> is_incomplete = co_await is_rebuild_incomplete(metadata_);
    FIRN_CO_RETURN_IF_ERROR(is_incomplete);
    if (*is_incomplete) {
      auto clones = co_await find_unrecorded_clones(
          runtime_, metadata_, rpc_, availability_.lost_ids, options_.request_timeout);
      FIRN_CO_RETURN_IF_ERROR(clones);
      report_.deferred_volumes = std::move(*clones);
    }
    co_return {};
  }

  Runtime& runtime_;
  MetadataStore& metadata_;
  RpcClient& rpc_;
  const RebuildOptions options_;
  DiskInventory inventory_;
  std::map<DiskId, DiskRecord> disks_;
  DiskAvailability availability_;
  std::map<VolumeId, VolumeEvidence> volumes_;
  std::map<std::string, VolumeId> name_owners_;
  std::map<VolumeId, std::string> outdated_names_;
  std::set<VolumeId> parent_ids_;  // The origins of clones.
  Revision survey_revision_ = 0;   // Of the store, before the survey.
  bool is_survey_conclusive_ = false;
  bool has_unsurveyed_disks_ = false;
  bool has_write_conflict_ = false;
  RebuildReport report_;
};

}  // namespace

Task<Result<RebuildReport>> rebuild_metadata(Runtime& runtime, MetadataStore& metadata,
                                             RpcClient& rpc, RebuildOptions options) {
  std::vector<VolumeRecord> restored_volumes;
  std::set<VolumeId> ended_migration_ids;
  for (int conflict_count = 0;;) {
    MetadataRebuilder rebuilder(runtime, metadata, rpc, options);
    Result<RebuildReport> report = co_await rebuilder.rebuild();
    if (!report && rebuilder.has_write_conflict() && ++conflict_count < kConflictCountMax) {
      continue;
    }
    FIRN_CO_RETURN_IF_ERROR(report);
    report->current_volume_count -= std::min(report->current_volume_count, restored_volumes.size());
    std::ranges::move(report->restored_volumes, std::back_inserter(restored_volumes));
    ended_migration_ids.merge(report->ended_migration_ids);
    if (!rebuilder.has_unsurveyed_disks()) {
      report->ended_migration_ids = std::move(ended_migration_ids);
      report->restored_volumes = std::move(restored_volumes);
      co_return report;
    }
  }
}

}  // namespace firn
