#include "daemon/disk_path.h"

#include <unistd.h>

#include <cerrno>
#include <chrono>
#include <future>
#include <map>
#include <mutex>
#include <thread>

namespace firn {
namespace {

constexpr std::chrono::seconds kLookupTimeout(1);

struct Lookup {
  std::shared_future<DiskPathStatus> status;
  std::chrono::steady_clock::time_point deadline;
};

DiskPathStatus read_path_status(const Path& path) {
  std::error_code error;
  const Path canonical_path = std::filesystem::weakly_canonical(path, error);
  return {error ? path : canonical_path, path_exists(path),
          ::access(path.c_str(), R_OK | W_OK) != 0 && errno == EACCES};
}

// A path has at most one thread.
Lookup start_or_join_lookup(const Path& path) {
  static std::mutex mutex;
  static std::map<Path, Lookup> lookups;
  const std::scoped_lock lock(mutex);
  Lookup& lookup = lookups[path];
  if (lookup.status.valid() &&
      lookup.status.wait_for(std::chrono::seconds(0)) != std::future_status::ready) {
    return lookup;
  }
  std::packaged_task<DiskPathStatus()> task([path] { return read_path_status(path); });
  const std::shared_future<DiskPathStatus> status = task.get_future();
  try {
    std::thread(std::move(task)).detach();
  } catch (const std::system_error&) {
    return {};
  }
  lookup = {status, std::chrono::steady_clock::now() + kLookupTimeout};
  return lookup;
}

}  // namespace

DiskPathStatus inspect_disk_path(const Path& path) {
  const Lookup lookup = start_or_join_lookup(path);
  return lookup.status.valid() &&
                 lookup.status.wait_until(lookup.deadline) == std::future_status::ready
             ? lookup.status.get()
             : DiskPathStatus{path};
}

}  // namespace firn
