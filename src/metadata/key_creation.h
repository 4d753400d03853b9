// Creates a key of the metadata store.
#pragma once

#include "metadata/metadata_store.h"

namespace firn {

// Succeeds without a change if `key` exists.
inline Task<Result<void>> create_key(MetadataStore& metadata, std::string key, std::string value) {
  const std::optional<std::string> present_value = std::move(value);
  const Result<Revision> revision = co_await metadata.compare_and_swap(key, 0, present_value);
  if (!has_error_code(revision, ErrorCode::Conflict)) {
    FIRN_CO_RETURN_IF_ERROR(revision);
  }
  co_return {};
}

}  // namespace firn
