// Mutual challenge-response authentication of a connection, and its switch to TLS (docs/rpc.md).
#pragma once

#include "rpc/frame_stream.h"

namespace firn {

// Keeps one side of a connection authenticated while the cluster keys change.
class RpcSession {
 public:
  RpcSession(const KeyRing& keys, Buffer transcript, Buffer client_proofs = {})
      : keys_(keys), transcript_(std::move(transcript)), client_proofs_(std::move(client_proofs)) {}

  // Client: sends a proof for each key, unless it has done so since the keys last changed.
  void send_changed_proofs(FrameStream& stream);
  // Server: replaces the client's proofs with the body of a later ClientProof frame.
  void set_client_proofs(const Buffer& proofs);
  // Server: fails unless the client's latest proofs cover one of the current keys. Computes nothing
  // while neither has changed.
  Result<void> verify_client();

 private:
  KeyRing keys_;
  Buffer transcript_;
  Buffer client_proofs_;
  std::optional<uint64_t> proven_key_version_;
};

// Both fail with ErrorCode::Unauthenticated if the peer has another cluster id or no common key,
// and with ErrorCode::UnsupportedVersion if it has another protocol version. Neither has a timeout.
// If either side requires TLS, `stream` is encrypted on return. `runtime` supplies the nonce.
Task<Result<RpcSession>> authenticate_to_server(Runtime& runtime, FrameStream& stream,
                                                const RpcCredentials& credentials);
// Sends the reason to a client that it refuses.
Task<Result<RpcSession>> authenticate_client(Runtime& runtime, FrameStream& stream,
                                             const RpcCredentials& credentials);

}  // namespace firn
