// A proxy between a simulated client and server that records and alters their traffic.
#pragma once

#include "runtime/concurrency.h"
#include "unit/rpc/rpc_fixture.h"

namespace firn {

inline constexpr std::string_view kSecret = "the tenant's secret data";

class ProxyTest : public RpcTest {
 protected:
  // `bytes` are those of one receive, and start at `offset` of the stream.
  using Alteration = std::function<void(std::string& bytes, size_t offset)>;

  static constexpr RpcMethod kMethod = RpcMethod::WriteVolumeChunk;

  // Applies `alter` to the receive with this index. The handshake takes two in each direction.
  Alteration alter_receive(size_t receive_index, std::function<void(std::string&)> alter) {
    world.get_network().get_conditions().short_receive_probability = 0;
    return [=, count = size_t{0}](std::string& bytes, size_t offset) mutable {
      count = offset == 0 ? 0 : count + 1;
      if (count == receive_index) {
        alter(bytes);
      }
    };
  }

  // Changes the body of the first frame, and corrects its size and checksum.
  Alteration alter_first_body(std::function<void(std::string&)> alter) {
    return alter_receive(0, [=](std::string& bytes) {
      const Frame frame = decode_frame(Buffer::copy_from(as_byte_span(bytes))).value();
      std::string body(as_string_view(frame.message.fields.get_span()));
      alter(body);
      bytes = encode_checksummed_frame(frame.header, body);
    });
  }

  static Alteration flip_bit(size_t position) {
    return [position](std::string& bytes, size_t offset) {
      if (position >= offset && position - offset < bytes.size()) {
        bytes[position - offset] ^= 1;
      }
    };
  }

  static std::string encode_checksummed_frame(FrameHeader header, const std::string& body) {
    return std::string(as_string_view(encode_frame_header(header, as_byte_span(body)).get_span())) +
           body;
  }

  // Makes `call_count` concurrent calls with kSecret as the payload, and returns the first error.
  Result<void> call_through_proxy(bool client_requires_tls = false,
                                  bool server_requires_tls = false) {
    RpcServer server(server_process, {42, credentials.keys, server_requires_tls});
    server.add_encoded_handler(kMethod, std::bind_front(&ProxyTest::echo_message, this));
    EXPECT_TRUE(server.listen("server:7002", advertised_address));
    RpcClient caller(client_process, {42, credentials.keys, client_requires_tls});
    handled_count = 0;
    BackgroundTask calls(run_in_parallel(call_count, call_count,
                                         [&](size_t /*index*/) { return call_once(caller); }));
    const auto client_side = world.run(listener->accept()).value();
    const auto server_side = world.run(client_process.connect("server:7002")).value();
    sent_bytes = received_bytes = "";
    TaskScope proxy;
    proxy.spawn(forward_bytes(*client_side, *server_side, sent_bytes, alter_sent));
    proxy.spawn(forward_bytes(*server_side, *client_side, received_bytes, alter_received));
    return world.run(calls.take_result());
  }

  const std::string proxy_address = "server:7001";
  std::unique_ptr<Listener> listener = server_process.listen(proxy_address).value();
  std::string advertised_address = proxy_address;
  size_t call_count = 1;
  Alteration alter_sent = [](std::string&, size_t) {};
  Alteration alter_received = alter_sent;
  std::string sent_bytes;
  std::string received_bytes;
  size_t handled_count = 0;

 private:
  static void expect_original_message(const Message<Buffer>& message) {
    EXPECT_EQ(as_string_view(message.fields.get_span()), "body");
    EXPECT_EQ(as_string_view(message.payload.get_span()), kSecret);
  }

  Task<Result<Message<Buffer>>> echo_message(Message<Buffer> message) {
    ++handled_count;
    expect_original_message(message);
    co_return message;
  }

  Task<Result<void>> call_once(RpcClient& caller) const {
    BufferChain payload;
    payload.push_back(Buffer::copy_from(as_byte_span(kSecret.substr(0, 5))));
    payload.push_back(Buffer::copy_from(as_byte_span(kSecret.substr(5))));
    auto call = caller.call_encoded(proxy_address, kMethod, Buffer::copy_from(as_byte_span("body")),
                                    std::move(payload));
    const Result<Message<Buffer>> reply = co_await call;
    FIRN_CO_RETURN_IF_ERROR(reply);
    expect_original_message(*reply);
    co_return Result<void>{};
  }

  static Task<> forward_bytes(Stream& source, Stream& destination, std::string& record,
                              const Alteration& alter) {
    const Buffer buffer = Buffer::allocate(kMiB);
    while (true) {
      const Result<size_t> size = co_await source.receive(buffer);
      if (!size) {
        co_return;
      }
      std::string bytes(as_string_view(buffer.get_span().first(*size)));
      alter(bytes, record.size());
      record += bytes;
      destination.send(Buffer::copy_from(as_byte_span(bytes)));
    }
  }
};

}  // namespace firn
