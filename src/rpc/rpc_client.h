// The calling side of RPC: one authenticated connection per address and lane, opened on demand.
#pragma once

#include <memory>
#include <string>

#include "rpc/message.h"
#include "runtime/runtime.h"

namespace firn {

// Requests in different lanes do not queue behind each other, and are not ordered.
enum class RpcLane : uint8_t { Normal, Bulk };

class RpcClient {
 public:
  RpcClient(Runtime& runtime, RpcCredentials credentials);
  ~RpcClient();

  Runtime& get_runtime() const;

  // Requests to one address are sent in the order in which their tasks start, and replies may
  // arrive in any order. A call has no timeout of its own and is never resent. It fails with
  // ErrorCode::Unavailable if the connection fails or the peer stops answering keepalives, with
  // ErrorCode::Unauthenticated or ErrorCode::UnsupportedVersion if the handshake is refused, and
  // with ErrorCode::Busy at a limit of rpc/connection_limits.h. A cancelled call may still be sent.
  template <typename Request>
  Task<Result<Message<typename Request::Reply>>> call_with_payload(std::string address,
                                                                   Request request,
                                                                   BufferChain payload) {
    Result<Message<Buffer>> reply = co_await call_encoded(
        std::move(address), Request::kMethod, encode_value(request), std::move(payload));
    FIRN_CO_RETURN_IF_ERROR(reply);
    auto fields = decode_value<typename Request::Reply>(reply->fields.get_span());
    FIRN_CO_RETURN_IF_ERROR(fields);
    Message<typename Request::Reply> message{std::move(*fields), std::move(reply->payload)};
    co_return message;
  }

  template <typename Request>
  Task<Result<typename Request::Reply>> call(std::string address, Request request) {
    BufferChain payload;
    auto reply = co_await call_with_payload(std::move(address), std::move(request), payload);
    FIRN_CO_RETURN_IF_ERROR(reply);
    co_return std::move(reply->fields);
  }

  // Sets `*connection_failed` if the error is the connection's and not a reply.
  Task<Result<Message<Buffer>>> call_encoded(std::string address, RpcMethod method, Buffer body,
                                             BufferChain payload, bool* connection_failed = nullptr,
                                             RpcLane lane = RpcLane::Normal);

  // Sends a request that gets no reply, in order with the calls of the normal lane. Returns false
  // and sends nothing unless that connection is established and within its limits. Only calls keep
  // a connection open and detect its failure, which loses notifications silently.
  bool try_notify(const std::string& address, RpcMethod method, Buffer body,
                  const BufferChain& payload);

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace firn
