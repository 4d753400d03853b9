#include "runtime/uring/disk_poll_policy.h"

#include <gtest/gtest.h>

namespace firn {
namespace {

constexpr size_t kSmallBytes = 16 * kKiB;

struct DiskPollPolicyTest : testing::Test {
  // Returns whether the loop polled for the transfer.
  bool run_transfer(Duration latency, size_t size = kSmallBytes) {
    const bool is_polled = policy.start_transfer(history, size);
    EXPECT_EQ(policy.get_poll_end_time(now) > now, is_polled);
    policy.end_transfer(is_polled);
    policy.record_latency(history, size, latency);
    EXPECT_EQ(policy.get_poll_end_time(now), now) << "an idle loop must not poll";
    now += latency;
    return is_polled;
  }

  DiskPollPolicy policy{200us};
  DiskPollPolicy::History history;
  TimePoint now;
};

TEST_F(DiskPollPolicyTest, PollsOnlyForSmallTransfersOfAFastDisk) {
  EXPECT_TRUE(run_transfer(80us));
  EXPECT_FALSE(run_transfer(80us, kMiB));
  for (int count = 0; count < 100; ++count) {
    EXPECT_EQ(run_transfer(5ms), count < 2);
  }
  for (int count = 0; count < 100; ++count) {
    EXPECT_EQ(run_transfer(80us), count >= 8);
  }
}

TEST_F(DiskPollPolicyTest, StalledTransferIsPolledOnce) {
  ASSERT_TRUE(policy.start_transfer(history, kSmallBytes));
  EXPECT_EQ(policy.get_poll_end_time(now), now + 200us);
  EXPECT_LE(policy.get_poll_end_time(now + 1s), now + 1s);
}

TEST_F(DiskPollPolicyTest, DoesNotPollForTheEndOfABurst) {
  for (int count = 0; count < 12; ++count) {
    ASSERT_TRUE(policy.start_transfer(history, kSmallBytes));
  }
  for (int count = 0; count < 11; ++count) {
    EXPECT_EQ(policy.get_poll_end_time(now), now);
    policy.end_transfer(true);
  }
  ASSERT_TRUE(policy.start_transfer(history, kSmallBytes));
  EXPECT_EQ(policy.get_poll_end_time(now), now + 200us);
}

TEST_F(DiskPollPolicyTest, PollsForAnExpectedRequestForAtMostItsDuration) {
  policy.expect_request(now, 1s);
  EXPECT_EQ(policy.get_poll_end_time(now), now + 200us);
  EXPECT_LE(policy.get_poll_end_time(now + 1ms), now + 1ms);
}

TEST_F(DiskPollPolicyTest, ZeroDurationDisablesPolling) {
  policy = DiskPollPolicy(0ns);
  policy.expect_request(now, 1s);
  EXPECT_EQ(policy.get_poll_end_time(now), now);
  EXPECT_FALSE(run_transfer(1us));
}

}  // namespace
}  // namespace firn
