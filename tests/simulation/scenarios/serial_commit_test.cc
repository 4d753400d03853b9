// Durable commits that follow each other directly stay on one column for a bounded run.
#include <set>

#include "simulation/scenarios/scenario.h"

namespace firn::sim {
namespace {

class SerialCommitTest : public testing::Test {
 protected:
  static constexpr size_t kServerCount = 9;
  static constexpr uint32_t kWriteSectors = 32;

  // Returns the servers that have stored the commit.
  std::set<size_t> run_commit() {
    const std::vector<uint64_t> previous_bytes = list_written_bytes();
    scenario.guest.submit_request({nbd::Command::Write, next_sector, kWriteSectors, true});
    next_sector += kWriteSectors;
    EXPECT_TRUE(scenario.world.run(scenario.guest.wait_until_idle(10s)));
    const std::vector<uint64_t> bytes = list_written_bytes();
    std::set<size_t> server_indexes;
    for (size_t index = 0; index < kServerCount; ++index) {
      if (bytes[index] >= previous_bytes[index] + (kWriteSectors * kSectorBytes)) {
        server_indexes.insert(index);
        ++commit_counts[index];
      }
    }
    return server_indexes;
  }

  int count_column_changes(int commit_count, Duration pause) {
    int change_count = 0;
    std::set<size_t> previous_indexes = run_commit();
    for (int count = 0; count < commit_count; ++count) {
      if (pause > 0ns) {
        scenario.world.run_for(pause);
      }
      const std::set<size_t> indexes = run_commit();
      change_count += std::exchange(previous_indexes, indexes) != indexes ? 1 : 0;
    }
    return change_count;
  }

  std::vector<uint64_t> list_written_bytes() {
    std::vector<uint64_t> bytes(kServerCount);
    for (size_t index = 0; index < kServerCount; ++index) {
      bytes[index] = scenario.get_server(index).disks[0]->get_counters().data_written_bytes;
    }
    return bytes;
  }

  Scenario scenario{Scenario::get_default_options(kServerCount), 32 * kMiB, FlushMode::Durable};
  uint32_t next_sector = 0;
  std::array<int, kServerCount> commit_counts{};
};

TEST_F(SerialCommitTest, ALoopChangesItsColumnRarelyAndOverloadsNoDisk) {
  EXPECT_LT(count_column_changes(1800, 0ns), 180);
  // A disk is in three of nine columns. Each has a tolerance of 26 commits, which a run doubles.
  for (const int commit_count : commit_counts) {
    EXPECT_LE(commit_count, 600 + (3 * 2 * 26));
    EXPECT_GE(commit_count, 200);
  }
}

TEST_F(SerialCommitTest, ALoopAvoidsASlowDiskAndStillChangesItsColumnRarely) {
  scenario.get_server(0).disks[0]->get_conditions().latency = {8ms, 8ms};
  count_column_changes(400, 0ns);
  commit_counts.fill(0);
  EXPECT_LT(count_column_changes(500, 0ns), 50);
  EXPECT_LT(commit_counts[0], 10);
}

TEST_F(SerialCommitTest, CommitsWithPausesVisitTheColumnsInTurn) {
  EXPECT_GT(count_column_changes(100, 1ms), 60);
}

}  // namespace
}  // namespace firn::sim
