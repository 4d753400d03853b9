// A column of which two members are to go down, and stay down. The third one is its survivor.
#pragma once

#include <gmock/gmock.h>

#include "controller/disk_loss.h"
#include "simulation/scenarios/scenario.h"

namespace firn::sim {

// `narrow` has one column on three of seven servers.
class SurvivorTest : public testing::Test, protected Scenario {
 protected:
  static ClusterOptions get_options(size_t server_count, size_t rack_count) {
    ClusterOptions options = get_default_options(server_count);
    options.rack_count = rack_count;
    options.saves_history = true;
    options.controller.rebalance_interval = 0s;
    options.controller.widening_interval = 0s;
    return options;
  }

  explicit SurvivorTest(size_t server_count = 7, size_t rack_count = 0)
      : Scenario(get_options(server_count, rack_count)) {
    EXPECT_TRUE(is_success(world.run(volume.detach_volume())));
    save_data();
  }

  Node& find_member_server(size_t member_index) {
    const DiskId disk_id = get_column().members.at(member_index).disk_id;
    return *std::ranges::find_if(cluster.get_nodes(), [&](const Node& node) {
      return std::ranges::count(node.disk_ids, disk_id) > 0;
    });
  }

  ColumnMembership get_column() const { return narrow.read_record().columns.at(0); }

  bool is_active(const Node& server) const {
    const ColumnMembership column = get_column();
    const ColumnMember* member = column.find_member(server.disk_ids[0]);
    return member != nullptr && member->state == MemberState::Active;
  }

  // Counts the active members that the column did not start with.
  size_t count_new_copies() const {
    return get_column().count_members(MemberState::Active) - is_active(survivor) -
           is_active(first) - is_active(second);
  }

  void save_data() {
    ASSERT_TRUE(is_success(world.run(narrow.get_guest()->write_sequentially(20s))));
    ASSERT_TRUE(verify_and_sync(*narrow.get_guest()));
  }

  void kill_other_members() {
    Cluster::kill_node(first);
    Cluster::kill_node(second);
  }

  void declare_lost(std::set<DiskId> disk_ids) {
    ASSERT_TRUE(is_success(world.run(declare_disks_lost(
        {cluster.get_client(), cluster.get_client().get_metadata_store(), cluster.get_rpc()},
        std::move(disk_ids)))));
    world.run_for(10s);
  }

  void declare_other_members_lost() { declare_lost({first.disk_ids[0], second.disk_ids[0]}); }

  void expect_protective_copy() {
    EXPECT_EQ(count_new_copies(), 0);
    const ColumnMembership column = get_column();
    const auto joining =
        std::ranges::find(column.members, MemberState::Joining, &ColumnMember::state);
    ASSERT_NE(joining, column.members.end());
    const auto status = world.run(cluster.call(find_member_server(joining - column.members.begin()),
                                               ProbeDiskRequest{joining->disk_id}));
    EXPECT_GT(status.value().copied_bytes, kMiB);
    EXPECT_THAT(get_problem_codes(), testing::Contains("column_needs_operator"));
  }

  void restart_survivor(const std::optional<Disk::Image>& image = std::nullopt) {
    Cluster::kill_node(survivor);
    if (image) {
      survivor.disks[0]->restore_snapshot(*image);
    }
    cluster.start_node(survivor);
  }

  testing::AssertionResult verify_takeover() {
    Cluster::cut_power(get_agent(0));
    const Result<Guest*> successor = world.run(narrow.attach_volume(get_agent(1), true));
    return successor ? verify_and_sync(**successor) : is_success(successor);
  }

  void expect_wait_until_members_return() {
    world.run_for(1min);
    EXPECT_EQ(count_new_copies(), 0);
    cluster.start_node(first);
    cluster.start_node(second);
    world.get_network().heal_partitions();
    world.run_for(1min);
    EXPECT_TRUE(verify_takeover());
  }

  std::vector<std::string> get_problem_codes() {
    const ClusterHealth health = world.run(cluster.get_health()).value();
    std::vector<std::string> codes;
    std::ranges::transform(health.problems, std::back_inserter(codes), &ClusterProblem::code);
    return codes;
  }

  // The other members never learn that the column has left them. They then return together with an
  // old image of the survivor, and all three are asked to accept the first membership.
  void expect_old_image_to_reject_obsolete_membership(const std::function<void()>& prepare) {
    const VolumeRecord record = narrow.read_record();
    const Disk::Image image = survivor.disks[0]->take_snapshot();
    kill_other_members();
    world.run_for(20s);
    declare_other_members_lost();
    save_data();
    Cluster::cut_power(get_agent(0));
    for (Node& node : cluster.get_nodes()) {
      Cluster::kill_node(node);
    }
    prepare();
    restart_survivor(image);
    cluster.start_node(first);
    cluster.start_node(second);
    const HeartbeatRequest request{
        {survivor.disk_ids[0], {record.id, 0}, {record.generation, record.columns[0]}}};
    const auto is_accepted = [&] {
      const auto reply = world.run(cluster.call(survivor, request, 1s));
      return reply && !reply->status.newer_state;
    };
    for (const TimePoint end_time = cluster.get_client().get_time() + 10s;
         cluster.get_client().get_time() < end_time; world.run_for(100ms)) {
      ASSERT_FALSE(is_accepted());
    }
    EXPECT_TRUE(world.run(cluster.call(survivor, request)).value().status.newer_state);
  }

  VolumeClient narrow{cluster, {.name = "narrow", .size_bytes = 4 * kMiB, .stripe_width = 3}};
  Guest& narrow_guest = attach_new_volume(narrow);
  Node& survivor = find_member_server(0);
  Node& first = find_member_server(1);
  Node& second = find_member_server(2);
  Node& controller = cluster.get_node(Role::Controller, 0);
  MetadataService& service = world.get_metadata_service();
};

}  // namespace firn::sim
