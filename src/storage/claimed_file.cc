#include "storage/claimed_file.h"

#include "storage/disk_claim.h"

namespace firn::storage {

template <typename StartOperation>
Task<Result<void>> ClaimedFile::run_write(StartOperation start_operation) {
  FIRN_CO_RETURN_IF_ERROR(write_permission_);
  while (is_releasing_) {
    co_await writes_completed_.wait();
  }
  ++pending_write_count_;
  Result<void> result = co_await start_operation();
  if (--pending_write_count_ == 0 && is_releasing_) {
    writes_completed_.notify_all();
  }
  co_return result;
}

Task<Result<void>> ClaimedFile::write(uint64_t offset, Buffer source) {
  return run_write([this, offset, source = std::move(source)]() mutable {
    return base_->write(offset, std::move(source));
  });
}

Task<Result<void>> ClaimedFile::write_durably(uint64_t offset, Buffer source) {
  return run_write([this, offset, source = std::move(source)]() mutable {
    return base_->write_durably(offset, std::move(source));
  });
}

Task<Result<void>> ClaimedFile::discard(uint64_t offset, uint64_t size) {
  return run_write([this, offset, size] { return base_->discard(offset, size); });
}

Task<Result<void>> ClaimedFile::release(Superblock superblock) {
  FIRN_CO_RETURN_IF_ERROR(write_permission_);
  is_releasing_ = true;
  while (pending_write_count_ != 0) {
    co_await writes_completed_.wait();
  }
  FIRN_CO_RETURN_IF_ERROR(co_await base_->sync());
  // A device that the operator has erased stays empty.
  FIRN_CO_RETURN_IF_ERROR(co_await verify_superblock(*base_, superblock));
  co_return co_await release_claim(*base_, superblock.host.value_or(DiskHost()));
}

}  // namespace firn::storage
