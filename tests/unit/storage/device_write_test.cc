// What a server writes to its device besides the records.
#include "storage/journal_reader.h"
#include "unit/storage/storage_fixture.h"

namespace firn::storage {
namespace {

TEST(DeviceWriteTest, StatusCountsEveryWrittenByte) {
  TestCluster cluster;
  cluster.create_column(1);
  cluster.append_to_servers({0}, {1, 0, 2});
  ASSERT_TRUE(is_success(cluster.call(0, WriteRootRequest{cluster.get_target(0), make_root(7)})));
  cluster.append_to_servers({0}, {1, 2, 2});
  cluster.world.run_for(7500ms);
  const DiskStatus status = cluster.probe_disk(0);
  EXPECT_EQ(status.appended_bytes, 4 * kBlockBytes);
  EXPECT_EQ(status.device_written_bytes, cluster.servers[0].disk.get_counters().written_bytes);
}

TEST(DeviceWriteTest, IdleDiskIsWrittenOnlyByItsChecks) {
  TestCluster cluster;
  cluster.create_column(1);
  cluster.world.run_for(1min);
  const sim::Disk& disk = cluster.servers[0].disk;
  const uint64_t earlier_bytes = disk.get_counters().written_bytes;
  cluster.world.run_for(1h);
  EXPECT_NEAR(disk.get_counters().written_bytes - earlier_bytes, 720 * kBlockBytes, kBlockBytes);
}

TEST(DeviceWriteTest, IdleDiskThatFailsOnlyWritesIsFoundWithinTwoChecks) {
  TestCluster cluster;
  cluster.create_column(1);
  cluster.world.run_for(1min);
  cluster.servers[0].faults.fails_only_writes = true;
  cluster.world.run_for(10s);
  EXPECT_NE(cluster.probe_disk(0).failure, "");
}

TEST(DeviceWriteTest, DiskWithoutDiscardsIsCheckedByWritesAndStaysHealthy) {
  TestCluster cluster;
  cluster.create_column(1);
  cluster.world.run_for(1min);
  cluster.servers[0].faults.refuses_discards = true;
  const sim::Disk& disk = cluster.servers[0].disk;
  const uint64_t earlier_bytes = disk.get_counters().written_bytes;
  cluster.world.run_for(1min);
  EXPECT_NEAR(disk.get_counters().written_bytes - earlier_bytes, 12 * kBlockBytes, kBlockBytes);
  cluster.append_to_servers({0}, {1, 0, 2});
}

class LoneAppendTest : public testing::Test, protected TestCluster {
 protected:
  static constexpr uint32_t kRecordBlocks = 5;

  LoneAppendTest() : disk_(add_server(kGiB, kExtentBlocksMax).disk) { create_column(1); }

  void append_lone_records(uint32_t count) {
    for (; count > 0; --count) {
      records_.push_back(
          {1, static_cast<uint32_t>(records_.size() * kRecordBlocks), kRecordBlocks});
      append_to_servers({0}, records_.back());
      world.run_for(3s);
    }
  }

  // Stops the server.
  JournalContent read_stored_journal() {
    servers[0].process.kill();
    const auto file = servers[0].process.open_disk(servers[0].options.disks[0].path, 0).value();
    return world.run(read_journal(*file, read_superblock(0))).value();
  }

  sim::Disk& disk_;
  std::vector<TestRecord> records_;
};

TEST_F(LoneAppendTest, WritesOneJournalBlock) {
  append_lone_records(1);
  const uint64_t earlier_bytes = disk_.get_counters().data_written_bytes;
  append_lone_records(10);
  EXPECT_EQ((disk_.get_counters().data_written_bytes - earlier_bytes) / kBlockBytes,
            (records_.size() - 1) * (kRecordBlocks + 1));
}

TEST_F(LoneAppendTest, DamageToTheLastBlockIsReportedAfterPowerLoss) {
  append_lone_records(3);
  servers[0].process.get_host().lose_power(sim::UnsyncedWrites::Drop);
  corrupt_block(0, 1, (3 * kRecordBlocks) - 1);
  restart_server(0);
  bool corrupt = false;
  EXPECT_EQ(list_records(0, &corrupt).size(), 2);
  EXPECT_TRUE(corrupt);
}

TEST_F(LoneAppendTest, DamageToTheProvisionalBatchLosesNoRecord) {
  append_lone_records(30);
  const JournalContent content = read_stored_journal();
  ASSERT_EQ(content.last_batch.kind, BatchKind::Provisional);
  disk_.corrupt_byte(read_superblock(0).get_journal_offset(content.position.area, 1) +
                     content.last_batch.offset + 20);
  restart_server(0);
  EXPECT_EQ(list_records(0), records_);
}

TEST_F(LoneAppendTest, StaleProvisionalBatchDoesNotHideTheBatchThatReplacedIt) {
  append_lone_records(3);
  const uint64_t mirror_offset = read_superblock(0).get_journal_offset(1, 1);
  const Buffer old_mirror = disk_.read_bytes(mirror_offset, 128 * kKiB);
  ASSERT_TRUE(is_success(call(0, WriteRootRequest{get_target(0), make_root(7)})));
  const uint64_t offset = read_stored_journal().last_batch.offset;
  const ByteSpan old_block = old_mirror.get_span().subspan(offset, kBlockBytes);
  ASSERT_EQ(decode_envelope<JournalBatch>(old_block).value().kind, BatchKind::Provisional);
  disk_.write_bytes(mirror_offset + offset, old_block);
  restart_server(0);
  EXPECT_EQ(call(0, FenceRequest{get_target(0)}).value().root.value().stamp.counter, 7);
}

TEST_F(LoneAppendTest, LeavesOneShortScanPerColumn) {
  constexpr uint32_t kLargeRecordBlocks = 128;
  for (uint32_t counter = 1; counter <= 5; ++counter) {
    append_to_servers({0}, {counter, 0, kLargeRecordBlocks});
    world.run_for(4s);
  }
  std::map<uint32_t, uint32_t> limits;
  const JournalContent content = read_stored_journal();
  for (const Buffer& batch : content.batches) {
    const std::vector<JournalRecord> records = decode_journal_records(batch.get_span()).value();
    for (const JournalRecord& record : records) {
      if (const auto* extent = std::get_if<ExtentRecord>(&record)) {
        limits[extent->extent.extent_id.counter] = extent->append_limit;
      }
    }
  }
  const std::map<uint32_t, uint32_t> expected{
      {1, 0}, {2, 0}, {3, 0}, {4, 0}, {5, kLargeRecordBlocks + 64}};
  EXPECT_EQ(limits, expected);
}

}  // namespace
}  // namespace firn::storage
