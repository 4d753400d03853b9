#include "saved_metadata/saved_keys.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

#include "base/units.h"
#include "controller/metadata_backup.h"
#include "metadata/key_creation.h"
#include "metadata/provisioning_records.h"
#include "rpc/history_messages.h"

namespace firn {
namespace {

// An older store may have a deleted project under the name of the one in `copy`.
bool has_other_project(const KeyValue& entry, const KeyCopy& copy) {
  if (!entry.key.starts_with(ProjectRecord::kPrefix)) {
    return false;
  }
  const Result<ProjectRecord> stored = decode_record<ProjectRecord>(entry.value.value_or(""));
  const Result<ProjectRecord> saved = decode_record<ProjectRecord>(copy.value);
  return stored && saved && stored->id != saved->id;
}

}  // namespace

SavedKeys::SavedKeys(MetadataStore& metadata, std::string_view prefix, Path path, KeyKind kind)
    : metadata_(metadata), prefix_(prefix), path_(std::move(path)), kind_(kind) {
  if (const auto saved = decode_metadata_backup(read_file(path_, kGiB).value_or(""))) {
    for (const KeyValue& entry : saved->content.entries) {
      if (const std::optional<KeyCopy> copy = decode_key_copy(entry)) {
        entries_[copy->key] = *copy;
      }
    }
  }
}

bool SavedKeys::has_saved_keys(uint32_t key_checksum) const {
  return is_saved_ && compute_key_checksum(std::views::keys(entries_)) == key_checksum;
}

// Returns the listing of the prefix, without defaults that are older than the saved ones.
Task<Result<KeyValueList>> SavedKeys::restore_missing_keys() {
  // Before the listing, so that no copy follows it.
  const std::map<std::string, KeyCopy> copies = entries_;
  Result<KeyValueList> listing = co_await metadata_.list(prefix_);
  FIRN_CO_RETURN_IF_ERROR(listing);
  for (const auto& [key, copy] : copies) {
    const auto entry = std::ranges::lower_bound(listing->entries, key, {}, &KeyValue::key);
    bool is_lost =
        entry == listing->entries.end() || entry->key != key || has_other_project(*entry, copy);
    if (!is_lost && key.starts_with(DefaultsRecord::kPrefix) && entry->value != copy.value) {
      const Result<bool> is_older = co_await is_entry_older(metadata_, *entry, copy);
      FIRN_CO_RETURN_IF_ERROR(is_older);
      is_lost = *is_older;
      if (is_lost) {
        listing->entries.erase(entry);
      }
    }
    if (is_lost) {
      const Result<bool> is_needed = co_await restore_key(copy);
      FIRN_CO_RETURN_IF_ERROR(is_needed);
      if (!*is_needed) {
        entries_.erase(key);
      }
    }
  }
  co_return listing;
}

Task<Result<void>> SavedKeys::report_to_store() {
  FIRN_CO_RETURN_IF_ERROR(co_await restore_missing_keys());
  co_return {};
}

Task<Result<void>> SavedKeys::compare_with_store() {
  const std::map<std::string, KeyCopy> previous_entries = entries_;
  const Result<KeyValueList> listing = co_await restore_missing_keys();
  FIRN_CO_RETURN_IF_ERROR(listing);
  const Result<StoreVersion> version = co_await get_store_version(metadata_);
  FIRN_CO_RETURN_IF_ERROR(version);
  store_id_ = version->store_id;
  apply_changes(*listing);
  if (entries_ != previous_entries || !is_saved_) {
    save_copies();
  }
  co_return {};
}

Task<Result<void>> SavedKeys::follow_changes() {
  const std::optional<Revision> revision = std::exchange(revision_, std::nullopt);
  if (!revision) {
    co_return co_await compare_with_store();
  }
  const Result<KeyValueList> changes = co_await metadata_.wait_for_changes(prefix_, *revision);
  revision_.reset();
  FIRN_CO_RETURN_IF_ERROR(changes);
  const bool has_new_value = std::ranges::any_of(changes->entries, [this](const KeyValue& entry) {
    return !entries_.contains(entry.key) || entries_.at(entry.key).value != entry.value;
  });
  if (has_new_value) {
    // A server that detects a rollback replaces the id without ending the watch.
    const Result<StoreVersion> version = co_await get_store_version(metadata_);
    store_id_ = version ? version->store_id : store_id_;
  }
  apply_changes(*changes);
  if (has_new_value) {
    save_copies();
  }
  co_return {};
}

// Returns false if no rebuild can need `copy`.
Task<Result<bool>> SavedKeys::restore_key(KeyCopy copy) {
  if (kind_ == KeyKind::Mutable) {
    co_return co_await report_lost_key(metadata_, copy);
  }
  FIRN_CO_RETURN_IF_ERROR(co_await create_key(metadata_, copy.key, copy.value));
  co_return true;
}

void SavedKeys::apply_changes(const KeyValueList& changes) {
  revision_ = changes.revision;
  for (const KeyValue& entry : changes.entries) {
    if (entry.value) {
      entries_[entry.key] = {{store_id_, entry.revision}, entry.key, *entry.value};
    } else {
      entries_.erase(entry.key);
    }
  }
}

void SavedKeys::save_copies() {
  MetadataBackup saved;
  for (const auto& [key, copy] : entries_) {
    saved.content.entries.push_back(encode_key_copy(copy));
  }
  const Result<void> written = write_file(path_, encode_metadata_backup(saved), 0600);
  is_saved_ = written.has_value();
  if (!written) {
    spdlog::warn("cannot save the keys under {}: {}", prefix_, written.error().message);
  }
}

}  // namespace firn
