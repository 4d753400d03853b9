// Lists the other members of a disk's columns, and adopts their newer states, roots and manifests.
#pragma once

#include <functional>
#include <memory>

#include "storage/disk.h"
#include "storage/peer_client.h"

namespace firn::storage {

// The active members from which a copy needs a listing.
inline constexpr size_t kCopySourceCount = 2;

std::string join_messages(const std::vector<Error>& errors);

class MemberLister {
 public:
  using StateChangeHandler = std::function<void(const std::shared_ptr<Column>&)>;

  // `handle_state_change` runs after each install_state() of a column that is not dropped.
  MemberLister(Disk& disk, PeerClient& peers, StateChangeHandler handle_state_change)
      : disk_(disk), peers_(peers), handle_state_change_(std::move(handle_state_change)) {}

  std::vector<DiskId> get_other_members(const Column& column, bool active_only) const;
  void install_state(Column& column, const ColumnState& state);
  // Lists `disk_ids` under the column's state, and adopts the newest root and manifest. Waits for
  // `required_count` complete listings, but succeeds with any one. Fails with ErrorCode::Conflict
  // if the state changes, and with ErrorCode::NotFound if none of them has the column.
  Task<Result<PeerListings>> list_members(Column& column, std::vector<DiskId> disk_ids,
                                          size_t required_count, ExtentId first_extent_id = {});
  // Lists the other active members under the newest state that any of them has, which it installs.
  // Requires `required_count` complete listings, or one from every such member.
  Task<Result<std::vector<PeerListing>>> list_active_members(Column& column, size_t required_count);
  Task<Result<std::vector<PeerListing>>> list_survivor(Column& column, ProvenReplica survivor);

 private:
  Disk& disk_;
  PeerClient& peers_;
  StateChangeHandler handle_state_change_;
};

}  // namespace firn::storage
