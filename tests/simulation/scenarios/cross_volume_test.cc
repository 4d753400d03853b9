// One client process with two volumes in fast mode.
#include "agent/guest_table.h"
#include "simulation/scenarios/cross_volume_fixture.h"

namespace firn::sim {
namespace {

TEST_F(CrossVolumeTest, PowerLossLeavesNoDataWithoutItsFlushedLog) {
  write_to_both_volumes();
  const auto commit = [this](uint8_t counter) -> Task<Result<void>> {
    const Result<void> logged = co_await write_counter(log_volume, counter, nbd::kFlagFua);
    FIRN_CO_RETURN_IF_ERROR(logged);
    co_return co_await write_counter(data_volume, counter, nbd::kFlagFua);
  };
  ASSERT_TRUE(has_succeeded(start(commit(1))));
  EXPECT_TRUE(get_status(log_volume).multi_volume_client);
  block_log_disks();
  start(commit(2));
  tasks.cancel();
  Cluster::cut_power(get_agent(0));
  EXPECT_EQ(recover_counter(log_volume), 1);
  EXPECT_EQ(recover_counter(data_volume), 1);
}

TEST_F(CrossVolumeTest, OtherProcessDoesNotWait) {
  flush_log_early();
  connect(data_volume, get_agent(0).get_host().add_process("other_client"));
  EXPECT_TRUE(has_succeeded(start(write_counter(data_volume, 1))));
  EXPECT_TRUE(has_succeeded(start(flush(log_volume))));
  EXPECT_FALSE(get_status(log_volume).multi_volume_client);
}

TEST_F(CrossVolumeTest, FirstWriteToSecondVolumeWaitsForEarlyFlushes) {
  flush_log_early();
  connect(data_volume, client);
  const Outcome& written = start(write_counter(data_volume, 1));
  const Outcome& flushed = start(flush(log_volume));
  EXPECT_FALSE(written);
  EXPECT_TRUE(has_succeeded(flushed));
  EXPECT_EQ(get_status(data_volume).backpressure_reason, "other_volume");
  world.get_network().heal_partitions();
  world.run_for(1s);
  EXPECT_TRUE(has_succeeded(written) && has_succeeded(flushed));
}

TEST_F(CrossVolumeTest, FlushInAdmissionQueueIsOrderedIfSecondVolumeArrives) {
  flush_log_early();
  world.run_for(3s);
  const Outcome& logged = start(write_counter(log_volume, 2, nbd::kFlagFua));
  ASSERT_FALSE(logged);
  connect(data_volume, client);
  world.get_network().heal_partitions();
  ASSERT_TRUE(world.run_until([&] { return has_succeeded(logged); }, 2s));
  block_log_disks();
  const Outcome& written = start(write_counter(data_volume, 1));
  EXPECT_EQ(has_succeeded(written), get_status(log_volume).durable_epoch == 2);
}

TEST_F(CrossVolumeTest, EarlyFlushesOutliveTheirConnection) {
  flush_log_early();
  log_volume.connection.reset();
  expect_data_write_waits_for_log(client);
  EXPECT_FALSE(get_status(data_volume).multi_volume_client);
}

TEST_F(CrossVolumeTest, EarlyFlushesOutliveTheAgentProcess) {
  flush_log_early();
  restart_agent();
  expect_data_write_waits_for_log(client);
}

TEST_F(CrossVolumeTest, FlushAfterRestartIsOrderedBeforeOtherVolumeReconnects) {
  write_to_both_volumes();
  restart_agent();
  flush_log_early();
  expect_data_write_waits_for_log(client);
}

TEST_F(CrossVolumeTest, FlushesAreEarlyAgainAfterUnplug) {
  write_to_both_volumes();
  data_volume.connection.reset();
  world.run_for(10ms);
  block_log_disks();
  EXPECT_TRUE(has_succeeded(start(write_counter(log_volume, 1, nbd::kFlagFua))));
  expect_data_write_waits_for_log(client);
}

TEST_F(CrossVolumeTest, WaitingWriteIsNotAdmittedAfterLossOfOtherVolume) {
  flush_log_early();
  connect(data_volume, client);
  const Outcome& written = start(write_counter(data_volume, 1));
  // The owner does not save its writes in time, so this attach fences it.
  attach(log_volume, 1);
  world.get_network().heal_partitions();
  world.run_for(5s);
  ASSERT_FALSE(world.run(cluster.call(get_agent(0), GetVolumeStatusRequest{"log"})));
  EXPECT_FALSE(written);
  tasks.cancel();
  data_volume.connection.reset();
  EXPECT_FALSE(start(connect_and_write(data_volume, client)));
  tasks.cancel();
  reattach(data_volume);
  EXPECT_TRUE(has_succeeded(start(connect_and_write(data_volume, add_process("other_client")))));
}

TEST_F(CrossVolumeTest, MigratedClientWaitsForEarlyFlushesOfTheSource) {
  flush_log_early();
  for (CounterVolume* target : {&log_volume, &data_volume}) {
    const OpenIncomingRequest request{target->name, target->attachment.attachment_id};
    target->attachment = world.run(cluster.call(get_agent(1), request)).value();
  }
  connect(log_volume, destination_client);
  expect_data_write_waits_for_log(destination_client);
}

TEST_F(CrossVolumeTest, MigratedClientWaitsForEarlyFlushesOfAVolumeThatItHasClosed) {
  connect(data_volume, client);
  flush_log_early();
  log_volume.connection.reset();
  const auto source_connection = std::move(data_volume.connection);
  const OpenIncomingRequest request{data_volume.name, data_volume.attachment.attachment_id};
  data_volume.attachment = world.run(cluster.call(get_agent(1), request)).value();
  expect_data_write_waits_for_log(destination_client);
}

TEST_F(CrossVolumeTest, SecondVolumeMigratesAfterACrashAtTheHandoverOfTheFirst) {
  connect(data_volume, client);
  connect(log_volume, client);
  ASSERT_TRUE(has_succeeded(start(write_counter(log_volume, 1, nbd::kFlagFua))));
  std::vector<std::unique_ptr<NbdConnection>> source_connections;
  for (CounterVolume* target : {&data_volume, &log_volume}) {
    source_connections.push_back(std::move(target->connection));
    const OpenIncomingRequest request{target->name, target->attachment.attachment_id};
    target->attachment = world.run(cluster.call(get_agent(1), request)).value();
    connect(*target, destination_client);
  }
  Outcome& logged = outcomes.emplace_back();
  tasks.spawn(store_result(write_counter(log_volume, 2), logged, finished));
  const auto is_transferred = [&] {
    const auto records = cluster.list_records<VolumeRecord>();
    return !std::ranges::find(records, log_volume.name, &VolumeRecord::name)->incoming;
  };
  ASSERT_TRUE(world.run_until(is_transferred, 1s));
  restart_agent();
  world.run_for(5s);
  ASSERT_TRUE(has_succeeded(logged));
  const Outcome& written = start(write_counter(data_volume, 1));
  world.run_for(5s);
  EXPECT_TRUE(has_succeeded(written));
}

TEST_F(CrossVolumeTest, MigrationDoesNotWaitForTheNextClientOfAClosedVolume) {
  connect(data_volume, client);
  flush_log_early();
  log_volume.connection.reset();
  connect(log_volume, add_process("other_client"));
  const auto source_connection = std::move(data_volume.connection);
  const OpenIncomingRequest request{data_volume.name, data_volume.attachment.attachment_id};
  data_volume.attachment = world.run(cluster.call(get_agent(1), request)).value();
  connect(data_volume, destination_client);
  const Outcome& written = start(write_counter(data_volume, 1));
  EXPECT_FALSE(written);
  world.get_network().heal_partitions();
  for (int index = 0; index < 50; ++index) {
    ASSERT_TRUE(has_succeeded(start(flush(log_volume))));
  }
  EXPECT_TRUE(has_succeeded(written));
}

TEST_F(CrossVolumeTest, DetachOfTheSourceWaitsForEarlyFlushesOfItsLastClient) {
  connect(data_volume, client);
  flush_log_early();
  log_volume.connection.reset();
  data_volume.connection.reset();
  const DetachVolumeRequest detach{data_volume.name, false, data_volume.attachment.attachment_id};
  const OpenIncomingRequest request{data_volume.name, data_volume.attachment.attachment_id};
  data_volume.attachment = world.run(cluster.call(get_agent(1), request)).value();
  EXPECT_TRUE(has_error_code(world.run(cluster.call(get_agent(0), detach)), ErrorCode::Busy));
  expect_data_write_waits_for_log(destination_client);
}

TEST_F(CrossVolumeTest, LostFlushOfTheLastClientCancelsItsMigrationAfterAnAgentRestart) {
  close_volumes_after_early_flush(/*is_lost=*/true);
  const OpenIncomingRequest request{data_volume.name, data_volume.attachment.attachment_id};
  ASSERT_TRUE(is_success(world.run(cluster.call(get_agent(1), request))));
  restart_agent();
  const VolumeRecord record = detach_data();
  EXPECT_FALSE(record.attachment);
  EXPECT_TRUE(record.list_restorable_attachments().empty());
}

TEST_F(CrossVolumeTest, LostFlushOfTheLastClientPreventsARestoreAfterAReboot) {
  close_volumes_after_early_flush(/*is_lost=*/true);
  ASSERT_TRUE(is_success(world.run(get_agent(0).agent->stop(10s))));
  Cluster::cut_power(get_agent(0));
  cluster.start_node(get_agent(0));
  world.run_for(30s);
  EXPECT_FALSE(get_data_record().is_attached());
  EXPECT_TRUE(get_data_record().list_restorable_attachments().empty());
}

TEST_F(CrossVolumeTest, UnsavedFlushOfTheLastClientPreventsARestoreAfterAnAgentRestart) {
  close_volumes_after_early_flush(/*is_lost=*/false);
  restart_agent();
  EXPECT_TRUE(detach_data().list_restorable_attachments().empty());
}

TEST_F(CrossVolumeTest, LostFlushOfAnEarlierClientPreventsNoRestore) {
  close_volumes_after_early_flush(/*is_lost=*/true);
  restart_agent();
  Process& other_client = add_process("other_client");
  expect_refusal_after_loss(data_volume, other_client);
  reattach(data_volume);
  EXPECT_TRUE(has_succeeded(start(connect_and_write(data_volume, other_client))));
  data_volume.connection.reset();
  EXPECT_EQ(detach_data().list_restorable_attachments().size(), 1);
}

TEST_F(CrossVolumeTest, ProbeKeepsTheLostFlushOfTheLastClient) {
  close_volumes_after_early_flush(/*is_lost=*/true);
  probe_data();
  EXPECT_EQ(get_status(data_volume).closed_volume_flushes, "lost");
}

TEST_F(CrossVolumeTest, ProbeAfterAnAgentRestartKeepsTheUnsavedFlushOfTheLastClient) {
  close_volumes_after_early_flush(/*is_lost=*/false);
  restart_agent();
  probe_data();
  EXPECT_EQ(get_status(data_volume).closed_volume_flushes, "unsaved");
  world.get_network().heal_partitions();
  world.run_for(30s);
  EXPECT_EQ(get_status(data_volume).closed_volume_flushes, "saved");
}

TEST_F(CrossVolumeTest, ReaderOfTheSourceReleasesNoWriteOfAPendingMigration) {
  const OpenIncomingRequest request{data_volume.name, data_volume.attachment.attachment_id};
  const auto incoming = world.run(cluster.call(get_agent(1), request)).value();
  close_volumes_after_early_flush(/*is_lost=*/false);
  probe_data();
  data_volume.attachment = incoming;
  expect_data_write_waits_for_log(destination_client);
}

TEST_F(CrossVolumeTest, NewClientThatHasNotWrittenMigratesAfterALostFlushOfAnEarlierClient) {
  close_volumes_after_early_flush(/*is_lost=*/true);
  reattach(data_volume);
  connect(data_volume, get_agent(0).get_host().add_process("other_client"));
  const auto source_connection = std::move(data_volume.connection);
  const OpenIncomingRequest request{data_volume.name, data_volume.attachment.attachment_id};
  data_volume.attachment = world.run(cluster.call(get_agent(1), request)).value();
  connect(data_volume, destination_client);
  const Outcome& written = start(write_counter(data_volume, 1));
  world.run_for(1s);
  EXPECT_TRUE(has_succeeded(written));
}

TEST_F(CrossVolumeTest, RebootThatLosesTheFlushOfTheLastClientPreventsARestore) {
  close_volumes_after_early_flush(/*is_lost=*/false);
  reboot_host();
  EXPECT_FALSE(get_data_record().is_attached());
  EXPECT_TRUE(get_data_record().list_restorable_attachments().empty());
}

TEST_F(CrossVolumeTest, RebootThatSavesTheFlushOfTheLastClientPreventsNoRestore) {
  close_volumes_after_early_flush(/*is_lost=*/false);
  world.get_network().heal_partitions();
  reboot_host();
  EXPECT_EQ(get_data_record().list_restorable_attachments().size(), 1);
}

TEST_F(CrossVolumeTest, DisconnectBehindAWaitingWriteLeavesTheFlushUnsaved) {
  connect(data_volume, client);
  flush_log_early();
  world.run_for(5s);
  log_volume.connection->send_request({.command = nbd::Command::WriteZeroes, .size = kSectorBytes});
  log_volume.connection->send_request({.command = nbd::Command::Disconnect});
  world.run_for(100ms);
  ASSERT_EQ(get_status(log_volume).connection_count, 1);
  data_volume.connection.reset();
  world.run_for(100ms);
  EXPECT_EQ(get_status(data_volume).closed_volume_flushes, "unsaved");
  world.get_network().heal_partitions();
  world.run_for(30s);
  EXPECT_EQ(get_status(data_volume).closed_volume_flushes, "saved");
}

TEST_F(CrossVolumeTest, MigrationWaitsForAVolumeThatWasClosedOnTwoConnections) {
  ASSERT_TRUE(is_success(world.run(cluster.call(get_agent(0), DetachVolumeRequest{"log"}))));
  const AttachVolumeRequest request{.name = log_volume.name, .max_connections = 2};
  log_volume.attachment = world.run(cluster.call(get_agent(0), request)).value();
  connect(data_volume, client);
  connect(log_volume, client);
  auto idle_connection = std::move(log_volume.connection);
  flush_log_early();
  world.run_for(5s);
  log_volume.connection->send_request({.command = nbd::Command::WriteZeroes, .size = kSectorBytes});
  log_volume.connection->send_request({.command = nbd::Command::Disconnect});
  world.run_for(100ms);
  idle_connection.reset();
  world.run_for(100ms);
  ASSERT_EQ(get_status(log_volume).connection_count, 1);
  open_data_destination();
  expect_data_write_waits_for_log(destination_client);
}

TEST_F(CrossVolumeTest, SourceServesWithoutMetadataAfterACancellationDuringTheWait) {
  connect(data_volume, client);
  flush_log_early();
  open_data_destination();
  connect(data_volume, destination_client);
  ASSERT_FALSE(start(write_counter(data_volume, 1)));
  const DetachVolumeRequest cancel{data_volume.name, true, data_volume.attachment.attachment_id};
  ASSERT_TRUE(is_success(world.run(cluster.call(get_agent(1), cancel))));
  world.get_metadata_service().set_available(false);
  world.get_network().heal_partitions();
  world.run_for(5s);

  const nbd::Request request{.command = nbd::Command::WriteZeroes, .size = kSectorBytes};
  const Outcome& written = start(run_request(*source_data_connection, request, {}));
  world.run_for(5s);
  EXPECT_TRUE(has_succeeded(written));
  world.get_metadata_service().set_available(true);
}

TEST_F(CrossVolumeTest, MigrationWaitsForAVolumeThatWasClosedDuringAnAgentRestart) {
  close_log_during_agent_restart();
  connect(data_volume, client);
  open_data_destination();
  expect_data_write_waits_for_log(destination_client);
}

TEST_F(CrossVolumeTest, VolumeThatWasClosedDuringAnAgentRestartCountsAsUnsaved) {
  close_log_during_agent_restart();
  EXPECT_EQ(get_status(data_volume).closed_volume_flushes, "unsaved");
  world.get_network().heal_partitions();
  world.run_for(30s);
  EXPECT_EQ(get_status(data_volume).closed_volume_flushes, "saved");
}

TEST_F(CrossVolumeTest, SyncFindsTheUnsavedFlushOfAClientThatHasNotReconnected) {
  connect(data_volume, client);
  restart_agent();
  flush_log_early();
  ASSERT_TRUE(is_success(world.run(cluster.call(get_agent(0), SyncVolumeRequest{"data"}))));
  EXPECT_EQ(get_status(data_volume).closed_volume_flushes, "unsaved");
}

TEST_F(CrossVolumeTest, RebootThatLosesTheFlushOfAConnectedClientPreventsARestore) {
  connect(data_volume, client);
  flush_log_early();
  reboot_host();
  EXPECT_FALSE(get_data_record().is_attached());
  EXPECT_TRUE(get_data_record().list_restorable_attachments().empty());
}

TEST_F(CrossVolumeTest, RebootThatSavesTheFlushOfAConnectedClientPreventsNoRestore) {
  connect(data_volume, client);
  flush_log_early();
  world.get_network().heal_partitions();
  reboot_host();
  EXPECT_EQ(get_data_record().list_restorable_attachments().size(), 1);
}

TEST_F(CrossVolumeTest, ContinuousFlushesOfAnOpenVolumeDelayNoMigration) {
  connect(data_volume, client);
  start_log_flushes();
  open_data_destination();
  connect(data_volume, destination_client);
  const Outcome& written = start(write_counter(data_volume, 1));
  world.run_for(200ms);
  EXPECT_TRUE(has_succeeded(written));
}

TEST_F(CrossVolumeTest, DisconnectionAfterTheHandoverDelaysNoFlush) {
  connect(data_volume, client);
  open_data_destination();
  connect(data_volume, destination_client);
  ASSERT_TRUE(has_succeeded(start(write_counter(data_volume, 1))));
  world.run_for(1s);
  connect(log_volume, client);
  ASSERT_TRUE(has_succeeded(start(flush(log_volume))));
  source_data_connection.reset();
  world.run_for(2s);
  block_log_disks();
  EXPECT_TRUE(has_succeeded(start(write_counter(log_volume, 1, nbd::kFlagFua))));
}

TEST_F(CrossVolumeTest, ContinuousFlushesOfAnOpenVolumeStayEarlyAfterAnUnplug) {
  connect(data_volume, client);
  start_log_flushes();
  data_volume.connection.reset();
  world.run_for(1s);
  EXPECT_EQ(get_status(data_volume).closed_volume_flushes, "saved");
  block_log_disks();
  const uint64_t initial_epoch = get_status(log_volume).acknowledged_epoch;
  world.run_for(200ms);
  EXPECT_GT(get_status(log_volume).acknowledged_epoch, initial_epoch + 5);
}

TEST_F(CrossVolumeTest, ExitedReaderOfADestinationLeavesNoUnsavedFlush) {
  attach(data_volume, 1);
  const OpenIncomingRequest request{log_volume.name, log_volume.attachment.attachment_id};
  log_volume.attachment = world.run(cluster.call(get_agent(1), request)).value();
  connect(log_volume, destination_client);
  connect(data_volume, destination_client);
  log_volume.connection.reset();
  data_volume.connection.reset();
  world.run_for(1s);
  const GetVolumeStatusRequest query{data_volume.name};
  EXPECT_EQ(world.run(cluster.call(get_agent(1), query)).value().closed_volume_flushes, "saved");
}

TEST_F(CrossVolumeTest, ForcedAttachOnTheDestinationBlocksWritesOnlyAfterALoss) {
  attach(data_volume, 1);
  for (const bool is_lost : {false, true}) {
    attach(log_volume, 0);
    if (is_lost) {
      flush_log_early();
    }
    open_log_destination();
    log_volume.connection.reset();
    attach(log_volume, 1);
    const Outcome& written = start(connect_and_write(data_volume, destination_client));
    world.run_for(5s);
    EXPECT_EQ(has_succeeded(written), !is_lost);
    tasks.cancel();
    data_volume.connection.reset();
  }
}

TEST_F(CrossVolumeTest, DestinationRestartAfterACancellationWaitsForTheSource) {
  attach(data_volume, 1);
  flush_log_early();
  open_log_destination();
  log_volume.connection.reset();
  cancel_log_migration(/*force=*/false);
  Cluster::kill_node(get_agent(1));
  cluster.start_node(get_agent(1));
  world.run_for(3s);
  expect_data_write_waits_for_log(destination_client);
}

TEST_F(CrossVolumeTest, MigrationThatIsCancelledWhileTheSourceRestartsBlocksNoWrite) {
  attach(data_volume, 1);
  const OpenIncomingRequest request{log_volume.name, log_volume.attachment.attachment_id};
  log_volume.attachment = world.run(cluster.call(get_agent(1), request)).value();
  connect(log_volume, destination_client);
  ASSERT_TRUE(has_succeeded(start(flush(log_volume))));
  Cluster::kill_node(get_agent(0));
  log_volume.connection.reset();
  const DetachVolumeRequest cancel{log_volume.name, false, log_volume.attachment.attachment_id};
  ASSERT_TRUE(is_success(world.run(cluster.call(get_agent(1), cancel))));
  world.run_for(90s);
  connect(data_volume, destination_client);
  const Outcome& written = start(write_counter(data_volume, 1));
  EXPECT_FALSE(written);
  cluster.start_node(get_agent(0));
  world.run_for(10s);
  EXPECT_TRUE(has_succeeded(written));
}

TEST_F(CrossVolumeTest, DestinationThatIsDetachedByForceCountsAsClosed) {
  attach(data_volume, 1);
  const OpenIncomingRequest request{log_volume.name, log_volume.attachment.attachment_id};
  log_volume.attachment = world.run(cluster.call(get_agent(1), request)).value();
  connect(log_volume, destination_client);
  connect(data_volume, destination_client);
  ASSERT_TRUE(has_succeeded(start(flush(log_volume))));
  Cluster::kill_node(get_agent(0));
  const DetachVolumeRequest cancel{log_volume.name, true, log_volume.attachment.attachment_id};
  ASSERT_TRUE(is_success(world.run(cluster.call(get_agent(1), cancel))));
  const GetVolumeStatusRequest query{data_volume.name};
  EXPECT_EQ(world.run(cluster.call(get_agent(1), query)).value().closed_volume_flushes, "unsaved");
  const Outcome& written = start(write_counter(data_volume, 1));
  EXPECT_FALSE(written);
  cluster.start_node(get_agent(0));
  world.run_for(10s);
  EXPECT_TRUE(has_succeeded(written));
  data_volume.connection.reset();
  world.run_for(1s);
  EXPECT_EQ(world.run(cluster.call(get_agent(1), query)).value().closed_volume_flushes, "saved");
}

TEST_F(CrossVolumeTest, ClientThatExitsJustAfterAFlushIsRestorable) {
  connect(data_volume, client);
  connect(log_volume, client);
  ASSERT_TRUE(is_success(world.run(write_counter(log_volume, 1, nbd::kFlagFua))));
  log_volume.connection.reset();
  data_volume.connection.reset();
  EXPECT_EQ(detach_data().list_restorable_attachments().size(), 1);
}

TEST_F(CrossVolumeTest, ClientOfACancelledMigrationWritesAtOnceIfTheSourceIsHealthy) {
  attach(data_volume, 1);
  const OpenIncomingRequest request{log_volume.name, log_volume.attachment.attachment_id};
  log_volume.attachment = world.run(cluster.call(get_agent(1), request)).value();
  connect(log_volume, destination_client);
  ASSERT_TRUE(has_succeeded(start(flush(log_volume))));
  log_volume.connection.reset();
  const DetachVolumeRequest cancel{log_volume.name, false, log_volume.attachment.attachment_id};
  ASSERT_TRUE(is_success(world.run(cluster.call(get_agent(1), cancel))));
  connect(data_volume, destination_client);
  EXPECT_TRUE(has_succeeded(start(write_counter(data_volume, 1))));
}

TEST_F(CrossVolumeTest, FlushOnTheDestinationWaitsUntilTheSourceHasSaved) {
  connect(log_volume, client);
  block_log_disks();
  ASSERT_TRUE(has_succeeded(start(write_counter(log_volume, 1))));
  open_log_destination();
  const Outcome& flushed = start(flush(log_volume));
  EXPECT_FALSE(flushed);
  world.get_network().heal_partitions();
  world.run_for(5s);
  EXPECT_TRUE(has_succeeded(flushed));
}

TEST_F(CrossVolumeTest, FlushesAreEarlyAgainIfOtherVolumeDoesNotReconnect) {
  write_to_both_volumes();
  restart_agent();
  connect(log_volume, client);
  world.run_for(30s);
  block_log_disks();
  EXPECT_TRUE(has_succeeded(start(write_counter(log_volume, 1, nbd::kFlagFua))));
  expect_data_write_waits_for_log(client);
}

class CrossVolumeFlushModeTest : public CrossVolumeTest {
 protected:
  void set_log_flush_mode(FlushMode mode) {
    const auto set_mode = [mode](VolumeRecord& record) {
      record.flush_mode = mode;
      return Result<void>();
    };
    MetadataStore& store = cluster.get_client().get_metadata_store();
    ASSERT_TRUE(is_success(world.run(update_volume(store, log_volume.name, set_mode))));
    const ReloadVolumeRequest request{log_volume.name};
    ASSERT_TRUE(is_success(world.run(cluster.call(get_agent(0), request))));
    ASSERT_EQ(get_status(log_volume).flush_mode, mode);
  }

  void expect_unconfirmed_flush_blocks_no_write() {
    connect(data_volume, client);
    block_log_disks();
    ASSERT_FALSE(start(write_counter(log_volume, 2, nbd::kFlagFua)));
    attach(log_volume, 1);
    world.get_network().heal_partitions();
    world.run_for(10s);
    EXPECT_EQ(get_status(data_volume).closed_volume_flushes, "saved");
    EXPECT_TRUE(has_succeeded(start(write_counter(data_volume, 1))));
  }
};

TEST_F(CrossVolumeFlushModeTest, LossOfAnUnconfirmedDurableFlushBlocksNoWrite) {
  set_log_flush_mode(FlushMode::Durable);
  connect(log_volume, client);
  expect_unconfirmed_flush_blocks_no_write();
}

TEST_F(CrossVolumeFlushModeTest, LossOfAnUnconfirmedFlushAfterAChangeToDurableBlocksNoWrite) {
  connect(log_volume, client);
  ASSERT_TRUE(has_succeeded(start(write_counter(log_volume, 1, nbd::kFlagFua))));
  set_log_flush_mode(FlushMode::Durable);
  ASSERT_TRUE(has_succeeded(start(flush(log_volume))));
  expect_unconfirmed_flush_blocks_no_write();
}

TEST_F(CrossVolumeFlushModeTest, EarlyFlushStaysOrderedAfterAChangeToDurable) {
  flush_log_early();
  set_log_flush_mode(FlushMode::Durable);
  EXPECT_FALSE(start(flush(log_volume)));
  expect_data_write_waits_for_log(client);
}

TEST_F(CrossVolumeFlushModeTest, EarlyFlushStaysOrderedAfterARestartInDurableMode) {
  flush_log_early();
  set_log_flush_mode(FlushMode::Durable);
  restart_agent();
  expect_data_write_waits_for_log(client);
}

TEST_F(CrossVolumeFlushModeTest, PendingFlushStillWaitsAfterAChangeToFast) {
  set_log_flush_mode(FlushMode::Durable);
  connect(log_volume, client);
  block_log_disks();
  const Outcome& flushed = start(write_counter(log_volume, 1, nbd::kFlagFua));
  set_log_flush_mode(FlushMode::Fast);
  world.run_for(1s);
  EXPECT_FALSE(flushed);
  world.get_network().heal_partitions();
  world.run_for(5s);
  EXPECT_TRUE(has_succeeded(flushed));
}

TEST_F(CrossVolumeFlushModeTest, FlushesAreEarlyAndOrderedAfterAChangeToFast) {
  set_log_flush_mode(FlushMode::Durable);
  connect(log_volume, client);
  ASSERT_TRUE(has_succeeded(start(write_counter(log_volume, 1, nbd::kFlagFua))));
  set_log_flush_mode(FlushMode::Fast);
  block_log_disks();
  ASSERT_TRUE(has_succeeded(start(write_counter(log_volume, 2, nbd::kFlagFua))));
  expect_data_write_waits_for_log(client);
}

TEST_F(CrossVolumeTest, DetachFreesTheSlot) {
  write_to_both_volumes();
  for (CounterVolume* target : {&log_volume, &data_volume}) {
    ASSERT_TRUE(has_succeeded(start(write_counter(*target, 1, nbd::kFlagFua))));
  }
  const auto table = GuestTable::open(client, "/dev/shm/firn-clients").value();
  const size_t slot_count = table->list_slots().size();
  for (const char* name : {"log", "data"}) {
    ASSERT_TRUE(is_success(world.run(cluster.call(get_agent(0), DetachVolumeRequest{name, true}))));
  }
  EXPECT_EQ(table->list_slots().size(), slot_count - 2);
}

}  // namespace
}  // namespace firn::sim
