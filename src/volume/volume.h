// The writer of one attachment in one generation.
#pragma once

#include <deque>
#include <memory>
#include <optional>

#include "frontend/block_device.h"
#include "rpc/control_messages.h"
#include "volume/admission.h"
#include "volume/columns/column_monitor.h"
#include "volume/log/late_acknowledgements.h"
#include "volume/log/volume_reader.h"
#include "volume/log/write_stager.h"
#include "volume/maintenance.h"
#include "volume/recovery/fence_timing.h"
#include "volume/snapshot/snapshot_manager.h"
#include "volume/volume_memory.h"

namespace firn {

// Destroying a Volume is equivalent to a crash. Its tasks must be destroyed first.
class Volume final : public BlockDevice {
 public:
  struct Recovery {
    std::optional<RecoveredEpoch> predecessor;  // The same each time an attachment resumes.
    FenceTiming fence;
    bool is_lease_wait_pending = false;
  };

  // A write, zeroing or flush.
  struct Operation {
    OperationKind kind = OperationKind::Flush;
    uint64_t offset = 0;
    uint64_t size = 0;
    WritePayload payload;
    bool flush = false;
    ConnectionId connection_id = kSoleConnectionId;
    bool is_buffered = false;  // It has taken effect, and `payload` is consumed.
  };

  // `record` carries the generation that this writer owns.
  Volume(VolumeEnvironment environment, const VolumeRecord& record,
         std::unique_ptr<WriteBuffer> buffer);

  // Recovers, commits a root of this generation, and logs the buffered operations after the cut
  // again. The other operations require its success. The caller observes the lease wait.
  // `preloaded_map` is set for a handover.
  Task<Result<Recovery>> recover(std::shared_ptr<ChunkCache> preloaded_map = nullptr);

  VolumeId get_id() const { return store_.id; }
  // The committed size, so that no acknowledged write lies beyond what the disks record.
  uint64_t get_size() const override { return get_committed_root().settings.size_bytes; }
  uint64_t get_initial_size() const override { return initial_size_bytes_; }
  Task<Result<Buffer>> read(uint64_t offset, uint64_t size) override {
    return read(offset, size, nullptr);
  }
  // Finishes `lookup` as soon as no later write can change the result. See VolumeReader::read.
  Task<Result<Buffer>> read(uint64_t offset, uint64_t size, ReadLookup* lookup,
                            ScatterList output = {});
  Task<Result<void>> write(uint64_t offset, WritePayload payload, bool flush,
                           ConnectionId connection_id) override;
  Task<Result<void>> write_zeroes(uint64_t offset, uint64_t size, bool flush,
                                  ConnectionId connection_id) override;
  Task<Result<void>> flush(ConnectionId connection_id) override;
  Task<Result<std::vector<AllocationRun>>> get_allocation(uint64_t offset, uint64_t size,
                                                          size_t run_count_max) override;
  // `operation` must outlive the task. One that interrupt_operations() has failed can be submitted
  // again, in its original order, to the volume that resumes from the same write buffer.
  Task<Result<void>> submit(Operation& operation);

  // Closes an epoch, ahead of writes that wait for admission, and returns when it is durable.
  // If a recent call with the same `sync_id` has closed one, this is drain().
  Task<Result<void>> sync(std::optional<uint64_t> sync_id);
  Task<Result<void>> wait_for_epoch(uint64_t epoch);
  // Returns when every acknowledged operation is durable.
  Task<Result<void>> drain();
  // See SnapshotManager. A new snapshot holds every operation acknowledged before the call.
  Task<Result<SnapshotState>> change_snapshots(SnapshotChange change);
  // Tries to write a checkpoint that leaves no tail. Call it after drain(), before destruction.
  Task<> write_final_checkpoint(Duration timeout);
  // Likewise, but returns as soon as the root is committed, and the volume remains usable.
  Task<> write_handover_checkpoint(Duration timeout);
  // For a few seconds, avoids checkpoints for which a handover would have to wait.
  void expect_handover();
  // While it is paused, the volume admits no operation and answers no request.
  void set_paused(bool paused);
  // See PauseVolumeRequest. Independent of set_paused().
  PauseVolumeRequest::Reply pause_temporarily();
  // Makes sync() a drain(), so that the last epoch can be recorded.
  void stop_closing_epochs() { closes_epochs_ = false; }
  // Before a flush is acknowledged early, `handler` gets the epoch of the last write that it
  // covers, unless that write is durable. If it returns false, the flush waits for durability.
  void set_early_flush_handler(std::function<bool(uint64_t epoch)> handler) {
    early_flush_handler_ = std::move(handler);
  }
  uint64_t get_durable_epoch() const { return log_->get_durable_epoch(); }
  // Sends the open log entry without its usual delay.
  void request_send() { log_->request_send(); }
  // Whether a BlockDevice request is in progress.
  bool has_requests() const { return !requests_.empty(); }
  // Whether a read or an allocation query is in progress.
  bool has_queries();
  FlushMode get_flush_mode() const { return flush_mode_; }

  // Makes all waiting and later operations fail with `error`.
  void fail(Error error) { store_.columns.fail(std::move(error)); }
  // Like fail(), but a failed operation does not count as refused, so the attachment can resume.
  void interrupt_operations(Error error);
  // Makes the attachment `lost` at the next start of its agent.
  void forbid_resume() { buffer_->invalidate_file(); }
  const Result<void>& check_health() const { return store_.columns.check_health(); }
  Task<> wait_for_failure();
  // Returns when the volume has failed, or a counter of its generation calls for a new one.
  Task<> wait_for_renewal();
  // An exhausted generation stores nothing more, so its requests may wait indefinitely.
  uint32_t get_column_count() const { return store_.columns.size(); }
  bool is_generation_exhausted() const { return store_.columns.is_generation_exhausted(); }

  // May be assigned before recover().
  SweepState& get_sweep_state() { return store_.sweep_state; }

  // Adopts the flush mode and a larger size. Fails unless `record` has this writer's generation.
  // A checkpoint in the background makes the size take effect.
  Result<void> apply_settings(const VolumeRecord& record);
  // Returns when get_size() is the adopted size.
  Task<Result<void>> wait_for_size();
  VolumeStatus get_status() const;
  const Root& get_committed_root() const { return checkpointer_->get_committed_root(); }

 private:
  struct ActiveRequest : ListHook {
    explicit ActiveRequest(Volume& volume) { volume.requests_.push_back(*this); }
    bool is_query = true;
  };

  Task<Result<void>> run_recovery(Recovery& recovery, bool is_handover);
  Task<Result<void>> run_operation(Operation operation);
  Result<void> record_refusal(Result<void> result);
  // Returns false, and has no effect, if the connection may not commit.
  bool append_operation(OperationPiece operation, WritePayload payload,
                        const Admission::Decision& decision,
                        ConnectionId connection_id = kSoleConnectionId,
                        StagedWrite* staged = nullptr);
  void apply_pause();
  Task<> run_temporary_pause();
  Task<> run_final_checkpoint(bool is_handover);
  Task<Result<void>> wait_for_lease();
  Task<> forward_notifications(Condition& source);
  DrainReport get_drain_report() const;
  void record_unreadable_range(ByteRange range);

  VolumeStore store_;
  Runtime& runtime_;
  VolumeReader reader_{store_};
  std::unique_ptr<WriteBuffer> buffer_;
  WriteStager stager_{runtime_, *buffer_, store_.environment.options.fill_pool};
  FlushMode flush_mode_;
  std::function<bool(uint64_t epoch)> early_flush_handler_;
  Watermark last_write_;
  uint64_t last_early_sequence_ = 0;  // No later operation is acknowledged before it is durable.
  bool is_interrupted_ = false;
  bool closes_epochs_ = true;
  bool is_paused_ = false;
  std::optional<TimePoint> pause_deadline_;
  std::vector<EndedAttachment> ended_attachments_;
  IntrusiveList<ActiveRequest> requests_;
  uint64_t initial_size_bytes_ = 0;
  uint64_t written_bytes_ = 0;
  std::optional<TimePoint> last_write_time_;
  uint64_t initial_write_unix_us_ = 0;  // No write of an earlier agent process is later.
  RequestStatistics reads_;
  RequestStatistics writes_;
  RequestStatistics flushes_;
  LateAcknowledgements late_acknowledgements_;
  uint64_t zeroed_bytes_ = 0;
  std::vector<ByteRange> unreadable_ranges_;
  std::deque<uint64_t> recent_sync_ids_;
  bool is_final_checkpoint_written_ = false;
  Condition final_checkpoint_written_;
  // Set by recover().
  std::optional<ColumnMonitor> monitor_;
  std::optional<LogWriter> log_;
  std::optional<Checkpointer> checkpointer_;
  std::optional<SnapshotManager> snapshots_;
  std::optional<Maintenance> maintenance_;
  std::optional<VolumeMemory> memory_;
  std::optional<Admission> admission_;
  TaskScope tasks_;
};

}  // namespace firn
