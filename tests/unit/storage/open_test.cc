#include "metadata/record_store.h"
#include "unit/storage/storage_fixture.h"

namespace firn::storage {
namespace {

using testing::HasSubstr;

struct OpenTest : testing::Test, TestCluster {
  std::optional<DiskRecord> find_disk_record() {
    return world
        .run(find_record<DiskRecord>(client.get_metadata_store(), format_id(servers[0].disk_id)))
        .value();
  }
};

TEST_F(OpenTest, KeepsItsIdentityUntilWiped) {
  create_column(1);
  const DiskId disk_id = servers[0].disk_id;
  const uint64_t incarnation = probe_disk(0).incarnation;
  restart_server(0);
  EXPECT_EQ(servers[0].disk_id, disk_id);
  EXPECT_NE(probe_disk(0).incarnation, incarnation);

  servers[0].process.kill();
  servers[0].disk.wipe();
  restart_server(0);
  EXPECT_NE(servers[0].disk_id, disk_id);
  EXPECT_TRUE(has_error_code(call(0, ProbeDiskRequest{disk_id}), ErrorCode::Unavailable));
  EXPECT_TRUE(has_error_code(call(0, FenceRequest{get_target(0)}), ErrorCode::UnknownColumn));
}

TEST_F(OpenTest, RefusesOtherDataAtEitherEndAndFormatsNothing) {
  for (const uint64_t offset : {uint64_t{510}, 4 * kMiB - 1}) {
    TestServer& server = add_server();
    const sim::Disk& empty_disk = server.process.get_host().add_disk("/disk1", 4 * kMiB);
    server.options.disks.push_back({"disk1", "/disk1"});
    server.disk.corrupt_byte(offset);
    const Result<void> result = start_server(servers.size() - 1);
    ASSERT_FALSE(result);
    EXPECT_THAT(result.error().message, HasSubstr("holds other data"));
    EXPECT_EQ(server.disk.get_counters().write_count + empty_disk.get_counters().write_count, 0);
  }
}

TEST_F(OpenTest, RefusesAnotherCluster) {
  create_column(1);
  ++servers[0].options.credentials.cluster_id;
  const Result<void> result = start_server(0);
  ASSERT_FALSE(result);
  EXPECT_THAT(result.error().message, HasSubstr("belongs to cluster"));
}

TEST_F(OpenTest, RefusesADiskInUse) {
  add_server().options.disks.push_back({"again", "/disk0"});
  EXPECT_TRUE(has_error_code(start_server(0), ErrorCode::Conflict));
}

TEST_F(OpenTest, RefusesAnUnknownVersion) {
  create_column(1);
  servers[0].process.kill();
  const Buffer envelope = encode_envelope(read_superblock(0));
  write_envelope_header({Superblock::kFormat.magic, 4, ""}, envelope.get_span());
  servers[0].disk.write_bytes(0, envelope.get_span());
  EXPECT_TRUE(has_error_code(start_server(0), ErrorCode::UnsupportedVersion));
}

TEST_F(OpenTest, RefusesATooSmallDevice) {
  add_server(512 * kKiB);
  const Result<void> result = start_server(0);
  ASSERT_FALSE(result);
  EXPECT_THAT(result.error().message, HasSubstr("too small"));
}

TEST_F(OpenTest, FormatsNoDiskWithSmallerExtentsThanTheCluster) {
  create_column(1);
  TestServer& server = add_server(64 * kMiB, kTestExtentBlocks / 2);
  const Result<void> result = start_server(1);
  ASSERT_FALSE(result);
  EXPECT_THAT(result.error().message,
              HasSubstr(fmt::format("set server.extent_blocks = {}", kTestExtentBlocks)));
  EXPECT_EQ(server.disk.get_counters().write_count, 0);
  server.options.extent_blocks = kTestExtentBlocks;
  EXPECT_TRUE(is_success(start_server(1)));
}

TEST_F(OpenTest, AcceptsEachExtentSizeOfAMixedCluster) {
  create_column(1);
  for (const uint32_t extent_blocks : {kTestExtentBlocks * 2, kTestExtentBlocks}) {
    add_server(64 * kMiB, extent_blocks);
    EXPECT_TRUE(is_success(start_server(servers.size() - 1)));
    world.run_for(1s);
  }
}

TEST_F(OpenTest, SkipsOnlyTheBrokenDisks) {
  TestServer& server = add_server();
  sim::Disk& unreadable_disk = server.process.get_host().add_disk("/disk1", 4 * kMiB);
  sim::Disk& overwritten_disk = server.process.get_host().add_disk("/disk2", 4 * kMiB);
  server.options.disks.push_back({"disk1", "/disk1"});
  server.options.disks.push_back({"disk2", "/disk2"});
  create_column(1);
  server.process.kill();
  unreadable_disk.get_conditions().read_error_probability = 1;
  overwritten_disk.write_bytes(0, std::vector<uint8_t>(kJournalOffset, 0xab));
  restart_server(0);
  EXPECT_THAT(server.server->get_disk_ids(), testing::ElementsAre(testing::Ne(0), 0, 0));
  EXPECT_TRUE(is_success(append(0, {1, 0})));
}

TEST_F(OpenTest, RegistersAfterAMetadataOutage) {
  world.get_metadata_service().set_available(false);
  create_column(1);
  world.run_for(10s);
  world.get_metadata_service().set_available(true);
  world.run_for(5s);
  const std::optional<DiskRecord> record = find_disk_record();
  ASSERT_TRUE(record);
  EXPECT_EQ(record->name, "server0/disk0");
  EXPECT_EQ(record->address, "server0:7000");
  EXPECT_EQ(record->capacity_bytes, probe_disk(0).capacity_bytes);
}

TEST_F(OpenTest, DoesNotReviveALostDisk) {
  create_column(1);
  const RecordMutation<DiskRecord> declare_lost = [](std::optional<DiskRecord>& record) {
    record->state = DiskState::Lost;
    return Result<void>();
  };
  ASSERT_TRUE(world.run(
      update_record(client.get_metadata_store(), format_id(servers[0].disk_id), declare_lost)));
  restart_server(0);
  world.run_for(1s);
  EXPECT_EQ(find_disk_record().value().state, DiskState::Lost);
}

TEST_F(OpenTest, ReadsLittleOfALargeDiskWithManyColumns) {
  constexpr uint32_t kColumnCount = 3000;
  add_server(4 * kTiB, kExtentBlocksMax);
  create_column(1);
  for (uint32_t index = 1; index < kColumnCount; ++index) {
    start_request(send(
        0, CreateColumnRequest{{servers[0].disk_id, {77, index}, state}, 6 * kMiB, make_root(0)}));
  }
  world.run_for(1s);
  const uint64_t read_count = servers[0].disk.get_counters().read_count;
  restart_server(0);
  EXPECT_EQ(probe_disk(0).column_count, kColumnCount);
  EXPECT_EQ(probe_disk(0).used_bytes, 0);
  EXPECT_LT(servers[0].disk.get_counters().read_count - read_count, 40);
}

}  // namespace
}  // namespace firn::storage
