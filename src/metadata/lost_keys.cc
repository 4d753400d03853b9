#include "metadata/lost_keys.h"

#include <algorithm>

#include "metadata/key_creation.h"
#include "metadata/project_records.h"

namespace firn {
namespace {

std::string get_copy_prefix(Revision revision) {
  return std::string(kLostKeyPrefix) + format_id(revision) + "/";
}

}  // namespace

Task<Result<void>> report_lost_key(MetadataStore& store, KeyValue saved) {
  const std::string prefix =
      saved.key.starts_with(kProjectTombstonePrefix) ? "" : get_copy_prefix(saved.revision);
  return create_key(store, prefix + saved.key, saved.value.value_or(""));
}

Task<Result<void>> restore_lost_keys(MetadataStore& store) {
  Result<KeyValueList> copies = co_await store.list(std::string(kLostKeyPrefix));
  FIRN_CO_RETURN_IF_ERROR(copies);
  if (copies->entries.empty()) {
    co_return {};
  }
  const auto assigned = co_await list_assigned_projects(store);
  FIRN_CO_RETURN_IF_ERROR(assigned);
  const auto is_assigned_project = [&](const std::string& value) {
    const Result<ProjectRecord> project = decode_record<ProjectRecord>(value);
    return project && std::ranges::any_of(*assigned, [&](const auto& entry) {
             return entry.second == project->id;
           });
  };
  const std::optional<std::string> no_value;
  std::ranges::reverse(copies->entries);
  for (const KeyValue& copy : copies->entries) {
    const std::string key = copy.key.substr(std::min(copy.key.size(), get_copy_prefix(0).size()));
    if (key.starts_with(DefaultsRecord::kPrefix) ||
        (key.starts_with(ProjectRecord::kPrefix) && is_assigned_project(*copy.value))) {
      FIRN_CO_RETURN_IF_ERROR(co_await create_key(store, key, *copy.value));
    }
    const Result<Revision> deleted =
        co_await store.compare_and_swap(copy.key, copy.revision, no_value);
    if (!has_error_code(deleted, ErrorCode::Conflict)) {
      FIRN_CO_RETURN_IF_ERROR(deleted);
    }
  }
  co_return {};
}

}  // namespace firn
