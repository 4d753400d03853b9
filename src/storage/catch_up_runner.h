// Compares the replicas of a restarted disk with the other members, and fetches what they lack.
#pragma once

#include "storage/block_fetcher.h"
#include "storage/member_lister.h"

namespace firn::storage {

class CatchUpRunner {
 public:
  CatchUpRunner(Runtime& runtime, Disk& disk, PeerClient& peers, MemberLister& members);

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

 private:
  void start_catch_up(const std::shared_ptr<Column>& column);
  Task<> run_catch_up(std::shared_ptr<Column> column, std::shared_ptr<CatchUp> catch_up);
  // Compares with those of `disk_ids` that answer, and records the progress in `catch_up`.
  Task<Result<void>> compare_with_members(Column& column, CatchUp& catch_up,
                                          std::vector<DiskId> disk_ids);
  // Follows the comparison with every other active member. Fails unless the joining members have
  // no newer state either: after its promotion, one may have been this replica's only partner.
  Task<Result<void>> complete_catch_up(Column& column, const CatchUp& catch_up);
  Duration compute_recorded_state_delay() const;
  // Consults the metadata store while the members' answers leave `catch_up` unfinished.
  Task<> run_membership_check(Column& column, CatchUp& catch_up);
  // Installs the state that the metadata store had at most `age_max` ago, and after the disk
  // opened.
  Task<> install_recorded_state(Column& column, CatchUp& catch_up, Duration age_max);
  // Calls add_corrupt_blocks() for the blocks that a comparison could not fetch.
  Task<Result<void>> add_commonly_damaged_blocks(Column& column, BlockFetcher& fetcher,
                                                 std::vector<MissingBlocks> missing);

  Runtime& runtime_;
  Disk& disk_;
  PeerClient& peers_;
  MemberLister& members_;
  BackgroundThrottle throttle_;
  TimePoint open_time_;
  TaskScope tasks_;
};

}  // namespace firn::storage
