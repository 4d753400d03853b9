// Block maps that are larger than the agent's memory limit, or are read after the attach.
#include "format/map_page.h"
#include "simulation/scenarios/scenario.h"

namespace firn::sim {
namespace {

constexpr uint64_t kVolumeBytes = 32 * kMiB;
constexpr uint32_t kPageCount = kVolumeBytes / kSectorBytes / kPageSectors;

ClusterOptions get_paging_options(uint64_t memory_limit_bytes) {
  ClusterOptions options = Scenario::get_default_options(3);
  options.volume.memory_budget = std::make_shared<MemoryBudget>(memory_limit_bytes);
  options.volume.eager_map_bytes_max = 0;
  options.volume.map_change_bytes_max = 4 * kKiB;
  options.volume.space_slack_bytes = 0;
  options.volume.busy_space_ratio = 1.4;
  options.volume.checkpoint_bytes_min = 256 * kKiB;
  return options;
}

// Writes single even sectors, so that no two fragments join.
void scatter_writes(Scenario& scenario, uint32_t write_count) {
  World& world = scenario.world;
  for (uint32_t count = 1; count <= write_count; ++count) {
    const auto sector =
        static_cast<uint32_t>((world.draw_integer(0, kPageCount - 1) * kPageSectors) +
                              (2 * world.draw_integer(0, (kPageSectors / 2) - 1)));
    scenario.guest.submit_request({nbd::Command::Write, sector, 1});
    if (count % 64 == 0) {
      scenario.guest.submit_request({nbd::Command::Read, sector - (sector % 16), 16});
      EXPECT_TRUE(is_success(world.run(scenario.guest.wait_until_idle(5s))));
      world.run_for(2ms);
    }
  }
}

TEST(MapPagingTest, ScatteredSectorsStayWithinMemoryLimit) {
  constexpr uint64_t kLimitBytes = 96 * kKiB;
  Scenario scenario(get_paging_options(kLimitBytes), kVolumeBytes);
  scatter_writes(scenario, 40'000);
  scenario.world.run_for(20s);
  const VolumeStatus status = scenario.world.run(scenario.guest.get_status()).value();
  const uint64_t full_map_bytes = status.live_bytes / kSectorBytes * sizeof(Fragment);
  ASSERT_GT(full_map_bytes, 3 * kLimitBytes / 2);
  EXPECT_LE(status.map_memory_bytes, kLimitBytes);
  EXPECT_GT(status.map_load_count, 0);
  EXPECT_GT(status.cleaned_bytes, 0);
  EXPECT_LE(status.stored_bytes, status.live_bytes * 13 / 10);
  EXPECT_TRUE(scenario.verify_recovery());
}

TEST(MapPagingTest, UnreadablePageFailsOnlyItsReads) {
  Scenario scenario(get_paging_options(kGiB), kVolumeBytes);
  World& world = scenario.world;
  scenario.guest.submit_request({nbd::Command::Write, 0, 8});
  ASSERT_TRUE(is_success(world.run(scenario.guest.wait_until_idle(1s))));
  ASSERT_TRUE(is_success(world.run(scenario.volume.detach_volume())));
  // So far only page 0 is stored.
  for (size_t index = 0; index < 3; ++index) {
    Disk& disk = *scenario.get_server(index).disks[0];
    for (const uint64_t offset : disk.list_written_offsets()) {
      if (as_string_view(disk.read_bytes(offset, Disk::kBlockBytes).get_span())
              .starts_with("FMAP")) {
        disk.corrupt_byte(offset + 20);
      }
    }
  }
  Node& agent = scenario.get_agent(1);
  const std::string name = scenario.volume.get_volume().name;
  const auto attachment =
      world.run(scenario.cluster.call(agent, AttachVolumeRequest{name})).value();
  const auto connection =
      world
          .run(NbdConnection::connect(*agent.guest_process, attachment.socket_path,
                                      attachment.export_name))
          .value();
  for (const uint64_t page_index : {0, 1}) {
    connection->send_request({.command = nbd::Command::Read,
                              .offset = page_index * kPageSectors * kSectorBytes,
                              .size = kSectorBytes});
    EXPECT_EQ(world.run(connection->receive_reply())->status == nbd::Status::Ok, page_index != 0);
  }
  world.run_for(1min);
  const auto status = world.run(scenario.cluster.call(agent, GetVolumeStatusRequest{name})).value();
  EXPECT_TRUE(status.map_counting);
  // The data that only the unreadable page refers to is still there for a repaired disk.
  EXPECT_GE(status.stored_bytes, 8 * kSectorBytes);
}

}  // namespace
}  // namespace firn::sim
