#include "storage/journal_replay.h"
#include "unit/storage/storage_fixture.h"

namespace firn::storage {
namespace {

using testing::ElementsAre;

// A stopped server whose disk has three records, generation 2 and root 7.
struct PreparedCluster : TestCluster {
  PreparedCluster() {
    create_column(1);
    append_to_servers({0}, {1, 0, 2});
    append_to_servers({0}, {1, 2, 2});
    append_to_servers({0}, {1, 4, 2});
    EXPECT_TRUE(is_success(call(0, WriteRootRequest{get_target(0), make_root(7)})));
    ++state.generation;
    EXPECT_TRUE(is_success(call(0, FenceRequest{get_target(0)})));
    world.run_for(5s);
    servers[0].process.kill();
  }

  void expect_intact_metadata() {
    ASSERT_NO_FATAL_FAILURE(restart_server(0));
    const auto columns = call(0, ListColumnsRequest{servers[0].disk_id});
    EXPECT_EQ(columns.value().columns.at(0).state.generation, 2);
    EXPECT_EQ(call(0, FenceRequest{get_target(0)}).value().root.value().stamp.counter, 7);
    EXPECT_EQ(list_records(0).size(), 3);
  }

  // Returns the offsets of the nonempty batches in the first mirror.
  std::vector<uint64_t> list_batch_offsets() const {
    std::vector<uint64_t> offsets;
    for (const uint64_t offset : servers[0].disk.list_written_offsets()) {
      const auto batch =
          decode_envelope<JournalBatch>(servers[0].disk.read_bytes(offset, kBlockBytes).get_span());
      if (batch && batch->segment_id.number == 1 &&
          (!batch->records.empty() || batch->offset == 0) &&
          offset < read_superblock(0).get_journal_offset(0, 1)) {
        offsets.push_back(offset);
      }
    }
    return offsets;
  }

  void expect_second_record_corrupt() {
    restart_server(0);
    bool corrupt = false;
    EXPECT_THAT(list_records(0, &corrupt), ElementsAre(TestRecord{1, 0, 2}, TestRecord{1, 4, 2}));
    EXPECT_TRUE(corrupt);
  }
};

struct CorruptionTest : testing::Test, PreparedCluster {};

TEST(MetadataCorruptionTest, ToleratesDamageToAnyOneBlock) {
  const PreparedCluster reference;
  for (const uint64_t offset : reference.servers[0].disk.list_written_offsets()) {
    if (offset >= reference.read_superblock(0).get_slot_offset(0)) {
      break;
    }
    SCOPED_TRACE(fmt::format("offset={}", offset));
    PreparedCluster flipped;
    flipped.servers[0].disk.corrupt_byte(offset + 20);
    flipped.expect_intact_metadata();
    PreparedCluster zeroed;
    zeroed.servers[0].disk.write_bytes(offset, Buffer::allocate_zeroed(kBlockBytes).get_span());
    zeroed.expect_intact_metadata();
    PreparedCluster unreadable;
    unreadable.servers[0].faults.unreadable_offsets.insert(offset);
    unreadable.expect_intact_metadata();
  }
}

TEST(MetadataCorruptionTest, RefusesToOpenIfBothCopiesOfABatchAreDamaged) {
  const PreparedCluster reference;
  const Superblock layout = reference.read_superblock(0);
  const std::vector<uint64_t> offsets = reference.list_batch_offsets();
  ASSERT_GE(offsets.size(), 5);
  for (const uint64_t offset : offsets) {
    PreparedCluster cluster;
    cluster.servers[0].disk.corrupt_byte(offset + 20);
    cluster.servers[0].disk.corrupt_byte(offset + 20 + layout.get_journal_offset(0, 1) -
                                         layout.get_journal_offset(0, 0));
    EXPECT_TRUE(has_error_code(cluster.start_server(0), ErrorCode::Corrupt)) << offset;
  }
}

TEST(MetadataCorruptionTest, DoesNotFallBackFromALargeDamagedSnapshot) {
  TestCluster cluster;
  TestServer& server = cluster.add_server(2 * kGiB);
  cluster.create_column(1);
  for (uint32_t index = 0; index < 400; ++index) {
    const CreateColumnRequest request{{server.disk_id, {88, index}, cluster.state},
                                      0,
                                      StampedRoot{{}, Buffer::allocate_zeroed(3000)}};
    ASSERT_TRUE(is_success(cluster.call(0, request)));
  }
  cluster.restart_server(0);
  ++cluster.state.generation;
  ASSERT_TRUE(is_success(cluster.call(0, FenceRequest{cluster.get_target(0)})));
  server.process.kill();
  const Superblock layout = cluster.read_superblock(0);
  const auto read_segment_number = [&](uint32_t area) {
    const Buffer bytes = server.disk.read_bytes(layout.get_journal_offset(area, 0), 2 * kMiB);
    return decode_envelope<JournalBatch>(bytes.get_span()).value().segment_id.number;
  };
  const uint32_t area = read_segment_number(0) > read_segment_number(1) ? 0 : 1;
  for (uint32_t mirror = 0; mirror < kJournalMirrorCount; ++mirror) {
    server.disk.corrupt_byte(layout.get_journal_offset(area, mirror));
  }
  EXPECT_TRUE(has_error_code(cluster.start_server(0), ErrorCode::Corrupt));
}

TEST_F(CorruptionTest, DoesNotFormatADiskWithBothSuperblocksDamaged) {
  for (const uint64_t offset : kSuperblockOffsets) {
    servers[0].disk.corrupt_byte(offset + 20);
  }
  const uint64_t write_count = servers[0].disk.get_counters().write_count;
  EXPECT_TRUE(has_error_code(start_server(0), ErrorCode::Corrupt));
  EXPECT_EQ(servers[0].disk.get_counters().write_count, write_count);
}

TEST_F(CorruptionTest, ReportsAFlippedDataBit) {
  corrupt_block(0, 1, 3);
  expect_second_record_corrupt();
}

TEST_F(CorruptionTest, ReportsAZeroedBlock) {
  servers[0].disk.write_bytes(find_block_offset(0, 1, 2),
                              Buffer::allocate_zeroed(kBlockBytes).get_span());
  expect_second_record_corrupt();
}

TEST_F(CorruptionTest, ReportsAMisdirectedBlock) {
  const Buffer block = servers[0].disk.read_bytes(find_block_offset(0, 1, 0), kBlockBytes);
  servers[0].disk.write_bytes(find_block_offset(0, 1, 2), block.get_span());
  expect_second_record_corrupt();
}

TEST_F(CorruptionTest, ReportsAnUnreadableBlock) {
  servers[0].faults.unreadable_offsets.insert(find_block_offset(0, 1, 3));
  expect_second_record_corrupt();
  EXPECT_TRUE(has_error_code(verify_record(0, {1, 2, 2}), ErrorCode::Io));
}

TEST_F(CorruptionTest, ReportsADamagedLastBlock) {
  corrupt_block(0, 1, 5);
  restart_server(0);
  bool corrupt = false;
  EXPECT_EQ(list_records(0, &corrupt).size(), 2);
  EXPECT_TRUE(corrupt);
}

TEST(JournalReplayTest, RejectsInconsistentRecords) {
  sim::World world;
  const sim::Process& clock = world.add_process("host");
  const auto replay = [&](const std::vector<JournalRecord>& records, size_t removed_bytes = 0) {
    std::vector<uint8_t> bytes;
    for (const JournalRecord& record : records) {
      append_journal_record(record, bytes);
    }
    const std::array batches{
        Buffer::copy_from(ByteSpan(bytes).first(bytes.size() - removed_bytes))};
    ChunkAllocator chunks(clock, 4, kTestExtentBlocks);
    return replay_journal(batches, kTestExtentBlocks, chunks).has_value();
  };
  const ColumnStateRecord column{kTestColumnId};
  const auto make_extent = [](uint32_t counter, uint32_t slot, BlockRange range) {
    return SlotExtentRecord{kTestColumnId, {{1, counter}, 0, ExtentKind::Log, {range}}, slot};
  };
  EXPECT_TRUE(replay({column, make_extent(1, 0, {0, 1})}));
  EXPECT_FALSE(replay({column, make_extent(1, 0, {0, 1})}, 1));
  EXPECT_FALSE(replay({make_extent(1, 0, {0, 1})}));
  EXPECT_FALSE(replay({column, make_extent(1, 4, {0, 1})}));
  EXPECT_FALSE(replay({column, make_extent(1, 0, {0, kTestExtentBlocks + 1})}));
  EXPECT_FALSE(replay({column, make_extent(1, 0, {0, 1}), make_extent(2, 0, {0, 1})}));

  const auto make_chunked_extent = [](uint32_t counter, ChunkLayout layout) {
    return ExtentRecord{
        kTestColumnId, {{1, counter}, 0, ExtentKind::Log, {{0, 5}}}, std::move(layout)};
  };
  const ExtentRecord valid = make_chunked_extent(1, {0b1011, 0b1001, {3, 15}});
  EXPECT_TRUE(replay({column, valid, BackedChunksRecord{{1, 2, 3, 4}}, DiscardRecord{8, 8}}));
  for (const ChunkLayout& layout : std::vector<ChunkLayout>{{0b1, 0b1, {0}},
                                                            {0b11, 0b1, {2}},
                                                            {0b11, 0b11, {0, 0}},
                                                            {0b11, 0b1, {UINT32_MAX}},
                                                            {0b11, 0b11, {0}},
                                                            {0b11, 0b10, {0}},
                                                            {0b11, 0b101, {0, 8}},
                                                            {0b1011, 0b1, {8}},
                                                            {0b11111, 0b1, {8}}}) {
    EXPECT_FALSE(replay({column, valid, make_chunked_extent(2, layout)}));
  }
  EXPECT_FALSE(replay({column, BackedChunksRecord{{1, 2, 3, 4, 5}}}));
  EXPECT_FALSE(replay({column, DiscardRecord{8, 9}}));
}

}  // namespace
}  // namespace firn::storage
