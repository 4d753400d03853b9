// The periodic checks of Disk's device, which find the faults of a disk without requests, and
// measure its credit.
#include <spdlog/spdlog.h>

#include "runtime/concurrency.h"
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
constexpr Duration kMeasurementInterval = 1s;
// One block shows the full credit of a device whose latency is below 1.5 ms, and the last size that
// of one below 25 ms.
constexpr std::array<uint64_t, 3> kMeasurementSizes{kBlockBytes, 16 * kKiB, 64 * kKiB};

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
Task<Result<void>> check_writes(MonitoredFile& file, uint64_t bytes) {
  const Buffer zeros = pad_to_blocks({}, std::min(bytes, kDeviceCheckBytes));
  const size_t write_count = bytes / zeros.size();
  return run_in_parallel(write_count, write_count, [&file, zeros](size_t /*index*/) {
    return file.write_durably(kDeviceCheckOffset, zeros);
  });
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
    const Result<void> result = co_await check_reads(runtime_, *file_, superblock_);
    if (!result) {
      journal_.fail(result.error());
    } else if (!credits_.has_holder(runtime_.get_time()) &&
               file_->get_time_since_write() >= kUnwrittenDurationMin) {
      co_await measure_device();
    }
    read_error_log.log_new_errors(get_id(), file_->get_read_errors(), runtime_.get_time());
    co_await store_damaged_ranges();
  }
}

// Appends replace a measurement if they show the full credit, or keep the device busy.
Task<> Disk::run_credit_measurements() {
  ThroughputMeter& meter = credits_.get_meter();
  while (get_health()) {
    const ThroughputMeter::Totals period = meter.end_period(runtime_.get_time());
    if (period.get_storable_bytes() >= kAssumedDiskBytes ||
        period.busy_seconds >= to_seconds(kMeasurementInterval) / 2) {
      meter.set_shown_bytes(period.get_storable_bytes());
    } else {
      co_await measure_device();
    }
    co_await runtime_.sleep_for(kMeasurementInterval);
    if (!credits_.has_holder(runtime_.get_time())) {
      co_await credits_.get_holder_condition().wait();
    }
  }
}

// Writes more only while the latency, and not the bandwidth, limits the result.
Task<> Disk::measure_device() {
  double shown_bytes = 0;
  Duration least_latency = Duration::max();
  for (const uint64_t bytes : kMeasurementSizes) {
    if (!get_health()) {
      co_return;
    }
    const TimePoint start_time = runtime_.get_time();
    const Result<void> result = co_await check_writes(*file_, bytes);
    if (!result) {
      if (result.error().code != ErrorCode::NoSpace) {
        journal_.fail(result.error());
      }
      co_return;
    }
    const Duration latency = runtime_.get_time() - start_time;
    const double storable_bytes =
        ThroughputMeter::Totals{static_cast<double>(bytes), to_seconds(latency)}
            .get_storable_bytes();
    const bool has_doubled = storable_bytes >= 2 * shown_bytes;
    shown_bytes = std::max(shown_bytes, storable_bytes);
    least_latency = std::min(least_latency, latency);
    if (shown_bytes >= kAssumedDiskBytes || !has_doubled || latency > kCreditedDeviceLatencyMax) {
      break;
    }
  }
  credits_.get_meter().set_shown_bytes(shown_bytes);
  file_->reset_least_write_latency(least_latency);
  scheduler_.set_window_limit(credits_.get_window_limit(least_latency, runtime_.get_time()));
}

}  // namespace firn::storage
