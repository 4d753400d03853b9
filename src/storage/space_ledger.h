// The one record of who may allocate the free space of a disk (journal/space-ledger.md).
//
// From the end of the disk, the free space consists of the job pool, the write pool, and the shared
// space, which any write may take. The two pools are the reserve. Only a column with a writer has
// an account. Its grant and its reservations are held: no other column can allocate them.
// A copy of a column takes only shared space, and leaves the writers a margin of that. While
// volumes clean, new data leaves such a margin to overwrites.
//
// Invariant: all held bytes are free. Nothing here is stored, because writers renew their accounts.
#pragma once

#include <array>
#include <functional>
#include <map>

#include "rpc/storage_messages.h"
#include "runtime/clock.h"

namespace firn::storage {

struct SpaceLayout {
  uint64_t capacity_bytes = 0;
  uint64_t unit_bytes = 0;    // Of an allocation.
  uint64_t extent_bytes = 0;  // Of a full extent.
};

class SpaceLedger {
 public:
  SpaceLedger(const Clock& clock, SpaceLayout layout, std::function<uint64_t()> get_free_bytes);

  // Opens or renews the account of `column_id`, whose grant never exceeds `grant_bytes_max`. If
  // `reserves_jobs` is false, as for commit 77667fd, its jobs allocate from the job pool directly.
  void renew_account(ColumnId column_id, uint64_t grant_bytes_max, bool reserves_jobs);
  void close_account(ColumnId column_id);
  // Call it about every second. Releases what writers can no longer count on.
  void expire_holds();
  // Returns the bytes of undurable data for which the writer has space until its next reply, or for
  // ColumnSpace::kGrantLifetime. 0 without an account.
  uint64_t renew_grant(ColumnId column_id);
  // Replaces the column's reservation for `request.use`. Holds all of the bytes, up to the size of
  // their pool, or nothing. The growth of all reserved writes must fit into the shared space.
  bool reserve_space(ColumnId column_id, const SpaceRequest& request);

  uint64_t get_available_bytes(ColumnId column_id, SpaceUse use) const;
  // The caller allocates `size_bytes`, at most get_available_bytes(), before its next suspension.
  void charge_space(ColumnId column_id, uint64_t size_bytes, SpaceUse use);
  void refund_space(ColumnId column_id, uint64_t size_bytes);

  // Declares that a repair or a move will allocate at most `size_bytes` for the column. Until
  // close_copy(), its next step counts as demand, so that volumes free their garbage in advance.
  void open_copy(ColumnId column_id, uint64_t size_bytes);
  void close_copy(ColumnId column_id) { copy_bytes_.erase(column_id); }

  // These two raise get_demand_bytes() for a second.
  void record_waiting_write(uint64_t awaited_bytes);
  void record_waiting_copy(uint64_t awaited_bytes, Duration wait_time);
  // The shared space that is not stated as free, so that volumes free their garbage.
  uint64_t get_demand_bytes() const;
  // Makes the demand urgent for a second, as record_waiting_write() does.
  void raise_urgency();
  // Only an urgent demand may lower the stated free space to 0, at which volumes slow their writes.
  bool is_demand_urgent() const { return clock_.get_time() < urgency_end_time_; }

  // The pools, and a partly filled unit for each account.
  uint64_t get_reserve_bytes() const;
  uint64_t get_shared_bytes() const;
  // Whether the shared space is near the margin that copies leave to writers.
  bool is_space_short() const;
  // The last shared bytes, which new data does not take. 0 without recent, expensive cleaning.
  uint64_t get_overwrite_margin_bytes() const;
  size_t get_account_count() const { return accounts_.size(); }
  // Fails with ErrorCode::Corrupt if the totals differ from the accounts, or exceed the free space.
  Result<void> check_invariants() const;

 private:
  struct Reservation {
    uint64_t size_bytes = 0;
    TimePoint expiry_time;
  };

  struct Account {
    uint64_t grant_bytes_max = 0;
    bool reserves_jobs = false;
    TimePoint expiry_time;
    uint64_t granted_bytes = 0;  // In the latest reply, with the partly filled unit.
    // At least `granted_bytes`. Writes that were acknowledged under a larger grant may still
    // arrive.
    uint64_t promised_bytes = 0;
    TimePoint promise_end_time;
    uint64_t recent_bytes = 0;  // Allocated for log entries. Halves every second.
    uint64_t debt_bytes = 0;    // Taken from the reserve since the disk became full, less refunds.
    uint64_t growth_bytes = 0;  // Of the latest reservation for SpaceUse::Data.
    std::array<Reservation, kReservableUseCount> reservations;

    // A reservation for SpaceUse::Data includes the grant.
    uint64_t get_write_bytes() const;
    uint64_t get_held_bytes() const;
    // The held bytes that `use` may allocate.
    uint64_t get_own_bytes(SpaceUse use) const;
  };

  // The only way to change an account, so that the totals stay exact.
  template <typename Function>
  void modify_account(Account& account, Function function) {
    held_bytes_ -= account.get_held_bytes();
    write_bytes_ -= account.get_write_bytes();
    recent_bytes_ -= account.recent_bytes;
    function(account);
    held_bytes_ += account.get_held_bytes();
    write_bytes_ += account.get_write_bytes();
    recent_bytes_ += account.recent_bytes;
  }

  Account* find_account(ColumnId column_id);
  uint64_t get_overhead_bytes() const;
  uint64_t get_margin_bytes() const;
  // The free bytes that are not held, less those that `use` must leave of the job pool.
  uint64_t get_unheld_bytes(SpaceUse use) const;
  uint64_t sum_reserved_growth() const;
  uint64_t compute_share(const Account& account) const;
  void raise_demand(uint64_t demand_bytes);

  const Clock& clock_;
  SpaceLayout layout_;
  std::function<uint64_t()> get_free_bytes_;
  uint64_t job_pool_bytes_ = 0;
  uint64_t write_pool_bytes_ = 0;
  std::map<ColumnId, Account> accounts_;
  uint64_t held_bytes_ = 0;  // These three are sums over the accounts.
  uint64_t write_bytes_ = 0;
  uint64_t recent_bytes_ = 0;
  uint64_t recent_job_bytes_ = 0;  // These two halve every second.
  uint64_t recent_refund_bytes_ = 0;
  Reservation awaited_overwrite_;  // The largest refused one. Lowers the shares of busy columns.
  TimePoint next_expiry_time_ = TimePoint::min();
  TimePoint job_reservation_time_ = TimePoint::min();
  Reservation demand_;
  TimePoint urgency_end_time_ = TimePoint::min();
  std::map<ColumnId, uint64_t> copy_bytes_;  // What each running copy has yet to allocate.
};

}  // namespace firn::storage
