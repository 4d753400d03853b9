// A metadata store that is started from an earlier snapshot, and records that cannot be decoded.
#include <gmock/gmock.h>

#include "agent/ownership.h"
#include "controller/metadata_rebuild.h"
#include "metadata/rebuild_state.h"
#include "simulation/cluster/migration.h"
#include "simulation/cluster/snapshot_client.h"
#include "simulation/scenarios/scenario.h"
#include "volume/recovery/recovery.h"

namespace firn::sim {
namespace {

class MetadataRollbackTest : public testing::Test, protected Scenario {
 protected:
  MetadataRollbackTest() : Scenario(get_default_options(3), 4 * kMiB, FlushMode::Durable) {
    EXPECT_TRUE(is_success(world.run(volume.detach_volume())));
    world.run_for(2s);
    snapshot = metadata.list_values("");
  }

  Guest& attach_and_write(Node& agent) {
    Guest& writer = *world.run(volume.attach_volume(agent, true)).value();
    EXPECT_TRUE(is_success(world.run(writer.write_sequentially(200ms))));
    EXPECT_TRUE(verify_and_sync(writer));
    return writer;
  }

  // No controller runs afterwards, so that only a writer can detect the rollback.
  void roll_back_store() {
    world.run_for(2s);
    volume.allow_ends();
    Cluster::kill_node(controller);
    world.run_for(100ms);
    metadata.restore_values(snapshot);
  }

  void expect_refused_attach() {
    const Result<Guest*> refused = world.run(volume.attach_volume(get_agent(1), true));
    ASSERT_FALSE(refused);
    EXPECT_THAT(refused.error().message, testing::HasSubstr("etcd was rolled back"));
    EXPECT_TRUE(volume.read_record().is_outdated);
  }

  // Returns the guest of an ended attachment that the rolled-back record names as the owner.
  Guest& restore_ended_attachment() {
    Guest& source = attach_and_write(get_agent(0));
    snapshot = metadata.list_values("");
    Cluster::kill_node(get_agent(0));
    attach_and_write(get_agent(1));
    EXPECT_TRUE(is_success(world.run(volume.detach_volume())));
    roll_back_store();
    return source;
  }

  void change_record(const std::function<void(VolumeRecord&)>& mutate) {
    VolumeRecord record = volume.read_record();
    mutate(record);
    put_value(get_record_key<VolumeRecord>(record.name), encode_record(record));
  }

  void put_value(const std::string& key, const std::string& value) {
    ASSERT_TRUE(metadata.compare_and_swap(key, metadata.get_value(key).revision, value));
  }

  MetadataService& metadata = world.get_metadata_service();
  Node& controller = cluster.get_node(Role::Controller, 0);
  KeyValueList snapshot;
};

TEST_F(MetadataRollbackTest, GenerationOfARunningWriterIsRefused) {
  Guest& first = attach_and_write(get_agent(0));
  roll_back_store();
  expect_refused_attach();
  expect_refused_attach();
  EXPECT_TRUE(is_success(world.run(first.write_sequentially(200ms))));
  cluster.start_node(controller);
  attach_and_write(get_agent(1));
}

TEST_F(MetadataRollbackTest, GenerationBelowThatOfTheDisksIsRefused) {
  for (int attach_count = 0; attach_count < 3; ++attach_count) {
    attach_and_write(get_agent(0));
    ASSERT_TRUE(is_success(world.run(volume.detach_volume())));
  }
  roll_back_store();
  expect_refused_attach();
  cluster.start_node(controller);
  attach_and_write(get_agent(1));
}

// Neither writer has a root, so only the binding tells them apart.
TEST_F(MetadataRollbackTest, OnlyOneRecoveryOfAGenerationPassesTheFence) {
  Process& process = world.add_process("writer");
  RpcClient rpc(process, cluster.get_client_credentials());
  DiskClient disks(process, process.get_metadata_store(), rpc);
  const VolumeOptions options;
  WorkScheduler scheduler(process, options.work_slice);
  const VolumeEnvironment environment{process, process.get_metadata_store(), disks, options,
                                      scheduler};
  const VolumeRecord claimed = world.run(claim_generation(environment.metadata, "volume")).value();
  VolumeStore first(environment, claimed);
  EXPECT_TRUE(is_success(world.run(fence_columns(first, RecoveryMode::Exact))));
  VolumeStore second(environment, claimed);
  EXPECT_FALSE(world.run(fence_columns(second, RecoveryMode::Salvage)));
}

// A clone reads its parent in this way.
TEST_F(MetadataRollbackTest, FollowerReportsNoDataLossWhileTheRecordIsOutdated) {
  Cluster::kill_node(controller);
  Process& process = world.add_process("follower");
  RpcClient rpc(process, cluster.get_client_credentials());
  DiskClient disks(process, process.get_metadata_store(), rpc);
  const VolumeOptions options;
  WorkScheduler scheduler(process, options.work_slice);
  const VolumeEnvironment environment{process, process.get_metadata_store(), disks, options,
                                      scheduler};
  ColumnSet columns(environment, volume.read_record(), ColumnRole::Follower);
  ExtentReader reader(environment, columns);
  const Buffer output = Buffer::allocate(kSectorBytes);
  const auto read_missing_extent = [&] {
    const StoredRange range{.extent_id = {100, 1}, .size = kSectorBytes};
    return world.run(run_with_timeout(process, 5s, reader.read(range, output.get_span())));
  };
  EXPECT_TRUE(has_error_code(read_missing_extent(), ErrorCode::DataLoss));
  change_record([](VolumeRecord& record) { record.is_outdated = true; });
  EXPECT_TRUE(has_error_code(read_missing_extent(), ErrorCode::Timeout));
}

TEST_F(MetadataRollbackTest, OldMembershipIsRefusedUnderANewGeneration) {
  Cluster::kill_node(get_server(0));
  attach_and_write(get_agent(0));
  roll_back_store();
  change_record([](VolumeRecord& record) { record.generation += 10; });
  cluster.start_node(get_server(0));
  expect_refused_attach();
  cluster.start_node(controller);
  attach_and_write(get_agent(1));
  EXPECT_TRUE(wait_until_repaired());
}

// Attaches that reach no disk can raise the generation past that of a running writer.
TEST_F(MetadataRollbackTest, UnrecordedWriterCausesALeaseWait) {
  Guest& writer = attach_and_write(get_agent(0));
  roll_back_store();
  const Duration start_time = world.get_elapsed_time();
  writer.submit_request({nbd::Command::Write, 0, 64});  // Its append renews the lease.
  ASSERT_TRUE(verify_and_sync(writer));
  change_record([](VolumeRecord& record) { record.generation += 10; });
  ASSERT_TRUE(is_success(world.run(volume.attach_volume(get_agent(1), false))));
  EXPECT_GE(world.get_elapsed_time() - start_time, kLeaseDuration);
  EXPECT_TRUE(verify_and_sync(*volume.get_guest()));
}

// Its empty write buffer matches any log.
TEST_F(MetadataRollbackTest, ReplacedAttachmentThatOnlyReadDoesNotResume) {
  Guest& reader = *world.run(volume.attach_volume(get_agent(0), false)).value();
  ASSERT_TRUE(is_success(world.run(reader.wait_until_idle(1s))));
  snapshot = metadata.list_values("");
  Cluster::kill_node(get_agent(0));
  attach_and_write(get_agent(1));
  roll_back_store();
  change_record([](VolumeRecord& record) { record.generation += 10; });
  cluster.start_node(get_agent(0));
  EXPECT_FALSE(world.run(reader.wait_until_idle(20s)));
  // The other agent has found the attachment that the record lacks.
  EXPECT_TRUE(volume.read_record().is_outdated);
  cluster.start_node(controller);
  attach_and_write(get_agent(1));
  EXPECT_FALSE(reader.is_ready());
}

TEST_F(MetadataRollbackTest, GuestOfAnEndedAttachmentCannotMigrate) {
  Migration migration(cluster, volume, restore_ended_attachment(), get_agent(1));
  EXPECT_TRUE(has_error_code(world.run(migration.open_destination()), ErrorCode::Unavailable));
  EXPECT_FALSE(volume.read_record().incoming);
  EXPECT_TRUE(volume.read_record().is_outdated);
  cluster.start_node(controller);
  world.run_for(20s);
  EXPECT_TRUE(has_error_code(world.run(migration.open_destination()), ErrorCode::Conflict));
}

TEST_F(MetadataRollbackTest, MigrationIsRefusedWhileNoDiskConfirmsItsSource) {
  Migration migration(cluster, volume, restore_ended_attachment(), get_agent(1));
  for (size_t index = 0; index < cluster.count_nodes(Role::Server); ++index) {
    Cluster::kill_node(cluster.get_node(Role::Server, index));
  }
  EXPECT_FALSE(world.run(migration.open_destination()));
  world.run_for(20s);
  EXPECT_FALSE(volume.read_record().incoming);
}

// The controller keeps its writer of a detached volume for the next request.
TEST_F(MetadataRollbackTest, ReplacedWriterConfirmsNoDeletionOfASnapshot) {
  SnapshotClient first(cluster, volume, "first");
  ASSERT_TRUE(is_success(world.run(first.create_snapshot())));
  snapshot = metadata.list_values("");
  ASSERT_TRUE(is_success(world.run(volume.attach_volume(get_agent(0), false))));
  SnapshotClient second(cluster, volume, "second");
  ASSERT_TRUE(is_success(world.run(second.create_snapshot())));
  volume.allow_ends();
  metadata.restore_values(snapshot);
  std::ignore = world.run(second.delete_snapshot());  // It may fail; a success is checked.
  world.run_for(20s);
  EXPECT_TRUE(is_success(world.run(second.delete_snapshot())));
}

TEST_F(MetadataRollbackTest, RunningGuestContinuesWithoutTheOperator) {
  Guest& writer = attach_and_write(get_agent(0));
  roll_back_store();
  cluster.start_node(controller);
  world.run_for(20s);
  EXPECT_TRUE(has_live_attachment(volume.read_record(), writer.get_history().get_id()));
  EXPECT_TRUE(is_success(world.run(writer.write_sequentially(200ms))));
  EXPECT_TRUE(verify_and_sync(writer));
  EXPECT_TRUE(verify_recovery());
}

TEST_F(MetadataRollbackTest, RebuildRemovesTheRecordOfAParentThatWasFreedSince) {
  const std::string retired_name = get_retired_name(volume.read_record().id);
  VolumeRecord retired = volume.read_record();
  retired.name = retired_name;
  retired.has_had_clones = true;
  ASSERT_TRUE(is_success(world.run(cluster.call_controller(DeleteVolumeRequest{"volume"}))));
  roll_back_store();
  const std::string key = get_record_key<VolumeRecord>("volume");
  ASSERT_TRUE(metadata.compare_and_swap(key, metadata.get_value(key).revision, std::nullopt));
  put_value(get_record_key<VolumeRecord>(retired_name), encode_record(retired));

  Process& client = cluster.get_client();
  const RebuildReport report =
      world.run(rebuild_metadata(client, client.get_metadata_store(), cluster.get_rpc(), {}))
          .value();
  EXPECT_TRUE(report.is_complete);
  EXPECT_THAT(report.deleted_volume_names, testing::ElementsAre(retired_name));
  cluster.start_node(controller);
  EXPECT_TRUE(is_success(world.run(volume.create_volume())));
}

TEST_F(MetadataRollbackTest, DelayedMarkOfAFailedRebuildDoesNotFollowACompleteOne) {
  Process& client = cluster.get_client();
  MetadataStore& store = client.get_metadata_store();
  Cluster::kill_node(controller);
  metadata.get_conditions().late_apply_delay = {5s, 5s};
  metadata.inject_unknown_outcome(UnknownOutcome::AppliedLate);
  ASSERT_FALSE(world.run(set_rebuild_incomplete(store, true)));
  EXPECT_TRUE(world.run(rebuild_metadata(client, store, cluster.get_rpc(), {}))->is_complete);
  world.run_for(10s);
  EXPECT_FALSE(world.run(is_rebuild_incomplete(store)).value());
}

TEST_F(MetadataRollbackTest, RebuildKeepsAResizeOfTheOutdatedRecord) {
  attach_and_write(get_agent(0));
  roll_back_store();
  ASSERT_TRUE(is_success(world.run(volume.resize_volume(8 * kMiB))));
  Process& client = cluster.get_client();
  const auto report =
      world.run(rebuild_metadata(client, client.get_metadata_store(), cluster.get_rpc(), {}));
  EXPECT_EQ(report.value().restored_volumes.at(0).size_bytes, 8 * kMiB);
  Cluster::kill_node(get_agent(0));
}

TEST_F(MetadataRollbackTest, RecordOfANewerFormatDelaysOnlyItsOwnVolume) {
  VolumeClient other(cluster, {.name = "other", .size_bytes = kMiB});
  Guest& other_guest = attach_new_volume(other);
  Guest& writer = attach_and_write(get_agent(0));
  Cluster::kill_node(get_agent(0));
  const std::string key = get_record_key<VolumeRecord>("other");
  const std::string value = metadata.get_value(key).value.value();
  put_value(key, R"({"format":1000})");
  cluster.start_node(get_agent(0));
  EXPECT_TRUE(verify_and_sync(writer));
  EXPECT_FALSE(other_guest.is_ready());
  put_value(key, value);
  EXPECT_TRUE(verify_and_sync(other_guest));
}

}  // namespace
}  // namespace firn::sim
