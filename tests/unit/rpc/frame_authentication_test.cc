// What the network cannot do to a connection without TLS.
#include "unit/rpc/proxy_fixture.h"

namespace firn {
namespace {

using testing::HasSubstr;

constexpr size_t kFirstCallReceiveIndex = 2;

class FrameAuthenticationTest : public ProxyTest {
 protected:
  void alter_requests(std::function<void(std::string&)> alter) {
    alter_sent = alter_receive(kFirstCallReceiveIndex, std::move(alter));
  }
  void alter_replies(std::function<void(std::string&)> alter) {
    alter_received = alter_receive(kFirstCallReceiveIndex, std::move(alter));
  }
};

TEST_F(FrameAuthenticationTest, EveryAlteredByteOfTheClientPreventsTheCall) {
  ASSERT_TRUE(call_through_proxy());
  const size_t total_size = sent_bytes.size();
  for (size_t position = 0; position < total_size; ++position) {
    alter_sent = flip_bit(position);
    EXPECT_FALSE(call_through_proxy()) << position;
    EXPECT_EQ(handled_count, 0) << position;
  }
}

TEST_F(FrameAuthenticationTest, EveryAlteredByteOfTheServerFailsTheCall) {
  ASSERT_TRUE(call_through_proxy());
  const size_t total_size = received_bytes.size();
  for (size_t position = 0; position < total_size; ++position) {
    alter_received = flip_bit(position);
    EXPECT_FALSE(call_through_proxy()) << position;
  }
}

TEST_F(FrameAuthenticationTest, RefusesChecksummedFrameAfterTheHandshake) {
  const FrameHeader header{.type = FrameType::Request,
                           .call_id = 1,
                           .method = std::to_underlying(kMethod),
                           .payload_bytes = kSecret.size()};
  alter_requests([&](std::string& bytes) {
    bytes = encode_checksummed_frame(header, "body").append(kSecret);
  });
  EXPECT_FALSE(call_through_proxy());
  EXPECT_EQ(handled_count, 0);
}

TEST_F(FrameAuthenticationTest, RunsRepeatedRequestOnce) {
  alter_requests([](std::string& bytes) { bytes += bytes; });
  std::ignore = call_through_proxy();
  EXPECT_EQ(handled_count, 1);
}

TEST_F(FrameAuthenticationTest, RefusesReorderedAndRemovedRequests) {
  call_count = 2;
  ASSERT_TRUE(call_through_proxy());
  for (const size_t kept_frame_count : {2, 1}) {
    alter_requests([&](std::string& bytes) {
      const size_t frame_size = bytes.size() / 2;
      bytes = bytes.substr(frame_size).append(bytes);
      bytes.resize(kept_frame_count * frame_size);
    });
    EXPECT_FALSE(call_through_proxy());
    EXPECT_EQ(handled_count, 0);
  }
}

TEST_F(FrameAuthenticationTest, RefusesRequestOfAnotherConnection) {
  std::string first_request;
  alter_requests([&](std::string& bytes) {
    first_request = first_request.empty() ? bytes : first_request;
    bytes = first_request;
  });
  ASSERT_TRUE(call_through_proxy());
  EXPECT_FALSE(call_through_proxy());
  EXPECT_EQ(handled_count, 0);
}

TEST_F(FrameAuthenticationTest, RefusesReflectedFrame) {
  std::string request;
  alter_requests([&](std::string& bytes) { request = bytes; });
  alter_replies([&](std::string& bytes) { bytes = request; });
  EXPECT_THAT(call_through_proxy().error().message, HasSubstr("frame authentication failed"));
}

TEST_F(FrameAuthenticationTest, RefusesConnectionThatIsForwardedToAnotherServer) {
  advertised_address = "server:7002";
  for (const bool requires_tls : {false, true}) {
    const Result<void> result = call_through_proxy(requires_tls, requires_tls);
    ASSERT_TRUE(has_error_code(result, ErrorCode::Unavailable));
    EXPECT_THAT(result.error().message, HasSubstr("advertises server:7002"));
    EXPECT_EQ(handled_count, 0);
  }
}

TEST_F(FrameAuthenticationTest, RewrittenServerAddressFailsAuthentication) {
  advertised_address = "server:7002";
  alter_sent = alter_first_body([&](std::string& body) {
    body.replace(body.find(proxy_address), proxy_address.size(), advertised_address);
  });
  EXPECT_TRUE(has_error_code(call_through_proxy(), ErrorCode::Unauthenticated));
}

TEST_F(FrameAuthenticationTest, LoopbackAddressIdentifiesOnlyAServerOfTheSameHost) {
  const std::string loopback_address = "127.0.0.1:7002";
  ASSERT_TRUE(service->get_server().listen("server:7002", loopback_address));
  for (sim::Process* process : {&server_process, &client_process}) {
    FrameStream stream(*process, world.run(process->connect("server:7002")).value());
    const auto session =
        world.run(authenticate_to_server(*process, stream, credentials, loopback_address));
    EXPECT_EQ(session.has_value(), process == &server_process);
  }
}

TEST_F(FrameAuthenticationTest, TwoCurrentPeersCannotBeDowngraded) {
  constexpr size_t kHelloVersion1Bytes = 25;
  constexpr size_t kChallengeVersion1Bytes = 17;
  constexpr size_t kMarkerOffset = 16;
  ASSERT_TRUE(call_through_proxy());
  for (const char marker_change : {'\0', '\1'}) {
    // Without the marker, the server sends a refusal instead of a challenge.
    alter_received = alter_first_body([&](std::string& body) {
      body.resize(marker_change == '\0' ? kChallengeVersion1Bytes : body.size());
    });
    alter_sent = alter_first_body([&](std::string& body) {
      body.resize(kHelloVersion1Bytes);
      body[kMarkerOffset] = static_cast<char>(body[kMarkerOffset] ^ marker_change);
    });
    EXPECT_TRUE(has_error_code(call_through_proxy(), ErrorCode::UnsupportedVersion));
  }
}

}  // namespace
}  // namespace firn
