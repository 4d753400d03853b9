// State and notifications that all processes of a host share. One thread owns an instance.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "runtime/runtime.h"

namespace firn {

// Destroying it removes its path.
class HostEvent {
 public:
  virtual ~HostEvent() = default;
  // Returns when the event was signaled since the previous return. One call at a time.
  virtual Task<> wait() = 0;
};

class HostIpc {
 public:
  virtual ~HostIpc() = default;
  // Like Runtime::open_shared_memory(), but without a lock. Creates the file with `size` zero bytes
  // if it is missing, and fails with ErrorCode::Corrupt if it has another size.
  virtual Result<std::unique_ptr<SharedMemory>> map_file(const std::string& path,
                                                         uint64_t size) = 0;
  // Returns the sorted paths of the directories in `directory`, which may be missing.
  virtual Result<std::vector<std::string>> list_directories(const std::string& directory) = 0;
  virtual Result<std::unique_ptr<HostEvent>> create_event(const std::string& path) = 0;
  // Never blocks. The signal is lost if the event does not exist or this process lacks resources.
  virtual void signal_event(const std::string& path) = 0;
};

}  // namespace firn
