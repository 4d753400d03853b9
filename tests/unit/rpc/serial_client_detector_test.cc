#include "rpc/serial_client_detector.h"

#include <gtest/gtest.h>

namespace firn {
namespace {

class SerialClientDetectorTest : public testing::Test {
 protected:
  // Returns how many of the replies are followed by polling.
  int count_polls(int request_count, Duration gap, size_t bytes = 16 * kKiB, bool is_alone = true) {
    int poll_count = 0;
    for (int index = 0; index < request_count; ++index) {
      detector.record_request(bytes, is_alone, now += gap);
      poll_count += detector.record_reply(now += 400us) ? 1 : 0;
    }
    return poll_count;
  }

  SerialClientDetector detector;
  TimePoint now;
};

TEST_F(SerialClientDetectorTest, ALoopKeepsItsStatusThroughOnePause) {
  EXPECT_GT(count_polls(30, 100us), 20);
  EXPECT_EQ(count_polls(1, 1s), 1);
  EXPECT_EQ(count_polls(30, 100us), 30);
  EXPECT_LE(count_polls(30, 1ms), 2);
}

TEST_F(SerialClientDetectorTest, IgnoresLargeOverlappingAndIrregularRequests) {
  EXPECT_EQ(count_polls(100, 100us, kMiB), 0);
  EXPECT_EQ(count_polls(100, 100us, 16 * kKiB, false), 0);
  for (int round = 0; round < 100; ++round) {
    EXPECT_EQ(count_polls(4, 100us) + count_polls(1, 1ms), 0);
  }
}

}  // namespace
}  // namespace firn
