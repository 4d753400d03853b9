// Many equal, small volumes whose garbage fills the disks at the same time.
#include "simulation/scenarios/full_cluster.h"

namespace firn::sim {
namespace {

struct SmallVolumeLoad {
  size_t volume_count = 0;
  uint64_t volume_bytes = 0;
  double bandwidth_share = 0;  // Of the disks, which the overwrites take without any cleaning.
};

class SmallVolumesTest : public testing::TestWithParam<SmallVolumeLoad>, protected Scenario {
 protected:
  static constexpr uint64_t kDiskBytesPerSecond = 5'000'000;

  static ClusterOptions get_options() {
    ClusterOptions options = get_full_cluster_options(3);
    options.disk_bytes = 96 * kMiB;
    options.volume.space_slack_bytes = 16 * kMiB;
    options.volume.checkpoint_bytes_min = 8 * kMiB;
    options.volume.undurable_bytes_max = 16 * kMiB;
    options.server.extent_blocks = 128;
    return options;
  }

  SmallVolumesTest() : Scenario(get_options()) {}

  void SetUp() override {
    for (size_t index = 0; index < GetParam().volume_count; ++index) {
      const CreateVolumeRequest request{.name = fmt::format("volume{}", index),
                                        .size_bytes = GetParam().volume_bytes};
      Guest& new_guest = attach_new_volume(volumes.emplace_back(cluster, request));
      ASSERT_TRUE(is_success(world.run(new_guest.write_sequentially(20s))));
    }
    world.run_for(10s);
    for (size_t index = 0; index < 3; ++index) {
      get_server(index).disks[0]->get_conditions().write_bytes_per_second = kDiskBytesPerSecond;
    }
    world.run_for(5s);
  }

  std::deque<VolumeClient> volumes;
};

TEST_P(SmallVolumesTest, KeepWritingWhenTheirGarbageFillsTheDisks) {
  const auto interval = std::chrono::ceil<Duration>(std::chrono::duration<double>(
      kWriteSectors * kSectorBytes / (GetParam().bandwidth_share * kDiskBytesPerSecond)));
  for (VolumeClient& client : volumes) {
    client.get_guest()->take_latency_max();
  }
  const int64_t write_count = 28s / interval;
  for (int64_t index = 0; index < write_count; ++index) {
    Guest& writer = *volumes[index % volumes.size()].get_guest();
    const uint32_t block = world.draw_integer(0, (writer.get_sector_count() / kWriteSectors) - 1);
    writer.submit_request({nbd::Command::Write, block * kWriteSectors, kWriteSectors});
    world.run_for(interval);
  }
  Duration latency_max{};
  for (VolumeClient& client : volumes) {
    ASSERT_TRUE(is_success(world.run(client.get_guest()->wait_until_idle(10min))));
    latency_max = std::max(latency_max, client.get_guest()->take_latency_max());
  }
  EXPECT_LT(to_seconds(latency_max), 1);
}

INSTANTIATE_TEST_SUITE_P(Loads, SmallVolumesTest,
                         testing::Values(SmallVolumeLoad{40, kMiB, 0.3},
                                         SmallVolumeLoad{40, kMiB, 0.45},
                                         SmallVolumeLoad{10, 4 * kMiB, 0.4},
                                         SmallVolumeLoad{16, 4 * kMiB, 0.12}));

}  // namespace
}  // namespace firn::sim
