#include "storage/host_guarded_file.h"

#include <algorithm>

#include "base/text.h"
#include "storage/disk_opener.h"

namespace firn::storage {
namespace {

// The remainder of kTakeoverDelay is for a write to reach the device.
constexpr Duration kLeaseDuration = kTakeoverDelay - 1s;
// One failed read is no reason to fail a write.
constexpr int kRenewalFailureCountMax = 3;

}  // namespace

// The first lease covers an empty device: no host can take it over before this one formats it.
HostGuardedFile::HostGuardedFile(Clock& clock, std::unique_ptr<DiskFile> base, DiskHost own_host)
    : clock_(clock),
      base_(std::move(base)),
      own_host_(std::move(own_host)),
      lease_end_time_(clock.get_time() + kLeaseDuration) {}

Task<Result<void>> HostGuardedFile::read(uint64_t offset, Buffer destination) {
  return offset == kSuperblockOffsets[0] ? read_first_superblock(std::move(destination))
                                         : base_->read(offset, std::move(destination));
}

Task<Result<void>> HostGuardedFile::write(uint64_t offset, Buffer source) {
  return run_with_lease([this, offset, source = std::move(source)]() mutable {
    return base_->write(offset, std::move(source));
  });
}

Task<Result<void>> HostGuardedFile::write_durably(uint64_t offset, Buffer source) {
  return run_with_lease([this, offset, source = std::move(source)]() mutable {
    return base_->write_durably(offset, std::move(source));
  });
}

Task<Result<void>> HostGuardedFile::discard(uint64_t offset, uint64_t size) {
  return run_with_lease([this, offset, size] { return base_->discard(offset, size); });
}

// Is no coroutine, so that an operation within the lease allocates no further frame.
template <typename StartOperation>
Task<Result<void>> HostGuardedFile::run_with_lease(StartOperation start_operation) {
  return may_write() ? start_operation() : run_after_renewal(std::move(start_operation));
}

template <typename StartOperation>
Task<Result<void>> HostGuardedFile::run_after_renewal(StartOperation start_operation) {
  // A renewal can take longer than the lease that it obtains.
  for (int failure_count = 0; !may_write();) {
    const Result<void> renewed = co_await renew_lease();
    if (!renewed && ++failure_count == kRenewalFailureCountMax) {
      co_return make_error(ErrorCode::Io, "cannot confirm the host in the superblock: {}",
                           renewed.error().message);
    }
  }
  co_return co_await start_operation();
}

// Concurrent writes of two hosts can leave one of them in each copy, so the first readable decides.
Task<Result<void>> HostGuardedFile::renew_lease() {
  const Semaphore::Permit permit = co_await renewal_mutex_.acquire();
  Result<void> result;
  if (may_write()) {
    co_return result;
  }
  for (const uint64_t offset : kSuperblockOffsets) {
    const Buffer block = Buffer::allocate_aligned(kBlockBytes);
    const TimePoint read_time = clock_.get_time();
    result = co_await base_->read(offset, block);
    result = result ? extend_lease(block, read_time) : result;
    if (result || result.error().code == ErrorCode::Conflict) {
      break;
    }
  }
  co_return result;
}

Task<Result<void>> HostGuardedFile::read_first_superblock(Buffer destination) {
  const TimePoint read_time = clock_.get_time();
  Result<void> result = co_await base_->read(kSuperblockOffsets[0], destination);
  if (result) {
    std::ignore = extend_lease(destination, read_time);  // The caller evaluates the content.
  }
  co_return result;
}

Result<void> HostGuardedFile::extend_lease(const Buffer& block, TimePoint read_time) {
  const Result<Superblock> copy = decode_superblock(block.get_span(), get_size());
  FIRN_RETURN_IF_ERROR(copy);
  if (const std::optional<DiskHost>& host = copy->host;
      host && (host->server_name != own_host_.server_name || host->host_id != own_host_.host_id)) {
    return make_error(ErrorCode::Conflict,
                      "it was overwritten by server {}, which has another path to the device",
                      quote_text(host->server_name));
  }
  lease_end_time_ = std::max(lease_end_time_, read_time + kLeaseDuration);
  return {};
}

}  // namespace firn::storage
