// Divides the memory limit of an agent among everything whose size its clients determine.
#pragma once

#include <array>
#include <cstdint>
#include <list>
#include <memory>
#include <mutex>

#include "base/units.h"

namespace firn {

// The stages of a request that each need all of its bytes at once.
enum class OverdraftKind : uint8_t { ReceivedPayload, WriteBuffer, ReadReply };

// Max-min fair: a consumer gets its demand, or an equal share of what smaller demands leave.
// Thread-safe. Consumers call it a few times a second, not for each request.
class MemoryBudget {
  struct Consumer {
    uint64_t demand_bytes = 0;
    uint64_t held_bytes = 0;  // The larger of its use and its allowance.
  };

  enum class ClaimState : uint8_t { Normal, Suspended, Resuming };

  struct Claim {
    uint64_t bytes = 0;
    TimePoint grant_time = TimePoint::max();
    // Of a request that is arriving in parts.
    uint64_t received_bytes = 0;
    TimePoint progress_time = TimePoint::max();
    ClaimState state = ClaimState::Normal;
  };

 public:
  // Per OverdraftKind, beyond the limit. The size of the largest request.
  static constexpr uint64_t kOverdraftBytes = 32 * kMiB;
  // What suspended claims may have received before that counts towards kOverdraftBytes.
  static constexpr uint64_t kSuspendedBytesMax = 32 * kMiB;
  // A client decides when its claim ends, so a stalled one must not hold back the others for good.
  static constexpr Duration kClaimLifetime = 10s;
  // Another thread's release is not notified, so a consumer that waits for memory polls.
  static constexpr Duration kPollInterval = 5ms;

  // One consumer. The budget must outlive it.
  class Account {
   public:
    explicit Account(MemoryBudget& budget);
    Account(const Account&) = delete;
    Account& operator=(const Account&) = delete;
    ~Account();

    // Returns the bytes that the consumer may use until its next call. Memory that others hold
    // beyond their share becomes available when they report having released it.
    uint64_t update(uint64_t used_bytes, uint64_t demand_bytes);

   private:
    MemoryBudget& budget_;
    std::list<Consumer>::iterator consumer_;
  };

  // A claim for one request that exceeds its consumer's allowance. Claims of one kind are granted
  // in order, but pass expired ones, and during a stall much larger ones. The kinds are separate,
  // so that an earlier stage cannot block a later one.
  class Overdraft {
   public:
    // A claim above kOverdraftBytes counts as that size.
    Overdraft(std::shared_ptr<MemoryBudget> budget, OverdraftKind kind, uint64_t bytes);
    Overdraft(const Overdraft&) = delete;
    Overdraft& operator=(const Overdraft&) = delete;
    ~Overdraft();

    // Returns whether the claim is granted and covers `bytes`. Enlarges it if it would be
    // granted as the last claim. A granted claim stays granted, unless it is suspended.
    bool try_cover(uint64_t bytes, TimePoint now);
    // For a granted claim whose request arrives in parts: call it before each part, and with
    // `is_complete` after the last one, until it returns true. A claim without such a call for
    // 0.1 s is suspended, and counts only as `received_bytes` until it has waited for another turn.
    bool try_continue(uint64_t received_bytes, bool is_complete, TimePoint now);
    // Whether the claims of this kind exceed kOverdraftBytes together.
    bool is_contended() const;

   private:
    // Requires the budget's mutex. `is_last` checks the claim as if it were the last one.
    bool has_room(uint64_t bytes, bool is_last, TimePoint now);

    std::shared_ptr<MemoryBudget> budget_;
    std::list<Claim>& claims_;
    std::list<Claim>::iterator claim_;
  };

  explicit MemoryBudget(uint64_t limit_bytes) : limit_bytes_(limit_bytes) {}
  static std::shared_ptr<MemoryBudget> create_unlimited();

 private:
  uint64_t compute_fair_share() const;

  uint64_t limit_bytes_;
  std::mutex mutex_;
  std::list<Consumer> consumers_;
  uint64_t demand_bytes_ = 0;
  uint64_t held_bytes_ = 0;
  std::array<std::list<Claim>, 3> overdraft_claims_;  // By kind, in arrival order.
};

}  // namespace firn
