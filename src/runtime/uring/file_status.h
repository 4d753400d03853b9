// Reads the status of an open file without blocking the event loop on a hung file system.
#pragma once

#include <sys/stat.h>
#include <sys/statvfs.h>

#include <future>
#include <memory>
#include <optional>

#include "runtime/uring/posix.h"

namespace firn {

// A field is empty if its system call failed.
struct FileStatus {
  std::optional<struct stat> file;
  std::optional<struct statvfs> file_system;  // Only of a regular file.
};

class FileStatusReader {
 public:
  explicit FileStatusReader(std::shared_ptr<FileDescriptor> file);

  // Returns the previous status while the file system does not respond.
  const FileStatus& read_status();
  // Whether the file system may wait for another process or host, as FUSE and NFS do.
  bool may_block() const { return may_block_; }

 private:
  std::shared_ptr<FileDescriptor> file_;
  bool may_block_;
  FileStatus status_;
  std::future<FileStatus> pending_status_;
  bool has_timed_out_ = false;
};

}  // namespace firn
