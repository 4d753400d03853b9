// A disk is restored from an image that a column without a record keeps full.
#include <gmock/gmock.h>

#include "base/checksum.h"
#include "controller/disk_loss.h"
#include "simulation/cluster/filler_column.h"
#include "simulation/scenarios/scenario.h"

namespace firn::sim {
namespace {

class FullImageTest : public testing::Test, public Scenario {
 protected:
  static ClusterOptions get_options(size_t server_count) {
    ClusterOptions options = get_default_options(server_count);
    options.disk_bytes = 32 * kMiB;
    options.volume.undurable_bytes_max = kMiB;
    options.controller.rebalance_interval = 0s;
    return options;
  }

  explicit FullImageTest(size_t server_count = 3) : Scenario(get_options(server_count), 8 * kMiB) {}

  void empty_disk(size_t server_index) {
    ASSERT_TRUE(is_success(world.run(drop_filler_column(cluster, get_server(server_index)))));
  }

  void restore_image(size_t server_index, const Disk::Image& image) {
    Node& server = get_server(server_index);
    Cluster::kill_node(server);
    server.disks[0]->restore_snapshot(image);
    cluster.start_node(server);
  }

  // Saves data that the returned full image of server0 lacks.
  Disk::Image save_data_after_full_image() {
    EXPECT_TRUE(is_success(world.run(create_filler_column(cluster, get_server(0)))));
    Disk::Image image = get_server(0).disks[0]->take_snapshot();
    empty_disk(0);
    world.run_for(2s);
    EXPECT_TRUE(is_success(world.run(guest.write_sequentially(5s))));
    EXPECT_TRUE(verify_and_sync(guest));
    return image;
  }

  std::vector<std::string> get_problem_codes() {
    const ClusterHealth health = world.run(cluster.get_health()).value();
    std::vector<std::string> codes;
    std::ranges::transform(health.problems, std::back_inserter(codes), &ClusterProblem::code);
    return codes;
  }
};

TEST_F(FullImageTest, RecoveryWaitsForTheOnlyCompleteMember) {
  const Disk::Image empty_image = get_server(1).disks[0]->take_snapshot();
  const Disk::Image full_image = save_data_after_full_image();
  Cluster::cut_power(get_agent(0));
  restore_image(0, full_image);
  world.run_for(5s);
  EXPECT_THAT(get_problem_codes(), testing::Contains("disk_catching_up"));
  EXPECT_EQ(world.run(cluster.get_health()).value().degraded_column_count, 1);

  Cluster::kill_node(get_server(2));
  restore_image(1, empty_image);
  EXPECT_FALSE(world.run(volume.attach_volume(get_agent(1), true)));
  cluster.start_node(get_server(2));
  empty_disk(0);
  EXPECT_TRUE(verify_recovery());
}

TEST_F(FullImageTest, GuestKeepsRunningAndTheMemberReturnsWithItsSpace) {
  restore_image(0, save_data_after_full_image());
  world.run_for(1min);
  EXPECT_EQ(volume.read_record().columns[0].count_members(MemberState::Active), 2);
  EXPECT_TRUE(is_success(world.run(guest.write_sequentially(5s))));
  EXPECT_TRUE(verify_and_sync(guest));
  empty_disk(0);
  EXPECT_TRUE(wait_until_repaired());
}

TEST_F(FullImageTest, WriterKeepsASilentMemberActiveBesideAnIncompleteOne) {
  const Disk::Image empty_image = get_server(1).disks[0]->take_snapshot();
  const Disk::Image full_image = save_data_after_full_image();
  Cluster::kill_node(cluster.get_node(Role::Controller, 0));
  restore_image(0, full_image);
  world.run_for(2s);
  Cluster::kill_node(get_server(2));
  world.run_for(5s);
  EXPECT_EQ(volume.read_record().columns[0].count_members(MemberState::Active), 3);
  EXPECT_THAT(get_problem_codes(), testing::Contains("column_needs_operator"));

  Cluster::cut_power(get_agent(0));
  restore_image(1, empty_image);
  EXPECT_FALSE(world.run(volume.attach_volume(get_agent(1), true)));
  cluster.start_node(get_server(2));
  empty_disk(0);
  EXPECT_TRUE(verify_recovery());
}

TEST_F(FullImageTest, ControllerKeepsAMissingMemberActiveBesideAnIncompleteOne) {
  const Disk::Image image = save_data_after_full_image();
  ASSERT_TRUE(is_success(world.run(volume.detach_volume())));
  Cluster::kill_node(get_server(2));
  restore_image(0, image);
  world.run_for(12min);
  EXPECT_EQ(volume.read_record().columns[0].count_members(MemberState::Active), 3);
  cluster.start_node(get_server(2));
  empty_disk(0);
  EXPECT_TRUE(wait_until_repaired());
}

TEST_F(FullImageTest, MemberThatLacksBlocksIsNoRemainingCopy) {
  restore_image(0, save_data_after_full_image());
  world.run_for(2s);
  Cluster::kill_node(get_server(1));
  Cluster::kill_node(get_server(2));
  Process& client = cluster.get_client();
  const Result<void> checked =
      world.run(check_disk_loss({client, client.get_metadata_store(), cluster.get_rpc()},
                                {get_server(1).disk_ids[0], get_server(2).disk_ids[0]}));
  EXPECT_TRUE(has_error_code(checked, ErrorCode::Conflict));
}

TEST_F(FullImageTest, MemberFetchesAnAppendThatTheOthersReceivedAfterItsCatchUp) {
  ASSERT_TRUE(is_success(world.run(volume.detach_volume())));
  world.run_for(5s);
  Cluster::kill_node(cluster.get_node(Role::Controller, 0));
  const VolumeRecord record = volume.read_record();
  const ColumnState state{record.generation + 1, record.columns[0]};
  const auto get_target = [&](size_t server_index) {
    return ReplicaTarget{get_server(server_index).disk_ids[0], {record.id, 0}, state};
  };
  const ExtentId extent_id{state.generation, 1};
  const BufferChain payload(1, Buffer::copy_from(as_byte_span("record")));
  const auto append_record = [&](size_t server_index) {
    const AppendRequest request{.target = get_target(server_index),
                                .extent_id = extent_id,
                                .kind = ExtentKind::Cold,
                                .checksum = compute_checksum(payload.front().get_span())};
    EXPECT_TRUE(is_success(world.run(cluster.get_rpc().call_with_payload(
        get_server(server_index).get_address(), request, payload))));
  };
  const Disk::Image image = get_server(0).disks[0]->take_snapshot();
  append_record(0);
  restore_image(0, image);
  world.run_for(1s);
  append_record(1);
  append_record(2);

  const PutManifestRequest request{
      .target = get_target(0), .manifest = {extent_id, {}, {{extent_id, 0, ExtentKind::Cold, 1}}}};
  ASSERT_TRUE(is_success(world.run(cluster.call(get_server(0), request, 1s))));
  world.run_for(1s);
  const ReadBlocksRequest read{get_target(0).disk_id, {record.id, 0}, extent_id, 0, 1};
  const BufferChain no_payload;
  EXPECT_TRUE(is_success(world.run(
      cluster.get_rpc().call_with_payload(get_server(0).get_address(), read, no_payload))));
}

struct SlowRedirectTest : testing::Test, Scenario {
  static ClusterOptions get_options() {
    ClusterOptions options = get_default_options(3);
    options.volume.redirect_deadline_min = 1s;
    return options;
  }

  SlowRedirectTest() : Scenario(get_options()) {}
};

// The writer sees no error: server0 has answered, and its end reaches the writer only later.
TEST_F(SlowRedirectTest, WriteIsNotSavedByAMemberThatHasSinceReturnedAsAnOldImage) {
  ASSERT_TRUE(verify_and_sync(guest));
  Network& network = world.get_network();
  const Disk::Image image = get_server(0).disks[0]->take_snapshot();
  network.block_link(get_agent(0).get_host(), get_server(1).get_host());
  network.block_link(get_agent(0).get_host(), get_server(2).get_host());
  guest.submit_request({nbd::Command::Write, 0, 8});
  world.run_for(10ms);
  network.block_link(get_server(0).get_host(), get_agent(0).get_host());
  Cluster::kill_node(get_server(0));
  get_server(0).disks[0]->restore_snapshot(image);
  cluster.start_node(get_server(0));
  world.run_for(200ms);
  network.unblock_link(get_agent(0).get_host(), get_server(1).get_host());
  network.unblock_link(get_agent(0).get_host(), get_server(2).get_host());
  world.run_for(10ms);
  EXPECT_GT(world.run(guest.get_status()).value().undurable_bytes, 0);
  network.heal_partitions();
  EXPECT_TRUE(verify_and_sync(guest));
  EXPECT_TRUE(verify_recovery());
}

struct FullImageWithSpareTest : FullImageTest {
  FullImageWithSpareTest() : FullImageTest(4) {}
};

TEST_F(FullImageWithSpareTest, MemberThatCannotCatchUpIsReplaced) {
  const Disk::Image image = save_data_after_full_image();
  ASSERT_TRUE(is_success(world.run(volume.detach_volume())));
  restore_image(0, image);
  world.run_for(2min);
  EXPECT_THAT(get_problem_codes(), testing::Not(testing::Contains("disk_catching_up")));
  for (const ColumnMembership& column : volume.read_record().columns) {
    EXPECT_EQ(column.count_members(MemberState::Active), 3);
    EXPECT_EQ(column.find_member(get_server(0).disk_ids[0]), nullptr);
  }
}

}  // namespace
}  // namespace firn::sim
