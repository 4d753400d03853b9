#include "storage/repairer.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/str_join.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/backoff.h"
#include "base/threshold.h"
#include "storage/copy_plan.h"

namespace firn::storage {
namespace {

constexpr size_t kCopySourceCount = 2;
constexpr Duration kCatchUpRetryIntervalMin = 10ms;
constexpr Duration kCatchUpRetryIntervalMax = 250ms;
// For a replica that already accepts requests.
constexpr Duration kCatchUpBackgroundRetryInterval = 1s;
// How long a catch-up runs before it consults the metadata store, and how stale its answer may be.
constexpr Duration kRecordedStateAgeMax = 2s;
// That answer takes a listing of all volumes. After a power loss of a large cluster, such listings
// from every server would keep etcd from registering the disks that the catch-ups wait for.
constexpr Duration kRecordedStateDelayPerColumn = 200ms;
constexpr Duration kCatchUpWarningDelay = 30s;
constexpr int kListingAttemptCountMax = 8;
// After a partition, the controller may reach a disk before that reaches the other members.
constexpr int kRefreshAttemptCountMax = 4;
constexpr Duration kRefreshRetryInterval = 5s;
constexpr ExtentId kExtentIdMax{std::numeric_limits<Generation>::max(), UINT32_MAX};
constexpr Threshold kExtentRepairCountMax(256);
constexpr Threshold kVerificationChunkBlocks(256);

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

void record_missing_required_blocks(DiskId disk_id, Column& column) {
  std::vector<MissingBlocks> missing;
  add_required_blocks(column, missing);
  for (const MissingBlocks& lost : missing) {
    record_damage(disk_id, column, lost, kExtentBlocksMax);
  }
}

// Ignores the blocks of which no member has a copy.
bool lacks_required_blocks(const Column& column, ExtentId extent_id) {
  const ManifestExtent* required = column.find_manifest_extent(extent_id);
  if (required == nullptr || required->block_count == 0) {
    return false;
  }
  BlockSet blocks({0, required->block_count});
  if (const std::shared_ptr<Extent> extent = column.find_extent(extent_id)) {
    blocks.remove(extent->stored_blocks);
  }
  if (const auto entry = column.damaged_blocks.find(extent_id);
      entry != column.damaged_blocks.end()) {
    blocks.remove(entry->second);
  }
  return !blocks.empty();
}

void update_proof(Column& column, const CatchUp& catch_up) {
  column.is_proven |=
      column.find_catch_up() == &catch_up && catch_up.is_current && catch_up.has_complete_copy;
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

void Repairer::install_state(Column& column, const ColumnState& state) {
  disk_.install_state(column, state);
  if (!column.dropped) {
    update_catch_up(*disk_.find_column(column.id));
  }
}

Task<Result<PeerListings>> Repairer::list_members(Column& column, std::vector<DiskId> disk_ids,
                                                  size_t required_count, ExtentId first_extent_id) {
  FIRN_CO_RETURN_IF_ERROR(disk_.check_writable(column));
  const ListingQuery query{.column_id = column.id,
                           .state = column.state,
                           .known_manifest_stamp = column.get_manifest_stamp(),
                           .disk_ids = disk_ids,
                           .required_count = required_count,
                           .extent_blocks = disk_.get_superblock().extent_blocks,
                           .first_extent_id = first_extent_id};
  PeerListings answers = co_await peers_.list_replicas(query);
  if (answers.newer_state) {
    FIRN_CO_RETURN_IF_ERROR(validate_state(*answers.newer_state));
    install_state(column, *answers.newer_state);
  }
  if (is_newer_state(column.state, query.state)) {
    co_return make_error(ErrorCode::Conflict, "the state of column {} has changed",
                         format_column_id(column.id));
  }
  if (answers.listings.empty() && !disk_ids.empty()) {
    const bool all_unknown =
        std::cmp_equal(std::ranges::count(answers.errors, ErrorCode::UnknownColumn, &Error::code),
                       disk_ids.size());
    co_return make_error(all_unknown ? ErrorCode::NotFound : ErrorCode::Unavailable,
                         "column {} needs a listing from an active member: {}",
                         format_column_id(column.id), join_messages(answers.errors));
  }
  for (const PeerListing& listing : answers.listings) {
    if (listing.writer) {
      disk_.bind_writer(column, *listing.writer);
    }
    if (listing.root) {
      FIRN_CO_RETURN_IF_ERROR(disk_.put_root(column, *listing.root));
    }
  }
  for (PeerListing& listing : answers.listings) {
    if (listing.manifest) {
      FIRN_CO_RETURN_IF_ERROR(disk_.put_manifest(column, std::move(*listing.manifest)));
    }
  }
  if (column.get_manifest_stamp() != query.known_manifest_stamp) {
    // Frees the chunks of the extents that the manifest deletes, which a fetch may need.
    FIRN_CO_RETURN_IF_ERROR(co_await disk_.commit_metadata());
  }
  co_return std::move(answers);
}

Task<Result<std::vector<PeerListing>>> Repairer::list_active_members(Column& column,
                                                                     size_t required_count) {
  for (int attempt = 0; attempt < kListingAttemptCountMax; ++attempt) {
    const ColumnState state = column.state;
    const std::vector<DiskId> disk_ids = get_other_members(column, true);
    Result<PeerListings> answers = co_await list_members(column, disk_ids, required_count);
    if (is_newer_state(column.state, state)) {
      continue;
    }
    FIRN_CO_RETURN_IF_ERROR(answers);
    if (answers->count_complete_listings() < required_count &&
        answers->listings.size() < disk_ids.size()) {
      co_return make_error(ErrorCode::Unavailable,
                           "column {} needs complete listings from {} active members: {}",
                           format_column_id(column.id), std::min(required_count, disk_ids.size()),
                           join_messages(answers->errors));
    }
    co_return std::move(answers->listings);
  }
  co_return make_error(ErrorCode::Unavailable, "the state of column {} keeps changing",
                       format_column_id(column.id));
}

Task<Result<std::vector<PeerListing>>> Repairer::list_survivor(Column& column,
                                                               ProvenReplica survivor) {
  const std::vector<DiskId> disk_ids(1, survivor.disk_id);
  Result<PeerListings> answers = co_await list_members(column, disk_ids, 1);
  FIRN_CO_RETURN_IF_ERROR(answers);
  if (const PeerListing& listing = answers->listings.front();
      listing.incarnation != survivor.incarnation || listing.is_incomplete) {
    co_return make_error(
        ErrorCode::Conflict,
        "disk {} has restarted or lacks blocks, and is no proven copy of column {}",
        format_id(survivor.disk_id), format_column_id(column.id));
  }
  co_return std::move(answers->listings);
}

void Repairer::restart_catch_up(const std::shared_ptr<Column>& column) {
  column->compared = column->is_proven = false;
  start_catch_up(column);
}

void Repairer::start_catch_up(const std::shared_ptr<Column>& column) {
  column->catch_up = std::make_shared<CatchUp>(CatchUp{column->state.membership});
  tasks_.spawn(run_catch_up(column, column->catch_up));
}

void Repairer::update_catch_up(const std::shared_ptr<Column>& column) {
  // The new membership may be outdated too, so an unfinished check of the record starts again.
  const bool needs_check = !column->compared && column->catch_up && !column->catch_up->is_recorded;
  if ((column->needs_comparison(disk_.get_id()) || needs_check) &&
      column->find_catch_up() == nullptr) {
    start_catch_up(column);
  }
}

Task<> Repairer::repeat_catch_up_if_incomplete(std::shared_ptr<Column> column,
                                               std::vector<ManifestExtent> extents) {
  const auto is_incomplete = [&] {
    return column->compared && !column->dropped && column->is_active_member(disk_.get_id()) &&
           std::ranges::any_of(extents, [&](const ManifestExtent& extent) {
             return lacks_required_blocks(*column, extent.extent_id);
           });
  };
  if (!is_incomplete()) {
    co_return;
  }
  co_await column->drain_appends();
  if (is_incomplete()) {
    spdlog::warn("disk {} lacks required blocks of column {}; comparing it with the other members",
                 format_id(disk_.get_id()), format_column_id(column->id));
    restart_catch_up(column);
  }
}

Task<> Repairer::run_catch_up(std::shared_ptr<Column> column, std::shared_ptr<CatchUp> catch_up) {
  if (!column->needs_comparison(disk_.get_id())) {
    co_await run_membership_check(*column, *catch_up);
    co_return;
  }
  TaskScope membership_check;
  membership_check.spawn(run_membership_check(*column, *catch_up));
  const auto is_current = [&] {
    return disk_.get_health() && column->find_catch_up() == catch_up.get();
  };
  const TimePoint warning_time = runtime_.get_time() + kCatchUpWarningDelay;
  Duration retry_interval = kCatchUpRetryIntervalMin;
  bool warned = false;
  while (is_current()) {
    std::vector<DiskId> disk_ids = get_other_members(*column, true);
    std::erase_if(disk_ids, [&](DiskId disk_id) {
      return std::ranges::count(catch_up->compared_ids, disk_id) != 0;
    });
    Task<Result<void>> step = disk_ids.empty() ? complete_catch_up(*column, *catch_up)
                                               : compare_with_members(*column, *catch_up, disk_ids);
    const Result<void> result = co_await std::move(step);
    if (result) {
      continue;
    }
    if (has_error_code(result, ErrorCode::NotFound)) {
      co_await install_recorded_state(*column, *catch_up, kRecordedStateAgeMax);
      if (catch_up->is_recorded) {
        // These members have lost the column, or an old image holds a deleted volume. The column
        // is not `compared`, because the store may have lost a newer membership.
        catch_up->compared_ids = get_other_members(*column, true);
        catch_up->accepts_requests = true;
        catch_up->lacks_blocks = false;
        break;
      }
    }
    if (is_current() && column->is_catching_up(disk_.get_id()) &&
        runtime_.get_time() >= warning_time && !std::exchange(warned, true)) {
      spdlog::warn("disk {} is still catching up: {}", format_id(disk_.get_id()),
                   result.error().message);
    }
    co_await runtime_.sleep_for(retry_interval);
    retry_interval = increase_backoff(
        retry_interval, 0ns,
        catch_up->accepts_requests ? kCatchUpBackgroundRetryInterval : kCatchUpRetryIntervalMax);
  }
}

Task<Result<void>> Repairer::complete_catch_up(Column& column, const CatchUp& catch_up) {
  std::vector<DiskId> joining_ids;
  for (const ColumnMember& member : column.state.membership.members) {
    if (member.state == MemberState::Joining) {
      joining_ids.push_back(member.disk_id);
    }
  }
  if (!joining_ids.empty()) {
    const auto answers = co_await list_members(column, joining_ids, joining_ids.size());
    FIRN_CO_RETURN_IF_ERROR(answers);
    if (answers->listings.size() < joining_ids.size() || column.find_catch_up() != &catch_up) {
      co_return make_error(ErrorCode::Unavailable,
                           "column {} needs a listing from every joining member: {}",
                           format_column_id(column.id), join_messages(answers->errors));
    }
  }
  column.compared = true;
  record_missing_required_blocks(disk_.get_id(), column);
  co_return Result<void>();
}

Task<> Repairer::run_membership_check(Column& column, CatchUp& catch_up) {
  const Duration age_max = std::max(kRecordedStateAgeMax,
                                    kRecordedStateDelayPerColumn * std::ssize(disk_.get_columns()));
  co_await runtime_.sleep_for(age_max);
  while (disk_.get_health() && column.find_catch_up() == &catch_up &&
         (!catch_up.is_recorded || column.rejects_requests(disk_.get_id()))) {
    co_await install_recorded_state(column, catch_up, age_max);
    co_await runtime_.sleep_for(kCatchUpRetryIntervalMax);
  }
}

Task<> Repairer::install_recorded_state(Column& column, CatchUp& catch_up, Duration age_max) {
  const TimePoint oldest_time = std::max(open_time_, runtime_.get_time() - age_max);
  const Result<ColumnState> recorded = co_await peers_.get_recorded_state(column.id, oldest_time);
  const bool is_valid = recorded && validate_state(*recorded);
  if (is_valid) {
    install_state(column, *recorded);
  }
  catch_up.is_recorded |= is_valid || has_error_code(recorded, ErrorCode::NotFound);
  catch_up.is_current |= is_valid && recorded->membership == catch_up.membership;
  update_proof(column, catch_up);
}

Task<Result<void>> Repairer::compare_with_members(Column& column, CatchUp& catch_up,
                                                  std::vector<DiskId> disk_ids) {
  // A full disk must still accept the manifests that empty it. It cannot tell whether it has
  // acknowledged the blocks that it lacks, so it stays incomplete.
  const auto handle_error = [&](const Error& error) {
    if (error.code == ErrorCode::NoSpace) {
      catch_up.accepts_requests = catch_up.lacks_blocks = true;
    }
    return std::unexpected(error);
  };
  const Result<PeerListings> answers = co_await list_members(column, disk_ids, 1);
  if (!answers) {
    co_return handle_error(answers.error());
  }
  std::vector<MissingBlocks> missing = plan_copy(column, answers->listings);
  // Once the replica accepts appends, a listing also has blocks that are in flight to it.
  catch_up.lacks_blocks |= !missing.empty() && !catch_up.accepts_requests;
  BlockFetcher fetcher(disk_, column, peers_, catch_up_throttle_, SpaceUse::CatchUp);
  const Result<void> fetched = co_await fetcher.fetch_extents(missing);
  if (!fetched) {
    co_return handle_error(fetched.error());
  }
  std::vector<DiskId> listed_ids;
  std::ranges::transform(answers->listings, std::back_inserter(listed_ids), &PeerListing::disk_id);
  if (!missing.empty()) {
    // A source that has deleted an extent since its listing has a newer manifest and root. One that
    // has dropped the column fails. Only blocks that are damaged on their sources may remain.
    const auto repeated = co_await list_members(column, listed_ids, listed_ids.size());
    std::erase_if(missing, [&](const MissingBlocks& extent) {
      return column.is_extent_deleted(extent.identity.id);
    });
    FIRN_CO_RETURN_IF_ERROR(check_sources_answered(missing));
    if (!repeated || repeated->listings.size() < listed_ids.size()) {
      co_return make_error(ErrorCode::Unavailable, "a source of column {} failed during the fetch",
                           format_column_id(column.id));
    }
  }
  catch_up.has_complete_copy |= missing.empty() && answers->count_complete_listings() > 0;
  update_proof(column, catch_up);
  const bool has_listed_all = listed_ids.size() == disk_ids.size();
  if (has_listed_all && !missing.empty()) {
    const Result<void> added = co_await add_commonly_damaged_blocks(column, std::move(missing));
    if (!added) {
      co_return handle_error(added.error());
    }
  }
  // The blocks for which an earlier attempt had no space may be only on a member that is silent
  // now.
  catch_up.lacks_blocks &= catch_up.accepts_requests && !has_listed_all;
  catch_up.accepts_requests = true;
  if (!has_listed_all && (catch_up.lacks_blocks || answers->count_complete_listings() == 0)) {
    co_return make_error(ErrorCode::Unavailable,
                         "column {} needs a listing from every active member: {}",
                         format_column_id(column.id), join_messages(answers->errors));
  }
  std::ranges::copy(listed_ids, std::back_inserter(catch_up.compared_ids));
  co_return Result<void>();
}

Result<void> Repairer::add_corrupt_blocks(Column& column, MissingBlocks lost,
                                          std::span<const PeerListing> listings, SpaceUse use) {
  const ManifestExtent* required = column.find_manifest_extent(lost.identity.id);
  record_damage(disk_.get_id(), column, lost, required == nullptr ? 0 : required->block_count);
  lost.blocks.intersect(find_blocks_in_all_listings(listings, lost.identity.id));
  if (!lost.blocks.empty()) {
    const auto extent = disk_.allocate_extent_space(column, lost.identity, lost.blocks, use);
    FIRN_RETURN_IF_ERROR(extent);
    disk_.add_stored_blocks(**extent, lost.blocks);
  }
  return {};
}

Task<Result<void>> Repairer::add_commonly_damaged_blocks(Column& column,
                                                         std::vector<MissingBlocks> missing) {
  // The comparison may have listed them one at a time.
  const std::vector<DiskId> disk_ids = get_other_members(column, true);
  const auto answers = co_await list_members(column, disk_ids, disk_ids.size());
  FIRN_CO_RETURN_IF_ERROR(answers);
  // Damage on one source alone does not suggest that this member had the block.
  if (answers->listings.size() < kCopySourceCount) {
    co_return Result<void>();
  }
  for (const MissingBlocks& lost : missing) {
    if (!column.is_extent_deleted(lost.identity.id)) {
      FIRN_CO_RETURN_IF_ERROR(
          add_corrupt_blocks(column, lost, answers->listings, SpaceUse::CatchUp));
    }
  }
  co_return Result<void>();
}

void Repairer::add_member_sources(const Column& column, std::vector<MissingBlocks>& missing) const {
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
}

Task<Result<void>> Repairer::fetch_from_all_members(Column& column, BlockFetcher& fetcher,
                                                    std::vector<MissingBlocks>& missing) {
  add_member_sources(column, missing);
  FIRN_CO_RETURN_IF_ERROR(co_await fetcher.fetch_extents(missing));
  if (missing.empty()) {
    co_return Result<void>();
  }
  // The sources may have deleted the extents, and the membership may have changed.
  FIRN_CO_RETURN_IF_ERROR(co_await list_active_members(column, kCopySourceCount));
  add_member_sources(column, missing);
  FIRN_CO_RETURN_IF_ERROR(co_await fetcher.fetch_extents(missing));
  co_return check_sources_answered(missing);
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
  auto listing_task =
      survivor ? list_survivor(column, *survivor) : list_active_members(column, kCopySourceCount);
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
  add_required_blocks(column, missing);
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
  }
  for (MissingBlocks& lost : missing) {
    if (column.is_extent_deleted(lost.identity.id)) {
      continue;
    }
    FIRN_CO_RETURN_IF_ERROR(add_corrupt_blocks(column, lost, *listings, SpaceUse::Repair));
  }
  co_await disk_.store_damaged_ranges();
  FIRN_CO_RETURN_IF_ERROR(co_await disk_.commit_metadata());
  column.compared |= has_listed_all && column.state.membership.version == version;
  co_return disk_.check_writable(column);
}

Task<Result<void>> Repairer::scrub_column(Column& column) {
  const Semaphore::Permit lock = co_await column.scrub_lock.acquire();
  // Obtains a manifest that this disk missed. The verification does not depend on it.
  co_await list_active_members(column, 1);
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
      const std::vector<DiskId> disk_ids = get_other_members(**column, true);
      const auto answers = co_await list_members(**column, disk_ids, disk_ids.size(), kExtentIdMax);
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
  for (const MissingBlocks& lost : missing) {
    if (!column.is_extent_deleted(lost.identity.id)) {
      record_damage(disk_.get_id(), column, lost, kExtentBlocksMax);
    }
  }
  co_await disk_.store_damaged_ranges();
  co_return result;
}

}  // namespace firn::storage
