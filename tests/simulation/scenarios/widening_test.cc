// Volumes that gain columns when servers join.
#include "base/checksum.h"
#include "controller/cluster_context.h"
#include "controller/disk_administration.h"
#include "controller/metadata_rebuild.h"
#include "metadata/record_store.h"
#include "rpc/peer_messages.h"
#include "simulation/cluster/snapshot_client.h"
#include "simulation/scenarios/scenario.h"

namespace firn::sim {
namespace {

constexpr size_t kServerCount = 6;
constexpr size_t kFirstLateIndex = 3;

ClusterOptions get_options() {
  ClusterOptions options = Scenario::get_default_options(kServerCount);
  options.late_server_count = kServerCount - kFirstLateIndex;
  options.controller.widening_interval = 1s;
  options.controller.rebalance_interval = 0s;
  return options;
}

class WideningTest : public testing::Test, protected Scenario {
 protected:
  WideningTest() : Scenario(get_options()) {}

  void start_late_servers() {
    for (size_t index = kFirstLateIndex; index < kServerCount; ++index) {
      cluster.start_node(get_server(index));
    }
  }

  void restart_node(Node& node) {
    Cluster::kill_node(node);
    cluster.start_node(node);
  }

  bool wait_until_widened(VolumeClient& client) {
    const auto check = [&]() -> Task<Result<void>> {
      const Result<VolumeStatus> status = co_await client.get_guest()->get_status();
      FIRN_CO_RETURN_IF_ERROR(status);
      co_return status->whole_column_count == kServerCount
          ? Result<void>()
          : make_error(ErrorCode::Busy, "whole_column_count={}", status->whole_column_count);
    };
    return world.run(retry_until_success(cluster, 1min, check)).has_value();
  }

  void fill_volume(Guest& writer) {
    ASSERT_TRUE(is_success(world.run(writer.write_sequentially(1s))));
    ASSERT_TRUE(verify_and_sync(writer));
  }

  std::vector<ColumnSummary> list_columns(size_t server_index) {
    const Node& server = get_server(server_index);
    return world.run(cluster.call(server, ListColumnsRequest{server.disk_ids[0]})).value().columns;
  }

  SnapshotClient& take_snapshot(VolumeClient& client) {
    SnapshotClient& snapshot =
        snapshots.emplace_back(cluster, client, fmt::format("snapshot{}", snapshots.size()));
    FIRN_CHECK(world.run(snapshot.create_snapshot()));
    FIRN_CHECK(world.run(snapshot.verify_content(get_agent(1))));
    return snapshot;
  }

  VolumeClient& create_clone(const SnapshotClient& snapshot) {
    VolumeClient& clone = clones.emplace_back(
        cluster, snapshot.describe_clone(fmt::format("clone{}", clones.size())));
    clone.get_history().set_last_tag(clones.size() << 24U);
    clone.get_history().add_replacement(0, snapshot.get_image()).is_confirmed = true;
    attach_new_volume(clone);
    return clone;
  }

  Result<RebuildReport> run_rebuild() {
    Process& client = cluster.get_client();
    return world.run(rebuild_metadata(client, client.get_metadata_store(), cluster.get_rpc(), {}));
  }

  // Rolls the store back across a widening that has no label yet. Leaves the controller stopped.
  void create_orphan_replicas() {
    const KeyValueList snapshot = world.get_metadata_service().list_values("");
    start_late_servers();
    ASSERT_TRUE(world.run_until([&] { return volume.read_record().columns.size() > 1; }, 10s));
    const VolumeRecord widened = volume.read_record();
    orphans = list_replica_targets(widened, 1);
    Node& controller = cluster.get_node(Role::Controller, 0);
    Cluster::kill_node(controller);
    volume.allow_ends();
    world.get_metadata_service().restore_values(snapshot);
    ASSERT_EQ(run_rebuild().value().restored_volumes.at(0).columns.size(), 1);
    // Delayed requests of the controller give the added replicas a generation.
    for (const ReplicaTarget& target : orphans) {
      ASSERT_TRUE(is_success(
          world.run(cluster.call(find_server(target.disk_id), HeartbeatRequest{target}))));
    }
  }

  Node& find_server(DiskId disk_id) {
    return *std::ranges::find(cluster.get_nodes(), std::vector{disk_id}, &Node::disk_ids);
  }

  void expect_orphans_kept() {
    cluster.start_node(cluster.get_node(Role::Controller, 0));
    world.run_for(30s);
    EXPECT_EQ(volume.read_record().columns.size(), 1);
    for (const ReplicaTarget& orphan : orphans) {
      const ListColumnsRequest request{orphan.disk_id};
      const auto reply = world.run(cluster.call(find_server(orphan.disk_id), request));
      EXPECT_EQ(
          std::ranges::count(reply.value().columns, orphan.column_id, &ColumnSummary::column_id),
          1);
    }
    EXPECT_TRUE(find_problem("widening_blocked"));  // N273.
  }

  std::vector<ReplicaTarget> orphans;
  std::deque<VolumeClient> clones;
  std::deque<SnapshotClient> snapshots;
};

TEST_F(WideningTest, AttachedVolumeUsesNewServersWithoutAPause) {
  fill_volume(guest);
  ASSERT_EQ(volume.read_record().columns.size(), 1);
  guest.take_latency_max();
  start_late_servers();
  for (const Duration end = world.get_elapsed_time() + 6s; world.get_elapsed_time() < end;) {
    guest.submit_request(
        {nbd::Command::Write, static_cast<uint32_t>(8 * world.draw_integer(0, 1000)), 8});
    world.run_for(2ms);
  }
  const Duration latency = guest.take_latency_max();
  RecordProperty("latency_max_microseconds", static_cast<int>(latency / 1us));
  EXPECT_LT(latency, 50ms);
  EXPECT_EQ(world.run(guest.get_status()).value().whole_column_count, kServerCount);
  EXPECT_EQ(volume.read_record().stripe_width, kServerCount);
  EXPECT_FALSE(cluster.get_report().get_counters().contains("guest.reconnection_verified"));
  for (size_t index = kFirstLateIndex; index < kServerCount; ++index) {
    EXPECT_GT(list_columns(index).at(0).used_bytes, 0);
  }
  EXPECT_TRUE(verify_and_sync(guest));
  EXPECT_TRUE(verify_recovery());
}

TEST_F(WideningTest, DetachedVolumeWidensButAnExplicitWidthStays) {
  VolumeClient narrow(cluster, {.name = "narrow", .size_bytes = kMiB, .stripe_width = 3});
  attach_new_volume(narrow);
  fill_volume(guest);
  ASSERT_TRUE(is_success(world.run(volume.detach_volume())));
  start_late_servers();
  world.run_for(10s);
  EXPECT_EQ(volume.read_record().get_usable_column_count(), kServerCount);
  EXPECT_EQ(narrow.read_record().columns.size(), 1);
  EXPECT_TRUE(verify_and_sync(*world.run(volume.attach_volume(get_agent(1), false)).value()));
}

TEST_F(WideningTest, DoesNotWaitForTheRecordOfARetiredAgent) {
  const RecordMutation<AgentRecord> add_agent = [](std::optional<AgentRecord>& record) {
    record = AgentRecord{.name = "retired", .shard_addresses = {"retired:7100"}};
    return Result<void>();
  };
  ASSERT_TRUE(
      world.run(update_record(cluster.get_client().get_metadata_store(), "retired", add_agent)));
  start_late_servers();
  EXPECT_TRUE(wait_until_widened(volume));
}

// The first clone of `second` fixes the column indexes in its base before the middle volume widens.
TEST_F(WideningTest, ClonesReadTheirAncestorsAcrossAWidening) {
  fill_volume(guest);
  VolumeClient& middle = create_clone(take_snapshot(volume));
  middle.get_guest()->submit_request({nbd::Command::Write, 0, 512});
  ASSERT_TRUE(verify_and_sync(*middle.get_guest()));
  SnapshotClient& second = take_snapshot(middle);
  create_clone(second);
  start_late_servers();
  ASSERT_TRUE(wait_until_widened(volume));
  for (VolumeClient& clone : clones) {
    ASSERT_TRUE(wait_until_widened(clone));
  }
  create_clone(second);
  create_clone(take_snapshot(middle));
  restart_node(get_agent(0));
  for (VolumeClient& clone : clones) {
    EXPECT_TRUE(verify_and_sync(*clone.get_guest()));
  }
  EXPECT_TRUE(is_success(world.run(second.verify_content(get_agent(1)))));
}

TEST_F(WideningTest, DropsTheReplicasOfAnInterruptedAttempt) {
  start_late_servers();
  ASSERT_TRUE(world.run_until([&] { return volume.read_record().columns[0].version > 1; }, 10s));
  // The controller has reserved the version, and waits for one of the new replicas.
  get_server(kServerCount - 1).disks[0]->stall(2s);
  world.run_for(1s);
  Cluster::kill_node(cluster.get_node(Role::Controller, 0));
  ASSERT_FALSE(list_columns(kFirstLateIndex).empty());
  const auto limit_width = [](VolumeRecord& record) {
    record.stripe_width_max = record.stripe_width;
    return Result<void>();
  };
  ASSERT_TRUE(
      world.run(update_volume(cluster.get_client().get_metadata_store(), "volume", limit_width)));
  cluster.start_node(cluster.get_node(Role::Controller, 0));
  world.run_for(20s);
  EXPECT_EQ(volume.read_record().columns.size(), 1);
  EXPECT_TRUE(list_columns(kFirstLateIndex).empty());
  EXPECT_EQ(list_columns(0).size(), 1);
  fill_volume(guest);
}

TEST_F(WideningTest, RebuildWaitsForTheAddedColumns) {
  start_late_servers();
  ASSERT_TRUE(wait_until_widened(volume));
  fill_volume(guest);
  std::ranges::for_each(cluster.get_nodes(), Cluster::kill_node);
  world.get_metadata_service().erase_values();
  for (size_t index = 0; index < kFirstLateIndex; ++index) {
    cluster.start_node(get_server(index));
  }
  world.run_for(2s);
  EXPECT_EQ(run_rebuild().value().deferred_volumes.size(), 1);
  start_late_servers();
  world.run_for(2s);
  EXPECT_EQ(run_rebuild().value().restored_volumes.at(0).get_usable_column_count(), kServerCount);
  std::ranges::for_each(cluster.get_nodes(), [&](Node& node) { cluster.start_node(node); });
  EXPECT_TRUE(verify_and_sync(guest));
}

TEST_F(WideningTest, RestoresARecordThatWasRolledBackAcrossTheWidening) {
  const KeyValueList snapshot = world.get_metadata_service().list_values("");
  start_late_servers();
  ASSERT_TRUE(wait_until_widened(volume));
  fill_volume(guest);
  volume.allow_ends();
  std::ranges::for_each(cluster.get_nodes(), Cluster::kill_node);
  world.get_metadata_service().restore_values(snapshot);
  std::ranges::for_each(cluster.get_nodes(), [&](Node& node) { cluster.start_node(node); });
  world.run_for(30s);
  EXPECT_EQ(volume.read_record().get_usable_column_count(), kServerCount);
  EXPECT_TRUE(verify_recovery());
}

TEST_F(WideningTest, IsRepeatedAfterARollbackThatPrecedesItsLabel) {
  ASSERT_NO_FATAL_FAILURE(create_orphan_replicas());
  cluster.start_node(cluster.get_node(Role::Controller, 0));
  world.run_for(30s);
  EXPECT_TRUE(verify_recovery());
  EXPECT_TRUE(wait_until_widened(volume));
  fill_volume(*volume.get_guest());
  EXPECT_TRUE(verify_recovery());
}

TEST_F(WideningTest, KeepsAllOrphanReplicasIfOneHasAnExtent) {
  ASSERT_NO_FATAL_FAILURE(create_orphan_replicas());
  const ReplicaTarget& orphan = orphans.back();
  const BufferChain payload(1, Buffer::copy_from(as_byte_span("record")));
  const AppendRequest request{.target = orphan,
                              .extent_id = {orphan.state.generation, 1},
                              .kind = ExtentKind::Cold,
                              .checksum = compute_checksum(payload.front().get_span())};
  ASSERT_TRUE(is_success(world.run(cluster.get_rpc().call_with_payload(
      find_server(orphan.disk_id).get_address(), request, payload))));
  expect_orphans_kept();
}

TEST_F(WideningTest, KeepsAllOrphanReplicasIfAWriterHasFencedOne) {
  ASSERT_NO_FATAL_FAILURE(create_orphan_replicas());
  const FenceRequest request{.target = orphans.back(), .writer_id = 1};
  ASSERT_TRUE(is_success(world.run(cluster.call(find_server(request.target.disk_id), request))));
  expect_orphans_kept();
}

// A renewal, and so the use of added columns, waits until every column is whole.
TEST(MovedColumnTest, WriterFindsAColumnThatHasLeftAllOfItsKnownMembers) {
  ClusterOptions options = Scenario::get_default_options(9);
  options.controller.rebalance_interval = 0s;
  Scenario scenario(options);
  World& world = scenario.world;
  const VolumeRecord original = scenario.volume.read_record();
  scenario.get_agent(0).process.pause();
  MetadataStore& store = scenario.cluster.get_client().get_metadata_store();
  for (const ColumnMember& member : original.columns[0].members) {
    ASSERT_TRUE(is_success(world.run(set_disk_draining(store, member.disk_id, true))));
  }
  world.run_for(1min);
  const VolumeRecord moved = scenario.volume.read_record();
  for (const ColumnMember& member : original.columns[0].members) {
    ASSERT_EQ(moved.columns[0].find_member(member.disk_id), nullptr);
  }
  scenario.get_agent(0).process.resume();
  world.run_for(1min);
  EXPECT_EQ(world.run(scenario.guest.get_status()).value().whole_column_count,
            moved.columns.size());
}

}  // namespace
}  // namespace firn::sim
