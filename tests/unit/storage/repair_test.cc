#include "storage/damage_list.h"
#include "unit/storage/storage_fixture.h"

namespace firn::storage {
namespace {

using testing::ElementsAre;

struct RepairTest : testing::Test, TestCluster {
  Result<ReplicaReply> copy_column(size_t index) {
    return call(index, CopyColumnRequest{get_target(index)});
  }
  void put_manifest(const std::vector<size_t>& indexes, const Manifest& manifest) {
    for (const size_t index : indexes) {
      ASSERT_TRUE(is_success(call(index, PutManifestRequest{get_target(index), manifest})));
    }
  }
};

TEST_F(RepairTest, CopyTakesTheUnionAndFencesTheSources) {
  create_column(2);
  append_to_servers({0, 1}, {1, 0, 2});
  append_to_servers({0}, {1, 2, 2});
  append_to_servers({1}, {2, 0});
  append_to_servers({0, 1}, {0, 0});
  ASSERT_TRUE(is_success(call(1, WriteRootRequest{get_target(1), make_root(4)})));
  put_manifest({0}, make_manifest(3, 1, {}));
  const ReplicaTarget old_target = get_target(0);
  const size_t joining = add_joining_server();
  ASSERT_TRUE(is_success(copy_column(joining)));
  EXPECT_TRUE(call(0, HeartbeatRequest{old_target}).value().status.newer_state);

  servers[joining].process.get_host().lose_power(sim::UnsyncedWrites::Drop);
  restart_server(joining);
  EXPECT_THAT(list_records(joining),
              ElementsAre(TestRecord{1, 0, 2}, TestRecord{1, 2, 2}, TestRecord{2, 0}));
  EXPECT_EQ(call(joining, FenceRequest{get_target(joining)}).value().root.value().stamp.counter, 4);
  EXPECT_TRUE(has_error_code(append(joining, {0, 0}), ErrorCode::Conflict));
}

TEST_F(RepairTest, CopyLeavesSpaceToWritersAndWaitsForSlots) {
  add_server(16 * kMiB);
  create_column(1);
  std::vector<TestRecord> records;
  do {
    records.push_back({static_cast<uint32_t>(records.size()), 0, kTestExtentBlocks});
  } while (append(0, records.back()).value().status.space_state != SpaceState::Full);
  const size_t joining = add_joining_server();
  const CopyColumnRequest request{get_target(joining)};
  const auto first_copy = start_request(send(joining, request));
  world.run_for(20s);
  EXPECT_FALSE(first_copy->has_value());
  const ReplicaStatus status = call(joining, HeartbeatRequest{get_target(joining)}).value().status;
  EXPECT_GT(status.space_grant.shared_bytes, 0);
  EXPECT_EQ(status.free_fraction, 0);
  world.run_for(15s);
  EXPECT_TRUE(has_error_code(first_copy->value(), ErrorCode::NoSpace));

  const auto second_copy = start_request(send(joining, request));
  world.run_for(1s);
  constexpr uint32_t kDeletedCount = 20;
  put_manifest({0, joining}, make_manifest(1, kDeletedCount, {}));
  world.run_for(100ms);
  EXPECT_TRUE(is_success(second_copy->value()));
  records.erase(records.begin(), records.begin() + kDeletedCount);
  EXPECT_EQ(list_records(joining), records);
}

// Volumes halve their write rate while their disks state a free fraction of 0.
TEST_F(RepairTest, WaitingCopyStatesNoFreeSpaceOnlyWhenItIsBehindItsSchedule) {
  add_server(16 * kMiB);
  create_column(1);
  uint32_t extent_count = 0;
  while (append(0, {extent_count++, 0, kTestExtentBlocks}).value().status.space_state !=
         SpaceState::Full) {
  }
  const size_t joining = add_joining_server();
  const auto get_free_fraction = [&] {
    return call(joining, HeartbeatRequest{get_target(joining)}).value().status.free_fraction;
  };
  const auto copy = start_request(send(joining, CopyColumnRequest{get_target(joining)}));
  world.run_for(4s);
  ASSERT_FALSE(copy->has_value());
  EXPECT_GT(get_free_fraction(), 0);
  EXPECT_LT(get_free_fraction(), 1e-6) << "volumes must still free all of their garbage";
  world.run_for(2s);
  EXPECT_EQ(get_free_fraction(), 0);
}

TEST_F(RepairTest, CopyNeedsTwoActiveMembersUnlessOnlyOneIsActive) {
  create_column(2);
  append_to_servers({0, 1}, {1, 0});
  const size_t joining = add_joining_server();
  servers[1].process.kill();
  EXPECT_TRUE(has_error_code(copy_column(joining), ErrorCode::Unavailable));
  set_member_state(1, MemberState::Absent);
  EXPECT_TRUE(is_success(copy_column(joining)));
  EXPECT_TRUE(is_success(verify_record(joining, {1, 0})));
}

TEST_F(RepairTest, CopyReportsANewerVersion) {
  create_column(2);
  const size_t joining = add_joining_server();
  const ReplicaTarget old_target = get_target(joining);
  set_member_state(joining, MemberState::Absent);
  ASSERT_TRUE(is_success(call(0, HeartbeatRequest{get_target(0)})));
  const auto reply = call(joining, CopyColumnRequest{old_target});
  EXPECT_EQ(reply.value().status.newer_state.value().membership, state.membership);
}

TEST_F(RepairTest, ReturningDiskCopiesOnlyWhatItMissed) {
  create_column(3);
  append_to_servers({0, 1, 2}, {1, 0, 10});
  append_to_servers({0, 1}, {1, 10, 2});
  set_member_state(2, MemberState::Absent);
  append_to_servers({0, 1}, {2, 0, 3});
  set_member_state(2, MemberState::Joining);
  ASSERT_TRUE(is_success(call(2, CreateColumnRequest{get_target(2)})));
  ASSERT_TRUE(is_success(copy_column(2)));
  EXPECT_EQ(probe_disk(2).copied_bytes, 5 * kBlockBytes);
  EXPECT_EQ(list_records(2), list_records(0));
}

TEST_F(RepairTest, CopyIncludesBlocksBeyondTheManifest) {
  create_column(2);
  append_to_servers({0, 1}, {1, 0});
  put_manifest({0, 1}, make_manifest(1, 2, {{1, 0}}));
  append_to_servers({0, 1}, {1, 1});
  const size_t joining = add_joining_server();
  ASSERT_TRUE(is_success(copy_column(joining)));
  EXPECT_THAT(list_records(joining), ElementsAre(TestRecord{1, 0}, TestRecord{1, 1}));
}

TEST_F(RepairTest, CopyCombinesPartlyDamagedSources) {
  create_column(2);
  append_to_servers({0, 1}, {1, 0, 8});
  corrupt_block(0, 1, 1);
  corrupt_block(1, 1, 2);
  servers[0].faults.unreadable_offsets.insert(find_block_offset(0, 1, 4));
  servers[1].faults.unreadable_offsets.insert(find_block_offset(1, 1, 5));
  const size_t joining = add_joining_server();
  ASSERT_TRUE(is_success(copy_column(joining)));
  EXPECT_TRUE(is_success(verify_record(joining, {1, 0, 8})));
}

TEST_F(RepairTest, CopyWaitsForTheOnlyValidCopy) {
  create_column(3);
  append_to_servers({0, 1, 2}, {1, 0, 2});
  corrupt_block(0, 1, 1);
  corrupt_block(1, 1, 1);
  servers[2].process.kill();
  const size_t joining = add_joining_server();
  EXPECT_TRUE(has_error_code(copy_column(joining), ErrorCode::Unavailable));
  restart_server(2);
  world.run_for(3s);
  ASSERT_TRUE(is_success(copy_column(joining)));
  EXPECT_TRUE(is_success(verify_record(joining, {1, 0, 2})));
}

TEST_F(RepairTest, CopyKeepsTheEvidenceOfALostBlock) {
  create_column(2);
  append_to_servers({0, 1}, {1, 0});
  append_to_servers({0, 1}, {1, 1});
  corrupt_block(0, 1, 1);
  corrupt_block(1, 1, 1);
  const size_t joining = add_joining_server();
  ASSERT_TRUE(is_success(copy_column(joining)));
  bool corrupt = false;
  EXPECT_THAT(list_records(joining, &corrupt), ElementsAre(TestRecord{1, 0}));
  EXPECT_TRUE(corrupt);
}

TEST_F(RepairTest, CopyAndAppendsShareAnExtent) {
  create_column(2);
  const size_t joining = add_joining_server();
  append_to_servers({0, 1}, {1, 0, 2});
  append_to_servers({0, 1}, {1, 2, 2});
  ASSERT_TRUE(is_success(copy_column(joining)));
  append_to_servers({joining}, {1, 0, 2});
  append_to_servers({joining}, {1, 2, 2});
  append_to_servers({0, 1, joining}, {1, 4, 2});
  EXPECT_EQ(list_records(joining), list_records(0));
}

TEST_F(RepairTest, ThrottledCopyRacesWithDeletion) {
  create_column(2);
  for (uint32_t counter = 0; counter < 20; ++counter) {
    append_to_servers({0, 1}, {counter, 0, 16});
  }
  const size_t joining = add_joining_server();
  servers[joining].options.repair_bytes_per_second = 64 * kKiB;
  restart_server(joining);
  world.run_for(100ms);
  const auto copy = start_request(send(joining, CopyColumnRequest{get_target(joining)}));
  world.run_for(2500ms);
  EXPECT_EQ(probe_disk(joining).copied_bytes, 3 * 64 * kKiB);
  put_manifest({0, 1}, make_manifest(1, 19, {{1, 0, 16}}));
  world.run_for(30s);
  ASSERT_TRUE(is_success(copy->value()));
  EXPECT_THAT(list_records(joining), ElementsAre(TestRecord{1, 0, 16}, TestRecord{19, 0, 16}));
  EXPECT_TRUE(probe_disk(joining).damaged_ranges.empty());
}

TEST(InterruptedCopyTest, CompletesAfterAPowerLossAtEveryStep) {
  bool finished = false;
  for (uint64_t step = 1; !finished && !HasFailure(); ++step) {
    SCOPED_TRACE(fmt::format("step={}", step));
    TestCluster cluster(step);
    cluster.create_column(2);
    for (uint32_t counter = 0; counter < 6; ++counter) {
      cluster.append_to_servers({0, 1}, {counter, 0, 3});
    }
    const size_t joining = cluster.add_joining_server();
    const CopyColumnRequest request{cluster.get_target(joining)};
    const auto copy = cluster.start_request(cluster.send(joining, request));
    const uint64_t last_event = cluster.world.get_event_count() + step;
    cluster.world.run_until([&] { return cluster.world.get_event_count() >= last_event; }, 10s);
    finished = copy->has_value();
    cluster.servers[joining].process.get_host().lose_power();
    cluster.restart_server(joining);
    if (!finished) {
      cluster.world.run_for(100ms);
      ASSERT_TRUE(is_success(cluster.call(joining, request)));
    }
    EXPECT_EQ(cluster.list_records(joining), cluster.list_records(0));
  }
}

TEST_F(RepairTest, RepairExtentRestoresInvalidAndMissingBlocks) {
  create_column(3);
  append_to_servers({0, 1, 2}, {1, 0, 4});
  append_to_servers({1, 2}, {1, 4, 2});
  corrupt_block(0, 1, 2);
  corrupt_block(1, 1, 2);
  const ManifestExtent extent = make_manifest(0, 0, {{1, 4, 2}}).extents[0];
  ASSERT_TRUE(is_success(call(0, RepairExtentRequest{servers[0].disk_id, kTestColumnId, extent})));
  world.run_for(1s);
  EXPECT_EQ(probe_disk(0).repaired_block_count, 3);
  EXPECT_EQ(list_records(0), list_records(2));
}

TEST_F(RepairTest, ScrubRepairsAndReportsDamageUntilItIsResolved) {
  create_column(2);
  for (uint32_t counter = 1; counter <= 3; ++counter) {
    append_to_servers({0, 1}, {counter, 0, 4});
  }
  put_manifest({0, 1}, make_manifest(1, 4, {{1, 0, 4}, {2, 0, 4}, {3, 0, 4}}));
  const uint64_t offset = find_block_offset(1, 2, 3);
  const Buffer valid_block = servers[1].disk.read_bytes(offset, kBlockBytes);
  corrupt_block(0, 1, 0);
  for (const size_t index : {0, 1}) {
    corrupt_block(index, 2, 3);
    corrupt_block(index, 3, 1);
  }
  ASSERT_TRUE(is_success(call(0, ScrubColumnRequest{get_target(0)})));
  EXPECT_TRUE(is_success(verify_record(0, {1, 0, 4})));
  const std::vector<DamagedRange> ranges = probe_disk(0).damaged_ranges;
  ASSERT_EQ(ranges.size(), 2);
  EXPECT_EQ(std::tuple(ranges[0].extent_id.counter, ranges[0].first_block, ranges[0].block_count),
            std::tuple(2, 3, 1));

  put_manifest({0, 1}, make_manifest(2, 4, {{1, 0, 4}, {2, 0, 4}}));
  EXPECT_EQ(probe_disk(0).damaged_ranges.size(), 1);
  servers[1].disk.write_bytes(offset, valid_block.get_span());
  ASSERT_TRUE(is_success(call(0, ScrubColumnRequest{get_target(0)})));
  EXPECT_TRUE(probe_disk(0).damaged_ranges.empty());
}

TEST_F(RepairTest, DamageAndItsRepairSurviveARestart) {
  create_column(2);
  append_to_servers({0, 1}, {1, 0, 4});
  put_manifest({0, 1}, make_manifest(1, 2, {{1, 0, 4}}));
  const uint64_t offset = find_block_offset(1, 1, 3);
  const Buffer valid_block = servers[1].disk.read_bytes(offset, kBlockBytes);
  corrupt_block(0, 1, 3);
  corrupt_block(1, 1, 3);
  ASSERT_TRUE(is_success(call(0, ScrubColumnRequest{get_target(0)})));
  servers[0].disk.corrupt_byte(36 * kKiB);  // In the first copy of the damage list.
  restart_server(0);
  const std::vector<DamagedRange> ranges = probe_disk(0).damaged_ranges;
  ASSERT_EQ(ranges.size(), 1);
  EXPECT_EQ(std::tuple(ranges[0].extent_id.counter, ranges[0].first_block, ranges[0].block_count),
            std::tuple(1, 3, 1));

  ASSERT_TRUE(wait_until_caught_up(0));
  servers[1].disk.write_bytes(offset, valid_block.get_span());
  ASSERT_TRUE(is_success(call(0, ScrubColumnRequest{get_target(0)})));
  restart_server(0);
  EXPECT_TRUE(probe_disk(0).damaged_ranges.empty());
}

TEST_F(RepairTest, TheDamageListOmitsDeletedExtents) {
  create_column(1);
  std::vector<TestRecord> records;
  for (uint32_t counter = 0; counter < 3; ++counter) {
    records.push_back({counter, 0, 2});
    append_to_servers({0}, records.back());
    corrupt_block(0, counter, 1);
  }
  put_manifest({0}, make_manifest(1, 3, records));
  ASSERT_TRUE(is_success(call(0, ScrubColumnRequest{get_target(0)})));
  records.pop_back();
  put_manifest({0}, make_manifest(2, 3, records));
  restart_server(0);
  EXPECT_EQ(probe_disk(0).damaged_ranges.size(), 2);
}

TEST_F(RepairTest, DamageThatTheListOmitsIsReportedUntilAScrub) {
  constexpr uint32_t kListedExtentCount = 50;  // With 8 ranges each.
  add_server(16 * kMiB);
  add_server(16 * kMiB);
  create_column(2);
  std::vector<TestRecord> records;
  for (uint32_t counter = 0; counter <= kListedExtentCount; ++counter) {
    records.push_back({counter, 0, kTestExtentBlocks});
    append_to_servers({0, 1}, records.back());
    for (uint32_t block_index = 1; block_index < kTestExtentBlocks; block_index += 2) {
      corrupt_block(0, counter, block_index);
      corrupt_block(1, counter, block_index);
    }
  }
  put_manifest({0, 1}, make_manifest(1, kListedExtentCount + 1, records));
  world.run_for(1min);  // A restart verifies the extents of recent appends.
  ASSERT_TRUE(is_success(call(0, ScrubColumnRequest{get_target(0)})));
  restart_server(0);
  ASSERT_TRUE(wait_until_caught_up(0));
  put_manifest({0, 1}, make_manifest(2, kListedExtentCount + 1, {records.back()}));
  world.run_for(10s);
  EXPECT_FALSE(probe_disk(0).damaged_ranges.empty());
  restart_server(0);
  EXPECT_FALSE(probe_disk(0).damaged_ranges.empty());

  ASSERT_TRUE(wait_until_caught_up(0));
  ASSERT_TRUE(is_success(call(0, ScrubColumnRequest{get_target(0)})));
  restart_server(0);
  EXPECT_THAT(probe_disk(0).damaged_ranges,
              testing::AllOf(testing::SizeIs(8),
                             testing::Each(testing::Field(&DamagedRange::block_count, 1))));
}

TEST_F(RepairTest, AFullDamageListKeepsARangeOfEveryVolume) {
  const auto make_columns = [] {
    ColumnMap columns;
    for (const ColumnId column_id : {ColumnId{1, 0}, ColumnId{2, 0}}) {
      columns.emplace(column_id, std::make_shared<Column>()).first->second->id = column_id;
    }
    return columns;
  };
  MonitoredFile file(client, add_server().disk.open(client).value());
  const Superblock superblock{.disk_id = 1, .extent_blocks = kTestExtentBlocks};
  const ColumnMap columns = make_columns();
  for (uint32_t counter = 0; counter < 1000; ++counter) {
    columns.at({1, 0})->damaged_blocks[{1, counter}].add({0, 1});
  }
  columns.at({2, 0})->damaged_blocks[{1, 0}].add({0, 1});
  ASSERT_TRUE(is_success(world.run(DamageList(client, file, superblock, columns).store_ranges())));
  const ColumnMap loaded = make_columns();
  ASSERT_TRUE(is_success(world.run(DamageList(client, file, superblock, loaded).load_ranges())));
  EXPECT_EQ(loaded.at({1, 0})->damaged_blocks.size(), 399);
  EXPECT_EQ(loaded.at({2, 0})->damaged_blocks.size(), 1);
}

TEST_F(RepairTest, TheLargestDamageListHoldsTheLatestReadFaults) {
  MonitoredFile file(client, add_server().disk.open(client).value());
  const Superblock superblock{.disk_id = 1, .extent_blocks = kTestExtentBlocks};
  ColumnMap columns;
  for (VolumeId volume_id = 1; volume_id <= 100; ++volume_id) {
    Column& column = *(columns[{volume_id, 0}] = std::make_shared<Column>());
    column.id = {volume_id, 0};
    for (uint32_t counter = 0; counter < 5; ++counter) {
      column.damaged_blocks[{1, counter}].add({0, 1});
    }
    file.get_read_errors().record_error(client.get_time(), volume_id * kGiB, kBlockBytes, {});
  }
  ASSERT_TRUE(is_success(world.run(DamageList(client, file, superblock, columns).store_ranges())));
  file.get_read_errors() = {};
  ASSERT_TRUE(is_success(world.run(DamageList(client, file, superblock, columns).load_ranges())));
  EXPECT_EQ(file.get_read_errors().get_total_error_count(), 100);
  EXPECT_EQ(file.get_read_errors().count_recent_faults(client.get_time()), 16);
}

}  // namespace
}  // namespace firn::storage
