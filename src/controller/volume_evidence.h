// What disks and a backup know about one volume, and the record that follows from it. Pure.
// journal/metadata-rebuild.md has the argument why no stale writer or member returns.
#pragma once

#include <map>
#include <optional>
#include <set>

#include "format/root.h"
#include "metadata/records.h"
#include "rpc/storage_messages.h"

namespace firn {

// The lost store may have committed generations and versions that no reachable disk has seen. A
// rebuild skips at least this many of each.
inline constexpr uint32_t kRebuildMargin = 1U << 16;

// The version of a membership without members, for a column of which no disk knows. Every replica
// has a higher one, so the record is outdated as soon as one appears.
inline constexpr uint32_t kUnknownColumnVersion = 0;

// A store that was rolled back can assign one version to two memberships. Only a member that is
// active in both has every write of both, so the rest of their write sets becomes joining.
// spec/witness.pml is the model.
ColumnMembership merge_forks(const ColumnMembership& first, const ColumnMembership& second);

// Whether the rebuild has derived `record` without a label. Its origin is then unknown.
bool is_unlabeled(const VolumeRecord& record);

struct VolumeEvidence {
  // These keep what is newer.
  void add_label(const VolumeLabel& other);
  // Like add_label(), for a record of the metadata store or of a backup.
  void add_recorded_label(const VolumeLabel& other);
  void add_state(uint32_t column_index, const ColumnState& state);
  // Like add_state(), but merges two memberships of one version; see merge_forks(). Without
  // `accepts_forks`, not if that leaves one active member, which may be an old image.
  void add_disk_state(uint32_t column_index, const ColumnState& state);
  void add_root(const Root& other);
  // Makes the label count the columns that were added after it and have been used, and forgets the
  // others beyond it, which an unfinished widening has left.
  void settle_column_count();
  // For a volume without a label whose first column is lost, and which thus can only be salvaged.
  void add_placeholder_label(VolumeId volume_id, uint32_t extent_blocks);
  // Makes the label count the columns that `root` has.
  void add_root_columns();
  // Returns an empty record without a valid label.
  VolumeRecord get_labeled_record() const;
  // Returns the indexes of the labeled columns that no disk has, except from before a widening.
  std::vector<uint32_t> list_missing_columns() const;

  std::optional<VolumeLabel> label;
  std::optional<VolumeLabel> disk_label;  // The newest of those that the disks have.
  // The latest version of each setting. After a rollback, `label` may lack one.
  VolumeRecord settings;
  Generation generation = 0;
  std::map<uint32_t, ColumnMembership> memberships;  // By column index.
  std::map<uint32_t, Generation> column_generations;
  std::map<uint32_t, std::set<DiskId>> replicas;  // The disks that have each column.
  std::optional<Root> root;
  std::map<uint32_t, uint32_t> unused_versions;  // Of the columns that were forgotten, by index.
  bool accepts_forks = false;
  // By column index, the highest version that has two memberships which were not merged.
  std::map<uint32_t, uint32_t> unmerged_versions;
  // What each disk has of each column. Only filled with `accepts_forks`.
  std::map<uint32_t, std::map<DiskId, ColumnMembership>> disk_memberships;
};

struct DiskAvailability {
  std::set<DiskId> responding_ids;
  std::set<DiskId> lost_ids;
};

// True if two active members respond and are not among `replicas`. One may be an old image, so the
// other has dropped the column: its volume was deleted, or `membership` is outdated.
bool is_column_dropped(const ColumnMembership& membership, const std::set<DiskId>& replicas,
                       const DiskAvailability& disks);

// Likewise for any column, with the latest membership that the disks have.
bool has_dropped_latest_column(const VolumeEvidence& evidence, const DiskAvailability& disks);
// Succeeds if no newer membership of any column can have stored data. Otherwise adds the silent
// disks that must respond, or be declared lost, to `required_ids`.
Result<void> check_evidence(const VolumeEvidence& evidence, const DiskAvailability& disks,
                            std::set<DiskId>& required_ids);

// Returns a generation or version above `value` by at least kRebuildMargin.
Result<uint32_t> skip_rebuild_margin(uint32_t value);

// Requires that check_evidence succeeds, and that `evidence.root` is the highest root of replicas
// that are all fenced with `generation`.
Result<VolumeRecord> derive_volume_record(const VolumeEvidence& evidence, Generation generation);

}  // namespace firn
