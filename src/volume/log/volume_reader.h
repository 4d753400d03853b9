// Answers reads and allocation queries from the write buffer and the block map, within the volume's
// shares of the thread and of the agent's memory.
#pragma once

#include <map>
#include <vector>

#include "frontend/block_device.h"
#include "runtime/memory_pool.h"
#include "volume/log/log_writer.h"
#include "volume/store/store_access.h"

namespace firn {

// Lets a later write wait for the lookup of a read, which determines its content.
class ReadLookup {
 public:
  virtual ~ReadLookup() = default;
  // From now on, the lookup does not wait for the memory of the reply.
  void request_early_lookup() {
    is_awaited_ = true;
    changed_.notify_all();
  }

 private:
  friend class VolumeReader;
  // No later write can change the result.
  virtual void finish_lookup() = 0;

  bool is_awaited_ = false;
  Condition changed_;
};

class VolumeReader {
 public:
  explicit VolumeReader(ReadAccess store);

  // Later requests also see the undurable operations of `log`.
  void set_log(LogWriter& log) { log_ = &log; }
  // Returns the content of the range at one instant during the call. The result holds memory for
  // which other reads may wait, so the caller must not keep it while it awaits another read.
  // `lookup` is finished at that instant, unless it is null. If `output` is not empty, it receives
  // the content, and the result is empty.
  Task<Result<Buffer>> read(uint64_t offset, uint64_t size, ReadLookup* lookup = nullptr,
                            ScatterList output = {});
  // See get_allocation_runs().
  Task<Result<std::vector<AllocationRun>>> get_allocation(uint64_t offset, uint64_t size,
                                                          size_t run_count_max);

 private:
  // The content of a range, without any of its bytes.
  struct PinnedContent {
    struct Part {
      std::optional<Location> location;  // Empty for zeros.
      uint32_t size = 0;
    };
    std::vector<Part> parts;
    std::map<uint32_t, ExtentTable::Pin> pins;  // By extent index.
  };

  const PendingIndex& get_pending_index();
  // Sets `content` and finishes `lookup` if a write awaits that before the memory is reserved.
  Task<MemoryPool::Reservation> wait_for_memory(ByteRange range, uint64_t memory_bytes,
                                                ReadLookup& lookup,
                                                std::unique_ptr<PinnedContent>& content);
  // Returns null if a page is unreadable, or a part of the range is only in the write buffer.
  Task<std::unique_ptr<PinnedContent>> pin_content(ByteRange range);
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
