#include "operations/cluster_summary.h"

#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <gmock/gmock.h>

namespace firn {
namespace {

using testing::HasSubstr;
using testing::Not;

Json make_status() {
  Json status = Json::parse(R"({
    "health": "error", "problems": [], "controller": "controller0", "volume_count": 3000,
    "attached_volume_count": 3000, "column_count": 129000, "degraded_column_count": 38000,
    "moving_column_count": 190, "disk_count": 2000, "up_disk_count": 1800,
    "draining_disk_count": 1, "lost_disk_count": 0})");
  status.update({{"degraded_bytes", 400 * kTiB},
                 {"moving_bytes", 2 * kTiB},
                 {"copied_bytes_per_second", 40 * kGiB},
                 {"capacity_bytes", 8000 * kTiB},
                 {"live_percent", 41.5},
                 {"open_bytes", 100 * kTiB},
                 {"pending_bytes", 100 * kGiB},
                 {"unknown_bytes", 0},
                 {"writable_bytes", 1200 * kTiB},
                 {"rebuild_headroom_bytes", 1000 * kTiB},
                 {"used_bytes", 4000 * kTiB}});
  return status;
}

std::vector<std::string> make_names(const std::string& prefix, size_t count) {
  std::vector<std::string> names;
  names.reserve(count);
  for (size_t index = 0; index < count; ++index) {
    names.push_back(fmt::format("{}{:04}", prefix, index));
  }
  return names;
}

TEST(ClusterSummaryTest, StatusOfAFleetWithManyProblemsFitsOnOneScreen) {
  Json status = make_status();
  const std::vector<std::string> codes = make_names("code", 10);
  for (size_t index = 0; index < 100; ++index) {
    status["problems"].push_back(
        {{"severity", "error"},
         {"code", codes[index % codes.size()]},
         {"message", fmt::format("{}", fmt::join(make_names("word", 40 + index), " "))},
         {"disks", make_names("storage-server-000/disk-with-a-long-name", 2000)},
         {"volumes", make_names(std::string(59, 'v'), 3000)}});
  }
  const std::string text = format_cluster_status(status, false);
  const std::vector<std::string> lines = absl::StrSplit(text, '\n');
  EXPECT_LE(lines.size(), 24) << text;
  EXPECT_THAT(lines, testing::Each(testing::SizeIs(testing::Le(100))));
  for (const std::string& code : codes) {
    EXPECT_THAT(text, HasSubstr(code + ": 2000 disks, 3000 volumes, 10 reports"));
  }
  EXPECT_THAT(text, Not(HasSubstr("v2999")));
  EXPECT_THAT(format_cluster_status(status, true), HasSubstr("v2999"));
}

TEST(ClusterSummaryTest, StatusEstimatesTheRemainingRepairTime) {
  Json status = make_status();
  EXPECT_THAT(format_cluster_status(status, false), HasSubstr("40.0 GiB/s, about 2.9 h left"));
  status["degraded_column_count"] = status["moving_column_count"] = 0;
  EXPECT_THAT(format_cluster_status(status, false), Not(HasSubstr("repair")));
}

}  // namespace
}  // namespace firn
