#include "config/cgroup_limit.h"

#include <gtest/gtest.h>

#include <cstdlib>

namespace firn {
namespace {

class CgroupLimitTest : public testing::Test {
 protected:
  CgroupLimitTest() { FIRN_CHECK(::mkdtemp(directory_.data()) != nullptr); }
  ~CgroupLimitTest() override { EXPECT_TRUE(remove_path(directory_)); }

  void write_limit(const Path& relative_path, std::string_view content) {
    const Path path = directory_ / relative_path;
    ASSERT_TRUE(ensure_directory(path.parent_path()));
    ASSERT_TRUE(write_file(path, content, 0644, SyncMode::Unsynced));
  }

  std::string directory_ = testing::TempDir() + "cgroup-XXXXXX";
};

TEST_F(CgroupLimitTest, TakesTheLowestLimitOfAGroupAndItsAncestors) {
  constexpr std::string_view kMembership = "0::/system.slice/agent.service\n";
  write_limit("system.slice/agent.service/memory.max", "max\n");
  write_limit("user.slice/memory.max", "1\n");
  EXPECT_EQ(read_cgroup_memory_limit(kMembership, directory_), UINT64_MAX);
  write_limit("system.slice/memory.max", "3000\n");
  EXPECT_EQ(read_cgroup_memory_limit(kMembership, directory_), 3000);
  write_limit("system.slice/agent.service/memory.high", "2000\n");
  EXPECT_EQ(read_cgroup_memory_limit(kMembership, directory_), 2000);
}

TEST_F(CgroupLimitTest, ReadsTheRootOfAContainerWithVersion1) {
  write_limit("memory/memory.limit_in_bytes", "5000\n");
  EXPECT_EQ(read_cgroup_memory_limit("5:cpu:/\n4:memory:/docker/a:b\n0::/\n", directory_), 5000);
}

}  // namespace
}  // namespace firn
