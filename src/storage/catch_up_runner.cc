#include "storage/catch_up_runner.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/backoff.h"
#include "storage/copy_plan.h"
#include "storage/lost_blocks.h"

namespace firn::storage {
namespace {

constexpr Duration kCatchUpRetryIntervalMin = 10ms;
constexpr Duration kCatchUpRetryIntervalMax = 250ms;
// For a replica that already accepts requests.
constexpr Duration kCatchUpBackgroundRetryInterval = 1s;
// How long a catch-up runs before it consults the metadata store, and how stale its answer may be.
constexpr Duration kRecordedStateAgeMax = 2s;
// That answer takes a listing of all volumes. After a power loss of a large cluster, such listings
// from every server would keep etcd from registering the disks that the catch-ups wait for. The
// lower of these two delays applies: the first bounds the size of the listings, and the second
// their number, at 10 per second in the cluster.
constexpr Duration kRecordedStateDelayPerColumn = 200ms;
constexpr Duration kRecordedStateDelayPerDisk = 100ms;
constexpr int kJitterStepCount = 256;
constexpr Duration kCatchUpWarningDelay = 30s;

void record_missing_required_blocks(DiskId disk_id, Column& column) {
  std::vector<MissingBlocks> missing;
  add_required_blocks(column, missing, /*includes_damaged_blocks=*/false);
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

CatchUpRunner::CatchUpRunner(Runtime& runtime, Disk& disk, PeerClient& peers, MemberLister& members)
    : runtime_(runtime),
      disk_(disk),
      peers_(peers),
      members_(members),
      // Writers wait for a catch-up, so it is not limited.
      throttle_(runtime, 0, IoClass::Foreground),
      open_time_(runtime.get_time()) {}

void CatchUpRunner::restart_catch_up(const std::shared_ptr<Column>& column) {
  column->compared = column->is_proven = false;
  start_catch_up(column);
}

void CatchUpRunner::start_catch_up(const std::shared_ptr<Column>& column) {
  column->catch_up = std::make_shared<CatchUp>(CatchUp{column->state.membership});
  tasks_.spawn(run_catch_up(column, column->catch_up));
}

void CatchUpRunner::update_catch_up(const std::shared_ptr<Column>& column) {
  // The new membership may be outdated too, so an unfinished check of the record starts again.
  const bool needs_check = !column->compared && column->catch_up && !column->catch_up->is_recorded;
  if ((column->needs_comparison(disk_.get_id()) || needs_check) &&
      column->find_catch_up() == nullptr) {
    start_catch_up(column);
  }
}

Task<> CatchUpRunner::repeat_catch_up_if_incomplete(std::shared_ptr<Column> column,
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

Task<> CatchUpRunner::run_catch_up(std::shared_ptr<Column> column,
                                   std::shared_ptr<CatchUp> catch_up) {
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
    std::vector<DiskId> disk_ids = members_.get_other_members(*column, true);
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
        catch_up->compared_ids = members_.get_other_members(*column, true);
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

Task<Result<void>> CatchUpRunner::complete_catch_up(Column& column, const CatchUp& catch_up) {
  std::vector<DiskId> joining_ids;
  for (const ColumnMember& member : column.state.membership.members) {
    if (member.state == MemberState::Joining) {
      joining_ids.push_back(member.disk_id);
    }
  }
  if (!joining_ids.empty()) {
    const auto answers = co_await members_.list_members(column, joining_ids, joining_ids.size());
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

Duration CatchUpRunner::compute_recorded_state_delay() const {
  Duration delay = kRecordedStateDelayPerColumn * std::ssize(disk_.get_columns());
  if (const std::optional<int64_t> disk_count = peers_.count_registered_disks()) {
    delay = std::min(delay, kRecordedStateDelayPerDisk * *disk_count);
  }
  delay = std::max(delay, kRecordedStateAgeMax);
  // Disk ids are random, so the listings of servers that start together spread over as long again.
  const auto jitter_step = static_cast<int>(disk_.get_id() % kJitterStepCount);
  return delay + ((delay - kRecordedStateAgeMax) * jitter_step / kJitterStepCount);
}

Task<> CatchUpRunner::run_membership_check(Column& column, CatchUp& catch_up) {
  const TimePoint start_time = runtime_.get_time();
  Duration age_max = kRecordedStateAgeMax;
  // The delay changes when the disk records are loaded.
  while (column.find_catch_up() == &catch_up && runtime_.get_time() < start_time + age_max) {
    co_await runtime_.sleep_for(
        std::min(kRecordedStateAgeMax, start_time + age_max - runtime_.get_time()));
    age_max = compute_recorded_state_delay();
  }
  while (disk_.get_health() && column.find_catch_up() == &catch_up &&
         (!catch_up.is_recorded || column.rejects_requests(disk_.get_id()))) {
    co_await install_recorded_state(column, catch_up, age_max);
    co_await runtime_.sleep_for(kCatchUpRetryIntervalMax);
  }
}

Task<> CatchUpRunner::install_recorded_state(Column& column, CatchUp& catch_up, Duration age_max) {
  const TimePoint oldest_time = std::max(open_time_, runtime_.get_time() - age_max);
  const Result<ColumnState> recorded = co_await peers_.get_recorded_state(column.id, oldest_time);
  const bool is_valid = recorded && validate_state(*recorded);
  if (is_valid) {
    members_.install_state(column, *recorded);
  }
  catch_up.is_recorded |= is_valid || has_error_code(recorded, ErrorCode::NotFound);
  catch_up.is_current |= is_valid && recorded->membership == catch_up.membership;
  update_proof(column, catch_up);
}

Task<Result<void>> CatchUpRunner::compare_with_members(Column& column, CatchUp& catch_up,
                                                       std::vector<DiskId> disk_ids) {
  // A full disk must still accept the manifests that empty it. It cannot tell whether it has
  // acknowledged the blocks that it lacks, so it stays incomplete. The same holds for blocks that
  // the other members list but cannot read.
  const auto handle_error = [&](const Error& error) {
    if (error.code == ErrorCode::NoSpace || error.code == ErrorCode::Io) {
      catch_up.accepts_requests = catch_up.lacks_blocks = true;
    }
    return std::unexpected(error);
  };
  const Result<PeerListings> answers = co_await members_.list_members(column, disk_ids, 1);
  if (!answers) {
    co_return handle_error(answers.error());
  }
  std::vector<MissingBlocks> missing = plan_copy(column, answers->listings);
  // Once the replica accepts appends, a listing also has blocks that are in flight to it.
  catch_up.lacks_blocks |= !missing.empty() && !catch_up.accepts_requests;
  BlockFetcher fetcher(disk_, column, peers_, throttle_, SpaceUse::CatchUp);
  const Result<void> fetched = co_await fetcher.fetch_extents(missing);
  if (!fetched) {
    co_return handle_error(fetched.error());
  }
  std::vector<DiskId> listed_ids;
  std::ranges::transform(answers->listings, std::back_inserter(listed_ids), &PeerListing::disk_id);
  if (!missing.empty()) {
    // A source that has deleted an extent since its listing has a newer manifest and root. One that
    // has dropped the column fails. Only blocks that are damaged on their sources may remain.
    const auto repeated = co_await members_.list_members(column, listed_ids, listed_ids.size());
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
    const Result<void> added =
        co_await add_commonly_damaged_blocks(column, fetcher, std::move(missing));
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

Task<Result<void>> CatchUpRunner::add_commonly_damaged_blocks(Column& column, BlockFetcher& fetcher,
                                                              std::vector<MissingBlocks> missing) {
  // The comparison may have listed them, and read from them, one at a time.
  const std::vector<DiskId> disk_ids = members_.get_other_members(column, true);
  for (MissingBlocks& extent : missing) {
    extent.sources = disk_ids;
  }
  FIRN_CO_RETURN_IF_ERROR(co_await fetcher.fetch_extents(missing));
  const auto answers = co_await members_.list_members(column, disk_ids, disk_ids.size());
  FIRN_CO_RETURN_IF_ERROR(answers);
  // Damage on one source alone does not suggest that this member had the block.
  if (answers->listings.size() < kCopySourceCount) {
    co_return Result<void>();
  }
  FIRN_CO_RETURN_IF_ERROR(check_sources_answered(missing));
  remove_unused_blocks(column, missing);
  FIRN_CO_RETURN_IF_ERROR(
      check_read_errors(column, missing, answers->listings, [](DiskId) { return false; }));
  for (const MissingBlocks& lost : missing) {
    if (!column.is_extent_deleted(lost.identity.id)) {
      FIRN_CO_RETURN_IF_ERROR(
          add_corrupt_blocks(disk_, column, lost, answers->listings, SpaceUse::CatchUp));
    }
  }
  co_return Result<void>();
}

}  // namespace firn::storage
