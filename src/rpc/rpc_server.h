// The serving side of RPC.
#pragma once

#include <functional>
#include <memory>
#include <string>

#include "rpc/message.h"
#include "runtime/runtime.h"

namespace firn {

struct RpcServerLimits;

// Handlers of one connection start in arrival order and run concurrently. A handler runs to
// completion even if its connection closes; only destroying the server cancels it.
class RpcServer {
 public:
  using EncodedHandler = std::function<Task<Result<Message<Buffer>>>(Message<Buffer>)>;

  RpcServer(Runtime& runtime, RpcCredentials credentials);
  ~RpcServer();

  // `handler` has the signature Task<Result<Message<Request::Reply>>>(Request, Buffer payload).
  template <typename Request, typename Handler>
  void add_payload_handler(Handler handler) {
    add_encoded_handler(Request::kMethod, [handler](Message<Buffer> message) {
      return run_payload_handler<Request>(handler, std::move(message));
    });
  }

  // `handler` has the signature Task<Result<Request::Reply>>(Request).
  template <typename Request, typename Handler>
  void add_handler(Handler handler) {
    add_payload_handler<Request>([handler](Request request, const Buffer& /*payload*/) {
      return add_empty_payload(handler(std::move(request)));
    });
  }

  void add_encoded_handler(RpcMethod method, EncodedHandler handler);
  // Later connections receive each large request into a buffer from `allocator`, which is passed
  // the size. The payload that the handler gets is then the only reference to that buffer.
  void set_request_allocator(std::function<Buffer(size_t)> allocator);
  void set_limits(const RpcServerLimits& limits);

  // Starts accepting connections and returns the advertised address, which defaults to the bound
  // one. Serves only clients that have called exactly that address.
  Result<std::string> listen(const std::string& address, std::string advertised_address = "");

 private:
  template <typename Reply>
  static Task<Result<Message<Reply>>> add_empty_payload(Task<Result<Reply>> task) {
    Result<Reply> reply = co_await task;
    FIRN_CO_RETURN_IF_ERROR(reply);
    Message<Reply> message{std::move(*reply), {}};
    co_return message;
  }

  template <typename Request, typename Handler>
  static Task<Result<Message<Buffer>>> run_payload_handler(const Handler& handler,
                                                           Message<Buffer> message) {
    Result<Request> request = decode_value<Request>(message.fields.get_span());
    FIRN_CO_RETURN_IF_ERROR(request);
    message.fields = {};
    auto task = handler(std::move(*request), std::move(message.payload));
    auto reply = co_await task;
    FIRN_CO_RETURN_IF_ERROR(reply);
    Message<Buffer> encoded{encode_value(reply->fields), std::move(reply->payload)};
    co_return encoded;
  }

  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace firn
