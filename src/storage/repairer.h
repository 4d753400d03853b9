// Completes and repairs the replicas of one disk from the other members of their columns.
#pragma once

#include <map>
#include <memory>

#include "storage/block_fetcher.h"
#include "storage/storage_options.h"

namespace firn::storage {

class Repairer {
 public:
  Repairer(Runtime& runtime, Disk& disk, PeerClient& peers, const StorageServerOptions& options);

  // Discards the results of earlier comparisons, and starts the restart comparison under the
  // column's membership. If that membership needs none, it only verifies that it is not obsolete.
  void restart_catch_up(const std::shared_ptr<Column>& column);
  // Starts a new comparison if the column needs one and its membership has changed.
  void update_catch_up(const std::shared_ptr<Column>& column);
  // Repeats a finished catch-up if the manifest requires blocks of `extents` that the replica
  // lacks. An old image misses an append that it had acknowledged and the others received after
  // listing.
  Task<> repeat_catch_up_if_incomplete(std::shared_ptr<Column> column,
                                       std::vector<ManifestExtent> extents);
  // Verifies and repairs `extent` in the background. Fails with ErrorCode::Busy at its queue limit.
  Result<void> start_extent_repair(const std::shared_ptr<Column>& column,
                                   const ManifestExtent& extent);
  // See CopyColumnRequest. Returns early if the column gets a membership version above `version`.
  Task<Result<void>> copy_column(Column& column, uint32_t version, bool may_use_reserve,
                                 std::optional<ProvenReplica> survivor);
  // See ScrubColumnRequest.
  Task<Result<void>> scrub_column(Column& column);
  // See ListColumnsRequest::refreshes_manifests. A writer repeats a manifest only until it ends.
  void start_manifest_refresh();

 private:
  void start_catch_up(const std::shared_ptr<Column>& column);
  Task<Result<std::vector<PeerListing>>> list_survivor(Column& column, ProvenReplica survivor);
  Task<> run_manifest_refresh();
  Task<> run_catch_up(std::shared_ptr<Column> column, std::shared_ptr<CatchUp> catch_up);
  // Compares with those of `disk_ids` that answer, and records the progress in `catch_up`.
  Task<Result<void>> compare_with_members(Column& column, CatchUp& catch_up,
                                          std::vector<DiskId> disk_ids);
  // Follows the comparison with every other active member. Fails unless the joining members have
  // no newer state either: after its promotion, one may have been this replica's only partner.
  Task<Result<void>> complete_catch_up(Column& column, const CatchUp& catch_up);
  // Consults the metadata store while the members' answers leave `catch_up` unfinished.
  Task<> run_membership_check(Column& column, CatchUp& catch_up);
  // Installs the state that the metadata store had at most `age_max` ago, and after the disk
  // opened.
  Task<> install_recorded_state(Column& column, CatchUp& catch_up, Duration age_max);
  void install_state(Column& column, const ColumnState& state);
  Task<> run_extent_repair(std::shared_ptr<Column> column, ManifestExtent extent);
  Task<Result<void>> repair_extents(Column& column, std::vector<ManifestExtent> extents,
                                    BackgroundThrottle& throttle);
  Task<BlockSet> find_invalid_blocks(Column& column, const ManifestExtent& required,
                                     BackgroundThrottle& throttle);
  // Lists `disk_ids` under the column's state, and adopts the newest root and manifest. Waits for
  // `required_count` complete listings, but succeeds with any one. Fails with ErrorCode::Conflict
  // if the state changes, and with ErrorCode::NotFound if none of them has the column.
  Task<Result<PeerListings>> list_members(Column& column, std::vector<DiskId> disk_ids,
                                          size_t required_count, ExtentId first_extent_id = {});
  // Lists the other active members under the newest state that any of them has, which it installs.
  // Requires `required_count` complete listings, or one from every such member.
  Task<Result<std::vector<PeerListing>>> list_active_members(Column& column, size_t required_count);
  // Leaves in `missing` what no member has. Fails if a member that may have a remaining block does
  // not answer.
  Task<Result<void>> fetch_from_all_members(Column& column, BlockFetcher& fetcher,
                                            std::vector<MissingBlocks>& missing);
  // Fails with ErrorCode::Corrupt unless it fetches every block, from whichever member has it.
  Task<Result<void>> fetch_all_blocks(Column& column, BlockFetcher& fetcher,
                                      std::vector<MissingBlocks>& missing);
  void add_member_sources(const Column& column, std::vector<MissingBlocks>& missing) const;
  // Records `lost` as damage, and counts its blocks that all `listings` have as stored. They may
  // have been saved, so recovery must find them corrupt here, and not absent.
  Result<void> add_corrupt_blocks(Column& column, MissingBlocks lost,
                                  std::span<const PeerListing> listings, SpaceUse use);
  // Does so for the blocks that a comparison could not fetch.
  Task<Result<void>> add_commonly_damaged_blocks(Column& column,
                                                 std::vector<MissingBlocks> missing);
  std::vector<DiskId> get_other_members(const Column& column, bool active_only) const;

  Runtime& runtime_;
  Disk& disk_;
  PeerClient& peers_;
  BackgroundThrottle catch_up_throttle_;
  BackgroundThrottle repair_throttle_;
  BackgroundThrottle scrub_throttle_;
  TimePoint open_time_;
  size_t extent_repair_count_ = 0;
  std::map<ColumnId, int> refresh_attempt_counts_;  // The attempts that remain for each column.
  TaskScope manifest_refresh_;
  TaskScope tasks_;
};

}  // namespace firn::storage
