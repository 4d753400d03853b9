#include "metadata/rebuild_state.h"

#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <algorithm>

#include "metadata/disk_inventory.h"
#include "metadata/restore_detection.h"

namespace firn {
namespace {

constexpr const char* kRebuildComplete = "complete";
constexpr int kMarkAttemptCount = 8;

// Returns an empty string for a store without the key.
Task<Result<std::string>> get_rebuild_state(MetadataStore& metadata) {
  // Read first, because a rebuild sets the state before it ends this condition.
  const Result<bool> is_restored = co_await is_store_restored(metadata);
  FIRN_CO_RETURN_IF_ERROR(is_restored);
  const Result<KeyValue> state = co_await metadata.get(kRebuildStateKey);
  FIRN_CO_RETURN_IF_ERROR(state);
  co_return *is_restored ? std::string(kRebuildIncomplete) : state->value.value_or("");
}

// For a store without kRebuildStateKey.
Task<Result<bool>> is_cluster_new(MetadataStore& metadata) {
  const Result<StoreVersion> origin = co_await get_store_origin(metadata);
  FIRN_CO_RETURN_IF_ERROR(origin);
  const Result<KeyValue> mark = co_await metadata.get(kReplacesStoreKey);
  FIRN_CO_RETURN_IF_ERROR(mark);
  // A new server may have written the id before the others reached the store.
  const Result<DiskInventory> inventory = co_await get_disk_inventory(metadata);
  FIRN_CO_RETURN_IF_ERROR(inventory);
  co_return origin->store_id != 0 && !mark->value && inventory->disks.empty();
}

}  // namespace

Task<Result<bool>> is_rebuild_incomplete(MetadataStore& metadata) {
  const Result<std::string> state = co_await get_rebuild_state(metadata);
  FIRN_CO_RETURN_IF_ERROR(state);
  co_return *state == kRebuildIncomplete;
}

Task<Result<bool>> is_store_complete(MetadataStore& metadata) {
  const Result<std::string> state = co_await get_rebuild_state(metadata);
  FIRN_CO_RETURN_IF_ERROR(state);
  co_return *state == kRebuildComplete;
}

Task<Result<void>> check_store_intact(MetadataStore& metadata) {
  const Result<bool> is_restored = co_await is_store_restored(metadata);
  FIRN_CO_RETURN_IF_ERROR(is_restored);
  const Result<KeyValue> state = co_await metadata.get(kRebuildStateKey);
  FIRN_CO_RETURN_IF_ERROR(state);
  Result<bool> is_intact = !*is_restored;
  if (!*is_restored && !state->value) {
    is_intact = co_await is_cluster_new(metadata);
  }
  FIRN_CO_RETURN_IF_ERROR(is_intact);
  if (!*is_intact) {
    co_return make_error(ErrorCode::Unavailable,
                         "etcd is empty or was rolled back, so the disks may hold volumes that it "
                         "does not record; start the servers, and unless the cluster is new, run "
                         "`firn metadata rebuild` or `firn metadata restore`");
  }
  co_return {};
}

Task<Result<bool>> was_completed_after(MetadataStore& metadata, Revision revision) {
  const Result<bool> is_marked = co_await is_store_marked_restored(metadata);
  FIRN_CO_RETURN_IF_ERROR(is_marked);
  const Result<KeyValue> state = co_await metadata.get(kRebuildStateKey);
  FIRN_CO_RETURN_IF_ERROR(state);
  co_return state->value == kRebuildComplete && state->revision > revision && !*is_marked;
}

// The key is never deleted, because a creation with an unknown outcome could follow that.
Task<Result<void>> set_rebuild_incomplete(MetadataStore& metadata, bool is_incomplete) {
  const Result<KeyValue> state = co_await metadata.get(kRebuildStateKey);
  FIRN_CO_RETURN_IF_ERROR(state);
  const std::optional<std::string> value = is_incomplete ? kRebuildIncomplete : kRebuildComplete;
  // Completion always changes the revision, so that an earlier write with an unknown outcome fails.
  if (state->value != value || !is_incomplete) {
    FIRN_CO_RETURN_IF_ERROR(
        co_await metadata.compare_and_swap(kRebuildStateKey, state->revision, value));
  }
  co_return {};
}

Task<Result<ReservedNames>> get_reserved_names(MetadataStore& metadata) {
  const Result<KeyValue> entry = co_await metadata.get(kReservedNamesKey);
  FIRN_CO_RETURN_IF_ERROR(entry);
  if (!entry->value) {
    co_return ReservedNames();
  }
  const std::set<std::string> names = absl::StrSplit(*entry->value, '\n', absl::SkipEmpty());
  co_return names;
}

Task<Result<void>> set_reserved_names(MetadataStore& metadata, ReservedNames names) {
  const Result<KeyValue> entry = co_await metadata.get(kReservedNamesKey);
  FIRN_CO_RETURN_IF_ERROR(entry);
  std::optional<std::string> value;
  if (names) {
    value = fmt::format("{}\n", fmt::join(*names, "\n"));
  }
  if (entry->value != value) {
    FIRN_CO_RETURN_IF_ERROR(
        co_await metadata.compare_and_swap(kReservedNamesKey, entry->revision, value));
  }
  co_return {};
}

std::string format_reserved_project(std::string_view project_name) {
  return fmt::format("project/{}", project_name);
}

Task<Result<ProjectRecords>> get_project_records_state(MetadataStore& metadata,
                                                       std::string project_name) {
  const Result<bool> is_incomplete = co_await is_rebuild_incomplete(metadata);
  FIRN_CO_RETURN_IF_ERROR(is_incomplete);
  if (!*is_incomplete) {
    co_return ProjectRecords::Complete;
  }
  // Read first, because a rebuild deletes the names before it ends this condition.
  const Result<bool> is_restored = co_await is_store_restored(metadata);
  FIRN_CO_RETURN_IF_ERROR(is_restored);
  const Result<ReservedNames> names = co_await get_reserved_names(metadata);
  FIRN_CO_RETURN_IF_ERROR(names);
  const auto is_project = [](const std::string& name) {
    return name.starts_with(format_reserved_project(""));
  };
  const bool is_unaffected = !*is_restored && *names && std::ranges::any_of(**names, is_project) &&
                             !(*names)->contains(format_reserved_project(project_name));
  co_return is_unaffected ? ProjectRecords::OthersDeferred : ProjectRecords::Incomplete;
}

Task<Result<bool>> is_name_reserved(MetadataStore& metadata, std::string name) {
  const Result<KeyValue> state = co_await metadata.get(kRebuildStateKey);
  FIRN_CO_RETURN_IF_ERROR(state);
  if (state->value != kRebuildIncomplete) {
    co_return false;
  }
  const Result<ReservedNames> names = co_await get_reserved_names(metadata);
  FIRN_CO_RETURN_IF_ERROR(names);
  co_return !*names || (*names)->contains(name);
}

Task<Result<void>> check_names_available(MetadataStore& metadata,
                                         std::function<Task<Result<bool>>()> have_columns) {
  const Result<bool> is_restored = co_await is_store_restored(metadata);
  FIRN_CO_RETURN_IF_ERROR(is_restored);
  Result<KeyValue> state = co_await metadata.get(kRebuildStateKey);
  FIRN_CO_RETURN_IF_ERROR(state);
  if (!state->value) {
    const Result<bool> is_lost = co_await have_columns();
    FIRN_CO_RETURN_IF_ERROR(is_lost);
    for (int attempt_index = 0; attempt_index < kMarkAttemptCount && !state->value;
         ++attempt_index) {
      if (!*is_lost) {
        const std::optional<std::string> value = kRebuildComplete;
        co_await metadata.compare_and_swap(kRebuildStateKey, 0, value);
      }
      // Shows an unknown outcome, and the mark of a concurrent creation.
      state = co_await metadata.get(kRebuildStateKey);
      FIRN_CO_RETURN_IF_ERROR(state);
    }
    if (!state->value && !*is_lost) {
      co_return make_error(ErrorCode::Unavailable, "etcd has not stored {}; try again",
                           kRebuildStateKey);
    }
  }
  bool are_names_known = state->value == kRebuildComplete;
  if (state->value == kRebuildIncomplete) {
    const Result<ReservedNames> names = co_await get_reserved_names(metadata);
    FIRN_CO_RETURN_IF_ERROR(names);
    are_names_known = names->has_value();
  }
  if (*is_restored || !are_names_known) {
    co_return make_error(ErrorCode::Unavailable,
                         "the disks may hold volumes that etcd does not record; run `firn metadata "
                         "rebuild` until it succeeds");
  }
  co_return {};
}

}  // namespace firn
