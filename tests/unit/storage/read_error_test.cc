// A failed read shows neither that a block is damaged, nor that it was written (N1228, N1229).
#include "unit/storage/storage_fixture.h"

namespace firn::storage {
namespace {

using testing::ElementsAre;

struct ReadErrorTest : testing::Test, TestCluster {
  Result<ReplicaReply> copy_column(size_t index) {
    return call(index, CopyColumnRequest{get_target(index)});
  }
  // Only server 0 has a valid copy of the manifest's block 1, and cannot read it.
  void create_column_with_unreadable_block() {
    create_column(3);
    append_to_servers({0, 1, 2}, {1, 0, 2});
    for (const size_t index : {0, 1, 2}) {
      ASSERT_TRUE(is_success(
          call(index, PutManifestRequest{get_target(index), make_manifest(1, 2, {{1, 0, 2}})})));
    }
    servers[0].faults.unreadable_offsets.insert(find_block_offset(0, 1, 1));
    corrupt_block(1, 1, 1);
    corrupt_block(2, 1, 1);
  }
  // Block 0 of extent 1 is the only one that was written.
  void restart_with_unreadable_block(size_t index, uint32_t block_index) {
    servers[index].faults.unreadable_offsets.insert(find_block_offset(index, 1, 0) +
                                                    (uint64_t{block_index} * kBlockBytes));
    restart_server(index);
  }
  void clear_read_errors() {
    for (TestServer& server : servers) {
      server.faults.unreadable_offsets.clear();
    }
  }
  bool is_corrupt(size_t index) {
    bool corrupt = false;
    list_records(index, &corrupt);
    return corrupt;
  }
  void expect_intact_record(const std::vector<size_t>& indexes) {
    for (const size_t index : indexes) {
      SCOPED_TRACE(fmt::format("index={}", index));
      EXPECT_FALSE(is_corrupt(index));
      EXPECT_THAT(list_records(index), ElementsAre(TestRecord{1, 0}));
    }
  }
};

TEST_F(ReadErrorTest, MoveWaitsForTheOnlyValidCopy) {
  create_column_with_unreadable_block();
  const size_t joining = add_joining_server();
  EXPECT_TRUE(has_error_code(copy_column(joining), ErrorCode::Io));
  clear_read_errors();
  ASSERT_TRUE(is_success(copy_column(joining)));
  EXPECT_TRUE(is_success(verify_record(joining, {1, 0, 2})));
}

TEST_F(ReadErrorTest, RepairWaitsForTheOnlyValidCopyOnAnAbsentMember) {
  create_column_with_unreadable_block();
  set_member_state(0, MemberState::Absent);
  const size_t joining = add_joining_server();
  EXPECT_TRUE(has_error_code(copy_column(joining), ErrorCode::Io));
  clear_read_errors();
  ASSERT_TRUE(is_success(copy_column(joining)));
  EXPECT_TRUE(is_success(verify_record(joining, {1, 0, 2})));
}

TEST_F(ReadErrorTest, RepairThatKeepsTheUnreadableCopySucceedsButNoLaterMove) {
  create_column_with_unreadable_block();
  set_member_state(2, MemberState::Absent);
  const size_t joining = add_joining_server();
  ASSERT_TRUE(is_success(copy_column(joining)));
  set_member_state(2, MemberState::Active);
  EXPECT_TRUE(has_error_code(copy_column(joining), ErrorCode::Io));
  clear_read_errors();
  ASSERT_TRUE(is_success(copy_column(joining)));
  EXPECT_TRUE(is_success(verify_record(joining, {1, 0, 2})));
}

TEST_F(ReadErrorTest, MoveIgnoresAnUnreadableBlockThatWasNeverWritten) {
  create_column(3);
  append_to_servers({0, 1, 2}, {1, 0});
  restart_with_unreadable_block(0, 2);
  world.run_for(1s);
  const size_t joining = add_joining_server();
  ASSERT_TRUE(is_success(copy_column(joining)));
  expect_intact_record({joining});
}

TEST_F(ReadErrorTest, CopyIgnoresASilentMemberForBlocksThatNoWriterUses) {
  create_column(3);
  append_to_servers({0, 1, 2}, {1, 0});
  append_to_servers({0}, {1, 1});
  corrupt_block(0, 1, 1);
  ++state.generation;
  Manifest manifest = make_manifest(1, 2, {{1, 0}});
  manifest.stamp.generation = state.generation;
  ASSERT_TRUE(is_success(call(0, PutManifestRequest{get_target(0), manifest})));
  servers[2].process.kill();
  set_member_state(2, MemberState::Absent);
  const size_t joining = add_joining_server();
  EXPECT_TRUE(is_success(copy_column(joining)));
  EXPECT_TRUE(is_success(verify_record(joining, {1, 0})));
}

TEST_F(ReadErrorTest, TransientErrorsAfterTheEndOfTheLogLeaveNoDamage) {
  create_column(3);
  append_to_servers({0, 1, 2}, {1, 0});
  restart_with_unreadable_block(0, 2);
  restart_with_unreadable_block(1, 2);
  restart_server(2);
  world.run_for(3s);
  // The block may be a saved one that server 2 has lost.
  EXPECT_TRUE(is_corrupt(0));
  EXPECT_TRUE(call(2, HeartbeatRequest{get_target(2)}).value().status.is_incomplete);

  clear_read_errors();
  world.run_for(3s);
  EXPECT_FALSE(call(2, HeartbeatRequest{get_target(2)}).value().status.is_incomplete);
  expect_intact_record({0, 1, 2});
}

TEST_F(ReadErrorTest, CopyRecordsNoDamageForBlocksThatWereNeverWritten) {
  create_column(2);
  append_to_servers({0, 1}, {1, 0});
  restart_with_unreadable_block(0, 2);
  restart_with_unreadable_block(1, 2);
  world.run_for(1s);
  const size_t joining = add_joining_server();
  EXPECT_TRUE(has_error_code(copy_column(joining), ErrorCode::Io));
  clear_read_errors();
  ASSERT_TRUE(is_success(copy_column(joining)));
  expect_intact_record({0, 1, joining});
}

TEST_F(ReadErrorTest, UnverifiedBlocksRemainUnverifiedAcrossRestarts) {
  create_column(1);
  append_to_servers({0}, {1, 0});
  restart_with_unreadable_block(0, 0);
  restart_with_unreadable_block(0, 2);
  world.run_for(3s);
  restart_server(0);
  EXPECT_TRUE(is_corrupt(0));
  clear_read_errors();
  expect_intact_record({0});
  servers[0].process.get_host().lose_power(sim::UnsyncedWrites::Drop);
  restart_server(0);
  expect_intact_record({0});
}

}  // namespace
}  // namespace firn::storage
