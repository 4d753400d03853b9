#include "storage/read_error_history.h"

#include <gtest/gtest.h>

namespace firn::storage {
namespace {

const Error kError{ErrorCode::Io, "cannot read"};
constexpr TimePoint kStartTime{};

TEST(ReadErrorHistoryTest, RetriesOfOneBadRangeAreOneFault) {
  ReadErrorHistory history;
  history.record_error(kStartTime, 8 * kMiB, 4 * kMiB, kError);
  for (uint64_t offset = 8 * kMiB; offset < 12 * kMiB; offset += 4 * kKiB) {
    history.record_error(kStartTime + 5s, offset, 4 * kKiB, kError);
  }
  EXPECT_EQ(history.get_error_count(), 1025);
  EXPECT_EQ(history.count_recent_faults(kStartTime + 5s), 1);
}

TEST(ReadErrorHistoryTest, DistantOrLaterErrorsAreFaultsForAnHour) {
  ReadErrorHistory history;
  history.record_error(kStartTime, 8 * kMiB, 4 * kKiB, kError);
  history.record_error(kStartTime, 0, 4 * kKiB, kError);
  history.record_error(kStartTime + 2min, 0, 4 * kKiB, kError);
  EXPECT_EQ(history.count_recent_faults(kStartTime + 2min), 3);
  EXPECT_EQ(history.count_recent_faults(kStartTime + 61min), 1);
  EXPECT_EQ(history.count_recent_faults(kStartTime + 62min), 0);
}

TEST(ReadErrorHistoryTest, KeepsALimitedNumberOfFaults) {
  ReadErrorHistory history;
  for (uint64_t index = 0; index <= ReadErrorHistory::kFaultCountMax; ++index) {
    history.record_error(kStartTime, index * kGiB, 4 * kKiB, kError);
  }
  EXPECT_EQ(history.count_recent_faults(kStartTime), ReadErrorHistory::kFaultCountMax);
}

}  // namespace
}  // namespace firn::storage
