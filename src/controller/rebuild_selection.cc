#include "controller/rebuild_selection.h"

#include <algorithm>

#include "controller/label_publisher.h"
#include "controller/rebuild_survey.h"
#include "controller/tombstone_archive.h"
#include "metadata/key_creation.h"
#include "metadata/outdated_record.h"

namespace firn {
namespace {

// The disks learn only what the store has committed, so this proves that the store was rolled back.
bool is_behind_disks(const VolumeRecord& record, const VolumeEvidence& evidence) {
  return record.is_outdated || evidence.generation > record.generation ||
         record.get_settings_stamp().lacks_change_of(evidence.settings.get_settings_stamp()) ||
         std::ranges::any_of(evidence.memberships, [&](const auto& entry) {
           return is_membership_behind(record, entry.first, entry.second);
         });
}

// Finds a rollback over changes that increment no generation, such as a resize. A label shows the
// record as of the label's revision. One beyond `store_revision` would also block later labels.
bool is_behind_label(const VolumeRecord& record, Revision record_revision, Revision store_revision,
                     const VolumeEvidence& evidence) {
  const VolumeLabel stored = make_volume_label(record, record_revision);
  return evidence.label && evidence.label->is_newer_than(stored) &&
         (encode_record(evidence.get_labeled_record()) != stored.record ||
          evidence.label->revision > store_revision);
}

void add_record_evidence(VolumeEvidence& evidence, const VolumeRecord& record, Revision revision) {
  if (is_unlabeled(record) && evidence.label) {
    evidence.generation = std::max(evidence.generation, record.generation);
  } else {
    evidence.add_recorded_label(make_volume_label(record, revision));
  }
  for (uint32_t index = 0; index < record.columns.size(); ++index) {
    // Disks with a higher generation have refused every version since the rollback.
    if (evidence.column_generations[index] <= record.generation) {
      evidence.add_state(index, {record.generation, record.columns[index]});
    }
  }
}

bool has_dropped_column(const RebuildPass& pass, const VolumeRecord& record,
                        const VolumeEvidence& evidence) {
  const std::set<DiskId> no_replicas;
  for (uint32_t index = 0; index < record.columns.size(); ++index) {
    const auto replicas = evidence.replicas.find(index);
    if (is_column_dropped(record.columns[index],
                          replicas == evidence.replicas.end() ? no_replicas : replicas->second,
                          pass.availability)) {
      return true;
    }
  }
  return false;
}

bool has_namesake(const RebuildPass& pass, const VolumeRecord& record) {
  return std::ranges::any_of(pass.volumes, [&](const auto& entry) {
    return entry.first != record.id && entry.second.get_labeled_record().name == record.name;
  });
}

// A deleted volume keeps the data that its clones inherit, until its disks drop its columns.
Result<void> check_discards(const RebuildPass& pass, const KeyValueList& content) {
  if (pass.options.discarded_ids.empty()) {
    return {};
  }
  std::map<VolumeId, VolumeRecord> records;
  for (const auto& [volume_id, evidence] : pass.volumes) {
    records[volume_id] = evidence.get_labeled_record();
  }
  const auto holds_data = [&](VolumeId volume_id) {
    const auto evidence = pass.volumes.find(volume_id);
    return !has_tombstone(content, volume_id) &&
           (evidence == pass.volumes.end() ||
            !has_dropped_latest_column(evidence->second, pass.availability));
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
    const bool is_discarded = pass.options.discarded_ids.contains(volume_id);
    if (is_discarded && record.has_had_clones && count_silent_servers(pass) >= 2) {
      return make_error(ErrorCode::Conflict,
                        "nothing was discarded, because the silent disks may hold a clone of "
                        "volume {}; start their servers, or declare them lost",
                        format_id(volume_id));
    }
    if (!is_discarded && record.origin &&
        pass.options.discarded_ids.contains(record.origin->volume_id) &&
        holds_data(record.origin->volume_id)) {
      return make_error(
          ErrorCode::Conflict,
          "nothing was discarded, because volume {} holds data of its clone '{}' ({}); start the "
          "servers of its disks, or declare those lost that are gone{}",
          format_id(record.origin->volume_id), record.name, format_id(volume_id),
          record.lifecycle == VolumeLifecycle::Creating
              ? "; delete that clone only if its creation never succeeded"
              : "");
    }
  }
  return {};
}

// Cloning an attached volume changes none of its column states, so a parent's record may be
// current in every other respect.
Task<Result<void>> mark_parents(RebuildPass& pass) {
  for (const auto& [volume_id, evidence] : pass.volumes) {
    pass.parent_ids.insert(evidence.get_labeled_record().origin.value_or(CloneOrigin()).volume_id);
  }
  const auto mark_parent = [&](VolumeRecord& record) -> Result<void> {
    if (pass.parent_ids.contains(record.id) && !std::exchange(record.has_had_clones, true)) {
      ++record.reclaim_request_count;
    }
    return {};
  };
  for (const auto& [name, volume_id] : pass.name_owners) {
    if (pass.parent_ids.contains(volume_id) && !pass.volumes.contains(volume_id)) {
      const auto record = co_await update_unchecked_volume(pass.metadata, name, mark_parent);
      if (!has_error_code(record, ErrorCode::NotFound)) {
        FIRN_CO_RETURN_IF_ERROR(record);
      }
    }
  }
  co_return {};
}

// The mark keeps the name reserved, and the parent of a clone in existence.
Task<Result<void>> remove_record(RebuildPass& pass, const KeyValue& entry) {
  FIRN_CO_RETURN_IF_ERROR(co_await pass.set_incomplete(true));
  const std::optional<std::string> no_value;
  FIRN_CO_RETURN_IF_ERROR(pass.record_write_conflict(
      co_await pass.metadata.compare_and_swap(entry.key, entry.revision, no_value)));
  co_return {};
}

Result<void> add_backup_evidence(RebuildPass& pass, const std::set<VolumeId>& recorded_ids) {
  for (size_t index = 0; pass.options.backup && index < pass.options.backup->content.entries.size();
       ++index) {
    const KeyValue& entry = pass.options.backup->content.entries[index];
    if (!entry.key.starts_with(VolumeRecord::kPrefix)) {
      continue;
    }
    const Result<VolumeRecord> record = decode_record<VolumeRecord>(*entry.value);
    FIRN_RETURN_IF_ERROR(record);
    if (pass.volumes.contains(record->id) ||
        (!recorded_ids.contains(record->id) && !has_dropped_column(pass, *record, {}))) {
      add_record_evidence(pass.volumes[record->id], *record, entry.revision);
    } else if (!recorded_ids.contains(record->id) &&
               std::ranges::count(pass.report.deleted_volume_names, record->name) == 0) {
      pass.report.deleted_volume_names.push_back(record->name);
    }
  }
  return {};
}

}  // namespace

Task<Result<void>> select_volumes(RebuildPass& pass) {
  const Result<KeyValueList> content = co_await pass.metadata.list("");
  FIRN_CO_RETURN_IF_ERROR(content);
  std::set<std::string> keys;
  for (const KeyValue& entry : content->entries) {
    keys.insert(entry.key);
  }
  FIRN_CO_RETURN_IF_ERROR(check_discards(pass, *content));
  std::set<VolumeId> recorded_ids;
  for (const KeyValue& entry : content->entries) {
    if (!entry.key.starts_with(VolumeRecord::kPrefix)) {
      continue;
    }
    const Result<VolumeRecord> record = decode_record<VolumeRecord>(*entry.value);
    FIRN_CO_RETURN_IF_ERROR(record);
    VolumeEvidence& evidence = pass.volumes[record->id];
    // The survey shows nothing about a volume that was created or changed after it began.
    const bool is_dropped = entry.revision <= pass.survey_revision &&
                            record->lifecycle != VolumeLifecycle::Creating &&
                            !keys.contains(get_tombstone_key(record->id)) &&
                            has_dropped_column(pass, *record, evidence);
    const bool is_outdated = is_dropped || is_behind_disks(*record, evidence) ||
                             is_behind_label(*record, entry.revision, content->revision, evidence);
    const bool is_deleted = is_dropped && evidence.replicas.empty();
    const bool is_discarded = is_outdated && pass.options.discarded_ids.contains(record->id);
    // The volume was deleted since, and remains under another key for its clones.
    const bool is_retired =
        is_outdated && !record->is_retired() && evidence.get_labeled_record().is_retired();
    // Its old name may be that of another volume by now.
    const VolumeRecord labeled = is_outdated ? evidence.get_labeled_record() : VolumeRecord();
    const bool is_renamed =
        labeled.settings_version > record->settings_version && labeled.name != record->name;
    // What remains of a deleted volume must not keep the name from its successor.
    const bool is_succeeded = is_dropped &&
                              has_dropped_latest_column(evidence, pass.availability) &&
                              has_namesake(pass, *record);
    // Only a discard writes a tombstone, so disks that register later can restore the others.
    if (is_deleted || is_discarded || is_retired || is_renamed || is_succeeded) {
      FIRN_CO_RETURN_IF_ERROR(co_await remove_record(pass, entry));
      if (is_deleted) {
        pass.volumes.erase(record->id);
        pass.report.deleted_volume_names.push_back(record->name);
      }
      continue;
    }
    pass.name_owners[record->name] = record->id;
    recorded_ids.insert(record->id);
    pass.parent_ids.insert(record->origin.value_or(CloneOrigin()).volume_id);
    if (is_outdated) {
      add_record_evidence(evidence, *record, entry.revision);
      pass.outdated_names[record->id] = record->name;
    } else {
      pass.volumes.erase(record->id);
      ++pass.report.current_volume_count;
    }
  }
  FIRN_CO_RETURN_IF_ERROR(add_backup_evidence(pass, recorded_ids));
  FIRN_CO_RETURN_IF_ERROR(co_await mark_parents(pass));
  for (const VolumeId volume_id : pass.options.discarded_ids) {
    if (recorded_ids.contains(volume_id)) {
      co_return make_error(ErrorCode::Conflict,
                           "volume {} has a record; delete it with `firn volume delete`",
                           format_id(volume_id));
    }
    const std::string key = get_tombstone_key(volume_id);
    FIRN_CO_RETURN_IF_ERROR(co_await create_key(pass.metadata, key, "discarded"));
    keys.insert(key);
  }
  const std::set<VolumeId> archived_ids = decode_archived_ids(content->entries);
  std::erase_if(pass.volumes, [&](const auto& entry) {
    return keys.contains(get_tombstone_key(entry.first)) || archived_ids.contains(entry.first);
  });
  co_return {};
}

}  // namespace firn
