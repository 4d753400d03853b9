// A mapping of a file that another process controls.
#pragma once

#include <sys/types.h>

#include <atomic>
#include <memory>
#include <span>

#include "runtime/task.h"
#include "runtime/uring/posix.h"

namespace firn::vhost_user {

// If an access raises SIGBUS, because the file has shrunk or has no memory for a page, private
// zeros replace the whole mapping, and the access continues on them.
class PeerMapping : public ListHook {
 public:
  static Result<std::shared_ptr<PeerMapping>> create(const FileDescriptor& file, uint64_t offset,
                                                     uint64_t size);
  PeerMapping(const PeerMapping&) = delete;
  PeerMapping& operator=(const PeerMapping&) = delete;
  ~PeerMapping();

  std::span<uint8_t> get_bytes() const { return bytes_; }
  bool has_faulted() const { return has_faulted_.load(std::memory_order_relaxed); }
  // Records a fault if the file has shrunk. The rest of its last page then reads as zeros, without
  // a signal. Costs a system call unless the file is sealed, as a memfd of QEMU is.
  void check_file_size();
  bool is_mapping_of(const FileDescriptor& file) const;
  // Differs between the files of one boot, unless they are in different file systems.
  uint64_t get_file_number() const { return inode_; }
  // The devices of one guest share this flag, across threads, through their mappings of its file.
  void set_log_tagged(bool is_tagged) { is_log_tagged_ = is_tagged; }
  bool is_file_log_tagged() const;

  // For the signal handler. Returns false unless `address` is in this mapping and now accessible.
  bool recover_from_fault(const void* address);

 private:
  PeerMapping() = default;

  std::span<uint8_t> pages_;
  std::span<uint8_t> bytes_;
  FileDescriptor shrinkable_file_;
  uint64_t end_offset_ = 0;
  dev_t device_ = 0;
  ino_t inode_ = 0;
  std::atomic<bool> is_log_tagged_ = false;
  std::atomic<bool> has_faulted_ = false;
};

}  // namespace firn::vhost_user
