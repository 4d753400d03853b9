// A quiet volume beside one that saturates the connections of their agent thread.
#include <deque>
#include <numeric>

#include "base/random.h"
#include "format/map_page.h"
#include "simulation/scenarios/scenario.h"

namespace firn::sim {
namespace {

// Returns the longest time that one of `request_count` sequential small requests took, up to 1 s.
Duration measure_latency(World& world, Guest& guest, int request_count) {
  guest.take_latency_max();
  for (int index = 0; index < request_count; ++index) {
    const bool is_write = index % 2 == 0;
    guest.submit_request({is_write ? nbd::Command::Write : nbd::Command::Read, 0, 8, is_write});
    if (!world.run(guest.wait_until_idle(1s))) {
      return 1s;
    }
  }
  return guest.take_latency_max();
}

TEST(NeighbourTest, BacklogOfOneVolumeDoesNotDelayAnother) {
  ClusterOptions options = Scenario::get_default_options(4);
  options.disk_bytes = 8 * kGiB;
  options.volume.undurable_bytes_max = 32 * kMiB;
  Scenario scenario(options, 4 * kMiB, FlushMode::Durable);
  World& world = scenario.world;
  VolumeClient busy_volume(scenario.cluster, {.name = "busy", .size_bytes = 16 * kMiB});
  Guest& busy_guest = scenario.attach_new_volume(busy_volume);
  // One connection then carries about 60 MB/s.
  world.get_network().get_conditions().latency = {2ms, 2100us};
  const Duration latency_alone = measure_latency(world, scenario.guest, 100);

  busy_volume.start_workloads({.queue_depth = 32,
                               .burst_interval = {100us, 200us},
                               .burst_requests_max = 64,
                               .small_sectors_max = 256,
                               .read_probability = 0,
                               .zero_probability = 0,
                               .control_interval = {1h, 1h}});
  world.run_for(500ms);
  const Duration latency_beside = measure_latency(world, scenario.guest, 50);
  EXPECT_GT(world.run(busy_guest.get_status()).value().undurable_bytes, 16 * kMiB);
  EXPECT_LE(to_seconds(latency_beside), 2 * to_seconds(latency_alone));

  busy_volume.stop_workloads();
  EXPECT_TRUE(scenario.verify_and_sync(busy_guest));
}

// Starts 16 MiB of reads in which each sector is a fragment. Returns the size of the requests that
// the agent sends before any disk answers, which is proportional to the fragments in flight.
uint64_t measure_request_bytes_in_flight(uint32_t read_sector_count) {
  Scenario scenario(Scenario::get_default_options(3));
  World& world = scenario.world;
  Guest& guest = scenario.guest;
  for (uint32_t end_sector = read_sector_count; end_sector > 0; --end_sector) {
    guest.submit_request({nbd::Command::Write, end_sector - 1, 1});
  }
  EXPECT_TRUE(scenario.verify_and_sync(guest));
  for (size_t index = 0; index < 3; ++index) {
    for (const auto& disk : scenario.get_server(index).disks) {
      disk->stall(10ms);
    }
  }
  const Host& host = scenario.get_agent(0).get_host();
  const uint64_t earlier_bytes = world.get_network().get_sent_bytes(host);
  for (uint32_t count = 0; count < 16 * kSectorsPerMiB; count += read_sector_count) {
    guest.submit_request({nbd::Command::Read, 0, read_sector_count});
  }
  world.run_for(5ms);
  const uint64_t sent_bytes = world.get_network().get_sent_bytes(host) - earlier_bytes;
  EXPECT_TRUE(is_success(world.run(guest.wait_until_idle(30s))));
  return sent_bytes;
}

TEST(NeighbourTest, SmallReadsOfManyFragmentsShareTheLimitOfLargeReads) {
  const uint64_t large_read_bytes = measure_request_bytes_in_flight(kSectorsPerMiB);
  EXPECT_GT(large_read_bytes, 0);
  EXPECT_LE(measure_request_bytes_in_flight(kSectorsPerMiB / 8), 2 * large_read_bytes);
}

Task<> keep_requests_in_flight(Guest& guest, GuestRequest request, size_t depth) {
  while (true) {
    while (guest.get_pending_count() < depth) {
      guest.submit_request(request);
    }
    co_await guest.get_change_condition().wait();
  }
}

class ThreadShareTest : public testing::TestWithParam<uint64_t> {};

// The thread is slower than the network and the disks.
TEST_P(ThreadShareTest, BusyVolumesGetEqualBytesWhateverTheirDepthAndRequestSize) {
  SeededRandom random(GetParam());
  ClusterOptions options = Scenario::get_default_options(4);
  options.disk_bytes = 8 * kGiB;
  options.volume.work_slice = 5us + Duration(random.generate_below(40'000));
  options.volume.simulated_time_factor = 100;
  Scenario scenario(options);
  World& world = scenario.world;
  std::deque<VolumeClient> volumes;
  std::vector<Guest*> guests(2 + random.generate_below(3));
  for (Guest*& guest : guests) {
    const CreateVolumeRequest request{.name = fmt::format("busy{}", volumes.size()),
                                      .size_bytes = 4 * kMiB};
    guest = &scenario.attach_new_volume(volumes.emplace_back(scenario.cluster, request));
  }
  TaskScope loads;
  for (Guest* guest : guests) {
    const uint32_t sector_count = 128U << random.generate_below(3);
    loads.spawn(keep_requests_in_flight(*guest, {nbd::Command::Write, 0, sector_count},
                                        size_t{4} << random.generate_below(4)));
  }
  // A write that waited behind the others' requests would take more than 24 ms.
  const Duration quiet_latency = measure_latency(world, scenario.guest, 20);
  EXPECT_LE(to_seconds(quiet_latency), 0.005);
  world.run_for(1s);
  std::vector<double> written_bytes;
  written_bytes.reserve(guests.size());
  for (Guest* guest : guests) {
    written_bytes.push_back(
        static_cast<double>(world.run(guest->get_status()).value().written_bytes));
  }
  EXPECT_GE(std::ranges::min(written_bytes), 0.8 * std::ranges::max(written_bytes));
  EXPECT_NEAR(std::accumulate(written_bytes.begin(), written_bytes.end(), 0.0), 28e6, 8e6);
  loads.cancel();
  for (Guest* guest : guests) {
    EXPECT_TRUE(scenario.verify_and_sync(*guest));
  }
}

INSTANTIATE_TEST_SUITE_P(RandomSettings, ThreadShareTest, testing::Range<uint64_t>(1, 7));

TEST(NeighbourTest, BacklogOfReadsLeavesWritesTheirRate) {
  ClusterOptions options = Scenario::get_default_options(4);
  options.volume.simulated_time_factor = 100;
  Scenario scenario(options);
  Guest& guest = scenario.guest;
  guest.submit_request({nbd::Command::Write, 0, 128});
  EXPECT_TRUE(scenario.verify_and_sync(guest));
  // These take the thread for about 0.5 s.
  constexpr size_t kReadCount = 256;
  for (size_t index = 0; index < kReadCount; ++index) {
    guest.submit_request({nbd::Command::Read, 0, 128});
  }
  for (uint32_t index = 0; index < 32; ++index) {
    guest.submit_request({nbd::Command::Write, 1024, 128});
  }
  scenario.world.run_for(200ms);
  EXPECT_EQ(scenario.world.run(guest.get_status()).value().written_bytes, 33 * 64 * kKiB);
  EXPECT_GT(guest.get_pending_count(), kReadCount / 2);
  EXPECT_TRUE(scenario.verify_and_sync(guest));
}

TEST(NeighbourTest, WritesAboveTheMemoryShareTakeTurnsInTheWriteBuffers) {
  ClusterOptions options = Scenario::get_default_options(4);
  options.disk_bytes = 8 * kGiB;
  options.volume.memory_budget = std::make_shared<MemoryBudget>(0);
  Scenario scenario(options);
  std::deque<VolumeClient> volumes;
  std::array<Guest*, 3> guests{};
  for (Guest*& guest : guests) {
    const CreateVolumeRequest request{.name = fmt::format("busy{}", volumes.size()),
                                      .size_bytes = 20 * kMiB};
    guest = &scenario.attach_new_volume(volumes.emplace_back(scenario.cluster, request));
  }
  for (Guest* guest : guests) {
    guest->submit_request({nbd::Command::Write, 0, 20 * kSectorsPerMiB});
  }
  uint64_t peak_bytes = 0;
  for (int step = 0; step < 200; ++step) {
    uint64_t buffer_bytes = 0;
    for (Guest* guest : guests) {
      buffer_bytes += scenario.world.run(guest->get_status()).value().buffer_memory_bytes;
    }
    peak_bytes = std::max(peak_bytes, buffer_bytes);
    scenario.world.run_for(5ms);
  }
  EXPECT_GE(peak_bytes, 20 * kMiB);
  EXPECT_LE(peak_bytes, MemoryBudget::kOverdraftBytes);
  for (Guest* guest : guests) {
    EXPECT_EQ(guest->get_pending_count(), 0);
  }
}

TEST(NeighbourTest, LightWriterReturnsItsBufferToAFullFileSystem) {
  ClusterOptions options = Scenario::get_default_options(4);
  options.disk_bytes = 8 * kGiB;
  Scenario scenario(options, 16 * kMiB);
  VolumeClient other_volume(scenario.cluster, {.name = "other", .size_bytes = 16 * kMiB});
  Guest& other_guest = scenario.attach_new_volume(other_volume);
  scenario.get_agent(0).get_host().get_shared_memory().set_capacity(28 * kMiB);
  scenario.guest.submit_request({nbd::Command::Write, 0, 16 * kSectorsPerMiB});
  ASSERT_TRUE(is_success(scenario.world.run(scenario.guest.wait_until_idle(10s))));

  other_guest.submit_request({nbd::Command::Write, 0, 16 * kSectorsPerMiB});
  for (int step = 0; step < 4; ++step) {
    scenario.guest.submit_request({nbd::Command::Write, 0, 32});
    scenario.world.run_for(500ms);
  }
  EXPECT_EQ(other_guest.get_pending_count(), 0);
  EXPECT_EQ(scenario.guest.get_pending_count(), 0);
}

TEST(NeighbourTest, TrimOfAFragmentedMapRunsInSlices) {
  constexpr uint32_t kPageCount = 2;
  constexpr uint32_t kFragmentsPerPage = 1024;
  ClusterOptions options = Scenario::get_default_options(4);
  options.volume.simulated_time_factor = 100;
  Scenario scenario(options, kPageCount * kPageSectors * kSectorBytes);
  World& world = scenario.world;
  Guest& guest = scenario.guest;
  for (uint32_t sector = 0; sector < guest.get_sector_count();
       sector += kPageSectors / kFragmentsPerPage) {
    guest.submit_request({nbd::Command::Write, sector, 1});
  }
  ASSERT_TRUE(scenario.verify_and_sync(guest));

  guest.submit_request({nbd::Command::Trim, 0, kPageCount * kPageSectors});
  guest.submit_request({nbd::Command::Write, 8, 8, true});
  bool is_saved_between_pages = false;
  for (int step = 0; step < 200; ++step) {
    const VolumeStatus status = world.run(guest.get_status()).value();
    is_saved_between_pages |= status.live_bytes == kFragmentsPerPage * kSectorBytes &&
                              status.durable_epoch == status.acknowledged_epoch;
    guest.submit_request({nbd::Command::Read, (step % kPageCount) * kPageSectors, 64});
    world.run_for(1ms);
  }
  EXPECT_TRUE(is_saved_between_pages);
  EXPECT_TRUE(scenario.verify_and_sync(guest));
  EXPECT_EQ(world.run(guest.get_status()).value().live_bytes, 8 * kSectorBytes);
  EXPECT_TRUE(scenario.verify_recovery());
}

TEST(InvalidRequestTest, IsChargedToTheThreadAndToTheRateLimit) {
  constexpr int kRequestCount = 2000;
  for (const uint64_t request_rate : {0, 1000}) {
    ClusterOptions options = Scenario::get_default_options(3);
    options.volume.simulated_time_factor = 100;
    Scenario scenario(options);
    World& world = scenario.world;
    CreateVolumeRequest request{.name = "faulty", .size_bytes = kMiB};
    request.rate_limits.requests.sustained_rate = request_rate;
    ASSERT_TRUE(is_success(world.run(scenario.cluster.call_controller(request))));
    Node& agent = scenario.get_agent(0);
    const auto attachment =
        world.run(scenario.cluster.call(agent, AttachVolumeRequest{.name = "faulty"})).value();
    const auto connection =
        world
            .run(NbdConnection::connect(*agent.guest_process, attachment.socket_path,
                                        attachment.export_name))
            .value();
    const Duration start_time = world.get_elapsed_time();
    for (int index = 0; index < kRequestCount; ++index) {
      connection->send_request({.command = nbd::Command::Trim, .offset = kGiB, .size = 512});
    }
    for (int index = 0; index < kRequestCount; ++index) {
      ASSERT_EQ(world.run(connection->receive_reply()).value().status, nbd::Status::Invalid);
    }
    // Each request costs 100 times 1 µs.
    EXPECT_GT(to_seconds(world.get_elapsed_time() - start_time), request_rate == 0 ? 0.15 : 0.9);
  }
}

}  // namespace
}  // namespace firn::sim
