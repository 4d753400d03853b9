// Agents that start with the wrong identity or metadata, and the ends of attachments.
#include <gmock/gmock.h>

#include "agent/ownership.h"
#include "format/envelope.h"
#include "metadata/record_store.h"
#include "rpc/migration_messages.h"
#include "rpc/snapshot_messages.h"
#include "simulation/cluster/snapshot_client.h"
#include "simulation/scenarios/scenario.h"

namespace firn::sim {
namespace {

using testing::HasSubstr;

struct FutureBufferHeader {
  static constexpr FormatType kFormat{"FBUF", 99, "write buffer"};
  uint64_t value = 0;
  FIRN_FIELDS(value)
};

class AgentTest : public testing::Test, protected Scenario {
 protected:
  AgentTest() : Scenario(get_default_options(4)) {}

  VolumeRecord read_volume() const { return cluster.list_records<VolumeRecord>().at(0); }

  // Replaces the process of `node` with an agent that has `options`.
  Result<void> restart_agent(Node& node, const AgentOptions& options) {
    Cluster::kill_node(node);
    node.get_host().power_on();
    node.is_running = true;
    node.agent = &node.process.create_object<Agent>(node.process, node.process.get_metadata_store(),
                                                    options);
    Result<void> result = world.run(node.agent->start());
    world.run_for(5s);
    return result;
  }

  Result<void> restart_owner() { return restart_agent(owner, cluster.get_agent_options(owner)); }

  Result<void> start_clone() {
    AgentOptions options = cluster.get_agent_options(get_agent(1));
    options.name = owner.get_name();
    return restart_agent(get_agent(1), options);
  }

  // Leaves acknowledged writes that only the write buffer holds.
  void kill_owner_with_undurable_writes() {
    world.get_network().isolate_host(owner.get_host());
    guest.submit_request({nbd::Command::Write, 0, 64});
    ASSERT_TRUE(is_success(world.run(guest.wait_until_idle(1s))));
    Cluster::kill_node(owner);
    world.get_network().heal_partitions();
  }

  // Returns the previous value.
  std::optional<std::string> replace_volume_record(const std::optional<std::string>& value) {
    MetadataService& service = world.get_metadata_service();
    const KeyValue entry = service.get_value(get_record_key<VolumeRecord>("volume"));
    EXPECT_TRUE(
        service.compare_and_swap(get_record_key<VolumeRecord>("volume"), entry.revision, value));
    return entry.value;
  }

  size_t count_buffers() const {
    return owner.get_host().get_shared_memory().list_files("/dev/shm/firn").size();
  }

  Node& owner = get_agent(0);
};

TEST_F(AgentTest, RefusesTheNameOfARunningAgent) {
  const Result<void> started = start_clone();
  ASSERT_TRUE(has_error_code(started, ErrorCode::Conflict));
  EXPECT_THAT(started.error().message, HasSubstr("--name"));
  EXPECT_EQ(cluster.list_records<AgentRecord>().at(0).shard_addresses.at(0), owner.get_address());
  EXPECT_FALSE(read_volume().attachment->lost);
  EXPECT_TRUE(verify_and_sync(guest));
}

TEST_F(AgentTest, RefusesTheNameOfARunningAgentWithTheSameAdvertisedAddress) {
  AgentOptions options = cluster.get_agent_options(owner);
  options.listen_address = get_agent(1).get_address();
  EXPECT_TRUE(has_error_code(restart_agent(get_agent(1), options), ErrorCode::Conflict));
  EXPECT_FALSE(read_volume().attachment->lost);
}

TEST_F(AgentTest, CloneLeavesTheAttachmentOfAStoppedAgent) {
  kill_owner_with_undurable_writes();
  ASSERT_TRUE(is_success(start_clone()));
  EXPECT_FALSE(read_volume().attachment->lost);
  EXPECT_TRUE(has_error_code(world.run(cluster.call(get_agent(1), AttachVolumeRequest{"volume"})),
                             ErrorCode::Conflict));
  Cluster::kill_node(get_agent(1));
  ASSERT_TRUE(is_success(restart_owner()));
  EXPECT_TRUE(verify_and_sync(guest));
}

TEST_F(AgentTest, AnotherMachineWithTheSameNameAndAddressLeavesTheAttachment) {
  AgentOptions options = cluster.get_agent_options(owner);
  options.machine_id = "first";
  ASSERT_TRUE(is_success(restart_agent(owner, options)));
  kill_owner_with_undurable_writes();
  AgentOptions other_options = options;
  other_options.listen_address = get_agent(1).get_address();
  other_options.machine_id = "second";
  ASSERT_TRUE(is_success(restart_agent(get_agent(1), other_options)));
  ASSERT_FALSE(read_volume().attachment->lost);
  Cluster::kill_node(get_agent(1));
  ASSERT_TRUE(is_success(restart_agent(owner, options)));
  EXPECT_TRUE(verify_and_sync(guest));

  Cluster::cut_power(owner);
  ASSERT_TRUE(is_success(restart_agent(owner, options)));
  EXPECT_TRUE(read_volume().attachment->lost);
}

TEST_F(AgentTest, RebootEndsAnAttachmentThatWasRecordedWithoutAMachineId) {
  AgentOptions options = cluster.get_agent_options(owner);
  options.machine_id = "first";
  Cluster::cut_power(owner);
  ASSERT_TRUE(is_success(restart_agent(owner, options)));
  EXPECT_TRUE(read_volume().attachment->lost);
}

TEST_F(AgentTest, WrongBufferDirectoryLeavesTheAttachment) {
  kill_owner_with_undurable_writes();
  AgentOptions options = cluster.get_agent_options(owner);
  options.buffer_directory = "/dev/shm/other";
  ASSERT_TRUE(is_success(restart_agent(owner, options)));
  ASSERT_TRUE(is_success(restart_owner()));
  EXPECT_TRUE(verify_and_sync(guest));
}

TEST_F(AgentTest, ResumesAtANewAddressAndDetectsALaterReboot) {
  kill_owner_with_undurable_writes();
  AgentOptions options = cluster.get_agent_options(owner);
  options.listen_address = owner.get_name() + ":7001";
  options.shard_addresses = {options.listen_address};
  ASSERT_TRUE(is_success(restart_agent(owner, options)));
  EXPECT_EQ(cluster.list_records<AgentRecord>().at(0).shard_addresses, options.shard_addresses);
  EXPECT_TRUE(is_success(world.run(guest.wait_until_idle(20s))));

  Cluster::cut_power(owner);
  ASSERT_TRUE(is_success(restart_agent(owner, options)));
  EXPECT_TRUE(read_volume().attachment->lost);
}

TEST_F(AgentTest, RefusesTheVolumeOfAnotherShard) {
  kill_owner_with_undurable_writes();
  const Generation generation = read_volume().generation;
  AgentOptions options = cluster.get_agent_options(owner);
  options.shard_addresses.push_back(options.listen_address);
  options.shard_index = 1 - get_shard_index("volume", 2);
  ASSERT_TRUE(is_success(restart_agent(owner, options)));
  const auto expect_refusal = [&](const auto& request) {
    const auto reply = world.run(cluster.call(owner, request));
    ASSERT_TRUE(has_error_code(reply, ErrorCode::Unavailable));
    EXPECT_THAT(reply.error().message, HasSubstr("agent.threads=2"));
  };
  expect_refusal(AttachVolumeRequest{"volume"});
  expect_refusal(DetachVolumeRequest{"volume"});
  expect_refusal(OpenIncomingRequest{"volume"});
  expect_refusal(AttachSnapshotRequest{"volume", "snapshot"});
  expect_refusal(DetachSnapshotRequest{"volume"});
  EXPECT_EQ(read_volume().generation, generation);
  ASSERT_TRUE(is_success(restart_owner()));
  EXPECT_TRUE(verify_and_sync(guest));
}

TEST_F(AgentTest, RecordsTheSavedEpochOfADetachedAttachment) {
  ASSERT_TRUE(verify_and_sync(guest));
  guest.submit_request({nbd::Command::Flush});
  ASSERT_TRUE(is_success(world.run(guest.wait_until_idle(1s))));
  ASSERT_TRUE(is_success(world.run(volume.detach_volume())));
  EXPECT_EQ(read_volume().find_saved_epoch(guest.get_history().get_id()), 2);
}

TEST_F(AgentTest, RecordsOnlyTheRecoveredEpochOfALostAttachment) {
  ASSERT_TRUE(verify_and_sync(guest));
  world.get_network().isolate_host(owner.get_host());
  guest.submit_request({nbd::Command::Flush});
  ASSERT_TRUE(is_success(world.run(guest.wait_until_idle(1s))));
  ASSERT_TRUE(verify_recovery());
  EXPECT_EQ(read_volume().find_saved_epoch(guest.get_history().get_id()), 1);
}

// N1330.
TEST_F(AgentTest, AttachAfterARollbackReportsNoRecoveredEpoch) {
  ASSERT_TRUE(verify_and_sync(guest));
  SnapshotClient snapshot(cluster, volume, "first");
  ASSERT_TRUE(is_success(world.run(snapshot.create_snapshot())));
  ASSERT_TRUE(is_success(world.run(snapshot.verify_content(get_agent(1)))));
  Cluster::cut_power(owner);
  ASSERT_TRUE(is_success(restart_owner()));
  VolumeRecord record = read_volume();
  ASSERT_TRUE(record.attachment.value().lost);
  record.attachment.reset();
  replace_volume_record(encode_record(record));
  ASSERT_TRUE(is_success(world.run(snapshot.roll_back_volume())));
  const auto reply = world.run(cluster.call(get_agent(1), AttachVolumeRequest{.name = "volume"}));
  ASSERT_TRUE(is_success(reply));
  EXPECT_FALSE(reply->recovered_epoch);
}

TEST_F(AgentTest, RebootAfterAStopEndsAsDetached) {
  ASSERT_TRUE(verify_and_sync(guest));
  guest.submit_request({nbd::Command::Write, 0, 64});
  ASSERT_TRUE(is_success(world.run(guest.wait_until_idle(1s))));
  ASSERT_TRUE(is_success(world.run(owner.agent->stop(10s))));
  Cluster::cut_power(owner);
  ASSERT_TRUE(is_success(restart_owner()));
  EXPECT_FALSE(read_volume().attachment);
  EXPECT_FALSE(read_volume().lease_wait_pending);
  EXPECT_EQ(read_volume().find_saved_epoch(guest.get_history().get_id()), 1);
  const Result<Guest*> successor = world.run(volume.attach_volume(get_agent(1), false));
  ASSERT_TRUE(is_success(successor));
  EXPECT_TRUE(verify_and_sync(**successor));
}

TEST_F(AgentTest, RebootAfterAStopAndAResumeEndsAsLost) {
  ASSERT_TRUE(is_success(world.run(owner.agent->stop(10s))));
  ASSERT_TRUE(is_success(restart_owner()));
  Cluster::cut_power(owner);
  ASSERT_TRUE(is_success(restart_owner()));
  ASSERT_TRUE(read_volume().attachment);
  EXPECT_TRUE(read_volume().attachment->lost);
  EXPECT_TRUE(read_volume().lease_wait_pending);
}

TEST_F(AgentTest, StopWithUnsavedWritesIsNotRecorded) {
  for (size_t index = 0; index < 4; ++index) {
    get_server(index).process.pause();
  }
  guest.submit_request({nbd::Command::Write, 0, 64});
  ASSERT_TRUE(is_success(world.run(guest.wait_until_idle(1s))));
  EXPECT_FALSE(world.run(owner.agent->stop(1s)));
  EXPECT_FALSE(read_volume().attachment->stopped_epoch);
}

TEST_F(AgentTest, StopSucceedsWithoutTheMetadataService) {
  world.get_metadata_service().set_available(false);
  EXPECT_TRUE(is_success(world.run(owner.agent->stop(1s))));
}

TEST_F(AgentTest, KeepsABufferThatTheMetadataDoesNotKnow) {
  kill_owner_with_undurable_writes();
  VolumeRecord outdated = read_volume();
  outdated.attachment.reset();
  VolumeRecord foreign = outdated;
  ++foreign.id;
  const std::vector<std::optional<std::string>> values{std::nullopt, encode_record(outdated),
                                                       encode_record(foreign)};
  Cluster::kill_node(cluster.get_node(Role::Controller, 0));
  for (const std::optional<std::string>& value : values) {
    const std::optional<std::string> original = replace_volume_record(value);
    ASSERT_TRUE(is_success(restart_owner()));
    ASSERT_EQ(count_buffers(), 1);
    Cluster::kill_node(owner);
    replace_volume_record(original);
  }
  ASSERT_TRUE(is_success(restart_owner()));
  EXPECT_TRUE(verify_and_sync(guest));
}

TEST_F(AgentTest, KeepsItsBufferWhenTheRecordVanishesWhileItRuns) {
  for (size_t index = 0; index < 4; ++index) {
    get_server(index).process.pause();
  }
  guest.submit_request({nbd::Command::Write, 0, 64});
  ASSERT_TRUE(is_success(world.run(guest.wait_until_idle(1s))));
  guest.allow_end();
  const std::optional<std::string> original = replace_volume_record(std::nullopt);
  world.run_for(30s);
  ASSERT_TRUE(is_success(world.run(guest.get_status())));
  EXPECT_EQ(count_buffers(), 1);
  replace_volume_record(original);
  for (size_t index = 0; index < 4; ++index) {
    get_server(index).process.resume();
  }
  ASSERT_TRUE(is_success(restart_owner()));
  EXPECT_TRUE(verify_and_sync(guest));
}

TEST_F(AgentTest, ForcedAttachWaitsForAnOwnerThatKeepsSaving) {
  ASSERT_TRUE(raise_credit());
  world.get_network().get_conditions().socket_buffer_bytes = 8 * kKiB;
  world.get_network().set_send_rate(owner.get_host(), 400 * kKiB);
  for (uint32_t sector = 0; sector < kSectorsPerMiB; sector += 64) {
    guest.submit_request({nbd::Command::Write, sector, 64});
    world.run_for(2ms);
  }
  ASSERT_TRUE(is_success(world.run(guest.wait_until_idle(100ms))));
  const Duration start_time = world.get_elapsed_time();
  const Result<Guest*> successor = world.run(volume.attach_volume(get_agent(1), true));
  ASSERT_TRUE(is_success(successor));
  EXPECT_GT(world.get_elapsed_time() - start_time, 2s);
  ASSERT_TRUE(verify_and_sync(**successor));
  EXPECT_EQ((*successor)->get_history().get_base_image(), guest.get_history().get_applied_image());
}

TEST_F(AgentTest, ForcedAttachWaitsForAnOwnerThatRestarts) {
  kill_owner_with_undurable_writes();
  world.schedule(1300ms, [this] { cluster.start_node(owner); });
  const Result<Guest*> successor = world.run(volume.attach_volume(get_agent(1), true));
  ASSERT_TRUE(is_success(successor));
  ASSERT_TRUE(verify_and_sync(**successor));
  EXPECT_EQ((*successor)->get_history().get_base_image(), guest.get_history().get_applied_image());
}

// Such an owner acknowledges writes that the attach has not asked it to save (N1323).
TEST_F(AgentTest, ForcedClaimFailsIfAStoppedOwnerHasResumed) {
  ASSERT_TRUE(is_success(world.run(owner.agent->stop(10s))));
  Cluster::kill_node(owner);
  const VolumeRecord stopped = read_volume();
  ASSERT_TRUE(is_success(restart_owner()));
  MetadataStore& metadata = get_agent(1).process.get_metadata_store();
  const Result<Claim> claim = world.run(claim_volume(metadata, stopped, {1, "agent1"}, true));
  EXPECT_TRUE(has_error_code(claim, ErrorCode::Unavailable));
  EXPECT_TRUE(has_live_attachment(read_volume(), guest.get_history().get_id()));
}

// The owner reaches no disk until it is asked, so only the direct request can save its write
// (N1321).
TEST_F(AgentTest, ForcedAttachDoesNotCountAnAddressLookupAsSilenceOfTheOwner) {
  kill_owner_with_undurable_writes();
  MetadataService& service = world.get_metadata_service();
  const std::string agent_key = get_record_key<AgentRecord>(owner.get_name());
  const size_t read_count = service.get_read_count(agent_key);
  service.get_conditions().latency = {600ms, 600ms};
  const auto restart_after_first_lookup = [&]() -> Task<> {
    while (service.get_read_count(agent_key) == read_count) {
      co_await cluster.get_client().sleep_for(1ms);
    }
    // The first lookup has returned, and the reply to the second one is in flight.
    co_await cluster.get_client().sleep_for(1900ms);
    service.get_conditions().latency = {1ms, 1ms};
    for (size_t index = 0; index < cluster.count_nodes(Role::Server); ++index) {
      world.get_network().block_link(owner.get_host(), get_server(index).get_host());
    }
    cluster.start_node(owner);
    co_await cluster.get_client().sleep_for(4s);
    world.get_network().heal_partitions();
  };
  TaskScope restart;
  restart.spawn(restart_after_first_lookup());
  const Result<Guest*> successor = world.run(volume.attach_volume(get_agent(1), true));
  ASSERT_TRUE(is_success(successor));
  ASSERT_TRUE(verify_and_sync(**successor));
  EXPECT_EQ((*successor)->get_history().get_base_image(), guest.get_history().get_applied_image());
}

// Repeated attaches hold the owner's lock while they wait for etcd, and its pause expires (N1333).
TEST_F(AgentTest, ForcedAttachLosesNoWriteWhileTheDetachWaitsForALock) {
  const auto submit_writes = [this]() -> Task<> {
    for (uint32_t index = 0;; ++index) {
      if (guest.is_ready() && guest.get_pending_count() == 0) {
        guest.submit_request({nbd::Command::Write, index % 1024 * 8, 8, true});
      }
      co_await cluster.get_client().sleep_for(1ms);
    }
  };
  TaskScope writer;
  writer.spawn(submit_writes());
  for (size_t index = 0; index < cluster.count_nodes(Role::Server); ++index) {
    get_server(index).disks[0]->get_conditions().latency = {5ms, 5ms};
  }
  world.get_metadata_service().get_conditions().latency = {400ms, 400ms};
  world.get_network().block_link(owner.get_host(), world.get_metadata_service().get_host());
  for (size_t index = 0; index < 8; ++index) {
    ASSERT_FALSE(world.run(cluster.call(owner, AttachVolumeRequest{.name = "volume"}, 1ms)));
  }
  const Result<Guest*> successor = world.run(volume.attach_volume(get_agent(1), true));
  ASSERT_TRUE(is_success(successor));
  EXPECT_TRUE(verify_and_sync(**successor));
  // The history then reports every acknowledged write that the successor lacks.
  guest.get_history().record_clean_end();
}

TEST_F(AgentTest, OwnerServesAgainAfterAnAbandonedForcedAttach) {
  for (size_t index = 0; index < cluster.count_nodes(Role::Server); ++index) {
    world.get_network().block_link(owner.get_host(), get_server(index).get_host());
  }
  guest.submit_request({nbd::Command::Write, 0, 64});
  ASSERT_TRUE(is_success(world.run(guest.wait_until_idle(100ms))));
  const AttachVolumeRequest request{.name = "volume", .force = true};
  ASSERT_TRUE(
      has_error_code(world.run(cluster.call(get_agent(1), request, 3s)), ErrorCode::Timeout));
  Cluster::kill_node(get_agent(1));
  world.get_network().heal_partitions();
  guest.submit_request({nbd::Command::Write, 64, 64});
  EXPECT_TRUE(verify_and_sync(guest));
  EXPECT_EQ(guest.get_failure_count(), 0);
}

TEST_F(AgentTest, RefusesTheNameOfARunningAgentThatCannotSeeTheChallenge) {
  world.get_network().block_link(owner.get_host(), world.get_metadata_service().get_host());
  EXPECT_TRUE(has_error_code(start_clone(), ErrorCode::Conflict));
}

// A failover from a dead member delays the first request by 2 s.
TEST_F(AgentTest, StopIsRecordedThroughASlowMetadataService) {
  world.get_metadata_service().get_conditions().latency = {700ms, 700ms};
  ASSERT_TRUE(is_success(world.run(owner.agent->stop(10s))));
  EXPECT_TRUE(read_volume().attachment->stopped_epoch);
}

TEST_F(AgentTest, RemovesTheBufferOfAReplacedAttachment) {
  kill_owner_with_undurable_writes();
  ASSERT_TRUE(is_success(world.run(volume.attach_volume(get_agent(1), true))));
  ASSERT_TRUE(is_success(restart_owner()));
  EXPECT_EQ(count_buffers(), 0);
}

TEST_F(AgentTest, RemovesTheBufferOfADeletedVolume) {
  kill_owner_with_undurable_writes();
  ASSERT_TRUE(is_success(world.run(volume.attach_volume(get_agent(1), true))));
  ASSERT_TRUE(is_success(world.run(volume.detach_volume())));
  ASSERT_TRUE(is_success(world.run(cluster.call_controller(DeleteVolumeRequest{"volume"}))));
  ASSERT_TRUE(is_success(restart_owner()));
  EXPECT_EQ(count_buffers(), 0);
}

TEST_F(AgentTest, AttachIsAnsweredWhileADetachWaitsForDisks) {
  for (size_t index = 0; index < 4; ++index) {
    get_server(index).process.pause();
  }
  guest.submit_request({nbd::Command::Write, 0, 64});
  ASSERT_TRUE(is_success(world.run(guest.wait_until_idle(1s))));
  ASSERT_TRUE(has_error_code(world.run(volume.detach_volume()), ErrorCode::Timeout));
  const auto attached = world.run(cluster.call(owner, AttachVolumeRequest{"volume", true}));
  ASSERT_TRUE(has_error_code(attached, ErrorCode::Unavailable));
  EXPECT_THAT(attached.error().message, HasSubstr("detach"));

  world.schedule(1s, [this] {
    for (size_t index = 0; index < 4; ++index) {
      get_server(index).process.resume();
    }
  });
  EXPECT_TRUE(is_success(world.run(volume.detach_volume())));
  EXPECT_FALSE(read_volume().attachment);
}

TEST_F(AgentTest, ForcedAttachGivesUpABufferOfAnUnknownVersion) {
  kill_owner_with_undurable_writes();
  SharedMemoryFileSystem& files = owner.get_host().get_shared_memory();
  std::ranges::copy(encode_envelope(FutureBufferHeader()).get_span(),
                    files.get_file_bytes(files.list_files("/dev/shm/firn").at(0)).begin());
  ASSERT_TRUE(is_success(restart_owner()));
  EXPECT_TRUE(
      has_error_code(world.run(volume.attach_volume(owner, false)), ErrorCode::UnsupportedVersion));
  EXPECT_EQ(count_buffers(), 1);
  const Result<Guest*> successor = world.run(volume.attach_volume(owner, true));
  ASSERT_TRUE(is_success(successor));
  EXPECT_TRUE(verify_and_sync(**successor));
}

TEST_F(AgentTest, StopBeforeTheResumeReportsUnsavedWrites) {
  kill_owner_with_undurable_writes();
  Agent agent(owner.process, owner.process.get_metadata_store(), cluster.get_agent_options(owner));
  world.get_metadata_service().set_available(false);
  ASSERT_FALSE(world.run(run_with_timeout(owner.process, 10s, agent.start())));
  const Result<void> stopped = world.run(agent.stop(1s));
  ASSERT_FALSE(stopped);
  EXPECT_THAT(stopped.error().message, HasSubstr("unsaved writes"));
}

TEST_F(AgentTest, RequestsWithOneSyncIdCloseOneEpoch) {
  const auto sync_volume = [this](uint64_t sync_id) {
    const SyncVolumeRequest request{.name = "volume", .sync_id = sync_id};
    return world.run(cluster.call(owner, request, 1s));
  };
  // Both requests wait for admission, because the lease has expired.
  for (size_t index = 0; index < cluster.count_nodes(Role::Server); ++index) {
    world.get_network().block_link(owner.get_host(), get_server(index).get_host());
  }
  world.run_for(3s);
  EXPECT_TRUE(has_error_code(sync_volume(1), ErrorCode::Timeout));
  EXPECT_TRUE(has_error_code(sync_volume(1), ErrorCode::Timeout));
  EXPECT_EQ(world.run(guest.get_status()).value().acknowledged_epoch, 0);
  world.get_network().heal_partitions();
  world.run_for(10s);
  EXPECT_EQ(sync_volume(1).value().durable_epoch, 1);
  EXPECT_EQ(sync_volume(2).value().durable_epoch, 2);
  EXPECT_EQ(sync_volume(1).value().durable_epoch, 2);
}

// N1320.
TEST_F(AgentTest, SyncFailsAfterADetachWhoseMetadataReplyIsDelayed) {
  MetadataService& service = world.get_metadata_service();
  service.set_change_handler([&] {
    if (!read_volume().attachment) {
      service.get_conditions().latency = {1s, 1s};
    }
  });
  const auto detached =
      world.run(run_with_timeout(cluster.get_client(), 100ms, volume.detach_volume()));
  service.set_change_handler({});
  service.get_conditions().latency = {1ms, 1ms};
  ASSERT_TRUE(has_error_code(detached, ErrorCode::Timeout));
  ASSERT_FALSE(read_volume().attachment);
  ASSERT_TRUE(is_success(world.run(guest.get_status())));
  const SyncVolumeRequest request{.name = "volume", .sync_id = 1};
  EXPECT_TRUE(has_error_code(world.run(cluster.call(owner, request)), ErrorCode::Conflict));
}

TEST_F(AgentTest, SyncOfAStoppedAgentSucceedsOnlyUntilItsAttachmentIsReplaced) {
  ASSERT_TRUE(is_success(world.run(owner.agent->stop(10s))));
  const SyncVolumeRequest request{.name = "volume", .sync_id = 1};
  EXPECT_TRUE(is_success(world.run(cluster.call(owner, request))));
  world.get_network().block_link(owner.get_host(), get_agent(1).get_host());
  world.get_network().block_link(owner.get_host(), world.get_metadata_service().get_host());
  for (size_t index = 0; index < cluster.count_nodes(Role::Server); ++index) {
    world.get_network().block_link(owner.get_host(), get_server(index).get_host());
  }
  ASSERT_TRUE(is_success(world.run(volume.attach_volume(get_agent(1), true))));
  EXPECT_TRUE(has_error_code(world.run(cluster.call(owner, request)), ErrorCode::Unavailable));
}

TEST_F(AgentTest, SyncThatIsRepeatedAfterARestartReportsOnlySavedEpochs) {
  const SyncVolumeRequest request{.name = "volume", .sync_id = 1};
  guest.submit_request({nbd::Command::Write, 0, 64});
  ASSERT_TRUE(is_success(world.run(guest.wait_until_idle(1s))));
  for (size_t index = 0; index < cluster.count_nodes(Role::Server); ++index) {
    world.get_network().block_link(owner.get_host(), get_server(index).get_host());
  }
  ASSERT_FALSE(world.run(cluster.call(owner, request, 100ms)));
  ASSERT_EQ(world.run(guest.get_status()).value().acknowledged_epoch, 1);
  Cluster::kill_node(owner);
  world.get_network().heal_partitions();
  ASSERT_TRUE(is_success(restart_owner()));
  ASSERT_TRUE(is_success(world.run(guest.wait_until_idle(20s))));
  guest.submit_request({nbd::Command::Write, 64, 64});
  ASSERT_TRUE(is_success(world.run(guest.wait_until_idle(1s))));
  const uint64_t epoch = world.run(cluster.call(owner, request)).value().durable_epoch;
  EXPECT_EQ(epoch, 2);
  guest.get_history().record_saved_count(2);
  guest.get_history().record_durable_epoch(epoch);
  EXPECT_TRUE(verify_recovery());
}

}  // namespace
}  // namespace firn::sim
