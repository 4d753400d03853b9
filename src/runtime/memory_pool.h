// Keeps the requests in flight of one consumer within its share of a MemoryBudget.
#pragma once

#include <memory>
#include <optional>

#include "base/buffer.h"
#include "runtime/concurrency.h"
#include "runtime/memory_budget.h"

namespace firn {

// Belongs to one thread. A holder of a reservation must not wait for another from the same pool.
class MemoryPool {
  struct Usage {
    uint64_t bytes = 0;
    Condition decreased;
  };

 public:
  // Outside the budget, so that a light load never waits for other consumers to shrink.
  static constexpr uint64_t kGuaranteedBytes = 384 * kKiB;

  // May outlive its pool.
  class Reservation {
   public:
    Reservation() = default;
    Reservation(Reservation&&) noexcept = default;
    Reservation& operator=(Reservation&& other) noexcept;
    ~Reservation();

    // Null if the reservation is within the pool's share.
    MemoryBudget::Overdraft* get_overdraft() const { return overdraft_.get(); }
    // Returns uninitialized bytes whose last reference ends the reservation.
    Buffer allocate_buffer(size_t size) &&;

   private:
    friend class MemoryPool;
    std::shared_ptr<Usage> usage_;
    uint64_t bytes_ = 0;
    std::unique_ptr<MemoryBudget::Overdraft> overdraft_;
  };

  MemoryPool(Clock& clock, std::shared_ptr<MemoryBudget> budget, OverdraftKind kind)
      : clock_(clock), budget_(std::move(budget)), kind_(kind), account_(*budget_) {}

  // Returns in request order. A request above the pool's share waits until the pool is empty, and
  // then for an overdraft.
  Task<Reservation> reserve(uint64_t bytes);
  // If it is false, reserve() does not suspend.
  bool must_wait(uint64_t bytes) const {
    return !has_room(bytes) || waiting_order_.is_held() || waiting_order_.has_waiters();
  }

 private:
  bool has_room(uint64_t bytes) const {
    return usage_->bytes + bytes <= kGuaranteedBytes + allowance_bytes_;
  }
  void update_allowance();
  Task<> run_updates();

  Clock& clock_;
  std::shared_ptr<MemoryBudget> budget_;
  OverdraftKind kind_;
  MemoryBudget::Account account_;
  std::shared_ptr<Usage> usage_ = std::make_shared<Usage>();
  uint64_t allowance_bytes_ = 0;
  uint64_t required_bytes_ = 0;  // The most since the last periodic update.
  TimePoint next_request_time_ = TimePoint::min();
  Semaphore waiting_order_{1};
  TaskScope updates_;  // Runs while the pool requires more than is guaranteed.
};

}  // namespace firn
