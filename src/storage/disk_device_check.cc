// The periodic check of Disk's device, which also finds the faults of a disk without requests.
#include "storage/block_io.h"
#include "storage/disk.h"

namespace firn::storage {
namespace {

constexpr Duration kCheckInterval = 5s;
// One failed read is no reason to replace a disk.
constexpr int kReadAttemptCount = 3;
constexpr Duration kReadRetryInterval = 500ms;
// The writes of a busy device check it.
constexpr Duration kUnwrittenDurationMin = 1s;

Task<Result<void>> check_reads(Clock& clock, DiskFile& file, const Superblock& superblock) {
  Result<void> result = co_await verify_superblock(file, superblock);
  for (int attempt = 1; !result && attempt < kReadAttemptCount; ++attempt) {
    co_await clock.sleep_for(kReadRetryInterval);
    result = co_await verify_superblock(file, superblock);
  }
  co_return result;
}

// Only a write tells whether a device takes writes. It is of zeros, so that a device which the
// operator is erasing stays empty.
Task<Result<void>> check_writes(MonitoredFile& file) {
  return file.write_durably(kDeviceCheckOffset, pad_to_blocks({}, kBlockBytes));
}

}  // namespace

Task<> Disk::run_device_checks() {
  while (get_health()) {
    co_await runtime_.sleep_for(kCheckInterval);
    Result<void> result = co_await check_reads(runtime_, *file_, superblock_);
    if (result && get_health() && file_->get_time_since_write() >= kUnwrittenDurationMin) {
      result = co_await check_writes(*file_);
    }
    if (!result && result.error().code != ErrorCode::NoSpace) {
      journal_.fail(result.error());
    }
    co_await store_damaged_ranges();
  }
}

}  // namespace firn::storage
