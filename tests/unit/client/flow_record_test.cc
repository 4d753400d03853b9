#include "client/flow_record.h"

#include <gtest/gtest.h>

#include <deque>

#include "base/random.h"
#include "client/disk_client.h"

namespace firn {
namespace {

constexpr uint64_t kAppendBytes = 64 * kKiB;

class FlowRecordTest : public testing::Test {
 protected:
  void begin_append() { record.begin_request(requests.emplace_back(), kAppendBytes, now); }

  void sync_oldest_append() {
    record.record_synced_append(requests.front(), 100ms, now);
    record.end_request(requests.front(), now);
    requests.pop_front();
  }

  // Keeps the window full for a disk that needs `service_time` per append and `delay` to answer.
  // Returns the latency of the last append.
  Duration saturate_disk(Duration service_time, Duration delay = 0ns) {
    Duration latency{};
    for (int count = 0; count < 2000; ++count) {
      while (record.has_window() && record.has_capacity(now)) {
        begin_append();
      }
      now = std::max(now + service_time, requests.front().send_time + delay);
      latency = now - requests.front().send_time;
      sync_oldest_append();
    }
    return latency;
  }

  TimePoint now = TimePoint() + 1h;
  FlowRecord record;
  std::deque<FlowRecord::Request> requests;
};

TEST_F(FlowRecordTest, WindowKeepsTheQueueNearTheTargetAsTheRateChanges) {
  for (const Duration service_time : {2ms, 8ms, 1ms}) {
    const Duration latency = saturate_disk(service_time);
    EXPECT_GE(latency, 100ms);
    EXPECT_LE(latency, 100ms + (20 * service_time));
  }
}

TEST_F(FlowRecordTest, LatencyBelowTheTargetLimitsNothing) {
  saturate_disk(8ms);
  saturate_disk(0ns, 50ms);
  EXPECT_GE(requests.size() * kAppendBytes, 15 * kMiB);
}

TEST_F(FlowRecordTest, RefusalHalvesTheCapacityForTenSeconds) {
  for (int count = 0; count < 9; ++count) {
    begin_append();
  }
  record.record_refused_append(requests.back(), now);
  record.end_request(requests.back(), now);
  requests.pop_back();
  while (!record.has_capacity(now)) {
    sync_oldest_append();
  }
  EXPECT_EQ(requests.size(), 3);
  begin_append();
  EXPECT_FALSE(record.has_capacity(now + 9s));
  EXPECT_TRUE(record.has_capacity(now + 10s));
}

TEST_F(FlowRecordTest, OnlyTheEndOfTheOldestRequestIsProgress) {
  begin_append();
  begin_append();
  begin_append();
  now += 30ms;
  record.end_request(requests.back(), now);
  EXPECT_EQ(record.get_silence(now), 30ms);
  sync_oldest_append();
  EXPECT_EQ(record.get_silence(now + 1ms), 1ms);
  sync_oldest_append();
  EXPECT_EQ(record.get_silence(now + 1s), 0ns);
}

TEST_F(FlowRecordTest, OneStallIsNoPersistentLatency) {
  for (int count = 0; count < 10; ++count) {
    begin_append();
  }
  now += 2s;
  while (!requests.empty()) {
    sync_oldest_append();
  }
  EXPECT_EQ(record.get_persistent_latency(now), 0ns);
  for (int count = 0; count < 3; ++count) {
    begin_append();
    now += 8ms;
    sync_oldest_append();
  }
  EXPECT_EQ(record.get_persistent_latency(now + 500ms), 8ms);
  EXPECT_EQ(record.get_persistent_latency(now + 520ms), 0ns);
}

TEST(DiskHealthTest, DiskIsNotSilentWhileItsServerAnswersEarlierRequests) {
  const TimePoint start_time = TimePoint() + 1h;
  LaneRecords server;
  DiskHealth health{.server_records = &server};
  std::array<FlowRecord::Request, 3> server_requests;
  FlowRecord::Request disk_request;
  server[0].begin_request(server_requests[0], 1, start_time);
  server[0].begin_request(server_requests[1], 1, start_time + 1ms);
  health.records[0].begin_request(disk_request, 1, start_time + 1ms);
  server[0].begin_request(server_requests[2], 1, start_time + 2ms);
  server[0].end_request(server_requests[0], start_time + 50ms);
  server[0].end_request(server_requests[2], start_time + 60ms);
  EXPECT_EQ(health.get_silence(RpcLane::Normal, start_time + 70ms), 20ms);
}

TEST(LaneStatisticsTest, StallTimeoutCoversFrequentDelaysButNotRareOnes) {
  for (const uint64_t interval : {10, 1000}) {
    LaneStatistics statistics;
    SeededRandom random(1);
    TimePoint now;
    for (int count = 0; count < 4000; ++count) {
      statistics.record_reply(random.generate_below(interval) == 0 ? 60ms : 1ms, true, false,
                              now += 100us);
    }
    EXPECT_EQ(statistics.get_stall_timeout() > 50ms, interval == 10);
    EXPECT_LT(statistics.get_slow_latency(), 5ms);
  }
}

TEST(LaneStatisticsTest, FastReadsShortenTheStallTimeoutOnlyWithoutAppends) {
  LaneStatistics statistics;
  TimePoint now;
  for (int count = 0; count < 40000; ++count) {
    const bool is_append = count % 200 == 0;
    statistics.record_reply(is_append ? 100ms : 1ms, is_append, false, now += 100us);
  }
  EXPECT_GT(statistics.get_stall_timeout(), 250ms);
  for (int count = 0; count < 40000; ++count) {
    statistics.record_reply(1ms, false, false, now += 100us);
  }
  EXPECT_LT(statistics.get_stall_timeout(), 10ms);
}

TEST(WindowClaimTest, HoldsBackOnlyFasterVolumesUntilAnAppendOrItsExpiry) {
  FlowRecord record;
  const TimePoint now(1s);
  record.claim_window(10, now, now + 5ms);
  record.claim_window(50, now, now + 1s);
  EXPECT_TRUE(record.is_window_claimed(20, now));
  EXPECT_FALSE(record.is_window_claimed(11, now));
  EXPECT_FALSE(record.is_window_claimed(20, now + 5ms));
  FlowRecord::Request request;
  record.begin_request(request, kMiB, now);
  EXPECT_FALSE(record.is_window_claimed(20, now));
}

TEST(TargetLatencyTest, FollowsTheLatencyOfTheDevice) {
  EXPECT_EQ(get_target_latency(1ms), 54ms);
  EXPECT_EQ(get_target_latency(300ms), 1250ms);
}

TEST(RedirectBudgetTest, AllowsOneBurstAndThenFivePercent) {
  RedirectBudget budget;
  int redirect_count = 0;
  for (int count = 0; count < 1010; ++count) {
    budget.record_first_copy(kMiB);
    redirect_count += budget.try_redirect(kMiB) ? 1 : 0;
  }
  EXPECT_EQ(redirect_count, 32 + 50);
}

}  // namespace
}  // namespace firn
