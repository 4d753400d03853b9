// A history token is a value that one process writes to the metadata store and keeps: a counter, a
// space and a random id. A store with the same id that lacks it is an old copy.
#pragma once

#include <string>

#include "runtime/runtime.h"

namespace firn {

// Returns the number at the start of `text`, or 0.
int64_t parse_counter(const std::string& text);
// The store has a higher counter if the process has not learned the outcome of its write.
bool lacks_token(const std::string& stored_token, const std::string& saved_token);
std::string generate_next_token(Runtime& runtime, const std::string& stored_token);
// Returns a value for kStoreIdKey.
std::string generate_store_id(Runtime& runtime);

}  // namespace firn
