// Overwrites on well-filled clusters. FIRN_SPACE_SEED_COUNT sets the number of seeds.
#include "base/saturating.h"
#include "simulation/scenarios/full_cluster.h"

namespace firn::sim {
namespace {

double get_space_ratio(World& world, Guest& guest) {
  const VolumeStatus status = world.run(guest.get_status()).value();
  return static_cast<double>(status.stored_bytes) / static_cast<double>(status.live_bytes);
}

// The parameters are the seed, and the percentage of a disk that is left for each of its columns.
class FullClusterOverwriteTest : public testing::TestWithParam<std::tuple<int, uint64_t>> {};

TEST_P(FullClusterOverwriteTest, WritesNeverStopWhileSpaceIsReclaimable) {
  const auto [seed, column_percent] = GetParam();
  World draws(seed);
  const size_t server_count = draws.draw_integer(3, 5);
  const uint64_t volume_count = server_count == 3 ? draws.draw_integer(1, 2) : 2;
  // The reserve and the open extents of each column take 2% of a disk this small.
  const uint64_t columns_per_disk = volume_count * (server_count == 3 ? 1 : 3);
  const uint64_t percent = 90 - (column_percent * columns_per_disk) - draws.draw_integer(0, 10);
  ClusterOptions options = get_full_cluster_options(server_count);
  options.volume.cleaning = draws.draw_boolean(0.5) ? CleaningMode::Server : CleaningMode::Agent;
  options.volume.replication =
      draws.draw_boolean(0.5) ? ReplicationMode::Relay : ReplicationMode::FanOut;
  SCOPED_TRACE(fmt::format("server_count={} volume_count={} percent={}", server_count, volume_count,
                           percent));
  const uint64_t size_bytes = get_volume_bytes(server_count, percent, volume_count);
  Scenario scenario(options, size_bytes);
  VolumeClient other(scenario.cluster, {.name = "other", .size_bytes = size_bytes});
  std::vector<Guest*> guests{&scenario.guest};
  if (volume_count == 2) {
    guests.push_back(&scenario.attach_new_volume(other));
  }
  for (Guest* guest : guests) {
    ASSERT_TRUE(is_success(scenario.world.run(guest->write_sequentially(10s))));
  }
  // Each volume must win back the space that the previous one has filled with garbage.
  for (Guest* guest : guests) {
    ASSERT_TRUE(overwrite_randomly(scenario.world, *guest, size_bytes / 3, 1s));
    EXPECT_GT(scenario.world.run(guest->get_status())->cleaned_bytes, 0);
  }
  EXPECT_TRUE(scenario.verify_recovery());
}

INSTANTIATE_TEST_SUITE_P(Seeds, FullClusterOverwriteTest,
                         testing::Combine(testing::Range(0, get_space_seed_count()),
                                          testing::Values(2)));
// In these, copies took the whole reserve, two disks filled before the others, and open extents
// held all garbage.
INSTANTIATE_TEST_SUITE_P(Regressions, FullClusterOverwriteTest,
                         testing::Values(std::tuple(62, 3), std::tuple(96, 2), std::tuple(145, 2),
                                         std::tuple(24, 2)));

// Sends one request at a time, until it is cancelled.
Task<> overwrite_continually(Cluster& cluster, Guest& guest, Duration interval) {
  const uint32_t block_count = guest.get_sector_count() / kWriteSectors;
  while (true) {
    const auto index = static_cast<uint32_t>(cluster.get_world().draw_integer(0, block_count - 1));
    guest.submit_request({nbd::Command::Write, index * kWriteSectors, kWriteSectors});
    if (!co_await guest.wait_until_idle(1s)) {
      cluster.get_report().add_violation("liveness: an overwrite waits for over 1 s");
      co_return;
    }
    co_await cluster.get_client().sleep_for(interval);
  }
}

// Keeps 16 requests pending, until it is cancelled.
Task<> overwrite_concurrently(Cluster& cluster, Guest& guest) {
  const uint32_t block_count = guest.get_sector_count() / kWriteSectors;
  while (true) {
    while (guest.get_pending_count() < 16) {
      const auto index =
          static_cast<uint32_t>(cluster.get_world().draw_integer(0, block_count - 1));
      guest.submit_request({nbd::Command::Write, index * kWriteSectors, kWriteSectors});
    }
    co_await cluster.get_client().sleep_for(200us);
  }
}

void limit_disk_rates(Scenario& scenario, uint64_t bytes_per_second) {
  for (Node& node : scenario.cluster.get_nodes()) {
    for (Disk* disk : node.disks) {
      disk->get_conditions().write_bytes_per_second = bytes_per_second;
    }
  }
}

class ConcurrentCleaningTest : public testing::TestWithParam<int> {};

// Slow disks keep many copies of both volumes in flight while they compete for the reserve.
TEST_P(ConcurrentCleaningTest, WritesNeverStop) {
  World draws(GetParam());
  const size_t server_count = draws.draw_integer(3, 4);
  ClusterOptions options = get_full_cluster_options(server_count);
  options.volume.cleaning = GetParam() % 3 == 2 ? CleaningMode::Server : CleaningMode::Agent;
  const uint64_t size_bytes = get_volume_bytes(server_count, draws.draw_integer(60, 76), 2);
  Scenario scenario(options, size_bytes);
  VolumeClient other(scenario.cluster, {.name = "other", .size_bytes = size_bytes});
  const std::array guests{&scenario.guest, &scenario.attach_new_volume(other)};
  limit_disk_rates(scenario, draws.draw_integer(20, 80) * 1'000'000);
  TaskScope load;
  for (Guest* guest : guests) {
    ASSERT_TRUE(is_success(scenario.world.run(guest->write_sequentially(10s))));
    load.spawn(overwrite_concurrently(scenario.cluster, *guest));
    scenario.world.run_for(1s);
  }
  load.cancel();
  for (Guest* guest : guests) {
    EXPECT_TRUE(scenario.verify_and_sync(*guest));
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, ConcurrentCleaningTest, testing::Range(0, get_space_seed_count()));

class NeighbourGarbageTest : public testing::TestWithParam<int> {};

// The neighbour spans all disks. A narrow volume needs the space of its garbage in a few columns,
// while the others have plenty. A wide one has writes that are larger than garbage leaves free.
TEST_P(NeighbourGarbageTest, GrowthNeverStopsWhileAnotherVolumeCanFreeSpace) {
  World draws(GetParam());
  const bool is_narrow = GetParam() % 2 == 0;
  const bool is_neighbour_busy = GetParam() % 3 != 2;
  const size_t server_count = is_narrow ? 27 : draws.draw_integer(4, 6);
  const uint64_t neighbour_percent = draws.draw_integer(20, 24) + (is_narrow ? 0 : 28);
  const uint64_t added_percent = (is_narrow ? 80 : 68) - neighbour_percent;
  const uint32_t write_sectors = (is_narrow ? 256 : 768) * kKiB / kSectorBytes;
  SCOPED_TRACE(
      fmt::format("server_count={} neighbour_percent={}", server_count, neighbour_percent));
  ClusterOptions options = get_full_cluster_options(server_count);
  // A guest reads its volume with one request, of at most 32 MiB.
  options.disk_bytes = 16 * kMiB;
  options.server.extent_blocks = 16;
  options.volume.cleaning = draws.draw_boolean(0.5) ? CleaningMode::Server : CleaningMode::Agent;
  options.controller.rebalance_interval = 0s;
  const uint64_t neighbour_bytes =
      get_volume_bytes(server_count, neighbour_percent, 1, options.disk_bytes);
  Scenario scenario(options, neighbour_bytes);
  World& world = scenario.world;
  VolumeClient growing(scenario.cluster,
                       {.name = "growing",
                        .size_bytes = get_volume_bytes(is_narrow ? 3 : server_count, added_percent,
                                                       1, options.disk_bytes),
                        .stripe_width = is_narrow ? 3U : 0U});
  Guest& guest = scenario.attach_new_volume(growing);
  ASSERT_TRUE(is_success(world.run(scenario.guest.write_sequentially(1s))));
  ASSERT_TRUE(overwrite_randomly(world, scenario.guest, neighbour_bytes, 1s));
  TaskScope load;
  if (is_neighbour_busy) {
    load.spawn(overwrite_continually(scenario.cluster, scenario.guest, is_narrow ? 2s : 20ms));
  }
  world.run_for(8s);

  // A volume with few writes learns the free space of one column per second.
  const Duration timeout = is_neighbour_busy && !is_narrow ? 3s : 12s;
  for (uint32_t sector = 0; sector < guest.get_sector_count(); sector += write_sectors) {
    guest.submit_request(
        {nbd::Command::Write, sector, std::min(write_sectors, guest.get_sector_count() - sector)});
    ASSERT_TRUE(world.run(guest.wait_until_idle(timeout)))
        << "the write at sector " << sector << " of " << guest.get_sector_count() << " waits for "
        << world.run(guest.get_status())->backpressure_reason;
  }
  load.cancel();
  EXPECT_TRUE(scenario.verify_and_sync(guest));
  EXPECT_TRUE(scenario.verify_and_sync(scenario.guest));
}

INSTANTIATE_TEST_SUITE_P(Seeds, NeighbourGarbageTest, testing::Range(0, get_space_seed_count()));

TEST(SpacePolicyTest, BusyVolumeGetsTheSpaceOfAnIdleOne) {
  const uint64_t size_bytes = get_volume_bytes(3, 60, 2);
  Scenario scenario(get_full_cluster_options(3), size_bytes);
  World& world = scenario.world;
  VolumeClient other(scenario.cluster, {.name = "other", .size_bytes = size_bytes});
  Guest& first = scenario.guest;
  Guest& second = scenario.attach_new_volume(other);
  for (Guest* guest : {&first, &second}) {
    ASSERT_TRUE(is_success(world.run(guest->write_sequentially(1s))));
  }
  for (const auto& [busy, idle] : {std::pair(&first, &second), std::pair(&second, &first)}) {
    for (int round = 0; round < 4; ++round) {
      ASSERT_TRUE(overwrite_randomly(world, *busy, size_bytes / 2, 1s));
      world.run_for(2s);
    }
    EXPECT_GT(get_space_ratio(world, *busy), 1.6);
    EXPECT_LT(get_space_ratio(world, *idle), 1.15);
  }
}

TEST(SpacePolicyTest, OverwritesContinueWhileAServerIsDead) {
  const uint64_t size_bytes = get_volume_bytes(8, 64, 2);
  ClusterOptions options = get_full_cluster_options(8);
  options.volume.cleaning = CleaningMode::Server;
  Scenario scenario(options, size_bytes);
  ASSERT_TRUE(is_success(scenario.world.run(scenario.guest.write_sequentially(1s))));
  VolumeClient idle(scenario.cluster, {.name = "idle", .size_bytes = size_bytes});
  ASSERT_TRUE(
      is_success(scenario.world.run(scenario.attach_new_volume(idle).write_sequentially(1s))));
  ASSERT_TRUE(overwrite_randomly(scenario.world, scenario.guest, size_bytes * 2 / 3, 100ms));
  Cluster::cut_power(scenario.get_server(0));
  EXPECT_TRUE(overwrite_randomly(scenario.world, scenario.guest, size_bytes, 100ms));
  EXPECT_TRUE(scenario.verify_and_sync(scenario.guest));
}

double get_mean_fill(const ClusterHealth& health) {
  double fill_sum = 0;
  for (const DiskReport& disk : health.disks) {
    fill_sum += static_cast<double>(disk.status->used_bytes) /
                static_cast<double>(disk.status->capacity_bytes);
  }
  return fill_sum / static_cast<double>(health.disks.size());
}

// The parameters are the percentage of live data, whether 200 ms without writes follow each round,
// and the number of skipped random draws.
class WellFilledClusterTest : public testing::TestWithParam<std::tuple<uint64_t, bool, int>> {
 protected:
  static ClusterOptions get_options() {
    ClusterOptions options = get_full_cluster_options(5);
    options.controller.missing_timeout = options.controller.lost_grace_period = 1s;
    return options;
  }

  void SetUp() override {
    for (int count = 0; count < std::get<2>(GetParam()); ++count) {
      world_.draw_integer(0, 1000);
    }
    ASSERT_TRUE(is_success(world_.run(scenario_.guest.write_sequentially(1s))));
    const uint64_t writable_bytes = get_health(scenario_).space.writable_bytes;
    // The fill varies with the cleaner's batches. The rounds end while it is high.
    const double fill_min = has_round_delay_ ? 0.85 : 0.78;
    for (int round = 0; round < 40 || get_mean_fill(get_health(scenario_)) <= fill_min; ++round) {
      ASSERT_LT(round, 400);
      ASSERT_TRUE(overwrite_randomly(world_, scenario_.guest, size_bytes_ / 40, 100ms));
      if (has_round_delay_) {
        world_.run_for(200ms);  // A lower write rate needs less headroom, so garbage fills more.
      }
      const ClusterHealth health = get_health(scenario_);
      for (const ClusterProblem& problem : health.problems) {
        ASSERT_EQ(problem.code, "no_rebuild_space") << problem.message;
        ASSERT_FALSE(has_round_delay_ && std::get<0>(GetParam()) == 56) << problem.message;
        ++false_report_count_;
      }
      const bool is_understated = health.space.writable_bytes <= writable_bytes * 3 / 4;
      ASSERT_FALSE(is_understated && has_round_delay_) << health.space.writable_bytes;
      false_report_count_ += is_understated ? 1 : 0;
    }
  }

  // Cuts the power of a server, and overwrites until its columns have three active members again.
  void rebuild_server(Duration write_timeout) {
    Cluster::cut_power(scenario_.get_server(0));
    const DiskId lost_id = scenario_.get_server(0).disk_ids.front();
    const Clock& clock = scenario_.cluster.get_client();
    const TimePoint deadline = clock.get_time() + 10s;
    std::map<size_t, std::set<DiskId>> member_ids;  // By column, of all versions.
    for (bool is_rebuilt = false; !std::exchange(is_rebuilt, true);) {
      ASSERT_LT(clock.get_time(), deadline);
      ASSERT_TRUE(overwrite_randomly(world_, scenario_.guest, 256 * kKiB, write_timeout));
      const VolumeRecord volume = scenario_.cluster.list_records<VolumeRecord>().front();
      for (size_t index = 0; index < volume.columns.size(); ++index) {
        for (const ColumnMember& member : volume.columns[index].members) {
          member_ids[index].insert(member.disk_id);
          is_rebuilt &= member.state == MemberState::Active && member.disk_id != lost_id;
        }
      }
    }
    for (auto& [index, disk_ids] : member_ids) {
      disk_ids.erase(lost_id);
      EXPECT_EQ(disk_ids.size(), 3) << "a replacement was abandoned in column " << index;
    }
  }

  bool has_round_delay_ = std::get<1>(GetParam());
  uint64_t size_bytes_ = get_volume_bytes(5, std::get<0>(GetParam()), 1);
  Scenario scenario_{get_options(), size_bytes_};
  World& world_ = scenario_.world;
  int false_report_count_ = 0;
};

INSTANTIATE_TEST_SUITE_P(Percentages, WellFilledClusterTest,
                         testing::Combine(testing::Values(56, 58), testing::Bool(),
                                          testing::Range(0, get_space_seed_count())));

TEST_P(WellFilledClusterTest, IsHealthyAndRebuildsAServerWithoutAPause) {
  ASSERT_NO_FATAL_FAILURE(rebuild_server(100ms));
  EXPECT_TRUE(scenario_.verify_recovery());
  EXPECT_EQ(false_report_count_, 0) << "health understated the free space";
}

// Two volumes have one column each, on three of six disks. No disk can hold both columns.
class OversizedColumnTest : public testing::Test {
 protected:
  static ClusterOptions get_options() {
    ClusterOptions options = get_full_cluster_options(6);
    options.controller.missing_timeout = options.controller.lost_grace_period = 1s;
    return options;
  }

  void SetUp() override {
    for (VolumeClient* client : {&first_, &second_}) {
      Guest& guest = scenario_.attach_new_volume(*client);
      ASSERT_TRUE(is_success(scenario_.world.run(guest.write_sequentially(1s))));
    }
  }

  VolumeRecord get_first_record() {
    const std::vector<VolumeRecord> records = scenario_.cluster.list_records<VolumeRecord>();
    return *std::ranges::find(records, "first", &VolumeRecord::name);
  }

  Scenario scenario_{get_options(), 16 * kKiB};
  VolumeClient first_{scenario_.cluster,
                      {.name = "first", .size_bytes = 12 * kMiB, .stripe_width = 3}};
  VolumeClient second_{scenario_.cluster,
                       {.name = "second", .size_bytes = 12 * kMiB, .stripe_width = 3}};
};

TEST_F(OversizedColumnTest, HealthWarnsAlthoughTheTotalFreeSpaceSuffices) {
  const ClusterHealth health = get_health(scenario_);
  ASSERT_EQ(health.problems.size(), 1);
  EXPECT_EQ(health.problems[0].code, "no_rebuild_space");
}

TEST_F(OversizedColumnTest, NoCopyStartsAndTheDeadMemberStays) {
  const DiskId dead_id = get_first_record().columns[0].members[0].disk_id;
  scenario_.world.run_for(6s);
  for (size_t index = 0; index < 6; ++index) {
    if (scenario_.get_server(index).disk_ids.front() == dead_id) {
      Cluster::cut_power(scenario_.get_server(index));
    }
  }
  scenario_.world.run_for(65s);

  const ColumnMembership membership = get_first_record().columns[0];
  EXPECT_EQ(membership.members.size(), 3);
  EXPECT_EQ(membership.count_members(MemberState::Active), 2);
  EXPECT_EQ(membership.count_members(MemberState::Absent), 1);
  EXPECT_NE(membership.find_member(dead_id), nullptr);
  const ClusterHealth health = get_health(scenario_);
  for (const DiskReport& disk : health.disks) {
    EXPECT_TRUE(!disk.status || disk.status->copied_bytes < kMiB) << disk.record.name;
  }
  EXPECT_EQ(health.degraded_column_count, 1);
  const auto problem =
      std::ranges::find(health.problems, "column_waits_for_space", &ClusterProblem::code);
  ASSERT_NE(problem, health.problems.end());
  EXPECT_EQ(problem->volumes, std::vector<std::string>{"first"});
  EXPECT_TRUE(scenario_.verify_and_sync(*first_.get_guest()));
}

TEST(CapacityTest, WritableBytesCanBeWrittenAndAreZeroWhenWritesStop) {
  const uint64_t size_bytes = get_volume_bytes(3, 50, 1);
  Scenario scenario(get_full_cluster_options(3), size_bytes);
  ASSERT_TRUE(is_success(scenario.world.run(scenario.guest.write_sequentially(1s))));
  ASSERT_TRUE(overwrite_randomly(scenario.world, scenario.guest, size_bytes, 1s));
  VolumeClient runaway(scenario.cluster, {.name = "runaway", .size_bytes = kDiskBytes});
  Guest& guest = scenario.attach_new_volume(runaway);
  const uint64_t writable_bytes = get_health(scenario).space.writable_bytes;
  ASSERT_FALSE(scenario.world.run(guest.write_sequentially(10s)));
  const uint64_t written_bytes = scenario.world.run(guest.get_status())->live_bytes;
  EXPECT_LE(writable_bytes, written_bytes);
  EXPECT_GE(writable_bytes, written_bytes * 2 / 3);

  const ClusterHealth health = get_health(scenario);
  EXPECT_EQ(health.space.writable_bytes, 0);
  ASSERT_EQ(health.problems.size(), 2);
  EXPECT_EQ(health.problems[0].code, "backpressure");
  EXPECT_EQ(health.problems[1].code, "disk_full");
  EXPECT_EQ(health.problems[1].disks.size(), 3);
}

// A volume on five servers, whose cleaner has run.
class LiveBytesTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(is_success(world_.run(scenario_.guest.write_sequentially(1s))));
    ASSERT_TRUE(overwrite_randomly(world_, scenario_.guest, size_bytes_, 1s));
  }

  // Returns the slots of one replica that count as occupied, beyond the size of the volume.
  double measure_excess_slots() {
    double occupied_bytes = 0;
    for (const ClusterHealth health = get_health(scenario_);
         const DiskReport& disk : health.disks) {
      occupied_bytes += static_cast<double>(disk.space.get_occupied_bytes());
    }
    return ((occupied_bytes / 3) - static_cast<double>(size_bytes_)) / (128 * kKiB);
  }

  uint64_t size_bytes_ = get_volume_bytes(5, 58, 1);
  Scenario scenario_{get_full_cluster_options(5), size_bytes_};
  World& world_ = scenario_.world;
};

TEST_F(LiveBytesTest, OmitOpenExtentsThatPackingFrees) {
  double slot_sum = 0;
  for (int round = 0; round < 10; ++round) {
    ASSERT_TRUE(overwrite_randomly(world_, scenario_.guest, size_bytes_ / 40, 1s));
    world_.run_for(200ms);
    slot_sum += measure_excess_slots();
  }
  EXPECT_LT(slot_sum / 10, 8);
}

TEST_F(LiveBytesTest, RarelyDeviateWhileTheMetadataStoreIsSlow) {
  world_.get_metadata_service().get_conditions().latency = {5ms, 5ms};
  TaskScope load;
  load.spawn(overwrite_continually(scenario_.cluster, scenario_.guest, 0ms));
  int deviation_count = 0;
  for (int round = 0; round < 30; ++round) {
    const double slot_count = measure_excess_slots();
    deviation_count += slot_count < 2 || slot_count > 14 ? 1 : 0;
  }
  EXPECT_LE(deviation_count, 5);
}

// K61. A slow link delays each manifest, and the deletions that it carries.
TEST_F(LiveBytesTest, OmitExtentsWhoseDeletionIsPending) {
  world_.get_network().set_extra_delay(scenario_.get_agent(0).get_host(), {2ms, 2ms});
  TaskScope load;
  load.spawn(overwrite_continually(scenario_.cluster, scenario_.guest, 0ms));
  for (int round = 0; round < 300; ++round) {
    ASSERT_LE(measure_excess_slots(), 14) << round;
    world_.run_for(3ms);
  }
}

// N504.
TEST(CapacityTest, WritableBytesCanBeWrittenWhileOneOfThreeServersIsDown) {
  Scenario scenario(get_full_cluster_options(3), get_volume_bytes(3, 4, 1));
  ASSERT_TRUE(is_success(scenario.world.run(scenario.guest.write_sequentially(1s))));
  VolumeClient runaway(scenario.cluster, {.name = "runaway", .size_bytes = kDiskBytes});
  Guest& guest = scenario.attach_new_volume(runaway);
  Cluster::cut_power(scenario.get_server(0));
  const uint64_t writable_bytes = get_health(scenario).space.writable_bytes;
  ASSERT_FALSE(scenario.world.run(guest.write_sequentially(10s)));
  const uint64_t written_bytes = scenario.world.run(guest.get_status())->live_bytes;
  EXPECT_LE(writable_bytes, written_bytes);
  EXPECT_GE(writable_bytes, written_bytes * 2 / 3);
}

TEST(CapacityTest, GarbageCausesNoRebalancing) {
  constexpr uint64_t kVolumeBytes = 3 * kMiB;
  ClusterOptions options = get_full_cluster_options(6);
  options.disk_bytes = 2 * kDiskBytes;
  options.volume.busy_space_ratio = 3;
  options.controller.rebalance_interval = 2s;
  Scenario scenario(options, 16 * kKiB);
  std::map<std::string, VolumeClient> clients;
  for (int index = 0; index < 6; ++index) {
    const CreateVolumeRequest request{
        .name = fmt::format("narrow{}", index), .size_bytes = kVolumeBytes, .stripe_width = 3};
    scenario.attach_new_volume(
        clients.try_emplace(request.name, scenario.cluster, request).first->second);
  }
  for (auto& [name, client] : clients) {
    ASSERT_TRUE(is_success(scenario.world.run(client.get_guest()->write_sequentially(1s))));
  }
  // Only the volumes on one disk are overwritten.
  const DiskId busy_id = scenario.get_server(0).disk_ids.front();
  for (int round = 0; round < 12; ++round) {
    for (const VolumeRecord& volume : scenario.cluster.list_records<VolumeRecord>()) {
      if (clients.contains(volume.name) && volume.columns[0].find_member(busy_id) != nullptr) {
        ASSERT_TRUE(overwrite_randomly(scenario.world, *clients.at(volume.name).get_guest(),
                                       kVolumeBytes / 3, 1s));
      }
    }
    scenario.world.run_for(1s);
  }
  std::vector<uint64_t> used_sizes;
  const ClusterHealth health = get_health(scenario);
  for (const DiskReport& disk : health.disks) {
    EXPECT_EQ(disk.status->copied_bytes, 0) << disk.record.name;
    used_sizes.push_back(disk.status->used_bytes);
  }
  EXPECT_GT(std::ranges::max(used_sizes), std::ranges::min(used_sizes) * 3 / 2);
}

TEST(SpacePolicyTest, LargeLogEntriesFillTheirExtents) {
  ClusterOptions options = Scenario::get_default_options(3);
  options.volume.record_payload_bytes_max = 8 * kKiB;
  options.volume.entry_bytes_max = 96 * kKiB;  // Two of them fill three quarters of an extent.
  Scenario scenario(options, 16 * kMiB);
  ASSERT_TRUE(is_success(scenario.world.run(scenario.guest.write_sequentially(1s))));
  ASSERT_TRUE(scenario.verify_and_sync(scenario.guest));
  EXPECT_EQ(scenario.world.run(scenario.guest.get_status())->cleaned_bytes, 0);
  EXPECT_TRUE(is_success(scenario.world.run(audit_disk_space(scenario.cluster, 3 * (19 * kMiB)))));
}

TEST(SpacePolicyTest, LargeWriteGetsSpaceBesideABusyNeighbour) {
  const uint64_t size_bytes = get_volume_bytes(3, 55, 1);
  ClusterOptions options = get_full_cluster_options(3);
  options.volume.undurable_bytes_max = 4 * kMiB;
  Scenario scenario(options, size_bytes);
  World& world = scenario.world;
  VolumeClient quiet(scenario.cluster, {.name = "quiet", .size_bytes = 3 * kMiB});
  Guest& guest = scenario.attach_new_volume(quiet);
  ASSERT_TRUE(is_success(world.run(scenario.guest.write_sequentially(1s))));
  ASSERT_TRUE(overwrite_randomly(world, scenario.guest, size_bytes, 1s));
  limit_disk_rates(scenario, 80'000'000);
  TaskScope load;
  load.spawn(overwrite_concurrently(scenario.cluster, scenario.guest));
  world.run_for(1s);
  guest.submit_request({nbd::Command::Write, 0, guest.get_sector_count()});
  EXPECT_TRUE(is_success(world.run(guest.wait_until_idle(2s))));
}

// Each extent gains less garbage than would make it a victim.
TEST(SpacePolicyTest, ScatteredOverwritesContinueOnAFullCluster) {
  ClusterOptions options = get_full_cluster_options(3);
  options.disk_bytes = 36 * kMiB;
  options.server.extent_blocks = 8;
  options.controller.undurable_bytes_max = options.volume.undurable_bytes_max = 64 * kKiB;
  Scenario scenario(options, 24 * kMiB);
  World& world = scenario.world;
  ASSERT_TRUE(is_success(world.run(scenario.guest.write_sequentially(1s))));
  VolumeClient runaway(scenario.cluster, {.name = "runaway", .size_bytes = kDiskBytes});
  ASSERT_FALSE(world.run(scenario.attach_new_volume(runaway).write_sequentially(10s)));
  for (uint32_t sector = 0; sector < scenario.guest.get_sector_count(); sector += 64) {
    scenario.guest.submit_request({nbd::Command::Write, sector, 1});
    ASSERT_TRUE(is_success(world.run(scenario.guest.wait_until_idle(10s)))) << sector;
  }
}

TEST(SpacePolicyTest, WaitingGrowthLeavesABusyVolumeSpaceForItsCleaner) {
  ClusterOptions options = get_full_cluster_options(3);
  options.server.extent_blocks = 64;
  const uint64_t size_bytes = get_volume_bytes(3, 70, 1);
  Scenario scenario(options, size_bytes);
  World& world = scenario.world;
  ASSERT_TRUE(is_success(world.run(scenario.guest.write_sequentially(1s))));
  ASSERT_TRUE(overwrite_randomly(world, scenario.guest, size_bytes / 4, 1s));
  VolumeClient runaway(scenario.cluster, {.name = "runaway", .size_bytes = kDiskBytes});
  Guest& runaway_guest = scenario.attach_new_volume(runaway);
  TaskScope load;
  load.spawn(overwrite_continually(scenario.cluster, scenario.guest, 20ms));
  ASSERT_FALSE(world.run(runaway_guest.write_sequentially(2s)));
  load.cancel();
  const VolumeStatus before = world.run(scenario.guest.get_status()).value();
  ASSERT_TRUE(overwrite_randomly(world, scenario.guest, 2 * kMiB, 1s));
  const VolumeStatus after = world.run(scenario.guest.get_status()).value();
  // The cleaner copies about 11 bytes per byte, and 16 if the growth takes all that it can free.
  EXPECT_LT(after.cleaned_bytes - before.cleaned_bytes, 14 * (2 * kMiB));
  EXPECT_TRUE(scenario.verify_and_sync(scenario.guest));
}

// In the reserve, an overwrite's copies wait for reservations and pass through the agent.
TEST(SpacePolicyTest, WaitingGrowthLeavesABusyVolumeSpaceOutsideTheReserve) {
  ClusterOptions options = get_full_cluster_options(3);
  options.server.extent_blocks = 16;
  options.volume.cleaning = CleaningMode::Server;
  const uint64_t size_bytes = get_volume_bytes(3, 75, 1);
  Scenario scenario(options, size_bytes);
  World& world = scenario.world;
  ASSERT_TRUE(is_success(world.run(scenario.guest.write_sequentially(1s))));
  ASSERT_TRUE(overwrite_randomly(world, scenario.guest, size_bytes / 4, 1s));
  VolumeClient runaway(scenario.cluster, {.name = "runaway", .size_bytes = kDiskBytes});
  Guest& runaway_guest = scenario.attach_new_volume(runaway);
  TaskScope load;
  load.spawn(overwrite_continually(scenario.cluster, scenario.guest, 20ms));
  for (uint32_t sector = 0; world.run(runaway_guest.wait_until_idle(2s)); sector += kWriteSectors) {
    runaway_guest.submit_request({nbd::Command::Write, sector, kWriteSectors});
    world.run_for(10ms);
  }
  uint64_t shared_bytes_max = 0;
  for (int index = 0; index < 200; ++index) {
    world.run_for(17ms);
    const DiskStatus status = *get_health(scenario).disks[0].status;
    shared_bytes_max =
        std::max(shared_bytes_max, subtract_saturating(*status.usable_bytes, status.used_bytes));
  }
  load.cancel();
  // The margin is 448 KiB. Without it, the growth takes every peak.
  EXPECT_GT(shared_bytes_max, 128 * kKiB);
  EXPECT_TRUE(scenario.verify_and_sync(scenario.guest));
}

TEST(SpacePolicyTest, GrowthIsHeldBackBeforeOverwrites) {
  ClusterOptions options = get_full_cluster_options(3);
  Scenario scenario(options, 256 * kKiB);
  ASSERT_TRUE(is_success(scenario.world.run(scenario.guest.write_sequentially(1s))));
  VolumeClient runaway(scenario.cluster, {.name = "runaway", .size_bytes = kDiskBytes});
  Guest& runaway_guest = scenario.attach_new_volume(runaway);
  ASSERT_FALSE(scenario.world.run(runaway_guest.write_sequentially(10s)));
  EXPECT_TRUE(overwrite_randomly(scenario.world, scenario.guest, 4 * kMiB, 1s));
  EXPECT_EQ(scenario.world.run(runaway_guest.get_status())->backpressure_reason, "cluster_full");
}

}  // namespace
}  // namespace firn::sim
