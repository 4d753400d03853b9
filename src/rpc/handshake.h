// Mutual challenge-response authentication of a connection, and its switch to tagged frames and to
// TLS (docs/internals/rpc.md).
#pragma once

#include "rpc/frame_stream.h"

namespace firn {

inline constexpr uint16_t kRpcProtocolVersion = 2;

// What the proofs and keys of a connection are derived from. Each side contributes a new nonce, so
// a recorded proof is useless.
struct HandshakeTranscript {
  Buffer bytes;
  bool uses_tls = false;
  bool uses_tags = true;  // TLS authenticates every byte, but commit 77667fd also requires tags.
};

// Keeps one side of a connection authenticated while the cluster keys change.
class RpcSession {
 public:
  RpcSession(const RpcCredentials& credentials, HandshakeTranscript transcript,
             Buffer client_proofs = {})
      : keys_(credentials.keys),
        transcript_(std::move(transcript)),
        client_proofs_(std::move(client_proofs)) {}

  // Client: sends a proof for each key, unless it has done so since the keys last changed.
  void send_changed_proofs(FrameStream& stream);
  // Server: replaces the client's proofs with the body of a later ClientProof frame.
  void set_client_proofs(const Buffer& proofs);
  // Server: fails unless the client's latest proofs cover one of the current keys. Computes nothing
  // while neither has changed.
  Result<void> verify_client();

 private:
  KeyRing keys_;
  HandshakeTranscript transcript_;
  Buffer client_proofs_;
  std::optional<uint64_t> proven_key_version_;
};

// Both fail with ErrorCode::Unauthenticated if the peer has another cluster id or no common key,
// with ErrorCode::UnsupportedVersion if it has another protocol version, and with
// ErrorCode::Unavailable if the two sides differ in `server_address`, the address that the server
// advertises. Neither has a timeout. On return, `stream` is encrypted if either side requires
// TLS, and otherwise tags its frames. `runtime` supplies the nonce.
Task<Result<RpcSession>> authenticate_to_server(Runtime& runtime, FrameStream& stream,
                                                const RpcCredentials& credentials,
                                                const std::string& server_address);
// Sends the reason to a client that it refuses.
Task<Result<RpcSession>> authenticate_client(Runtime& runtime, FrameStream& stream,
                                             const RpcCredentials& credentials,
                                             const std::string& server_address);

}  // namespace firn
