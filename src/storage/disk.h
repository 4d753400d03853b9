// The columns and extents of one disk. Knows no other disk and no request protocol.
//
// A mutation takes effect in memory at once and adds a journal record. It is durable after
// commit_metadata(). Arguments passed by reference must outlive the returned task, and a task that
// writes must not be cancelled unless the disk is destroyed too.
#pragma once

#include <deque>
#include <memory>

#include "storage/aligned_buffer_pool.h"
#include "storage/credit_ledger.h"
#include "storage/damage_list.h"
#include "storage/disk_scheduler.h"
#include "storage/journal_replay.h"
#include "storage/monitored_file.h"
#include "storage/space_ledger.h"
#include "storage/storage_options.h"

namespace firn::storage {

struct DiskCounters {
  uint64_t appended_bytes = 0;
  uint64_t read_bytes = 0;
  uint64_t copied_bytes = 0;
  uint64_t repaired_block_count = 0;
};

// An append carries the bytes of a record, or its blocks with their trailers.
enum class RecordForm : uint8_t { Plain, Framed };

constexpr uint32_t get_append_block_count(size_t size, RecordForm form) {
  return form == RecordForm::Framed ? size / kBlockBytes : get_record_block_count(size);
}

class Disk {
 public:
  Disk(Runtime& runtime, std::unique_ptr<MonitoredFile> file, const Superblock& superblock,
       AlignedBufferPool& buffers, const StorageServerOptions& options);

  // Replays the journal and finds the blocks of the most recent appends. Everything that it finds
  // is durable on return, unless the disk has failed.
  Task<Result<void>> open();

  Clock& get_clock() const { return runtime_; }
  DiskId get_id() const { return superblock_.disk_id; }
  uint64_t get_incarnation() const { return incarnation_; }
  const Superblock& get_superblock() const { return superblock_; }
  // Holds ErrorCode::Io after a failed write, sync or device check.
  const Result<void>& get_health() const { return journal_.get_health(); }
  // The disk takes no more writes.
  void fail(const Error& cause) { journal_.fail(cause); }
  // Fails with ErrorCode::Io while the device is stalled.
  Result<void> check_progress() const { return file_->check_progress(); }
  uint64_t get_allocation_unit_bytes() const {
    return uint64_t{chunks_.get_chunk_blocks()} * kBlockBytes;
  }
  uint64_t get_free_bytes() const { return chunks_.get_free_count() * get_allocation_unit_bytes(); }
  SpaceState get_space_state() const;
  // Sets the fields on space, credit and latency of `status`. `column` may be null.
  void describe_space(Column* column, ReplicaStatus& status);
  DiskStatus get_status() const;
  DiskCounters& get_counters() { return counters_; }
  CreditLedger& get_credits() { return credits_; }
  const ColumnMap& get_columns() const { return columns_; }
  // Fails with ErrorCode::UnknownColumn.
  Result<std::shared_ptr<Column>> find_column(ColumnId column_id) const;
  // Fails if the disk has failed or `column` was dropped.
  Result<void> check_writable(const Column& column) const;

  Result<std::shared_ptr<Column>> create_column(ColumnId column_id, const ColumnState& state,
                                                uint64_t reserve_bytes);
  void drop_column(Column& column);
  // These four change nothing unless the argument is newer than what the column has. A state with
  // a higher generation and no higher version raises only the generation.
  void install_state(Column& column, const ColumnState& state);
  Result<void> put_root(Column& column, const StampedRoot& root);
  Result<void> put_label(Column& column, const VolumeLabel& label);
  Result<void> put_manifest(Column& column, Manifest manifest);
  // Changes nothing unless `delta` applies to the column's manifest.
  Result<void> put_manifest_delta(Column& column, const ManifestDelta& delta);
  // Fails unless the journal has space for a manifest of `column` with `row_count` rows.
  Result<void> check_manifest_space(const Column& column, uint64_t row_count) const;
  // Keeps the binding of the higher generation. Two writers of one generation leave it contested.
  void bind_writer(Column& column, WriterBinding writer);
  // Returns the extent, with chunks for the nonempty `blocks`. Fails with ErrorCode::Conflict for a
  // deleted extent or a different nonce or kind.
  Result<std::shared_ptr<Extent>> allocate_extent_space(Column& column, ExtentIdentity identity,
                                                        const BlockSet& blocks, SpaceUse use);
  // Opens or renews the account of `column`. `credit_holder_id` is that of the request.
  void record_writer(Column& column, uint64_t credit_holder_id);
  SpaceLedger& get_ledger() { return ledger_; }
  // Records `blocks`, which the caller has synced, as stored.
  void add_stored_blocks(Extent& extent, const BlockSet& blocks);

  // Returns when all earlier mutations are durable.
  Task<Result<void>> commit_metadata();
  Task<Result<void>> wait_until_state_durable(const Column& column);
  // Makes Column::damaged_blocks durable. Every device check also calls it.
  Task<> store_damaged_ranges();
  const MonitoredFile& get_file() const { return *file_; }
  DiskScheduler& get_scheduler() { return scheduler_; }
  // Covers completed writes and all earlier mutations.
  Task<Result<void>> sync() { return journal_.sync(); }

  // Admits the append before its first suspension, and returns when it is synced.
  Task<Result<void>> append(Column& column, const AppendRequest& request, Buffer payload,
                            RecordForm form);
  // Requires chunks for the blocks.
  Task<Result<void>> write_blocks(const Extent& extent, uint32_t first_block, Buffer blocks,
                                  IoClass io_class, bool durable = false, bool is_credited = false);
  // `blocks` is nonempty, aligned, and ends within `extent_blocks`. Without a chunk, they read as
  // zeros.
  Task<Result<void>> read_blocks(const Extent& extent, uint32_t first_block, Buffer blocks,
                                 IoClass io_class);
  // Reads the unverified blocks in `range` again: the valid ones become stored, and the invalid
  // ones were never written. Fails with ErrorCode::Io if some remain unreadable.
  Task<Result<void>> resolve_unverified_blocks(Extent& extent, BlockRange range);
  // Like read_blocks, but returns zeros for unreadable blocks.
  Task<Buffer> read_available_blocks(const Extent& extent, BlockRange range,
                                     IoClass io_class = IoClass::Foreground);
  Task<BlockSet> find_valid_blocks(const Extent& extent, BlockRange range, IoClass io_class);
  Buffer allocate_blocks(uint32_t block_count) { return buffers_.allocate_blocks(block_count); }

 private:
  struct DeletedExtent {
    JournalSequence sequence = 0;
    std::shared_ptr<Extent> extent;
  };

  struct ScannedBlocks {
    BlockSet valid_blocks;
    BlockSet unreadable_blocks;
  };

  Result<std::shared_ptr<Extent>> admit_append(Column& column, const AppendRequest& request,
                                               uint32_t end_block, SpaceUse use);
  void schedule_record_revision(Extent& extent);
  uint32_t get_idle_append_limit(const Extent& extent) const;
  Task<Result<void>> recover_appended_blocks(Extent& extent);
  // Writes the valid ones of `candidates` again, but does not sync them.
  Task<ScannedBlocks> scan_blocks(const Extent& extent, BlockSet candidates);
  Task<> recover_run(const Extent& extent, BlockRange range, uint64_t offset,
                     ScannedBlocks& scanned);
  // Writes bytes that the device has just returned, so that the next sync covers them.
  Task<> rewrite_bytes(uint64_t offset, Buffer bytes);
  // Negative if a snapshot might not fit in the journal.
  int64_t get_spare_metadata_bytes(uint64_t manifest_row_count) const;
  // Accepts every change that leaves no fewer spare bytes.
  Result<void> check_metadata_space(uint64_t added_bytes, uint64_t manifest_row_count) const;
  // Labels beyond their own share of the journal take the space of unused columns.
  uint64_t compute_column_limit(uint64_t label_bytes) const;
  Result<void> check_column_space() const;
  uint32_t get_column_count_max() const;
  // The first use for which the metadata has space for another extent.
  SpaceUse get_first_use_for_metadata() const;
  // A new extent joins `column` in allocate_chunks().
  Result<std::shared_ptr<Extent>> find_or_make_extent(const Column& column,
                                                      ExtentIdentity identity);
  // Changes nothing if it fails.
  Result<void> allocate_chunks(Column& column, const std::shared_ptr<Extent>& extent,
                               ChunkMask mask, SpaceUse use);
  // Returns the limit, at most `append_limit`, up to which `extent` then has chunks.
  uint32_t preallocate_chunks(Extent& extent, uint32_t append_limit);
  // The caller adds the extent's record before its next suspension.
  void lower_append_limit(Extent& extent, uint32_t append_limit);
  // Takes back preallocated and withheld chunks until `required_count` are unassigned.
  void unassign_free_chunks(uint32_t required_count);
  void delete_extent(Column& column, std::shared_ptr<Extent> extent);
  void delete_unlisted_extents(Column& column, const std::vector<ExtentId>& extent_ids);
  void free_deleted_extents();
  uint64_t get_used_bytes() const;
  uint64_t get_usable_bytes() const;
  std::optional<SharedSpace> get_shared_space() const;
  // Free and outside the file system's reserve.
  uint64_t get_shared_backing_bytes() const;
  bool has_unmet_demand() const;
  uint64_t get_available_bytes(const Column& column, SpaceUse use) const;
  void describe_grant(const Column& column, ReplicaStatus& status);
  // Fails unless `column` may allocate `size_bytes`, which are then free.
  Result<void> charge_space(Column& column, uint64_t size_bytes, SpaceUse use);
  Result<void> check_backing_space(SpaceUse use) const;
  void refresh_backing_space();
  Result<void> handle_write_error(const Error& error);
  Task<> run_journal_maintenance();
  Task<> run_space_maintenance();
  // Returns whether there were any.
  Task<bool> discard_free_chunks(TimePoint release_time_max);
  Task<> probe_backing_space();
  Task<> run_device_checks();
  Task<> run_credit_measurements();
  Task<> measure_device();

  Runtime& runtime_;
  std::unique_ptr<MonitoredFile> file_;
  DiskScheduler scheduler_;  // For extents. The journal passes it.
  Superblock superblock_;
  AlignedBufferPool& buffers_;
  Duration discard_delay_;
  uint64_t incarnation_;
  DiskCounters counters_;
  CreditLedger credits_;
  ChunkAllocator chunks_;
  SpaceLedger ledger_;
  bool checks_space_ledger_;
  IntrusiveList<Extent> open_extents_;          // Least recently appended first.
  IntrusiveList<Extent> idle_extents_;          // Those that have kept preallocated chunks.
  bool has_allocated_withheld_chunks_ = false;  // Writes then wait for the end of the discard.
  Condition discard_end_;
  ColumnMap columns_;
  DamageList damage_list_{runtime_, *file_, superblock_, columns_};
  std::deque<DeletedExtent> deleted_extents_;  // Until the deletion is durable.
  uint32_t pending_append_count_ = 0;
  uint64_t extent_count_ = 0;
  uint64_t manifest_extent_count_ = 0;
  uint64_t label_bytes_ = 0;
  bool backing_store_full_ = false;  // From a refused write until a probe succeeds.
  BackingSpace backing_space_;
  uint64_t backing_free_bytes_ = UINT64_MAX;
  uint64_t backing_capacity_bytes_ = 1;
  uint64_t backing_reserve_bytes_ = 0;
  TimePoint backing_refresh_time_ = TimePoint::min();
  Journal journal_;
  TaskScope tasks_;
};

}  // namespace firn::storage
