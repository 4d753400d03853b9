#include "volume/recovery/replicated_root.h"

#include <algorithm>
#include <map>

#include "runtime/concurrency.h"

namespace firn {
namespace {

constexpr Duration kPollInterval = 100ms;
// A recovery reads two active members of each column, and one of them may have an old image.
constexpr size_t kQuorumMemberCount = 2;

using MemberReplies = std::map<DiskId, FenceRequest::Reply>;

enum class RootState : uint8_t { Replicated, Uncommitted, Unknown };

Task<> poll_member(VolumeStore& store, uint32_t column_index, DiskId disk_id,
                   MemberReplies& replies, Condition& replied) {
  while (true) {
    Result<FenceRequest::Reply> reply = co_await store.columns.fence_member(column_index, disk_id);
    if (reply) {
      replies.insert_or_assign(disk_id, std::move(*reply));
      replied.notify_all();
    }
    co_await store.environment.runtime.sleep_for(kPollInterval);
  }
}

RootState get_root_state(const ColumnSet& columns, const std::vector<MemberReplies>& replies,
                         GenerationStamp stamp) {
  bool may_be_committed = false;
  for (uint32_t index = 0; index < replies.size(); ++index) {
    const ColumnMembership& membership = columns.get_membership(index);
    size_t current_count = 0;
    size_t outdated_count = 0;
    for (const auto& [disk_id, reply] : replies[index]) {
      const ColumnMember* member = membership.find_member(disk_id);
      if (member == nullptr || member->state != MemberState::Active) {
        continue;
      }
      if (reply.root && reply.root->stamp >= stamp) {
        ++current_count;
      } else if (!reply.status.is_incomplete) {
        ++outdated_count;
      }
    }
    const size_t active_count = membership.count_members(MemberState::Active);
    // With at most two active members, a recovery reads all of them.
    if (current_count >= (active_count > kQuorumMemberCount ? kQuorumMemberCount : 1)) {
      return RootState::Replicated;
    }
    may_be_committed |= outdated_count < std::min(active_count, kQuorumMemberCount);
  }
  return may_be_committed ? RootState::Unknown : RootState::Uncommitted;
}

Result<Root> decode_previous_root(const VolumeStore& store,
                                  const std::vector<MemberReplies>& replies,
                                  GenerationStamp stamp) {
  const StampedRoot* previous = nullptr;
  for (const MemberReplies& column : replies) {
    for (const auto& [disk_id, reply] : column) {
      if (reply.root && reply.root->stamp < stamp &&
          (previous == nullptr || reply.root->stamp > previous->stamp)) {
        previous = &*reply.root;
      }
    }
  }
  Result<Root> root =
      previous != nullptr ? decode_envelope<Root>(previous->bytes.get_span()) : Root();
  if (root && root->volume_id != store.id) {
    return make_error(ErrorCode::Unavailable, "only one disk has a checkpoint root of volume {}",
                      store.name);
  }
  return root;
}

}  // namespace

Task<Result<Root>> find_replicated_root(VolumeStore& store, Root highest) {
  std::vector<MemberReplies> replies(store.columns.size());
  Condition replied;
  TaskScope polls;
  for (uint32_t index = 0; index < replies.size(); ++index) {
    for (const ColumnMember& member : store.columns.get_membership(index).members) {
      if (member.is_in_write_set()) {
        polls.spawn(poll_member(store, index, member.disk_id, replies[index], replied));
      }
    }
  }
  Result<Root> root = std::move(highest);
  while (root) {
    const RootState state = get_root_state(store.columns, replies, root->stamp);
    if (state == RootState::Replicated) {
      break;
    }
    if (state == RootState::Uncommitted) {
      root = decode_previous_root(store, replies, root->stamp);
    } else {
      co_await replied.wait();
    }
  }
  co_return root;
}

}  // namespace firn
