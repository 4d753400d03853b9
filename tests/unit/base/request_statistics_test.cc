#include "base/request_statistics.h"

#include <gtest/gtest.h>

namespace firn {
namespace {

TEST(RequestStatisticsTest, DifferenceCoversOnlyLaterRequests) {
  RequestStatistics statistics;
  statistics.add_requests(100us, 1000, 1000);
  const RequestStatistics earlier = statistics;
  statistics.add_requests(1ms, 98, 30);
  statistics.add_requests(3s, 2, 10);
  const RequestStatistics difference = statistics.subtract(earlier);
  EXPECT_EQ(difference.completed_count, 100);
  EXPECT_EQ(difference.completed_bytes, 40);
  EXPECT_NEAR(difference.get_mean_seconds(), 0.06098, 1e-9);
  EXPECT_EQ(difference.get_quantile_bound_seconds(0.5), 0.001);
  EXPECT_EQ(difference.get_quantile_bound_seconds(0.99), 4);
}

TEST(RequestStatisticsTest, RestartedCountersAreNotSubtracted) {
  RequestStatistics earlier;
  earlier.add_requests(1ms, 10, 0);
  RequestStatistics restarted;
  restarted.add_requests(1s, 20, 0);
  EXPECT_EQ(restarted.subtract(earlier).completed_count, 20);
  EXPECT_EQ(earlier.subtract(earlier).get_quantile_bound_seconds(0.99), 0);
}

}  // namespace
}  // namespace firn
