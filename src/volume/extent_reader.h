// Reads stored bytes from the best replica, verifies them, and hedges against slow disks.
#pragma once

#include <functional>
#include <vector>

#include "format/root.h"
#include "rpc/read_batch_messages.h"
#include "volume/column_set.h"

namespace firn {

struct ReadPart {
  StoredRange range;
  std::span<uint8_t> output;  // Has `range.size` bytes.
};

class ExtentReader {
 public:
  ExtentReader(VolumeEnvironment environment, ColumnSet& columns)
      : environment_(environment), columns_(columns) {}

  // Fills `output`, which has `range.size` bytes. Waits while a member that may have the bytes is
  // unreachable. Fails with ErrorCode::DataLoss if no member has a valid copy.
  Task<Result<void>> read(StoredRange range, std::span<uint8_t> output);
  // Like read() for each of at most kReadBatchCountMax parts. Parts that one disk can serve share
  // their first request; each is hedged and retried by itself.
  Task<Result<void>> read_parts(std::span<const ReadPart> parts);

  // Sets what reads the parts whose column index is past the volume's own columns.
  using InheritedRead = std::function<Task<Result<void>>(std::vector<ReadPart>)>;
  void set_inherited_read(InheritedRead read) { inherited_read_ = std::move(read); }
  // For salvage: an unreachable member counts as having no copy.
  void skip_unreachable_members() { skip_unreachable_members_ = true; }
  uint64_t get_hedged_read_count() const { return hedged_read_count_; }

 private:
  using PartList = std::vector<const ReadPart*>;
  enum class AttemptState : uint8_t { InFlight, Retryable, NoValidCopy };
  struct Attempt {
    DiskId disk_id = 0;
    AttemptState state = AttemptState::InFlight;
    TimePoint retry_time;
    ErrorCode error_code{};  // Set with NoValidCopy.
  };
  struct Batch {
    DiskId disk_id = 0;
    std::optional<Result<Message<EmptyReply>>> reply;
    Condition answered;
  };
  struct Read {
    StoredRange range;
    std::span<uint8_t> output;
    Batch* batch = nullptr;   // Carries the first attempt.
    size_t batch_offset = 0;  // Within the payload of its reply.
    absl::InlinedVector<Attempt, 3> attempts;
    bool succeeded = false;
    Condition attempt_finished;

    Attempt* find_attempt(DiskId disk_id);
  };

  Task<Result<void>> execute_read(StoredRange range, std::span<uint8_t> output, Batch* batch,
                                  size_t batch_offset);
  // Removes the first of `parts`, and all others that fit into one request with it.
  Task<Result<void>> start_batch(PartList& parts);
  Task<Result<void>> read_batch(DiskId disk_id, PartList parts);
  bool is_inherited(const StoredRange& range) const {
    return range.column_index >= columns_.size();
  }
  ReadBlocksRequest make_request(DiskId disk_id, const StoredRange& range) const;
  std::optional<DiskId> select_member(Read& read);
  bool is_exhausted(Read& read) const;
  Task<> read_member(Read& read, DiskId disk_id);
  void finish_attempt(Read& read, DiskId disk_id, const Result<Buffer>& blocks);
  Task<> wait_for_batch(Read& read);
  bool is_final_error(DiskId disk_id, ErrorCode code);
  // `version` is that of the column's membership when the read began.
  Task<> request_repair(Attempt attempt, StoredRange range, uint32_t version);

  VolumeEnvironment environment_;
  ColumnSet& columns_;
  InheritedRead inherited_read_;
  bool skip_unreachable_members_ = false;
  uint32_t rotation_ = 0;
  uint64_t hedged_read_count_ = 0;
  Semaphore repair_permits_{16};
  Semaphore refresh_mutex_{1};
  uint64_t refresh_count_ = 0;  // Of those that repair requests have started.
  TimePoint next_refresh_time_;
  TaskScope repair_requests_;
};

}  // namespace firn
