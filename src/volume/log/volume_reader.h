// Answers reads and allocation queries from the write buffer and the block map, within the volume's
// shares of the thread and of the agent's memory.
#pragma once

#include <vector>

#include "frontend/block_device.h"
#include "runtime/memory_pool.h"
#include "volume/log/log_writer.h"
#include "volume/store/store_access.h"

namespace firn {

class VolumeReader {
 public:
  explicit VolumeReader(ReadAccess store);

  // Later requests also see the undurable operations of `log`.
  void set_log(LogWriter& log) { log_ = &log; }
  // Returns the content of the range at one instant during the call. The result holds memory for
  // which other reads may wait, so the caller must not keep it while it awaits another read.
  // `on_lookup` is called at that instant, unless it is empty.
  Task<Result<Buffer>> read(uint64_t offset, uint64_t size, std::function<void()> on_lookup = {});
  // See get_allocation_runs().
  Task<Result<std::vector<AllocationRun>>> get_allocation(uint64_t offset, uint64_t size,
                                                          size_t run_count_max);

 private:
  const PendingIndex& get_pending_index();
  Task<Result<void>> read_groups(std::span<const ReadPart> parts);

  ReadAccess store_;
  LogWriter* log_ = nullptr;
  const PendingIndex empty_index_{};
  WorkQueue work_;
  MemoryPool memory_;
  Semaphore large_read_bytes_;
};

// Returns at most `run_count_max` runs that cover a non-empty prefix of the range. The prefix ends
// early at a page that is not resident, or after a bounded number of fragments. The page of
// `offset` must be resident. Adds the estimated thread time to `cost`.
std::vector<AllocationRun> get_allocation_runs(BlockMap& map, const PendingIndex& pending,
                                               uint64_t offset, uint64_t size, size_t run_count_max,
                                               Duration& cost);

}  // namespace firn
