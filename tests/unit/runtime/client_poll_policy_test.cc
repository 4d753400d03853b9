#include "runtime/uring/client_poll_policy.h"

#include <gtest/gtest.h>

#include <array>

namespace firn {
namespace {

struct ClientPollPolicyTest : testing::Test {
  // Waits for `gap`, and then records an event of `client`.
  void record_event_after(Duration gap, ClientActivity& client) {
    policy.start_wait(now);
    policy.extend_wait(now += gap);
    policy.record_event(client);
  }
  Duration get_poll_duration() const { return std::max(policy.get_poll_end_time() - now, 0ns); }

  ClientPollPolicy policy{200us};
  ClientActivity client;
  TimePoint now{1h};
};

TEST_F(ClientPollPolicyTest, PollsForABusyClientUntilItPauses) {
  for (int count = 0; count < 20; ++count) {
    record_event_after(50us, client);
  }
  EXPECT_EQ(get_poll_duration(), 200us);
  policy.extend_wait(now += 150us);
  EXPECT_EQ(get_poll_duration(), 50us);
  policy.extend_wait(now += 50us);
  EXPECT_EQ(get_poll_duration(), 0us);
}

TEST_F(ClientPollPolicyTest, DoesNotPollForManyLightClients) {
  std::array<ClientActivity, 100> clients;
  for (size_t count = 0; count < 1000; ++count) {
    // A write and its flush.
    record_event_after(50us, clients[count % clients.size()]);
    record_event_after(20us, clients[count % clients.size()]);
    policy.expect_completion(now, 300us);
    if (count >= clients.size()) {
      ASSERT_EQ(get_poll_duration(), 0us) << count;
    }
  }
}

TEST_F(ClientPollPolicyTest, PollsForTheCompletionsOfAClosedLoopOnFastDisks) {
  for (int count = 0; count < 20; ++count) {
    record_event_after(300us, client);
  }
  ASSERT_EQ(get_poll_duration(), 0us);
  policy.expect_completion(now, 5ms);
  EXPECT_EQ(get_poll_duration(), 0us);
  policy.expect_completion(now, 300us);
  EXPECT_EQ(get_poll_duration(), 600us);
}

TEST_F(ClientPollPolicyTest, LightClientBesideABusyOneBecomesInactive) {
  ClientActivity light_client;
  record_event_after(1s, light_client);
  EXPECT_FALSE(policy.is_inactive(light_client));
  for (int count = 0; count < 30; ++count) {
    record_event_after(50us, client);
  }
  EXPECT_TRUE(policy.is_inactive(light_client));
  EXPECT_FALSE(policy.is_inactive(client));
  record_event_after(10us, light_client);
  EXPECT_EQ(get_poll_duration(), 190us) << "the light client must not end the polling";
}

TEST_F(ClientPollPolicyTest, NeverPollsWithoutADuration) {
  policy = ClientPollPolicy(0us);
  for (int count = 0; count < 20; ++count) {
    record_event_after(1us, client);
    policy.expect_completion(now, 1us);
    ASSERT_EQ(get_poll_duration(), 0us);
  }
}

}  // namespace
}  // namespace firn
