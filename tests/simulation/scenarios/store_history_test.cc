// The metadata store and one member return to an earlier time, and the only current member is down.
#include "client/history_confirmation.h"
#include "controller/label_publisher.h"
#include "controller/volume_events.h"
#include "metadata/history_tracking_store.h"
#include "simulation/scenarios/known_bug.h"
#include "simulation/scenarios/scenario.h"

namespace firn::sim {
namespace {

// server0 is the stale member, server1 the old image, and server2 the current member.
class StoreHistoryTest : public testing::Test, protected Scenario {
 protected:
  static ClusterOptions get_options() {
    ClusterOptions options = get_default_options(3);
    options.saves_history = true;
    return options;
  }

  StoreHistoryTest() : Scenario(get_options()) {}

  void save_data() {
    ASSERT_TRUE(is_success(world.run(guest.write_sequentially(1s))));
    ASSERT_TRUE(verify_and_sync(guest));
  }

  // Leaves server0 and server1 stopped, and the store with a revision above that of any server.
  void roll_back_store_and_member() {
    save_data();
    world.run_for(2s);
    const KeyValueList old_content = service.list_values("");
    const Disk::Image old_image = get_server(1).disks[0]->take_snapshot();
    Cluster::kill_node(controller);
    Cluster::kill_node(get_server(0));
    save_data();
    world.run_for(2s);
    volume.allow_ends();
    Cluster::cut_power(get_agent(0));
    Cluster::kill_node(get_server(1));
    Cluster::kill_node(get_server(2));
    get_server(1).disks[0]->restore_snapshot(old_image);
    const Revision last_revision = service.get_revision();
    service.restore_values(old_content);
    while (service.get_revision() <= last_revision) {
      const Revision revision = service.get_value("unrelated").revision;
      ASSERT_TRUE(is_success(service.compare_and_swap("unrelated", revision, "")));
    }
  }

  void expect_attach_to_wait_for_current_member() {
    cluster.start_node(get_server(0));
    cluster.start_node(get_server(1));
    world.run_for(5s);
    EXPECT_FALSE(world.run(volume.attach_volume(get_agent(1), true)));
    EXPECT_EQ(volume.read_record().columns[0].count_members(MemberState::Active), 3);
    world.get_network().heal_partitions();
    cluster.start_node(get_server(2));
    cluster.start_node(controller);
    world.run_for(1min);
    EXPECT_TRUE(verify_recovery());
  }

  bool is_restored() { return world.run(is_store_restored(store)).value(); }

  bool is_confirmed_by_majority() {
    const HistoryQuorum quorum = make_majority_quorum(cluster.list_records<DiskRecord>());
    const HistoryQuery query = make_history_query(cluster.get_rpc());
    return world.run(confirm_history(cluster.get_client(), store, query, quorum)).has_value();
  }

  MetadataService& service = world.get_metadata_service();
  MetadataStore& store = cluster.get_client().get_metadata_store();
  Node& controller = cluster.get_node(Role::Controller, 0);
};

TEST_F(StoreHistoryTest, TokenExposesAStoreThatHasPassedTheSavedRevision) {
  roll_back_store_and_member();
  expect_attach_to_wait_for_current_member();
}

TEST_F(StoreHistoryTest, AttachWaitsForAServerThatCannotReadTheStore) {
  roll_back_store_and_member();
  world.get_network().block_link(get_server(1).get_host(), service.get_host());
  expect_attach_to_wait_for_current_member();
}

// N502.
TEST_F(StoreHistoryTest, ServerThatCannotSaveItsHistoryConfirmsNone) {
  get_server(1).state_files.make_read_only();
  roll_back_store_and_member();
  expect_attach_to_wait_for_current_member();
}

TEST_F(StoreHistoryTest, ListedTokensExposeAnOlderStoreBetweenTwoChecks) {
  world.run_for(10s);
  const KeyValueList old_content = service.list_values("");
  world.run_for(2min);
  const std::string key = std::string(kHistoryTokenPrefix) + get_server(0).get_name();
  const auto old_token = std::ranges::find(old_content.entries, key, &KeyValue::key);
  Cluster::kill_node(get_server(2));
  ASSERT_TRUE(service.compare_and_swap(key, service.get_value(key).revision, old_token->value));
  is_confirmed_by_majority();
  EXPECT_TRUE(is_restored());
}

// K1: agent0 writes, server0 stays stale, server1 returns to an old image, and server2 stays down.
class OldServersTest : public StoreHistoryTest {
 protected:
  void roll_back_store_and_servers(const std::function<void()>& precede_rollback) {
    ASSERT_TRUE(is_success(world.run(volume.detach_volume())));
    world.run_for(10s);
    const KeyValueList old_content = service.list_values("");
    const Disk::Image old_image = get_server(1).disks[0]->take_snapshot();
    const MemoryStateFiles old_files = get_server(1).state_files;
    Cluster::kill_node(get_server(0));
    Guest* writer = world.run(volume.attach_volume(get_agent(0), false)).value();
    ASSERT_TRUE(is_success(world.run(writer->write_sequentially(5s))));
    ASSERT_TRUE(verify_and_sync(*writer));
    ASSERT_TRUE(is_success(world.run(volume.detach_volume())));
    Cluster::kill_node(get_server(1));
    Cluster::kill_node(get_server(2));
    get_server(1).disks[0]->restore_snapshot(old_image);
    get_server(1).state_files = old_files;
    precede_rollback();
    service.restore_values(old_content);
    cluster.start_node(get_server(0));
    cluster.start_node(get_server(1));
  }

  bool try_attach(Node& agent) {
    const AttachVolumeRequest request{.name = "volume"};
    return world.run(cluster.call(agent, request)).has_value();
  }

  bool wait_until_restored() {
    for (Duration elapsed = 0s; elapsed < 20s; elapsed += 1ms) {
      if (is_restored()) {
        return true;
      }
      world.run_for(1ms);
    }
    return false;
  }

  void expect_attach_with_current_server(Node& agent) {
    cluster.start_node(get_server(2));
    if (!controller.is_running) {
      cluster.start_node(controller);
    }
    world.run_for(1min);
    EXPECT_FALSE(is_restored());
    const Result<Guest*> reader = world.run(volume.attach_volume(agent, true));
    ASSERT_TRUE(is_success(reader));
    EXPECT_TRUE(verify_and_sync(**reader));
  }
};

TEST_F(OldServersTest, RunningAgentExposesTheStoreToItsOwnAttach) {
  Cluster::kill_node(controller);
  roll_back_store_and_servers([] {});
  EXPECT_FALSE(try_attach(get_agent(0)));
  ASSERT_TRUE(is_restored());
  expect_attach_with_current_server(get_agent(0));
}

TEST_F(OldServersTest, RunningAgentExposesTheStoreToAnotherAgent) {
  Cluster::kill_node(controller);
  roll_back_store_and_servers([] {});
  world.run_for(20s);
  ASSERT_TRUE(is_restored());
  EXPECT_FALSE(try_attach(get_agent(1)));
  expect_attach_with_current_server(get_agent(1));
}

TEST_F(OldServersTest, RunningControllerExposesTheStore) {
  roll_back_store_and_servers([this] { Cluster::cut_power(get_agent(0)); });
  ASSERT_TRUE(wait_until_restored());
  // The controller's rebuild ends the restored state, and defers the volume.
  world.run_for(20s);
  EXPECT_FALSE(try_attach(get_agent(1)));
  expect_attach_with_current_server(get_agent(1));
}

// agent0 can reach the store again, but has not compared its token yet.
TEST_F(OldServersTest, AttachOnAnotherAgentWaitsForTheCheckOfARunningAgent) {
  Cluster::kill_node(controller);
  roll_back_store_and_servers(
      [this] { world.get_network().block_link(get_agent(0).get_host(), service.get_host()); });
  world.run_for(20s);
  ASSERT_FALSE(is_restored());
  world.get_network().heal_partitions();
  const bool is_attached = try_attach(get_agent(1));
  world.run_for(20s);
  ASSERT_TRUE(is_restored());
  expect_known_bug("K1", [&] { EXPECT_FALSE(is_attached) << "the old members serve the volume"; });
}

TEST_F(StoreHistoryTest, IdleAgentWritesNoToken) {
  save_data();
  world.run_for(10s);
  const auto get_latest_token_revision = [this] {
    const KeyValueList tokens = service.list_values(fmt::format("{}agent/", kClientTokenPrefix));
    return tokens.entries.at(0).revision;
  };
  const Revision revision = get_latest_token_revision();
  world.run_for(5min);
  EXPECT_EQ(get_latest_token_revision(), revision);
}

TEST_F(StoreHistoryTest, UnknownOutcomesOfClientTokensReportNoRollback) {
  service.get_conditions().unknown_outcome_probability = 0.3;
  volume.allow_ends();
  for (size_t index = 0; index < 40; ++index) {
    std::ignore = world.run(volume.attach_volume(get_agent(index % 2), true));
  }
  service.get_conditions().unknown_outcome_probability = 0;
  world.run_for(10s);
  EXPECT_EQ(service.list_values(std::string(kClientTokenPrefix)).entries.size(), 3);
  EXPECT_FALSE(service.get_value(kLogOffsetKey).value);
}

TEST_F(StoreHistoryTest, CurrentStoreServesWithASilentMember) {
  save_data();
  Cluster::cut_power(get_agent(0));
  Cluster::kill_node(get_server(2));
  EXPECT_TRUE(verify_recovery());
  EXPECT_FALSE(is_restored());
}

TEST_F(StoreHistoryTest, AllMembersServeWithoutAConfirmation) {
  save_data();
  world.get_network().block_link(get_server(1).get_host(), service.get_host());
  EXPECT_TRUE(verify_recovery());
}

TEST_F(StoreHistoryTest, RestartsAndUnknownOutcomesReportNoRollback) {
  service.get_conditions().unknown_outcome_probability = 0.5;
  for (int index = 0; index < 200; ++index) {
    Node& server = cluster.draw_node(Role::Server);
    Cluster::kill_node(server);
    cluster.start_node(server);
    world.run_for(world.draw_delay({0ms, index % 2 == 0 ? 10ms : 3s}));
  }
  service.get_conditions().unknown_outcome_probability = 0;
  world.run_for(10s);
  EXPECT_EQ(service.list_values(std::string(kHistoryTokenPrefix)).entries.size(), 3);
  EXPECT_FALSE(service.get_value(kLogOffsetKey).value);
  EXPECT_LT(volume.read_record().generation, 100);
}

TEST_F(StoreHistoryTest, EventRemainsUntilTwoDisksHaveItsLabel) {
  ASSERT_TRUE(is_success(world.run(volume.detach_volume())));
  const VolumeRecord record = volume.read_record();
  const KeyValue label = encode_volume_event({record.id, make_volume_label(record, 1)});
  const KeyValue deletion = encode_volume_event({record.id + 1});
  ASSERT_TRUE(is_success(service.compare_and_swap(label.key, 0, label.value)));
  ASSERT_TRUE(is_success(service.compare_and_swap(deletion.key, 0, deletion.value)));
  const Duration collection_duration = cluster.get_options().controller.audit_interval + 1min;
  Cluster::kill_node(get_server(1));
  Cluster::kill_node(get_server(2));
  world.run_for(collection_duration);
  EXPECT_TRUE(service.get_value(label.key).value);
  cluster.start_node(get_server(1));
  cluster.start_node(get_server(2));
  world.run_for(collection_duration);
  EXPECT_FALSE(service.get_value(label.key).value);
  EXPECT_TRUE(service.get_value(deletion.key).value);
}

TEST_F(StoreHistoryTest, MajorityNeedsTwoOfThreeServers) {
  Cluster::kill_node(get_server(0));
  EXPECT_TRUE(is_confirmed_by_majority());
  Cluster::kill_node(get_server(1));
  EXPECT_FALSE(is_confirmed_by_majority());
}

}  // namespace
}  // namespace firn::sim
