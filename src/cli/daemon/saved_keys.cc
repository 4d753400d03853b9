#include "cli/daemon/saved_keys.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/units.h"
#include "controller/metadata_backup.h"
#include "metadata/lost_keys.h"

namespace firn {

SavedKeys::SavedKeys(MetadataStore& metadata, std::string_view prefix, Path path)
    : metadata_(metadata), prefix_(prefix), path_(std::move(path)) {
  if (const auto saved = decode_metadata_backup(read_file(path_, kGiB).value_or(""))) {
    for (const KeyValue& entry : saved->content.entries) {
      entries_[entry.key] = entry;
    }
  }
}

Task<Result<void>> SavedKeys::compare_with_store() {
  const Result<KeyValueList> listing = co_await metadata_.list(prefix_);
  FIRN_CO_RETURN_IF_ERROR(listing);
  for (const auto& [key, entry] : entries_) {
    if (!std::ranges::binary_search(listing->entries, key, {}, &KeyValue::key)) {
      FIRN_CO_RETURN_IF_ERROR(co_await report_lost_key(metadata_, entry));
    }
  }
  save_changes(*listing);
  co_return {};
}

Task<Result<void>> SavedKeys::follow_changes() {
  const std::optional<Revision> revision = std::exchange(revision_, std::nullopt);
  if (!revision) {
    co_return co_await compare_with_store();
  }
  const Result<KeyValueList> changes = co_await metadata_.wait_for_changes(prefix_, *revision);
  FIRN_CO_RETURN_IF_ERROR(changes);
  save_changes(*changes);
  co_return {};
}

void SavedKeys::save_changes(const KeyValueList& changes) {
  revision_ = changes.revision;
  bool has_changed = false;
  for (const KeyValue& entry : changes.entries) {
    const KeyValue previous = std::exchange(entries_[entry.key], entry);
    has_changed |= previous.value != entry.value || previous.revision > entry.revision;
    if (!entry.value) {
      entries_.erase(entry.key);
    }
  }
  if (!has_changed) {
    return;
  }
  MetadataBackup saved;
  for (const auto& [key, entry] : entries_) {
    saved.content.entries.push_back(entry);
  }
  if (const auto written = write_file(path_, encode_metadata_backup(saved), 0600); !written) {
    spdlog::warn("cannot save the keys under {}: {}", prefix_, written.error().message);
  }
}

}  // namespace firn
