// Which failed requests are worth repeating.
#pragma once

#include "base/result.h"

namespace firn {

// Returns true if repeating the request may succeed without any action by the user.
inline bool is_transient(const Error& error) {
  return error.code == ErrorCode::Unavailable || error.code == ErrorCode::Timeout ||
         error.code == ErrorCode::Busy;
}

}  // namespace firn
