// One of exactly three failure domains is gone, and stays so.
#include <gmock/gmock.h>

#include "controller/disk_administration.h"
#include "simulation/scenarios/scenario.h"

namespace firn::sim {
namespace {

class DomainLossTest : public testing::Test, protected Scenario {
 protected:
  static ClusterOptions get_options(size_t server_count, size_t rack_count, size_t disk_count) {
    ClusterOptions options = get_default_options(server_count);
    options.rack_count = rack_count;
    options.disks_per_server = disk_count;
    options.controller.lost_grace_period = 30s;
    options.controller.rack_lost_grace_period = 1min;
    return options;
  }

  explicit DomainLossTest(size_t server_count = 3, size_t rack_count = 0, size_t disk_count = 1)
      : Scenario(get_options(server_count, rack_count, disk_count), 4 * kMiB, FlushMode::Durable) {
    EXPECT_TRUE(is_success(world.run(guest.write_sequentially(20s))));
  }

  // Those of the domain of server0.
  std::vector<Node*> list_domain_servers() {
    std::vector<Node*> servers{&get_server(0)};
    for (size_t index = 1; index < cluster.count_nodes(Role::Server); ++index) {
      if (!get_server(0).rack.empty() && get_server(index).rack == get_server(0).rack) {
        servers.push_back(&get_server(index));
      }
    }
    return servers;
  }

  // Its hosts drop all packets.
  void isolate_domain() {
    for (const Node* server : list_domain_servers()) {
      world.get_network().isolate_host(server->get_host());
    }
  }

  // Returns the least number of racks, or of servers, that the active members of a column span.
  size_t count_least_spread(const VolumeRecord& record, std::string DiskRecord::* label) {
    const std::vector<DiskRecord> disks = cluster.list_records<DiskRecord>();
    size_t least_count = SIZE_MAX;
    for (const ColumnMembership& column : record.columns) {
      std::set<std::string> labels;
      for (const ColumnMember& member : column.members) {
        const DiskRecord& disk = *std::ranges::find(disks, member.disk_id, &DiskRecord::id);
        if (member.state == MemberState::Active && disk.state == DiskState::Up) {
          labels.insert(disk.*label);
        }
      }
      least_count = std::min(least_count, labels.size());
    }
    return least_count;
  }

  void expect_creation_on_two_copies() {
    VolumeClient created(cluster, {.name = "created", .size_bytes = 4 * kMiB});
    ASSERT_TRUE(is_success(world.run(created.create_volume())));
    EXPECT_EQ(count_least_spread(created.read_record(), &DiskRecord::server_name), 2);
    const Result<Guest*> writer = world.run(created.attach_volume(get_agent(1), false));
    ASSERT_TRUE(is_success(writer));
    ASSERT_TRUE(is_success(world.run((*writer)->write_sequentially(20s))));
    EXPECT_TRUE(verify_and_sync(**writer));
    const auto has_problem = [](const ClusterProblem& problem) {
      return problem.code == "column_degraded" &&
             std::ranges::count(problem.volumes, "created") > 0;
    };
    EXPECT_TRUE(std::ranges::any_of(world.run(cluster.get_health()).value().problems, has_problem));

    world.get_network().heal_partitions();
    world.run_for(15s);
    EXPECT_EQ(count_least_spread(created.read_record(), &DiskRecord::server_name), 3);
    EXPECT_TRUE(verify_and_sync(**writer));
  }
};

TEST_F(DomainLossTest, VolumeIsCreatedWhileAServerIsDown) {
  isolate_domain();
  world.run_for(10s);
  expect_creation_on_two_copies();
}

TEST_F(DomainLossTest, VolumeIsCreatedWhileAServerIsStoppedForMaintenance) {
  MetadataStore& store = cluster.get_client().get_metadata_store();
  ASSERT_TRUE(is_success(world.run(set_disk_maintenance(store, get_server(0).disk_ids[0], true))));
  isolate_domain();
  world.run_for(2min);
  expect_creation_on_two_copies();
}

TEST_F(DomainLossTest, VolumeIsNotCreatedOnOneCopy) {
  isolate_domain();
  Cluster::kill_node(get_server(1));
  world.run_for(10s);
  const CreateVolumeRequest request{.name = "created", .size_bytes = kMiB};
  EXPECT_TRUE(
      has_error_code(world.run(cluster.call(cluster.get_node(Role::Controller, 0), request)),
                     ErrorCode::Conflict));
}

class RackLossTest : public DomainLossTest {
 protected:
  RackLossTest() : DomainLossTest(9, 3, 3) {}
};

TEST_F(RackLossTest, VolumeIsCreatedWhileARackIsDown) {
  isolate_domain();
  world.run_for(10s);
  expect_creation_on_two_copies();
}

TEST_F(RackLossTest, ControllerThatHasNeverSeenTheRackCreatesVolumes) {
  isolate_domain();
  Node& controller = cluster.get_node(Role::Controller, 0);
  Cluster::kill_node(controller);
  cluster.start_node(controller);
  world.run_for(20s);
  expect_creation_on_two_copies();
}

TEST_F(RackLossTest, ThirdCopyMovesToTheOtherRacksAndBack) {
  isolate_domain();
  ASSERT_TRUE(is_success(world.run(guest.write_sequentially(20s))));
  world.run_for(45s);
  EXPECT_EQ(count_least_spread(volume.read_record(), &DiskRecord::server_name), 2);
  world.run_for(1min);
  EXPECT_EQ(count_least_spread(volume.read_record(), &DiskRecord::server_name), 3);
  EXPECT_EQ(count_least_spread(volume.read_record(), &DiskRecord::rack), 2);
  EXPECT_TRUE(verify_and_sync(guest));

  world.get_network().heal_partitions();
  for (Node* server : list_domain_servers()) {
    Cluster::kill_node(*server);
    std::ranges::for_each(server->disks, &Disk::wipe);
    cluster.start_node(*server);
  }
  world.run_for(2min);
  EXPECT_EQ(count_least_spread(volume.read_record(), &DiskRecord::rack), 3);
  EXPECT_TRUE(verify_recovery());
}

class WideRackLossTest : public DomainLossTest {
 protected:
  WideRackLossTest() : DomainLossTest(60, 3, 1) {}
};

template <typename Fixture>
class WriteDelayTest : public Fixture {};
using WriteDelayFixtures = testing::Types<DomainLossTest, RackLossTest, WideRackLossTest>;
TYPED_TEST_SUITE(WriteDelayTest, WriteDelayFixtures);

TYPED_TEST(WriteDelayTest, DurableWriteWaitsAtMost200Milliseconds) {
  this->isolate_domain();
  Process& client = this->cluster.get_client();
  for (int index = 0; index < 100; ++index) {
    const TimePoint start_time = client.get_time();
    this->guest.submit_request({nbd::Command::Write, 0, 8});
    this->guest.submit_request({nbd::Command::Flush});
    ASSERT_TRUE(is_success(this->world.run(this->guest.wait_until_idle(20s))));
    EXPECT_LE(to_seconds(client.get_time() - start_time), 0.2) << "index=" << index;
  }
  EXPECT_TRUE(this->verify_and_sync(this->guest));
}

}  // namespace
}  // namespace firn::sim
