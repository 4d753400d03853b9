// Reserves space on full disks for a volume's jobs and large writes.
//
// A job declares its upper bound before it starts. It allocates shared space and its column's grant
// without a request. Before it takes a byte of a disk's job pool, all members of one column reserve
// that bound. A member's refusal releases the others, so no job holds space while it waits.
#pragma once

#include <absl/cleanup/cleanup.h>

#include <array>
#include <optional>

#include "volume/columns/column_set.h"

namespace firn {

class SpaceReserver {
 public:
  SpaceReserver(Runtime& runtime, ColumnSet& columns) : runtime_(runtime), columns_(columns) {}

  // Declares a job that appends at most `size_bytes` for `use`, until the result is destroyed.
  [[nodiscard]] auto declare_job(SpaceUse use, uint64_t size_bytes) {
    get_state(use).declared_bytes += size_bytes;
    return absl::Cleanup([this, use, size_bytes] { end_job(use, size_bytes); });
  }
  // Call it for as long as a record of `size_bytes` has no column with space. After a success,
  // ColumnSet::can_allocate() is true for one.
  void request_reservation(SpaceUse use, uint64_t size_bytes);
  // Whether a column has reserved space for a write of `size_bytes`, with `growth_bytes` of them
  // outside the reserve. Requests it otherwise.
  bool reserve_write(uint64_t size_bytes, uint64_t growth_bytes);
  // Call it when an operation is admitted: a reservation serves one.
  void consume_write_reservation() { get_state(SpaceUse::Data).reserved_bytes = 0; }

 private:
  struct State {
    uint64_t declared_bytes = 0;
    bool is_requesting = false;
    Duration retry_delay{};
    std::optional<uint32_t> column_index;  // Of the latest reservation.
    uint64_t reserved_bytes = 0;
    uint64_t growth_bytes = 0;  // Of the latest request.
    TimePoint reservation_time;
  };

  State& get_state(SpaceUse use) { return states_[get_use_index(use)]; }
  void end_job(SpaceUse use, uint64_t size_bytes);
  Task<> reserve_space(SpaceUse use, uint64_t size_bytes, uint64_t growth_bytes);
  Task<> release_space(SpaceUse use);
  Task<bool> send_request(uint32_t column_index, SpaceRequest space_request);

  Runtime& runtime_;
  ColumnSet& columns_;
  std::array<State, kReservableUseCount> states_;
  uint32_t next_column_index_ = 0;
  TaskScope tasks_;
};

}  // namespace firn
