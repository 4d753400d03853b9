#include "storage/repairer.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/threshold.h"
#include "storage/copy_plan.h"
#include "storage/lost_blocks.h"

namespace firn::storage {
namespace {

// After a partition, the controller may reach a disk before that reaches the other members.
constexpr int kRefreshAttemptCountMax = 4;
constexpr Duration kRefreshRetryInterval = 5s;
constexpr ExtentId kExtentIdMax{std::numeric_limits<Generation>::max(), UINT32_MAX};
// A copy to a column with this many active members replaces one of them.
constexpr size_t kMoveActiveCountMin = 3;
constexpr Threshold kExtentRepairCountMax(256);
constexpr Threshold kVerificationChunkBlocks(256);

}  // namespace

Repairer::Repairer(Runtime& runtime, Disk& disk, PeerClient& peers, MemberLister& members,
                   const StorageServerOptions& options)
    : runtime_(runtime),
      disk_(disk),
      peers_(peers),
      members_(members),
      repair_throttle_(runtime, options.repair_bytes_per_second, IoClass::Repair),
      scrub_throttle_(runtime, options.scrub_bytes_per_second, IoClass::Repair) {}

void Repairer::add_member_sources(const Column& column, std::vector<MissingBlocks>& missing) const {
  const std::vector<DiskId> members = members_.get_other_members(column, false);
  for (MissingBlocks& extent : missing) {
    std::erase_if(extent.sources,
                  [&](DiskId source) { return std::ranges::count(members, source) == 0; });
    for (const DiskId member : members) {
      if (std::ranges::count(extent.sources, member) == 0) {
        extent.sources.push_back(member);
      }
    }
  }
}

Task<Result<void>> Repairer::fetch_from_all_members(Column& column, BlockFetcher& fetcher,
                                                    std::vector<MissingBlocks>& missing) {
  add_member_sources(column, missing);
  FIRN_CO_RETURN_IF_ERROR(co_await fetcher.fetch_extents(missing));
  if (missing.empty()) {
    co_return Result<void>();
  }
  // The sources may have deleted the extents, and the membership may have changed.
  FIRN_CO_RETURN_IF_ERROR(co_await members_.list_active_members(column, kCopySourceCount));
  add_member_sources(column, missing);
  co_return co_await fetcher.fetch_extents(missing);
}

Task<Result<void>> Repairer::accept_lost_blocks(Column& column,
                                                std::vector<MissingBlocks> missing) {
  remove_unused_blocks(column, missing);
  if (missing.empty()) {
    co_return Result<void>();
  }
  FIRN_CO_RETURN_IF_ERROR(check_sources_answered(missing));
  const size_t active_count = column.state.membership.count_members(MemberState::Active);
  const auto listings = co_await members_.list_active_members(column, active_count);
  FIRN_CO_RETURN_IF_ERROR(listings);
  // The promotion removes the absent members, and in a move any one of the active members.
  const auto may_be_removed = [&](DiskId disk_id) {
    return active_count >= kMoveActiveCountMin || !column.is_active_member(disk_id);
  };
  FIRN_CO_RETURN_IF_ERROR(check_read_errors(column, missing, *listings, may_be_removed));
  for (const MissingBlocks& lost : missing) {
    if (!column.is_extent_deleted(lost.identity.id)) {
      FIRN_CO_RETURN_IF_ERROR(add_corrupt_blocks(disk_, column, lost, *listings, SpaceUse::Repair));
    }
  }
  co_return Result<void>();
}

Task<Result<void>> Repairer::fetch_all_blocks(Column& column, BlockFetcher& fetcher,
                                              std::vector<MissingBlocks>& missing) {
  add_member_sources(column, missing);
  FIRN_CO_RETURN_IF_ERROR(co_await fetcher.fetch_extents(missing));
  if (!missing.empty()) {
    co_return make_error(ErrorCode::Corrupt,
                         "no working member of column {} has returned a valid copy of {} blocks "
                         "of extent {}",
                         format_column_id(column.id), missing.front().blocks.get_block_count(),
                         format_extent_id(missing.front().identity.id));
  }
  co_return Result<void>();
}

Task<Result<void>> Repairer::copy_column(Column& column, uint32_t version, bool may_use_reserve,
                                         std::optional<ProvenReplica> survivor) {
  const Semaphore::Permit lock = co_await column.copy_lock.acquire();
  auto listing_task = survivor ? members_.list_survivor(column, *survivor)
                               : members_.list_active_members(column, kCopySourceCount);
  const auto listings = co_await std::move(listing_task);
  FIRN_CO_RETURN_IF_ERROR(listings);
  if (column.state.membership.version != version) {
    co_return Result<void>();
  }
  if (listings->empty()) {
    co_return make_error(ErrorCode::DataLoss, "column {} has no active member to copy from",
                         format_column_id(column.id));
  }
  const bool has_listed_all =
      listings->size() == column.state.membership.count_members(MemberState::Active) &&
      column.state.membership.count_members(MemberState::Joining) == 1;
  std::vector<MissingBlocks> missing = plan_copy(column, *listings);
  add_required_blocks(column, missing, /*includes_damaged_blocks=*/!survivor);
  uint64_t missing_bytes = 0;
  for (const MissingBlocks& extent : missing) {
    missing_bytes += uint64_t{extent.blocks.get_block_count()} * kBlockBytes;
  }
  disk_.get_ledger().open_copy(column.id, missing_bytes);
  const absl::Cleanup close_copy = [&] { disk_.get_ledger().close_copy(column.id); };
  BlockFetcher fetcher(disk_, column, peers_, repair_throttle_, SpaceUse::Repair);
  if (may_use_reserve) {
    fetcher.allow_reserve();
  }
  if (survivor) {
    FIRN_CO_RETURN_IF_ERROR(co_await fetch_all_blocks(column, fetcher, missing));
  } else {
    FIRN_CO_RETURN_IF_ERROR(co_await fetch_from_all_members(column, fetcher, missing));
    FIRN_CO_RETURN_IF_ERROR(co_await accept_lost_blocks(column, std::move(missing)));
  }
  co_await disk_.store_damaged_ranges();
  FIRN_CO_RETURN_IF_ERROR(co_await disk_.commit_metadata());
  column.compared |= has_listed_all && column.state.membership.version == version;
  co_return disk_.check_writable(column);
}

Task<Result<void>> Repairer::scrub_column(Column& column) {
  const Semaphore::Permit lock = co_await column.scrub_lock.acquire();
  // Obtains a manifest that this disk missed. The verification does not depend on it.
  co_await members_.list_active_members(column, 1);
  std::vector<ManifestExtent> extents;
  if (column.manifest) {
    extents = column.manifest->to_manifest().extents;
  }
  const Result<void> result = co_await repair_extents(column, std::move(extents), scrub_throttle_);
  if (result && std::exchange(column.has_unlisted_damage, false)) {
    co_await disk_.store_damaged_ranges();
  }
  co_return result;
}

void Repairer::start_manifest_refresh() {
  for (const auto& [column_id, column] : disk_.get_columns()) {
    refresh_attempt_counts_[column_id] = kRefreshAttemptCountMax;
  }
  if (manifest_refresh_.empty()) {
    manifest_refresh_.spawn(run_manifest_refresh());
  }
}

Task<> Repairer::run_manifest_refresh() {
  while (!refresh_attempt_counts_.empty()) {
    const std::map<ColumnId, int> attempt_counts = std::exchange(refresh_attempt_counts_, {});
    for (const auto& [column_id, attempt_count] : attempt_counts) {
      const Result<std::shared_ptr<Column>> column = disk_.find_column(column_id);
      // A catch-up or a copy obtains the manifest itself.
      if (!column || !(*column)->compared || !(*column)->is_active_member(disk_.get_id())) {
        continue;
      }
      const std::vector<DiskId> disk_ids = members_.get_other_members(**column, true);
      const auto answers =
          co_await members_.list_members(**column, disk_ids, disk_ids.size(), kExtentIdMax);
      if ((!answers || answers->listings.size() < disk_ids.size()) && attempt_count > 1) {
        refresh_attempt_counts_.try_emplace(column_id, attempt_count - 1);
      }
    }
    co_await runtime_.sleep_for(kRefreshRetryInterval);
  }
}

Result<void> Repairer::start_extent_repair(const std::shared_ptr<Column>& column,
                                           const ManifestExtent& extent) {
  const auto running = column->repairing_extents.find(extent.extent_id);
  if (running != column->repairing_extents.end()) {
    running->second = std::max(running->second, extent.block_count);
  } else if (extent_repair_count_ == kExtentRepairCountMax.get()) {
    return make_error(ErrorCode::Busy, "disk {} is already repairing {} extents",
                      format_id(disk_.get_id()), extent_repair_count_);
  } else {
    tasks_.spawn(run_extent_repair(column, extent));
  }
  return {};
}

Task<> Repairer::run_extent_repair(std::shared_ptr<Column> column, ManifestExtent extent) {
  ++extent_repair_count_;
  // Later reports may raise the block count.
  const uint32_t& block_count = column->repairing_extents[extent.extent_id] = extent.block_count;
  Result<void> result;
  do {
    extent.block_count = block_count;
    std::vector<ManifestExtent> extents(1, extent);
    result = co_await repair_extents(*column, std::move(extents), repair_throttle_);
  } while (extent.block_count != block_count);
  if (!result) {
    spdlog::warn("disk {} cannot repair column {}: {}", format_id(disk_.get_id()),
                 format_column_id(column->id), result.error().message);
  }
  column->repairing_extents.erase(extent.extent_id);
  --extent_repair_count_;
}

Task<BlockSet> Repairer::find_invalid_blocks(Column& column, const ManifestExtent& required,
                                             BackgroundThrottle& throttle) {
  BlockSet invalid_blocks({0, required.block_count});
  const std::shared_ptr<Extent> extent = column.find_extent(required.extent_id);
  if (!extent) {
    co_return invalid_blocks;
  }
  const BlockRange required_range{0, required.block_count};
  std::ignore = co_await disk_.resolve_unverified_blocks(*extent, required_range);
  BlockSet stored_blocks = invalid_blocks;
  stored_blocks.intersect(extent->stored_blocks);
  const std::vector<BlockRange> ranges = stored_blocks.split_ranges(kVerificationChunkBlocks.get());
  for (size_t index = 0; index < ranges.size() && !extent->deleted; ++index) {
    const Semaphore::Permit permit =
        co_await throttle.acquire(uint64_t{ranges[index].get_block_count()} * kBlockBytes);
    const BlockSet valid_blocks =
        co_await disk_.find_valid_blocks(*extent, ranges[index], throttle.get_io_class());
    invalid_blocks.remove(valid_blocks);
    column.clear_damage(required.extent_id, valid_blocks);
  }
  co_return invalid_blocks;
}

Task<Result<void>> Repairer::repair_extents(Column& column, std::vector<ManifestExtent> extents,
                                            BackgroundThrottle& throttle) {
  std::vector<MissingBlocks> missing;
  for (const ManifestExtent& required : extents) {
    FIRN_CO_RETURN_IF_ERROR(disk_.check_writable(column));
    BlockSet blocks = co_await find_invalid_blocks(column, required, throttle);
    if (!blocks.empty()) {
      missing.push_back({.identity = get_extent_identity(required), .blocks = std::move(blocks)});
    }
  }
  BlockFetcher fetcher(disk_, column, peers_, repair_throttle_, SpaceUse::CatchUp);
  const Result<void> result = co_await fetch_from_all_members(column, fetcher, missing);
  disk_.get_counters().repaired_block_count += fetcher.get_fetched_block_count();
  FIRN_CO_RETURN_IF_ERROR(result);
  FIRN_CO_RETURN_IF_ERROR(check_sources_answered(missing));
  for (const MissingBlocks& lost : missing) {
    if (!column.is_extent_deleted(lost.identity.id)) {
      record_damage(disk_.get_id(), column, lost, kExtentBlocksMax);
    }
  }
  co_await disk_.store_damaged_ranges();
  co_return result;
}

}  // namespace firn::storage
