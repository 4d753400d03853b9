// Relayed appends: forwarding, ordering, fencing and memory limits.
#include "rpc/frame.h"
#include "rpc/relay_messages.h"
#include "unit/storage/storage_fixture.h"

namespace firn::storage {
namespace {

using RelayReply = Result<RelayAppendRequest::Reply>;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr TestRecord kFirstRecord{1, 0, 2};
constexpr TestRecord kSecondRecord{1, 2, 3};

class RelayTest : public testing::Test {
 protected:
  RelayAppendRequest make_request(size_t index, TestRecord record) const {
    RelayAppendRequest request{cluster_.make_append_request(index, record)};
    request.relay = {.waits_for_predecessor = true, .timeout_microseconds = 10'000};
    return request;
  }

  Task<RelayReply> send(size_t index, RelayAppendRequest request, Buffer payload = {}) {
    const BufferChain chain{std::move(payload)};
    const auto reply = co_await cluster_.rpc.call_with_payload(
        cluster_.servers[index].options.listen_address, request, chain);
    FIRN_CO_RETURN_IF_ERROR(reply);
    co_return reply->fields;
  }

  RelayReply call(TestRecord record, Buffer payload = {}) {
    return cluster_.world.run(send(0, make_request(0, record), std::move(payload)));
  }

  void forward_payload(TestRecord record, Buffer payload) {
    const TestServer& server = cluster_.servers[0];
    const ForwardPayloadRequest request{server.disk_id, record.get_nonce(), record.first_block};
    ASSERT_TRUE(is_success(cluster_.world.run(cluster_.rpc.call_with_payload(
        server.options.listen_address, request, {std::move(payload)}))));
  }

  void forward_payload(TestRecord record) { forward_payload(record, record.make_payload()); }

  TestCluster cluster_;
};

TEST_F(RelayTest, RelayForwardsWhileItsOwnDiskStalls) {
  cluster_.create_column(3);
  cluster_.servers[0].disk.stall(1s);
  RelayAppendRequest request = make_request(0, kFirstRecord);
  request.relay.forwards_payload = true;
  const auto relay_reply = cluster_.start_request(send(0, request, kFirstRecord.make_payload()));
  for (const size_t index : {1, 2}) {
    const RelayReply reply = cluster_.world.run(send(index, make_request(index, kFirstRecord)));
    EXPECT_EQ(reply.value().progress, AppendProgress::Synced);
  }
  EXPECT_FALSE(*relay_reply);
  cluster_.world.run_for(2s);
  EXPECT_EQ(relay_reply->value().value().progress, AppendProgress::Synced);
  for (const size_t index : {0, 1, 2}) {
    cluster_.servers[index].disk.lose_power(sim::UnsyncedWrites::Drop);
    cluster_.restart_server(index);
    EXPECT_TRUE(is_success(cluster_.verify_record(index, kFirstRecord)));
  }
}

TEST_F(RelayTest, RecordsAreAppendedInBlockOrderAfterTheirTimeouts) {
  cluster_.create_column(1);
  EXPECT_EQ(call(kFirstRecord).value().progress, AppendProgress::PayloadMissing);
  EXPECT_EQ(call(kSecondRecord, kSecondRecord.make_payload()).value().progress,
            AppendProgress::PredecessorMissing);
  EXPECT_THAT(cluster_.list_records(0), IsEmpty());
  forward_payload(kFirstRecord);
  EXPECT_THAT(cluster_.list_records(0), ElementsAre(kFirstRecord, kSecondRecord));
  EXPECT_EQ(call(kSecondRecord).value().progress, AppendProgress::Synced);
  EXPECT_EQ(call(kFirstRecord).value().progress, AppendProgress::Synced);
}

TEST_F(RelayTest, AppendFailsOnceTheWriterHasGivenUpItsPredecessor) {
  cluster_.create_column(1);
  EXPECT_EQ(call(kFirstRecord).value().progress, AppendProgress::PayloadMissing);
  RelayAppendRequest request = make_request(0, kSecondRecord);
  request.relay.waits_for_predecessor = false;
  EXPECT_TRUE(has_error_code(cluster_.world.run(send(0, request, kSecondRecord.make_payload())),
                             ErrorCode::Conflict));
}

TEST_F(RelayTest, FenceDoesNotWaitForAPayloadAndRejectsItsAppend) {
  cluster_.create_column(1);
  const RelayAppendRequest stale_request = make_request(0, kFirstRecord);
  EXPECT_EQ(call(kFirstRecord).value().progress, AppendProgress::PayloadMissing);
  ++cluster_.state.generation;
  ASSERT_TRUE(is_success(cluster_.call(0, FenceRequest{cluster_.get_target(0)})));
  EXPECT_TRUE(cluster_.world.run(send(0, stale_request)).value().status.newer_state);
  forward_payload(kFirstRecord);
  EXPECT_TRUE(cluster_.world.run(send(0, stale_request)).value().status.newer_state);
  EXPECT_THAT(cluster_.list_records(0), IsEmpty());
}

TEST_F(RelayTest, ResultIsNotReportedForAnotherMembershipVersion) {
  cluster_.create_column(1);
  EXPECT_EQ(call(kFirstRecord).value().progress, AppendProgress::PayloadMissing);
  forward_payload(kFirstRecord);
  ++cluster_.state.membership.version;
  EXPECT_TRUE(has_error_code(call(kFirstRecord), ErrorCode::Conflict));
}

TEST_F(RelayTest, ForwardedPayloadMustMatchTheWritersChecksum) {
  cluster_.create_column(1);
  const Buffer payload = kFirstRecord.make_payload();
  payload.data()[500] ^= 1;
  forward_payload(kFirstRecord, payload);
  EXPECT_TRUE(has_error_code(call(kFirstRecord), ErrorCode::Corrupt));
}

TEST_F(RelayTest, OldestPayloadIsDroppedAtTheByteLimitAndAllExpire) {
  cluster_.add_server().options.queue_limits.append_bytes_max = 2 * kBlockBytes;
  cluster_.create_column(1);
  for (uint32_t counter = 1; counter <= 3; ++counter) {
    forward_payload({counter});
  }
  EXPECT_EQ(call({2}).value().progress, AppendProgress::Synced);
  EXPECT_EQ(call({1}).value().progress, AppendProgress::PayloadMissing);
  cluster_.world.run_for(6s);
  EXPECT_EQ(call({3}).value().progress, AppendProgress::PayloadMissing);
  EXPECT_EQ(call({3}, TestRecord{3}.make_payload()).value().progress, AppendProgress::Synced);
}

// The payloads within the limit reach the follower when it resumes, and the others never do.
TEST_F(RelayTest, RelayQueuesLimitedPayloadsForAPausedFollower) {
  cluster_.create_column(2);
  cluster_.servers[1].process.pause();
  RelayAppendRequest request = make_request(0, kFirstRecord);
  request.relay.forwards_payload = true;
  const Buffer payload = Buffer::allocate_zeroed(kMiB);
  for (int count = 0; count < 40; ++count) {
    ++request.nonce;
    EXPECT_FALSE(cluster_.world.run(send(0, request, payload)));
  }
  cluster_.servers[1].process.resume();
  cluster_.world.run_for(1s);
  const sim::Host& relay_host = cluster_.servers[0].process.get_host();
  EXPECT_EQ(cluster_.world.get_network().get_sent_bytes(relay_host) / kMiB, 16);
}

class ForwardingTest : public RelayTest {
 protected:
  ForwardingTest() { cluster_.create_column(2); }

  // The relay forwards each payload, although its own append fails.
  void relay_payloads(int count, size_t size) {
    RelayAppendRequest request = make_request(0, kFirstRecord);
    request.relay.forwards_payload = true;
    for (int index = 0; index < count; ++index) {
      request.nonce = ++nonce_;
      EXPECT_FALSE(cluster_.world.run(send(0, request, Buffer::allocate_zeroed(size))));
      cluster_.world.run_for(10ms);
    }
  }

  uint64_t get_sent_bytes(size_t index) {
    return cluster_.world.get_network().get_sent_bytes(cluster_.servers[index].process.get_host());
  }

  uint64_t nonce_ = 0;
};

TEST_F(ForwardingTest, FollowerAnswersEveryFifthLargePayload) {
  relay_payloads(1, kMiB);
  const uint64_t previous_bytes = get_sent_bytes(1);
  relay_payloads(40, kMiB);
  EXPECT_EQ(get_sent_bytes(0) / kMiB, 41);
  EXPECT_EQ(get_sent_bytes(1) - previous_bytes, 8 * (kFrameHeaderBytes + kFrameTagBytes));
}

TEST_F(ForwardingTest, NotificationsCountTowardTheLimitUntilALaterReply) {
  relay_payloads(1, kMiB);
  cluster_.servers[1].process.pause();
  relay_payloads(40, kMiB);
  cluster_.servers[1].process.resume();
  cluster_.world.run_for(1s);
  EXPECT_EQ(get_sent_bytes(0) / kMiB, 1 + 16);
  relay_payloads(40, kMiB);
  EXPECT_EQ(get_sent_bytes(0) / kMiB, 1 + 16 + 40);
}

TEST_F(ForwardingTest, FollowerAnswersSmallPayloadsOnceASecond) {
  relay_payloads(1, 100);
  const uint64_t previous_bytes = get_sent_bytes(1);
  relay_payloads(50, 100);
  EXPECT_EQ(get_sent_bytes(1), previous_bytes);
  cluster_.world.run_for(1s);
  relay_payloads(50, 100);
  // One reply, and a pong for the second of unanswered input.
  EXPECT_EQ(get_sent_bytes(1) - previous_bytes, 2 * (kFrameHeaderBytes + kFrameTagBytes));
}

}  // namespace
}  // namespace firn::storage
