// One host's memory file system, with a capacity limit and exclusive locks.
#pragma once

#include <limits>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "runtime/runtime.h"

namespace firn::sim {

class Process;

class SharedMemoryFileSystem {
 public:
  // The contract of Runtime::open_shared_memory. Creating replaces an unlocked file.
  Result<std::unique_ptr<SharedMemory>> open_file(Process& process, const std::string& path,
                                                  uint64_t create_size);
  // The contract of HostIpc::map_file.
  Result<std::unique_ptr<SharedMemory>> open_unlocked_file(Process& process,
                                                           const std::string& path, uint64_t size);
  void remove_file(const std::string& path) { files_.erase(path); }
  void remove_all_files() { files_.clear(); }
  std::vector<std::string> list_files(const std::string& directory) const;
  std::vector<std::string> list_directories(const std::string& directory) const;
  // Ignores the lock, so that tests can damage an existing file.
  std::span<uint8_t> get_file_bytes(const std::string& path);

  // Affects only later allocations.
  void set_capacity(uint64_t capacity_bytes) { capacity_bytes_ = capacity_bytes; }
  uint64_t get_allocated_bytes() const { return allocated_bytes_; }

 private:
  struct File;
  class Mapping;

  uint64_t capacity_bytes_ = std::numeric_limits<uint64_t>::max();
  uint64_t allocated_bytes_ = 0;
  std::map<std::string, std::shared_ptr<File>> files_;
};

}  // namespace firn::sim
