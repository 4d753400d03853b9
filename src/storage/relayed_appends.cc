#include "storage/relayed_appends.h"

#include <algorithm>

namespace firn::storage {
namespace {

constexpr Duration kEntryLifetime = 5s;
constexpr Duration kRelayTimeoutMax = 1s;

bool is_same_append(const AppendRequest& first, const AppendRequest& second) {
  return std::ranges::equal(encode_value(first).get_span(), encode_value(second).get_span());
}

}  // namespace

RelayedAppends::RelayedAppends(Clock& clock, DiskService& service, const StorageQueueLimits& limits)
    : clock_(clock), service_(service), limits_(limits) {}

Task<Result<Message<RelayAppendRequest::Reply>>> RelayedAppends::append(RelayAppendRequest request,
                                                                        Buffer payload) {
  const Position position{request.nonce, request.first_block};
  const std::shared_ptr<Entry> entry = find_or_create_entry(position, std::move(payload));
  if (entry->request && !is_same_append(*entry->request, request)) {
    co_return make_error(ErrorCode::Conflict, "another append to extent {} has first_block={}",
                         format_extent_id(request.extent_id), request.first_block);
  }
  entry->request = request;
  start_ready_appends(position);

  if (!entry->has_started) {
    const Duration timeout = request.relay.timeout_microseconds * 1us;
    co_await clock_.wait_for(entry->finished, std::min(timeout, kRelayTimeoutMax));
  }
  Message<RelayAppendRequest::Reply> reply;
  if (!entry->has_started) {
    reply.fields.progress = entry->payload.empty() ? AppendProgress::PayloadMissing
                                                   : AppendProgress::PredecessorMissing;
    const HeartbeatRequest heartbeat{request.target};
    Result<ReplicaReply> checked = co_await service_.handle_request(heartbeat);
    FIRN_CO_RETURN_IF_ERROR(checked);
    reply.fields.status = std::move(checked->status);
    reply.fields.send_time_us = clock_.get_time().time_since_epoch() / 1us;
    co_return reply;
  }
  while (!entry->result) {
    co_await entry->finished.wait();
  }
  drop_entry(*entry);
  FIRN_CO_RETURN_IF_ERROR(*entry->result);
  reply.fields = {(*entry->result)->fields.status, AppendProgress::Synced};
  // The result may be older than other replies.
  service_.describe_space(request.target.column_id, reply.fields.status);
  reply.fields.send_time_us = clock_.get_time().time_since_epoch() / 1us;
  co_return reply;
}

void RelayedAppends::add_payload(const ForwardPayloadRequest& request, Buffer payload) {
  const Position position{request.nonce, request.first_block};
  find_or_create_entry(position, std::move(payload));
  start_ready_appends(position);
}

std::shared_ptr<RelayedAppends::Entry> RelayedAppends::find_or_create_entry(Position position,
                                                                            Buffer payload) {
  while (!entries_.empty() &&
         (entries_.size() + (entries_.contains(position) ? 0 : 1) > limits_.append_count_max ||
          (payload_bytes_ != 0 && payload_bytes_ + payload.size() > limits_.append_bytes_max))) {
    drop_entry(entries_by_age_.front());
  }
  std::shared_ptr<Entry>& entry = entries_[position];
  if (!entry) {
    entry = std::make_shared<Entry>();
    entry->position = position;
    entry->expiry_time = clock_.get_time() + kEntryLifetime;
    entries_by_age_.push_back(*entry);
  }
  if (!entry->has_started && entry->payload.empty()) {
    payload_bytes_ += payload.size();
    entry->payload = std::move(payload);
  }
  if (expiry_task_.empty()) {
    expiry_task_.spawn(drop_expired_entries());
  }
  return entry;
}

void RelayedAppends::drop_entry(Entry& entry) {
  if (entry.is_linked()) {
    entry.unlink();
    payload_bytes_ -= std::exchange(entry.payload, {}).size();
    entries_.erase(Position(entry.position));
  }
}

// The writer's requests arrive in block order, so a missing predecessor has the preceding entry.
void RelayedAppends::start_ready_appends(Position position) {
  auto current = entries_.find(position);
  if (current == entries_.end() || !current->second->is_waiting()) {
    return;
  }
  if (current->second->request->relay.waits_for_predecessor && current != entries_.begin()) {
    const Entry& previous = *std::prev(current)->second;
    if (previous.position.first == position.first && previous.is_waiting()) {
      return;
    }
  }
  for (; current != entries_.end() && current->first.first == position.first &&
         current->second->is_waiting() && !current->second->payload.empty();
       ++current) {
    appends_.spawn(run_append(current->second));
  }
}

Task<> RelayedAppends::run_append(std::shared_ptr<Entry> entry) {
  entry->has_started = true;
  payload_bytes_ -= entry->payload.size();
  auto task = service_.append(*entry->request, std::move(entry->payload));
  Result<Message<ReplicaReply>> result = co_await task;
  entry->result.emplace(std::move(result));
  entry->finished.notify_all();
}

Task<> RelayedAppends::drop_expired_entries() {
  while (!entries_.empty()) {
    Entry& oldest = entries_by_age_.front();
    if (oldest.expiry_time <= clock_.get_time()) {
      drop_entry(oldest);
    } else {
      co_await clock_.sleep_until(oldest.expiry_time);
    }
  }
}

}  // namespace firn::storage
