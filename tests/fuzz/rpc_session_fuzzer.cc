// Frames from a peer of RpcServer or RpcClient, before or after the handshake. Input: a Session.
#include "fuzz/support/fuzzer.h"
#include "fuzz/support/inputs.h"
#include "fuzz/support/simulation.h"
#include "rpc/handshake.h"
#include "rpc/rpc_client.h"
#include "rpc/rpc_server.h"
#include "runtime/concurrency.h"

namespace firn::fuzz {
namespace {

constexpr const char* kAddress = "host:7000";
constexpr size_t kFrameCountMax = 16;

struct PeerFrame {
  FrameType type = FrameType::Request;
  uint8_t call_id = 0;
  uint16_t method = std::to_underlying(RpcMethod::Append);
  Buffer body;
  uint16_t payload_bytes = 0;
  FIRN_FIELDS(type, call_id, method, body, payload_bytes)
};

struct Session {
  bool is_peer_a_client = true;
  bool is_authenticated = true;
  std::vector<PeerFrame> frames;
  std::vector<Corruption> corruptions;
  FIRN_FIELDS(is_peer_a_client, is_authenticated, frames, corruptions)
};

// Holds the sent bytes back until send_recorded_bytes().
class RecordingStream final : public Stream {
 public:
  explicit RecordingStream(std::unique_ptr<Stream> base) : base_(std::move(base)) {}

  Task<Result<size_t>> receive(Buffer destination) override {
    return base_->receive(std::move(destination));
  }
  void send_encoded(Buffer bytes, const std::shared_ptr<SendEncoder>& /*encoder*/) override {
    recorded_.push_back(std::move(bytes));
  }
  size_t get_queued_bytes() const override { return base_->get_queued_bytes(); }
  Task<Result<void>> wait_until_sent(size_t queued_bytes_max) override {
    return base_->wait_until_sent(queued_bytes_max);
  }

  void send_recorded_bytes(const std::vector<Corruption>& corruptions) {
    Buffer bytes = concatenate_buffers(recorded_);
    apply_corruptions(corruptions, bytes.get_span());
    base_->send(std::move(bytes));
  }

 private:
  std::unique_ptr<Stream> base_;
  BufferChain recorded_;
};

// After a handshake, the frames have valid tags until they are corrupted.
void send_frames(FrameStream& stream, const Session& session) {
  RecordingStream& recorder = stream.wrap_stream([](std::unique_ptr<Stream> base) {
    return std::make_unique<RecordingStream>(std::move(base));
  });
  for (const PeerFrame& frame : session.frames) {
    stream.send_frame({.type = frame.type, .call_id = frame.call_id, .method = frame.method},
                      frame.body, {generate_pattern(frame.payload_bytes)});
  }
  recorder.send_recorded_bytes(session.corruptions);
}

Task<> run_peer(Runtime& runtime, Task<Result<std::unique_ptr<Stream>>> connect,
                const Session& session) {
  FrameStream stream(runtime, (co_await connect).value());
  if (session.is_authenticated) {
    const RpcCredentials credentials = make_credentials();
    const std::string server_address = kAddress;
    const auto authenticate =
        session.is_peer_a_client ? authenticate_to_server : authenticate_client;
    const Result<RpcSession> authenticated =
        co_await authenticate(runtime, stream, credentials, server_address);
    FIRN_CHECK(authenticated.has_value());
    co_await runtime.sleep_for(10ms);  // Until a client has sent its request.
  }
  send_frames(stream, session);
  co_await discard_received_bytes(stream.get_stream());
}

void check_delivery(const Session& session, const Message<Buffer>& message) {
  FIRN_CHECK(session.is_authenticated);
  FIRN_CHECK(
      !session.corruptions.empty() ||
      are_equal(message.payload.get_span(), generate_pattern(message.payload.size()).get_span()));
}

bool run_server_session(sim::World& world, Runtime& runtime, const Session& session) {
  bool is_delivered = false;
  RpcServer server(runtime, make_credentials());
  server.add_encoded_handler(RpcMethod::Append,
                             [&](Message<Buffer> message) -> Task<Result<Message<Buffer>>> {
                               // The suspension lets later frames arrive in the shared buffer.
                               co_await runtime.sleep_for(1ms);
                               check_delivery(session, message);
                               is_delivered = true;
                               co_return message;
                             });
  FIRN_CHECK(server.listen(kAddress).has_value());
  TaskScope peer;
  peer.spawn(run_peer(runtime, runtime.connect(kAddress), session));
  world.run_for(1s);
  return is_delivered;
}

bool run_client_session(sim::World& world, Runtime& runtime, const Session& session) {
  const std::unique_ptr<Listener> listener = runtime.listen(kAddress).value();
  TaskScope peer;
  peer.spawn(run_peer(runtime, listener->accept(), session));
  RpcClient client(runtime, make_credentials());
  // The peer falls silent after its frames, so the call must end by itself.
  const auto reply = world.run(client.call_encoded(kAddress, RpcMethod::Append, {}, {}));
  if (reply) {
    check_delivery(session, *reply);
  }
  return reply.has_value();
}

}  // namespace

bool run_input(ByteSpan input) {
  std::ignore = decode_frame(Buffer::copy_from(input));
  const Result<Session> session = decode_value<Session>(input);
  if (!session || session->frames.empty() || session->frames.size() > kFrameCountMax) {
    return false;
  }
  sim::World world;
  sim::Process& process = world.add_process("host");
  return session->is_peer_a_client ? run_server_session(world, process, *session)
                                   : run_client_session(world, process, *session);
}

std::vector<Buffer> generate_seeds() {
  const Buffer body = generate_pattern(24);
  const Session requests{.frames = {{.call_id = 1, .body = body, .payload_bytes = 512},
                                    {.type = FrameType::Ping},
                                    {.call_id = 2, .payload_bytes = 40'000},
                                    {.type = FrameType::ClientProof, .body = body},
                                    {.type = FrameType::Hello, .body = body}}};
  const Session replies{
      .is_peer_a_client = false,
      .frames = {{.type = FrameType::Pong},
                 {.type = FrameType::Reply, .call_id = 1, .body = body, .payload_bytes = 40'000},
                 {.type = FrameType::Error, .body = encode_error({ErrorCode::Busy, "busy"})}}};
  return {encode_value(requests), encode_value(replies)};
}

}  // namespace firn::fuzz
