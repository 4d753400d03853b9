// The periodic check of Disk's device, which also finds the faults of a disk without requests.
#include <spdlog/spdlog.h>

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
constexpr Duration kReadErrorLogInterval = 1min;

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

// Logs the failed reads of a disk, at most once per kReadErrorLogInterval.
class ReadErrorLog {
 public:
  void log_new_errors(DiskId disk_id, const ReadErrorHistory& errors, TimePoint now) {
    if (errors.get_error_count() == logged_count_ || now < next_log_time_) {
      return;
    }
    spdlog::warn("disk {} has failed {} reads, {} since it was opened; the latest: {}",
                 format_id(disk_id), errors.get_error_count() - logged_count_,
                 errors.get_error_count(), errors.get_last_message());
    logged_count_ = errors.get_error_count();
    next_log_time_ = now + kReadErrorLogInterval;
  }

 private:
  uint64_t logged_count_ = 0;
  TimePoint next_log_time_ = TimePoint::min();
};

}  // namespace

Task<> Disk::run_device_checks() {
  ReadErrorLog read_error_log;
  while (get_health()) {
    co_await runtime_.sleep_for(kCheckInterval);
    Result<void> result = co_await check_reads(runtime_, *file_, superblock_);
    if (result && get_health() && file_->get_time_since_write() >= kUnwrittenDurationMin) {
      // So a disk that becomes slow, or recovers, without appends adjusts its credit too.
      MeteredAppend measurement(runtime_, credits_.get_meter());
      result = co_await check_writes(*file_);
      measurement.complete(kBlockBytes);
    }
    if (!result && result.error().code != ErrorCode::NoSpace) {
      journal_.fail(result.error());
    }
    read_error_log.log_new_errors(get_id(), file_->get_read_errors(), runtime_.get_time());
    co_await store_damaged_ranges();
  }
}

}  // namespace firn::storage
