#include "controller/space_usage.h"

#include <gmock/gmock.h>

#include <cmath>

#include "controller/cluster_health.h"
#include "controller/stop_check.h"
#include "controller/topology.h"

namespace firn {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class SpaceUsageTest : public testing::Test {
 protected:
  // Each server has one disk with 1,000 usable bytes, of which 960 are used, in three columns.
  void build_cluster(uint32_t server_count, uint64_t column_garbage_bytes,
                     uint32_t rack_count = 0) {
    cluster_ = {.controller_name = "controller0"};
    VolumeReport& volume = cluster_.volumes.emplace_back();
    volume.record = {.name = "volume", .id = 9, .lifecycle = VolumeLifecycle::Ready};
    volume.record.attachment = {5, "agent0"};
    volume.status.emplace().column_garbage_bytes.assign(server_count, column_garbage_bytes);
    for (uint32_t index = 0; index < server_count; ++index) {
      const std::string name = fmt::format("server{}", index);
      const std::string rack = rack_count == 0 ? "" : fmt::format("rack{}", index % rack_count);
      const DiskStatus status{.capacity_bytes = 1100, .used_bytes = 960, .usable_bytes = 1000};
      cluster_.disks.push_back({{index + 1, name + "/disk0", name, rack, "", 1100}, status});
      ColumnMembership& column = volume.record.columns.emplace_back();
      for (uint32_t offset = 0; offset < 3; ++offset) {
        column.members.push_back({1 + ((index + offset) % server_count)});
      }
    }
  }

  std::vector<std::string> list_problem_codes() {
    evaluate_health(cluster_);
    std::vector<std::string> codes;
    std::ranges::transform(cluster_.problems, std::back_inserter(codes), &ClusterProblem::code);
    return codes;
  }

  ClusterHealth cluster_;
};

TEST_F(SpaceUsageTest, GarbageIsWritableAndNoProblemEvenAtTheReserve) {
  build_cluster(6, 120);
  cluster_.disks[0].status->space_state = SpaceState::Full;
  EXPECT_THAT(list_problem_codes(), IsEmpty());
  EXPECT_EQ(cluster_.space.writable_bytes, 6 * (900 - 600) / 3);
  EXPECT_EQ(cluster_.space.worst_loss->headroom_bytes, std::round(((5 * 850) - (6 * 600)) / 3.0));
  EXPECT_TRUE(check_drain(cluster_, {1}));
}

TEST_F(SpaceUsageTest, CountsTheFreeSpaceOfAFileSystemOnce) {
  build_cluster(6, 120);
  for (size_t index = 0; index < cluster_.disks.size(); ++index) {
    cluster_.disks[index].status->shared_space = {index + 1, 400, 400};
  }
  EXPECT_THAT(list_problem_codes(), IsEmpty());
  EXPECT_EQ(cluster_.space.writable_bytes, 6 * (900 - 600) / 3);

  for (size_t index = 0; index < cluster_.disks.size(); ++index) {
    cluster_.disks[index].status->shared_space->file_system_id = 1 + (index / 2);
  }
  EXPECT_THAT(list_problem_codes(), ElementsAre("no_rebuild_space"));
  EXPECT_EQ(cluster_.space.writable_bytes, 6 * (720 - 600) / 3);
  EXPECT_TRUE(has_error_code(check_drain(cluster_, {1, 2}), ErrorCode::NoSpace));
}

TEST_F(SpaceUsageTest, NamesTheLargestServerThatCouldNotBeRebuilt) {
  build_cluster(6, 60);
  cluster_.disks[4].status->usable_bytes = 2000;
  EXPECT_THAT(list_problem_codes(), ElementsAre("no_rebuild_space"));
  EXPECT_THAT(cluster_.problems[0].message, testing::HasSubstr("server server4"));
  EXPECT_EQ(cluster_.space.worst_loss->headroom_bytes, std::round(((5 * 850) - (6 * 780)) / 3.0));
  EXPECT_TRUE(has_error_code(check_drain(cluster_, {5}), ErrorCode::NoSpace));
}

TEST_F(SpaceUsageTest, WarnsIfARebuildWouldFitButLeaveTooLittleForCleaning) {
  build_cluster(12, 50);  // 810 live bytes per disk, and 884 after a loss.
  EXPECT_THAT(list_problem_codes(), ElementsAre("no_rebuild_space"));
  EXPECT_TRUE(check_drain(cluster_, {1}));
  build_cluster(12, 62);  // 774 and 844.
  EXPECT_THAT(list_problem_codes(), IsEmpty());
}

TEST_F(SpaceUsageTest, DrainNeedsSpaceForTheColumnsOfASilentDisk) {
  build_cluster(4, 60);
  VolumeStatus& status = *cluster_.volumes[0].status;
  status.live_bytes = status.stored_bytes = 4 * uint64_t{260};
  cluster_.disks[0].status.reset();
  evaluate_health(cluster_);
  EXPECT_TRUE(has_error_code(check_drain(cluster_, {1}), ErrorCode::NoSpace));
}

// Disks 2 and 3 have space, but each column of disk 1 that includes both needs disk 4.
TEST_F(SpaceUsageTest, DrainNeedsSuitableSpaceOutsideTheDomainsOfThePartners) {
  build_cluster(4, 60);
  VolumeStatus& status = *cluster_.volumes[0].status;
  status.live_bytes = status.stored_bytes = 4 * uint64_t{260};
  cluster_.disks[1].status->usable_bytes = cluster_.disks[2].status->usable_bytes = 3000;
  evaluate_health(cluster_);
  EXPECT_TRUE(has_error_code(check_drain(cluster_, {1}), ErrorCode::NoSpace));

  cluster_.disks[3].status->usable_bytes = 3000;
  evaluate_health(cluster_);
  EXPECT_TRUE(check_drain(cluster_, {1}));

  cluster_.volumes[0].record.extent_blocks = cluster_.disks[3].record.extent_blocks + 1;
  EXPECT_THAT(check_drain(cluster_, {1}).error().message, testing::HasSubstr("extent_blocks"));
}

TEST_F(SpaceUsageTest, CountsTheReplicasOfADeadServer) {
  build_cluster(6, 120);
  cluster_.disks[0].status.reset();
  evaluate_health(cluster_);
  EXPECT_EQ(cluster_.space.writable_bytes, ((5 * 900) - (6 * 600)) / 3);
  EXPECT_EQ(cluster_.space.worst_loss->headroom_bytes, std::round(((4 * 850) - (6 * 600)) / 3.0));
}

TEST_F(SpaceUsageTest, TwoWorkingDomainsOfThreeTakeWritesAndOneDoesNot) {
  build_cluster(3, 120);
  cluster_.disks[0].status.reset();
  cluster_.disks[1].status->usable_bytes = 9000;
  evaluate_health(cluster_);
  EXPECT_EQ(cluster_.space.writable_bytes, 900 - 600);
  cluster_.disks[2].status.reset();
  evaluate_health(cluster_);
  EXPECT_EQ(cluster_.space.writable_bytes, 0);
}

TEST_F(SpaceUsageTest, SeparatesLiveOpenAndPendingBytes) {
  constexpr uint64_t kSlotBytes = 4 * kBlockBytes;
  build_cluster(4, 2 * kSlotBytes);
  VolumeStatus& status = *cluster_.volumes[0].status;
  status.column_allocated_bytes.assign(4, 10 * kSlotBytes);
  status.column_live_bytes.assign(4, 5 * kSlotBytes);
  cluster_.volumes.emplace_back().record = {
      .name = "deleted", .id = 10, .lifecycle = VolumeLifecycle::Deleting};
  DiskReport& disk = cluster_.disks[0];
  disk.record.extent_blocks = 4;
  disk.status->column_usages = {{{9, 0}, 11 * kSlotBytes},  // A manifest is in flight.
                                {{9, 1}, 20 * kSlotBytes},  // The disk is no member any more.
                                {{10, 0}, 40 * kSlotBytes},
                                {{11, 0}, 100 * kSlotBytes}};  // The volume has no record.
  disk.status->used_bytes = 171 * kSlotBytes;
  evaluate_health(cluster_);
  EXPECT_EQ(disk.space.live_bytes, (5 + 100) * kSlotBytes);
  EXPECT_EQ(disk.space.open_bytes, 3 * kSlotBytes);
  EXPECT_EQ(disk.space.pending_bytes, (1 + 20 + 40) * kSlotBytes);
}

TEST_F(SpaceUsageTest, ExtentsOfAVolumeWithoutCurrentSizesAreUnknown) {
  build_cluster(3, 120);
  DiskReport& disk = cluster_.disks[0];
  disk.status->column_usages = {{{9, 0}, 600}};
  disk.status->used_bytes = 600;
  VolumeReport& volume = cluster_.volumes[0];
  volume.status.reset();
  evaluate_health(cluster_);
  EXPECT_EQ(disk.space.unknown_bytes, 600);
  EXPECT_EQ(disk.space.get_occupied_bytes(), 600);
  volume.record.attachment.reset();
  evaluate_health(cluster_);
  EXPECT_EQ(disk.space.unknown_bytes, 0);
}

TEST_F(SpaceUsageTest, ColumnHasTheSizeThatItsVolumeOrItsLargestCompleteMemberStates) {
  build_cluster(4, 10);
  VolumeReport& volume = cluster_.volumes[0];
  volume.status->column_allocated_bytes = {110, 210, 310, 410};
  volume.status->column_live_bytes = {90, 190, 290, 390};
  evaluate_health(cluster_);
  EXPECT_EQ(cluster_.space_accounts.get_column_bytes({9, 1}), 200);
  EXPECT_EQ(cluster_.space_accounts.get_column_open_bytes({9, 1}), 10);

  volume.status.reset();
  volume.record.attachment.reset();
  volume.record.live_bytes = volume.record.stored_bytes = 4 * uint64_t{50};
  cluster_.disks[0].status->column_usages = {{{9, 0}, 70}};
  cluster_.disks[1].status->column_usages = {{{9, 0}, 80}};
  cluster_.disks[2].status->column_usages = {{{9, 0}, 500}};
  cluster_.disks[2].status->catching_up_column_count = 1;
  cluster_.disks[3].status->column_usages = {{{9, 0}, 600}};  // It is no member.
  evaluate_health(cluster_);
  EXPECT_EQ(cluster_.space_accounts.get_column_bytes({9, 0}), 80);
  EXPECT_EQ(cluster_.space_accounts.get_column_bytes({9, 1}), 50);
}

TEST_F(SpaceUsageTest, LaterGrowthOfADiskIsOccupiedAndLaterCleaningFreesOnlyGarbage) {
  build_cluster(3, 200);
  VolumeStatus& volume_status = *cluster_.volumes[0].status;
  volume_status.column_allocated_bytes.assign(3, 600);
  volume_status.column_live_bytes.assign(3, 400);
  DiskStatus& status = *cluster_.disks[0].status;
  status.column_usages = {{{9, 0}, 600}};
  status.used_bytes = 600;
  evaluate_health(cluster_);
  for (const auto& [used_bytes, expected_bytes] : {std::pair(650, 450), std::pair(500, 400)}) {
    status.used_bytes = used_bytes;
    EXPECT_EQ(cluster_.space_accounts.get_disk_space(1, status).get_occupied_bytes(),
              expected_bytes);
  }
}

TEST_F(SpaceUsageTest, ReportsAColumnWhoseThirdCopyFitsOnNoDisk) {
  const auto list_codes_after_loss = [&](uint64_t column_bytes) {
    build_cluster(4, 320 - column_bytes);
    VolumeStatus& status = *cluster_.volumes[0].status;
    status.column_allocated_bytes.assign(4, 320);
    status.column_live_bytes.assign(4, column_bytes);
    cluster_.disks[0].status.reset();
    return list_problem_codes();
  };
  const auto has_problem = testing::Contains("column_waits_for_space");
  EXPECT_THAT(list_codes_after_loss(220), testing::Not(has_problem));
  EXPECT_THAT(list_codes_after_loss(230), has_problem);
}

TEST_F(SpaceUsageTest, ConsidersOnlyLossesThatLeaveThreeDomains) {
  build_cluster(3, 120);
  cluster_.disks[0].status->usable_bytes = 9000;
  EXPECT_THAT(list_problem_codes(), IsEmpty());
  EXPECT_EQ(cluster_.space.writable_bytes, 900 - 600);
  EXPECT_FALSE(cluster_.space.worst_loss);
  // A server's replicas must stay in its rack.
  build_cluster(12, 120, 3);
  EXPECT_THAT(list_problem_codes(), IsEmpty());
  EXPECT_EQ(cluster_.space.worst_loss->headroom_bytes, (3 * 850) - (4 * 600));
  build_cluster(12, 80, 4);
  EXPECT_THAT(list_problem_codes(), ElementsAre("no_rebuild_space"));
  EXPECT_EQ(cluster_.space.worst_loss->name, "rack rack0");
}

TEST_F(SpaceUsageTest, GarbageCountsAsLiveUnlessItsSizeIsCurrent) {
  build_cluster(3, 120);
  VolumeReport& volume = cluster_.volumes[0];
  volume.status.reset();
  volume.record.garbage_bytes = 360;
  EXPECT_THAT(list_problem_codes(), ElementsAre("agent_unreachable", "disk_full"));
  volume.record.attachment.reset();
  EXPECT_THAT(list_problem_codes(), IsEmpty());
  volume.record.lease_wait_pending = true;
  EXPECT_THAT(list_problem_codes(), ElementsAre("disk_full"));
}

TEST_F(SpaceUsageTest, OnlyALongWaitForSpaceIsAProblem) {
  build_cluster(3, 120);
  VolumeStatus& status = *cluster_.volumes[0].status;
  for (const char* reason : {"cleaner_backlog", "cluster_full", "reserve_limit"}) {
    status.backpressure_reason = reason;
    status.backpressure_seconds = 0.05;
    EXPECT_THAT(list_problem_codes(), IsEmpty());
    status.backpressure_seconds = 1.5;
    EXPECT_THAT(list_problem_codes(), ElementsAre("backpressure"));
  }
}

TEST_F(SpaceUsageTest, ReplacementsLevelTheLiveDataOfWellFilledDisks) {
  build_cluster(4, 0);
  const VolumeRecord& volume = cluster_.volumes[0].record;
  Topology topology(list_disk_records(cluster_));
  topology.add_usable_disk(cluster_.disks[2].record, 810);
  topology.add_usable_disk(cluster_.disks[3].record, 700);
  topology.add_volume_load(volume, 40);
  std::vector<DiskId> disk_ids(4);
  std::ranges::generate(disk_ids,
                        [&] { return topology.assign_replacement(volume, {}, {1, 2}).value(); });
  EXPECT_THAT(disk_ids, ElementsAre(4, 4, 4, 3));
}

TEST_F(SpaceUsageTest, ReplacementIsAnyDiskIfThePreferredOnesMayLackSpace) {
  build_cluster(12, 0);
  const VolumeRecord& volume = cluster_.volumes[0].record;
  Topology topology(list_disk_records(cluster_));
  for (const DiskReport& disk : cluster_.disks) {
    topology.add_usable_disk(disk.record, 780);
  }
  topology.add_volume_load(volume, 90);
  std::set<DiskId> disk_ids;
  for (int index = 0; index < 10; ++index) {
    disk_ids.insert(topology.assign_replacement(volume, {}, {1, 2}).value());
  }
  EXPECT_EQ(disk_ids.size(), 10);
}

}  // namespace
}  // namespace firn
