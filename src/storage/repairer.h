// Completes and repairs the replicas of one disk from the other members of their columns.
#pragma once

#include <memory>

#include "storage/block_fetcher.h"
#include "storage/storage_options.h"

namespace firn::storage {

class Repairer {
 public:
  Repairer(Runtime& runtime, Disk& disk, PeerClient& peers, const StorageServerOptions& options);

  // Starts the restart comparison if the column needs it and it is not running.
  void start_catch_up(const std::shared_ptr<Column>& column);
  // Verifies and repairs `extent` in the background. Fails with ErrorCode::Busy at its queue limit.
  Result<void> start_extent_repair(const std::shared_ptr<Column>& column,
                                   const ManifestExtent& extent);
  // See CopyColumnRequest. Returns early if the column gets a membership version above `version`.
  Task<Result<void>> copy_column(Column& column, uint32_t version);
  // See ScrubColumnRequest.
  Task<Result<void>> scrub_column(Column& column);

 private:
  Task<> run_catch_up(std::shared_ptr<Column> column);
  Task<Result<void>> compare_with_members(Column& column);
  Task<> run_extent_repair(std::shared_ptr<Column> column, ManifestExtent extent);
  Task<Result<void>> repair_extents(Column& column, std::vector<ManifestExtent> extents,
                                    BackgroundThrottle& throttle);
  Task<BlockSet> find_invalid_blocks(Column& column, const ManifestExtent& required,
                                     BackgroundThrottle& throttle);
  // Lists the other active members under the newest state that any of them has, which it installs.
  // Requires `required_count` listings, or all if there are fewer such members. Adopts the newest
  // root and manifest. Fails with ErrorCode::NotFound if none of them has the column.
  Task<Result<std::vector<PeerListing>>> list_active_members(Column& column, size_t required_count);
  // Leaves in `missing` what no member has. Fails if a member that may have a remaining block does
  // not answer.
  Task<Result<void>> fetch_from_all_members(Column& column, BlockFetcher& fetcher,
                                            std::vector<MissingBlocks>& missing);
  std::vector<DiskId> get_other_members(const Column& column, bool active_only) const;

  Runtime& runtime_;
  Disk& disk_;
  PeerClient& peers_;
  BackgroundThrottle catch_up_throttle_;
  BackgroundThrottle repair_throttle_;
  BackgroundThrottle scrub_throttle_;
  TimePoint open_time_;
  size_t extent_repair_count_ = 0;
  TaskScope tasks_;
};

}  // namespace firn::storage
