#include "metadata/record_store.h"
#include "unit/storage/storage_fixture.h"

namespace firn::storage {
namespace {

struct CatchUpTest : testing::Test, TestCluster {
  void store_volume_record() {
    const VolumeRecord record{.name = "volume",
                              .id = kTestColumnId.volume_id,
                              .lifecycle = VolumeLifecycle::Ready,
                              .generation = state.generation,
                              .columns = {state.membership}};
    ASSERT_TRUE(world.get_metadata_service().compare_and_swap(
        get_record_key<VolumeRecord>(record.name), 0, encode_record(record)));
  }
  void restore_image(size_t index, const sim::Disk::Image& image) {
    servers[index].process.kill();
    servers[index].disk.restore_snapshot(image);
    restart_server(index);
  }
  // Appends to new extents until the server refuses one. Returns the next extent counter.
  uint32_t fill_server(size_t index, uint32_t counter) {
    // Cold records take all space that a catch-up may use.
    for (;; ++counter) {
      const TestRecord record{counter, 0};
      AppendRequest request = make_append_request(index, record);
      request.kind = ExtentKind::Cold;
      if (!world.run(send_append(index, request, record.make_payload()))) {
        return counter + 1;
      }
    }
  }
  // Restarts server 0 without space for the returned record, which the other two have.
  TestRecord restart_full_server() {
    const TestRecord record{fill_server(0, 0), 0};
    append_to_servers({1, 2}, record);
    restart_server(0);
    return record;
  }
};

TEST_F(CatchUpTest, OldImageAnswersOnlyAfterFetchingWhatItLacks) {
  create_column(3);
  append_to_servers({0, 1, 2}, {1, 0});
  const sim::Disk::Image image = servers[0].disk.take_snapshot();
  const ReplicaTarget old_target = get_target(0);
  ++state.generation;
  append_to_servers({0, 1, 2}, {1, 1, 3});
  append_to_servers({0, 1, 2}, {2, 0});
  ASSERT_TRUE(is_success(call(1, WriteRootRequest{get_target(1), make_root(6)})));
  servers[1].process.pause();
  servers[2].process.pause();
  restore_image(0, image);
  world.run_for(500ms);
  EXPECT_TRUE(has_error_code(call(0, FenceRequest{old_target}), ErrorCode::Unavailable));
  EXPECT_TRUE(has_error_code(call(0, HeartbeatRequest{old_target}), ErrorCode::Unavailable));
  EXPECT_TRUE(is_success(verify_record(0, {1, 0})));

  servers[1].process.resume();
  world.run_for(1s);
  EXPECT_TRUE(call(0, HeartbeatRequest{old_target}).value().status.newer_state);
  EXPECT_EQ(list_records(0), list_records(1));
  EXPECT_EQ(call(0, FenceRequest{get_target(0)}).value().root.value().stamp.counter, 6);
  servers[2].process.resume();
  EXPECT_TRUE(wait_until_caught_up(0));
}

// N1175. Servers 0 and 1 restart with 100 columns each, and server 2 stays down.
class ManyColumnsTest : public CatchUpTest {
 protected:
  void restart_with_disk_count(uint64_t disk_count) {
    for (size_t index = 0; index < 3; ++index) {
      add_server(256 * kMiB);
    }
    create_column(3);
    store_volume_record();
    for (uint64_t disk_id = 1; disk_id + servers.size() <= disk_count; ++disk_id) {
      const DiskRecord record{.id = disk_id, .name = "other/disk", .state = DiskState::Missing};
      ASSERT_TRUE(world.get_metadata_service().compare_and_swap(
          get_record_key<DiskRecord>(format_id(disk_id)), 0, encode_record(record)));
    }
    servers[2].process.kill();
    for (const size_t index : {0, 1}) {
      CreateColumnRequest request{.target = get_target(index), .root = make_root(0)};
      while (++request.target.column_id.index < 100) {
        ASSERT_TRUE(is_success(call(index, request)));
      }
      restart_server(index);
    }
  }
};

TEST_F(ManyColumnsTest, SmallClusterConfirmsItsMembershipsWithinSeconds) {
  restart_with_disk_count(3);
  EXPECT_TRUE(wait_until_caught_up(0, 5s));
}

TEST_F(ManyColumnsTest, LargeClusterDelaysItsListingsOfTheVolumes) {
  restart_with_disk_count(2000);
  EXPECT_FALSE(wait_until_caught_up(0, 15s));
  EXPECT_TRUE(wait_until_caught_up(0, 30s));
}

TEST_F(CatchUpTest, RestartOfAnIdleDiskReadsNoExtent) {
  create_column(2);
  for (uint32_t counter = 0; counter < 30; ++counter) {
    append_to_servers({0, 1}, {counter, 0, 3});
  }
  world.run_for(3s);
  const uint64_t read_count = servers[0].disk.get_counters().read_count;
  restart_server(0);
  ASSERT_TRUE(wait_until_caught_up(0));
  EXPECT_LT(servers[0].disk.get_counters().read_count - read_count, 15);
  EXPECT_EQ(probe_disk(1).read_bytes, 0);
}

TEST_F(CatchUpTest, WholeClusterRestartsWithOneDiskDestroyed) {
  create_column(3);
  append_to_servers({0, 1, 2}, {1, 0, 5});
  for (TestServer& server : servers) {
    server.process.get_host().lose_power();
  }
  restart_server(0);
  EXPECT_FALSE(wait_until_caught_up(0, 5s));
  restart_server(1);
  ASSERT_TRUE(wait_until_caught_up(0, 5s));
  ASSERT_TRUE(wait_until_caught_up(1, 5s));
  EXPECT_THAT(list_records(1), testing::ElementsAre(TestRecord{1, 0, 5}));
}

TEST_F(CatchUpTest, LearnsFromARequestThatItIsTheOnlyActiveMember) {
  create_column(2);
  servers[1].process.kill();
  restart_server(0);
  EXPECT_FALSE(wait_until_caught_up(0));
  set_member_state(1, MemberState::Absent);
  EXPECT_TRUE(is_success(call(0, FenceRequest{get_target(0)})));
}

TEST_F(CatchUpTest, ConsultsTheMetadataStoreIfAllRecordedPeersAreGone) {
  create_column(2);
  const sim::Disk::Image image = servers[0].disk.take_snapshot();
  const size_t replacement = add_joining_server();
  ASSERT_TRUE(is_success(call(replacement, CopyColumnRequest{get_target(replacement)})));
  set_member_state(replacement, MemberState::Active);
  state.membership.members.erase(state.membership.members.begin() + 1);
  ASSERT_TRUE(is_success(call(1, DropColumnRequest{get_target(1)})));
  store_volume_record();
  append_to_servers({0, replacement}, {1, 0});
  restore_image(0, image);
  ASSERT_TRUE(wait_until_caught_up(0));
  EXPECT_TRUE(is_success(verify_record(0, {1, 0})));
}

TEST_F(CatchUpTest, ConsultsTheMetadataStoreBesideARecordOfANewerFormat) {
  create_column(2);
  servers[1].process.kill();
  restart_server(0);
  set_member_state(1, MemberState::Absent);
  ASSERT_TRUE(world.get_metadata_service().compare_and_swap(get_record_key<VolumeRecord>("other"),
                                                            0, R"({"format":1000})"));
  store_volume_record();
  EXPECT_TRUE(wait_until_caught_up(0, 10s));
}

TEST_F(CatchUpTest, ComparesWhenAnOldJoiningImageLearnsThatItIsActive) {
  create_column(2);
  append_to_servers({0, 1}, {1, 0});
  const size_t joining = add_joining_server();
  const sim::Disk::Image image = servers[joining].disk.take_snapshot();
  ASSERT_TRUE(is_success(call(joining, CopyColumnRequest{get_target(joining)})));
  restore_image(joining, image);
  EXPECT_EQ(probe_disk(joining).catching_up_column_count, 1);
  set_member_state(joining, MemberState::Active);
  EXPECT_TRUE(
      has_error_code(call(joining, FenceRequest{get_target(joining)}), ErrorCode::Unavailable));
  ASSERT_TRUE(wait_until_caught_up(joining));
  EXPECT_TRUE(is_success(verify_record(joining, {1, 0})));
}

TEST_F(CatchUpTest, FullDiskIsIncompleteUntilAManifestFreesItsSpace) {
  create_column(3);
  const TestRecord record = restart_full_server();
  EXPECT_FALSE(wait_until_caught_up(0, 10s));
  EXPECT_TRUE(call(0, FenceRequest{get_target(0)}).value().status.is_incomplete);
  EXPECT_TRUE(call(0, ListTailRequest{get_target(0), {1, 0}}).value().status.is_incomplete);

  const Manifest manifest = make_manifest(1, record.extent_counter + 1, {record});
  ASSERT_TRUE(is_success(call(0, PutManifestRequest{get_target(0), manifest})));
  ASSERT_TRUE(wait_until_caught_up(0, 2s));
  EXPECT_TRUE(is_success(verify_record(0, record)));
  EXPECT_FALSE(call(0, FenceRequest{get_target(0)}).value().status.is_incomplete);
}

TEST_F(CatchUpTest, FullImageFreesWhatTheNewerManifestDeletes) {
  create_column(2);
  const TestRecord record{fill_server(0, 0), 0};
  append_to_servers({1}, record);
  const Manifest manifest = make_manifest(1, record.extent_counter + 1, {record});
  ASSERT_TRUE(is_success(call(1, PutManifestRequest{get_target(1), manifest})));
  restart_server(0);
  ASSERT_TRUE(wait_until_caught_up(0));
  EXPECT_TRUE(is_success(verify_record(0, record)));
}

TEST_F(CatchUpTest, IncompleteMemberAloneDoesNotCompleteAnother) {
  create_column(3);
  const sim::Disk::Image image = servers[1].disk.take_snapshot();
  restart_full_server();
  world.run_for(1s);
  servers[2].process.kill();
  restore_image(1, image);
  EXPECT_FALSE(wait_until_caught_up(1, 10s));
  EXPECT_TRUE(call(1, FenceRequest{get_target(1)}).value().status.is_incomplete);
}

TEST_F(CatchUpTest, ComparisonUnderAnObsoleteMembershipIsRepeated) {
  create_column(3);
  const sim::Disk::Image image = servers[0].disk.take_snapshot();
  const ReplicaTarget old_target = get_target(0);
  set_member_state(1, MemberState::Absent);
  append_to_servers({0, 2}, {1, 0});
  servers[2].process.pause();
  restore_image(0, image);
  world.run_for(1s);
  ASSERT_TRUE(is_success(call(0, HeartbeatRequest{old_target})));
  EXPECT_EQ(probe_disk(0).catching_up_column_count, 1);
  EXPECT_TRUE(has_error_code(call(0, FenceRequest{get_target(0)}), ErrorCode::Unavailable));

  servers[2].process.resume();
  ASSERT_TRUE(wait_until_caught_up(0));
  EXPECT_TRUE(is_success(verify_record(0, {1, 0})));
}

TEST_F(CatchUpTest, ComparisonIsRepeatedIfAJoiningMemberWasPromoted) {
  create_column(2);
  add_joining_server();
  ASSERT_TRUE(is_success(call(2, CopyColumnRequest{get_target(2)})));
  const sim::Disk::Image image = servers[0].disk.take_snapshot();
  set_member_state(2, MemberState::Active);
  set_member_state(1, MemberState::Absent);
  append_to_servers({0, 2}, {1, 0});
  servers[2].process.pause();
  restore_image(0, image);
  world.run_for(1s);
  EXPECT_TRUE(has_error_code(call(0, FenceRequest{get_target(0)}), ErrorCode::Unavailable));

  servers[2].process.resume();
  ASSERT_TRUE(wait_until_caught_up(0));
  EXPECT_TRUE(is_success(verify_record(0, {1, 0})));
}

TEST_F(CatchUpTest, TwoOldImagesCompleteThemselvesWhenTheThirdMemberReturns) {
  create_column(3);
  store_volume_record();
  const std::array images{servers[0].disk.take_snapshot(), servers[1].disk.take_snapshot()};
  append_to_servers({0, 1, 2}, {1, 0});
  servers[2].process.kill();
  servers[1].process.kill();
  restore_image(0, images[0]);
  restore_image(1, images[1]);
  world.run_for(10s);
  restart_server(2);
  world.run_for(3s);
  EXPECT_TRUE(is_success(verify_record(0, {1, 0})));
  EXPECT_TRUE(is_success(verify_record(1, {1, 0})));
}

TEST_F(CatchUpTest, OldImageOfAnAbsentMemberLearnsFromTheMetadataStoreThatItIsActive) {
  create_column(3);
  set_member_state(0, MemberState::Absent);
  ASSERT_TRUE(is_success(call(0, HeartbeatRequest{get_target(0)})));
  const sim::Disk::Image image = servers[0].disk.take_snapshot();
  set_member_state(0, MemberState::Active);
  store_volume_record();
  append_to_servers({0, 1, 2}, {1, 0});
  restore_image(0, image);
  ASSERT_TRUE(wait_until_caught_up(0, 5s));
  EXPECT_TRUE(is_success(verify_record(0, {1, 0})));
}

TEST_F(CatchUpTest, OldImageKeepsCatchingUpAfterARequestWithAnOutdatedMembership) {
  create_column(3);
  set_member_state(0, MemberState::Absent);
  ASSERT_TRUE(is_success(call(0, HeartbeatRequest{get_target(0)})));
  const sim::Disk::Image image = servers[0].disk.take_snapshot();
  set_member_state(0, MemberState::Joining);
  const HeartbeatRequest outdated_request{get_target(0)};
  set_member_state(0, MemberState::Active);
  store_volume_record();
  append_to_servers({0, 1, 2}, {1, 0});
  restore_image(0, image);
  ASSERT_TRUE(is_success(call(0, outdated_request)));
  ASSERT_TRUE(wait_until_caught_up(0, 5s));
  EXPECT_TRUE(is_success(verify_record(0, {1, 0})));
}

TEST_F(CatchUpTest, ReportsRequiredBlocksThatNoMemberHas) {
  create_column(2);
  const Manifest manifest = make_manifest(1, 2, {{1, 0, 3}});
  ASSERT_TRUE(is_success(call(1, PutManifestRequest{get_target(1), manifest})));
  restart_server(0);
  ASSERT_TRUE(wait_until_caught_up(0));
  EXPECT_THAT(probe_disk(0).damaged_ranges,
              testing::ElementsAre(testing::Field(&DamagedRange::block_count, 3)));
}

struct StaleCreationTest : CatchUpTest {
  void SetUp() override {
    create_column(2);
    add_server();
    ASSERT_TRUE(is_success(start_server(2)));
    set_member_state(2, MemberState::Joining);
    creation = {.target = get_target(2), .volume_name = "volume"};
  }
  void expect_refusal() {
    EXPECT_TRUE(has_error_code(call(2, creation), ErrorCode::Fenced));
    EXPECT_EQ(probe_disk(2).column_count, 0);
  }

  CreateColumnRequest creation;
};

TEST_F(StaleCreationTest, CreatesTheReplicaOfAJoiningMember) {
  store_volume_record();
  EXPECT_TRUE(is_success(call(2, creation)));
  EXPECT_EQ(probe_disk(2).column_count, 1);
}

TEST_F(StaleCreationTest, RefusesADeletedVolume) {
  expect_refusal();
}

TEST_F(StaleCreationTest, RefusesARemovedMember) {
  state.membership.members.pop_back();
  store_volume_record();
  expect_refusal();
}

TEST_F(StaleCreationTest, RefusesAnActiveMemberThatHasLostTheColumn) {
  set_member_state(2, MemberState::Active);
  store_volume_record();
  expect_refusal();
  creation.root = make_root(0);
  expect_refusal();
}

}  // namespace
}  // namespace firn::storage
