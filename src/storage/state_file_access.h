// The server's StateFiles, for a thread that must not block.
#pragma once

#include <functional>
#include <string>

#include "base/result.h"
#include "runtime/task.h"

namespace firn {

// Both functions are empty for a server without a state directory.
struct StateFileAccess {
  std::function<Task<Result<std::string>>(std::string name)> read_file;
  std::function<Task<Result<void>>(std::string name, std::string content)> write_file;
};

}  // namespace firn
