// Known bugs on disks that are nearly full. The README lists those that are still expected to fail.
#include <gmock/gmock.h>

#include <cstring>

#include "simulation/cluster/snapshot_client.h"
#include "simulation/scenarios/full_cluster.h"
#include "simulation/scenarios/known_bug.h"

namespace firn::sim {
namespace {

class KnownSpaceTest : public testing::Test, protected Scenario {
 protected:
  explicit KnownSpaceTest(const ClusterOptions& options = get_full_cluster_options(3))
      : Scenario(options, 8 * kMiB) {}

  Result<void> run_request(const GuestRequest& request) {
    guest.submit_request(request);
    return world.run(guest.wait_until_idle(1min));
  }

  // The filler's last write keeps waiting, so it takes any space that becomes free.
  void fill_disks() {
    Guest& filler_guest = attach_new_volume(filler);
    ASSERT_FALSE(world.run(filler_guest.write_sequentially(20s)));
    ASSERT_EQ(world.run(filler_guest.get_status())->backpressure_reason, "cluster_full");
  }

  VolumeClient filler{cluster, {.name = "filler", .size_bytes = cluster.get_options().disk_bytes}};
};

// A Guest cannot write zeros together with data, so this test has a connection of its own.
TEST_F(KnownSpaceTest, PageWithABlockOfZerosIsRewritten) {
  constexpr uint32_t kPageBytes = 16 * kKiB;
  const CreateVolumeRequest creation{.name = "database", .size_bytes = kMiB};
  ASSERT_TRUE(is_success(world.run(cluster.call_controller(creation))));
  Node& agent = get_agent(1);
  const auto attachment = world.run(cluster.call(agent, AttachVolumeRequest{"database"})).value();
  Process& process = *agent.guest_process;
  const auto connection =
      world.run(NbdConnection::connect(process, attachment.socket_path, attachment.export_name))
          .value();
  const auto write_page = [&](uint64_t page_index, size_t zero_bytes) {
    Buffer page = Buffer::allocate_zeroed(kPageBytes);
    std::memset(page.data(), 1, kPageBytes - zero_bytes);
    connection->send_request({nbd::Command::Write, 0, 1, page_index * kPageBytes, kPageBytes},
                             page);
    const auto reply = world.run(run_with_timeout(process, 1min, connection->receive_reply()));
    return reply && reply->status == nbd::Status::Ok;
  };
  ASSERT_TRUE(write_page(0, 0));
  ASSERT_TRUE(write_page(1, 4 * kKiB));
  ASSERT_NO_FATAL_FAILURE(fill_disks());
  ASSERT_TRUE(write_page(0, 0));
  EXPECT_TRUE(write_page(1, 4 * kKiB));  // N1185.
}

TEST_F(KnownSpaceTest, DataThatIsNewerThanTheLastSnapshotIsOverwritten) {
  const GuestRequest first_write{nbd::Command::Write, kSectorsPerMiB, kWriteSectors};
  const GuestRequest last_write{nbd::Command::Write, 3 * kSectorsPerMiB, kWriteSectors};
  ASSERT_TRUE(is_success(run_request({nbd::Command::Write, 0, kWriteSectors})));
  SnapshotClient snapshot(cluster, volume, "nightly");
  ASSERT_TRUE(is_success(world.run(snapshot.create_snapshot())));
  // The first write shares an extent with the snapshot's data, and the last one does not.
  ASSERT_TRUE(is_success(run_request(first_write)));
  ASSERT_TRUE(is_success(run_request({nbd::Command::Write, 2 * kSectorsPerMiB, kSectorsPerMiB})));
  ASSERT_TRUE(is_success(run_request(last_write)));
  ASSERT_NO_FATAL_FAILURE(fill_disks());
  ASSERT_TRUE(is_success(run_request(last_write)));
  EXPECT_TRUE(is_success(run_request(first_write)));  // N1186.
}

// N1620. Together, the volumes replace more data in retained extents than the write pool holds.
TEST_F(KnownSpaceTest, OverwritesAfterSnapshotsReturnTheirSpaceToTheWritePool) {
  constexpr uint32_t kVolumeCount = 32;
  constexpr uint32_t kNewWriteCount = 8;
  const GuestRequest neighbour_write{nbd::Command::Write, 0, kSectorsPerMiB / 2};
  ASSERT_TRUE(is_success(run_request(neighbour_write)));
  std::deque<VolumeClient> clients;
  const auto write_blocks = [&](Guest& writer, uint32_t first_index, uint32_t count) {
    for (uint32_t index = first_index; index < first_index + count; ++index) {
      writer.submit_request({nbd::Command::Write, index * kWriteSectors, kWriteSectors});
    }
    return is_success(world.run(writer.wait_until_idle(1min)));
  };
  for (uint32_t index = 0; index < kVolumeCount; ++index) {
    const CreateVolumeRequest request{.name = fmt::format("guest{}", index), .size_bytes = kMiB};
    Guest& writer = attach_new_volume(clients.emplace_back(cluster, request));
    ASSERT_TRUE(write_blocks(writer, kNewWriteCount, 2));
    SnapshotClient snapshot(cluster, clients.back(), "nightly");
    ASSERT_TRUE(is_success(world.run(snapshot.create_snapshot())));
    ASSERT_TRUE(write_blocks(writer, 0, kNewWriteCount));
    ASSERT_TRUE(is_success(world.run(writer.sync_volume())));
  }
  ASSERT_NO_FATAL_FAILURE(fill_disks());
  // Later rounds replace data that a sweep has copied together with that of the snapshot.
  for (uint32_t round = 0; round < 4; ++round) {
    for (VolumeClient& client : clients) {
      ASSERT_TRUE(
          write_blocks(*client.get_guest(), round % 2 * kNewWriteCount / 2, kNewWriteCount / 2))
          << "round " << round;
    }
    ASSERT_TRUE(is_success(run_request(neighbour_write))) << "round " << round;
  }
  for (VolumeClient& client : clients) {
    EXPECT_TRUE(verify_and_sync(*client.get_guest()));
  }
}

TEST_F(KnownSpaceTest, GuestWithAWaitingWriteFreesItsOwnSpace) {
  for (uint32_t index = 0; index < 4; ++index) {
    ASSERT_TRUE(
        is_success(run_request({nbd::Command::Write, index * kSectorsPerMiB, kSectorsPerMiB})));
  }
  ASSERT_NO_FATAL_FAILURE(fill_disks());
  ASSERT_FALSE(run_request({nbd::Command::Write, 4 * kSectorsPerMiB, kSectorsPerMiB / 4}));
  EXPECT_TRUE(is_success(run_request({nbd::Command::Trim, 0, 4 * kSectorsPerMiB})));  // K12.
}

class KnownLargeWriteTest : public KnownSpaceTest {
 protected:
  static constexpr uint32_t kLargeWriteSectors = 6 * kSectorsPerMiB;

  static ClusterOptions get_options() {
    ClusterOptions options = get_full_cluster_options(3);
    options.volume.undurable_bytes_max = kLargeWriteSectors * kSectorBytes;
    return options;
  }

  KnownLargeWriteTest() : KnownSpaceTest(get_options()) {}

  void SetUp() override {
    ASSERT_TRUE(is_success(run_request({nbd::Command::Write, 0, kLargeWriteSectors})));
  }
};

TEST_F(KnownLargeWriteTest, OverwriteCompletesOnFullDisks) {
  ASSERT_NO_FATAL_FAILURE(fill_disks());
  ASSERT_TRUE(is_success(run_request({nbd::Command::Write, 0, kWriteSectors})));
  expect_known_bug("N203", [&] {
    EXPECT_TRUE(is_success(run_request({nbd::Command::Write, 0, kLargeWriteSectors})));
  });
}

TEST_F(KnownLargeWriteTest, WriteThatAddsLessThanTheWritableBytesCompletes) {
  Guest& filler_guest = attach_new_volume(filler);
  for (uint32_t sector = 0; get_health(*this).space.writable_bytes > 8 * kMiB; sector += 512) {
    filler_guest.submit_request({nbd::Command::Write, sector, 512});
    ASSERT_TRUE(is_success(world.run(filler_guest.wait_until_idle(20s))));
    ASSERT_TRUE(is_success(world.run(filler_guest.sync_volume())));
  }
  world.run_for(10s);
  ASSERT_GT(get_health(*this).space.writable_bytes, kLargeWriteSectors * kSectorBytes);
  // Only its last 8 sectors are new.
  EXPECT_TRUE(is_success(run_request({nbd::Command::Write, 8, kLargeWriteSectors})));  // N1104.
}

// The server states that it is full, and so never has to refuse a write.
TEST(KnownFileSystemTest, WritesContinueBesideAServerThatStatesAFullFileSystem) {
  FileSystem file_system{.capacity_bytes = kGiB};
  Scenario scenario(Scenario::get_default_options(3));
  Node& server = scenario.get_server(0);
  server.disks[0]->set_file_system(file_system);
  scenario.guest.submit_request({nbd::Command::Write, 0, kWriteSectors});
  ASSERT_TRUE(scenario.verify_and_sync(scenario.guest));
  scenario.world.run_for(10s);
  file_system.foreign_bytes = file_system.get_free_bytes() - (512 * kKiB);
  Cluster::kill_node(server);
  scenario.cluster.start_node(server);
  scenario.world.run_for(10s);
  EXPECT_TRUE(is_success(scenario.world.run(scenario.guest.write_sequentially(1min))));  // N1112.
}

// A label lists the volume's last 16 attachments, and a disk has 1 KiB per possible column.
TEST(LabelSpaceTest, AttachHistoryLeavesSpaceForTheLabelOfANewVolume) {
  Scenario scenario(get_full_cluster_options(3));
  World& world = scenario.world;
  Cluster& cluster = scenario.cluster;
  const uint32_t volume_count = get_health(scenario).disks[0].status.value().column_count_max / 2;
  const auto create_volume = [&](uint32_t index) {
    const CreateVolumeRequest request{.name = fmt::format("volume{}", index), .size_bytes = kMiB};
    return is_success(world.run(cluster.call_controller(request, 1min)));
  };
  for (uint32_t index = 0; index < volume_count; ++index) {
    ASSERT_TRUE(create_volume(index));
  }
  for (uint32_t count = 0; count < 16 * volume_count; ++count) {
    const std::string name = fmt::format("volume{}", count % volume_count);
    Node& agent = scenario.get_agent(1);
    ASSERT_TRUE(is_success(world.run(cluster.call(agent, AttachVolumeRequest{name}))));
    ASSERT_TRUE(is_success(world.run(cluster.call(agent, DetachVolumeRequest{name, true}))));
  }
  world.run_for(10s);
  EXPECT_TRUE(create_volume(volume_count));  // N1215.
}

// Equal volumes that are overwritten randomly at a fixed rate.
class KnownCleaningTest : public testing::Test, protected Scenario {
 protected:
  static ClusterOptions get_options() {
    ClusterOptions options = get_full_cluster_options(3);
    options.disk_bytes = 96 * kMiB;
    options.volume.space_slack_bytes = 16 * kMiB;
    options.volume.checkpoint_bytes_min = 8 * kMiB;
    options.volume.undurable_bytes_max = 16 * kMiB;
    options.server.extent_blocks = 128;
    return options;
  }

  KnownCleaningTest() : Scenario(get_options()) {}

  void add_filled_volumes(size_t volume_count, uint64_t size_bytes) {
    for (size_t index = 0; index < volume_count; ++index) {
      const CreateVolumeRequest request{.name = fmt::format("volume{}", index),
                                        .size_bytes = size_bytes};
      Guest& new_guest = attach_new_volume(volumes_.emplace_back(cluster, request));
      ASSERT_TRUE(is_success(world.run(new_guest.write_sequentially(20s))));
    }
    world.run_for(10s);
  }

  // Returns the longest write in seconds. The overwrites take `load_share` of the disks' bandwidth.
  double measure_latency_max(uint64_t disk_bytes_per_second, double load_share, Duration duration) {
    for (size_t index = 0; index < 3; ++index) {
      get_server(index).disks[0]->get_conditions().write_bytes_per_second = disk_bytes_per_second;
    }
    world.run_for(5s);
    const auto interval = std::chrono::ceil<Duration>(std::chrono::duration<double>(
        kWriteSectors * kSectorBytes / (load_share * static_cast<double>(disk_bytes_per_second))));
    for (VolumeClient& client : volumes_) {
      client.get_guest()->take_latency_max();
    }
    for (int64_t index = 0; index < duration / interval; ++index) {
      Guest& writer = *volumes_[index % volumes_.size()].get_guest();
      const uint32_t block = world.draw_integer(0, (writer.get_sector_count() / kWriteSectors) - 1);
      writer.submit_request({nbd::Command::Write, block * kWriteSectors, kWriteSectors});
      world.run_for(interval);
    }
    Duration latency_max{};
    for (VolumeClient& client : volumes_) {
      EXPECT_TRUE(is_success(world.run(client.get_guest()->wait_until_idle(10min))));
      latency_max = std::max(latency_max, client.get_guest()->take_latency_max());
    }
    return to_seconds(latency_max);
  }

 private:
  std::deque<VolumeClient> volumes_;
};

TEST_F(KnownCleaningTest, OverwritesKeepTheirRateAfterNewDataHasFilledTheDisks) {
  ASSERT_NO_FATAL_FAILURE(add_filled_volumes(4, 16 * kMiB));
  VolumeClient filler(cluster, {.name = "filler", .size_bytes = 32 * kMiB});
  ASSERT_FALSE(world.run(attach_new_volume(filler).write_sequentially(20s)));
  const double latency_max = measure_latency_max(20'000'000, 0.1, 10s);
  expect_known_bug("N1022", [&] { EXPECT_LT(latency_max, 1); }, /*is_strict=*/false);
}

}  // namespace
}  // namespace firn::sim
