#include "volume/checkpoint/checkpointer.h"

#include <algorithm>

#include "base/threshold.h"
#include "volume/checkpoint/checkpoint_writer.h"
#include "volume/columns/space_reserver.h"

namespace firn {
namespace {

// A checkpoint is urgent once the log has grown by this fraction of its bound since the start.
constexpr uint64_t kUrgentTailDivisor = 8;
constexpr Duration kExtentCost = 10ns;
constexpr Duration kRetentionCost = 30ns;
// One column commits a root. The others keep it from waiting for a slow disk.
constexpr Threshold kRootColumnCount(3);
// A checkpoint may rewrite pages whose changes are smaller, and store a snapshot's directory.
constexpr uint64_t kCheckpointBoundFactor = 2;
// A batch and the empty one after it, in two mirrors.
constexpr uint64_t kJournalUpdateBytes = 4 * uint64_t{kBlockBytes};

}  // namespace

Checkpointer::Checkpointer(VolumeStore& store, LogView log, AttachmentId attachment_id,
                           std::optional<RecoveredEpoch> predecessor,
                           uint64_t predecessor_write_unix_us)
    : store_(store),
      log_(log),
      attachment_id_(attachment_id),
      predecessor_(predecessor),
      predecessor_write_unix_us_(predecessor_write_unix_us),
      work_(*store.environment.work_group, [this] { return is_urgent(); }),
      manifests_(store, work_) {
  if (LogWriter* writer = log_.get_writer()) {
    writer->set_flush_entry_handler(
        [this](const LogPosition& end) { return try_commit_flush_entry(end); });
  }
}

Checkpointer::~Checkpointer() {
  if (LogWriter* writer = log_.get_writer()) {
    writer->set_flush_entry_handler(nullptr);
  }
}

bool Checkpointer::is_urgent() const {
  const VolumeOptions& options = store_.environment.options;
  const LogPosition& end = log_.get_durable_position();
  return urgent_count_ > 0 ||
         end.byte_count - start_position_.byte_count >
             options.tail_bytes_max / kUrgentTailDivisor ||
         end.entry_index - start_position_.entry_index >
             options.tail_entries_max / kUrgentTailDivisor;
}

GenerationStamp Checkpointer::allocate_stamp() {
  const GenerationStamp stamp{store_.columns.get_generation(), next_stamp_counter_};
  next_stamp_counter_ = store_.columns.increment_stamp_counter(next_stamp_counter_);
  return stamp;
}

Task<> Checkpointer::write_checkpoint(Options options) {
  urgent_count_ += options.is_urgent ? 1 : 0;
  const Semaphore::Permit permit = co_await mutex_.acquire();
  FIRN_CHECK(!running_);
  running_ = true;
  if (options.wait_for_start) {
    if (const bool may_start = co_await options.wait_for_start(); !may_start) {
      running_ = false;
      urgent_count_ -= options.is_urgent ? 1 : 0;
      co_return;
    }
  }
  while (log_.get_writer() != nullptr && log_.get_writer()->is_entry_partly_applied()) {
    co_await log_.get_writer()->get_durable_condition().wait();
  }

  // S, the deletable extents and the dirty pages are noted without a suspension between them.
  const LogPosition start = log_.get_durable_position();
  start_position_ = start;
  Root root{.volume_id = store_.id,
            .stamp = allocate_stamp(),
            .attachment_id = attachment_id_,
            .predecessor = predecessor_,
            .start = start.watermark,
            .first_entry_index = start.entry_index,
            .write_unix_us = start.write_unix_us,
            .predecessor_write_unix_us = predecessor_write_unix_us_};
  // A snapshot would retain the extents of reused sections.
  directory_writer_.release_previous(/*may_reuse=*/!options.snapshot,
                                     start.byte_count != committed_position_.byte_count);
  if (options.change_catalog) {
    options.change_catalog();
  }
  if (options.snapshot) {
    options.snapshot->size_bytes = store_.size_bytes;
    store_.extents.set_immovable_extents(ImmovableExtents::All);
  }
  const uint64_t release_count = store_.extents.get_release_count();
  const ExtentId horizon = store_.writer.get_allocator().get_next_extent_id();
  Directory map{.live_bytes = store_.map.get_live_bytes()};
  const auto job = store_.columns.get_reserver().declare_job(
      SpaceUse::Checkpoint, kCheckpointBoundFactor * estimate_checkpoint_bytes());
  const PageSet dirty_pages = store_.map.take_dirty_pages();
  const std::vector<uint32_t> deleted_extents = co_await classify_extents(root);
  co_await write_map_pages(store_, dirty_pages, work_);

  root.end_sequence = log_.get_durable_position().watermark.sequence;
  map.chunks = co_await list_chunks(store_.map, work_);
  if (options.snapshot) {
    co_await add_snapshot(std::move(*options.snapshot), map, release_count, horizon);
  }
  const Directory directory = co_await build_directory(store_, store_.catalog, deleted_extents,
                                                       std::move(map.chunks), work_);
  root.entry_end_index = log_.get_appended_position().entry_index;
  co_await directory_writer_.write_directory(directory, root);
  root.settings = store_.get_root_settings();
  root.settings.has_clones = !directory.catalog.clone_bases.empty();
  co_await commit_root(root);
  store_.catalog.ancestors = directory.catalog.ancestors;

  for (const uint32_t index : deleted_extents) {
    store_.extents.remove(index);
    if (work_.add_cost(kExtentCost)) {
      co_await work_.wait_for_slice();
    }
  }
  co_await manifests_.publish(root.stamp);
  committed_position_ = start;
  ++checkpoint_count_;
  running_ = false;
  urgent_count_ -= options.is_urgent ? 1 : 0;
}

// Only a checkpoint deletes extents, so those that have become unused since S still exist.
Task<> Checkpointer::add_snapshot(SnapshotEntry snapshot, const Directory& map,
                                  uint64_t release_count, ExtentId horizon) {
  ExtentTable& extents = store_.extents;
  for (uint32_t index = 0; index < extents.get_extents().size(); ++index) {
    const Extent& extent = extents.get(index);
    const bool was_unused = extent.is_unused() && extent.release_sequence <= release_count;
    const bool is_new =
        !extents.is_inherited(extent) && extent.kind != ExtentKind::Map && extent.id >= horizon;
    if (extent.exists && !was_unused && !is_new) {
      extents.retain_live_bytes(index);
    }
    if (work_.add_cost(kRetentionCost)) {
      co_await work_.wait_for_slice();
    }
  }
  extents.set_immovable_extents(ImmovableExtents::Retained);
  snapshot.directory = co_await write_retained_directory(store_, map, work_);
  store_.catalog.snapshots.push_back(std::move(snapshot));
}

Task<> Checkpointer::commit_recovered_directory(Root previous) {
  FIRN_CHECK(checkpoint_count_ == 0);
  Root root = std::move(previous);
  ++checkpoint_count_;
  root.attachment_id = attachment_id_;
  root.predecessor = predecessor_;
  root.predecessor_write_unix_us = predecessor_write_unix_us_;
  root.entry_end_index = 0;
  std::ranges::fill(root.tail_extent_counters, 0);
  root.settings = store_.get_root_settings();
  co_await commit_unchanged_map(std::move(root), log_.get_durable_position());
}

Task<> Checkpointer::commit_size() {
  if (!store_.columns.is_full()) {
    Options options{.is_urgent = true};
    co_return co_await write_checkpoint(std::move(options));
  }
  ++urgent_count_;
  const Semaphore::Permit permit = co_await mutex_.acquire();
  Root root = committed_root_;
  root.stamp = allocate_stamp();
  root.settings.size_bytes = store_.size_bytes;
  co_await commit_root(root);
  --urgent_count_;
}

bool Checkpointer::is_current() const {
  return !running_ && committed_position_.entry_index == log_.get_durable_position().entry_index &&
         store_.map.get_dirty_bytes() == 0 && store_.extents.get_dead_bytes() == 0;
}

bool Checkpointer::try_commit_flush_entry(const LogPosition& end) {
  // A new root would follow the waiting checkpoint, and so would the durability of later entries.
  const bool has_waiting_checkpoint = queued_flush_ends_.empty() && mutex_.has_waiters();
  if (running_ || has_waiting_checkpoint ||
      std::max(committed_position_.entry_index, flush_end_entry_index_) + 1 != end.entry_index ||
      !store_.columns.is_full()) {
    return false;
  }
  flush_end_entry_index_ = end.entry_index;
  queued_flush_ends_.push_back(end);
  if (queued_flush_ends_.size() == 1) {
    flush_commits_.spawn(commit_flush_entries());
  }
  return true;
}

// The log advances under the mutex, so that no later checkpoint starts before the entries.
Task<> Checkpointer::commit_flush_entries() {
  const Semaphore::Permit permit = co_await mutex_.acquire();
  const std::vector<LogPosition> ends = std::exchange(queued_flush_ends_, {});
  FIRN_CHECK(committed_position_.entry_index + ends.size() == ends.back().entry_index);
  co_await commit_unchanged_map(committed_root_, ends.back());
  for (const LogPosition& end : ends) {
    log_.get_writer()->complete_flush_entry(end);
  }
}

Task<> Checkpointer::commit_unchanged_map(Root root, LogPosition start) {
  root.stamp = allocate_stamp();
  root.start = start.watermark;
  root.end_sequence = root.start.sequence;
  root.first_entry_index = start.entry_index;
  co_await commit_root(root);
  committed_position_ = start;
}

uint64_t Checkpointer::estimate_checkpoint_bytes() const {
  return store_.map.get_dirty_bytes() + directory_writer_.get_directory_bytes() + kBlockBytes;
}

// A manifest for each column with new entries, the roots, and a limit and a manifest for the map.
uint64_t Checkpointer::estimate_journal_bytes() const {
  const uint64_t column_count = store_.columns.size();
  const uint64_t entry_count =
      log_.get_durable_position().entry_index - committed_position_.entry_index;
  return kJournalUpdateBytes *
         (std::min(entry_count, column_count) + std::min(kRootColumnCount.get(), column_count) + 2);
}

// An extent that leaves the tail during the scan was closed without an entry after S. One that is
// added during the scan has at least the horizon's counter.
Task<std::vector<uint32_t>> Checkpointer::classify_extents(Root& root) {
  const uint64_t release_count = store_.extents.get_release_count();
  root.tail_extent_counters.assign(store_.columns.size(),
                                   store_.writer.get_allocator().get_next_extent_id().counter);
  std::vector<uint32_t> deleted_extents;
  const std::vector<Extent>& extents = store_.extents.get_extents();
  for (uint32_t index = 0; index < extents.size(); ++index) {
    const Extent& extent = extents[index];
    const bool is_in_tail = extent.kind == ExtentKind::Log &&
                            (extent.open || extent.entry_end_index > root.first_entry_index);
    if (is_in_tail) {
      uint32_t& counter = root.tail_extent_counters[extent.column_index];
      counter = std::min(counter, extent.id.counter);
    } else if (extent.is_dead() && extent.release_sequence <= release_count) {
      deleted_extents.push_back(index);
    }
    if (work_.add_cost(kExtentCost)) {
      co_await work_.wait_for_slice();
    }
  }
  co_return deleted_extents;
}

// A salvage or a rebuild of the metadata may find only some columns. Each of them must show the
// latest generation, attachment and settings.
uint32_t Checkpointer::get_root_column_count(const Root& root) const {
  const bool changes_only_map =
      root.stamp.generation == committed_root_.stamp.generation &&
      std::ranges::equal(encode_value(root.settings).get_span(),
                         encode_value(committed_root_.settings).get_span()) &&
      root.tail_extent_counters.size() == committed_root_.tail_extent_counters.size();
  return changes_only_map ? kRootColumnCount.get() : store_.columns.size();
}

Task<> Checkpointer::commit_root(const Root& root) {
  Runtime& runtime = store_.environment.runtime;
  ColumnSet& columns = store_.columns;
  const WriteRootRequest request{.root = {root.stamp, encode_envelope(root)}};
  FIRN_CHECK(request.root.bytes.size() <= kRootBytesMax);
  const BufferChain payload;
  bool committed = false;
  Condition write_succeeded;
  // The membership version under which each column's write is in flight, or 0.
  std::vector<uint32_t> sent_versions(columns.size());
  const auto write_root = [&](uint32_t index) -> Task<> {
    sent_versions[index] = columns.get_membership(index).version;
    const Result<void> result = co_await columns.call_write_set(index, request, payload);
    sent_versions[index] = 0;
    if (result) {
      committed = true;
      write_succeeded.notify_all();
    }
  };
  TaskScope writes;
  // A salvage that can read the directory then also finds its root.
  const uint32_t first_index = root.directory ? root.directory->column_index : 0;
  // After a deadline without a commit, every column gets it.
  uint32_t remaining_count = get_root_column_count(root);
  while (!committed) {
    for (uint32_t step = 0; step < columns.size() && remaining_count > 0; ++step) {
      const uint32_t index = (first_index + step) % columns.size();
      co_await work_.wait_for_slice();
      if (sent_versions[index] != columns.get_membership(index).version &&
          columns.get_grade(index, runtime.get_time()) != ColumnGrade::Unusable) {
        writes.spawn(write_root(index));
        --remaining_count;
        work_.add_cost(kColumnRequestCost);
      }
    }
    if (!committed) {
      co_await runtime.wait_for(write_succeeded, columns.get_deadline());
    }
    remaining_count = columns.size();
  }
  committed_root_ = root;
  root_committed_.notify_all();
}

}  // namespace firn
