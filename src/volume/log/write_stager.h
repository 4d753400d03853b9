// While a client has a backlog, lets other threads copy its writes into the write buffer before
// their admission. A staged write has no sequence number and no effect, so to the rest of the
// volume it is a write that waits for admission. See journal/staged-writes.md.
#pragma once

#include "frontend/block_device.h"
#include "volume/log/write_buffer.h"

namespace firn {

class WriteStager {
 public:
  // Without a `pool`, no write is staged.
  WriteStager(Clock& clock, WriteBuffer& buffer, std::shared_ptr<FillPool> pool);

  // Leaves `staged` empty if the volume's thread is to copy `payload` after the admission. The
  // memory of `payload` must outlive `staged`.
  void stage_write(StagedWrite& staged, uint64_t offset, const WritePayload& payload,
                   uint32_t piece_bytes_max, ConnectionId connection_id);
  // Whether an operation, staged or not, must await wait_for_fills() before its admission.
  bool must_wait(const StagedWrite& staged) const { return staged.has_range() || has_operations(); }
  // Returns in the order of the calls, when the fill of `staged` has finished or is overdue. The
  // caller must request its admission without suspending.
  Task<> wait_for_fills(StagedWrite& staged);
  // Returns when the client may reuse the payload of an appended write.
  Task<> wait_for_overdue_fill(const StagedWrite& staged);

 private:
  struct WaitingOperation : ListHook {
    explicit WaitingOperation(StagedWrite& write) : staged(write) {}
    StagedWrite& staged;
    Condition released;
  };

  bool has_operations() const { return !waiting_.empty() || !released_.empty(); }
  bool detect_sustained_backlog(size_t payload_bytes, ConnectionId connection_id);
  void release_first_operation();
  // Returns whether it has released any.
  bool release_filled_operations();
  Task<> run_releases();

  Clock& clock_;
  WriteBuffer& buffer_;
  std::shared_ptr<FillPool> pool_;
  uint64_t backlog_bytes_ = 0;  // Written with a backlog since the last long interval without one.
  TimePoint backlog_time_;
  // Both in arrival order. Released operations are about to resume.
  IntrusiveList<WaitingOperation> waiting_;
  IntrusiveList<WaitingOperation> released_;
  TaskScope release_task_;
};

}  // namespace firn
