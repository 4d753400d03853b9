#include "controller/tombstone_archive.h"

#include <map>

#include "metadata/records.h"

namespace firn {
namespace {

constexpr size_t kIdLength = 16;
constexpr size_t kKeyDigitCount = 2;

std::string get_archive_key(VolumeId volume_id) {
  return std::string(kTombstoneArchivePrefix) + format_id(volume_id).substr(0, kKeyDigitCount);
}

}  // namespace

Task<Result<void>> archive_volume_ids(MetadataStore& metadata, std::set<VolumeId> volume_ids) {
  std::map<std::string, std::vector<VolumeId>> ids_by_key;
  for (const VolumeId volume_id : volume_ids) {
    ids_by_key[get_archive_key(volume_id)].push_back(volume_id);
  }
  for (const auto& [key, added_ids] : ids_by_key) {
    const Result<KeyValue> entry = co_await metadata.get(key);
    FIRN_CO_RETURN_IF_ERROR(entry);
    const std::set<VolumeId> archived_ids = decode_archived_ids({&*entry, 1});
    std::optional<std::string> value = entry->value.value_or("");
    value->resize(value->size() / kIdLength * kIdLength);
    for (const VolumeId volume_id : added_ids) {
      *value += archived_ids.contains(volume_id) ? "" : format_id(volume_id);
    }
    value->erase(0, value->size() - std::min(value->size(), kArchivedIdsPerKeyMax * kIdLength));
    if (value != entry->value) {
      FIRN_CO_RETURN_IF_ERROR(co_await metadata.compare_and_swap(key, entry->revision, value));
    }
  }
  co_return {};
}

Task<Result<bool>> is_volume_archived(MetadataStore& metadata, VolumeId volume_id) {
  const Result<KeyValue> entry = co_await metadata.get(get_archive_key(volume_id));
  FIRN_CO_RETURN_IF_ERROR(entry);
  co_return decode_archived_ids({&*entry, 1}).contains(volume_id);
}

// An id is archived before its tombstone is removed.
Task<Result<bool>> is_volume_deleted(MetadataStore& metadata, VolumeId volume_id) {
  const Result<KeyValue> tombstone = co_await metadata.get(get_tombstone_key(volume_id));
  FIRN_CO_RETURN_IF_ERROR(tombstone);
  if (tombstone->value) {
    co_return true;
  }
  co_return co_await is_volume_archived(metadata, volume_id);
}

std::set<VolumeId> decode_archived_ids(std::span<const KeyValue> entries) {
  std::set<VolumeId> volume_ids;
  for (const KeyValue& entry : entries) {
    if (!entry.value || !entry.key.starts_with(kTombstoneArchivePrefix)) {
      continue;
    }
    const std::string_view text = *entry.value;
    for (size_t offset = 0; offset + kIdLength <= text.size(); offset += kIdLength) {
      if (const Result<VolumeId> volume_id = parse_id(text.substr(offset, kIdLength))) {
        volume_ids.insert(*volume_id);
      }
    }
  }
  return volume_ids;
}

}  // namespace firn
