#include "rpc/client_connection.h"

#include <algorithm>

#include "rpc/connection_limits.h"

namespace firn {
namespace {

// Lets a process that was itself paused receive what arrived meanwhile.
constexpr Duration kPendingInputDelay = 50ms;
// A burst of writes uses up its credit in less time than a relay needs for its handshakes. So such
// a connection stays open for this many idle timeouts, an hour (journal/thread-roles.md).
constexpr int kRelayIdleTimeoutCount = 120;

}  // namespace

ClientConnection::Call::~Call() {
  if (connection_ != nullptr) {
    connection_->calls_[id_].call = nullptr;
  }
}

ClientConnection::~ClientConnection() {
  const Error error = failure_.value_or(Error{ErrorCode::Unavailable, "the RPC client was closed"});
  for (const auto& [call_id, pending] : calls_) {
    if (Call* call = pending.call) {
      call->connection_failed = true;
      finish_call(*call, std::unexpected(error));
    }
  }
}

Result<void> ClientConnection::start_call(Call& call, RpcMethod method, Buffer body,
                                          BufferChain payload) {
  const size_t queued_bytes =
      authenticated_ ? stream_->get_stream().get_queued_bytes() : queued_request_bytes_;
  if (calls_.size() >= kRpcOutstandingCallCountMax || queued_bytes >= kRpcQueuedRequestBytesMax) {
    return make_error(ErrorCode::Busy, "too many requests to {}: call_count={} queued_bytes={}",
                      address_, calls_.size(), queued_bytes);
  }
  if (calls_.empty()) {
    first_call_time_ = runtime_.get_time();
  }
  has_relayed_ |= method == RpcMethod::ForwardPayload;
  if (std::exchange(idle_, false)) {
    state_changed_.notify_all();
  }
  if (session_) {
    session_->send_changed_proofs(*stream_);
  }
  call.connection_ = this;
  call.id_ = next_call_id_++;
  calls_.emplace_hint(calls_.end(), call.id_, PendingCall{&call});
  const FrameHeader header{
      .type = FrameType::Request, .call_id = call.id_, .method = std::to_underlying(method)};
  if (authenticated_) {
    stream_->send_frame(header, std::move(body), std::move(payload));
  } else {
    queued_request_bytes_ += body.size() + get_total_size(payload);
    queued_requests_.push_back({header, std::move(body), std::move(payload)});
  }
  return {};
}

bool ClientConnection::try_notify(RpcMethod method, Buffer body, const BufferChain& payload) {
  if (!authenticated_ || failure_ ||
      stream_->get_stream().get_queued_bytes() >= kRpcQueuedRequestBytesMax) {
    return false;
  }
  session_->send_changed_proofs(*stream_);
  const FrameHeader header{.type = FrameType::Request,
                           .call_id = kNotificationCallId,
                           .method = std::to_underlying(method)};
  stream_->send_frame(header, std::move(body), payload);
  return true;
}

Task<> ClientConnection::run() {
  TaskScope tasks;
  tasks.spawn(connect_and_receive());
  while (!failure_) {
    if (!calls_.empty()) {
      co_await wait_for_activity();
      continue;
    }
    if (!co_await wait_for_call()) {
      break;
    }
  }
}

// Pings keep the server from closing the connection. One without an answer ends it.
Task<bool> ClientConnection::wait_for_call() {
  idle_ = true;
  TimePoint ping_time = TimePoint::min();
  for (int count = 1;; ++count) {
    co_await runtime_.wait_for(state_changed_, kRpcClientIdleTimeout);
    if (!idle_ || failure_ || !has_relayed_ || !authenticated_ || count == kRelayIdleTimeoutCount ||
        stream_->get_last_receive_time() < ping_time) {
      co_return !idle_;
    }
    ping_time = runtime_.get_time();
    stream_->send_frame({.type = FrameType::Ping});
  }
}

// Pings a silent peer, and records a failure if it stays silent. Counts intervals instead of
// elapsed time, so that a pause of this process counts as at most one.
Task<> ClientConnection::wait_for_activity() {
  const TimePoint silence_start_time = get_silence_start_time();
  const auto is_silent = [&] {
    return !failure_ && !calls_.empty() && get_silence_start_time() == silence_start_time;
  };
  co_await runtime_.wait_until(state_changed_, silence_start_time + kRpcKeepaliveInterval);
  for (int count = 1; count < kRpcSilentIntervalCountMax && is_silent(); ++count) {
    if (authenticated_) {
      stream_->send_frame({.type = FrameType::Ping});
    }
    co_await runtime_.wait_for(state_changed_, kRpcKeepaliveInterval);
  }
  if (is_silent()) {
    co_await runtime_.yield();
    co_await runtime_.sleep_for(kPendingInputDelay);
  }
  if (is_silent()) {
    record_failure({ErrorCode::Unavailable,
                    fmt::format("no response for {:g} s",
                                to_seconds(kRpcSilentIntervalCountMax * kRpcKeepaliveInterval))});
  }
}

TimePoint ClientConnection::get_silence_start_time() const {
  return stream_ ? std::max(first_call_time_, stream_->get_last_receive_time()) : first_call_time_;
}

Task<> ClientConnection::connect_and_receive() {
  Result<void> result = co_await connect();
  if (result) {
    result = co_await receive_replies();
  }
  record_failure(result.error());
}

Task<Result<void>> ClientConnection::connect() {
  Result<std::unique_ptr<Stream>> stream = co_await runtime_.connect(address_);
  FIRN_CO_RETURN_IF_ERROR(stream);
  stream_.emplace(runtime_, std::move(*stream));
  Result<RpcSession> session =
      co_await authenticate_to_server(runtime_, *stream_, credentials_, address_);
  FIRN_CO_RETURN_IF_ERROR(session);
  session_ = std::move(*session);
  authenticated_ = true;
  for (QueuedRequest& request : std::exchange(queued_requests_, {})) {
    stream_->send_frame(request.header, std::move(request.body), std::move(request.payload));
  }
  co_return Result<void>{};
}

// Returns only errors.
Task<Result<void>> ClientConnection::receive_replies() {
  while (true) {
    Result<Frame> frame = co_await stream_->receive_frame();
    FIRN_CO_RETURN_IF_ERROR(frame);
    const FrameType type = frame->header.type;
    if (type == FrameType::Pong || frame->header.call_id == kNotificationCallId) {
      continue;
    }
    const auto entry = calls_.find(frame->header.call_id);
    if ((type != FrameType::Reply && type != FrameType::Error) || entry == calls_.end()) {
      co_return make_error(ErrorCode::Corrupt, "unexpected frame: type={} call_id={}",
                           std::to_underlying(type), frame->header.call_id);
    }
    Call* call = entry->second.call;
    calls_.erase(entry);
    if (call != nullptr && type == FrameType::Reply) {
      finish_call(*call, std::move(frame->message));
    } else if (call != nullptr) {
      finish_call(*call, std::unexpected(decode_error(frame->message.fields.get_span())));
    }
  }
}

void ClientConnection::record_failure(const Error& error) {
  if (failure_) {
    return;
  }
  const bool refused = !authenticated_ && (error.code == ErrorCode::Unauthenticated ||
                                           error.code == ErrorCode::UnsupportedVersion);
  failure_ = Error{refused ? error.code : ErrorCode::Unavailable,
                   error.message.contains(address_)
                       ? error.message
                       : fmt::format("connection to {}: {}", address_, error.message)};
  state_changed_.notify_all();
}

void ClientConnection::finish_call(Call& call, Result<Message<Buffer>> reply) {
  call.connection_ = nullptr;
  call.reply.emplace(std::move(reply));
  call.finished.notify_all();
}

}  // namespace firn
