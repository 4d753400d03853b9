#include "rpc/ocb_records.h"
#include "rpc/tls_stream.h"
#include "runtime/stream_reader.h"
#include "unit/rpc/proxy_fixture.h"

namespace firn {
namespace {

using testing::HasSubstr;
using testing::Not;

class TlsTest : public ProxyTest {
 protected:
  // Returns the result of the client's handshake.
  Result<void> connect_streams(const std::string& client_key, const std::string& server_key) {
    auto client_base = world.run(client_process.connect("server:7001")).value();
    client_stream = TlsStream::create(
        std::move(client_base),
        {TlsRole::Client, Buffer::copy_from(as_byte_span(client_key)), 5, client_offers_ocb});
    server_stream = TlsStream::create(world.run(listener->accept()).value(),
                                      {.role = TlsRole::Server,
                                       .shared_key = Buffer::copy_from(as_byte_span(server_key)),
                                       .offers_ocb_records = server_offers_ocb});
    BackgroundTask server_handshake(server_stream->run_handshake());
    Result<void> result = world.run(client_stream->run_handshake());
    EXPECT_EQ(world.run(server_handshake.take_result()).has_value(), result.has_value());
    return result;
  }

  bool client_offers_ocb = true;
  bool server_offers_ocb = true;
  const std::string key = std::string(32, 'a');
  std::unique_ptr<TlsStream> client_stream;
  std::unique_ptr<TlsStream> server_stream;
};

TEST_F(TlsTest, EncryptsIfEitherSideRequiresIt) {
  for (const bool client_requires_tls : {false, true}) {
    for (const bool server_requires_tls : {false, true}) {
      ASSERT_TRUE(call_through_proxy(client_requires_tls, server_requires_tls));
      const bool is_plaintext = !client_requires_tls && !server_requires_tls;
      EXPECT_EQ(sent_bytes.contains(kSecret), is_plaintext);
      EXPECT_EQ(received_bytes.contains(kSecret), is_plaintext);
    }
  }
}

TEST_F(TlsTest, NoAlteredByteYieldsAWrongAnswerOrPlaintext) {
  ASSERT_TRUE(call_through_proxy(true, false));
  const size_t total_size = sent_bytes.size();
  size_t accepted_count = 0;
  for (size_t position = 0; position < total_size; ++position) {
    alter_sent = flip_bit(position);
    accepted_count += call_through_proxy(true, false) ? 1 : 0;
    EXPECT_THAT(sent_bytes + received_bytes, Not(HasSubstr(kSecret)));
  }
  // TLS 1.3 ignores the two version bytes of an unencrypted record, of which the client sends two.
  EXPECT_LE(accepted_count, 4);
}

TEST_F(TlsTest, SelectsOcbRecords) {
  ASSERT_TRUE(call_through_proxy(true, true));
  // The client's Finished is its only encrypted TLS record.
  const std::string record_prefix = "\x17\x03\x03";
  const size_t finished_position = sent_bytes.find(record_prefix + '\0' + '\x35');
  ASSERT_NE(finished_position, std::string::npos);
  const std::string rest = sent_bytes.substr(finished_position + 5 + 0x35);
  EXPECT_EQ(decode_value<uint32_t>(as_byte_span(rest)).value(),
            rest.size() - kOcbHeaderBytes - kOcbTagBytes);
  // The frame has no tag of its own.
  EXPECT_EQ(rest.size() - kOcbHeaderBytes - kOcbTagBytes,
            kFrameHeaderBytes + std::string_view("body").size() + kSecret.size());
}

TEST_F(TlsTest, ClearedRequirementFailsAuthentication) {
  constexpr size_t kRequiresTlsOffset = 24;
  alter_sent = alter_first_body([](std::string& body) { body[kRequiresTlsOffset] = 0; });
  EXPECT_TRUE(has_error_code(call_through_proxy(true, false), ErrorCode::Unauthenticated));
}

TEST_F(TlsTest, RefusesFrameInsertedBeforeEncryptionStarts) {
  alter_sent = alter_receive(1, [](std::string& bytes) {
    bytes += encode_checksummed_frame(
        {.type = FrameType::Request, .method = std::to_underlying(kMethod)}, "body");
  });
  EXPECT_FALSE(call_through_proxy(true, true));
  EXPECT_EQ(handled_count, 0);
}

TEST_F(TlsTest, HandshakeFailsWithAnotherKey) {
  EXPECT_FALSE(connect_streams(key, std::string(32, 'b')));
}

// A side that offers no OCB records stands for release 77667fd.
class RecordLayerTest : public TlsTest, public testing::WithParamInterface<std::tuple<bool, bool>> {
 protected:
  RecordLayerTest() { std::tie(client_offers_ocb, server_offers_ocb) = GetParam(); }
};

INSTANTIATE_TEST_SUITE_P(Offers, RecordLayerTest,
                         testing::Combine(testing::Bool(), testing::Bool()));

TEST_P(RecordLayerTest, DeliversBuffersOfAllSizesAcrossKeyUpdates) {
  world.get_network().get_conditions().short_receive_probability = 0.5;
  ASSERT_TRUE(connect_streams(key, key));
  std::string expected;
  for (int index = 0; index < 200; ++index) {
    std::string piece(world.draw_integer(0, index % 10 == 0 ? 600'000 : 300), '\0');
    std::ranges::generate(piece, [&] { return static_cast<char>(world.draw_integer(0, 255)); });
    client_stream->send(Buffer::copy_from(as_byte_span(piece)));
    expected += piece;
  }
  EXPECT_GE(client_stream->get_queued_bytes(), expected.size());
  BackgroundTask sent(client_stream->wait_until_sent(0));
  world.run_for(1s);
  EXPECT_FALSE(sent.is_finished());
  StreamReader reader(*server_stream, 1000);
  EXPECT_TRUE(as_string_view(world.run(reader.read(expected.size())).value().get_span()) ==
              expected);
  EXPECT_TRUE(world.run(sent.take_result()));
  EXPECT_EQ(client_stream->get_queued_bytes(), 0);
}

TEST_F(TlsTest, SendFailsAfterThePeerCloses) {
  ASSERT_TRUE(connect_streams(key, key));
  server_stream.reset();
  client_stream->send(Buffer::allocate_zeroed(64 * kMiB));
  EXPECT_FALSE(world.run(client_stream->wait_until_sent(0)));
  EXPECT_FALSE(world.run(client_stream->receive(Buffer::allocate(1))));
}

}  // namespace
}  // namespace firn
