// Members that have left a column meet an old image or an older metadata store, and nothing that
// responds contradicts them.
#include "simulation/scenarios/known_bug.h"
#include "simulation/scenarios/survivor_fixture.h"

namespace firn::sim {
namespace {

using testing::HasSubstr;

class ObsoleteMemberTest : public SurvivorTest {
 protected:
  void block_servers_from_store() {
    for (Node& node : cluster.get_nodes()) {
      if (node.role == Role::Server) {
        world.get_network().block_link(node.get_host(), service.get_host());
      }
    }
  }

  void block_writer_from_store() {
    world.get_network().block_link(get_agent(0).get_host(), service.get_host());
    world.get_network().block_link(service.get_host(), get_agent(0).get_host());
  }

  // Saves writes without `survivor`, stops all that know it, and restores the earlier store.
  void make_survivor_stale(bool keeps_agent = false) {
    world.run_for(10s);
    Cluster::kill_node(controller);
    block_servers_from_store();
    world.get_network().isolate_host(survivor.get_host());
    const KeyValueList old_content = service.list_values("");
    save_data();
    ASSERT_FALSE(is_active(survivor));
    narrow.allow_ends();
    if (keeps_agent) {
      ASSERT_TRUE(is_success(world.run(narrow.detach_volume())));
    } else {
      Cluster::cut_power(get_agent(0));
    }
    kill_other_members();
    service.restore_values(old_content);
    world.get_network().heal_partitions();
  }

  Result<void> try_declaring_other_members_lost(bool are_disks_powered_off = false) {
    Process& client = cluster.get_client();
    return world.run(declare_disks_lost(
        {client, client.get_metadata_store(), cluster.get_rpc(), are_disks_powered_off},
        {first.disk_ids[0], second.disk_ids[0]}));
  }

  void expect_refusal_for_writer(const std::string& cause) {
    const Result<void> declared = try_declaring_other_members_lost();
    ASSERT_TRUE(has_error_code(declared, ErrorCode::Conflict));
    EXPECT_THAT(declared.error().message, HasSubstr(cause));
    EXPECT_THAT(declared.error().message, HasSubstr("--powered-off"));
  }

  void isolate_other_members() {
    world.get_network().isolate_host(first.get_host());
    world.get_network().isolate_host(second.get_host());
  }

  void isolate_other_members_except_from_writer() {
    isolate_other_members();
    for (const Node* member : {&first, &second}) {
      world.get_network().unblock_link(member->get_host(), get_agent(0).get_host());
      world.get_network().unblock_link(get_agent(0).get_host(), member->get_host());
    }
  }

  // `remove_members` makes the other members silent for the controller. They return together with
  // an old image of the survivor's host, after another agent has taken the volume.
  void replace_writer_and_restore_members(const std::function<void()>& remove_members) {
    world.run_for(10s);
    const Disk::Image image = survivor.disks[0]->take_snapshot();
    const MemoryStateFiles state_files = survivor.state_files;
    const KeyValueList old_content = service.list_values("");
    narrow.allow_ends();
    for (const Node& node : cluster.get_nodes()) {
      if (&node != &first && &node != &second && &node != &get_agent(0)) {
        world.get_network().block_link(get_agent(0).get_host(), node.get_host());
        world.get_network().block_link(node.get_host(), get_agent(0).get_host());
      }
    }
    block_writer_from_store();
    remove_members();
    world.run_for(1min);
    ASSERT_TRUE(is_success(try_declaring_other_members_lost(/*are_disks_powered_off=*/true)));
    world.run_for(10s);
    const Result<Guest*> successor = world.run(narrow.attach_volume(get_agent(1), true));
    ASSERT_TRUE(is_success(successor));
    save_data();
    for (Node& node : cluster.get_nodes()) {
      if (&node != &first && &node != &second && &node != &get_agent(0)) {
        Cluster::kill_node(node);
      }
    }
    // Simulated servers save no addresses, so the earlier store stands in for an unreachable one.
    service.restore_values(old_content);
    survivor.state_files = state_files;
    restart_survivor(image);
    for (Node* server : {&first, &second}) {
      if (!server->is_running) {
        cluster.start_node(*server);
      }
    }
    world.get_network().heal_partitions();
    block_writer_from_store();
  }

  // The lease lets the writer answer its guest. Each save renews it.
  void expect_no_service_by_replaced_writer() {
    const uint64_t success_count = narrow_guest.get_success_count();
    narrow_guest.submit_request({.sector_count = 1});
    world.run_for(2min);
    EXPECT_EQ(narrow_guest.get_success_count(), success_count);
  }
};

// N1100.
TEST_F(ObsoleteMemberTest, ReplacedWriterIsNotRevivedByRestartedMembers) {
  replace_writer_and_restore_members([this] { kill_other_members(); });
  expect_no_service_by_replaced_writer();
}

TEST_F(ObsoleteMemberTest, ReplacedWriterIsNotRevivedByPartitionedMembers) {
  replace_writer_and_restore_members([this] { isolate_other_members(); });
  expect_no_service_by_replaced_writer();
}

TEST_F(ObsoleteMemberTest, MembersThatTheWriterReachesAreNotDeclaredLost) {
  isolate_other_members_except_from_writer();
  world.run_for(1min);
  expect_refusal_for_writer("reaches that disk");
}

TEST_F(ObsoleteMemberTest, MembersThatASilentWriterMayReachAreNotDeclaredLost) {
  narrow.allow_ends();
  world.get_network().isolate_host(get_agent(0).get_host());
  isolate_other_members_except_from_writer();
  world.run_for(1min);
  expect_refusal_for_writer("does not answer");
  // The record then names another agent, which reaches neither member.
  const AttachVolumeRequest request{.name = "narrow", .force = true};
  EXPECT_FALSE(world.run(cluster.call(get_agent(1), request, 1min)));
  expect_refusal_for_writer("has not been fenced");
}

TEST_F(ObsoleteMemberTest, SilentMembersAreDeclaredLostIfTheWriterDoesNotReachThem) {
  isolate_other_members();
  world.run_for(1min);
  declare_other_members_lost();
  save_data();
}

TEST_F(ObsoleteMemberTest, SilentMembersAreDeclaredLostWhileTheWriterWaitsToResume) {
  isolate_other_members();
  Cluster::kill_node(get_agent(0));
  cluster.start_node(get_agent(0));
  world.run_for(1min);
  declare_other_members_lost();
  world.run_for(1min);
  save_data();
}

TEST_F(ObsoleteMemberTest, StoppedMembersAreDeclaredLostBesideASilentWriter) {
  narrow.allow_ends();
  world.get_network().isolate_host(get_agent(0).get_host());
  kill_other_members();
  world.run_for(1min);
  declare_other_members_lost();
  EXPECT_TRUE(verify_takeover());
}

// The operator's statement that the members are powered off is wrong.
TEST_F(ObsoleteMemberTest, ReplacedWriterIsNotRevivedByLostMembersThatItReachedThroughout) {
  replace_writer_and_restore_members([this] {
    isolate_other_members_except_from_writer();
    narrow_guest.submit_request({.sector_count = 1});
    world.run_for(10ms);
    narrow_guest.stop();
  });
  const SyncVolumeRequest request{.name = "narrow",
                                  .attachment_id = narrow_guest.get_history().get_id()};
  expect_known_bug("N1100",
                   [&] { EXPECT_FALSE(world.run(cluster.call(get_agent(0), request, 1min))); });
}

TEST_F(ObsoleteMemberTest, WriterContinuesAfterAllMembersHaveRestartedOnceItReadsItsRecord) {
  block_writer_from_store();
  for (Node* server : {&survivor, &first, &second}) {
    Cluster::kill_node(*server);
    cluster.start_node(*server);
  }
  narrow_guest.submit_request({.sector_count = 1});
  world.run_for(30s);
  world.get_network().heal_partitions();
  save_data();
  EXPECT_TRUE(verify_takeover());
}

// N1392. With a `downtime` of 0, only the incarnations show the restarts.
TEST(RollingRestartTest, IdleWideVolumeNeedsNoMetadataStore) {
  for (const Duration downtime : {0s, 2s}) {
    ClusterOptions options = Scenario::get_default_options(3);
    options.disks_per_server = 43;
    Scenario scenario(options);
    World& world = scenario.world;
    ASSERT_GE(scenario.volume.read_record().columns.size(), 40);
    ASSERT_TRUE(scenario.raise_credit());
    world.run_for(1min);
    for (const Node& node : scenario.cluster.get_nodes()) {
      if (node.role != Role::Server) {
        world.get_network().block_link(node.get_host(), world.get_metadata_service().get_host());
      }
    }
    for (size_t index = 0; index < 3; ++index) {
      Cluster::kill_node(scenario.get_server(index));
      world.run_for(downtime);
      scenario.cluster.start_node(scenario.get_server(index));
      world.run_for(4s);
    }
    scenario.guest.take_latency_max();
    for (int pass = 0; pass < 5; ++pass) {
      ASSERT_TRUE(is_success(world.run(scenario.guest.write_sequentially(5s))));
      ASSERT_TRUE(scenario.verify_and_sync(scenario.guest));
    }
    EXPECT_LT(to_seconds(scenario.guest.take_latency_max()), 0.5);
  }
}

// N1101.
TEST_F(ObsoleteMemberTest, LastMemberIsNotTrustedBeforeHalfOfTheServersConfirmTheStore) {
  make_survivor_stale();
  block_servers_from_store();
  world.run_for(20s);
  const Result<void> declared = try_declaring_other_members_lost();
  ASSERT_TRUE(has_error_code(declared, ErrorCode::Conflict));
  EXPECT_THAT(declared.error().message, HasSubstr("these volumes: narrow"));
  cluster.start_node(controller);
  expect_wait_until_members_return();
}

TEST_F(ObsoleteMemberTest, LastMemberIsNotTrustedAfterARollbackThatOnlyAnAgentDetects) {
  make_survivor_stale(/*keeps_agent=*/true);
  world.run_for(20s);
  EXPECT_TRUE(has_error_code(try_declaring_other_members_lost(), ErrorCode::Conflict));
}

// N1101: no running process has seen what the older store lacks.
TEST_F(ObsoleteMemberTest, LastMemberIsNotTrustedAfterARollbackThatNoServerDetects) {
  make_survivor_stale();
  world.run_for(20s);
  expect_known_bug("N1101", [this] { EXPECT_FALSE(try_declaring_other_members_lost()); });
}

// N1116.
TEST_F(ObsoleteMemberTest, OldImageThatOnlyTheSurvivorHasCheckedIsNoWitness) {
  world.run_for(10s);
  const Disk::Image image = second.disks[0]->take_snapshot();
  make_survivor_stale();
  second.disks[0]->restore_snapshot(image);
  cluster.start_node(second);
  world.run_for(20s);
  second.disks[0]->stall(1h);
  cluster.start_node(controller);
  world.run_for(2min);
  EXPECT_EQ(count_new_copies(), 0);
  EXPECT_TRUE(is_active(first));
}

// N502.
TEST_F(ObsoleteMemberTest, SalvageWithASilentMemberNeedsAConfirmationOfTheStore) {
  ASSERT_TRUE(is_success(world.run(narrow.detach_volume())));
  Cluster::kill_node(first);
  world.run_for(20s);
  const auto salvage_volume = [&](const std::string& name) {
    const CreateVolumeRequest creation{.name = name, .size_bytes = 4 * kMiB, .stripe_width = 3};
    EXPECT_TRUE(is_success(world.run(cluster.call_controller(creation))));
    return world.run(cluster.call(get_agent(1), SalvageVolumeRequest{"narrow", name}));
  };
  world.get_network().block_link(survivor.get_host(), service.get_host());
  const auto refused = salvage_volume("refused");
  ASSERT_FALSE(refused);
  EXPECT_THAT(refused.error().message, HasSubstr("may be outdated"));
  world.get_network().heal_partitions();
  world.run_for(20s);
  EXPECT_TRUE(is_success(salvage_volume("copy")));
}

TEST_F(ObsoleteMemberTest, LastMemberThatHasRestartedAloneIsTrusted) {
  Cluster::kill_node(first);
  save_data();
  ASSERT_FALSE(is_active(first));
  Cluster::kill_node(second);
  restart_survivor();
  world.run_for(2min);
  const std::optional<ClusterProblem> problem = find_problem("repair_failing");
  ASSERT_TRUE(problem);
  EXPECT_THAT(problem->message, HasSubstr("is not trusted alone"));
  expect_known_bug("N1119",
                   [this] { EXPECT_TRUE(is_success(try_declaring_other_members_lost())); });
}

TEST_F(ObsoleteMemberTest, CopyIsPromotedWhileTwoServersAreDown) {
  kill_other_members();
  world.run_for(11min);
  expect_protective_copy();
  expect_known_bug("N510", [this] { EXPECT_GE(count_new_copies(), 1); });
}

}  // namespace
}  // namespace firn::sim
