#include "rpc/handshake.h"

#include <openssl/crypto.h>
#include <openssl/hmac.h>
#include <openssl/sha.h>

#include <ranges>

#include "base/address.h"
#include "base/ids.h"
#include "rpc/tls_stream.h"

namespace firn {
namespace {

constexpr FrameLimits kHandshakeLimits{.body_bytes_max = 1024, .payload_bytes_max = 0};
constexpr size_t kProofBytes = SHA256_DIGEST_LENGTH;

// A Hello of protocol version 1 has random bytes in this position.
constexpr uint64_t kVersion2Marker = 0x322d435052524946;  // "FIRRPC-2"

struct Hello {
  uint64_t cluster_id = 0;
  uint64_t client_nonce = 0;
  uint64_t version_marker = kVersion2Marker;
  bool requires_tls = false;
  uint64_t nonce_extension = 0;
  std::string server_address;
  uint64_t boot_id = 0;  // See get_address_scope().
  bool omits_tags_in_tls = false;
  FIRN_FIELDS(cluster_id, client_nonce, version_marker, requires_tls)
  FIRN_ADDED_FIELDS(nonce_extension, server_address, boot_id, omits_tags_in_tls)
};

struct Challenge {
  uint64_t server_nonce = 0;
  uint64_t nonce_extension = 0;
  bool requires_tls = false;
  uint16_t version = 1;  // A server of that version does not send this field.
  bool omits_tags_in_tls = false;
  FIRN_FIELDS(server_nonce, nonce_extension, requires_tls)
  FIRN_ADDED_FIELDS(version, omits_tags_in_tls)
};

// A message and its body on the wire, which may have fields of a later release.
template <typename Fields>
struct EncodedMessage {
  Fields fields;
  Buffer body;
};

// Keeps one side's proof from being reflected as the other's, or from revealing a key.
enum class Purpose : uint8_t { ClientProof, ServerProof, TlsKey, ClientTagKey, ServerTagKey };

// Every host has the same loopback addresses, so these identify a server only together with a host.
uint64_t get_address_scope(const Runtime& runtime, const std::string& address) {
  return is_loopback_address(address) ? runtime.get_boot_id() : 0;
}

HandshakeTranscript make_transcript(const EncodedMessage<Hello>& hello,
                                    const EncodedMessage<Challenge>& challenge) {
  const bool uses_tls = hello.fields.requires_tls || challenge.fields.requires_tls;
  // An encoded Buffer starts with its size, so no byte can move from one body to the other.
  return {concatenate_buffers({encode_value(hello.body), encode_value(challenge.body)}), uses_tls,
          !(uses_tls && hello.fields.omits_tags_in_tls && challenge.fields.omits_tags_in_tls)};
}

Buffer compute_hmac(const std::string& key, Purpose purpose,
                    const HandshakeTranscript& transcript) {
  const Buffer input =
      concatenate_buffers({encode_value(kFrameMagic), encode_value(kRpcProtocolVersion),
                           encode_value(std::to_underlying(purpose)), transcript.bytes});
  Buffer output = Buffer::allocate(kProofBytes);
  FIRN_CHECK(HMAC(EVP_sha256(), key.data(), static_cast<int>(key.size()), input.data(),
                  input.size(), output.data(), nullptr) != nullptr);
  return output;
}

// Returns the newest of `keys` that one of the concatenated `proofs` was computed with.
Result<std::string> find_proven_key(const KeyRing& keys, Purpose purpose,
                                    const HandshakeTranscript& transcript, const Buffer& proofs) {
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
EncodedMessage<Fields> send_fields(FrameStream& stream, FrameType type, const Fields& fields) {
  EncodedMessage<Fields> message{fields, encode_value(fields)};
  send_message(stream, type, message.body);
  return message;
}

template <typename Fields>
Task<Result<EncodedMessage<Fields>>> receive_fields(FrameStream& stream, FrameType expected_type) {
  const Result<Buffer> body = co_await receive_message(stream, expected_type);
  FIRN_CO_RETURN_IF_ERROR(body);
  Result<Fields> fields = decode_value<Fields>(body->get_span());
  FIRN_CO_RETURN_IF_ERROR(fields);
  EncodedMessage<Fields> message{std::move(*fields), *body};
  co_return message;
}

void start_tags(FrameStream& stream, TlsRole role, const std::string& key,
                const HandshakeTranscript& transcript) {
  Buffer send_key = compute_hmac(key, Purpose::ClientTagKey, transcript);
  Buffer receive_key = compute_hmac(key, Purpose::ServerTagKey, transcript);
  if (role == TlsRole::Server) {
    std::swap(send_key, receive_key);
  }
  stream.enable_tags(send_key.get_span(), receive_key.get_span());
}

// Starts the tags, TLS or both, with keys that only this connection has.
Task<Result<void>> protect_stream(FrameStream& stream, TlsRole role, const std::string& key,
                                  const HandshakeTranscript& transcript) {
  if (transcript.uses_tags) {
    start_tags(stream, role, key, transcript);
  }
  if (!transcript.uses_tls) {
    co_return Result<void>{};
  }
  // Anyone on the path could have added such bytes, and they would pass for decrypted ones.
  if (stream.get_buffered_size() != 0) {
    co_return make_error(ErrorCode::Corrupt, "received {} unencrypted bytes before TLS",
                         stream.get_buffered_size());
  }
  TlsOptions options{role, compute_hmac(key, Purpose::TlsKey, transcript)};
  TlsStream& tls = stream.wrap_stream([&](std::unique_ptr<Stream> base) {
    return TlsStream::create(std::move(base), std::move(options));
  });
  co_return co_await tls.run_handshake();
}

Result<void> check_protocol_version(std::string_view peer_role, uint16_t version) {
  if (version != kRpcProtocolVersion) {
    return make_error(
        ErrorCode::UnsupportedVersion,
        "the {} uses RPC protocol version {}, and its peer requires version {}; upgrade Firn on "
        "the "
        "host with the lower version as its changelog describes, and restart the process",
        peer_role, version, kRpcProtocolVersion);
  }
  return {};
}

// Unavailable, because a client with an outdated address must look it up again.
Result<void> check_server_identity(const Runtime& runtime, const Hello& hello,
                                   const std::string& server_address) {
  if (hello.server_address != server_address) {
    return make_error(ErrorCode::Unavailable,
                      "the connection for {} reached the process that advertises {}; check "
                      "advertise_host and any port forwarding",
                      hello.server_address, server_address);
  }
  if (hello.boot_id != get_address_scope(runtime, server_address)) {
    return make_error(ErrorCode::Unavailable,
                      "the connection for the loopback address {} reached a host with another boot "
                      "id; advertise an address that is not a loopback address",
                      server_address);
  }
  return {};
}

struct ProvenClient {
  HandshakeTranscript transcript;
  Buffer proofs;
  std::string key;
};

Task<Result<ProvenClient>> challenge_client(Runtime& runtime, FrameStream& stream,
                                            const RpcCredentials& credentials,
                                            const std::string& server_address) {
  const auto hello = co_await receive_fields<Hello>(stream, FrameType::Hello);
  FIRN_CO_RETURN_IF_ERROR(hello);
  // Unavailable, because a client finds addresses under the etcd prefix of its own cluster: this
  // one is outdated, and a process of another cluster has bound it since.
  if (hello->fields.cluster_id != credentials.cluster_id) {
    co_return make_error(ErrorCode::Unavailable,
                         "cluster id mismatch: client={} server={}; a process of another cluster "
                         "listens on this address",
                         format_id(hello->fields.cluster_id), format_id(credentials.cluster_id));
  }
  FIRN_CO_RETURN_IF_ERROR(check_protocol_version(
      "client", hello->fields.version_marker == kVersion2Marker ? kRpcProtocolVersion : 1));
  const Challenge challenge{.server_nonce = runtime.generate_random(),
                            .nonce_extension = runtime.generate_random(),
                            .requires_tls = credentials.requires_tls,
                            .version = kRpcProtocolVersion,
                            .omits_tags_in_tls = true};
  const HandshakeTranscript transcript =
      make_transcript(*hello, send_fields(stream, FrameType::Challenge, challenge));
  const Result<Buffer> proofs = co_await receive_message(stream, FrameType::ClientProof);
  FIRN_CO_RETURN_IF_ERROR(proofs);
  const Result<std::string> key =
      find_proven_key(credentials.keys, Purpose::ClientProof, transcript, *proofs);
  FIRN_CO_RETURN_IF_ERROR(key);
  FIRN_CO_RETURN_IF_ERROR(check_server_identity(runtime, hello->fields, server_address));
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
                                                const RpcCredentials& credentials,
                                                const std::string& server_address) {
  Hello fields;
  fields.cluster_id = credentials.cluster_id;
  fields.client_nonce = runtime.generate_random();
  fields.requires_tls = credentials.requires_tls;
  fields.nonce_extension = runtime.generate_random();
  fields.server_address = server_address;
  fields.boot_id = get_address_scope(runtime, server_address);
  fields.omits_tags_in_tls = true;
  const EncodedMessage<Hello> hello = send_fields(stream, FrameType::Hello, fields);
  const auto challenge = co_await receive_fields<Challenge>(stream, FrameType::Challenge);
  FIRN_CO_RETURN_IF_ERROR(challenge);
  const HandshakeTranscript transcript = make_transcript(hello, *challenge);
  FIRN_CO_RETURN_IF_ERROR(check_protocol_version("server", challenge->fields.version));
  RpcSession session(credentials, transcript);
  session.send_changed_proofs(stream);
  const Result<Buffer> proof = co_await receive_message(stream, FrameType::ServerProof);
  FIRN_CO_RETURN_IF_ERROR(proof);
  const Result<std::string> key =
      find_proven_key(credentials.keys, Purpose::ServerProof, transcript, *proof);
  FIRN_CO_RETURN_IF_ERROR(key);
  const Result<void> started = co_await protect_stream(stream, TlsRole::Client, *key, transcript);
  FIRN_CO_RETURN_IF_ERROR(started);
  co_return session;
}

Task<Result<RpcSession>> authenticate_client(Runtime& runtime, FrameStream& stream,
                                             const RpcCredentials& credentials,
                                             const std::string& server_address) {
  const Result<ProvenClient> client =
      co_await challenge_client(runtime, stream, credentials, server_address);
  if (!client) {
    send_message(stream, FrameType::Error, encode_error(client.error()));
    // The connection ends whether or not the refusal is sent.
    std::ignore = co_await stream.get_stream().wait_until_sent(0);
    co_return forward_error(client);
  }
  // Only now, so that a client without a key gets nothing to test guesses against.
  send_message(stream, FrameType::ServerProof,
               compute_hmac(client->key, Purpose::ServerProof, client->transcript));
  const Result<void> started =
      co_await protect_stream(stream, TlsRole::Server, client->key, client->transcript);
  FIRN_CO_RETURN_IF_ERROR(started);
  co_return RpcSession(credentials, client->transcript, client->proofs);
}

}  // namespace firn
