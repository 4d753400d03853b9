#include "storage/member_lister.h"

#include <absl/strings/str_join.h>

#include <algorithm>

namespace firn::storage {
namespace {

constexpr int kListingAttemptCountMax = 8;

}  // namespace

std::string join_messages(const std::vector<Error>& errors) {
  return absl::StrJoin(errors, "; ",
                       [](std::string* text, const Error& error) { text->append(error.message); });
}

std::vector<DiskId> MemberLister::get_other_members(const Column& column, bool active_only) const {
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

void MemberLister::install_state(Column& column, const ColumnState& state) {
  disk_.install_state(column, state);
  if (!column.dropped) {
    handle_state_change_(*disk_.find_column(column.id));
  }
}

Task<Result<PeerListings>> MemberLister::list_members(Column& column, std::vector<DiskId> disk_ids,
                                                      size_t required_count,
                                                      ExtentId first_extent_id) {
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

Task<Result<std::vector<PeerListing>>> MemberLister::list_active_members(Column& column,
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

Task<Result<std::vector<PeerListing>>> MemberLister::list_survivor(Column& column,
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

}  // namespace firn::storage
