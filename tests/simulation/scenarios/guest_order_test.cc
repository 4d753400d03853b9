// Which volumes form a guest, how a loss ends, and the seal of a migration's source.
#include "agent/guest_table.h"
#include "agent/ownership.h"
#include "simulation/scenarios/cross_volume_fixture.h"

namespace firn::sim {
namespace {

class GuestOrderTest : public CrossVolumeTest {
 protected:
  void declare_guest() {
    guest_id = "guest";
    reattach(log_volume);
    reattach(data_volume);
  }

  void set_project(const CounterVolume& target, const std::string& project) {
    const auto assign = [&](std::optional<VolumeRecord>& record) {
      record->project = project;
      return Result<void>();
    };
    MetadataStore& store = cluster.get_client().get_metadata_store();
    ASSERT_TRUE(is_success(
        world.run(update_record<VolumeRecord>(store, target.name, assign, QuotaCheck::Skip))));
  }

  // The destination's process has `data` and the incoming attachment of `log`.
  void seal_log() {
    attach(data_volume, 1);
    connect(log_volume, client);
    open_log_destination();
    connect(data_volume, destination_client);
  }

  bool is_source_flush_early() {
    block_log_disks();
    return has_succeeded(start(write_counter(source_log, 1, nbd::kFlagFua)));
  }

  void expect_connected_write_waits_for_log() {
    const Outcome& written = start(write_counter(data_volume, 1));
    world.run_for(1s);
    EXPECT_FALSE(written);
    world.get_network().heal_partitions();
    world.run_for(5s);
    EXPECT_TRUE(has_succeeded(written));
  }
};

TEST_F(GuestOrderTest, FlushesOfBothVolumesAreEarly) {
  write_to_both_volumes();
  for (CounterVolume* target : {&log_volume, &data_volume, &log_volume}) {
    ASSERT_TRUE(is_success(world.run(write_counter(*target, 1, nbd::kFlagFua))));
    const VolumeStatus status = get_status(*target);
    EXPECT_LT(status.durable_epoch, status.acknowledged_epoch) << target->name;
  }
}

TEST_F(GuestOrderTest, EmptyFlushDelaysNoWrite) {
  write_to_both_volumes();
  block_log_disks();
  ASSERT_TRUE(has_succeeded(start(flush(log_volume))));
  EXPECT_TRUE(has_succeeded(start(write_counter(data_volume, 1))));
}

TEST_F(GuestOrderTest, TrimWaitsLikeAWrite) {
  flush_log_early();
  connect(data_volume, client);
  const nbd::Request request{.command = nbd::Command::Trim, .size = kSectorBytes};
  EXPECT_FALSE(start(run_request(*data_volume.connection, request, {})));
}

TEST_F(GuestOrderTest, ContinuousFlushesStarveNoWrite) {
  connect(data_volume, client);
  connect(log_volume, client);
  world.get_network().set_extra_delay(get_agent(0).get_host(), {5ms, 5ms});
  const auto repeat_flushes = [](CounterVolume& target) -> Task<> {
    while (true) {
      const Result<void> written = co_await write_counter(target, 1, nbd::kFlagFua);
      EXPECT_TRUE(is_success(written));
    }
  };
  tasks.spawn(repeat_flushes(log_volume));
  world.run_for(20ms);
  EXPECT_TRUE(has_succeeded(start(write_counter(data_volume, 1))));
}

TEST_F(GuestOrderTest, DeclaredGuestRelatesTwoProcesses) {
  declare_guest();
  connect(data_volume, add_process("other_client"));
  flush_log_early();
  expect_connected_write_waits_for_log();
}

TEST_F(GuestOrderTest, DeclaredGuestOutlastsAnAgentRestart) {
  declare_guest();
  flush_log_early();
  restart_agent();
  expect_data_write_waits_for_log(add_process("other_client"));
}

TEST_F(GuestOrderTest, OneGuestIdRelatesNoVolumesOfDifferentProjects) {
  set_project(log_volume, "first");
  set_project(data_volume, "second");
  declare_guest();
  flush_log_early();
  EXPECT_TRUE(has_succeeded(start(connect_and_write(data_volume, add_process("other_client")))));
}

TEST_F(GuestOrderTest, MappersOfOneProjectAreOneGuest) {
  client.act_as_process(fmt::format("first{}", kMapperProcessSuffix));
  connect(data_volume, add_process(fmt::format("second{}", kMapperProcessSuffix)));
  flush_log_early();
  expect_connected_write_waits_for_log();
}

TEST_F(GuestOrderTest, MappersOfDifferentProjectsAreIndependent) {
  set_project(data_volume, "second");
  reattach(data_volume);
  client.act_as_process(fmt::format("first{}", kMapperProcessSuffix));
  connect(data_volume, add_process(fmt::format("second{}", kMapperProcessSuffix)));
  flush_log_early();
  EXPECT_TRUE(has_succeeded(start(write_counter(data_volume, 1))));
}

TEST_F(GuestOrderTest, LossOfADeclaredGuestLastsUntilItHasExitedAndIsDetached) {
  declare_guest();
  flush_log_early();
  lose_log();
  Process& other_client = add_process("other_client");
  reattach(data_volume);
  expect_refusal_after_loss(data_volume, other_client);
  get_agent(0).get_host().record_process_exit("client");
  expect_refusal_after_loss(data_volume, other_client);
  reattach(data_volume);
  EXPECT_TRUE(has_succeeded(start(connect_and_write(data_volume, other_client))));
}

TEST_F(GuestOrderTest, ProcessThatReattachesTheLostVolumeWritesOnlyToNewAttachments) {
  connect(data_volume, client);
  flush_log_early();
  lose_log();
  attach(log_volume, 0);
  EXPECT_TRUE(has_succeeded(start(connect_and_write(log_volume, client))));
  EXPECT_FALSE(start(write_counter(data_volume, 1)));
  tasks.cancel();
  reattach(data_volume);
  EXPECT_TRUE(has_succeeded(start(connect_and_write(data_volume, client))));
}

// N1137. The attachment may have other processes of the guest, which have not seen the loss.
TEST_F(GuestOrderTest, LossOfADeclaredGuestLastsUntilItsProcessHasReopenedAndOthersAreDetached) {
  declare_guest();
  flush_log_early();
  lose_log();
  attach(log_volume, 0);
  reattach(data_volume);
  EXPECT_TRUE(has_succeeded(start(connect_and_write(log_volume, client))));
  expect_refusal_after_loss(data_volume, client);
  reattach(data_volume);
  EXPECT_TRUE(has_succeeded(start(connect_and_write(data_volume, client))));
}

TEST_F(GuestOrderTest, FlushThatTheRecoveryFindsIsNotLost) {
  connect(data_volume, client);
  connect(log_volume, client);
  ASSERT_TRUE(has_succeeded(start(write_counter(log_volume, 1))));
  // The disks store the flush, but the agent never learns that.
  for (Node& node : cluster.get_nodes()) {
    if (node.role == Role::Server) {
      world.get_network().block_link(node.get_host(), get_agent(0).get_host());
    }
  }
  ASSERT_TRUE(has_succeeded(start(write_counter(log_volume, 2, nbd::kFlagFua))));
  const Outcome& written = start(write_counter(data_volume, 1));
  ASSERT_EQ(recover_counter(log_volume), 2);
  world.get_network().heal_partitions();
  world.run_for(10s);
  EXPECT_TRUE(has_succeeded(written));
}

TEST_F(GuestOrderTest, GuestWithOneVolumeKeepsEarlyFlushesWhileItMigrates) {
  connect(log_volume, client);
  open_log_destination();
  world.run_for(1s);
  EXPECT_TRUE(is_source_flush_early());
}

TEST_F(GuestOrderTest, SealOutlastsARestartOfTheSource) {
  const AttachVolumeRequest::Reply source = log_volume.attachment;
  seal_log();
  restart_agent();
  source_log.attachment = source;
  connect(source_log, client);
  EXPECT_FALSE(is_source_flush_early());
}

TEST_F(GuestOrderTest, SealCoversAVolumeThatDoesNotMigrate) {
  const CreateVolumeRequest creation{.name = "third", .size_bytes = kMiB};
  ASSERT_TRUE(is_success(world.run(cluster.call_controller(creation))));
  CounterVolume third_volume{"third"};
  attach(third_volume, 1);
  connect(data_volume, client);
  connect(log_volume, client);
  open_data_destination();
  connect(data_volume, destination_client);
  connect(third_volume, destination_client);
  block_log_disks();
  EXPECT_FALSE(start(write_counter(log_volume, 1, nbd::kFlagFua)));
}

TEST_F(GuestOrderTest, GuestThatResumesAfterACancellationWaitsForTheSource) {
  seal_log();
  cancel_log_migration(/*force=*/true);
  world.run_for(10s);
  ASSERT_TRUE(is_source_flush_early());
  expect_connected_write_waits_for_log();
}

// The guest flushes `log` on the source, migrates with `data`, and writes to a third volume.
TEST_F(GuestOrderTest, DetachOfASourceThatHasLostAFlushAdmitsNoWriteAfterACancellation) {
  CounterVolume third_volume{"third"};
  const CreateVolumeRequest creation{.name = third_volume.name, .size_bytes = kMiB};
  ASSERT_TRUE(is_success(world.run(cluster.call_controller(creation))));
  attach(third_volume, 1);
  const DetachVolumeRequest detach{data_volume.name, false, data_volume.attachment.attachment_id};
  connect(data_volume, client);
  flush_log_early();
  open_data_destination();
  connect(data_volume, destination_client);
  log_volume.connection.reset();
  source_data_connection.reset();
  lose_log();
  // It cancels the migration.
  ASSERT_TRUE(is_success(world.run(cluster.call(get_agent(0), detach))));
  world.run_for(1s);
  const Outcome& written = start(connect_and_write(third_volume, destination_client));
  world.run_for(10s);
  EXPECT_FALSE(has_succeeded(written));
}

TEST_F(GuestOrderTest, RestorableDetachOfTheSourceEndsTheWaitAfterACancellation) {
  const DetachVolumeRequest detach{log_volume.name, false, log_volume.attachment.attachment_id};
  seal_log();
  cancel_log_migration(/*force=*/true);
  source_log.connection.reset();
  world.run_for(10s);
  ASSERT_TRUE(is_success(world.run(cluster.call(get_agent(0), detach))));
  EXPECT_TRUE(has_succeeded(start(write_counter(data_volume, 1))));
}

TEST_F(GuestOrderTest, DestinationThatMissesACancellationStopsTrustingTheSeal) {
  seal_log();
  get_agent(1).process.pause();
  MetadataStore& store = cluster.get_client().get_metadata_store();
  ASSERT_TRUE(is_success(
      world.run(cancel_incoming(store, log_volume.name, log_volume.attachment.attachment_id))));
  world.run_for(10s);
  ASSERT_TRUE(is_source_flush_early());
  world.get_metadata_service().set_available(false);
  get_agent(1).process.resume();
  const Outcome& written = start(write_counter(data_volume, 1));
  world.run_for(1s);
  EXPECT_FALSE(written);
  world.get_metadata_service().set_available(true);
  world.get_network().heal_partitions();
  world.run_for(10s);
  EXPECT_TRUE(has_succeeded(written));
}

// On the destination, `destination_client` has the incoming attachment of `log`, and
// `second_client` writes to `data`.
class DeclaredGuestMigrationTest : public GuestOrderTest {
 protected:
  DeclaredGuestMigrationTest() {
    declare_guest();
    attach(data_volume, 1);
    connect(log_volume, client);
    open_log_destination();
  }

  void cancel_and_flush_source() {
    cancel_log_migration(/*force=*/true);
    world.run_for(10s);
    ASSERT_TRUE(is_source_flush_early());
  }

  void end_process(Process& process, CounterVolume& target) {
    target.connection.reset();
    process.get_host().record_process_exit(process.get_name());
    world.run_for(1s);
  }

  // A new attachment makes the destination's agent collect ended slots.
  void collect_ended_slots() {
    CounterVolume other{"other"};
    const CreateVolumeRequest request{.name = other.name, .size_bytes = kMiB};
    ASSERT_TRUE(is_success(world.run(cluster.call_controller(request))));
    attach(other, 1);
  }

  void expect_later_guest_ignores_source() {
    ASSERT_TRUE(is_source_flush_early());
    const DetachVolumeRequest request{data_volume.name, false};
    ASSERT_TRUE(is_success(world.run(cluster.call(get_agent(1), request))));
    attach(data_volume, 1);
    connect(data_volume, get_agent(1).get_host().add_process("later_client"));
    EXPECT_TRUE(has_succeeded(start(write_counter(data_volume, 1))));
  }

  Process& second_client = get_agent(1).get_host().add_process("second_client");
};

TEST_F(DeclaredGuestMigrationTest, SecondProcessWaitsForTheSourceAfterACancellation) {
  connect(data_volume, second_client);
  cancel_and_flush_source();
  expect_connected_write_waits_for_log();
}

TEST_F(DeclaredGuestMigrationTest, SecondProcessWaitsIfTheDestinationMissesTheCancellation) {
  connect(data_volume, second_client);
  get_agent(1).process.pause();
  MetadataStore& store = cluster.get_client().get_metadata_store();
  ASSERT_TRUE(is_success(
      world.run(cancel_incoming(store, log_volume.name, log_volume.attachment.attachment_id))));
  world.run_for(10s);
  ASSERT_TRUE(is_source_flush_early());
  world.get_metadata_service().set_available(false);
  get_agent(1).process.resume();
  const Outcome& written = start(write_counter(data_volume, 1));
  world.run_for(1s);
  EXPECT_FALSE(written);
  world.get_metadata_service().set_available(true);
  world.get_network().heal_partitions();
  world.run_for(10s);
  EXPECT_TRUE(has_succeeded(written));
}

TEST_F(DeclaredGuestMigrationTest, ProcessThatConnectsAfterTheCancellationWaitsBeyondTheFirstExit) {
  cancel_log_migration(/*force=*/true);
  world.run_for(10s);
  connect(data_volume, second_client);
  end_process(destination_client, log_volume);
  collect_ended_slots();
  ASSERT_TRUE(is_source_flush_early());
  expect_connected_write_waits_for_log();
}

TEST_F(DeclaredGuestMigrationTest, ProcessThatConnectsAfterAllOthersHaveExitedWaits) {
  cancel_log_migration(/*force=*/true);
  world.run_for(10s);
  end_process(destination_client, log_volume);
  collect_ended_slots();
  ASSERT_TRUE(is_source_flush_early());
  expect_data_write_waits_for_log(second_client);
}

TEST_F(DeclaredGuestMigrationTest, LaterGuestIsIndependentOfAGuestWithTwoProcesses) {
  connect(data_volume, second_client);
  cancel_log_migration(/*force=*/true);
  world.run_for(10s);
  end_process(destination_client, log_volume);
  end_process(second_client, data_volume);
  expect_later_guest_ignores_source();
}

TEST_F(DeclaredGuestMigrationTest, LaterGuestIsIndependentOfAGuestWithOneProcess) {
  connect(data_volume, destination_client);
  cancel_log_migration(/*force=*/true);
  world.run_for(10s);
  log_volume.connection.reset();
  end_process(destination_client, data_volume);
  expect_later_guest_ignores_source();
}

TEST_F(DeclaredGuestMigrationTest, SecondProcessWaitsAfterARestartOfTheDestination) {
  connect(data_volume, second_client);
  cancel_log_migration(/*force=*/true);
  end_process(destination_client, log_volume);
  Cluster::kill_node(get_agent(1));
  cluster.start_node(get_agent(1));
  world.run_for(10s);
  ASSERT_TRUE(is_source_flush_early());
  expect_data_write_waits_for_log(second_client);
}

TEST_F(GuestOrderTest, FailureOfASealedSourceBlocksNoWrite) {
  seal_log();
  source_log.connection.reset();
  Cluster::cut_power(get_agent(0));
  attach(log_volume, 1);
  EXPECT_TRUE(has_succeeded(start(write_counter(data_volume, 1))));
}

TEST_F(GuestOrderTest, IncomingSlotSharesNoSavesWithTheGroupOfALocalSource) {
  const auto table = GuestTable::open(client, "/dev/shm/other").value();
  const auto add_group_slot = [&](const SlotIdentity& identity, uint64_t flags,
                                  const std::string& process_id) {
    const GuestSlot slot = table->add_slot(identity, flags).value();
    table->join_group(slot, "guest");
    EXPECT_TRUE(table->join_process(slot, process_id));
    return slot;
  };
  const GuestSlot data_slot = add_group_slot({1, 1, 1}, 0, "source");
  table->end_slot(add_group_slot({3, 2, 2}, slot_flags::kIncoming, "destination"));
  const auto needs_new_saves = [&] {
    return std::ranges::any_of(table->list_peers(data_slot), [&](const Peer& peer) {
      return peer.needs_new_saves(client.get_time());
    });
  };
  EXPECT_TRUE(needs_new_saves());
  add_group_slot({2, 2, 2}, 0, "source");
  EXPECT_FALSE(needs_new_saves());
}

TEST_F(GuestOrderTest, DamagedTableRefusesConnections) {
  Cluster::kill_node(get_agent(0));
  get_agent(0).get_host().get_shared_memory().get_file_bytes("/dev/shm/firn-clients/guests")[0] ^=
      1;
  restart_agent();
  const Result<void> opened = world.run(open_connection(data_volume, client));
  ASSERT_FALSE(opened);
  EXPECT_THAT(opened.error().message, testing::HasSubstr("is damaged"));
}

TEST_F(GuestOrderTest, ReferenceToAFreedSlotChangesNoSuccessor) {
  const auto table = GuestTable::open(client, "/dev/shm/other").value();
  const GuestSlot freed = table->add_slot({.attachment_id = 1}, 0).value();
  table->release_slot(1);
  const GuestSlot successor = table->add_slot({.attachment_id = 2}, 0).value();
  ASSERT_EQ(freed.get_attachment_id(), 2);
  freed.raise_value(SlotField::DurableEpoch, 7);
  table->end_slot(freed);
  EXPECT_EQ(freed.get_state(), SlotState::Free);
  EXPECT_EQ(successor.get_state(), SlotState::Live);
  EXPECT_EQ(successor.get_value(SlotField::DurableEpoch), 0);
}

// The agent is killed, and its table is replaced by the marker files of an earlier release.
class MarkerConversionTest : public GuestOrderTest {
 protected:
  void create_file(const std::string& path) {
    ASSERT_TRUE(is_success(client.open_shared_memory("/dev/shm/firn-clients/" + path, 1)));
  }

  void add_marker(const CounterVolume& target, std::string_view kind, bool has_ended = false) {
    const auto records = cluster.list_records<VolumeRecord>();
    const VolumeId volume_id = std::ranges::find(records, target.name, &VolumeRecord::name)->id;
    const std::string id = format_id(has_ended ? 1 : target.attachment.attachment_id);
    create_file(fmt::format("client/{}.{}.{}", format_id(volume_id), id, kind));
    if (!has_ended) {
      create_file(id + "/client");
    }
  }

  void upgrade_agent() {
    Cluster::kill_node(get_agent(0));
    client.remove_shared_memory("/dev/shm/firn-clients/guests");
    restart_agent();
    EXPECT_TRUE(client.get_host_ipc().list_directories("/dev/shm/firn-clients").value().empty());
  }

  // As with an agent of an earlier release, the table learns no epoch of `log`.
  void upgrade_only_data_agent() {
    attach(log_volume, 1);
    add_marker(log_volume, "connection");
    add_marker(data_volume, "connection");
    Cluster::kill_node(get_agent(0));
    client.remove_shared_memory("/dev/shm/firn-clients/guests");
    restart_agent();
    connect(data_volume, client);
    connect(log_volume, destination_client);
  }
};

TEST_F(MarkerConversionTest, EachWriteWaitsForTheVolumeOfAnAgentThatIsNotUpgraded) {
  upgrade_only_data_agent();
  ASSERT_TRUE(is_success(world.run(write_counter(data_volume, 1))));
  for (Node& node : cluster.get_nodes()) {
    if (node.role == Role::Server) {
      world.get_network().block_link(get_agent(1).get_host(), node.get_host());
    }
  }
  ASSERT_TRUE(has_succeeded(start(write_counter(log_volume, 1, nbd::kFlagFua))));
  expect_connected_write_waits_for_log();
}

TEST_F(MarkerConversionTest, FlushIsDurableBesideTheVolumeOfAnAgentThatIsNotUpgraded) {
  upgrade_only_data_agent();
  ASSERT_TRUE(is_success(world.run(write_counter(data_volume, 1, nbd::kFlagFua))));
  const VolumeStatus status = get_status(data_volume);
  EXPECT_EQ(status.durable_epoch, status.acknowledged_epoch);
}

TEST_F(MarkerConversionTest, EarlyFlushMarkerDelaysWritesUntilItsVolumeHasSaved) {
  flush_log_early();
  add_marker(log_volume, "early_flush");
  upgrade_agent();
  expect_data_write_waits_for_log(client);
}

TEST_F(MarkerConversionTest, EarlyFlushMarkerOfAnEndedAttachmentIsALoss) {
  add_marker(log_volume, "early_flush", /*has_ended=*/true);
  upgrade_agent();
  const Outcome& written = start(connect_and_write(data_volume, client));
  world.run_for(10s);
  EXPECT_FALSE(written);
}

TEST_F(MarkerConversionTest, BlockedMarkerIsALoss) {
  add_marker(data_volume, "connection");
  add_marker(data_volume, "blocked");
  upgrade_agent();
  const Outcome& written = start(connect_and_write(data_volume, client));
  world.run_for(10s);
  EXPECT_FALSE(written);
}

TEST_F(MarkerConversionTest, LostFlushMarkerPreventsARestore) {
  add_marker(data_volume, "lost_flush");
  get_agent(0).get_host().record_process_exit("client");
  upgrade_agent();
  expect_refusal_after_loss(data_volume, add_process("other_client"));
  EXPECT_TRUE(detach_data().list_restorable_attachments().empty());
}

TEST_F(MarkerConversionTest, WriterMarkerKeepsTheExportForItsProcess) {
  add_marker(data_volume, "writer");
  upgrade_agent();
  EXPECT_FALSE(world.run(open_connection(data_volume, add_process("other_client"))));
  EXPECT_TRUE(has_succeeded(start(connect_and_write(data_volume, client))));
}

TEST_F(MarkerConversionTest, ConnectionMarkerKeepsTheExportForItsProcess) {
  add_marker(data_volume, "connection");
  add_marker(data_volume, "barrier");
  upgrade_agent();
  EXPECT_FALSE(world.run(open_connection(data_volume, add_process("other_client"))));
  EXPECT_TRUE(has_succeeded(start(connect_and_write(data_volume, client))));
}

}  // namespace
}  // namespace firn::sim
