// The in-memory state of one replica of a column. It is ahead of the journal: check durability
// before reporting any of it.
#pragma once

#include <absl/container/btree_map.h>

#include <map>
#include <memory>
#include <optional>

#include "rpc/drain_messages.h"
#include "runtime/concurrency.h"
#include "storage/block_set.h"
#include "storage/chunk_map.h"
#include "storage/journal.h"
#include "storage/manifest_pages.h"

namespace firn::storage {

struct ExtentIdentity {
  ExtentId id;
  uint64_t nonce = 0;
  ExtentKind kind = ExtentKind::Log;
  bool operator==(const ExtentIdentity&) const = default;
};

// Works for ManifestExtent, ReplicaExtent and AppendRequest.
template <typename Description>
ExtentIdentity get_extent_identity(const Description& description) {
  return {description.extent_id, description.nonce, description.kind};
}

// Every I/O holds a reference, so the chunks are not reused while I/O to them is in flight. The
// list hook links the extents that have preallocated chunks, or whose record has to be revised.
struct Extent : ListHook {
  Extent(ColumnId column, ExtentIdentity extent_identity, ChunkAllocator& allocator)
      : column_id(column), identity(extent_identity), chunks(allocator) {}

  // The stored and the unverified blocks. Other members must assume that both were acknowledged.
  BlockSet get_listed_blocks() const;
  ReplicaExtent describe() const;
  ExtentRecord make_record() const;

  ColumnId column_id;
  ExtentIdentity identity;
  ChunkMap chunks;
  BlockSet stored_blocks;  // Synced. A block may have been damaged since.
  // Unrecorded blocks that have been unreadable since the disk was opened: they may have been
  // acknowledged, or never written. The record's `append_limit` covers them.
  BlockSet unverified_blocks;
  uint32_t admitted_end = 0;  // The end of the last admitted append.
  uint32_t written_end = 0;   // All admitted appends before this index are written.
  uint32_t append_limit = 0;  // See ExtentRecord.
  uint32_t append_limit_step = 0;
  uint32_t pending_append_count = 0;
  bool recently_appended = false;
  bool has_unrecorded_blocks = false;
  bool is_log_head = false;  // It received the column's latest log entry.
  bool append_failed = false;
  bool deleted = false;
  Condition write_end;
};

// The comparison of a replica that may be an old image with the other active members of one
// membership. Its results are void under any other, because the image's own may be obsolete.
struct CatchUp {
  ColumnMembership membership;
  std::vector<DiskId> compared_ids;  // The replica has every block that these members listed.
  bool accepts_requests = false;     // It has fetched as much as its space allows from a member.
  bool lacks_blocks = false;         // A member has listed blocks that are not fetched yet.
  bool is_recorded = false;          // The metadata store had no newer membership.
  bool is_current = false;           // The metadata store had this membership.
  bool has_complete_copy = false;    // It has fetched every block that a complete member listed.

  bool is_incomplete() const { return lacks_blocks || compared_ids.empty(); }
};

struct Column {
  struct PendingAppend : ListHook {
    uint64_t number = 0;
  };

  // Returns null if the disk does not have the extent.
  std::shared_ptr<Extent> find_extent(ExtentId extent_id) const;
  // Returns null if the manifest does not list the extent.
  const ManifestExtent* find_manifest_extent(ExtentId extent_id) const;
  bool is_extent_deleted(ExtentId extent_id) const;
  // Returns those of `blocks` that the manifest requires.
  BlockSet select_required_blocks(ExtentId extent_id, BlockSet blocks) const;
  // Returns those of `blocks` that may hold saved data, although the manifest does not require
  // them.
  BlockSet select_unrequired_blocks(ExtentId extent_id, BlockSet blocks) const;
  std::optional<GenerationStamp> get_manifest_stamp() const;
  // Whether `state` is newer than `requested`, or has other members in the same version.
  bool rejects_state(const ColumnState& requested) const;
  bool is_active_member(DiskId disk_id) const;
  // Whether the replica may be an old image and another active member exists to compare it with.
  bool needs_comparison(DiskId disk_id) const;
  // Returns null unless an unfinished comparison exists for the current membership.
  const CatchUp* find_catch_up() const;
  // Whether the replica serves only reads, and listings for other servers.
  bool rejects_requests(DiskId disk_id) const;
  // See ReplicaStatus::is_incomplete.
  bool is_incomplete(DiskId disk_id) const;
  // See CatchUp::lacks_blocks.
  bool lacks_blocks() const;
  // Whether the replica must not be reported as a copy yet.
  bool is_catching_up(DiskId disk_id) const;
  // Returns the other active members that the replica still has to be compared with.
  std::vector<DiskId> list_uncompared_members(DiskId disk_id) const;
  // Returns when all appends that were admitted before the call have ended.
  Task<> drain_appends();
  // For a replica that does not know which requests an earlier writer has completed until `now`.
  void reset_request_times(TimePoint now) { request_time = earlier_generation_request_time = now; }
  void clear_damage(ExtentId extent_id, const BlockSet& valid_blocks);
  std::vector<DamagedRange> list_damaged_ranges(size_t range_count_max) const;
  void append_snapshot_records(std::vector<uint8_t>& output) const;

  ColumnId id;
  ColumnState state;
  JournalSequence state_sequence = 0;
  // Upper bounds for the latest accepted request, and for the latest one of a generation below that
  // of `state`. Not in the journal.
  TimePoint request_time;
  TimePoint earlier_generation_request_time;
  uint64_t credit_holder_id = 0;  // Of the writer, whose grant the column's replies carry.
  // These four are not in the journal either. See DrainWriterRequest.
  TimePoint writer_request_time;
  DrainNotice drain_notice;
  TimePoint drain_notice_expiry_time = TimePoint::min();
  std::optional<DrainReport> drain_report;
  uint64_t reserve_bytes = 0;
  uint64_t used_bytes = 0;              // The chunks that its extents use.
  Generation reserving_generation = 0;  // Its writer reserves space for jobs. Not in the journal.
  std::optional<StampedRoot> root;
  std::optional<IndexedManifest> manifest;
  ManifestPages manifest_pages;
  std::optional<VolumeLabel> label;
  std::optional<WriterBinding> writer;
  absl::btree_map<ExtentId, std::shared_ptr<Extent>> extents;
  bool dropped = false;

  IntrusiveList<PendingAppend> pending_appends;  // In admission order.
  uint64_t admitted_append_count = 0;
  std::weak_ptr<Extent> log_head;
  Condition append_end;
  Semaphore compaction_order{1};

  // Since the disk was opened, the replica was created with its volume, or completed from all other
  // active members of one membership. One of them would have known a newer membership with data.
  bool compared = false;
  // Since then, it was completed from one complete member of the membership in the metadata store.
  // Either flag lets it be the only source of a copy; see ProveReplicaRequest.
  bool is_proven = false;
  std::shared_ptr<CatchUp> catch_up;
  uint32_t listing_count = 0;                      // See ReplicaStatus.
  std::map<ExtentId, uint32_t> repairing_extents;  // The highest reported block count.
  std::map<ExtentId, BlockSet> damaged_blocks;
  bool has_unlisted_damage = false;  // From the loading of a truncated DamageList until a scrub.
  Semaphore copy_lock{1};
  Semaphore scrub_lock{1};
};

bool is_newer_state(const ColumnState& state, const ColumnState& other);

// Applies `delta` to `manifest`, and returns the ids that this deletes. They include every deleted
// key of `extents`, and may have duplicates.
template <typename ExtentMap>
std::vector<ExtentId> apply_manifest_delta(const ManifestDelta& delta, IndexedManifest& manifest,
                                           const ExtentMap& extents) {
  std::vector<ExtentId> deleted_ids = delta.removed_ids;
  for (auto entry = extents.lower_bound(manifest.horizon);
       entry != extents.end() && entry->first < delta.changes.horizon; ++entry) {
    deleted_ids.push_back(entry->first);
  }
  manifest.apply_delta(delta);
  std::erase_if(deleted_ids, [&](ExtentId id) { return !manifest.is_extent_deleted(id); });
  return deleted_ids;
}

// These accept arbitrary input and fail with ErrorCode::InvalidArgument.
Result<void> validate_state(const ColumnState& state);
Result<void> validate_root(const StampedRoot& root);
Result<void> validate_manifest_extent(const ManifestExtent& extent, uint32_t extent_blocks);
Result<void> validate_manifest(const Manifest& manifest, uint32_t extent_blocks);
std::string format_column_id(ColumnId column_id);
std::string format_extent_id(ExtentId extent_id);

}  // namespace firn::storage
