// Typed access to metadata records.
#pragma once

#include <functional>
#include <map>
#include <string>
#include <vector>

#include "metadata/metadata_store.h"
#include "metadata/project_quota.h"
#include "metadata/records.h"
#include "runtime/clock.h"

namespace firn {

template <typename Record>
std::string get_record_key(std::string_view name) {
  return std::string(Record::kPrefix).append(name);
}

template <typename Record>
Result<std::optional<Record>> decode_optional_record(const KeyValue& entry) {
  if (!entry.value) {
    return std::nullopt;
  }
  return decode_record<Record>(*entry.value);
}

// Returns no record if `name` does not exist.
template <typename Record>
Task<Result<std::optional<Record>>> find_record(MetadataStore& store, std::string name) {
  const Result<KeyValue> entry = co_await store.get(get_record_key<Record>(name));
  FIRN_CO_RETURN_IF_ERROR(entry);
  co_return decode_optional_record<Record>(*entry);
}

template <typename Record>
struct RecordListing {
  std::vector<Record> records;
  std::map<std::string, Error> decoding_errors;  // By name.
};

// For a caller that can proceed without the records of a newer format or with a damaged value.
template <typename Record>
Task<Result<RecordListing<Record>>> list_readable_records(MetadataStore& store) {
  const Result<KeyValueList> list = co_await store.list(get_record_key<Record>(""));
  FIRN_CO_RETURN_IF_ERROR(list);
  RecordListing<Record> listing;
  for (const KeyValue& entry : list->entries) {
    if (Result<Record> record = decode_record<Record>(entry.value.value_or(""))) {
      listing.records.push_back(std::move(*record));
    } else {
      listing.decoding_errors.emplace(entry.key.substr(Record::kPrefix.size()), record.error());
    }
  }
  co_return listing;
}

// Fails if any record cannot be decoded.
template <typename Record>
Task<Result<std::vector<Record>>> list_records(MetadataStore& store) {
  Result<RecordListing<Record>> listing = co_await list_readable_records<Record>(store);
  FIRN_CO_RETURN_IF_ERROR(listing);
  if (!listing->decoding_errors.empty()) {
    const auto& [name, error] = *listing->decoding_errors.begin();
    co_return make_error(error.code, "key {}: {}", get_record_key<Record>(name), error.message);
  }
  co_return std::move(listing->records);
}

// The highest generation and membership version. No single update adds as much as the remainder of
// the 32-bit range, so none can wrap around.
inline constexpr uint32_t kRecordCounterMax = UINT32_MAX - 1024;

// Fails if a counter of a volume that is not being deleted exceeds kRecordCounterMax.
Result<void> check_counter_limits(const VolumeRecord& record);

template <typename Record>
using RecordMutation = std::function<Result<void>(std::optional<Record>&)>;

// Only the restoration of a lost record is exempt from the quota of the volume's project.
enum class QuotaCheck : uint8_t { Enforce, Skip };

// Reads the record, applies `mutate` and commits the change atomically; returns the resulting
// record. `mutate` may create or delete the record, leave it unchanged, or fail. After a conflict
// or an unknown outcome the record is read and `mutate` is applied again, so it must accept its own
// earlier effect. If the store is unavailable, the outcome is unknown. A volume record that
// adds to a project must pass check_project_growth().
template <typename Record>
Task<Result<std::optional<Record>>> update_record(
    MetadataStore& store, std::string name, RecordMutation<Record> mutate,
    [[maybe_unused]] QuotaCheck quota_check = QuotaCheck::Enforce) {
  constexpr int kUnknownOutcomeCountMax = 3;
  const std::string key = get_record_key<Record>(name);
  for (int unknown_outcome_count = 0;;) {
    const Result<KeyValue> entry = co_await store.get(key);
    FIRN_CO_RETURN_IF_ERROR(entry);
    const Result<std::optional<Record>> original = decode_optional_record<Record>(*entry);
    FIRN_CO_RETURN_IF_ERROR(original);
    std::optional<Record> record = *original;
    FIRN_CO_RETURN_IF_ERROR(mutate(record));
    if (record == *original) {
      co_return record;
    }
    std::vector<KeyValue> writes(1, KeyValue{key, std::nullopt, entry->revision});
    if (record) {
      if constexpr (std::is_same_v<Record, VolumeRecord>) {
        FIRN_CO_RETURN_IF_ERROR(check_counter_limits(*record));
        if (quota_check == QuotaCheck::Enforce && is_project_growth(*original, *record)) {
          const Result<KeyValue> project = co_await check_project_growth(store, *original, *record);
          FIRN_CO_RETURN_IF_ERROR(project);
          writes.push_back(*project);
        }
      }
      writes[0].value = encode_record(*record);
    }
    const Result<Revision> revision = co_await store.commit_writes(std::move(writes));
    if (revision) {
      co_return record;
    }
    if (revision.error().code != ErrorCode::Conflict &&
        ++unknown_outcome_count == kUnknownOutcomeCountMax) {
      co_return forward_error(revision);
    }
  }
}

// Like update_record, for a volume that must exist. A missing one is ErrorCode::NotFound, or
// ErrorCode::Unavailable while a rebuild of the metadata is incomplete. A change of the settings
// increments their versions. Both functions fail with ErrorCode::Unavailable while the record is
// marked as outdated.
Task<Result<VolumeRecord>> update_volume(MetadataStore& store, std::string name,
                                         std::function<Result<void>(VolumeRecord&)> mutate);
Task<Result<VolumeRecord>> get_volume(MetadataStore& store, std::string name);
// These two accept an outdated record. For the code that marks, restores or waits for one.
Task<Result<VolumeRecord>> update_unchecked_volume(
    MetadataStore& store, std::string name, std::function<Result<void>(VolumeRecord&)> mutate);
Task<Result<VolumeRecord>> get_unchecked_volume(MetadataStore& store, std::string name);
// `tombstones` is a listing of kTombstonePrefix, in its original order.
bool has_tombstone(const KeyValueList& tombstones, VolumeId volume_id);
// Succeeds if the volume or the attachment does not exist.
Task<Result<void>> remove_snapshot_attachment(MetadataStore& store, std::string volume_name,
                                              AttachmentId attachment_id);
// Returns the record of the volume that was created as `name`, also if it is retired or renamed.
// Fails with ErrorCode::NotFound only if the store proves its deletion: the store may be wiped.
Task<Result<std::optional<VolumeRecord>>> find_volume_by_id(MetadataStore& store, std::string name,
                                                            VolumeId volume_id);
// Likewise, but fails with ErrorCode::Unavailable without a record, or with an outdated one.
Task<Result<VolumeRecord>> get_volume_by_id(MetadataStore& store, std::string name,
                                            VolumeId volume_id);

}  // namespace firn
