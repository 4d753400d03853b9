// Writes fuzzy checkpoints, and deletes the extents that a committed one no longer needs.
#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "volume/checkpoint/directory_writer.h"
#include "volume/checkpoint/manifest_publisher.h"
#include "volume/log/log_view.h"
#include "volume/store/volume_store.h"

namespace firn {

class Checkpointer {
 public:
  struct Options {
    bool is_urgent = false;  // A client waits for it, and thus also for the running one.
    std::optional<SnapshotEntry> snapshot;  // To add to the catalog, with this checkpoint's map.
    // Called at S, for a change that no checkpoint of an earlier map may store.
    std::function<void()> change_catalog;
    // Awaited when no other checkpoint can start. S is noted as it returns. With false, nothing is
    // written.
    std::function<Task<bool>()> wait_for_start;
  };

  Checkpointer(VolumeStore& store, LogView log, AttachmentId attachment_id,
               std::optional<RecoveredEpoch> predecessor = std::nullopt,
               uint64_t predecessor_write_unix_us = 0);
  ~Checkpointer();

  // Returns when a checkpoint that started after the call is committed. Waits indefinitely while no
  // column is usable. After cancelling it, write no further checkpoint.
  Task<> write_checkpoint(Options options);
  Task<> write_checkpoint() { return write_checkpoint(Options()); }
  // Commits the directory of the recovered root `previous` under this generation, as its first
  // root. Requires that the recovery changed nothing. Deletes no extent.
  Task<> commit_recovered_directory(Root previous);
  // Returns when a root with the volume's present size is committed. Takes no slot of full disks.
  Task<> commit_size();
  // Whether a checkpoint would neither store a change nor delete an extent.
  bool is_current() const;
  Condition& get_commit_condition() { return root_committed_; }
  Task<> wait_for_manifests() { return manifests_.wait_until_sent(); }

  // The log position from which recovery would replay.
  const LogPosition& get_committed_position() const { return committed_position_; }
  const Root& get_committed_root() const { return committed_root_; }
  // An estimate of the bytes that a checkpoint would append now, if the whole directory changed.
  uint64_t estimate_checkpoint_bytes() const;
  // An estimate of what the disks would write to their journals for it, per replica.
  uint64_t estimate_journal_bytes() const;
  // The estimated thread time of all checkpoints so far.
  Duration get_total_cost() const { return work_.get_total_cost(); }
  uint64_t get_checkpoint_count() const { return checkpoint_count_; }
  bool is_running() const { return running_; }

 private:
  bool is_urgent() const;
  GenerationStamp allocate_stamp();
  // On full disks, a root saves a log entry of flushes that directly follows the committed
  // position, because the entry would open an extent. See LogWriter::FlushEntryHandler.
  bool try_commit_flush_entry(const LogPosition& end);
  Task<> commit_flush_entries();
  // Fills the tail counters of `root`, and returns the extents that committing it will delete,
  // according to their state at the call.
  Task<std::vector<uint32_t>> classify_extents(Root& root);
  // Retains the extents that the map referred to at S, and adds `snapshot` to the catalog.
  Task<> add_snapshot(SnapshotEntry snapshot, const Directory& map, uint64_t release_count,
                      ExtentId horizon);
  uint32_t get_root_column_count(const Root& root) const;
  // Commits the directory of `root` as the map at `start`.
  Task<> commit_unchanged_map(Root root, LogPosition start);
  Task<> commit_root(const Root& root);

  VolumeStore& store_;
  LogView log_;
  AttachmentId attachment_id_;
  std::optional<RecoveredEpoch> predecessor_;
  uint64_t predecessor_write_unix_us_;
  LogPosition committed_position_;
  Root committed_root_;
  Condition root_committed_;
  LogPosition start_position_;  // Of the latest checkpoint.
  uint32_t next_stamp_counter_ = store_.environment.options.first_stamp_counter;
  uint64_t checkpoint_count_ = 0;
  uint32_t urgent_count_ = 0;
  bool running_ = false;
  Semaphore mutex_{1};
  WorkQueue work_;
  DirectoryWriter directory_writer_{store_, work_};
  ManifestPublisher manifests_;
  uint64_t flush_end_entry_index_ = 0;  // After the last entry that `flush_commits_` has taken.
  std::vector<LogPosition> queued_flush_ends_;  // One root saves all of them.
  TaskScope flush_commits_;
};

}  // namespace firn
