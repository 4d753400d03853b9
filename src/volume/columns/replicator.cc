#include "volume/columns/replicator.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/backoff.h"
#include "format/block.h"

namespace firn {
namespace {

// A member that waits for another server answers after this fraction of the deadline, so that only
// a member that is itself slow has a request past the deadline.
constexpr int kRelayTimeoutsPerDeadline = 3;
// The interval doubles with each failed retry, so that one late payload has little effect.
constexpr Duration kLinkRetryIntervalMin = 50ms;
constexpr Duration kLinkRetryIntervalMax = 5s;
// A relay whose payload has not arrived after this time is avoided for kSlowRelayDuration.
constexpr Duration kSlowRelayDelay = 100ms;
constexpr Duration kSlowRelayDuration = 10s;

}  // namespace

Replicator::Replicator(VolumeEnvironment environment, ColumnSet& columns)
    : environment_(environment), columns_(columns), next_relay_indexes_(columns.size()) {}

Task<Result<void>> Replicator::append(uint32_t column_index, AppendRequest request,
                                      const BufferChain& payload) {
  const uint64_t record_bytes = get_total_size(payload);
  request.write_rate = request.kind == ExtentKind::Log ? write_rate_ : 0;
  outstanding_bytes_ += record_bytes;
  const absl::Cleanup subtract_bytes = [&] { outstanding_bytes_ -= record_bytes; };
  Transfer transfer{column_index,
                    columns_.get_membership(column_index).version,
                    request,
                    payload,
                    select_relay(column_index),
                    environment_.runtime.get_time()};
  // A plain append would overtake a predecessor whose payload is still at the relay.
  if (!transfer.relay_id && !has_unfinished_predecessor(request)) {
    co_return co_await columns_.call_write_set(column_index, request, payload);
  }

  const auto position = unfinished_positions_.emplace(request.extent_id, request.first_block).first;
  const absl::Cleanup erase_position = [&] { unfinished_positions_.erase(position); };
  const auto append_one = [&](DiskId disk_id) { return append_to_member(transfer, disk_id); };
  const Result<void> result = co_await columns_.run_on_write_set(column_index, append_one);
  if (result && transfer.relay_id) {
    relayed_bytes_ += uint64_t{get_record_block_count(record_bytes)} * kBlockBytes;
  }
  co_return result;
}

// Members take turns, except those that recently failed to reach another member, and if possible
// those that recently kept the others waiting for a payload.
std::optional<DiskId> Replicator::select_relay(uint32_t column_index) {
  const VolumeOptions& options = environment_.options;
  const uint64_t backlog_bytes_min = flush_mode_ == FlushMode::Durable
                                         ? options.durable_relay_backlog_bytes_min
                                         : options.relay_backlog_bytes_min;
  const std::vector<ColumnSet::Replica>& write_set = columns_.get_write_set(column_index);
  const auto is_local = [](const ColumnSet::Replica& member) { return member.health->is_local; };
  if (options.replication == ReplicationMode::FanOut ||
      (options.replication == ReplicationMode::Auto &&
       (outstanding_bytes_ < backlog_bytes_min || std::ranges::all_of(write_set, is_local)))) {
    return std::nullopt;
  }
  const TimePoint now = environment_.runtime.get_time();
  // If the agent's own link is the limit, every relay gets its payloads late.
  const auto is_only_slow_member = [&](DiskId relay_id) {
    return !slow_relay_end_times_.empty() &&
           std::ranges::all_of(write_set, [&](const ColumnSet::Replica& member) {
             const auto slow = slow_relay_end_times_.find(member.disk_id);
             const bool is_slow = slow != slow_relay_end_times_.end() && now < slow->second;
             return is_slow == (member.disk_id == relay_id);
           });
  };
  std::optional<DiskId> slow_relay_id;
  for (size_t count = 0; count < write_set.size(); ++count) {
    const DiskId relay_id =
        write_set[next_relay_indexes_[column_index]++ % write_set.size()].disk_id;
    const auto is_link_broken = [&](const ColumnSet::Replica& follower) {
      const auto link = failed_links_.find({relay_id, follower.disk_id});
      return link != failed_links_.end() && now < link->second.retry_time;
    };
    if (std::ranges::none_of(write_set, is_link_broken)) {
      if (!is_only_slow_member(relay_id)) {
        return relay_id;
      }
      slow_relay_id = relay_id;
    }
  }
  return slow_relay_id;
}

bool Replicator::has_unfinished_predecessor(const AppendRequest& request) const {
  const auto first = unfinished_positions_.lower_bound({request.extent_id, 0});
  return first != unfinished_positions_.end() && first->first == request.extent_id &&
         first->second < request.first_block;
}

// Repeats the request while the member waits for another server. That ends when the relay answers
// or its connection fails, because the first unfinished append of an extent has no predecessor.
Task<Result<void>> Replicator::append_to_member(Transfer& transfer, DiskId disk_id) {
  const bool is_relay = transfer.relay_id == disk_id;
  RelayAppendRequest request{transfer.request};
  request.relay.record_bytes = get_total_size(transfer.payload);
  request.relay.forwards_payload = is_relay;
  bool sends_payload = is_relay || !transfer.relay_id;
  bool got_payload_directly = false;
  while (true) {
    got_payload_directly |= sends_payload;
    const Duration timeout = columns_.get_deadline() / kRelayTimeoutsPerDeadline;
    request.relay.timeout_microseconds = std::min<int64_t>(timeout / 1us, UINT32_MAX);
    request.relay.waits_for_predecessor = has_unfinished_predecessor(request);
    auto call = columns_.call_member(transfer.column_index, disk_id, request,
                                     sends_payload ? transfer.payload : BufferChain());
    const Result<RelayAppendRequest::Reply> reply = co_await call;
    if (is_relay && !transfer.relay_reply_time) {
      transfer.relay_reply_time = environment_.runtime.get_time();
    }
    if (!reply && transfer.failure) {
      transfer.failure = forward_error(reply);
    }
    FIRN_CO_RETURN_IF_ERROR(transfer.failure);
    if (reply->progress == AppendProgress::Synced) {
      if (transfer.relay_id && !got_payload_directly) {
        failed_links_.erase({*transfer.relay_id, disk_id});
      }
      co_return Result<void>();
    }
    // A newer version may have a joining member that has already copied the extent.
    if (columns_.get_membership(transfer.column_index).version != transfer.membership_version) {
      co_return make_error(ErrorCode::Conflict, "column {} changed during a relayed append",
                           transfer.column_index);
    }
    if (const TimePoint now = environment_.runtime.get_time();
        reply->progress == AppendProgress::PayloadMissing && transfer.relay_id &&
        !transfer.relay_reply_time && now - transfer.start_time >= kSlowRelayDelay) {
      slow_relay_end_times_[*transfer.relay_id] = now + kSlowRelayDuration;
    }
    request.relay.forwards_payload = false;
    sends_payload =
        reply->progress == AppendProgress::PayloadMissing &&
        (is_relay || !transfer.relay_id || detect_lost_payload(transfer, disk_id, timeout));
  }
}

// Until the relay answers, the record cannot be stored and further copies would only add load.
bool Replicator::detect_lost_payload(const Transfer& transfer, DiskId follower_id,
                                     Duration timeout) {
  const TimePoint now = environment_.runtime.get_time();
  // Queues that raise the deadline most likely also hold the payload between the two servers.
  const Duration delay_max =
      (timeout / 2) + (2 * (columns_.get_deadline() - environment_.options.redirect_deadline_min));
  if (!transfer.relay_reply_time || now - *transfer.relay_reply_time < delay_max) {
    return false;
  }
  FailedLink& link = failed_links_[{*transfer.relay_id, follower_id}];
  if (now >= link.retry_time) {
    link.retry_interval =
        increase_backoff(link.retry_interval, kLinkRetryIntervalMin, kLinkRetryIntervalMax);
    link.retry_time = now + link.retry_interval;
    spdlog::debug("disk {} did not get a payload from disk {}",
                  environment_.disks.describe_disk(follower_id),
                  environment_.disks.describe_disk(*transfer.relay_id));
  }
  return true;
}

}  // namespace firn
