#include "metadata/lost_keys.h"

#include <algorithm>

#include "metadata/key_creation.h"
#include "metadata/project_records.h"

namespace firn {
namespace {

constexpr size_t kIdLength = 16;
constexpr size_t kVersionLength = 2 * (kIdLength + 1);

Task<Result<bool>> is_obsolete(MetadataStore& store, KeyCopy copy) {
  const Result<ProjectRecord> project = decode_record<ProjectRecord>(copy.value);
  if (copy.key.starts_with(ProjectRecord::kPrefix) && project) {
    co_return co_await is_project_deleted(store, project->id);
  }
  co_return false;
}

// `copies` are in the order of their keys.
Task<Result<void>> restore_assigned_projects(MetadataStore& store, std::vector<KeyValue> copies) {
  const auto volumes = co_await list_readable_records<VolumeRecord>(store);
  FIRN_CO_RETURN_IF_ERROR(volumes);
  const auto is_assigned_project = [&](const std::string& value) {
    const Result<ProjectRecord> project = decode_record<ProjectRecord>(value);
    return project && std::ranges::any_of(volumes->records, [&](const VolumeRecord& volume) {
             // Commit 5078e2d recorded only the name.
             const ProjectIdentity assigned = volume.get_project();
             return !volume.is_retired() && (assigned.id == 0 ? assigned.name == project->name
                                                              : assigned.id == project->id);
           });
  };
  std::ranges::reverse(copies);
  for (const KeyValue& entry : copies) {
    const KeyCopy copy = decode_key_copy(entry).value_or(KeyCopy());
    const Result<bool> obsolete = co_await is_obsolete(store, copy);
    FIRN_CO_RETURN_IF_ERROR(obsolete);
    if (!*obsolete && copy.key.starts_with(ProjectRecord::kPrefix) &&
        is_assigned_project(copy.value)) {
      FIRN_CO_RETURN_IF_ERROR(co_await create_key(store, copy.key, copy.value));
    }
  }
  co_return {};
}

}  // namespace

std::string format_store_version(StoreVersion version) {
  return fmt::format("{}/{}/", format_id(version.store_id), format_id(version.revision));
}

std::optional<StoreVersion> parse_store_version(std::string_view text) {
  if (text.size() < kVersionLength) {
    return std::nullopt;
  }
  const Result<uint64_t> store_id = parse_id(text.substr(0, kIdLength));
  const Result<uint64_t> revision = parse_id(text.substr(kIdLength + 1, kIdLength));
  if (!store_id || !revision) {
    return std::nullopt;
  }
  return StoreVersion{*store_id, static_cast<Revision>(*revision)};
}

KeyValue encode_key_copy(const KeyCopy& copy) {
  return {std::string(kLostKeyPrefix) + format_store_version(copy.version) + copy.key, copy.value};
}

std::optional<KeyCopy> decode_key_copy(const KeyValue& entry) {
  if (!entry.key.starts_with(kLostKeyPrefix)) {
    return std::nullopt;
  }
  const std::string name = entry.key.substr(kLostKeyPrefix.size());
  const std::optional<StoreVersion> version = parse_store_version(name);
  if (!version) {
    return std::nullopt;
  }
  return KeyCopy{*version, name.substr(kVersionLength), entry.value.value_or("")};
}

Task<Result<bool>> report_lost_key(MetadataStore& store, KeyCopy copy) {
  const Result<bool> obsolete = co_await is_obsolete(store, copy);
  FIRN_CO_RETURN_IF_ERROR(obsolete);
  if (!*obsolete) {
    FIRN_CO_RETURN_IF_ERROR(co_await create_key(store, encode_key_copy(copy).key, copy.value));
  }
  co_return !*obsolete;
}

Task<Result<bool>> is_entry_older(MetadataStore& store, KeyValue entry, KeyCopy copy) {
  const Result<StoreVersion> origin = co_await get_store_origin(store);
  FIRN_CO_RETURN_IF_ERROR(origin);
  // A write under the current id follows every copy under an earlier id.
  const bool is_comparable =
      copy.version.store_id == origin->store_id || entry.revision < origin->revision;
  co_return is_comparable&& entry.revision < copy.version.revision;
}

Task<Result<KeyValue>> find_lost_defaults(MetadataStore& store) {
  const Result<KeyValueList> copies = co_await store.list(std::string(kLostKeyPrefix));
  FIRN_CO_RETURN_IF_ERROR(copies);
  std::optional<KeyCopy> latest;
  for (const KeyValue& entry : copies->entries) {
    const std::optional<KeyCopy> copy = decode_key_copy(entry);
    if (copy && copy->key.starts_with(DefaultsRecord::kPrefix)) {
      latest = copy;
    }
  }
  if (!latest) {
    co_return KeyValue();
  }
  const Result<KeyValue> stored = co_await store.get(latest->key);
  FIRN_CO_RETURN_IF_ERROR(stored);
  const Result<bool> is_older = co_await is_entry_older(store, *stored, *latest);
  FIRN_CO_RETURN_IF_ERROR(is_older);
  KeyValue lost = *stored;
  lost.key = latest->key;
  lost.value = !stored->value || *is_older ? std::optional(latest->value) : std::nullopt;
  co_return lost;
}

Task<Result<void>> restore_lost_defaults(MetadataStore& store) {
  const Result<KeyValue> lost = co_await find_lost_defaults(store);
  FIRN_CO_RETURN_IF_ERROR(lost);
  if (lost->value) {
    const auto written = co_await store.compare_and_swap(lost->key, lost->revision, lost->value);
    if (!has_error_code(written, ErrorCode::Conflict)) {
      FIRN_CO_RETURN_IF_ERROR(written);
    }
  }
  co_return {};
}

Task<Result<void>> restore_lost_projects(MetadataStore& store) {
  Result<KeyValueList> copies = co_await store.list(std::string(kLostKeyPrefix));
  FIRN_CO_RETURN_IF_ERROR(copies);
  co_return co_await restore_assigned_projects(store, std::move(copies->entries));
}

Task<Result<void>> restore_lost_keys(MetadataStore& store) {
  const Result<KeyValueList> copies = co_await store.list(std::string(kLostKeyPrefix));
  FIRN_CO_RETURN_IF_ERROR(copies);
  if (copies->entries.empty()) {
    co_return {};
  }
  FIRN_CO_RETURN_IF_ERROR(co_await restore_lost_defaults(store));
  FIRN_CO_RETURN_IF_ERROR(co_await restore_assigned_projects(store, copies->entries));
  const std::optional<std::string> no_value;
  for (const KeyValue& entry : copies->entries) {
    const Result<Revision> deleted =
        co_await store.compare_and_swap(entry.key, entry.revision, no_value);
    if (!has_error_code(deleted, ErrorCode::Conflict)) {
      FIRN_CO_RETURN_IF_ERROR(deleted);
    }
  }
  co_return {};
}

}  // namespace firn
