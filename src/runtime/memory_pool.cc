#include "runtime/memory_pool.h"

#include <algorithm>

namespace firn {
namespace {

constexpr Duration kUpdateInterval = 100ms;

class ReservedOwner final : public BufferOwner {
 public:
  ReservedOwner(MemoryPool::Reservation reservation, size_t size)
      : reservation_(std::move(reservation)), bytes_(Buffer::allocate(size)) {}
  std::span<uint8_t> get_span() const { return bytes_.get_span(); }

 private:
  void release() override { delete this; }
  MemoryPool::Reservation reservation_;
  Buffer bytes_;
};

uint64_t get_budgeted_part(uint64_t bytes) {
  return bytes - std::min(bytes, MemoryPool::kGuaranteedBytes);
}

}  // namespace

MemoryPool::Reservation& MemoryPool::Reservation::operator=(Reservation&& other) noexcept {
  std::swap(usage_, other.usage_);
  std::swap(bytes_, other.bytes_);
  std::swap(overdraft_, other.overdraft_);
  return *this;
}

MemoryPool::Reservation::~Reservation() {
  if (usage_) {
    usage_->bytes -= bytes_;
    usage_->decreased.notify_all();
  }
}

Buffer MemoryPool::Reservation::allocate_buffer(size_t size) && {
  auto* owner = new ReservedOwner(std::move(*this), size);
  return {*owner, owner->get_span()};
}

Task<MemoryPool::Reservation> MemoryPool::reserve(uint64_t bytes) {
  Reservation reservation;
  if (must_wait(bytes)) {
    const Semaphore::Permit permit = co_await waiting_order_.acquire();
    while (!has_room(bytes)) {
      required_bytes_ = std::max(required_bytes_, usage_->bytes + bytes);
      if (const TimePoint now = clock_.get_time(); now >= next_request_time_) {
        update_allowance();
        if (updates_.empty()) {
          updates_.spawn(run_updates());
        }
        if (has_room(bytes)) {
          break;
        }
        next_request_time_ = now + MemoryBudget::kPollInterval;
      }
      if (usage_->bytes > 0) {
        co_await clock_.wait_for(usage_->decreased, kUpdateInterval);
        continue;
      }
      if (!reservation.overdraft_) {
        reservation.overdraft_ = std::make_unique<MemoryBudget::Overdraft>(budget_, kind_, bytes);
      }
      if (reservation.overdraft_->try_cover(bytes, clock_.get_time())) {
        break;
      }
      co_await clock_.sleep_for(MemoryBudget::kPollInterval);
    }
    if (has_room(bytes)) {
      reservation.overdraft_.reset();
    }
  }
  usage_->bytes += bytes;
  required_bytes_ = std::max(required_bytes_, usage_->bytes);
  reservation.usage_ = usage_;
  reservation.bytes_ = bytes;
  co_return reservation;
}

void MemoryPool::update_allowance() {
  allowance_bytes_ =
      account_.update(get_budgeted_part(usage_->bytes), 2 * get_budgeted_part(required_bytes_));
}

Task<> MemoryPool::run_updates() {
  for (bool has_demand = true; has_demand;) {
    co_await clock_.sleep_for(kUpdateInterval);
    update_allowance();
    has_demand = std::exchange(required_bytes_, usage_->bytes) > kGuaranteedBytes;
  }
}

}  // namespace firn
