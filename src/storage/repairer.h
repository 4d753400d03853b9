// Copies, scrubs and repairs the replicas of one disk from the other members of their columns.
#pragma once

#include <map>
#include <memory>

#include "storage/block_fetcher.h"
#include "storage/member_lister.h"
#include "storage/storage_options.h"

namespace firn::storage {

class Repairer {
 public:
  Repairer(Runtime& runtime, Disk& disk, PeerClient& peers, MemberLister& members,
           const StorageServerOptions& options);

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
  Task<> run_manifest_refresh();
  Task<> run_extent_repair(std::shared_ptr<Column> column, ManifestExtent extent);
  Task<Result<void>> repair_extents(Column& column, std::vector<ManifestExtent> extents,
                                    BackgroundThrottle& throttle);
  Task<BlockSet> find_invalid_blocks(Column& column, const ManifestExtent& required,
                                     BackgroundThrottle& throttle);
  // Leaves in `missing` what no member has returned.
  Task<Result<void>> fetch_from_all_members(Column& column, BlockFetcher& fetcher,
                                            std::vector<MissingBlocks>& missing);
  // Completes a copy without `missing`. Fails if a member that may have one of these blocks has not
  // answered, or could not read it and may leave the column.
  Task<Result<void>> accept_lost_blocks(Column& column, std::vector<MissingBlocks> missing);
  // Fails with ErrorCode::Corrupt unless it fetches every block, from whichever member has it.
  Task<Result<void>> fetch_all_blocks(Column& column, BlockFetcher& fetcher,
                                      std::vector<MissingBlocks>& missing);
  void add_member_sources(const Column& column, std::vector<MissingBlocks>& missing) const;

  Runtime& runtime_;
  Disk& disk_;
  PeerClient& peers_;
  MemberLister& members_;
  BackgroundThrottle repair_throttle_;
  BackgroundThrottle scrub_throttle_;
  size_t extent_repair_count_ = 0;
  std::map<ColumnId, int> refresh_attempt_counts_;  // The attempts that remain for each column.
  TaskScope manifest_refresh_;
  TaskScope tasks_;
};

}  // namespace firn::storage
