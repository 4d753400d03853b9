// Ends the writes of this host to a device, so that it can release its claim.
#pragma once

#include <memory>

#include "runtime/concurrency.h"
#include "runtime/runtime.h"
#include "storage/superblock.h"

namespace firn::storage {

// Forwards to `base`. Must outlive its operations.
class ClaimedFile final : public DiskFile {
 public:
  explicit ClaimedFile(std::unique_ptr<DiskFile> base) : base_(std::move(base)) {}

  // Later writes and discards fail with `cause`. For a disk that this host could not claim.
  void refuse_writes(Error cause) { write_permission_ = std::unexpected(std::move(cause)); }
  // Waits for the writes in flight and releases the claim, unless the device no longer has
  // `superblock`. Later writes never complete, as after a crash: an error would fail the disk.
  Task<Result<void>> release(Superblock superblock);

  uint64_t get_size() const override { return base_->get_size(); }
  Task<Result<void>> read(uint64_t offset, Buffer destination) override {
    return base_->read(offset, std::move(destination));
  }
  Task<Result<void>> write(uint64_t offset, Buffer source) override;
  Task<Result<void>> write_durably(uint64_t offset, Buffer source) override;
  Task<Result<void>> sync() override { return base_->sync(); }
  Task<Result<void>> discard(uint64_t offset, uint64_t size) override;
  std::optional<BackingSpace> get_backing_space() const override {
    return base_->get_backing_space();
  }

 private:
  // `start_operation` returns Task<Result<void>>.
  template <typename StartOperation>
  Task<Result<void>> run_write(StartOperation start_operation);

  std::unique_ptr<DiskFile> base_;
  Result<void> write_permission_;
  bool is_releasing_ = false;
  // A cancelled write stays counted, because it may still reach the device.
  size_t pending_write_count_ = 0;
  Condition writes_completed_;
};

}  // namespace firn::storage
