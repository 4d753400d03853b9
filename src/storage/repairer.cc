#include "storage/repairer.h"

#include <absl/strings/str_join.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "storage/copy_plan.h"

namespace firn::storage {
namespace {

constexpr size_t kCopySourceCount = 2;
constexpr Duration kCatchUpRetryIntervalMin = 10ms;
constexpr Duration kCatchUpRetryIntervalMax = 250ms;
// How long a catch-up fails before it consults the metadata store, and how stale its answer may be.
constexpr Duration kRecordedStateAgeMax = 2s;
// That answer takes a listing of all volumes. After a power loss of a large cluster, such listings
// from every server would keep etcd from registering the disks that the catch-ups wait for.
constexpr Duration kRecordedStateDelayPerColumn = 200ms;
constexpr Duration kCatchUpWarningDelay = 30s;
constexpr int kListingAttemptCountMax = 8;
constexpr size_t kExtentRepairCountMax = 256;
constexpr uint32_t kVerificationChunkBlocks = 256;

std::string join_messages(const std::vector<Error>& errors) {
  return absl::StrJoin(errors, "; ",
                       [](std::string* text, const Error& error) { text->append(error.message); });
}

Result<void> check_sources_answered(const std::vector<MissingBlocks>& extents) {
  for (const MissingBlocks& missing : extents) {
    if (missing.source_error) {
      return make_error(ErrorCode::Unavailable, "cannot fetch {} blocks of extent {}: {}",
                        missing.blocks.get_block_count(), format_extent_id(missing.identity.id),
                        missing.source_error->message);
    }
  }
  return {};
}

void record_damage(DiskId disk_id, Column& column, const MissingBlocks& missing,
                   uint32_t required_block_count) {
  BlockSet blocks = missing.blocks;
  blocks.remove({required_block_count, kExtentBlocksMax});
  if (!blocks.empty()) {
    column.damaged_blocks[missing.identity.id].add(blocks);
    spdlog::error("disk {}: no member of column {} has a valid copy of {} blocks of extent {}",
                  format_id(disk_id), format_column_id(column.id), blocks.get_block_count(),
                  format_extent_id(missing.identity.id));
  }
}

}  // namespace

Repairer::Repairer(Runtime& runtime, Disk& disk, PeerClient& peers,
                   const StorageServerOptions& options)
    : runtime_(runtime),
      disk_(disk),
      peers_(peers),
      // Writers wait for a catch-up, so it is not limited.
      catch_up_throttle_(runtime, 0, IoClass::Foreground),
      repair_throttle_(runtime, options.repair_bytes_per_second, IoClass::Repair),
      scrub_throttle_(runtime, options.scrub_bytes_per_second, IoClass::Repair),
      open_time_(runtime.get_time()) {}

std::vector<DiskId> Repairer::get_other_members(const Column& column, bool active_only) const {
  std::vector<DiskId> disk_ids;
  for (const MemberState state : {MemberState::Active, MemberState::Joining, MemberState::Absent}) {
    for (const ColumnMember& member : column.state.membership.members) {
      if (member.state == state && member.disk_id != disk_.get_id() &&
          (!active_only || state == MemberState::Active)) {
        disk_ids.push_back(member.disk_id);
      }
    }
  }
  return disk_ids;
}

Task<Result<std::vector<PeerListing>>> Repairer::list_active_members(Column& column,
                                                                     size_t required_count) {
  for (int attempt = 0; attempt < kListingAttemptCountMax; ++attempt) {
    FIRN_CO_RETURN_IF_ERROR(disk_.check_writable(column));
    ListingQuery query{.column_id = column.id,
                       .state = column.state,
                       .known_manifest_stamp = column.get_manifest_stamp(),
                       .disk_ids = get_other_members(column, true),
                       .extent_blocks = disk_.get_superblock().extent_blocks};
    query.required_count = std::min(required_count, query.disk_ids.size());
    PeerListings answers = co_await peers_.list_replicas(query);
    if (answers.newer_state) {
      FIRN_CO_RETURN_IF_ERROR(validate_state(*answers.newer_state));
      disk_.install_state(column, *answers.newer_state);
    }
    if (is_newer_state(column.state, query.state)) {
      continue;
    }
    if (answers.listings.size() < query.required_count) {
      const bool all_unknown =
          std::cmp_equal(std::ranges::count(answers.errors, ErrorCode::UnknownColumn, &Error::code),
                         query.disk_ids.size());
      co_return make_error(all_unknown ? ErrorCode::NotFound : ErrorCode::Unavailable,
                           "column {} needs listings from {} active members: {}",
                           format_column_id(column.id), query.required_count,
                           join_messages(answers.errors));
    }
    for (PeerListing& listing : answers.listings) {
      if (listing.root) {
        FIRN_CO_RETURN_IF_ERROR(disk_.put_root(column, *listing.root));
      }
      if (listing.manifest) {
        FIRN_CO_RETURN_IF_ERROR(disk_.put_manifest(column, std::move(*listing.manifest)));
      }
    }
    co_return std::move(answers.listings);
  }
  co_return make_error(ErrorCode::Unavailable, "the state of column {} keeps changing",
                       format_column_id(column.id));
}

void Repairer::start_catch_up(const std::shared_ptr<Column>& column) {
  if (column->is_catching_up(disk_.get_id()) && !column->catch_up_running) {
    tasks_.spawn(run_catch_up(column));
  }
}

Task<> Repairer::run_catch_up(std::shared_ptr<Column> column) {
  column->catch_up_running = true;
  const TimePoint start_time = runtime_.get_time();
  Duration retry_interval = kCatchUpRetryIntervalMin;
  bool warned = false;
  while (disk_.get_health() && column->is_catching_up(disk_.get_id())) {
    const ColumnState attempted_state = column->state;
    const Result<void> result = co_await compare_with_members(*column);
    column->compared |= result.has_value();
    const TimePoint now = runtime_.get_time();
    const bool has_no_peer = has_error_code(result, ErrorCode::NotFound);
    const Duration age_max = std::max(
        kRecordedStateAgeMax,
        has_no_peer ? Duration() : kRecordedStateDelayPerColumn * std::ssize(disk_.get_columns()));
    if (has_no_peer || (!result && now >= start_time + age_max)) {
      const Result<ColumnState> recorded =
          co_await peers_.get_recorded_state(column->id, std::max(open_time_, now - age_max));
      if (recorded && validate_state(*recorded)) {
        disk_.install_state(*column, *recorded);
        // The current members have all lost the column, so nothing exists to compare with.
        column->compared |= has_no_peer && !is_newer_state(column->state, attempted_state);
      }
      // An old image may hold a volume that was deleted before the oldest remaining tombstone.
      column->compared |= has_no_peer && has_error_code(recorded, ErrorCode::NotFound);
    }
    if (column->is_catching_up(disk_.get_id())) {
      if (now >= start_time + kCatchUpWarningDelay && !std::exchange(warned, true)) {
        spdlog::warn("disk {} is still catching up: {}", format_id(disk_.get_id()),
                     result.error().message);
      }
      co_await runtime_.sleep_for(retry_interval);
      retry_interval = std::min(2 * retry_interval, kCatchUpRetryIntervalMax);
    }
  }
  column->catch_up_running = false;
}

Task<Result<void>> Repairer::compare_with_members(Column& column) {
  const auto listings = co_await list_active_members(column, 1);
  FIRN_CO_RETURN_IF_ERROR(listings);
  if (!column.is_catching_up(disk_.get_id())) {
    co_return make_error(ErrorCode::Conflict, "the comparison is no longer needed");
  }
  std::vector<MissingBlocks> missing = plan_copy(column, *listings);
  BlockFetcher fetcher(disk_, column, peers_, catch_up_throttle_, SpaceUse::Reclamation);
  const Result<void> fetched = co_await fetcher.fetch_extents(missing);
  // A full disk must still answer recoveries, or the cluster could never be emptied. It then lacks
  // only blocks that it never acknowledged, unless it is also an old image.
  if (has_error_code(fetched, ErrorCode::NoSpace)) {
    co_return co_await disk_.commit_metadata();
  }
  FIRN_CO_RETURN_IF_ERROR(fetched);
  if (!missing.empty()) {
    // A source that has deleted an extent since its listing has a newer manifest and root.
    FIRN_CO_RETURN_IF_ERROR(co_await list_active_members(column, 1));
    FIRN_CO_RETURN_IF_ERROR(co_await fetcher.fetch_extents(missing));
  }
  co_return check_sources_answered(missing);
}

Task<Result<void>> Repairer::fetch_from_all_members(Column& column, BlockFetcher& fetcher,
                                                    std::vector<MissingBlocks>& missing) {
  const auto add_member_sources = [&] {
    const std::vector<DiskId> members = get_other_members(column, false);
    for (MissingBlocks& extent : missing) {
      std::erase_if(extent.sources,
                    [&](DiskId source) { return std::ranges::count(members, source) == 0; });
      for (const DiskId member : members) {
        if (std::ranges::count(extent.sources, member) == 0) {
          extent.sources.push_back(member);
        }
      }
    }
  };
  add_member_sources();
  FIRN_CO_RETURN_IF_ERROR(co_await fetcher.fetch_extents(missing));
  if (missing.empty()) {
    co_return Result<void>();
  }
  // The sources may have deleted the extents, and the membership may have changed.
  FIRN_CO_RETURN_IF_ERROR(co_await list_active_members(column, kCopySourceCount));
  add_member_sources();
  FIRN_CO_RETURN_IF_ERROR(co_await fetcher.fetch_extents(missing));
  co_return check_sources_answered(missing);
}

Task<Result<void>> Repairer::copy_column(Column& column, uint32_t version) {
  const Semaphore::Permit lock = co_await column.copy_lock.acquire();
  const auto listings = co_await list_active_members(column, kCopySourceCount);
  FIRN_CO_RETURN_IF_ERROR(listings);
  if (column.state.membership.version != version) {
    co_return Result<void>();
  }
  if (listings->empty()) {
    co_return make_error(ErrorCode::DataLoss, "column {} has no active member to copy from",
                         format_column_id(column.id));
  }
  std::vector<MissingBlocks> missing = plan_copy(column, *listings);
  add_required_blocks(column, missing);
  BlockFetcher fetcher(disk_, column, peers_, repair_throttle_, SpaceUse::Repair);
  FIRN_CO_RETURN_IF_ERROR(co_await fetch_from_all_members(column, fetcher, missing));
  for (MissingBlocks& lost : missing) {
    if (column.is_extent_deleted(lost.identity.id)) {
      continue;
    }
    const ManifestExtent* required = column.find_manifest_extent(lost.identity.id);
    record_damage(disk_.get_id(), column, lost, required == nullptr ? 0 : required->block_count);
    // Blocks that may have been saved must remain corrupt here, and not become absent.
    lost.blocks.intersect(find_blocks_in_all_listings(*listings, lost.identity.id));
    if (!lost.blocks.empty()) {
      const auto extent = disk_.find_or_create_extent(column, lost.identity, SpaceUse::Repair);
      FIRN_CO_RETURN_IF_ERROR(extent);
      disk_.add_stored_blocks(**extent, lost.blocks);
    }
  }
  FIRN_CO_RETURN_IF_ERROR(co_await disk_.commit_metadata());
  column.compared = true;
  co_return disk_.check_writable(column);
}

Task<Result<void>> Repairer::scrub_column(Column& column) {
  const Semaphore::Permit lock = co_await column.scrub_lock.acquire();
  // Obtains a manifest that this disk missed. The verification does not depend on it.
  co_await list_active_members(column, 1);
  std::vector<ManifestExtent> extents;
  if (column.manifest) {
    extents = column.manifest->extents;
  }
  co_return co_await repair_extents(column, std::move(extents), scrub_throttle_);
}

Result<void> Repairer::start_extent_repair(const std::shared_ptr<Column>& column,
                                           const ManifestExtent& extent) {
  const auto running = column->repairing_extents.find(extent.extent_id);
  if (running != column->repairing_extents.end()) {
    running->second = std::max(running->second, extent.block_count);
  } else if (extent_repair_count_ == kExtentRepairCountMax) {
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
  BlockSet stored_blocks = invalid_blocks;
  stored_blocks.intersect(extent->stored_blocks);
  const std::vector<BlockRange> ranges = stored_blocks.split_ranges(kVerificationChunkBlocks);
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
  BlockFetcher fetcher(disk_, column, peers_, repair_throttle_, SpaceUse::Reclamation);
  const Result<void> result = co_await fetch_from_all_members(column, fetcher, missing);
  disk_.get_counters().repaired_block_count += fetcher.get_fetched_block_count();
  FIRN_CO_RETURN_IF_ERROR(result);
  for (const MissingBlocks& lost : missing) {
    if (!column.is_extent_deleted(lost.identity.id)) {
      record_damage(disk_.get_id(), column, lost, kExtentBlocksMax);
    }
  }
  co_return result;
}

}  // namespace firn::storage
