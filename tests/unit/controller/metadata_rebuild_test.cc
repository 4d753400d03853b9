#include "controller/metadata_rebuild.h"

#include <gmock/gmock.h>

#include "controller/cluster_context.h"
#include "controller/disk_administration.h"
#include "controller/label_publisher.h"
#include "controller/tombstone_archive.h"
#include "controller/volume_events.h"
#include "unit/controller/cluster_fixture.h"

namespace firn {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

class MetadataRebuildTest : public ClusterFixture {
 protected:
  void SetUp() override {
    start_cluster(3, 1);
    ASSERT_TRUE(create_volume("volume"));
    append_extents();
    world_.run_for(2s);
  }

  MetadataStore& get_store() { return client_.get_metadata_store(); }
  MetadataBackup create_backup() {
    return world_.run(create_metadata_backup(get_store(), 1)).value();
  }

  void erase_metadata(const std::vector<size_t>& restarted_indexes = {0, 1, 2}) {
    controller_process_.kill();
    world_.run_for(100ms);
    world_.get_metadata_service().erase_values();
    for (size_t index = 0; index < servers_.size(); ++index) {
      kill_server(index);
    }
    for (const size_t index : restarted_indexes) {
      start_server(index);
    }
    world_.run_for(1s);
  }

  RebuildReport run_rebuild(RebuildOptions options = {}) {
    return world_.run(rebuild_metadata(client_, get_store(), rpc_, std::move(options))).value();
  }

  // Server 0 misses an extent and the version that made it absent.
  void make_first_member_stale() {
    kill_server(0);
    mark_absent(get_disk_id(0));
    append_extents();
  }

  MemberState get_member_state(size_t server_index) {
    return read_volume().columns.at(0).find_member(get_disk_id(server_index))->state;
  }

  Result<ReplicaReply> send_heartbeat(const VolumeRecord& volume, size_t server_index) {
    const DiskId disk_id = get_disk_id(server_index);
    return call_address(read_disk(disk_id).address,
                        HeartbeatRequest{make_replica_target(volume, 0, disk_id)});
  }
};

TEST_F(MetadataRebuildTest, RebuildsEverySettingFromTheDisks) {
  change_volume([](VolumeRecord& volume) {
    volume.size_bytes *= 2;
    volume.unknown_fields = R"({"later_field":1})";
  });
  world_.run_for(2s);
  VolumeRecord expected = read_volume();
  erase_metadata();
  EXPECT_THAT(run_rebuild().restored_volumes, SizeIs(1));
  const VolumeRecord rebuilt = read_volume();
  expected.generation = rebuilt.generation;
  expected.columns[0].version = rebuilt.columns.at(0).version;
  expected.lease_wait_pending = true;
  EXPECT_EQ(rebuilt, expected);
  start_controller(controller_process_);
  expect_complete_replicas();
  EXPECT_THAT(get_problem_codes(), IsEmpty());
}

TEST_F(MetadataRebuildTest, ChangesNothingInAHealthyCluster) {
  const MetadataBackup backup = create_backup();
  change_volume([](VolumeRecord& volume) { ++volume.generation; });
  const VolumeRecord volume = read_volume();
  EXPECT_EQ(run_rebuild({backup}).current_volume_count, 1);
  EXPECT_EQ(read_volume(), volume);
  EXPECT_FALSE(send_heartbeat(volume, 0).value().status.newer_state);
}

TEST_F(MetadataRebuildTest, OldBackupDoesNotReviveAStaleMember) {
  const MetadataBackup backup = create_backup();
  make_first_member_stale();
  erase_metadata();
  EXPECT_THAT(run_rebuild({backup}).restored_volumes, SizeIs(1));
  EXPECT_EQ(get_member_state(0), MemberState::Absent);
  start_controller(controller_process_);
  ASSERT_TRUE(wait_until_repaired(60s));
  expect_complete_replicas();
}

TEST_F(MetadataRebuildTest, WaitsForMembersThatMayKnowANewerVersion) {
  make_first_member_stale();
  erase_metadata({0});
  start_controller(controller_process_);
  const RebuildReport report = run_rebuild();
  EXPECT_THAT(report.deferred_volumes, SizeIs(1));
  EXPECT_EQ(report.required_disk_ids, (std::set{get_disk_id(1), get_disk_id(2)}));
  EXPECT_THAT(get_problem_codes(), Contains("metadata_incomplete"));
  world_.run_for(2 * options_.lost_grace_period);
  controller_process_.kill();
  start_server(1);
  world_.run_for(1s);
  EXPECT_THAT(run_rebuild().required_disk_ids, ElementsAre(get_disk_id(2)));
  ASSERT_TRUE(world_.run(declare_disk_lost(get_store(), get_disk_id(2))));
  EXPECT_THAT(run_rebuild().restored_volumes, SizeIs(1));
  EXPECT_EQ(get_member_state(0), MemberState::Absent);
  EXPECT_THAT(get_problem_codes(), testing::Not(Contains("metadata_incomplete")));
}

TEST_F(MetadataRebuildTest, FencesAWriterWhoseGenerationNoDiskHasSeen) {
  const MetadataBackup backup = create_backup();
  VolumeRecord unseen = read_volume();
  unseen.generation += 100;
  unseen.columns[0].version += 100;
  erase_metadata();
  run_rebuild({backup});
  for (size_t index = 0; index < servers_.size(); ++index) {
    EXPECT_GT(send_heartbeat(unseen, index).value().status.newer_state.value().generation,
              unseen.generation);
  }
  EXPECT_GT(read_volume().columns[0].version, unseen.columns[0].version);
}

TEST_F(MetadataRebuildTest, DiskKeepsItsMembershipWhenOnlyTheGenerationIsHigher) {
  VolumeRecord outdated = read_volume();
  make_first_member_stale();
  outdated.generation += 5;
  const ColumnState state = send_heartbeat(outdated, 1).value().status.newer_state.value();
  EXPECT_EQ(state.generation, outdated.generation);
  EXPECT_EQ(state.membership, read_volume().columns[0]);
}

TEST_F(MetadataRebuildTest, CorrectsAStoreThatWasRolledBack) {
  const VolumeRecord outdated = read_volume();
  make_first_member_stale();
  controller_process_.kill();
  change_volume([&](VolumeRecord& volume) { volume = outdated; });
  start_server(0);
  EXPECT_THAT(run_rebuild().restored_volumes, SizeIs(1));
  EXPECT_EQ(get_member_state(0), MemberState::Absent);
}

TEST_F(MetadataRebuildTest, EndsAnAttachmentThatDidNotWriteTheHighestRoot) {
  change_volume([](VolumeRecord& volume) { volume.attachment = {.id = 7, .agent_name = "agent"}; });
  const MetadataBackup backup = create_backup();
  erase_metadata();
  run_rebuild({backup});
  EXPECT_TRUE(read_volume().attachment.value().lost);
}

TEST_F(MetadataRebuildTest, RestoresOtherKeysAndFollowsLaterCreationsAndDeletions) {
  ASSERT_TRUE(world_.get_metadata_service().compare_and_swap("later/key", 0, "value"));
  ASSERT_TRUE(create_volume("deleted"));
  ASSERT_TRUE(world_.run(set_disk_maintenance(get_store(), get_disk_id(1), true)));
  const MetadataBackup backup =
      decode_metadata_backup(encode_metadata_backup(create_backup())).value();
  ASSERT_TRUE(world_.run(set_disk_maintenance(get_store(), get_disk_id(1), false)));
  ASSERT_TRUE(delete_volume("deleted"));
  ASSERT_TRUE(create_volume("created"));
  world_.run_for(2s);
  erase_metadata();
  const RebuildReport report = run_rebuild({backup});
  EXPECT_THAT(report.deleted_volume_names, ElementsAre("deleted"));
  EXPECT_THAT(report.restored_volumes, SizeIs(2));
  EXPECT_EQ(read_volume("created").lifecycle, VolumeLifecycle::Ready);
  EXPECT_TRUE(read_disk(get_disk_id(1)).in_maintenance);
  EXPECT_EQ(world_.get_metadata_service().get_value("later/key").value, "value");
}

TEST_F(MetadataRebuildTest, DiscardsTheRemainsOfADeletedVolumeOnRequest) {
  const VolumeId volume_id = read_volume().id;
  kill_server(0);
  ASSERT_TRUE(delete_volume("volume"));
  erase_metadata();
  EXPECT_EQ(run_rebuild().deferred_volumes.at(0).id, volume_id);
  EXPECT_THAT(run_rebuild({.discarded_ids = {volume_id}}).deferred_volumes, IsEmpty());
  start_controller(controller_process_);
  EXPECT_TRUE(wait_until([&] { return count_columns(get_disk_id(0)) == 0; }, 60s));
}

// N844.
TEST_F(MetadataRebuildTest, RefusedDiscardDoesNotAdviseDeletingAReadyClone) {
  const VolumeId parent_id = read_volume().id;
  VolumeRecord clone = read_volume();
  clone.name = "clone";
  ++clone.id;
  clone.origin = {parent_id, "volume", 1, "base"};
  erase_metadata();
  ASSERT_TRUE(world_.run(get_store().compare_and_swap(get_record_key<VolumeRecord>("clone"), 0,
                                                      encode_record(clone))));
  const auto refused =
      world_.run(rebuild_metadata(client_, get_store(), rpc_, {.discarded_ids = {parent_id}}));
  ASSERT_FALSE(refused);
  EXPECT_THAT(refused.error().message, testing::HasSubstr("its clone 'clone'"));
  EXPECT_THAT(refused.error().message, testing::Not(testing::HasSubstr("delete")));
}

// K9.
TEST_F(MetadataRebuildTest, KeepsAFlattenThatWaitsForSpace) {
  controller_process_.kill();
  VolumeRecord volume = read_volume();
  volume.has_deferred_flatten = true;
  for (const auto& request : list_label_requests(volume, make_volume_label(volume, INT32_MAX))) {
    ASSERT_TRUE(call_address(read_disk(request.disk_id).address, request));
  }
  erase_metadata();
  EXPECT_THAT(run_rebuild().restored_volumes, SizeIs(1));
  EXPECT_TRUE(read_volume().has_deferred_flatten);
}

// N844.
TEST_F(MetadataRebuildTest, DiscardsAParentAfterTheDeletionOfItsUnfinishedClone) {
  const VolumeId parent_id = read_volume().id;
  VolumeRecord clone = read_volume();
  clone.name = "clone";
  ++clone.id;
  clone.generation = 0;
  clone.lifecycle = VolumeLifecycle::Creating;
  clone.origin = {parent_id, "volume", 1, "base"};
  erase_metadata();
  ASSERT_TRUE(world_.run(get_store().compare_and_swap(get_record_key<VolumeRecord>("clone"), 0,
                                                      encode_record(clone))));
  const auto refused =
      world_.run(rebuild_metadata(client_, get_store(), rpc_, {.discarded_ids = {parent_id}}));
  ASSERT_FALSE(refused);
  EXPECT_THAT(refused.error().message, testing::HasSubstr("its clone 'clone'"));
  EXPECT_THAT(refused.error().message, testing::HasSubstr("delete that clone"));
  EXPECT_EQ(count_columns(get_disk_id(0)), 1);

  start_controller(controller_process_);
  world_.run_for(10s);
  const Result<EmptyReply> deleted = delete_volume("clone");
  ASSERT_TRUE(deleted) << deleted.error().message;
  EXPECT_TRUE(run_rebuild({.discarded_ids = {parent_id}}).is_complete);
  EXPECT_TRUE(wait_until([&] { return count_columns(get_disk_id(0)) == 0; }, 60s));
}

TEST_F(MetadataRebuildTest, RequiresNoWorkingDiskForTheRemainsOfADeletedVolume) {
  kill_server(0);
  ASSERT_TRUE(delete_volume("volume"));
  erase_metadata();
  const RebuildReport report = run_rebuild();
  EXPECT_THAT(report.deferred_volumes.at(0).reason, testing::HasSubstr("--discard"));
  EXPECT_THAT(report.required_disk_ids, IsEmpty());
}

TEST_F(MetadataRebuildTest, RequiresNoWorkingDiskForAVolumeThatOnlyTheBackupHas) {
  const MetadataBackup backup = create_backup();
  ASSERT_TRUE(delete_volume("volume"));
  erase_metadata({0});
  for (const size_t index : {1, 2}) {
    run_rebuild({backup});
    ASSERT_TRUE(world_.run(declare_disk_lost(get_store(), get_disk_id(index))));
  }
  const RebuildReport report = run_rebuild({backup});
  EXPECT_THAT(report.deferred_volumes.at(0).reason, testing::HasSubstr("--discard"));
  EXPECT_THAT(report.required_disk_ids, IsEmpty());
}

TEST_F(MetadataRebuildTest, IgnoresTheRemainsOfAVolumeInTheArchiveOfTheBackup) {
  const VolumeId volume_id = read_volume().id;
  kill_server(0);
  ASSERT_TRUE(delete_volume("volume"));
  erase_metadata();
  ASSERT_TRUE(world_.run(archive_volume_ids(get_store(), {volume_id})));
  const MetadataBackup backup = create_backup();
  erase_metadata();
  EXPECT_TRUE(run_rebuild({backup}).is_complete);
  start_controller(controller_process_);
  EXPECT_TRUE(wait_until([&] { return count_columns(get_disk_id(0)) == 0; }, 60s));
}

TEST_F(MetadataRebuildTest, ControllerRegistersAMemberWithoutADiskRecord) {
  constexpr DiskId kUnregisteredId = 7;
  kill_server(0);
  change_volume([&](VolumeRecord& volume) {
    ColumnMembership& column = volume.columns[0];
    *std::ranges::find(column.members, get_disk_id(0), &ColumnMember::disk_id) = {
        kUnregisteredId, MemberState::Absent};
    ++column.version;
  });
  start_server(0);
  ASSERT_TRUE(wait_until_repaired(3 * options_.lost_grace_period, {kUnregisteredId}));
  EXPECT_EQ(read_disk(kUnregisteredId).server_name, "unknown");
}

TEST_F(MetadataRebuildTest, CreationSucceedsAfterTheRebuildOfAnEmptyCluster) {
  ASSERT_TRUE(delete_volume("volume"));
  erase_metadata();
  EXPECT_TRUE(run_rebuild().is_complete);
  start_controller(controller_process_);
  world_.run_for(5s);
  EXPECT_TRUE(create_volume("volume"));
}

TEST_F(MetadataRebuildTest, RepeatedCreationThatOverlapsTheLossWritesNoRecord) {
  sim::MetadataService& service = world_.get_metadata_service();
  const KeyValueList content = service.list_values("");
  const auto erase_after = [&](Duration delay) -> Task<> {
    co_await client_.sleep_for(delay);
    service.erase_values();
  };
  for (Duration delay = 1ms; delay < 15ms; delay += 250us) {
    TaskScope scope;
    scope.spawn(erase_after(delay));
    std::ignore = create_volume("volume");
    world_.run_for(100ms);
    ASSERT_FALSE(service.get_value(get_record_key<VolumeRecord>("volume")).value)
        << "delay=" << to_seconds(delay);
    controller_process_.kill();
    world_.run_for(100ms);
    service.erase_values();
    for (const KeyValue& entry : content.entries) {
      if (!entry.key.starts_with(ControllerRecord::kPrefix)) {
        ASSERT_TRUE(service.compare_and_swap(entry.key, 0, entry.value));
      }
    }
    start_controller(controller_process_);
    world_.run_for(2s);
    ASSERT_TRUE(create_volume("volume"));
  }
}

// The volume is on three of six servers, and shares no disk with another one.
class SilentVolumeTest : public MetadataRebuildTest {
 protected:
  void SetUp() override {
    start_cluster(6, 1);
    ASSERT_TRUE(create_volume("volume", 3));
    world_.run_for(2s);
    ASSERT_THAT(read_volume().columns, SizeIs(1));
    for (size_t index = 0; index < servers_.size(); ++index) {
      const bool is_member = read_volume().columns[0].find_member(get_disk_id(index)) != nullptr;
      (is_member ? member_indexes_ : other_indexes_).push_back(index);
    }
  }

  void start_members() {
    std::ranges::for_each(member_indexes_, [this](size_t index) { start_server(index); });
  }

  std::vector<size_t> member_indexes_;
  std::vector<size_t> other_indexes_;
};

TEST_F(SilentVolumeTest, RebuildWaitsForRegisteredDisks) {
  erase_metadata({0, 1, 2, 3, 4, 5});
  std::ranges::for_each(member_indexes_, [this](size_t index) { kill_server(index); });
  const RebuildReport report = run_rebuild();
  EXPECT_FALSE(report.is_complete);
  EXPECT_THAT(report.required_disk_ids, SizeIs(3));
  EXPECT_THAT(get_problem_codes(), Contains("metadata_incomplete"));
  start_members();
  EXPECT_TRUE(run_rebuild().is_complete);
  EXPECT_EQ(read_volume().lifecycle, VolumeLifecycle::Ready);
}

TEST_F(SilentVolumeTest, StatusReportsTheVolumeWhenUnregisteredServersStart) {
  erase_metadata(other_indexes_);
  EXPECT_THAT(run_rebuild().responding_server_names, SizeIs(3));
  start_controller(controller_process_);
  start_members();
  world_.run_for(5s);
  EXPECT_THAT(get_problem_codes(), ElementsAre("volume_unrecorded"));
  EXPECT_THAT(run_rebuild().restored_volumes, SizeIs(1));
  EXPECT_TRUE(wait_until([&] { return get_problem_codes().empty(); }, 10s));
}

TEST_F(SilentVolumeTest, RebuildThatSawOnlyEmptyDisksReleasesNoName) {
  erase_metadata(other_indexes_);
  EXPECT_THAT(run_rebuild().restored_volumes, IsEmpty());
  start_members();
  start_controller(controller_process_);
  world_.run_for(5s);
  EXPECT_TRUE(has_error_code(create_volume("volume", 3), ErrorCode::Unavailable));
  EXPECT_EQ(run_rebuild().restored_volumes.at(0).name, "volume");
  EXPECT_TRUE(create_volume("other"));
}

TEST_F(SilentVolumeTest, RebuildIncludesDisksThatRegisterWhileItRuns) {
  erase_metadata(other_indexes_);
  // The survey waits for this server, so the members register before it ends.
  servers_[other_indexes_[0]].process->pause();
  const auto start_members_later = [this]() -> Task<> {
    co_await client_.sleep_for(100ms);
    start_members();
  };
  TaskScope scope;
  scope.spawn(start_members_later());
  const RebuildReport report = run_rebuild();
  EXPECT_TRUE(report.is_complete);
  EXPECT_THAT(report.restored_volumes, SizeIs(1));
  EXPECT_THAT(report.responding_server_names, SizeIs(5));
}

TEST(MetadataBackupTest, RejectsEveryTruncationAndChangedByte) {
  const std::string bytes = encode_metadata_backup({1, {{{"key", "value", 2}}, 3}});
  for (size_t index = 0; index < bytes.size(); ++index) {
    EXPECT_FALSE(decode_metadata_backup(bytes.substr(0, index))) << index;
    std::string changed = bytes;
    changed[index] ^= 1;
    EXPECT_FALSE(decode_metadata_backup(changed)) << index;
  }
}

}  // namespace
}  // namespace firn
