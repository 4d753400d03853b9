#include "metadata/record_store.h"

#include <algorithm>
#include <array>

#include "metadata/outdated_record.h"
#include "metadata/rebuild_state.h"

namespace firn {
namespace {

// For a record that a read did not find. ErrorCode::NotFound requires an intact store, and that no
// rebuild owes the record.
Task<Error> explain_missing_volume(MetadataStore& store, std::string name) {
  if (const Result<void> intact = co_await check_store_intact(store); !intact) {
    co_return Error{intact.error().code,
                    fmt::format("volume '{}' has no record: {}", name, intact.error().message)};
  }
  const Result<bool> is_reserved = co_await is_name_reserved(store, name);
  if (!is_reserved) {
    co_return is_reserved.error();
  }
  if (!*is_reserved) {
    // The rebuild may have finished since the read.
    const Result<KeyValue> record = co_await store.get(get_record_key<VolumeRecord>(name));
    if (!record) {
      co_return record.error();
    }
    if (record->value) {
      co_return Error{
          ErrorCode::Unavailable,
          fmt::format("volume '{}' has just been created or restored; try again", name)};
    }
  }
  if (*is_reserved) {
    co_return make_error(ErrorCode::Unavailable,
                         "volume '{}' has no record, and the rebuild of the metadata is "
                         "incomplete; repeat `firn metadata rebuild`",
                         name)
        .error();
  }
  co_return make_error(ErrorCode::NotFound,
                       "volume '{}' does not exist; `firn volume list` shows the volumes", name)
      .error();
}

}  // namespace

Result<void> check_counter_limits(const VolumeRecord& record) {
  uint32_t highest_counter = record.generation;
  for (const ColumnMembership& membership : record.columns) {
    highest_counter = std::max(highest_counter, membership.version);
  }
  if (highest_counter > kRecordCounterMax && record.lifecycle != VolumeLifecycle::Deleting) {
    return make_error(ErrorCode::Conflict,
                      "volume '{}' needs generation or membership version {}, above the maximum of "
                      "{}",
                      record.name, highest_counter, kRecordCounterMax);
  }
  return {};
}

Task<Result<VolumeRecord>> update_volume(MetadataStore& store, std::string name,
                                         std::function<Result<void>(VolumeRecord&)> mutate) {
  const auto mutate_if_current = [&](VolumeRecord& record) -> Result<void> {
    FIRN_RETURN_IF_ERROR(check_record_current(record));
    return mutate(record);
  };
  co_return co_await update_unchecked_volume(store, name, mutate_if_current);
}

Task<Result<VolumeRecord>> update_unchecked_volume(
    MetadataStore& store, std::string name, std::function<Result<void>(VolumeRecord&)> mutate) {
  const RecordMutation<VolumeRecord> mutate_existing =
      [&](std::optional<VolumeRecord>& record) -> Result<void> {
    if (!record) {
      return {};
    }
    VolumeRecord previous;
    previous.copy_settings(*record);
    FIRN_RETURN_IF_ERROR(mutate(*record));
    VolumeRecord next;
    next.copy_settings(*record);
    record->settings_version += next != previous ? 1 : 0;
    record->flush_mode_version += next.flush_mode != previous.flush_mode ? 1 : 0;
    record->rate_limits_version += next.rate_limits != previous.rate_limits ? 1 : 0;
    return {};
  };
  auto record = co_await update_record<VolumeRecord>(store, name, mutate_existing);
  FIRN_CO_RETURN_IF_ERROR(record);
  if (!*record) {
    co_return std::unexpected(co_await explain_missing_volume(store, name));
  }
  co_return std::move(**record);
}

bool has_tombstone(const KeyValueList& tombstones, VolumeId volume_id) {
  return std::ranges::binary_search(tombstones.entries, get_tombstone_key(volume_id), {},
                                    &KeyValue::key);
}

Task<Result<void>> remove_snapshot_attachment(MetadataStore& store, std::string volume_name,
                                              AttachmentId attachment_id) {
  const RecordMutation<VolumeRecord> remove = [&](std::optional<VolumeRecord>& record) {
    if (record) {
      std::erase_if(record->snapshot_attachments,
                    [&](const auto& attachment) { return attachment.id == attachment_id; });
    }
    return Result<void>();
  };
  const auto record = co_await update_record(store, volume_name, remove);
  FIRN_CO_RETURN_IF_ERROR(record);
  co_return Result<void>();
}

Task<Result<std::optional<VolumeRecord>>> find_volume_by_id(MetadataStore& store, std::string name,
                                                            VolumeId volume_id) {
  // The retired record is written before the original one is removed.
  const std::array names{name, get_retired_name(volume_id)};
  for (const std::string& candidate : names) {
    auto record = co_await find_record<VolumeRecord>(store, candidate);
    if (!record || (*record && (*record)->id == volume_id)) {
      co_return record;
    }
  }
  const Result<KeyValue> tombstone = co_await store.get(get_tombstone_key(volume_id));
  FIRN_CO_RETURN_IF_ERROR(tombstone);
  if (tombstone->value) {
    co_return make_error(ErrorCode::NotFound, "volume '{}' was deleted", name);
  }
  // A rebuild of the metadata renames a volume whose name is taken.
  const auto listing = co_await list_readable_records<VolumeRecord>(store);
  FIRN_CO_RETURN_IF_ERROR(listing);
  const auto record = std::ranges::find(listing->records, volume_id, &VolumeRecord::id);
  if (record != listing->records.end()) {
    co_return std::optional(*record);
  }
  if (!listing->decoding_errors.empty()) {
    co_return std::unexpected(listing->decoding_errors.begin()->second);
  }
  co_return std::optional<VolumeRecord>();
}

Task<Result<VolumeRecord>> get_volume_by_id(MetadataStore& store, std::string name,
                                            VolumeId volume_id) {
  auto record = co_await find_volume_by_id(store, name, volume_id);
  FIRN_CO_RETURN_IF_ERROR(record);
  if (!*record) {
    co_return make_error(ErrorCode::Unavailable,
                         "volume '{}' ({}) has no record and was not deleted; run `firn metadata "
                         "rebuild`",
                         name, format_id(volume_id));
  }
  FIRN_CO_RETURN_IF_ERROR(check_record_current(**record));
  co_return std::move(**record);
}

Task<Result<VolumeRecord>> get_volume(MetadataStore& store, std::string name) {
  Result<VolumeRecord> record = co_await get_unchecked_volume(store, name);
  FIRN_CO_RETURN_IF_ERROR(record);
  FIRN_CO_RETURN_IF_ERROR(check_record_current(*record));
  co_return record;
}

Task<Result<VolumeRecord>> get_unchecked_volume(MetadataStore& store, std::string name) {
  auto record = co_await find_record<VolumeRecord>(store, name);
  FIRN_CO_RETURN_IF_ERROR(record);
  if (!*record) {
    co_return std::unexpected(co_await explain_missing_volume(store, name));
  }
  co_return std::move(**record);
}

}  // namespace firn
