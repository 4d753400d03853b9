#include "rpc/read_batch_messages.h"
#include "runtime/concurrency.h"
#include "unit/storage/storage_fixture.h"

namespace firn::storage {
namespace {

using testing::ElementsAre;

struct RequestTest : testing::Test, TestCluster {
  // Appends one extent after another until `predicate` holds. Returns the next extent counter.
  uint32_t append_until(uint32_t counter,
                        const std::function<bool(const Result<ReplicaReply>&)>& predicate) {
    for (bool done = false; !done && counter < 1000; ++counter) {
      done = predicate(append(0, {counter, 0, kTestExtentBlocks}));
    }
    return counter;
  }
};

TEST_F(RequestTest, ReadsAndListsAppendedRecords) {
  create_column(1);
  const std::vector<TestRecord> records{{1, 0, 3}, {1, 3, 13}, {2, 0, 1}};
  for (const TestRecord& record : records) {
    ASSERT_TRUE(is_success(append(0, record)));
    EXPECT_TRUE(is_success(verify_record(0, record)));
  }
  AppendRequest cold_append = make_append_request(0, {3, 0});
  cold_append.kind = ExtentKind::Cold;
  ASSERT_TRUE(is_success(world.run(send_append(0, cold_append, TestRecord{3, 0}.make_payload()))));
  EXPECT_EQ(list_records(0), records);
  EXPECT_TRUE(call(0, ListTailRequest{get_target(0), {0, 0}}).value().extents.empty());
  EXPECT_EQ(call(0, ListTailRequest{get_target(0), {1, 2}}).value().extents.size(), 1);
  EXPECT_TRUE(has_error_code(verify_record(0, {9, 0}), ErrorCode::NotFound));
}

TEST_F(RequestTest, UsesOneSyncPerAppendAndOneReadPerRead) {
  create_column(1);
  const sim::DiskCounters& counters = servers[0].disk.get_counters();
  const sim::DiskCounters initial = counters;
  ASSERT_TRUE(is_success(append(0, {1, 0, 4})));
  EXPECT_EQ(counters.sync_count, initial.sync_count + 1);
  const uint64_t write_count = counters.write_count;
  ASSERT_TRUE(is_success(append(0, {1, 4, 4})));
  ASSERT_TRUE(is_success(call(0, HeartbeatRequest{get_target(0)})));
  ASSERT_TRUE(is_success(verify_record(0, {1, 4, 4})));
  EXPECT_EQ(counters.write_count, write_count + 1);
  EXPECT_EQ(counters.sync_count, initial.sync_count + 2);
  EXPECT_EQ(counters.read_count, initial.read_count + 1);
}

TEST_F(RequestTest, ReadBatchConcatenatesItsReadsAndFailsAsAWhole) {
  create_column(1);
  const std::vector<TestRecord> records{{1, 0, 3}, {2, 0, 2}};
  ReadBatchRequest request{servers[0].disk_id};
  for (const TestRecord& record : records) {
    ASSERT_TRUE(is_success(append(0, record)));
    request.reads.push_back({0, kTestColumnId, record.get_extent_id(), 0, record.block_count});
  }
  const auto send_batch = [&] {
    return world.run(rpc.call_with_payload(servers[0].options.listen_address, request, {}));
  };
  const auto reply = send_batch();
  ASSERT_TRUE(is_success(reply));
  ASSERT_EQ(reply->payload.size(), 5 * kBlockBytes);
  const ByteSpan blocks = reply->payload.get_span();
  for (uint32_t index = 0; index < 5; ++index) {
    EXPECT_TRUE(verify_block(blocks.subspan(size_t{index} * kBlockBytes, kBlockBytes),
                             records[index / 3].get_nonce(), index % 3));
  }
  request.reads[1].extent_id.counter = 9;
  EXPECT_TRUE(has_error_code(send_batch(), ErrorCode::NotFound));
  request.reads[1].block_count = 0;
  EXPECT_TRUE(has_error_code(send_batch(), ErrorCode::InvalidArgument));
  request.reads.assign(kReadBatchCountMax + 1, ReadBlocksRequest(request.reads[0]));
  EXPECT_TRUE(has_error_code(send_batch(), ErrorCode::InvalidArgument));
  request.reads.clear();
  EXPECT_TRUE(has_error_code(send_batch(), ErrorCode::InvalidArgument));
}

TEST_F(RequestTest, RejectsInvalidAppendsAndReads) {
  create_column(1);
  ASSERT_TRUE(is_success(append(0, {1, 0, 2})));
  EXPECT_TRUE(has_error_code(append(0, {1, 0}), ErrorCode::Conflict));
  EXPECT_TRUE(has_error_code(append(0, {1, 3}), ErrorCode::Conflict));
  EXPECT_TRUE(has_error_code(append(0, {2, 1}), ErrorCode::Conflict));
  EXPECT_TRUE(has_error_code(append(0, {1, 2, 15}), ErrorCode::InvalidArgument));
  EXPECT_TRUE(has_error_code(append(0, {1, UINT32_MAX, 2}), ErrorCode::InvalidArgument));
  EXPECT_TRUE(has_error_code(verify_record(0, {1, 15, 2}), ErrorCode::InvalidArgument));
  const TestRecord next{1, 2};
  AppendRequest request = make_append_request(0, next);
  EXPECT_TRUE(has_error_code(world.run(send_append(0, request, {})), ErrorCode::InvalidArgument));
  EXPECT_TRUE(has_error_code(world.run(send_append(0, request, TestRecord{}.make_payload())),
                             ErrorCode::Corrupt));
  ++request.nonce;
  EXPECT_TRUE(
      has_error_code(world.run(send_append(0, request, next.make_payload())), ErrorCode::Conflict));
  restart_server(0);
  EXPECT_TRUE(has_error_code(append(0, {1, 0}), ErrorCode::Conflict));
  EXPECT_TRUE(is_success(append(0, next)));
  EXPECT_THAT(list_records(0), ElementsAre(TestRecord{1, 0, 2}, next));
}

TEST_F(RequestTest, RejectsOlderStatesWithoutEffect) {
  create_column(1);
  const ColumnState old_state = state;
  ++state.generation;
  ASSERT_TRUE(is_success(call(0, HeartbeatRequest{get_target(0)})));
  servers[0].process.get_host().lose_power(sim::UnsyncedWrites::Drop);
  restart_server(0);
  const ColumnState new_state = std::exchange(state, old_state);
  EXPECT_EQ(append(0, {1, 0}).value().status.newer_state.value().generation, 2);
  EXPECT_TRUE(call(0, WriteRootRequest{get_target(0), make_root(5)}).value().status.newer_state);
  EXPECT_FALSE(call(0, FenceRequest{get_target(0)}).value().root);
  state = new_state;
  EXPECT_TRUE(list_records(0).empty());
  EXPECT_EQ(call(0, FenceRequest{get_target(0)}).value().root.value().stamp.counter, 0);
}

TEST(InstallOrderTest, ListsEverythingAcknowledgedUnderAnOlderState) {
  for (uint64_t seed = 0; seed < 40; ++seed) {
    TestCluster cluster(seed);
    cluster.create_column(1);
    cluster.servers[0].disk.get_conditions().latency = {10us, 5ms};
    const ReplicaTarget old_target = cluster.get_target(0);
    ReplicaTarget new_target = old_target;
    ++new_target.state.generation;
    std::vector<std::shared_ptr<std::optional<Result<ReplicaReply>>>> appends;
    std::vector<std::shared_ptr<std::optional<Result<ListTailRequest::Reply>>>> listings;
    const uint32_t fence_index = 1 + seed % 10;
    for (uint32_t index = 0; index < 12; ++index) {
      if (index >= fence_index) {
        listings.push_back(
            cluster.start_request(cluster.send(0, ListTailRequest{new_target, {1, 0}})));
      }
      appends.push_back(cluster.start_request(cluster.send_append(0, {1, index})));
    }
    cluster.world.run_for(1s);
    for (uint32_t index = 0; index < appends.size(); ++index) {
      EXPECT_EQ(is_success(appends[index]->value()), index < fence_index) << "seed=" << seed;
    }
    for (const auto& listing : listings) {
      EXPECT_EQ(listing->value().value().extents.at(0).records.size(), fence_index);
    }
  }
}

TEST_F(RequestTest, KeepsTheHighestRootAndManifest) {
  create_column(1);
  append_to_servers({0}, {1, 0});
  append_to_servers({0}, {2, 0});
  append_to_servers({0}, {3, 0});
  ASSERT_TRUE(is_success(call(0, WriteRootRequest{get_target(0), make_root(5)})));
  ASSERT_TRUE(
      has_error_code(call(0, WriteRootRequest{get_target(0), make_root(4)}), ErrorCode::Conflict));
  ASSERT_TRUE(is_success(call(0, PutManifestRequest{get_target(0), make_manifest(5, 3, {{2}})})));
  ASSERT_TRUE(has_error_code(call(0, PutManifestRequest{get_target(0), make_manifest(4, 9, {})}),
                             ErrorCode::Conflict));
  EXPECT_TRUE(
      has_error_code(call(0, PutManifestRequest{get_target(0), make_manifest(6, 9, {{3}, {2}})}),
                     ErrorCode::InvalidArgument));
  restart_server(0);
  const auto fence = call(0, FenceRequest{get_target(0)});
  EXPECT_EQ(as_string_view(fence.value().root.value().bytes.get_span()), "root 5");
  EXPECT_TRUE(has_error_code(append(0, {1, 0}), ErrorCode::Conflict));
  EXPECT_THAT(list_records(0), ElementsAre(TestRecord{2}, TestRecord{3}));
}

TEST_F(RequestTest, DropsAColumnOnlyAsANonMember) {
  create_column(1);
  append_to_servers({0}, {1, 0});
  EXPECT_TRUE(
      has_error_code(call(0, DropColumnRequest{get_target(0)}), ErrorCode::InvalidArgument));
  EXPECT_TRUE(call(0, DropColumnRequest{{servers[0].disk_id, kTestColumnId, {}}})
                  .value()
                  .status.newer_state);
  ReplicaTarget deletion = get_target(0);
  deletion.state.generation = UINT32_MAX;
  ASSERT_TRUE(is_success(call(0, DropColumnRequest{deletion})));
  restart_server(0);
  EXPECT_TRUE(is_success(call(0, DropColumnRequest{deletion})));
  EXPECT_EQ(probe_disk(0).used_bytes, 0);
  EXPECT_TRUE(
      has_error_code(call(0, CreateColumnRequest{get_target(0)}), ErrorCode::UnknownColumn));
  EXPECT_TRUE(call(0, ListColumnsRequest{servers[0].disk_id}).value().columns.empty());
}

TEST_F(RequestTest, DropWithoutMembersAppliesOnlyToItsOwnGeneration) {
  create_column(1);
  DropColumnRequest request{get_target(0)};
  request.target.state.membership = {.version = state.membership.version + 1};
  ++request.target.state.generation;
  EXPECT_TRUE(has_error_code(call(0, request), ErrorCode::Conflict));
  EXPECT_EQ(call(0, ListColumnsRequest{servers[0].disk_id}).value().columns.size(), 1);
  --request.target.state.generation;
  ASSERT_TRUE(is_success(call(0, request)));
  EXPECT_TRUE(call(0, ListColumnsRequest{servers[0].disk_id}).value().columns.empty());
}

TEST_F(RequestTest, PagesATailWithManyExtents) {
  add_server(8 * kMiB, 2);
  create_column(1);
  std::vector<TestRecord> records;
  for (uint32_t counter = 0; counter < 600; ++counter) {
    append_to_servers({0}, records.emplace_back(counter));
  }
  EXPECT_TRUE(call(0, ListTailRequest{get_target(0), {1, 0}}).value().next_extent_id);
  EXPECT_EQ(list_records(0), records);
}

TEST_F(RequestTest, PagesATailWithLargeHeaders) {
  add_server(64 * kMiB, kExtentBlocksMax);
  create_column(1);
  for (uint32_t counter = 0; counter < 3; ++counter) {
    const TestRecord record{counter, 0, kExtentBlocksMax};
    const Buffer payload = record.make_payload();
    AppendRequest request = make_append_request(0, record);
    request.header_bytes = payload.size();
    ASSERT_TRUE(is_success(world.run(send_append(0, request, payload))));
  }
  const auto page = call(0, ListTailRequest{get_target(0), {1, 0}});
  ASSERT_TRUE(is_success(page));
  EXPECT_EQ(page->extents.size(), 2);
  EXPECT_EQ(page->next_extent_id, (ExtentId{1, 2}));
}

TEST_F(RequestTest, StalledDiskAnswersBusyAndDoesNotBlockOthers) {
  TestServer& server = add_server();
  server.process.get_host().add_disk("/disk1", 4 * kMiB);
  server.options.disks.push_back({"disk1", "/disk1"});
  server.options.queue_limits.append_bytes_max = 2 * kBlockBytes;
  create_column(1);
  server.disk.stall(2s);
  const auto first = start_request(send_append(0, {1, 0, 2}));
  EXPECT_TRUE(has_error_code(append(0, {1, 2}), ErrorCode::Busy));
  const ReplicaTarget other{server.server->get_disk_ids()[1], kTestColumnId, state};
  EXPECT_TRUE(is_success(call(0, CreateColumnRequest{other, 0, make_root(0)})));
  EXPECT_FALSE(*first);
  world.run_for(3s);
  EXPECT_TRUE(is_success(first->value()));
  EXPECT_TRUE(is_success(append(0, {1, 2})));
}

TEST_F(RequestTest, RequestsToHungDisksDoNotReachTheHandlerLimitOfTheConnection) {
  TestServer& server = add_server();
  const std::array hung_disks{&server.disk,
                              &server.process.get_host().add_disk("/disk1", 4 * kMiB)};
  server.process.get_host().add_disk("/disk2", 4 * kMiB);
  server.options.disks.push_back({"disk1", "/disk1"});
  server.options.disks.push_back({"disk2", "/disk2"});
  create_column(1);
  const auto send_creation = [&](size_t disk_index) {
    const ReplicaTarget target{server.server->get_disk_ids()[disk_index], {78, 0}, state};
    return send(0, CreateColumnRequest{target, 0, make_root(0)});
  };
  for (sim::Disk* disk : hung_disks) {
    disk->stall(1h);
  }
  // 100 requests per second and disk, which their sender abandons.
  for (size_t second = 0; second < 100; ++second) {
    for (size_t index = 0; index < 200; ++index) {
      start_request(send_creation(index % hung_disks.size()));
    }
    world.run_for(1s);
    cancel_requests();
  }
  EXPECT_TRUE(is_success(world.run(run_with_timeout(client, 1s, send_creation(2)))));
}

TEST(FailureTest, FailedWriteOrSyncLeavesOnlyReads) {
  for (const auto probability : {&sim::DiskConditions::write_error_probability,
                                 &sim::DiskConditions::sync_error_probability}) {
    TestCluster cluster;
    cluster.create_column(1);
    cluster.append_to_servers({0}, {1, 0});
    cluster.servers[0].disk.get_conditions().*probability = 1;
    EXPECT_TRUE(has_error_code(cluster.append(0, {1, 1}), ErrorCode::Io));
    cluster.servers[0].disk.get_conditions().*probability = 0;
    const ReplicaTarget target = cluster.get_target(0);
    EXPECT_TRUE(has_error_code(cluster.append(0, {2, 0}), ErrorCode::Io));
    EXPECT_TRUE(has_error_code(cluster.call(0, HeartbeatRequest{target}), ErrorCode::Io));
    EXPECT_TRUE(has_error_code(cluster.call(0, FenceRequest{target}), ErrorCode::Io));
    EXPECT_TRUE(has_error_code(cluster.call(0, ListTailRequest{target}), ErrorCode::Io));
    EXPECT_FALSE(cluster.probe_disk(0).failure.empty());
    EXPECT_TRUE(is_success(cluster.verify_record(0, {1, 0})));
  }
}

TEST_F(RequestTest, FullDiskKeepsAReserveAndCanBeEmptied) {
  create_column(1);
  uint32_t counter = 0;
  for (const SpaceState expected : {SpaceState::Low, SpaceState::Full}) {
    const uint32_t previous = counter;
    counter = append_until(counter, [&](const Result<ReplicaReply>& reply) {
      return reply.value().status.space_state == expected;
    });
    EXPECT_GT(counter, previous + 4);
  }
  const uint32_t full_counter = counter;
  counter = append_until(counter, [](const auto& reply) { return !reply; });
  EXPECT_EQ(counter, full_counter + 8);
  EXPECT_TRUE(has_error_code(append(0, {counter, 0}), ErrorCode::NoSpace));
  // The job pool has four extents, and the last one is for checkpoints.
  for (const SpaceUse expected :
       {SpaceUse::Reclamation, SpaceUse::Reclamation, SpaceUse::Checkpoint, SpaceUse::None}) {
    const TestRecord map_record{counter++, 0, kTestExtentBlocks};
    AppendRequest map_request = make_append_request(0, map_record);
    map_request.kind = ExtentKind::Map;
    const auto reply = world.run(send_append(0, map_request, map_record.make_payload()));
    EXPECT_EQ(reply.value().status.space_grant.first_allowed_use, expected);
  }
  const TestRecord refused_record{counter};
  AppendRequest refused_request = make_append_request(0, refused_record);
  refused_request.kind = ExtentKind::Map;
  EXPECT_TRUE(
      has_error_code(world.run(send_append(0, refused_request, refused_record.make_payload())),
                     ErrorCode::NoSpace));
  ++state.generation;
  EXPECT_TRUE(is_success(call(0, WriteRootRequest{get_target(0), make_root(1)})));
  const auto reply = call(0, PutManifestRequest{get_target(0), make_manifest(1, counter, {})});
  EXPECT_EQ(reply.value().status.space_state, SpaceState::Normal);
  EXPECT_TRUE(is_success(append(0, {counter, 0})));
}

TEST_F(RequestTest, ReusesFreedSlotsAndDiscardsIdleOnes) {
  create_column(1);
  const uint64_t slots_offset = read_superblock(0).get_slot_offset(0);
  const auto count_data_blocks = [&] {
    return std::ranges::count_if(servers[0].disk.list_written_offsets(),
                                 [&](uint64_t offset) { return offset >= slots_offset; });
  };
  for (uint32_t counter = 1; counter < 20; ++counter) {
    append_to_servers({0}, {counter, 0});
    ASSERT_TRUE(is_success(
        call(0, PutManifestRequest{get_target(0), make_manifest(counter, counter, {})})));
  }
  EXPECT_EQ(count_data_blocks(), 2);
  world.run_for(20s);
  EXPECT_TRUE(servers[0].faults.discarded_offsets.empty());
  const uint64_t free_slot_offset = find_block_offset(0, 18, 0);
  world.run_for(20s);
  EXPECT_THAT(servers[0].faults.discarded_offsets, ElementsAre(free_slot_offset));
  EXPECT_THAT(list_records(0), ElementsAre(TestRecord{19}));
}

TEST_F(RequestTest, DiscardsSlotsThatWereFreedJustBeforeARestart) {
  create_column(1);
  append_to_servers({0}, {1, 0});
  const uint64_t slot_offset = find_block_offset(0, 1, 0);
  ASSERT_TRUE(is_success(call(0, PutManifestRequest{get_target(0), make_manifest(1, 2, {})})));
  restart_server(0);
  world.run_for(40s);
  EXPECT_THAT(servers[0].faults.discarded_offsets, ElementsAre(slot_offset));
}

TEST_F(RequestTest, DoesNotReuseASlotBeforeItsDeletionIsDurable) {
  create_column(1);
  append_to_servers({0}, {1, 0});
  const uint64_t deleted_offset = find_block_offset(0, 1, 0);
  servers[0].disk.stall(100ms);
  start_request(send(0, PutManifestRequest{get_target(0), make_manifest(1, 2, {})}));
  append_to_servers({0}, {2, 0});
  EXPECT_NE(find_block_offset(0, 2, 0), deleted_offset);
  append_to_servers({0}, {3, 0});
  EXPECT_EQ(find_block_offset(0, 3, 0), deleted_offset);
}

TEST_F(RequestTest, FullBackingFileSystemIsReportedAndRecovers) {
  create_column(1);
  append_to_servers({0}, {1, 0});
  servers[0].faults.no_space_from_offset = find_block_offset(0, 1, 0) + 2 * kBlockBytes;
  const auto failed = start_request(send_append(0, {1, 1, 2}));
  EXPECT_FALSE(append(0, {1, 3}));
  EXPECT_TRUE(has_error_code(failed->value(), ErrorCode::NoSpace));
  world.run_for(3s);
  EXPECT_EQ(probe_disk(0).space_state, SpaceState::Full);
  EXPECT_EQ(probe_disk(0).failure, "");

  servers[0].faults.no_space_from_offset = 0;
  const auto root = start_request(send(0, WriteRootRequest{get_target(0), make_root(3)}));
  world.run_for(3s);
  EXPECT_FALSE(*root);
  servers[0].faults = {};
  world.run_for(3s);
  EXPECT_TRUE(is_success(root->value()));
  EXPECT_EQ(probe_disk(0).space_state, SpaceState::Normal);
  append_to_servers({0}, {2, 0});
  servers[0].process.get_host().lose_power();
  restart_server(0);
  EXPECT_THAT(list_records(0), ElementsAre(TestRecord{1}, TestRecord{2}));
  EXPECT_EQ(call(0, FenceRequest{get_target(0)}).value().root.value().stamp.counter, 3);
}

}  // namespace
}  // namespace firn::storage
