#include "rpc/rpc_server.h"

#include <spdlog/spdlog.h>

#include <list>

#include "base/text.h"
#include "base/version.h"
#include "rpc/connection_limits.h"
#include "rpc/handshake.h"
#include "rpc/key_messages.h"
#include "rpc/server_connection.h"
#include "rpc/version_message.h"
#include "runtime/concurrency.h"

namespace firn {
namespace {

constexpr Duration kAcceptRetryInterval = 100ms;
constexpr Duration kWarningInterval = 10s;

struct PendingHandshake {
  TimePoint start_time;
  bool evicted = false;
  Condition ended;
};

Task<Result<GetVersionRequest::Reply>> report_version(GetVersionRequest /*request*/) {
  const GetVersionRequest::Reply reply{get_build_version()};
  co_return reply;
}

}  // namespace

struct RpcServer::State {
  Task<> accept_connections(std::unique_ptr<Listener> listener, std::string address) {
    while (true) {
      Result<std::unique_ptr<Stream>> stream = co_await listener->accept();
      if (!stream) {
        log_warning(stream.error().message);
        co_await runtime.sleep_for(kAcceptRetryInterval);
        continue;
      }
      co_await wait_for_handshake_capacity();
      connections.spawn(
          run_connection(std::make_unique<FrameStream>(runtime, std::move(*stream)), address));
    }
  }

  Task<> wait_for_handshake_capacity() {
    while (handshakes.size() >= kRpcHandshakeCountMax) {
      PendingHandshake& oldest = handshakes.front();
      const TimePoint eviction_time = oldest.start_time + kRpcHandshakeTimeMin;
      if (runtime.get_time() >= eviction_time) {
        oldest.evicted = true;
        oldest.ended.notify_all();
      }
      co_await runtime.wait_until(handshake_ended, eviction_time);
    }
  }

  Task<> run_connection(std::unique_ptr<FrameStream> stream, std::string address) {
    Result<RpcSession> authenticated = co_await run_handshake(*stream, address);
    if (authenticated && connection_count >= table.limits.connection_count_max) {
      log_warning(fmt::format("refused an RPC connection at {}: connection_count={}", address,
                              connection_count));
    } else if (authenticated) {
      ++connection_count;
      Task<> task = serve_connection(runtime, table, std::move(stream), std::move(*authenticated));
      co_await task;
      --connection_count;
    } else if (authenticated.error().code != ErrorCode::Closed) {
      log_warning("refused an RPC connection: " + quote_text(authenticated.error().message));
    }
  }

  Task<Result<RpcSession>> run_handshake(FrameStream& stream, const std::string& address) {
    const auto handshake = handshakes.emplace(handshakes.end());
    handshake->start_time = runtime.get_time();
    std::optional<Result<RpcSession>> result;
    TaskScope scope;
    scope.spawn(store_result(authenticate_client(runtime, stream, credentials, address), result,
                             handshake->ended));
    // Counts intervals, so that a pause of this process does not use up the client's time.
    for (Duration waited = 0ns; waited < kRpcHandshakeTimeout && !result && !handshake->evicted;
         waited += kRpcKeepaliveInterval) {
      co_await runtime.wait_for(handshake->ended, kRpcKeepaliveInterval);
    }
    scope.cancel();
    handshakes.erase(handshake);
    handshake_ended.notify_all();
    if (!result) {
      co_return make_error(ErrorCode::Timeout, "the client did not authenticate in time");
    }
    co_return *result;
  }

  Task<Result<ListKeysRequest::Reply>> list_keys() const {
    ListKeysRequest::Reply reply{compute_key_ids(credentials.keys.get_keys()),
                                 credentials.requires_tls};
    co_return reply;
  }

  // Unauthenticated peers must not be able to fill the log.
  void log_warning(const std::string& message) {
    if (const TimePoint now = runtime.get_time(); now >= next_warning_time) {
      next_warning_time = now + kWarningInterval;
      spdlog::warn("{}", message);
    }
  }

  Runtime& runtime;
  RpcCredentials credentials;
  HandlerTable table;
  size_t connection_count = 0;             // The authenticated ones.
  std::list<PendingHandshake> handshakes;  // Oldest first.
  Condition handshake_ended;
  TimePoint next_warning_time = TimePoint::min();
  TaskScope connections;
  TaskScope listeners;
};

RpcServer::RpcServer(Runtime& runtime, RpcCredentials credentials)
    : state_(new State{runtime, std::move(credentials)}) {
  add_handler<ListKeysRequest>([this](ListKeysRequest) { return state_->list_keys(); });
  add_handler<GetVersionRequest>(report_version);
}

RpcServer::~RpcServer() = default;

void RpcServer::add_encoded_handler(RpcMethod method, EncodedHandler handler) {
  FIRN_CHECK(state_->table.handlers.emplace(std::to_underlying(method), std::move(handler)).second);
}

void RpcServer::set_request_allocator(std::function<Buffer(size_t)> allocator) {
  state_->table.request_allocator = std::move(allocator);
}

void RpcServer::set_limits(const RpcServerLimits& limits) {
  state_->table.limits = limits;
}

Result<std::string> RpcServer::listen(const std::string& address, std::string advertised_address) {
  Result<std::unique_ptr<Listener>> listener = state_->runtime.listen(address);
  FIRN_RETURN_IF_ERROR(listener);
  if (advertised_address.empty()) {
    advertised_address = (*listener)->get_address();
  }
  state_->listeners.spawn(state_->accept_connections(std::move(*listener), advertised_address));
  return advertised_address;
}

}  // namespace firn
