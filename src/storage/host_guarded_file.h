// Stops the writes to a device that another host has taken over. spec/disk_host.pml is its model.
#pragma once

#include <memory>

#include "runtime/concurrency.h"
#include "runtime/runtime.h"
#include "storage/superblock.h"

namespace firn::storage {

// Forwards to `base`. A read of a superblock that names no other host permits writes and discards
// for less than kTakeoverDelay from its start. The periodic checks of a disk renew that lease.
// After it has expired, as in a paused process or a long recovery, a write first reads the
// superblock. Must outlive its operations.
class HostGuardedFile final : public DiskFile {
 public:
  HostGuardedFile(Clock& clock, std::unique_ptr<DiskFile> base, DiskHost own_host);

  // Until this call writes need no lease, which the formatting and the takeover require.
  void require_lease() { requires_lease_ = true; }

  uint64_t get_size() const override { return base_->get_size(); }
  Task<Result<void>> read(uint64_t offset, Buffer destination) override;
  Task<Result<void>> write(uint64_t offset, Buffer source) override;
  Task<Result<void>> write_durably(uint64_t offset, Buffer source) override;
  Task<Result<void>> sync() override { return base_->sync(); }
  Task<Result<void>> discard(uint64_t offset, uint64_t size) override;
  std::optional<BackingSpace> get_backing_space() const override {
    return base_->get_backing_space();
  }

 private:
  bool may_write() const { return !requires_lease_ || clock_.get_time() < lease_end_time_; }
  // `start_operation` returns Task<Result<void>>.
  template <typename StartOperation>
  Task<Result<void>> run_with_lease(StartOperation start_operation);
  template <typename StartOperation>
  Task<Result<void>> run_after_renewal(StartOperation start_operation);
  Task<Result<void>> renew_lease();
  Task<Result<void>> read_first_superblock(Buffer destination);
  // `block` is a copy of the superblock, whose read has started at `read_time`. Fails with
  // ErrorCode::Conflict if it names another host.
  Result<void> extend_lease(const Buffer& block, TimePoint read_time);

  Clock& clock_;
  std::unique_ptr<DiskFile> base_;
  DiskHost own_host_;
  bool requires_lease_ = false;
  TimePoint lease_end_time_;
  Semaphore renewal_mutex_{1};
};

}  // namespace firn::storage
