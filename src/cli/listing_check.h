// The guard of each command whose answer derives from a listing of the volumes' records.
#pragma once

#include <fmt/format.h>

#include "controller/snapshot_metadata.h"

namespace firn {

// `complete` is the result of check_records_complete() from before the listing. If that is an
// error, an empty answer fails with it. Any other gets a warning, because the operator needs the
// records that exist during a recovery.
inline Result<void> check_listing(const Result<void>& complete, bool is_empty) {
  if (complete || is_empty) {
    return complete;
  }
  fmt::print(stderr, "This list may be incomplete: {}\n", complete.error().message);
  return {};
}

}  // namespace firn
