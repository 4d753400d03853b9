// The writer of a disk's metadata journal, and the disk's group sync.
//
// One commit round writes the pending records to both mirrors and syncs the device, so a metadata
// update shares its sync with data writes. The journal alternates between two areas: a new segment
// starts with a snapshot, which is written in slices beside the updates of the current segment.
#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "storage/journal_reader.h"

namespace firn::storage {

// Counts records. A record is durable when the journal has synced its sequence.
using JournalSequence = uint64_t;

// Appends the records of the first column whose id is greater than `after` to `output`, and
// returns its id. After the last column, it appends the records of the whole disk and returns no
// id.
using SnapshotSource = std::function<std::optional<ColumnId>(std::optional<ColumnId> after,
                                                             std::vector<uint8_t>& output)>;

// Removes the batches that an earlier journal at the same offsets has left, which a reader would
// take as evidence of damage. The next sync makes that durable.
Task<Result<void>> erase_journal(DiskFile& file, Superblock superblock);

// Formats an empty device with `superblock`. Interrupting it leaves a device that counts as empty.
Task<Result<void>> format_disk(DiskFile& file, Superblock superblock);

// Writes a journal with `content` as its only segment to the areas of `superblock`, and syncs it.
Task<Result<void>> create_journal(DiskFile& file, Superblock superblock, JournalContent content);

class Journal {
 public:
  Journal(Runtime& runtime, DiskFile& file, const Superblock& superblock, SnapshotSource source);

  // Starts a new segment, which restores both mirrors. The replayed state has sequence 0 and counts
  // as durable only once that segment is complete.
  void start(JournalPosition position);

  // The record becomes durable in the next commit round, which this call does not request.
  JournalSequence add_record(const JournalRecord& record);
  // For a record that a crash may lose without harm. It has no sequence, and is written with the
  // next other record or by an idle commit, which then takes one block instead of four.
  void add_optional_record(const JournalRecord& record);
  JournalSequence get_last_sequence() const { return last_sequence_; }
  bool is_durable(JournalSequence sequence) const { return sequence < first_undurable_sequence_; }
  // Performs no I/O if `sequence` is durable. Fails with ErrorCode::Io on a failed disk.
  Task<Result<void>> wait_until_durable(JournalSequence sequence);
  // Run it beside a write to the device. Unless it is cancelled soon, it requests a round.
  Task<> commit_if_device_is_slow(JournalSequence sequence);
  // Makes all added records and all completed writes to the device durable.
  Task<Result<void>> sync();
  // Requests a round if records are pending, or if no batch follows the last one with records: a
  // following batch lets the reader tell damage from an interrupted write.
  void request_idle_commit();

  // Makes every current and later wait fail. Keeps the first `cause`.
  void fail(const Error& cause);
  const Result<void>& get_health() const { return health_; }
  // True while commit rounds are retried because the backing file system is full.
  bool is_out_of_space() const { return out_of_space_; }

 private:
  struct Segment {
    SegmentId id;
    uint32_t area = 0;
    uint64_t size = 0;
    std::vector<uint8_t> pending_records;
    std::optional<ColumnId> snapshot_cursor;
  };
  struct Write {
    uint64_t offset = 0;
    Buffer bytes;
  };

  Task<> run_commit_rounds();
  Task<Result<void>> commit();
  Task<Result<void>> write_and_sync(const std::vector<Write>& writes);
  // Returns whether the snapshot is complete.
  Result<bool> prepare_snapshot_slice(std::vector<Write>& writes);
  void prepare_update(std::vector<Write>& writes);
  void prepare_batch(Segment& segment, BatchKind kind, ByteSpan records,
                     std::vector<Write>& writes);
  bool has_space_for_batch(const Segment& segment) const;

  Runtime& runtime_;
  DiskFile& file_;
  const Superblock& superblock_;
  SnapshotSource snapshot_source_;
  Segment current_;
  bool current_is_writable_ = false;
  std::optional<Segment> next_;
  uint64_t highest_segment_number_ = 0;
  uint64_t snapshot_bytes_ = 0;
  bool last_batch_has_records_ = false;
  bool has_unwritten_records_ = false;  // The device lacks some of the pending records.
  bool idle_commit_requested_ = false;
  JournalSequence last_sequence_ = 0;
  JournalSequence first_undurable_sequence_ = 0;
  bool round_requested_ = false;
  uint64_t started_round_ = 0;
  uint64_t completed_round_ = 0;
  bool out_of_space_ = false;
  bool is_device_slow_ = false;
  Result<void> health_;
  Condition round_request_;
  Condition round_end_;
  TaskScope tasks_;
};

}  // namespace firn::storage
