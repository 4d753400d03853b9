#include "cli/daemon/saved_revision.h"

#include <absl/strings/numbers.h>
#include <spdlog/spdlog.h>

#include "base/ids.h"
#include "metadata/rebuild_state.h"
#include "metadata/restore_detection.h"

namespace firn {
namespace {

bool has_saved_revision(const Path& path_prefix) {
  std::error_code error;
  for (std::filesystem::directory_iterator entry(path_prefix.parent_path(), error), end;
       entry != end; entry.increment(error)) {
    if (entry->path().native().starts_with(path_prefix.native())) {
      return true;
    }
  }
  return false;
}

}  // namespace

Task<Result<void>> check_and_save_revision(MetadataStore& metadata, Path path_prefix,
                                           uint64_t unused_store_id) {
  const std::optional<std::string> new_id = format_id(unused_store_id);
  while (true) {
    // The read is linearizable, so a lagging member of etcd cannot return a lower revision.
    const Result<KeyValueList> listing = co_await metadata.list(kStoreIdKey);
    FIRN_CO_RETURN_IF_ERROR(listing);
    const KeyValue entry = listing->entries.empty() ? KeyValue() : listing->entries.front();
    if (const Result<uint64_t> store_id = parse_id(entry.value.value_or(""))) {
      const Path path = path_prefix.string() + format_id(*store_id);
      Revision saved_revision = 0;
      if (!absl::SimpleAtoi(read_file(path).value_or(""), &saved_revision) ||
          listing->revision > saved_revision) {
        co_return write_file(path, std::to_string(listing->revision));
      }
      if (listing->revision == saved_revision) {
        co_return {};
      }
      spdlog::warn("etcd was rolled back from revision {} to revision {}", saved_revision,
                   listing->revision);
      FIRN_CO_RETURN_IF_ERROR(co_await mark_store_restored(metadata));
    } else if (has_saved_revision(path_prefix)) {
      const Result<bool> is_complete = co_await is_store_complete(metadata);
      FIRN_CO_RETURN_IF_ERROR(is_complete);
      if (*is_complete) {
        spdlog::warn("etcd was rolled back to a state of an earlier release");
        FIRN_CO_RETURN_IF_ERROR(co_await mark_store_restored(metadata));
      }
    }
    // Under a new id, a server that starts after the rebuild does not report the same rollback. The
    // file of the previous id remains, and exposes the next use of the same copy.
    const Result<Revision> written =
        co_await metadata.compare_and_swap(kStoreIdKey, entry.revision, new_id);
    if (!has_error_code(written, ErrorCode::Conflict)) {
      FIRN_CO_RETURN_IF_ERROR(written);
    }
  }
}

}  // namespace firn
