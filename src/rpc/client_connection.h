// One connection of an RpcClient: its calls, replies and keepalive.
#pragma once

#include <absl/container/btree_map.h>

#include <optional>
#include <string>
#include <vector>

#include "rpc/handshake.h"

namespace firn {

class ClientConnection {
 public:
  // Lives in the caller's coroutine frame. Destroying it discards the reply.
  class Call {
   public:
    Call() = default;
    Call(const Call&) = delete;
    Call& operator=(const Call&) = delete;
    ~Call();

    // `finished` is notified when `reply` is set.
    std::optional<Result<Message<Buffer>>> reply;
    bool connection_failed = false;
    Condition finished;

   private:
    friend class ClientConnection;
    ClientConnection* connection_ = nullptr;
    uint64_t id_ = 0;
  };

  ClientConnection(Runtime& runtime, const RpcCredentials& credentials, std::string address)
      : runtime_(runtime), credentials_(credentials), address_(std::move(address)) {}
  // Fails the calls that have no reply.
  ~ClientConnection();

  // Queues a request. Fails with ErrorCode::Busy if too many are outstanding.
  Result<void> start_call(Call& call, RpcMethod method, Buffer body, BufferChain payload);
  // See RpcClient::try_notify.
  bool try_notify(RpcMethod method, Buffer body, const BufferChain& payload);
  // Connects and serves calls. Returns when the connection has failed or is unused.
  Task<> run();

 private:
  struct QueuedRequest {
    FrameHeader header;
    Buffer body;
    BufferChain payload;
  };

  struct PendingCall {
    Call* call = nullptr;  // Null after a cancellation: the peer must still answer.
  };

  Task<> connect_and_receive();
  Task<Result<void>> connect();
  Task<Result<void>> receive_replies();
  Task<> wait_for_activity();
  // Returns false if the connection should be closed instead.
  Task<bool> wait_for_call();
  TimePoint get_silence_start_time() const;
  void record_failure(const Error& error);
  static void finish_call(Call& call, Result<Message<Buffer>> reply);

  Runtime& runtime_;
  const RpcCredentials& credentials_;
  std::string address_;
  std::optional<FrameStream> stream_;
  std::optional<RpcSession> session_;
  bool authenticated_ = false;
  std::vector<QueuedRequest> queued_requests_;  // Until authenticated.
  size_t queued_request_bytes_ = 0;
  // Calls without a reply, by id.
  absl::btree_map<uint64_t, PendingCall> calls_;
  uint64_t next_call_id_ = 1;
  TimePoint first_call_time_;  // When calls_ last became nonempty.
  bool idle_ = false;
  bool has_relayed_ = false;
  std::optional<Error> failure_;
  Condition state_changed_;
};

}  // namespace firn
