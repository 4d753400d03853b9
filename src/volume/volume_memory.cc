#include "volume/volume_memory.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "volume/cleaning/space_policy.h"
#include "volume/common/idle_time.h"

namespace firn {
namespace {

constexpr Duration kBusyUpdateInterval = 100ms;
constexpr Duration kIdleUpdateInterval = 1s;
constexpr Duration kGrowthInterval = 500us;
// Releasing a write buffer in one call blocks the thread for tens of milliseconds.
constexpr Duration kReleaseSliceInterval = 250us;
// A burst is often followed by another one, so the buffer outlasts this many idle delays.
constexpr int kBufferRetentionFactor = 12;
// Then it keeps up to this much, which lasts until new memory arrives at the rate of the next
// burst.
constexpr uint64_t kIdleBufferBytesMax = 32 * kMiB;
// Longer than the interval at which a waiting write is checked.
constexpr Duration kOverdraftTerm = 50ms;
// Undurable bytes that fit into one segment may straddle two.
constexpr uint64_t kPermanentSegmentCountMax = 2;
constexpr Duration kRetryInterval = 10s;
// The buffer has memory for the writes of this long, which outlasts a redirect.
constexpr Duration kBufferedDuration = 64ms;
// And this much beyond its undurable bytes, which outlasts a prefault.
constexpr uint64_t kBufferLeadBytesMax = 8 * kMiB;
// With less room in its file system, a buffer keeps no spare segments. Fits the largest write.
constexpr uint64_t kAvailableBytesMin = 40 * kMiB;
// More than a map grows between two updates. An idle volume with less than this is not polled.
constexpr uint64_t kMapHeadroomBytes = 4 * kMiB;
// Replaced data that still counts as live is limited to this fraction of the allowed garbage.
constexpr uint64_t kNonresidentChangeDivisor = 16;

}  // namespace

VolumeMemory::VolumeMemory(Access store, LogWriter& log, WriteBuffer& buffer)
    : store_(store),
      log_(log),
      buffer_(buffer),
      map_account_(*store.environment.options.memory_budget),
      buffer_account_(*store.environment.options.memory_budget),
      idle_buffer_account_(*store.environment.options.idle_buffer_budget),
      work_(*store.environment.work_group, WorkClass::Background) {
  update_map_allowance();
  tasks_.spawn(run_settling());
  tasks_.spawn(run_buffer_release());
  tasks_.spawn(run_updates());
  tasks_.spawn(run_buffer_growth());
}

bool VolumeMemory::admit_write(uint64_t payload_bytes, TimePoint now) {
  const uint64_t required_bytes = log_.get_undurable_bytes() + payload_bytes;
  required_buffer_bytes_ = std::max(required_buffer_bytes_, required_bytes);
  if (required_bytes > buffer_allowance_bytes_ && now >= next_request_time_) {
    update_buffer_allowance();
    next_request_time_ =
        required_bytes > buffer_allowance_bytes_ ? now + MemoryBudget::kPollInterval : now;
  }
  request_buffer_growth(payload_bytes, now);
  // What fits the permanent segment proceeds with any share.
  if (required_bytes <=
      std::max(buffer_allowance_bytes_, store_.environment.options.buffer_segment_bytes)) {
    return true;
  }
  if (required_bytes > payload_bytes) {
    return false;
  }
  overdraft_use_time_ = now;
  if (!overdraft_) {
    overdraft_.emplace(store_.environment.options.memory_budget, OverdraftKind::WriteBuffer,
                       payload_bytes);
    tasks_.spawn(hold_overdraft(payload_bytes));
  }
  is_overdraft_sufficient_ = overdraft_->try_cover(payload_bytes, now);
  return is_overdraft_sufficient_ && !is_returning_overdraft_;
}

// Writes above the buffer's share proceed one at a time, while the volume has an overdraft.
Task<> VolumeMemory::hold_overdraft(uint64_t bytes) {
  Runtime& runtime = store_.environment.runtime;
  while (!overdraft_->try_cover(bytes, runtime.get_time())) {
    co_await runtime.sleep_for(MemoryBudget::kPollInterval);
  }
  do {
    co_await runtime.sleep_for(kOverdraftTerm);
  } while (!overdraft_->is_contended() && is_overdraft_sufficient_ &&
           runtime.get_time() < overdraft_use_time_ + kOverdraftTerm);
  is_returning_overdraft_ = true;
  while (buffer_.get_allocated_bytes() >
         buffer_allowance_bytes_ +
             (kPermanentSegmentCountMax * store_.environment.options.buffer_segment_bytes)) {
    release_due_.notify_all();
    co_await runtime.sleep_for(MemoryBudget::kPollInterval);
  }
  is_returning_overdraft_ = false;
  overdraft_.reset();
}

// New memory costs as much as the writes that fill it, so a buffer that grew only on demand would
// saturate the thread at the start of a burst or a stall.
void VolumeMemory::request_buffer_growth(uint64_t payload_bytes, TimePoint now) {
  if (now >= recent_end_time_) {
    recent_end_time_ = now + kBufferedDuration;
    recent_bytes_ = 0;
  }
  recent_bytes_ += payload_bytes;
  if (get_buffer_target() >=
      buffer_.get_allocated_bytes() + store_.environment.options.buffer_segment_bytes) {
    growth_due_.notify_all();
  }
}

uint64_t VolumeMemory::get_buffer_target() const {
  if (is_file_system_low_) {
    return required_buffer_bytes_;
  }
  return std::max(std::min(recent_bytes_, store_.environment.options.undurable_bytes_max / 2),
                  required_buffer_bytes_ + std::min(required_buffer_bytes_, kBufferLeadBytesMax));
}

Task<> VolumeMemory::run_buffer_growth() {
  while (true) {
    co_await growth_due_.wait();
    update_buffer_allowance();
    const uint64_t target_bytes = std::min({get_buffer_target(), buffer_allowance_bytes_,
                                            store_.environment.options.undurable_bytes_max});
    co_await buffer_.allocate_ahead(target_bytes);
    co_await store_.environment.runtime.sleep_for(kGrowthInterval);
  }
}

void VolumeMemory::update_buffer_allowance() {
  const uint64_t allocated_bytes = buffer_.get_allocated_bytes();
  buffer_allowance_bytes_ = buffer_account_.update(
      allocated_bytes,
      std::max({allocated_bytes, 2 * required_buffer_bytes_, get_buffer_target()}));
}

bool VolumeMemory::has_retention_ended() const {
  return store_.environment.runtime.get_time() - log_.get_last_append_time() >=
         kBufferRetentionFactor * store_.environment.options.idle_delay;
}

// A buffer that has never grown takes no share, because its volume is not polled.
void VolumeMemory::update_idle_allowance() {
  const uint64_t allocated_bytes = buffer_.get_allocated_bytes();
  const bool has_grown =
      allocated_bytes > kPermanentSegmentCountMax * store_.environment.options.buffer_segment_bytes;
  const uint64_t demand_bytes =
      has_grown && has_retention_ended() ? std::min(allocated_bytes, kIdleBufferBytesMax) : 0;
  idle_allowance_bytes_ = idle_buffer_account_.update(demand_bytes, demand_bytes);
}

bool VolumeMemory::is_buffer_release_due() const {
  return buffer_.get_allocated_bytes() > buffer_allowance_bytes_ ||
         (is_file_system_low_ && buffer_.get_allocated_bytes() > retained_buffer_bytes_) ||
         (has_retention_ended() && buffer_.get_allocated_bytes() > idle_allowance_bytes_);
}

Task<> VolumeMemory::run_buffer_release() {
  while (true) {
    co_await release_due_.wait();
    while (is_buffer_release_due() && buffer_.release_slice()) {
      co_await store_.environment.runtime.sleep_for(kReleaseSliceInterval);
    }
  }
}

void VolumeMemory::update_map_allowance() {
  const BlockMap::MemoryUsage usage = store_.map.get_memory_usage();
  store_.map.set_memory_limit(map_account_.update(
      usage.used_bytes, usage.full_bytes + (usage.full_bytes / 4) + kMapHeadroomBytes));
}

bool VolumeMemory::is_settling_due() const {
  const BlockMap& map = store_.map;
  const SpacePolicy policy(store_, LogView{log_});
  return map.get_unsettled_pages().any() &&
         (map.has_uncounted_pages() || policy.is_idle() ||
          map.get_nonresident_change_bytes() >=
              policy.get_garbage_allowance() / kNonresidentChangeDivisor);
}

Task<> VolumeMemory::run_updates() {
  Runtime& runtime = store_.environment.runtime;
  const VolumeOptions& options = store_.environment.options;
  while (true) {
    is_file_system_low_ = buffer_.get_available_bytes() < kAvailableBytesMin;
    retained_buffer_bytes_ = required_buffer_bytes_ + options.buffer_segment_bytes;
    update_map_allowance();
    update_buffer_allowance();
    update_idle_allowance();
    if (is_buffer_release_due()) {
      release_due_.notify_all();
    }
    required_buffer_bytes_ = 0;
    recent_bytes_ = runtime.get_time() < recent_end_time_ ? recent_bytes_ : 0;
    if (is_settling_due()) {
      settling_due_.notify_all();
    }
    if (runtime.get_time() - log_.get_last_append_time() < options.idle_delay) {
      co_await runtime.sleep_until(get_next_tick(runtime.get_time(), kBusyUpdateInterval));
    } else if (store_.map.get_memory_usage().full_bytes > kMapHeadroomBytes ||
               store_.map.get_unsettled_pages().any() ||
               buffer_.get_allocated_bytes() >
                   kPermanentSegmentCountMax * options.buffer_segment_bytes) {
      co_await runtime.wait_for(log_.get_durable_condition(), kIdleUpdateInterval);
    } else {
      co_await log_.get_durable_condition().wait();
    }
  }
}

Task<> VolumeMemory::run_settling() {
  // After a failure of the volume, loads fail without waiting.
  while (store_.columns.check_health()) {
    co_await settling_due_.wait();
    store_.map.reset_nonresident_change_bytes();
    const Result<void> result =
        co_await store_.pager.load_pages(store_.map.get_unsettled_pages(), work_);
    // The cleaner and the checkpointer may have work now.
    log_.get_durable_condition().notify_all();
    if (!result && store_.columns.check_health()) {
      spdlog::error("volume {}: space is not reclaimed: {}", store_.name, result.error().message);
      co_await store_.environment.runtime.sleep_for(kRetryInterval);
    }
  }
}

}  // namespace firn
