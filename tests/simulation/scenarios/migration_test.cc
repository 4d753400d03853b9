// Live migration: each step, and a failure of either side.
#include "simulation/cluster/migration.h"

#include "rpc/migration_messages.h"
#include "simulation/scenarios/scenario.h"
#include "volume/checkpoint/checkpoint_loader.h"
#include "volume/recovery/map_preloader.h"

namespace firn::sim {
namespace {

class MigrationTest : public testing::Test, protected Scenario {
 protected:
  MigrationTest() : Scenario(get_default_options(4)) {}

  void SetUp() override {
    ASSERT_TRUE(is_success(world.run(guest.write_sequentially(1s))));
    ASSERT_TRUE(is_success(world.run(migration.open_destination())));
    ASSERT_TRUE(is_success(world.run(migration.probe_destination())));
  }

  // Returns the guest on the destination, which has only read.
  Guest& switch_over() {
    Guest& successor = *world.run(migration.switch_over()).value();
    EXPECT_TRUE(is_success(world.run(successor.wait_until_idle(1s))));
    EXPECT_TRUE(migration.is_pending());
    return successor;
  }

  testing::AssertionResult write_and_verify(Guest& writer) {
    if (const Result<void> idle = world.run(writer.wait_until_idle(20s)); !idle) {
      return is_success(idle);
    }
    writer.submit_request({nbd::Command::Write, 8, 8});
    return verify_and_sync(writer);
  }

  void block_servers(Node& agent) {
    for (size_t index = 0; index < cluster.count_nodes(Role::Server); ++index) {
      world.get_network().block_link(agent.get_host(), get_server(index).get_host());
    }
  }

  size_t count_buffers(size_t agent_index) {
    return get_agent(agent_index).get_host().get_shared_memory().list_files("/dev/shm/firn").size();
  }

  Migration migration{cluster, volume, guest, get_agent(1)};
};

TEST_F(MigrationTest, FirstWriteMovesOwnershipWithoutLeaseWait) {
  Guest& successor = switch_over();
  successor.take_latency_max();
  EXPECT_TRUE(write_and_verify(successor));
  EXPECT_LT(successor.take_latency_max(), 200ms);
  migration.finish();
  EXPECT_EQ(volume.get_guest(), &successor);
  world.run_for(1s);
  EXPECT_EQ(cluster.get_report().get_counters().at("guest.request_refused"), 2);
  EXPECT_EQ(count_buffers(0), 0);

  Migration return_migration(cluster, volume, successor, get_agent(0));
  ASSERT_TRUE(is_success(world.run(return_migration.open_destination())));
  EXPECT_TRUE(write_and_verify(*world.run(return_migration.switch_over()).value()));
  return_migration.finish();
  EXPECT_EQ(volume.read_record().attachment->agent_name, get_agent(0).get_name());
}

// N1522.
TEST_F(MigrationTest, HandoverWaitsForApprovalOfItsGuard) {
  Process& guard = get_agent(0).process;
  const std::string path =
      fmt::format("/run/firn/{}.guard", format_id(guest.get_history().get_id()));
  ASSERT_TRUE(guard.open_shared_memory(path + "ed", 4096).has_value());
  Guest& successor = switch_over();
  successor.submit_request({nbd::Command::Write, 8, 8});
  world.run_for(2s);
  EXPECT_TRUE(migration.is_pending()) << "without a listener";

  const std::unique_ptr<Listener> listener = guard.listen(path).value();
  world.run_for(3s);
  EXPECT_TRUE(migration.is_pending()) << "without a reply";

  std::string reply = "n";
  const auto serve_guard = [&]() -> Task<> {
    std::vector<std::unique_ptr<Stream>> streams;
    while (true) {
      Result<std::unique_ptr<Stream>> stream = co_await listener->accept();
      streams.push_back(std::move(stream).value());
      streams.back()->send(Buffer::copy_from(as_byte_span(reply)));
    }
  };
  TaskScope tasks;
  tasks.spawn(serve_guard());
  world.run_for(3s);
  EXPECT_TRUE(migration.is_pending()) << "after a refusal";

  reply = "y";
  EXPECT_TRUE(write_and_verify(successor));
  EXPECT_FALSE(migration.is_pending());
}

TEST_F(MigrationTest, ResizeWaitsForEndOfMigration) {
  const uint64_t size_bytes = volume.read_record().size_bytes + kMiB;
  EXPECT_TRUE(has_error_code(world.run(volume.resize_volume(size_bytes)), ErrorCode::Conflict));
  ASSERT_TRUE(is_success(world.run(migration.detach_destination())));
  EXPECT_TRUE(is_success(world.run(volume.resize_volume(size_bytes))));
}

TEST_F(MigrationTest, SilentServerCostsNoGracePeriod) {
  get_server(1).process.pause();
  world.run_for(2s);
  Guest& successor = switch_over();
  successor.take_latency_max();
  successor.submit_request({nbd::Command::Write, 8, 8});
  ASSERT_TRUE(is_success(world.run(successor.wait_until_idle(5s))));
  EXPECT_LT(successor.take_latency_max(), 200ms);
  EXPECT_TRUE(verify_and_sync(successor));
}

TEST_F(MigrationTest, PreloadedMapLoadsWithoutDisks) {
  ASSERT_TRUE(is_success(world.run(guest.write_sequentially(1s))));
  world.run_for(20s);
  const GetCheckpointRootRequest request{"volume", guest.get_history().get_id()};
  const Root root =
      decode_envelope<Root>(world.run(cluster.call(get_agent(0), request)).value().root.get_span())
          .value();
  Process& client = cluster.get_client();
  DiskClient disks(client, client.get_metadata_store(), cluster.get_rpc());
  WorkScheduler scheduler(client, cluster.get_options().volume.work_slice);
  const VolumeEnvironment environment{client, client.get_metadata_store(), disks,
                                      cluster.get_options().volume, scheduler};
  const auto cache = std::make_shared<ChunkCache>(*environment.options.memory_budget);
  ASSERT_TRUE(is_success(world.run(preload_map(environment, volume.read_record(), root, *cache))));
  VolumeStore store(environment, volume.read_record());
  ASSERT_TRUE(is_success(world.run(load_checkpoint(store, root))));
  ASSERT_TRUE(store.map.has_uncounted_pages());

  world.get_network().isolate_host(client.get_host());
  store.pager.set_cache(cache);
  EXPECT_TRUE(is_success(world.run(
      run_with_timeout(client, 1s, store.pager.load_range(0, guest.get_sector_count())))));
  EXPECT_EQ(store.map.get_live_bytes(), 4 * kMiB);
  EXPECT_EQ(cache.use_count(), 1);
}

TEST_F(MigrationTest, DetachOfSourceMovesOwnership) {
  Guest& successor = switch_over();
  ASSERT_TRUE(is_success(world.run(migration.detach_source())));
  migration.finish();
  Cluster::cut_power(get_agent(0));
  world.run_for(1s);
  EXPECT_TRUE(verify_and_sync(successor));
}

TEST_F(MigrationTest, SourceContinuesAfterCancellation) {
  switch_over();
  ASSERT_TRUE(is_success(world.run(migration.detach_destination())));
  migration.finish();
  EXPECT_TRUE(write_and_verify(guest));
  world.run_for(1s);
  EXPECT_EQ(count_buffers(1), 0);
}

TEST_F(MigrationTest, RebootOfDestinationCancels) {
  switch_over();
  Cluster::cut_power(get_agent(1));
  cluster.start_node(get_agent(1));
  world.run_for(5s);
  migration.finish();
  EXPECT_TRUE(write_and_verify(guest));
}

TEST_F(MigrationTest, ContinuesAfterCrashOfBothAgents) {
  block_servers(get_agent(0));
  guest.submit_request({nbd::Command::Write, 0, 64});
  Guest& successor = *world.run(migration.switch_over()).value();
  for (const size_t index : {0, 1}) {
    Cluster::kill_node(get_agent(index));
    cluster.start_node(get_agent(index));
  }
  world.get_network().heal_partitions();
  EXPECT_TRUE(write_and_verify(successor));
  migration.finish();
  EXPECT_EQ(volume.get_guest(), &successor);
}

TEST_F(MigrationTest, DestinationNeverServesAfterSourceLostWrites) {
  block_servers(get_agent(0));
  guest.submit_request({nbd::Command::Write, 0, 64});
  Guest& successor = *world.run(migration.switch_over()).value();
  Cluster::cut_power(get_agent(0));
  world.get_network().heal_partitions();
  cluster.start_node(get_agent(0));
  world.run_for(5s);
  migration.finish();
  EXPECT_EQ(count_buffers(1), 0);
  const Result<Guest*> restarted = world.run(volume.attach_volume(get_agent(1), false));
  ASSERT_TRUE(is_success(restarted));
  EXPECT_TRUE(verify_and_sync(**restarted));
  EXPECT_EQ(cluster.get_report().get_counters().at("recovery.lost_unsaved_writes"), 1);
  EXPECT_FALSE(world.run(successor.wait_until_idle(10s)));
  EXPECT_TRUE(has_error_code(world.run(migration.open_destination()), ErrorCode::Conflict));
}

TEST_F(MigrationTest, SourceStaysPausedWhileTheOutcomeOfTheTransferIsUnknown) {
  Cluster::kill_node(cluster.get_node(Role::Controller, 0));
  for (int index = 0; index < 1000; ++index) {
    world.get_metadata_service().inject_unknown_outcome(UnknownOutcome::NotApplied);
  }
  ASSERT_FALSE(world.run(migration.force_handover()));
  ASSERT_TRUE(migration.is_pending());
  guest.submit_request({nbd::Command::Write, 0, 8});
  EXPECT_FALSE(world.run(guest.wait_until_idle(2s)));
}

TEST_F(MigrationTest, SourceThatCannotSaveKeepsOwnership) {
  block_servers(get_agent(0));
  guest.submit_request({nbd::Command::Write, 0, 64});
  ASSERT_TRUE(is_success(world.run(guest.wait_until_idle(1s))));
  EXPECT_FALSE(world.run(migration.force_handover()));
  EXPECT_TRUE(migration.is_pending());
  world.get_network().heal_partitions();
  EXPECT_TRUE(write_and_verify(guest));
}

TEST_F(MigrationTest, RollbackOfTheStoreFreesTheGenerationOfAnUnusedHandover) {
  Guest& successor = switch_over();
  MetadataService& service = world.get_metadata_service();
  const KeyValueList snapshot = service.list_values("");
  Cluster::cut_power(get_agent(1));
  ASSERT_TRUE(is_success(world.run(migration.force_handover())));
  volume.allow_ends();
  ASSERT_EQ(volume.get_guest(), &successor);
  Cluster::cut_power(get_agent(0));
  service.restore_values(snapshot);
  cluster.start_node(get_agent(0));
  world.run_for(10s);
  // Ends the connection from before the power loss.
  std::ignore = world.run(guest.get_status());
  const Result<Guest*> restarted = world.run(volume.attach_volume(get_agent(0), true));
  ASSERT_TRUE(is_success(restarted));
  EXPECT_EQ(volume.get_generation(), 2);
  EXPECT_TRUE(verify_and_sync(**restarted));
}

}  // namespace
}  // namespace firn::sim
