#include "metadata/project_records.h"

#include <algorithm>
#include <set>

#include "metadata/lost_keys.h"

namespace firn {
namespace {

std::string get_project_tombstone_key(uint64_t project_id) {
  return std::string(kProjectTombstonePrefix) + format_id(project_id);
}

// Returns the latest copy of `project` that a storage server has reported, if any.
Task<Result<std::optional<ProjectRecord>>> find_lost_project(MetadataStore& store,
                                                             ProjectIdentity project) {
  const Result<KeyValueList> copies = co_await store.list(std::string(kLostKeyPrefix));
  FIRN_CO_RETURN_IF_ERROR(copies);
  std::optional<ProjectRecord> latest;
  for (const KeyValue& entry : copies->entries) {
    const KeyCopy copy = decode_key_copy(entry).value_or(KeyCopy());
    if (copy.key == get_record_key<ProjectRecord>(project.name)) {
      const Result<ProjectRecord> record = decode_record<ProjectRecord>(copy.value);
      if (record && record->id == project.id) {
        latest = *record;
      }
    }
  }
  co_return latest;
}

// Fails with ErrorCode::Conflict if a key has changed meanwhile. As for a deletion, the records of
// the projects are read before those of the volumes.
Task<Result<void>> try_renew_projects(MetadataStore& store, Runtime& runtime) {
  const Result<KeyValueList> marks = co_await store.list(std::string(kUnprovenProjectPrefix));
  FIRN_CO_RETURN_IF_ERROR(marks);
  if (marks->entries.empty()) {
    co_return Result<void>();
  }
  const Result<KeyValueList> projects = co_await store.list(std::string(ProjectRecord::kPrefix));
  FIRN_CO_RETURN_IF_ERROR(projects);
  const auto volumes = co_await list_readable_records<VolumeRecord>(store);
  FIRN_CO_RETURN_IF_ERROR(volumes);
  std::set<std::string> used_names;
  for (const VolumeRecord& volume : volumes->records) {
    if (!volume.is_retired()) {
      used_names.insert(volume.project);
    }
  }
  for (const KeyValue& mark : marks->entries) {
    std::vector<KeyValue> writes(1, KeyValue{mark.key, std::nullopt, mark.revision});
    const std::string name = mark.key.substr(kUnprovenProjectPrefix.size());
    const auto entry =
        std::ranges::find(projects->entries, get_record_key<ProjectRecord>(name), &KeyValue::key);
    Result<ProjectRecord> project = decode_record<ProjectRecord>(
        entry == projects->entries.end() ? "" : entry->value.value_or(""));
    if (project && format_id(project->id) == mark.value && !used_names.contains(name)) {
      Result<KeyValue> tombstone = co_await store.get(get_project_tombstone_key(project->id));
      FIRN_CO_RETURN_IF_ERROR(tombstone);
      tombstone->value = name;
      writes.push_back(*tombstone);
      project->id = std::max<uint64_t>(runtime.generate_random(), 1);
      writes.push_back({entry->key, encode_record(*project), entry->revision});
    }
    FIRN_CO_RETURN_IF_ERROR(co_await store.commit_writes(std::move(writes)));
  }
  co_return Result<void>();
}

}  // namespace

Task<Result<bool>> is_project_deleted(MetadataStore& store, uint64_t project_id) {
  const Result<KeyValue> tombstone = co_await store.get(get_project_tombstone_key(project_id));
  FIRN_CO_RETURN_IF_ERROR(tombstone);
  co_return tombstone->value.has_value();
}

Task<Result<void>> confirm_project(MetadataStore& store, ProjectIdentity project) {
  if (project.name.empty()) {
    co_return Result<void>();
  }
  const std::string key = get_record_key<ProjectRecord>(project.name);
  const Result<KeyValue> entry = co_await store.get(key);
  FIRN_CO_RETURN_IF_ERROR(entry);
  if (entry->value) {
    // After a conflict the record has a new revision too, or it is deleted.
    const Result<Revision> revision =
        co_await store.compare_and_swap(key, entry->revision, entry->value);
    if (!has_error_code(revision, ErrorCode::Conflict)) {
      FIRN_CO_RETURN_IF_ERROR(revision);
    }
  }
  co_return co_await check_project_not_deleted(store, project);
}

Task<Result<void>> check_project_not_deleted(MetadataStore& store, ProjectIdentity project) {
  const Result<bool> is_deleted = co_await is_project_deleted(store, project.id);
  FIRN_CO_RETURN_IF_ERROR(is_deleted);
  if (*is_deleted) {
    co_return make_error(ErrorCode::NotFound, "project '{}' was deleted", project.name);
  }
  co_return Result<void>();
}

Task<Result<void>> delete_project_record(MetadataStore& store, ProjectIdentity project) {
  const std::string key = get_record_key<ProjectRecord>(project.name);
  const std::string tombstone_key = get_project_tombstone_key(project.id);
  while (true) {
    const Result<KeyValue> entry = co_await store.get(key);
    FIRN_CO_RETURN_IF_ERROR(entry);
    const auto record = decode_optional_record<ProjectRecord>(*entry);
    FIRN_CO_RETURN_IF_ERROR(record);
    if (!*record || (*record)->id != project.id) {
      co_return Result<void>();
    }
    // A record that cannot be decoded may be in the project.
    const auto volumes = co_await list_records<VolumeRecord>(store);
    FIRN_CO_RETURN_IF_ERROR(volumes);
    const auto volume_count = std::ranges::count_if(*volumes, [&](const VolumeRecord& volume) {
      return volume.project == project.name && !volume.is_retired();
    });
    if (volume_count != 0) {
      co_return make_error(ErrorCode::Conflict,
                           "project '{}' has {} volumes; delete them, or move them with `firn "
                           "volume set --project`",
                           project.name, volume_count);
    }
    // A backup can restore a record next to its tombstone.
    const Result<bool> has_tombstone = co_await is_project_deleted(store, project.id);
    FIRN_CO_RETURN_IF_ERROR(has_tombstone);
    auto removal = *has_tombstone
                       ? store.compare_and_swap(key, entry->revision, std::nullopt)
                       : store.compare_and_move(key, entry->revision, tombstone_key, project.name);
    const Result<Revision> revision = co_await removal;
    if (!has_error_code(revision, ErrorCode::Conflict)) {
      FIRN_CO_RETURN_IF_ERROR(revision);
      co_return Result<void>();
    }
  }
}

Task<Result<void>> remove_deleted_projects(MetadataStore& store) {
  const auto listing = co_await list_readable_records<ProjectRecord>(store);
  FIRN_CO_RETURN_IF_ERROR(listing);
  for (const ProjectRecord& record : listing->records) {
    const Result<bool> is_deleted = co_await is_project_deleted(store, record.id);
    FIRN_CO_RETURN_IF_ERROR(is_deleted);
    if (*is_deleted) {
      const ProjectIdentity project{record.name, record.id};
      const Result<void> removed = co_await delete_project_record(store, project);
      if (!has_error_code(removed, ErrorCode::Conflict)) {
        FIRN_CO_RETURN_IF_ERROR(removed);
      }
    }
  }
  co_return Result<void>();
}

Task<Result<std::multimap<std::string, uint64_t>>> list_assigned_projects(MetadataStore& store) {
  const auto volumes = co_await list_readable_records<VolumeRecord>(store);
  FIRN_CO_RETURN_IF_ERROR(volumes);
  const Result<KeyValueList> tombstones = co_await store.list(std::string(kProjectTombstonePrefix));
  FIRN_CO_RETURN_IF_ERROR(tombstones);
  std::multimap<std::string, uint64_t> projects;
  std::set<uint64_t> listed_ids = {0};
  for (const VolumeRecord& volume : volumes->records) {
    const ProjectIdentity project = volume.get_project();
    if (!volume.is_retired() && listed_ids.insert(project.id).second &&
        !std::ranges::binary_search(tombstones->entries, get_project_tombstone_key(project.id), {},
                                    &KeyValue::key)) {
      projects.emplace(project.name, project.id);
    }
  }
  co_return projects;
}

Task<Result<void>> restore_project_ids(MetadataStore& store) {
  const auto records = co_await list_readable_records<ProjectRecord>(store);
  FIRN_CO_RETURN_IF_ERROR(records);
  if (records->records.empty()) {
    co_return Result<void>();
  }
  const auto assigned = co_await list_assigned_projects(store);
  FIRN_CO_RETURN_IF_ERROR(assigned);
  for (const ProjectRecord& listed : records->records) {
    // Several ids do not show which project is the latest.
    if (assigned->count(listed.name) != 1 || assigned->find(listed.name)->second == listed.id) {
      continue;
    }
    const ProjectIdentity project{listed.name, assigned->find(listed.name)->second};
    const auto copy = co_await find_lost_project(store, project);
    FIRN_CO_RETURN_IF_ERROR(copy);
    const RecordMutation<ProjectRecord> replace_id = [&](std::optional<ProjectRecord>& record) {
      if (record && record->id == listed.id) {
        record = copy->value_or(*record);
        record->id = project.id;
      }
      return Result<void>();
    };
    const auto updated = co_await update_record(store, listed.name, replace_id);
    FIRN_CO_RETURN_IF_ERROR(updated);
  }
  co_return Result<void>();
}

Task<Result<void>> restore_saved_project(MetadataStore& store, ProjectRecord saved) {
  Result<KeyValue> mark = co_await store.get(std::string(kUnprovenProjectPrefix) + saved.name);
  FIRN_CO_RETURN_IF_ERROR(mark);
  mark->value = format_id(saved.id);
  std::vector<KeyValue> writes(1, *mark);
  writes.push_back({get_record_key<ProjectRecord>(saved.name), encode_record(saved), 0});
  const Result<Revision> revision = co_await store.commit_writes(std::move(writes));
  if (!has_error_code(revision, ErrorCode::Conflict)) {
    FIRN_CO_RETURN_IF_ERROR(revision);
  }
  co_return Result<void>();
}

Task<Result<void>> renew_unproven_projects(MetadataStore& store, Runtime& runtime) {
  while (true) {
    const Result<void> renewed = co_await try_renew_projects(store, runtime);
    if (!has_error_code(renewed, ErrorCode::Conflict)) {
      co_return renewed;
    }
  }
}

}  // namespace firn
