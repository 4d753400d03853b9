#include "rpc/handshake.h"

#include <openssl/crypto.h>
#include <openssl/hmac.h>
#include <openssl/sha.h>

#include <ranges>

#include "base/ids.h"
#include "rpc/tls_stream.h"

namespace firn {
namespace {

constexpr FrameLimits kHandshakeLimits{.body_bytes_max = 1024, .payload_bytes_max = 0};
constexpr size_t kProofBytes = SHA256_DIGEST_LENGTH;

struct Nonce {
  uint64_t low = 0;
  uint64_t high = 0;
  FIRN_FIELDS(low, high)
};

struct Hello {
  uint64_t cluster_id = 0;
  Nonce client_nonce;
  bool requires_tls = false;
  FIRN_FIELDS(cluster_id, client_nonce, requires_tls)
};

struct Challenge {
  Nonce server_nonce;
  bool requires_tls = false;
  FIRN_FIELDS(server_nonce, requires_tls)
};

// What the proofs cover. Each side contributes a new nonce, so a recorded proof is useless.
struct Transcript {
  Hello hello;
  Challenge challenge;
  FIRN_FIELDS(hello, challenge)
};

// Keeps one side's proof from being reflected as the other's, or from revealing the TLS key.
enum class Purpose : uint8_t { ClientProof, ServerProof, TlsKey };

Nonce generate_nonce(Runtime& runtime) {
  return {runtime.generate_random(), runtime.generate_random()};
}

Buffer compute_hmac(const std::string& key, Purpose purpose, const Buffer& transcript) {
  const Buffer input =
      concatenate_buffers({encode_value(kFrameMagic), encode_value(kRpcProtocolVersion),
                           encode_value(std::to_underlying(purpose)), transcript});
  Buffer output = Buffer::allocate(kProofBytes);
  FIRN_CHECK(HMAC(EVP_sha256(), key.data(), static_cast<int>(key.size()), input.data(),
                  input.size(), output.data(), nullptr) != nullptr);
  return output;
}

// Returns the newest of `keys` that one of the concatenated `proofs` was computed with.
Result<std::string> find_proven_key(const KeyRing& keys, Purpose purpose, const Buffer& transcript,
                                    const Buffer& proofs) {
  const size_t proof_count = std::min(proofs.size() / kProofBytes, kClusterKeyCountMax);
  const std::vector<std::string> candidates = keys.get_keys();
  for (const std::string& key : std::views::reverse(candidates)) {
    const Buffer expected_proof = compute_hmac(key, purpose, transcript);
    for (size_t index = 0; index < proof_count; ++index) {
      if (CRYPTO_memcmp(proofs.data() + (index * kProofBytes), expected_proof.data(),
                        kProofBytes) == 0) {
        return key;
      }
    }
  }
  return make_error(ErrorCode::Unauthenticated,
                    "authentication failed: the cluster keys differ; use the same key file on "
                    "every host");
}

void send_message(FrameStream& stream, FrameType type, Buffer body) {
  stream.send_frame({.type = type}, std::move(body));
}

// Returns the body of the next frame, or the refusal that the peer sent instead.
Task<Result<Buffer>> receive_message(FrameStream& stream, FrameType expected_type) {
  const Result<Frame> frame = co_await stream.receive_frame(kHandshakeLimits);
  FIRN_CO_RETURN_IF_ERROR(frame);
  if (frame->header.type == FrameType::Error) {
    co_return std::unexpected(decode_error(frame->message.fields.get_span()));
  }
  if (frame->header.type != expected_type) {
    co_return make_error(ErrorCode::Corrupt, "unexpected handshake frame: type={} expected_type={}",
                         std::to_underlying(frame->header.type), std::to_underlying(expected_type));
  }
  co_return frame->message.fields;
}

template <typename Fields>
Task<Result<Fields>> receive_fields(FrameStream& stream, FrameType expected_type) {
  const Result<Buffer> body = co_await receive_message(stream, expected_type);
  FIRN_CO_RETURN_IF_ERROR(body);
  co_return decode_value<Fields>(body->get_span());
}

Task<Result<void>> start_tls_if_required(FrameStream& stream, TlsRole role, const std::string& key,
                                         const Transcript& transcript) {
  if (!transcript.hello.requires_tls && !transcript.challenge.requires_tls) {
    co_return Result<void>{};
  }
  // Anyone on the path could have added such bytes, and they would pass for decrypted ones.
  if (stream.get_buffered_size() != 0) {
    co_return make_error(ErrorCode::Corrupt, "received {} unencrypted bytes before TLS",
                         stream.get_buffered_size());
  }
  TlsOptions options{role, compute_hmac(key, Purpose::TlsKey, encode_value(transcript))};
  TlsStream& tls = stream.wrap_stream([&](std::unique_ptr<Stream> base) {
    return TlsStream::create(std::move(base), std::move(options));
  });
  co_return co_await tls.run_handshake();
}

struct ProvenClient {
  Transcript transcript;
  Buffer proofs;
  std::string key;
};

Task<Result<ProvenClient>> challenge_client(Runtime& runtime, FrameStream& stream,
                                            const RpcCredentials& credentials) {
  const Result<Hello> hello = co_await receive_fields<Hello>(stream, FrameType::Hello);
  FIRN_CO_RETURN_IF_ERROR(hello);
  if (hello->cluster_id != credentials.cluster_id) {
    co_return make_error(ErrorCode::Unauthenticated,
                         "cluster id mismatch: client={} server={}; check the address and the "
                         "configuration file",
                         format_id(hello->cluster_id), format_id(credentials.cluster_id));
  }
  const Transcript transcript{*hello, {generate_nonce(runtime), credentials.requires_tls}};
  send_message(stream, FrameType::Challenge, encode_value(transcript.challenge));
  const Result<Buffer> proofs = co_await receive_message(stream, FrameType::ClientProof);
  FIRN_CO_RETURN_IF_ERROR(proofs);
  const Result<std::string> key =
      find_proven_key(credentials.keys, Purpose::ClientProof, encode_value(transcript), *proofs);
  FIRN_CO_RETURN_IF_ERROR(key);
  // The copy releases the receive buffer.
  ProvenClient client{transcript, Buffer::copy_from(proofs->get_span()), *key};
  co_return client;
}

}  // namespace

void RpcSession::send_changed_proofs(FrameStream& stream) {
  const uint64_t key_version = keys_.get_version();
  if (std::exchange(proven_key_version_, key_version) == key_version) {
    return;
  }
  BufferChain proofs;
  for (const std::string& key : keys_.get_keys()) {
    proofs.push_back(compute_hmac(key, Purpose::ClientProof, transcript_));
  }
  send_message(stream, FrameType::ClientProof, concatenate_buffers(proofs));
}

void RpcSession::set_client_proofs(const Buffer& proofs) {
  client_proofs_ = Buffer::copy_from(
      proofs.get_span().first(std::min(proofs.size(), kClusterKeyCountMax * kProofBytes)));
  proven_key_version_.reset();
}

Result<void> RpcSession::verify_client() {
  if (const uint64_t key_version = keys_.get_version(); proven_key_version_ != key_version) {
    FIRN_RETURN_IF_ERROR(find_proven_key(keys_, Purpose::ClientProof, transcript_, client_proofs_));
    proven_key_version_ = key_version;
  }
  return {};
}

Task<Result<RpcSession>> authenticate_to_server(Runtime& runtime, FrameStream& stream,
                                                const RpcCredentials& credentials) {
  const Hello hello{credentials.cluster_id, generate_nonce(runtime), credentials.requires_tls};
  send_message(stream, FrameType::Hello, encode_value(hello));
  const Result<Challenge> challenge =
      co_await receive_fields<Challenge>(stream, FrameType::Challenge);
  FIRN_CO_RETURN_IF_ERROR(challenge);
  const Transcript transcript{hello, *challenge};
  RpcSession session(credentials.keys, encode_value(transcript));
  session.send_changed_proofs(stream);
  const Result<Buffer> proof = co_await receive_message(stream, FrameType::ServerProof);
  FIRN_CO_RETURN_IF_ERROR(proof);
  const Result<std::string> key =
      find_proven_key(credentials.keys, Purpose::ServerProof, encode_value(transcript), *proof);
  FIRN_CO_RETURN_IF_ERROR(key);
  const Result<void> started =
      co_await start_tls_if_required(stream, TlsRole::Client, *key, transcript);
  FIRN_CO_RETURN_IF_ERROR(started);
  co_return session;
}

Task<Result<RpcSession>> authenticate_client(Runtime& runtime, FrameStream& stream,
                                             const RpcCredentials& credentials) {
  const Result<ProvenClient> client = co_await challenge_client(runtime, stream, credentials);
  if (!client) {
    send_message(stream, FrameType::Error, encode_error(client.error()));
    // The connection ends whether or not the refusal is sent.
    std::ignore = co_await stream.get_stream().wait_until_sent(0);
    co_return forward_error(client);
  }
  const Buffer transcript = encode_value(client->transcript);
  // Only now, so that a client without a key gets nothing to test guesses against.
  send_message(stream, FrameType::ServerProof,
               compute_hmac(client->key, Purpose::ServerProof, transcript));
  const Result<void> started =
      co_await start_tls_if_required(stream, TlsRole::Server, client->key, client->transcript);
  FIRN_CO_RETURN_IF_ERROR(started);
  co_return RpcSession(credentials.keys, transcript, client->proofs);
}

}  // namespace firn
