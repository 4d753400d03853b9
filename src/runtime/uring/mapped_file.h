// Shared memory as a mapped file.
#pragma once

#include <filesystem>

#include "runtime/uring/uring_runtime.h"

namespace firn {

// Implements Runtime::open_shared_memory. Creating replaces the content of an unlocked file.
Result<std::unique_ptr<SharedMemory>> open_mapped_file(UringRuntime& runtime,
                                                       const std::string& path,
                                                       uint64_t create_size);
// Implements HostIpc::map_file.
Result<std::unique_ptr<SharedMemory>> open_unlocked_mapped_file(UringRuntime& runtime,
                                                                const std::string& path,
                                                                uint64_t size);
// Returns the sorted paths of the entries of `type` in `directory`, which may be missing.
Result<std::vector<std::string>> list_directory_entries(const std::string& directory,
                                                        std::filesystem::file_type type);

}  // namespace firn
