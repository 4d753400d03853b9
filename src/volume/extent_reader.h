// Reads stored bytes from the best replica, verifies them, and hedges against slow disks.
#pragma once

#include <functional>
#include <vector>

#include "format/root.h"
#include "volume/column_set.h"

namespace firn {

class ExtentReader {
 public:
  ExtentReader(VolumeEnvironment environment, ColumnSet& columns)
      : environment_(environment), columns_(columns) {}

  // Fills `output`, which has `range.size` bytes. Waits while a member that may have the bytes is
  // unreachable. Fails with ErrorCode::DataLoss if no member has a valid copy.
  Task<Result<void>> read(StoredRange range, std::span<uint8_t> output);

  // Sets what reads the ranges whose column index is past the volume's own columns.
  using InheritedRead = std::function<Task<Result<void>>(StoredRange, std::span<uint8_t>)>;
  void set_inherited_read(InheritedRead read) { inherited_read_ = std::move(read); }
  // For salvage: an unreachable member counts as having no copy.
  void skip_unreachable_members() { skip_unreachable_members_ = true; }
  uint64_t get_hedged_read_count() const { return hedged_read_count_; }

 private:
  enum class AttemptState : uint8_t { InFlight, Retryable, NoValidCopy };
  struct Attempt {
    DiskId disk_id = 0;
    AttemptState state = AttemptState::InFlight;
    TimePoint retry_time;
  };
  struct Read {
    StoredRange range;
    std::span<uint8_t> output;
    absl::InlinedVector<Attempt, 3> attempts;
    bool succeeded = false;
    Condition attempt_finished;

    Attempt* find_attempt(DiskId disk_id);
  };

  std::optional<DiskId> select_member(Read& read);
  bool is_exhausted(Read& read) const;
  Task<> read_member(Read& read, DiskId disk_id);
  bool is_final_error(DiskId disk_id, ErrorCode code);
  Task<> request_repair(DiskId disk_id, StoredRange range);

  VolumeEnvironment environment_;
  ColumnSet& columns_;
  InheritedRead inherited_read_;
  bool skip_unreachable_members_ = false;
  uint32_t rotation_ = 0;
  uint64_t hedged_read_count_ = 0;
  Semaphore repair_permits_{16};
  TaskScope repair_requests_;
};

}  // namespace firn
