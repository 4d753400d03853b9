#include "metadata/rebuild_state.h"

namespace firn {
namespace {

constexpr const char* kRebuildComplete = "complete";

}  // namespace

Task<Result<bool>> is_rebuild_incomplete(MetadataStore& metadata) {
  const Result<KeyValue> state = co_await metadata.get(kRebuildStateKey);
  FIRN_CO_RETURN_IF_ERROR(state);
  co_return state->value == kRebuildIncomplete;
}

// The key is never deleted, because a creation with an unknown outcome could follow that.
Task<Result<void>> set_rebuild_incomplete(MetadataStore& metadata, bool is_incomplete) {
  const Result<KeyValue> state = co_await metadata.get(kRebuildStateKey);
  FIRN_CO_RETURN_IF_ERROR(state);
  const std::optional<std::string> value = is_incomplete ? kRebuildIncomplete : kRebuildComplete;
  if (state->value != value) {
    FIRN_CO_RETURN_IF_ERROR(
        co_await metadata.compare_and_swap(kRebuildStateKey, state->revision, value));
  }
  co_return {};
}

Task<Result<void>> check_names_available(MetadataStore& metadata, bool disks_have_columns) {
  while (true) {
    const Result<KeyValue> state = co_await metadata.get(kRebuildStateKey);
    FIRN_CO_RETURN_IF_ERROR(state);
    if (state->value == kRebuildComplete) {
      co_return {};
    }
    if (state->value || disks_have_columns) {
      co_return make_error(ErrorCode::Unavailable,
                           "the disks hold volumes that etcd does not record; run `firn metadata "
                           "rebuild` until it succeeds");
    }
    const std::optional<std::string> value = kRebuildComplete;
    const Result<Revision> marked = co_await metadata.compare_and_swap(kRebuildStateKey, 0, value);
    if (!has_error_code(marked, ErrorCode::Conflict)) {
      FIRN_CO_RETURN_IF_ERROR(marked);
      co_return {};
    }
  }
}

}  // namespace firn
