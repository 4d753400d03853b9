#include "storage/monitored_file.h"

namespace firn::storage {
namespace {

constexpr Duration kLatencyPeriod = 500ms;

}  // namespace

void MonitoredFile::begin_operation(Operation& operation) {
  operation.start_time = clock_.get_time();
  operations_.push_back(operation);
}

Task<Result<void>> MonitoredFile::track_operation(Task<Result<void>> task) {
  Operation operation;
  begin_operation(operation);
  Result<void> result = co_await task;
  const TimePoint now = last_completion_time_ = clock_.get_time();
  if (now >= period_end_time_) {
    period_end_time_ = now + kLatencyPeriod;
    least_latencies_ = {Duration::max(), least_latencies_[0]};
  }
  least_latencies_[0] = std::min(least_latencies_[0], now - operation.start_time);
  co_return result;
}

Result<void> MonitoredFile::check_progress() const {
  const Duration age =
      operations_.empty() ? 0ns : clock_.get_time() - operations_.front().start_time;
  if (age > kStallTimeout) {
    return make_error(ErrorCode::Io, "the device has not completed an operation for {:.0f} s",
                      to_seconds(age));
  }
  return {};
}

Duration MonitoredFile::get_stall_duration() const {
  if (operations_.empty()) {
    return 0ns;
  }
  const TimePoint now = clock_.get_time();
  const Duration age = now - operations_.front().start_time;
  return age > kStallTimeout ? age : now - std::max(now - age, last_completion_time_);
}

Task<Result<void>> MonitoredFile::read(uint64_t offset, Buffer destination) {
  const uint64_t size = destination.size();
  Operation operation;
  begin_operation(operation);
  Result<void> result = co_await base_->read(offset, std::move(destination));
  last_completion_time_ = clock_.get_time();
  if (has_error_code(result, ErrorCode::Io)) {
    read_errors_.record_error(clock_.get_time(), offset, size, result.error());
  }
  co_return result;
}

Task<Result<void>> MonitoredFile::write(uint64_t offset, Buffer source) {
  written_bytes_ += source.size();
  last_write_time_ = clock_.get_time();
  has_unsynced_writes_ = true;
  return track_operation(base_->write(offset, std::move(source)));
}

Task<Result<void>> MonitoredFile::write_durably(uint64_t offset, Buffer source) {
  written_bytes_ += source.size();
  last_write_time_ = clock_.get_time();
  return track_operation(base_->write_durably(offset, std::move(source)));
}

Task<Result<void>> MonitoredFile::sync() {
  has_unsynced_writes_ = false;
  return track_operation(base_->sync());
}

Task<Result<void>> MonitoredFile::discard(uint64_t offset, uint64_t size) {
  return track_operation(base_->discard(offset, size));
}

}  // namespace firn::storage
