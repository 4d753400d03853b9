#include <gmock/gmock.h>

#include "controller/cluster_context.h"
#include "controller/placeholder_disk.h"
#include "controller/tombstone_archive.h"
#include "format/root.h"
#include "unit/controller/cluster_fixture.h"

namespace firn {
namespace {

using testing::HasSubstr;

Task<> discard_result(Task<Result<EmptyReply>> task) {
  co_await task;
}

class VolumeManagerTest : public ClusterFixture {
 protected:
  void expect_first_roots() {
    const VolumeRecord volume = read_volume();
    ASSERT_EQ(volume.lifecycle, VolumeLifecycle::Ready);
    for (uint32_t index = 0; index < volume.columns.size(); ++index) {
      for (const ColumnMember& member : volume.columns[index].members) {
        const FenceRequest request{make_replica_target(volume, index, member.disk_id)};
        const auto reply = call_address(read_disk(member.disk_id).address, request);
        ASSERT_TRUE(reply && reply->root);
        EXPECT_EQ(reply->root->stamp, GenerationStamp());
        EXPECT_EQ(decode_envelope<Root>(reply->root->bytes.get_span()).value().volume_id,
                  volume.id);
      }
    }
  }

  // Returns when the record exists. A stalled disk keeps it from becoming ready.
  void begin_creation() {
    get_disk(0).stall(1h);
    client_.spawn(
        discard_result(rpc_.call("controller0:7000", CreateVolumeRequest{"volume", kGiB})));
    ASSERT_TRUE(wait_until([&] { return read_volume().id != 0; }, 1s));
    world_.run_for(1s);
    ASSERT_EQ(read_volume().lifecycle, VolumeLifecycle::Creating);
  }

  void TearDown() override { client_.kill(); }
};

TEST_F(VolumeManagerTest, WritesTheFirstRootToAllMembers) {
  start_cluster(16, 8);
  ASSERT_TRUE(create_volume("volume"));
  EXPECT_EQ(read_volume().stripe_width, 128);
  EXPECT_EQ(read_volume().columns.size(), 43);
  EXPECT_EQ(read_volume().extent_blocks, 16);
  expect_first_roots();
  EXPECT_EQ(get_health().health, Health::Ok);
}

TEST_F(VolumeManagerTest, RepeatsOnlyAnIdenticalCreation) {
  start_cluster(3, 2);
  world_.get_metadata_service().get_conditions().unknown_outcome_probability = 0.3;
  ASSERT_TRUE(create_volume("volume"));
  const VolumeRecord volume = read_volume();
  EXPECT_TRUE(create_volume("volume"));
  EXPECT_TRUE(create_volume("volume", 6));
  EXPECT_TRUE(has_error_code(create_volume("volume", 3), ErrorCode::AlreadyExists));
  EXPECT_EQ(read_volume(), volume);
}

TEST_F(VolumeManagerTest, RejectsInvalidParameters) {
  start_cluster(3, 1);
  const std::vector<CreateVolumeRequest> requests{
      {"a/b", kGiB},      {"", kGiB},          {"volume", 0},
      {"volume", 513},    {"volume", kGiB, 2}, {"volume", kVolumeBytesMax + 512},
      {"volume", kGiB, 4}};
  for (const CreateVolumeRequest& request : requests) {
    EXPECT_TRUE(
        has_error_code(call_address("controller0:7000", request), ErrorCode::InvalidArgument));
  }
  EXPECT_TRUE(world_.get_metadata_service().list_values("volumes/").entries.empty());
  EXPECT_TRUE(has_error_code(delete_volume("volume"), ErrorCode::NotFound));
}

TEST_F(VolumeManagerTest, CreatesAsSoonAsASecondServerIsBack) {
  start_cluster(3, 1);
  kill_server(1);
  kill_server(2);
  world_.run_for(10s);
  EXPECT_THAT(create_volume("volume").error().message, HasSubstr("3 failure domains"));
  start_server(2);
  world_.run_for(20ms);
  EXPECT_TRUE(create_volume("volume"));
}

TEST_F(VolumeManagerTest, UsesTheFullWidthRightAfterAServerRegainsPower) {
  start_cluster(4, 2);
  for (int round = 0; round < 8; ++round) {
    servers_[3].process->get_host().lose_power();
    world_.run_for(10s + round * 300ms);
    start_server(3);
    world_.run_for(20ms);
    const std::string name = fmt::format("volume{}", round);
    ASSERT_TRUE(create_volume(name));
    EXPECT_EQ(read_volume(name).stripe_width, 8);
  }
}

TEST_F(VolumeManagerTest, FinishesAnInterruptedCreation) {
  start_cluster(3, 2);
  begin_creation();
  controller_process_.kill();
  get_disk(0).stall(0s);
  start_controller(controller_process_);
  world_.run_for(3s);
  expect_first_roots();
}

TEST_F(VolumeManagerTest, ReplacesADiskThatDiesDuringCreation) {
  start_cluster(4, 2);
  begin_creation();
  kill_server(0);
  world_.run_for(10s);
  expect_first_roots();
}

TEST_F(VolumeManagerTest, ReplacesAMemberWithoutADiskRecordDuringCreation) {
  start_cluster(4, 2);
  begin_creation();
  controller_process_.kill();
  kill_server(0);
  sim::MetadataService& service = world_.get_metadata_service();
  for (const DiskId disk_id : disk_ids_[0]) {
    const std::string key = get_record_key<DiskRecord>(format_id(disk_id));
    ASSERT_TRUE(service.compare_and_swap(key, service.get_value(key).revision, std::nullopt));
  }
  start_controller(controller_process_);
  world_.run_for(30s);
  expect_first_roots();
}

// The monitor has the status of a disk whose server registers after the creation's listing.
TEST_F(VolumeManagerTest, PlacesNoVolumeOnAPlaceholderWhoseDiskResponds) {
  start_cluster(4, 1);
  world_.run_for(5s);
  const DiskId disk_id = get_disk_id(0);
  DiskRecord placeholder = read_disk(disk_id);
  placeholder.server_name = kPlaceholderServerName;
  placeholder.extent_blocks = 0;
  sim::MetadataService& service = world_.get_metadata_service();
  const std::string key = get_record_key<DiskRecord>(format_id(disk_id));
  ASSERT_TRUE(
      service.compare_and_swap(key, service.get_value(key).revision, encode_record(placeholder)));
  ASSERT_TRUE(create_volume("volume"));
  ASSERT_EQ(read_disk(disk_id).extent_blocks, 0);
  EXPECT_EQ(read_volume().extent_blocks, 16);
  EXPECT_EQ(count_columns(disk_id), 0);
}

TEST_F(VolumeManagerTest, PlacesAVolumeOnDisksOfOneExtentSize) {
  start_cluster(4, 1);
  kill_server(3);
  get_disk(3).wipe();
  servers_[3].options.extent_blocks = 2048;
  start_server(3);
  world_.run_for(30s);
  ASSERT_EQ(read_disk(get_disk_id(3)).extent_blocks, 2048);
  ASSERT_TRUE(create_volume("volume"));
  ASSERT_EQ(read_volume().extent_blocks, 16);
  EXPECT_EQ(count_columns(get_disk_id(3)), 0);
  world_.run_for(5min);
  EXPECT_EQ(count_columns(get_disk_id(3)), 0) << "widening or rebalancing has used the disk";
}

TEST_F(VolumeManagerTest, DeletesAVolumeDuringItsCreation) {
  start_cluster(3, 1);
  begin_creation();
  EXPECT_TRUE(delete_volume("volume"));
  get_disk(0).stall(0s);
  world_.run_for(15s);
  EXPECT_EQ(read_volume().id, 0);
  EXPECT_EQ(count_columns(get_disk_id(0)) + count_columns(get_disk_id(1)), 0);
}

TEST_F(VolumeManagerTest, DeletesOnlyWithoutALiveAttachment) {
  start_cluster(3, 1);
  ASSERT_TRUE(create_volume("volume"));
  change_volume([](VolumeRecord& volume) { volume.attachment = {5, "agent0"}; });
  EXPECT_TRUE(has_error_code(delete_volume("volume"), ErrorCode::Conflict));
  EXPECT_EQ(count_columns(get_disk_id(0)), 1);
  change_volume([](VolumeRecord& volume) { volume.attachment->lost = true; });
  EXPECT_TRUE(delete_volume("volume"));
  EXPECT_EQ(read_volume().id, 0);
  EXPECT_EQ(count_columns(get_disk_id(0)), 0);
}

TEST_F(VolumeManagerTest, DropsOrphanColumnsButNotThoseOfANewVolumeWithTheSameName) {
  start_cluster(4, 1);
  ASSERT_TRUE(create_volume("volume"));
  kill_server(0);
  ASSERT_TRUE(delete_volume("volume"));
  controller_process_.kill();
  start_server(0);
  ASSERT_EQ(count_columns(get_disk_id(0)), 3);
  start_controller(controller_process_);
  world_.run_for(100ms);
  ASSERT_TRUE(create_volume("volume"));
  world_.run_for(3s);
  EXPECT_EQ(count_columns(get_disk_id(0)), 3);
  expect_first_roots();
}

TEST_F(VolumeManagerTest, RemovesOldTombstonesOnlyAfterEveryDiskHasDroppedTheVolume) {
  options_.audit_interval = 2s;
  options_.kept_tombstone_count = 1;
  start_cluster(4, 1);
  const auto has_tombstone = [this](VolumeId volume_id) {
    return world_.get_metadata_service().get_value(get_tombstone_key(volume_id)).value.has_value();
  };
  ASSERT_TRUE(create_volume("older") && create_volume("newer"));
  const VolumeId older_id = read_volume("older").id;
  const VolumeId newer_id = read_volume("newer").id;
  kill_server(0);
  ASSERT_TRUE(delete_volume("older") && delete_volume("newer"));
  world_.run_for(10s);
  EXPECT_TRUE(has_tombstone(older_id));
  start_server(0);
  world_.run_for(10s);
  EXPECT_EQ(count_columns(get_disk_id(0)), 0);
  EXPECT_FALSE(has_tombstone(older_id));
  EXPECT_TRUE(has_tombstone(newer_id));
}

TEST_F(VolumeManagerTest, OldDiskImageDropsAVolumeWhoseTombstoneWasCollected) {
  options_.audit_interval = 2s;
  options_.kept_tombstone_count = 0;
  start_cluster(3, 1);
  ASSERT_TRUE(create_volume("volume"));
  append_extents();
  const std::string key = get_tombstone_key(read_volume().id);
  const sim::Disk::Image image = get_disk(0).take_snapshot();
  ASSERT_TRUE(delete_volume("volume"));
  ASSERT_TRUE(wait_until([&] { return !world_.get_metadata_service().get_value(key).value; }, 10s));
  kill_server(0);
  world_.run_for(1s);
  get_disk(0).restore_snapshot(image);
  start_server(0);
  ASSERT_EQ(count_columns(get_disk_id(0)), 1);
  EXPECT_TRUE(wait_until([&] { return count_columns(get_disk_id(0)) == 0; }, 10s));
}

TEST_F(VolumeManagerTest, FullArchiveKeyDropsItsOldestId) {
  MetadataStore& metadata = client_.get_metadata_store();
  std::set<VolumeId> volume_ids;
  for (VolumeId volume_id = 2; volume_ids.size() < kArchivedIdsPerKeyMax; ++volume_id) {
    volume_ids.insert(volume_id);
  }
  ASSERT_TRUE(world_.run(archive_volume_ids(metadata, volume_ids)));
  ASSERT_TRUE(world_.run(archive_volume_ids(metadata, {1, 4, UINT64_MAX})));
  volume_ids.erase(2);
  volume_ids.insert({1, UINT64_MAX});
  EXPECT_EQ(decode_archived_ids(world_.get_metadata_service().list_values("").entries), volume_ids);
}

TEST_F(VolumeManagerTest, DiskWithAVolumeOlderThanEveryTombstoneFinishesCatchingUp) {
  start_cluster(3, 1);
  ASSERT_TRUE(create_volume("volume"));
  const std::string key = get_tombstone_key(read_volume().id);
  kill_server(0);
  ASSERT_TRUE(delete_volume("volume"));
  sim::MetadataService& service = world_.get_metadata_service();
  ASSERT_TRUE(service.compare_and_swap(key, service.get_value(key).revision, std::nullopt));
  start_server(0);
  world_.run_for(60s);
  EXPECT_EQ(count_columns(get_disk_id(0)), 1);
  EXPECT_EQ(std::ranges::count(get_problem_codes(), "disk_catching_up"), 0);
}

TEST_F(VolumeManagerTest, FinishesAnInterruptedDeletion) {
  start_cluster(3, 1);
  ASSERT_TRUE(create_volume("volume"));
  change_volume([](VolumeRecord& volume) { volume.lifecycle = VolumeLifecycle::Deleting; });
  world_.run_for(2s);
  EXPECT_EQ(read_volume().id, 0);
  EXPECT_EQ(count_columns(get_disk_id(0)), 0);
}

TEST_F(VolumeManagerTest, KeepsColumnsWhoseRecordVanishedWithoutADeletion) {
  options_.audit_interval = 2s;
  start_cluster(3, 1);
  ASSERT_TRUE(create_volume("volume"));
  sim::MetadataService& service = world_.get_metadata_service();
  const KeyValue entry = service.get_value("volumes/volume");
  ASSERT_TRUE(service.compare_and_swap(entry.key, entry.revision, std::nullopt));
  world_.run_for(10s);
  EXPECT_EQ(count_columns(get_disk_id(0)), 1);
}

class DelayedCreationTest : public ClusterFixture {
 protected:
  // The request is the one that created a replica of "volume".
  void SetUp() override {
    start_cluster(3, 1);
    ASSERT_TRUE(create_volume("volume"));
    const VolumeRecord volume = read_volume();
    disk_ = read_disk(volume.columns[0].members[0].disk_id);
    request_.target = {disk_.id, {volume.id, 0}, {0, volume.columns[0]}};
    request_.root.emplace().bytes = encode_envelope(Root{.volume_id = volume.id});
    request_.volume_name = volume.name;
    request_.verified_after = probe_timestamp();
    ASSERT_TRUE(delete_volume("volume"));
  }

  DiskTimestamp probe_timestamp() {
    return call_address(disk_.address, ProbeDiskRequest{disk_.id}).value().probe_timestamp.value();
  }

  void expect_refusal() {
    EXPECT_TRUE(has_error_code(call_address(disk_.address, request_), ErrorCode::Fenced));
    EXPECT_EQ(count_columns(disk_.id), 0);
  }

  DiskRecord disk_;
  CreateColumnRequest request_;
};

TEST_F(DelayedCreationTest, DiskReadsTheRecordAfterALaterDrop) {
  expect_refusal();
}

TEST_F(DelayedCreationTest, DiskReadsTheRecordForTheTimestampOfAnotherIncarnation) {
  request_.verified_after = probe_timestamp();
  ++request_.verified_after->incarnation;
  expect_refusal();
}

TEST_F(DelayedCreationTest, DiskReadsTheRecordForAnOldTimestamp) {
  request_.verified_after = probe_timestamp();
  world_.run_for(4s);
  expect_refusal();
}

}  // namespace
}  // namespace firn
