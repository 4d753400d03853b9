#include "metadata/rebuild_state.h"

namespace firn {

Task<Result<bool>> is_rebuild_incomplete(MetadataStore& metadata) {
  const Result<KeyValue> state = co_await metadata.get(kRebuildStateKey);
  FIRN_CO_RETURN_IF_ERROR(state);
  co_return state->value == kRebuildIncomplete;
}

// The key is never deleted, because a creation with an unknown outcome could follow that.
Task<Result<void>> set_rebuild_incomplete(MetadataStore& metadata, bool is_incomplete) {
  const Result<KeyValue> state = co_await metadata.get(kRebuildStateKey);
  FIRN_CO_RETURN_IF_ERROR(state);
  if ((state->value == kRebuildIncomplete) != is_incomplete) {
    const std::optional<std::string> value = is_incomplete ? kRebuildIncomplete : "complete";
    FIRN_CO_RETURN_IF_ERROR(
        co_await metadata.compare_and_swap(kRebuildStateKey, state->revision, value));
  }
  co_return {};
}

}  // namespace firn
