// Reads stored bytes from the best replica, verifies them, and hedges against slow disks.
#pragma once

#include <functional>
#include <map>
#include <vector>

#include "client/block_read.h"
#include "format/root.h"
#include "volume/columns/column_set.h"
#include "volume/extents/hedge_policy.h"

namespace firn {

struct ReadPart {
  StoredRange range;
  ScatterList output;  // Has `range.size` bytes.
};

class ExtentReader {
 public:
  ExtentReader(VolumeEnvironment environment, ColumnSet& columns);

  // Fills `output`, which has `range.size` bytes. Waits while a member that may have the bytes is
  // unreachable. Fails with ErrorCode::DataLoss if no member has a valid copy of some block.
  // Another thread may write `output` until the task has ended or is destroyed.
  Task<Result<void>> read(StoredRange range, ScatterList output);
  // Like read() for each of at most kReadBatchCountMax parts. Parts that one disk can serve share
  // their first request; each is hedged and retried by itself.
  Task<Result<void>> read_parts(std::span<const ReadPart> parts);

  // Sets what reads the parts whose column index is past the volume's own columns.
  using InheritedRead = std::function<Task<Result<void>>(std::vector<ReadPart>)>;
  void set_inherited_read(InheritedRead read) { inherited_read_ = std::move(read); }
  // For salvage: an unreachable member counts as having no copy.
  void skip_unreachable_members() { skip_unreachable_members_ = true; }
  // The appends from `offset` on were in flight when their writer ended, so a member that lacks
  // them is neither reported nor repaired.
  void allow_missing_copies(ExtentId extent_id, uint32_t offset);
  uint64_t get_hedged_read_count() const { return hedged_read_count_; }
  // Refreshes the memberships. If that fails, a follower searches the disks for them.
  Task<> refresh_in_background();

 private:
  using PartList = absl::InlinedVector<const ReadPart*, 4>;
  enum class AttemptState : uint8_t { InFlight, Retryable, NoValidCopy };
  struct Attempt {
    DiskId disk_id = 0;
    AttemptState state = AttemptState::InFlight;
    TimePoint retry_time;
    ErrorCode error_code{};  // Set with NoValidCopy.
  };
  struct BatchPart {
    const ReadPart* part = nullptr;
    uint32_t membership_version = 0;  // Of its column, when the request was sent.
  };
  struct Batch {
    std::shared_ptr<BlockRead> read;
    absl::InlinedVector<BatchPart, 2> parts;
  };
  // The attempt that a batch has started for a part.
  struct FirstAttempt {
    BlockRead* batch = nullptr;
    size_t reply_offset = 0;
    TimePoint start_time;
    Duration hedge_delay{};
    uint32_t membership_version = 0;
  };
  struct Read {
    StoredRange range;
    ScatterList output;
    absl::InlinedVector<Attempt, 3> attempts;
    bool succeeded = false;
    Condition attempt_finished;

    Attempt* find_attempt(DiskId disk_id);
    // True if `range` has several blocks and is damaged on several members, so that each block may
    // still have a valid copy.
    bool may_combine_members() const;
  };

  Task<Result<void>> read_as_batch(ReadPart part);
  Task<Result<void>> read_own_parts(std::span<const ReadPart> parts);
  Task<Result<void>> read_mixed_parts(std::span<const ReadPart> parts);
  // Removes the first of `parts`, and all others that fit into one request with it.
  Batch take_batch(PartList& parts);
  // Reads each part that its batch has not filled by itself.
  Task<Result<void>> finish_batches(std::span<const Batch> batches, TimePoint start_time,
                                    Duration hedge_delay);
  Task<Result<void>> execute_read(StoredRange range, ScatterList output,
                                  std::optional<FirstAttempt> first_attempt);
  // Splits `range`, which covers at least two blocks, at a block boundary.
  Task<Result<void>> read_halves(StoredRange range, ScatterList output);
  bool is_inherited(const StoredRange& range) const {
    return range.column_index >= columns_.size();
  }
  ReadBlocksRequest make_request(DiskId disk_id, const StoredRange& range) const;
  std::optional<DiskId> select_member(Read& read);
  bool is_exhausted(Read& read) const;
  Task<> read_member(Read& read, DiskId disk_id);
  void finish_attempt(Read& read, DiskId disk_id, const Result<Buffer>& blocks);
  Task<> wait_for_batch(Read& read, FirstAttempt attempt);
  bool is_final_error(DiskId disk_id, ErrorCode code);
  // Returns the result of a refresh that started after the first `earlier_refresh_count` ones.
  // Concurrent callers share it.
  Task<Result<void>> refresh_memberships(uint64_t earlier_refresh_count);
  // A follower also fails once a search has found other members for `read`.
  Task<Result<void>> refresh_exhausted_members(Read& read);
  Task<> refresh_periodically();
  void start_membership_search();
  Task<> run_membership_search();
  // `version` is that of the column's membership when the read began.
  Task<> request_repair(Attempt attempt, StoredRange range, uint32_t version);

  VolumeEnvironment environment_;
  ColumnSet& columns_;
  InheritedRead inherited_read_;
  bool skip_unreachable_members_ = false;
  std::map<ExtentId, uint32_t> in_flight_offsets_;
  HedgePolicy light_hedge_policy_;
  HedgePolicy heavy_hedge_policy_;
  HedgeBudget hedge_budget_;
  uint32_t rotation_ = 0;
  uint64_t hedged_read_count_ = 0;
  uint64_t outstanding_part_bytes_ = 0;
  TimePoint read_end_time_ = TimePoint::min();  // Of the latest successful read_parts().
  Semaphore repair_permits_{16};
  Semaphore refresh_mutex_{1};
  uint64_t started_refresh_count_ = 0;
  uint64_t finished_refresh_number_ = 0;  // A cancelled refresh does not finish.
  TimePoint refresh_start_time_;
  Result<void> refresh_result_;
  TaskScope background_tasks_;
  TaskScope search_task_;
};

}  // namespace firn
