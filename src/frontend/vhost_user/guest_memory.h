// The memory of a guest, and the log of the pages that the device changes during a migration.
// The guest is untrusted and may change any byte at any time: read each value once, then check it.
#pragma once

#include <memory>
#include <span>
#include <vector>

#include "frontend/vhost_user/peer_mapping.h"
#include "frontend/vhost_user/protocol.h"

namespace firn::vhost_user {

class GuestMemory {
 public:
  explicit GuestMemory(uint64_t boot_id = 0) : boot_id_(boot_id) {}

  // Invalidates all spans. `files` has one element per region.
  Result<void> set_regions(std::span<const MemoryRegion> regions,
                           std::span<const FileDescriptor> files);
  Result<void> set_log(const FileDescriptor& file, LogRange range);
  void set_logging(bool is_logging);
  bool is_logging() const { return is_logging_; }
  // False while logging is on but the log has not arrived.
  bool is_ready() const { return !is_logging_ || log_ != nullptr; }

  // Returns the part of the range that lies in the region of its start, or nothing if no region
  // has that.
  std::span<uint8_t> find_guest_range(uint64_t guest_address, uint64_t size) const {
    return find_range(&MemoryRegion::guest_address, guest_address, size);
  }
  std::span<uint8_t> find_frontend_range(uint64_t frontend_address, uint64_t size) const {
    return find_range(&MemoryRegion::frontend_address, frontend_address, size);
  }
  // Call it after changing `bytes`, which lie in one region.
  void mark_dirty(ByteSpan bytes) const {
    if (is_logging_) {
      log_pages(bytes);
    }
  }
  void mark_all_dirty() const;
  // Distinguishes the memory at `frontend_address` from a migrated or restored copy of it. A copy
  // in the same file has another address, because the front end's address space is randomized.
  uint64_t get_identity(uint64_t frontend_address) const;
  // See PeerMapping.
  bool has_faulted() const;
  bool detect_fault() const;
  void set_log_tagged(bool is_tagged) const;
  bool is_file_log_tagged() const;

 private:
  struct MappedRegion {
    MemoryRegion region;
    std::shared_ptr<PeerMapping> mapping;
  };

  std::span<uint8_t> find_range(uint64_t MemoryRegion::* start, uint64_t address,
                                uint64_t size) const;
  void log_pages(ByteSpan bytes) const;

  uint64_t boot_id_;
  std::vector<MappedRegion> regions_;
  std::shared_ptr<PeerMapping> log_;
  bool is_logging_ = false;
};

}  // namespace firn::vhost_user
