// Several volumes exhaust the space of a cluster whose disks stay healthy. Each seed draws the
// disks, volumes and requests. FIRN_SPACE_SEED_COUNT sets the number of seeds.
#include <gmock/gmock.h>

#include <cstdlib>

#include "simulation/scenarios/scenario.h"

namespace firn::sim {
namespace {

constexpr uint64_t kVolumeBytes = 32 * kMiB;
constexpr size_t kQueueDepth = 32;

template <typename T>
T draw_choice(World& world, std::initializer_list<T> choices) {
  return choices.begin()[world.draw_integer(0, choices.size() - 1)];
}

// Half of the undurable limits exceed the whole reserve.
ClusterOptions draw_cluster_options(World& world) {
  ClusterOptions options{.server_count = draw_choice<size_t>(world, {3, 3, 4, 6, 9})};
  options.server.extent_blocks = draw_choice(world, {8, 16});
  options.disk_bytes = draw_choice(world, {54, 72}) * kMiB / options.server_count;
  options.disk_bytes_step = draw_choice(world, {0, 1, 2}) * kMiB / 2;
  options.volume.undurable_bytes_max = draw_choice(world, {1, 16}) * kMiB;
  if (world.draw_boolean(0.25)) {
    options.disk_bytes = 48 * kMiB;
    options.file_system_bytes = 64 * kMiB;
  }
  return options;
}

class SpaceExhaustionTest : public testing::TestWithParam<int> {
 protected:
  void SetUp() override {
    const ClusterOptions& options = cluster_.get_options();
    const size_t server_count = options.server_count;
    spdlog::info(
        "server_count={} disk_bytes={} disk_bytes_step={} file_system_bytes={} extent_blocks={}",
        server_count, options.disk_bytes, options.disk_bytes_step, options.file_system_bytes,
        options.server.extent_blocks);
    for (int index = draw_choice(world_, {1, 2, 4}); index > 0; --index) {
      VolumeClient& volume = volumes_.emplace_back(
          cluster_, CreateVolumeRequest{.name = fmt::format("volume{}", index),
                                        .size_bytes = kVolumeBytes,
                                        .stripe_width = static_cast<uint32_t>(
                                            draw_choice<size_t>(world_, {3, server_count}))});
      ASSERT_TRUE(is_success(world_.run(volume.create_volume())));
      ASSERT_NO_FATAL_FAILURE(attach_volume(volume, cluster_.draw_node(Role::Agent)));
    }
  }

  void TearDown() override {
    EXPECT_THAT(cluster_.get_report().get_violations(), testing::IsEmpty());
  }

  void attach_volume(VolumeClient& volume, Node& agent) {
    ASSERT_TRUE(is_success(world_.run(volume.attach_volume(agent, true))));
    ASSERT_TRUE(is_success(world_.run(volume.get_guest()->wait_until_idle(20s))));
  }

  Task<> write_until_blocked(Guest& guest) {
    Process& client = cluster_.get_client();
    const Duration delay = world_.draw_delay({0ms, draw_choice(world_, {0ms, 20ms, 300ms})});
    co_await client.sleep_for(delay);
    const uint32_t sectors_max = draw_choice(world_, {16, 128, 512});
    const double overwrite_probability = draw_choice(world_, {0.0, 0.3});
    for (uint32_t end = 0; end + sectors_max <= guest.get_sector_count();) {
      if (guest.get_pending_count() >= kQueueDepth) {
        co_await guest.get_change_condition().wait();
        continue;
      }
      const uint32_t count = world_.draw_integer(1, sectors_max);
      const uint32_t sector = world_.draw_boolean(overwrite_probability)
                                  ? world_.draw_integer(0, end)
                                  : std::exchange(end, end + count);
      guest.submit_request({nbd::Command::Write, sector, count});
      ++write_count_;
    }
  }

  // Disks stall briefly, so that the writers reach their limits as the space runs out.
  void fill_cluster() {
    TaskScope writers;
    for (VolumeClient& volume : volumes_) {
      writers.spawn(write_until_blocked(*volume.get_guest()));
    }
    for (int idle_count = 0; idle_count < 200;) {
      const uint64_t previous_count = write_count_;
      if (idle_count < 20) {
        cluster_.draw_node(Role::Server).disks[0]->stall(world_.draw_delay({0ms, 15ms}));
      }
      world_.run_for(25ms);
      idle_count = write_count_ == previous_count ? idle_count + 1 : 0;
    }
  }

  // Returns the live bytes of all volumes.
  uint64_t expect_blocked_and_saved() {
    uint64_t live_bytes = 0;
    for (VolumeClient& volume : volumes_) {
      SCOPED_TRACE(volume.get_volume().name);
      const VolumeStatus status = world_.run(volume.get_guest()->get_status()).value();
      EXPECT_EQ(status.backpressure_reason, "cluster_full");
      EXPECT_EQ(status.undurable_bytes, 0);
      EXPECT_LT(status.stored_bytes, (2 * status.written_bytes) + kMiB);
      EXPECT_TRUE(is_success(world_.run(volume.get_guest()->sync_volume())));
      live_bytes += status.live_bytes;
    }
    return live_bytes;
  }

  World world_{static_cast<uint64_t>(GetParam())};
  SimulatedLog log_{world_, std::getenv("FIRN_TEST_LOG") != nullptr ? spdlog::level::debug
                                                                    : spdlog::level::critical};
  Cluster cluster_{world_, draw_cluster_options(world_)};
  std::deque<VolumeClient> volumes_;
  uint64_t write_count_ = 0;
};

TEST_P(SpaceExhaustionTest, SavesAcknowledgedWritesAndIsEmptiedByDiscard) {
  fill_cluster();
  EXPECT_GT(expect_blocked_and_saved(), 3 * kMiB);
  ASSERT_FALSE(HasFailure());
  const uint64_t event_count = world_.get_event_count();
  world_.run_for(2s);
  EXPECT_LT(world_.get_event_count() - event_count, 20'000);

  // A discard cannot pass a waiting write, so it is sent by a new attachment.
  for (const size_t index : {0, 1}) {
    Node& agent = cluster_.get_node(Role::Agent, index);
    Cluster::cut_power(agent);
    cluster_.start_node(agent);
    world_.run_for(1s);
    // Ends the operator's connection to the previous process.
    std::ignore = world_.run(cluster_.call(agent, GetVolumeStatusRequest{"volume1"}));
  }
  for (VolumeClient& volume : volumes_) {
    ASSERT_NO_FATAL_FAILURE(attach_volume(volume, cluster_.draw_node(Role::Agent)));
  }
  // Discarding small ranges frees no whole extent, so the cleaner must work in the reserve.
  const uint32_t step = draw_choice<uint32_t>(world_, {128, kVolumeBytes / kSectorBytes});
  for (VolumeClient& volume : volumes_) {
    Guest& guest = *volume.get_guest();
    for (uint32_t sector = 0; sector < guest.get_sector_count(); sector += step) {
      guest.submit_request({nbd::Command::Trim, sector, step / 8 * 7});
    }
  }
  for (VolumeClient& volume : volumes_) {
    Guest& guest = *volume.get_guest();
    guest.submit_request({nbd::Command::Write, 0, 256});
    ASSERT_TRUE(is_success(world_.run(guest.wait_until_idle(60s))));
    EXPECT_TRUE(is_success(world_.run(guest.sync_volume())));
  }
}

// No reserve can cover another program that fills the file system.
TEST(FullFileSystemTest, HoldsWritesBackWithoutRetryingAndResumes) {
  ClusterOptions options = Scenario::get_default_options(3);
  options.file_system_bytes = kGiB;
  Scenario scenario(options);
  ASSERT_TRUE(is_success(scenario.world.run(scenario.guest.write_sequentially(1s))));
  ASSERT_TRUE(scenario.verify_and_sync(scenario.guest));
  const VolumeStatus before = scenario.world.run(scenario.guest.get_status()).value();

  scenario.cluster.get_file_system().foreign_bytes = kGiB;
  ASSERT_FALSE(scenario.world.run(scenario.guest.write_sequentially(30s)));
  const VolumeStatus blocked = scenario.world.run(scenario.guest.get_status()).value();
  EXPECT_EQ(blocked.backpressure_reason, "cluster_full");
  EXPECT_EQ(blocked.whole_column_count, 1);
  EXPECT_LE(blocked.stored_bytes, before.stored_bytes);
  EXPECT_LT(blocked.appended_bytes, before.appended_bytes + (2 * kMiB));

  scenario.cluster.get_file_system().foreign_bytes = 0;
  EXPECT_TRUE(scenario.verify_and_sync(scenario.guest));
  EXPECT_TRUE(scenario.verify_recovery());
}

// One disk of three cannot store acknowledged writes.
TEST(FullFileSystemTest, ContinuesOnTwoCopies) {
  FileSystem file_system{.capacity_bytes = kGiB};
  Scenario scenario(Scenario::get_default_options(3));
  scenario.get_server(0).disks[0]->set_file_system(file_system);
  file_system.foreign_bytes = kGiB;
  EXPECT_TRUE(is_success(scenario.world.run(scenario.guest.write_sequentially(5s))));
  EXPECT_TRUE(scenario.verify_and_sync(scenario.guest));
  file_system.foreign_bytes = 0;
  EXPECT_TRUE(scenario.wait_until_repaired());
}

// Returns the undurable bytes at which writes wait while all disks stall. Then checks the recovery
// from a power loss at that limit.
uint64_t measure_undurable_limit(uint64_t disk_bytes, std::string_view expected_reason) {
  Scenario scenario({.server_count = 3, .disk_bytes = disk_bytes}, 32 * kMiB);
  // The disks must have shown that they save that much within the age limit.
  scenario.world.get_network().get_conditions().socket_buffer_bytes = 16 * kMiB;
  for (int count = 0; count < 24; ++count) {
    scenario.guest.submit_request({nbd::Command::Write, 0, 2 * kSectorsPerMiB});
    EXPECT_TRUE(is_success(scenario.world.run(scenario.guest.wait_until_idle(1s))));
  }
  EXPECT_TRUE(is_success(scenario.world.run(scenario.guest.sync_volume())));
  for (size_t index = 0; index < 3; ++index) {
    scenario.get_server(index).disks[0]->stall(10s);
  }
  while (scenario.world.run(scenario.guest.wait_until_idle(100ms))) {
    scenario.guest.submit_request({nbd::Command::Write, 0, 2 * kSectorsPerMiB});
  }
  scenario.guest.submit_request({nbd::Command::Write, 0, 8 * kSectorsPerMiB});
  scenario.world.run_for(100ms);
  const VolumeStatus status = scenario.world.run(scenario.guest.get_status()).value();
  EXPECT_EQ(status.backpressure_reason, expected_reason);
  EXPECT_TRUE(scenario.verify_recovery());
  return status.undurable_bytes;
}

TEST(ReserveLimitTest, OnlySmallDisksLowerTheUndurableLimit) {
  EXPECT_GT(measure_undurable_limit(24 * kGiB, "undurable_limit"), 253'000'000);
  EXPECT_LT(measure_undurable_limit(768 * kMiB, "reserve_limit"), 768 * kMiB / 8);
}

int get_seed_count() {
  const char* text = std::getenv("FIRN_SPACE_SEED_COUNT");
  return text != nullptr ? std::stoi(text) : 6;
}

INSTANTIATE_TEST_SUITE_P(Seeds, SpaceExhaustionTest, testing::Range(0, get_seed_count()));

}  // namespace
}  // namespace firn::sim
