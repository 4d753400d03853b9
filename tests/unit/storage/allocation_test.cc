// The space that extents take on a disk, and its reuse.
#include "format/chunk.h"
#include "format/root.h"
#include "rpc/peer_messages.h"
#include "storage/block_set.h"
#include "unit/storage/storage_fixture.h"

namespace firn::storage {
namespace {

constexpr uint32_t kChunkBlocks = get_chunk_blocks(kExtentBlocksMax);
constexpr uint64_t kChunkBytes = uint64_t{kChunkBlocks} * kBlockBytes;

// A map extent may take the last chunk of a disk.
Result<ReplicaReply> append_to_map_extent(TestCluster& cluster, TestRecord record) {
  AppendRequest request = cluster.make_append_request(0, record);
  request.kind = ExtentKind::Map;
  return cluster.world.run(cluster.send_append(0, request, record.make_payload()));
}

// Lists the extents of `last_records` as `kind`, and deletes the others below `horizon_counter`.
void keep_extents(TestCluster& cluster, uint32_t horizon_counter,
                  const std::vector<TestRecord>& last_records, ExtentKind kind) {
  Manifest manifest = make_manifest(horizon_counter, horizon_counter, last_records);
  for (ManifestExtent& extent : manifest.extents) {
    extent.kind = kind;
  }
  ASSERT_TRUE(is_success(cluster.call(0, PutManifestRequest{cluster.get_target(0), manifest})));
}

// Fills the disk with extents of two chunks, and deletes every second one. Returns the others.
std::vector<TestRecord> fragment_disk(TestCluster& cluster) {
  const uint32_t block_count = get_chunk_blocks(cluster.servers[0].options.extent_blocks) + 1;
  uint32_t counter = 1;
  while (append_to_map_extent(cluster, {counter, 0, block_count})) {
    ++counter;
  }
  EXPECT_EQ(cluster.probe_disk(0).used_bytes, cluster.probe_disk(0).capacity_bytes);
  std::vector<TestRecord> kept_records;
  bool is_kept = false;
  const sim::Disk& disk = cluster.servers[0].disk;
  for (const uint64_t offset : disk.list_written_offsets()) {
    const Buffer block = disk.read_bytes(offset, kBlockBytes);
    const auto trailer = decode_value<BlockTrailer>(block.get_span().subspan(kBlockDataBytes));
    if (verify_block(block.get_span(), trailer.value().nonce, 0) &&
        std::exchange(is_kept, !is_kept)) {
      kept_records.push_back(
          {static_cast<uint32_t>(trailer->nonce - TestRecord().get_nonce()), 0, block_count});
    }
  }
  std::ranges::sort(kept_records);
  keep_extents(cluster, counter, kept_records, ExtentKind::Map);
  return kept_records;
}

class AllocationTest : public testing::Test, protected TestCluster {
 protected:
  void create_disk(uint64_t size_bytes) {
    add_server(size_bytes, kExtentBlocksMax);
    create_column(1);
  }
  const sim::DiskCounters& get_counters() { return servers[0].disk.get_counters(); }
  uint64_t count_reads(TestRecord record) {
    const uint64_t read_count = get_counters().data_read_count;
    EXPECT_TRUE(is_success(verify_record(0, record)));
    return get_counters().data_read_count - read_count;
  }
};

TEST_F(AllocationTest, ExtentCostsTheChunksThatItHolds) {
  create_disk(256 * kMiB);
  ASSERT_EQ(read_superblock(0).slot_count, 31);
  for (uint32_t counter = 1; counter <= 300; ++counter) {
    append_to_servers({0}, {counter, 0, 1});
  }
  EXPECT_EQ(probe_disk(0).used_bytes, 300 * kChunkBytes);
  append_to_servers({0}, {1, 1, kChunkBlocks});
  EXPECT_EQ(probe_disk(0).used_bytes, 301 * kChunkBytes);
  servers[0].process.get_host().lose_power();
  restart_server(0);
  EXPECT_EQ(probe_disk(0).used_bytes, 301 * kChunkBytes);
  EXPECT_EQ(list_records(0).size(), 301);
}

TEST_F(AllocationTest, ExtentsThatGrowInTurnAreReadWithOneOperation) {
  create_disk(256 * kMiB);
  for (uint32_t counter = 1; counter <= 4; ++counter) {
    append_to_servers({0}, {counter, 0, 1});
  }
  for (uint32_t counter = 1; counter <= 4; ++counter) {
    append_to_servers({0}, {counter, 1, 1000});
    EXPECT_EQ(count_reads({counter, 1, 1000}), 1);
  }
}

TEST_F(AllocationTest, FragmentedExtentTakesOneSyncPerAppendAndOneReadPerChunk) {
  create_disk(72 * kMiB);
  fragment_disk(*this);
  world.run_for(3s);
  for (uint32_t block = 0; block < 1000; block += 50) {
    const uint64_t sync_count = get_counters().sync_count;
    append_to_servers({0}, {1000, block, 50});
    EXPECT_LE(get_counters().sync_count, sync_count + 1);
  }
  append_to_servers({0}, {1001, 0, 20 * kChunkBlocks});
  EXPECT_THAT(count_reads({1001, 0, 20 * kChunkBlocks}),
              testing::AllOf(testing::Ge(5), testing::Le(20)));
}

TEST_F(AllocationTest, BlocksWithoutAChunkReadAsZeros) {
  create_disk(72 * kMiB);
  append_to_servers({0}, {1, 0, 4 * kChunkBlocks});
  keep_extents(*this, 2, {}, ExtentKind::Log);
  append_to_servers({0}, {2, 0, kChunkBlocks});
  const ReadBlocksRequest request{servers[0].disk_id, kTestColumnId, {1, 2}, 0, 4 * kChunkBlocks};
  const auto reply =
      world.run(rpc.call_with_payload(servers[0].options.listen_address, request, {}));
  EXPECT_EQ(std::ranges::count(reply.value().payload.get_span().subspan(kChunkBytes), 0),
            3 * kChunkBytes);
}

TEST_F(AllocationTest, ExtentLimitKeepsSpaceForCheckpointsAndEverySnapshotFits) {
  add_server(24 * kMiB, 256);
  create_column(1);
  const StampedRoot root{{1, 1}, Buffer::allocate_zeroed(kRootBytesMax)};
  for (uint32_t index = 1; index < read_superblock(0).column_count_max; ++index) {
    const ReplicaTarget target{servers[0].disk_id, {88, index}, state};
    ASSERT_TRUE(is_success(call(0, CreateColumnRequest{target, 0, root})));
  }
  std::vector<TestRecord> records;
  while (append(0, {static_cast<uint32_t>(records.size() + 1)})) {
    records.push_back({static_cast<uint32_t>(records.size() + 1)});
  }
  EXPECT_GT(records.size(), 3 * read_superblock(0).slot_count);
  EXPECT_LT(records.size(), read_superblock(0).get_extent_count_max());
  EXPECT_EQ(probe_disk(0).space_state, SpaceState::Full);
  EXPECT_TRUE(is_success(append(0, {1, 1, 100})));
  EXPECT_TRUE(is_success(append_to_map_extent(*this, {1000})));
  keep_extents(*this, 1000, records, ExtentKind::Log);
  restart_server(0);
  EXPECT_TRUE(is_success(call(0, WriteRootRequest{get_target(0), root})));
  keep_extents(*this, 1001, {}, ExtentKind::Log);
  EXPECT_TRUE(is_success(append(0, {1001})));
}

TEST_F(AllocationTest, MergesDiscardsAndDoesNotRepeatThemAfterARestart) {
  create_disk(256 * kMiB);
  for (uint32_t counter = 1; counter <= 9; ++counter) {
    append_to_servers({0}, {counter, 0, 100});
  }
  keep_extents(*this, 10, {{9, 0, 100}}, ExtentKind::Log);
  // The second restart reads the chunks to discard from a snapshot.
  for (int count = 0; count < 2; ++count) {
    restart_server(0);
  }
  world.run_for(40s);
  EXPECT_LE(servers[0].faults.discarded_offsets.size(), 3);
  EXPECT_THAT(servers[0].faults.discarded_offsets,
              testing::Contains(read_superblock(0).get_slot_offset(0)));
  servers[0].faults.discarded_offsets.clear();
  for (int count = 0; count < 2; ++count) {
    restart_server(0);
    world.run_for(40s);
  }
  EXPECT_THAT(servers[0].faults.discarded_offsets, testing::IsEmpty());
  EXPECT_TRUE(is_success(verify_record(0, {9, 0, 100})));
}

TEST_F(AllocationTest, DiscardsLeaveTheDeviceIdleMostOfTheTime) {
  create_disk(kGiB);
  for (uint32_t counter = 1; counter <= 100; ++counter) {
    append_to_servers({0}, {counter, 0, 1});
  }
  keep_extents(*this, 101, {}, ExtentKind::Log);
  servers[0].disk.get_conditions().latency = {20ms, 20ms};
  const std::vector<uint64_t>& offsets = servers[0].faults.discarded_offsets;
  ASSERT_TRUE(world.run_until([&] { return !offsets.empty(); }, 40s));
  world.run_for(1900ms);
  EXPECT_EQ(offsets.size(), 10);
}

TEST(AllocationCrashTest, WriteToAChunkUnderDiscardWaitsForIt) {
  for (uint64_t seed = 0; seed < 20; ++seed) {
    TestCluster cluster(seed);
    cluster.create_column(1);
    uint32_t counter = 1;
    std::vector<TestRecord> records;
    for (; append_to_map_extent(cluster, {counter, 0, kTestExtentBlocks}); ++counter) {
      records.push_back({counter, 0, kTestExtentBlocks});
    }
    records.pop_back();
    keep_extents(cluster, counter, records, ExtentKind::Map);
    sim::DiskConditions& conditions = cluster.servers[0].disk.get_conditions();
    conditions.latency = {50ms, 50ms};
    ASSERT_TRUE(cluster.world.run_until(
        [&] { return !cluster.servers[0].faults.discarded_offsets.empty(); }, 40s));
    conditions.latency = {20us, 200us};
    ASSERT_TRUE(is_success(append_to_map_extent(cluster, {counter, 0, kTestExtentBlocks})));
    cluster.world.run_for(100ms);
    EXPECT_TRUE(is_success(cluster.verify_record(0, {counter, 0, kTestExtentBlocks})));
  }
}

TEST(AllocationCrashTest, PreallocatedChunksHaveOneOwnerAfterTheyWereTakenBack) {
  for (const Duration idle_duration : {0s, 5s}) {
    TestCluster cluster;
    cluster.create_column(1);
    cluster.append_to_servers({0}, {1, 0, 1});
    cluster.world.run_for(idle_duration);
    uint32_t end_counter = 2;
    while (append_to_map_extent(cluster, {end_counter, 0, kTestExtentBlocks * 3 / 4})) {
      ++end_counter;
    }
    while (append_to_map_extent(cluster, {end_counter, 0, 1})) {
      ++end_counter;
    }
    const DiskStatus status = cluster.probe_disk(0);
    ASSERT_EQ(status.used_bytes, status.capacity_bytes);
    EXPECT_TRUE(has_error_code(cluster.append(0, {1, 1, kChunkBlocksMin}), ErrorCode::NoSpace));
    cluster.servers[0].process.get_host().lose_power(sim::UnsyncedWrites::Drop);
    ASSERT_NO_FATAL_FAILURE(cluster.restart_server(0));
    EXPECT_EQ(cluster.probe_disk(0).used_bytes, status.used_bytes);
    EXPECT_TRUE(is_success(cluster.verify_record(0, {1, 0, 1})));
  }
}

// Grows extents in turn until the disk is full, which takes back preallocated chunks, and deletes
// the oldest ones, whose chunks the others then reuse.
class ReuseWorkload {
 public:
  ReuseWorkload(TestCluster& cluster, std::vector<TestRecord> kept_records)
      : cluster_(cluster), kept_records_(std::move(kept_records)) {}

  Task<Result<void>> run() {
    for (uint32_t first_counter = 1000; first_counter < 1008; first_counter += 4) {
      TaskScope requests;
      for (uint32_t counter = first_counter; counter < first_counter + 4; ++counter) {
        requests.spawn(grow_extent(counter));
      }
      requests.spawn(delete_extents(first_counter - 1));
      co_await requests.join();
    }
    co_return Result<void>();
  }

  uint32_t get_refused_count() const { return refused_count_; }

  // No stored block has older content, and every acknowledged one is stored.
  void verify() {
    const auto reply = cluster_.call(0, ListReplicaRequest{cluster_.get_target(0)});
    ASSERT_TRUE(is_success(reply));
    for (const ReplicaExtent& extent : reply->extents) {
      for (const BlockRange& range : extent.stored_blocks) {
        const ReadBlocksRequest request{cluster_.servers[0].disk_id, kTestColumnId,
                                        extent.extent_id, range.begin, range.get_block_count()};
        const auto read = cluster_.world.run(cluster_.rpc.call_with_payload(
            cluster_.servers[0].options.listen_address, request, {}));
        EXPECT_EQ(find_valid_blocks(read.value().payload.get_span(), extent.nonce, range)
                      .get_block_count(),
                  range.get_block_count());
      }
    }
    for (const TestRecord& record : acknowledged_records_) {
      if (record.extent_counter >= requested_horizon_) {
        EXPECT_TRUE(is_success(cluster_.verify_record(0, record))) << record;
      }
    }
    for (const TestRecord& record : kept_records_) {
      EXPECT_EQ(
          std::ranges::count(reply->extents, record.get_extent_id(), &ReplicaExtent::extent_id), 1);
    }
  }

 private:
  Task<> grow_extent(uint32_t counter) {
    for (TestRecord record{counter, 0, 1 + (counter % 4 * 2)};
         record.first_block + record.block_count <= 40; record.first_block += record.block_count) {
      AppendRequest request = cluster_.make_append_request(0, record);
      request.kind = ExtentKind::Map;
      const auto reply = co_await cluster_.send_append(0, request, record.make_payload());
      if (!reply) {
        refused_count_ += has_error_code(reply, ErrorCode::NoSpace) ? 1 : 0;
        co_return;
      }
      acknowledged_records_.push_back(record);
    }
  }
  Task<> delete_extents(uint32_t horizon) {
    requested_horizon_ = horizon;
    PutManifestRequest request{cluster_.get_target(0),
                               make_manifest(horizon, horizon, kept_records_)};
    for (ManifestExtent& extent : request.manifest.extents) {
      extent.kind = ExtentKind::Map;
    }
    std::ignore = co_await cluster_.send(0, request);
  }

  TestCluster& cluster_;
  std::vector<TestRecord> kept_records_;
  std::vector<TestRecord> acknowledged_records_;
  uint32_t requested_horizon_ = 0;
  uint32_t refused_count_ = 0;
};

TEST(AllocationCrashTest, PowerLossAtEveryStepOfReusingTheChunksOfAFullDisk) {
  TestCluster cluster;
  TestServer& server = cluster.add_server(2 * kMiB + (128 * kKiB), 64);
  cluster.create_column(1);
  const std::vector<TestRecord> kept_records = fragment_disk(cluster);
  const sim::Disk::Image image = server.disk.take_snapshot();
  bool is_finished = false;
  for (uint64_t step = 0; !is_finished && !HasFailure(); ++step) {
    SCOPED_TRACE(fmt::format("step={}", step));
    server.process.get_host().lose_power();
    server.disk.restore_snapshot(image);
    ASSERT_NO_FATAL_FAILURE(cluster.restart_server(0));
    ReuseWorkload workload(cluster, kept_records);
    const auto result = cluster.start_request(workload.run());
    const uint64_t last_event = cluster.world.get_event_count() + step;
    cluster.world.run_until(
        [&] { return result->has_value() || cluster.world.get_event_count() >= last_event; }, 10s);
    is_finished = result->has_value();
    cluster.cancel_requests();
    server.process.get_host().lose_power();
    ASSERT_NO_FATAL_FAILURE(cluster.restart_server(0));
    workload.verify();
    EXPECT_TRUE(!is_finished || workload.get_refused_count() > 0);
  }
}

}  // namespace
}  // namespace firn::storage
