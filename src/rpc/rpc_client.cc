#include "rpc/rpc_client.h"

#include <absl/container/flat_hash_map.h>

#include <array>

#include "rpc/client_connection.h"

namespace firn {

struct RpcClient::State {
  using Connections = absl::flat_hash_map<std::string, ClientConnection*>;

  Connections& get_connections(RpcLane lane) {
    return connections_by_lane[std::to_underlying(lane)];
  }

  // Owns the connection, which is in `connections_by_lane` while this task runs.
  Task<> run_connection(std::string address, RpcLane lane,
                        std::unique_ptr<ClientConnection> connection) {
    co_await connection->run();
    get_connections(lane).erase(address);
  }

  Result<void> start_call(const std::string& address, RpcLane lane, ClientConnection::Call& call,
                          RpcMethod method, Buffer body, BufferChain payload) {
    FIRN_RETURN_IF_ERROR(validate_frame_sizes(body.size(), get_total_size(payload)));
    Connections& connections = get_connections(lane);
    if (const auto entry = connections.find(address); entry != connections.end()) {
      return entry->second->start_call(call, method, std::move(body), std::move(payload));
    }
    auto connection = std::make_unique<ClientConnection>(runtime, credentials, address);
    FIRN_RETURN_IF_ERROR(connection->start_call(call, method, std::move(body), std::move(payload)));
    connections.emplace(address, connection.get());
    tasks.spawn(run_connection(address, lane, std::move(connection)));
    return {};
  }

  Runtime& runtime;
  RpcCredentials credentials;
  std::array<Connections, 2> connections_by_lane;
  TaskScope tasks;
};

RpcClient::RpcClient(Runtime& runtime, RpcCredentials credentials)
    : state_(new State{runtime, std::move(credentials)}) {}

RpcClient::~RpcClient() = default;

Runtime& RpcClient::get_runtime() const {
  return state_->runtime;
}

Task<Result<Message<Buffer>>> RpcClient::call_encoded(std::string address, RpcMethod method,
                                                      Buffer body, BufferChain payload,
                                                      bool* connection_failed, RpcLane lane) {
  ClientConnection::Call call;
  FIRN_CO_RETURN_IF_ERROR(
      state_->start_call(address, lane, call, method, std::move(body), std::move(payload)));
  while (!call.reply) {
    co_await call.finished.wait();
  }
  if (connection_failed != nullptr) {
    *connection_failed = call.connection_failed;
  }
  co_return std::move(*call.reply);
}

bool RpcClient::try_notify(const std::string& address, RpcMethod method, Buffer body,
                           const BufferChain& payload) {
  const State::Connections& connections = state_->get_connections(RpcLane::Normal);
  const auto entry = connections.find(address);
  return entry != connections.end() && validate_frame_sizes(body.size(), get_total_size(payload)) &&
         entry->second->try_notify(method, std::move(body), payload);
}

}  // namespace firn
