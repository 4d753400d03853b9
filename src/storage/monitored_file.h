// Detects a device that does not complete its operations, and counts its failed reads and the bytes
// written to it.
#pragma once

#include <algorithm>
#include <array>
#include <memory>

#include "runtime/runtime.h"
#include "storage/read_error_history.h"

namespace firn::storage {

// A device is stalled while one of its operations is older than this.
inline constexpr Duration kStallTimeout = 5s;

// Forwards to `base`. Must outlive its operations.
class MonitoredFile final : public DiskFile {
 public:
  MonitoredFile(const Clock& clock, std::unique_ptr<DiskFile> base)
      : clock_(clock), base_(std::move(base)) {}

  // Keeps `lock` for as long as the file is open.
  void hold_lock(std::shared_ptr<void> lock) { lock_ = std::move(lock); }
  // Fails with ErrorCode::Io while the device is stalled.
  Result<void> check_progress() const;
  // For how long operations have been in flight without a completion. While the device is stalled,
  // the age of the oldest one.
  Duration get_stall_duration() const;
  uint64_t get_written_bytes() const { return written_bytes_; }
  const ReadErrorHistory& get_read_errors() const { return read_errors_; }
  ReadErrorHistory& get_read_errors() { return read_errors_; }
  Duration get_time_since_write() const { return clock_.get_time() - last_write_time_; }
  // Of the writes, syncs and discards in the last two periods that had any. 0 until the second.
  Duration get_least_write_latency() const { return std::ranges::min(least_latencies_); }
  // For a device with so few operations that the earlier period is long past.
  void reset_least_write_latency(Duration latency) { least_latencies_.fill(latency); }
  // Whether a write() has started since the last sync() did.
  bool has_unsynced_writes() const { return has_unsynced_writes_; }

  uint64_t get_size() const override { return base_->get_size(); }
  Task<Result<void>> read(uint64_t offset, Buffer destination) override;
  Task<Result<void>> write(uint64_t offset, Buffer source) override;
  Task<Result<void>> write_durably(uint64_t offset, Buffer source) override;
  Task<Result<void>> sync() override;
  Task<Result<void>> discard(uint64_t offset, uint64_t size) override;
  std::optional<BackingSpace> get_backing_space() const override {
    return base_->get_backing_space();
  }

 private:
  struct Operation : ListHook {
    TimePoint start_time;
  };

  void begin_operation(Operation& operation);
  Task<Result<void>> track_operation(Task<Result<void>> task);

  const Clock& clock_;
  std::shared_ptr<void> lock_;
  std::unique_ptr<DiskFile> base_;
  IntrusiveList<Operation> operations_;  // Oldest first.
  uint64_t written_bytes_ = 0;           // Includes failed writes.
  TimePoint last_write_time_ = clock_.get_time();
  TimePoint last_completion_time_ = TimePoint::min();
  bool has_unsynced_writes_ = false;
  std::array<Duration, 2> least_latencies_{};  // Of the current period and the previous one.
  TimePoint period_end_time_ = TimePoint::min();
  ReadErrorHistory read_errors_;
};

}  // namespace firn::storage
