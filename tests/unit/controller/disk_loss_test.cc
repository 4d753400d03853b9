// Destructive requests act on the evidence of responding disks, and on ids.
#include "controller/disk_loss.h"

#include <gmock/gmock.h>

#include "runtime/concurrency.h"
#include "unit/controller/cluster_fixture.h"

namespace firn {
namespace {

class DiskLossTest : public ClusterFixture {
 protected:
  void SetUp() override {
    start_cluster(3, 1);
    ASSERT_TRUE(create_volume("volume"));
    append_extents();
    controller_process_.kill();
  }

  Task<Result<void>> start_declaration(std::set<DiskId> disk_ids) {
    return declare_disks_lost({client_, client_.get_metadata_store(), rpc_}, std::move(disk_ids));
  }

  void expect_refusal(const std::set<DiskId>& disk_ids) {
    const Result<void> result = world_.run(start_declaration(disk_ids));
    ASSERT_TRUE(has_error_code(result, ErrorCode::Conflict));
    EXPECT_THAT(result.error().message, testing::HasSubstr("these volumes: volume;"));
    for (const DiskId disk_id : disk_ids) {
      EXPECT_NE(read_disk(disk_id).state, DiskState::Lost);
      EXPECT_FALSE(read_disk(disk_id).draining);
    }
  }
};

TEST_F(DiskLossTest, RefusesTheWholeRequestIfItCoversEveryCopy) {
  expect_refusal({get_disk_id(0), get_disk_id(1), get_disk_id(2)});
  ASSERT_TRUE(world_.run(start_declaration({get_disk_id(0), get_disk_id(1)})));
  EXPECT_EQ(read_disk(get_disk_id(0)).state, DiskState::Lost);
  EXPECT_EQ(read_disk(get_disk_id(1)).state, DiskState::Lost);
}

TEST_F(DiskLossTest, CountsNoSilentMember) {
  kill_server(1);
  kill_server(2);
  expect_refusal({get_disk_id(0)});
  // N1101: one of three servers cannot confirm that the remaining member is still active.
  expect_refusal({get_disk_id(1), get_disk_id(2)});
  start_server(1);
  world_.run_for(10s);
  EXPECT_TRUE(world_.run(start_declaration({get_disk_id(1), get_disk_id(2)})));
}

TEST_F(DiskLossTest, CountsNoRestartedMemberThatHasComparedWithNobody) {
  for (size_t index = 0; index < 3; ++index) {
    kill_server(index);
  }
  start_server(0);
  world_.run_for(10s);
  expect_refusal({get_disk_id(1), get_disk_id(2)});
}

// N1175.
TEST_F(DiskLossTest, AdvisesNoDataLossWhileTwoMembersCatchUp) {
  for (size_t index = 0; index < 3; ++index) {
    kill_server(index);
  }
  start_server(0);
  start_server(1);
  const Result<void> result = world_.run(start_declaration({get_disk_id(2)}));
  ASSERT_TRUE(has_error_code(result, ErrorCode::Conflict));
  EXPECT_THAT(result.error().message, testing::HasSubstr("still catching up"));
  EXPECT_THAT(result.error().message, testing::Not(testing::HasSubstr("--allow-data-loss")));
  world_.run_for(5s);
  EXPECT_TRUE(world_.run(start_declaration({get_disk_id(2)})));
}

TEST_F(DiskLossTest, CountsNoAbsentMember) {
  mark_absent(get_disk_id(2));
  kill_server(1);
  expect_refusal({get_disk_id(0)});
}

TEST_F(DiskLossTest, CountsNoMemberThatLacksTheColumn) {
  const VolumeRecord volume = read_volume();
  for (uint32_t index = 0; index < volume.columns.size(); ++index) {
    const DropColumnRequest request{
        {get_disk_id(2), {volume.id, index}, {std::numeric_limits<Generation>::max(), {}}}};
    ASSERT_TRUE(call_address(read_disk(get_disk_id(2)).address, request));
  }
  expect_refusal({get_disk_id(0), get_disk_id(1)});
}

TEST_F(DiskLossTest, ConcurrentRequestsKeepOneOfTheLastTwoCopies) {
  kill_server(2);
  std::array<std::optional<Result<void>>, 2> results;
  const auto declare_both = [&]() -> Task<Result<void>> {
    Condition finished;
    TaskScope scope;
    for (size_t index = 0; index < results.size(); ++index) {
      scope.spawn(store_result(start_declaration({get_disk_id(index)}), results[index], finished));
    }
    co_await scope.join();
    co_return {};
  };
  ASSERT_TRUE(world_.run(declare_both()));
  EXPECT_FALSE(*results[0] && *results[1]);
  for (size_t index = 0; index < results.size(); ++index) {
    EXPECT_EQ(read_disk(get_disk_id(index)).state == DiskState::Lost, results[index]->has_value());
  }
}

using VolumeDeletionTest = ClusterFixture;

TEST_F(VolumeDeletionTest, RepeatedRequestKeepsANewVolumeOfTheSameName) {
  start_cluster(3, 1);
  ASSERT_TRUE(create_volume("volume"));
  const DeleteVolumeRequest request{"volume", read_volume().id};
  const auto leader = world_.run(find_record<ControllerRecord>(
      client_.get_metadata_store(), std::string(ControllerRecord::kLeaderName)));
  const std::string address = leader.value().value().address;
  ASSERT_TRUE(call_address(address, request));
  ASSERT_TRUE(create_volume("volume"));
  EXPECT_TRUE(has_error_code(call_address(address, request), ErrorCode::NotFound));
  EXPECT_EQ(read_volume().lifecycle, VolumeLifecycle::Ready);
}

}  // namespace
}  // namespace firn
