// Disks of the formats that gave each extent a whole slot. tests/formats has images of the
// releases.
#include "storage/journal_reader.h"
#include "unit/storage/storage_fixture.h"

namespace firn::storage {
namespace {

constexpr uint32_t kChunkBlocks = get_chunk_blocks(kTestExtentBlocks);

template <typename T>
Buffer encode_with_version(const T& value, uint32_t version) {
  Buffer envelope = encode_envelope(value);
  write_envelope_header({T::kFormat.magic, version, ""}, envelope.get_span());
  return envelope;
}

// Every slot of the disk has an extent. Every third extent has blocks that its record omits.
class SlotDisk {
 public:
  SlotDisk(TestCluster& cluster, uint32_t journal_version) : cluster_(cluster) {
    sim::Disk& disk = cluster.add_server().disk;
    superblock_ = plan_disk_layout(disk.get_size(), kTestExtentBlocks).value();
    superblock_.cluster_id = cluster.servers[0].options.credentials.cluster_id;
    superblock_.disk_id = 5;
    superblock_.format_complete = true;
    cluster.state.membership.members.push_back({superblock_.disk_id, MemberState::Active});
    std::vector<uint8_t> bytes;
    append_journal_record(ColumnStateRecord{kTestColumnId, cluster.state}, bytes);
    for (uint32_t slot = 0; slot < superblock_.slot_count; ++slot) {
      const TestRecord record{superblock_.slot_count - slot, 0, 1 + (slot % kTestExtentBlocks)};
      const Buffer blocks = Buffer::allocate(size_t{record.block_count} * kBlockBytes);
      frame_record(record.make_payload().get_span(), kTestHeaderBytes, record.get_nonce(), 0,
                   blocks.get_span());
      disk.write_bytes(superblock_.get_slot_offset(slot), blocks.get_span());
      const bool is_open = slot % 3 == 0;
      const ReplicaExtent extent{record.get_extent_id(),
                                 record.get_nonce(),
                                 ExtentKind::Log,
                                 {{0, is_open ? 1 : record.block_count}}};
      append_journal_record(
          SlotExtentRecord{kTestColumnId, extent, slot, is_open ? kTestExtentBlocks : 0}, bytes);
      records_.insert(records_.begin(), record);
    }
    const JournalBatch batch{
        superblock_.disk_id, {1, 1}, 0, BatchKind::SnapshotEnd, Buffer::copy_from(bytes)};
    for (uint32_t copy = 0; copy < 2; ++copy) {
      disk.write_bytes(kSuperblockOffsets[copy], encode_envelope(superblock_).get_span());
      disk.write_bytes(superblock_.get_journal_offset(0, copy),
                       encode_with_version(batch, journal_version).get_span());
    }
  }

  // Both copies of the superblock refuse earlier releases before the journal has a new record.
  void verify_refusal() const {
    const sim::Disk& disk = cluster_.servers[0].disk;
    const Buffer second_area = disk.read_bytes(superblock_.get_journal_offset(1, 0), kBlockBytes);
    if (std::ranges::count(second_area.get_span(), 0) == kBlockBytes) {
      return;
    }
    for (const uint64_t offset : kSuperblockOffsets) {
      EXPECT_TRUE(has_error_code(get_envelope_body({Superblock::kFormat.magic, 2, "", 1},
                                                   disk.read_bytes(offset, kBlockBytes).get_span()),
                                 ErrorCode::UnsupportedVersion));
    }
  }

  // The new extents take the ends of the slots.
  Task<Result<void>> append_extents(uint32_t count) {
    for (uint32_t counter = 1000; counter < 1000 + count; ++counter) {
      const TestRecord record{counter, 0, kTestExtentBlocks};
      FIRN_CO_RETURN_IF_ERROR(co_await cluster_.send_append(0, record));
      records_.push_back(record);
    }
    co_return Result<void>();
  }

  uint64_t get_used_bytes() const {
    uint64_t block_count = 0;
    for (const TestRecord& record : records_) {
      block_count += round_up(record.block_count, kChunkBlocks);
    }
    return block_count * kBlockBytes;
  }

  void verify_records() {
    EXPECT_THAT(cluster_.list_records(0), testing::IsSupersetOf(records_));
    for (const TestRecord& record : records_) {
      EXPECT_TRUE(is_success(cluster_.verify_record(0, record))) << record;
    }
  }

 private:
  TestCluster& cluster_;
  Superblock superblock_;
  std::vector<TestRecord> records_;
};

TEST(MigrationTest, FullDiskGainsTheUnwrittenEndsOfItsSlots) {
  for (const uint32_t journal_version : {1, 2}) {
    TestCluster cluster;
    SlotDisk disk(cluster, journal_version);
    ASSERT_NO_FATAL_FAILURE(cluster.restart_server(0));
    EXPECT_EQ(cluster.probe_disk(0).used_bytes, disk.get_used_bytes());
    ASSERT_TRUE(is_success(cluster.world.run(disk.append_extents(8))));
    cluster.world.run_for(1min);
    disk.verify_refusal();
    cluster.restart_server(0);
    disk.verify_records();
  }
}

Task<Result<void>> migrate_and_append(TestCluster& cluster, SlotDisk& disk) {
  FIRN_CO_RETURN_IF_ERROR(co_await cluster.create_server(0));
  co_return co_await disk.append_extents(3);
}

TEST(MigrationTest, PowerLossAtEveryStepOfMigratingAFullDisk) {
  for (uint64_t seed = 0; seed < 2; ++seed) {
    bool is_finished = false;
    for (uint64_t step = 0; !is_finished && !HasFailure(); ++step) {
      SCOPED_TRACE(fmt::format("seed={} step={}", seed, step));
      TestCluster cluster((seed * 1000) + step);
      SlotDisk disk(cluster, 1 + (seed % 2));
      const auto result = cluster.start_request(migrate_and_append(cluster, disk));
      const uint64_t last_event = cluster.world.get_event_count() + step;
      cluster.world.run_until(
          [&] { return result->has_value() || cluster.world.get_event_count() >= last_event; },
          1min);
      is_finished = result->has_value();
      EXPECT_TRUE(!is_finished || is_success(**result));
      cluster.cancel_requests();
      cluster.servers[0].process.get_host().lose_power();
      disk.verify_refusal();
      ASSERT_NO_FATAL_FAILURE(cluster.restart_server(0));
      disk.verify_records();
    }
  }
}

}  // namespace
}  // namespace firn::storage
