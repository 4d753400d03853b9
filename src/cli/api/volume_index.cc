#include "cli/api/volume_index.h"

#include <algorithm>

#include "controller/snapshot_metadata.h"

namespace firn {

Task<Result<std::optional<VolumeRecord>>> VolumeIndex::find_volume(MetadataStore& metadata,
                                                                   VolumeId volume_id) {
  if (const std::string name = get_name_hint(volume_id); !name.empty()) {
    const auto record = co_await find_record<VolumeRecord>(metadata, name);
    if (!record || (*record && (*record)->id == volume_id)) {
      co_return record;
    }
  }
  // Read first: a rebuild that completes after the listing may have restored the volume.
  const Result<void> complete = co_await check_records_complete(metadata);
  auto listing = co_await list_readable_records<VolumeRecord>(metadata);
  FIRN_CO_RETURN_IF_ERROR(listing);
  std::erase_if(listing->records, [](const VolumeRecord& record) { return record.is_retired(); });
  replace_hints(listing->records);
  const auto record = std::ranges::find(listing->records, volume_id, &VolumeRecord::id);
  if (record != listing->records.end()) {
    co_return std::optional(*record);
  }
  FIRN_CO_RETURN_IF_ERROR(complete);
  if (!listing->decoding_errors.empty()) {
    const Result<KeyValue> tombstone = co_await metadata.get(get_tombstone_key(volume_id));
    FIRN_CO_RETURN_IF_ERROR(tombstone);
    if (!tombstone->value) {
      // The names may be those of other projects.
      co_return make_error(listing->decoding_errors.begin()->second.code,
                           "volume {} may have one of the {} records that cannot be decoded; `firn "
                           "status` names them",
                           format_id(volume_id), listing->decoding_errors.size());
    }
  }
  co_return std::optional<VolumeRecord>();
}

void VolumeIndex::add_volume(const VolumeRecord& record) {
  const std::scoped_lock lock(mutex_);
  names_[record.id] = record.name;
}

std::string VolumeIndex::get_name_hint(VolumeId volume_id) {
  const std::scoped_lock lock(mutex_);
  const auto entry = names_.find(volume_id);
  return entry == names_.end() ? "" : entry->second;
}

void VolumeIndex::replace_hints(const std::vector<VolumeRecord>& records) {
  const std::scoped_lock lock(mutex_);
  names_.clear();
  for (const VolumeRecord& record : records) {
    names_[record.id] = record.name;
  }
}

}  // namespace firn
