#include "metadata/restore_detection.h"

#include <absl/strings/numbers.h>

#include "base/ids.h"

namespace firn {
namespace {

// A bound that every store violates.
constexpr int64_t kRestoredOffset = INT64_MAX;

bool is_position_unobtainable(const Result<RaftPosition>& position) {
  return has_error_code(position, ErrorCode::UnsupportedVersion) ||
         has_error_code(position, ErrorCode::PermissionDenied);
}

// Returns nothing for a missing or invalid key.
std::optional<int64_t> parse_log_offset(const KeyValue& entry) {
  int64_t offset = 0;
  return absl::SimpleAtoi(entry.value.value_or(""), &offset) ? std::optional(offset) : std::nullopt;
}

Task<Result<RestoreState>> evaluate_log_offset(MetadataStore& metadata, KeyValue entry) {
  const std::optional<int64_t> offset_min = parse_log_offset(entry);
  if (offset_min == kRestoredOffset) {
    co_return RestoreState::Restored;
  }
  const Result<RaftPosition> position = co_await metadata.get_raft_position();
  if (is_position_unobtainable(position)) {
    co_return position.error().code == ErrorCode::PermissionDenied ? RestoreState::Unknown
                                                                   : RestoreState::Intact;
  }
  FIRN_CO_RETURN_IF_ERROR(position);
  // The bound does not apply to a member that has yet to receive it.
  const bool is_violated = offset_min && position->revision >= entry.revision &&
                           position->index - position->revision < *offset_min;
  co_return is_violated ? RestoreState::Restored : RestoreState::Intact;
}

Task<Result<void>> write_log_offset(MetadataStore& metadata, bool replaces_value) {
  const Result<RaftPosition> position = co_await metadata.get_raft_position();
  if (!replaces_value || !is_position_unobtainable(position)) {
    FIRN_CO_RETURN_IF_ERROR(position);
  }
  // Its revision includes every entry up to `position`, which makes the difference a lower bound.
  const Result<KeyValueList> stored = co_await metadata.list(kLogOffsetKey);
  FIRN_CO_RETURN_IF_ERROR(stored);
  if (stored->entries.empty() || replaces_value) {
    const Revision revision = stored->entries.empty() ? 0 : stored->entries.front().revision;
    const std::optional<std::string> value =
        position ? std::optional(std::to_string(position->index - stored->revision)) : std::nullopt;
    FIRN_CO_RETURN_IF_ERROR(co_await metadata.compare_and_swap(kLogOffsetKey, revision, value));
  }
  co_return {};
}

}  // namespace

Task<Result<StoreVersion>> get_store_version(MetadataStore& metadata) {
  const Result<KeyValueList> listing = co_await metadata.list(kStoreIdKey);
  FIRN_CO_RETURN_IF_ERROR(listing);
  const Result<uint64_t> store_id =
      parse_id(listing->entries.empty() ? "" : listing->entries.front().value.value_or(""));
  if (!store_id) {
    co_return make_error(ErrorCode::Unavailable, "etcd has no valid key {}", kStoreIdKey);
  }
  co_return StoreVersion{*store_id, listing->revision};
}

Task<Result<StoreVersion>> get_store_origin(MetadataStore& metadata) {
  const Result<KeyValue> entry = co_await metadata.get(kStoreIdKey);
  FIRN_CO_RETURN_IF_ERROR(entry);
  co_return StoreVersion{parse_id(entry->value.value_or("")).value_or(0), entry->revision};
}

Task<Result<bool>> is_store_marked_restored(MetadataStore& metadata) {
  const Result<KeyValue> entry = co_await metadata.get(kLogOffsetKey);
  FIRN_CO_RETURN_IF_ERROR(entry);
  co_return entry->value == std::to_string(kRestoredOffset);
}

Task<Result<RestoreState>> get_restore_state(MetadataStore& metadata) {
  const Result<KeyValue> entry = co_await metadata.get(kLogOffsetKey);
  FIRN_CO_RETURN_IF_ERROR(entry);
  co_return co_await evaluate_log_offset(metadata, *entry);
}

Task<Result<bool>> is_store_restored(MetadataStore& metadata) {
  const Result<KeyValue> entry = co_await metadata.get(kLogOffsetKey);
  FIRN_CO_RETURN_IF_ERROR(entry);
  if (!parse_log_offset(*entry)) {
    co_return false;
  }
  const Result<RestoreState> state = co_await evaluate_log_offset(metadata, *entry);
  FIRN_CO_RETURN_IF_ERROR(state);
  co_return *state == RestoreState::Restored;
}

Task<Result<void>> initialize_log_offset(MetadataStore& metadata) {
  return write_log_offset(metadata, false);
}

Task<Result<void>> record_log_offset(MetadataStore& metadata) {
  return write_log_offset(metadata, true);
}

Task<Result<void>> mark_store_restored(MetadataStore& metadata) {
  const std::optional<std::string> value = std::to_string(kRestoredOffset);
  while (true) {
    const Result<KeyValue> entry = co_await metadata.get(kLogOffsetKey);
    FIRN_CO_RETURN_IF_ERROR(entry);
    if (entry->value == value) {
      co_return {};
    }
    const auto written = co_await metadata.compare_and_swap(kLogOffsetKey, entry->revision, value);
    if (!has_error_code(written, ErrorCode::Conflict)) {
      co_return written ? Result<void>() : forward_error(written);
    }
  }
}

}  // namespace firn
