// Writes that contain zero blocks.
#include "simulation/scenarios/scenario.h"

namespace firn::sim {
namespace {

constexpr uint32_t kBlockSize = WritePayload::kZeroBlockBytes;
constexpr uint32_t kWriteBytes = 4 * kMiB;
constexpr uint32_t kLimitedWriteBytes = 256 * kKiB;  // Within the credit of idle disks.

// Block `index` is zero if `index % 3 == value % 3`.
Buffer make_payload(uint8_t value) {
  Buffer payload = Buffer::allocate(kWriteBytes);
  for (size_t index = 0; index < kWriteBytes / kBlockSize; ++index) {
    std::ranges::fill(payload.get_span().subspan(index * kBlockSize, kBlockSize),
                      index % 3 == value % 3U ? 0 : value);
  }
  return payload;
}

// One NBD connection to a volume that has no history checker.
struct ZeroWriteScenario : Scenario {
  explicit ZeroWriteScenario(const ClusterOptions& options) : Scenario(options) {
    FIRN_CHECK(world.run(
        cluster.call_controller(CreateVolumeRequest{.name = "data", .size_bytes = 64 * kMiB})));
    attach_and_connect(get_agent(0));
  }

  void attach_and_connect(Node& agent) {
    const auto attachment =
        world.run(cluster.call(agent, AttachVolumeRequest{.name = "data", .force = true})).value();
    connection = world
                     .run(NbdConnection::connect(*agent.guest_process, attachment.socket_path,
                                                 attachment.export_name))
                     .value();
  }

  void send_write(uint64_t offset, const Buffer& payload) const {
    connection->send_request({.command = nbd::Command::Write,
                              .offset = offset,
                              .size = static_cast<uint32_t>(payload.size())},
                             payload);
  }

  Result<NbdReply> receive_reply() {
    return world.run(run_with_timeout(cluster.get_client(), 10s, connection->receive_reply()));
  }

  VolumeStatus sync_volume(Node& agent) {
    FIRN_CHECK(world.run(cluster.call(agent, SyncVolumeRequest{.name = "data"})));
    return world.run(cluster.call(agent, GetVolumeStatusRequest{"data"})).value();
  }

  std::unique_ptr<NbdConnection> connection;
};

TEST(ZeroWriteTest, MixedWriteIsAtomicAcrossPowerLoss) {
  std::set<bool> outcomes;
  for (Duration delay = 100us; delay < 1s; delay = delay * 3 / 2) {
    ZeroWriteScenario scenario(Scenario::get_default_options(6));
    scenario.send_write(0, make_payload(1));
    ASSERT_TRUE(is_success(scenario.receive_reply()));
    scenario.sync_volume(scenario.get_agent(0));
    scenario.send_write(0, make_payload(2));
    scenario.world.run_for(delay);
    scenario.connection.reset();
    Cluster::cut_power(scenario.get_agent(0));

    scenario.attach_and_connect(scenario.get_agent(1));
    scenario.connection->send_request({.command = nbd::Command::Read, .size = kWriteBytes});
    const Buffer content = scenario.receive_reply().value().data;
    const bool has_survived = content.data()[0] == 2;
    outcomes.insert(has_survived);
    const Buffer expected = make_payload(has_survived ? 2 : 1);
    ASSERT_TRUE(std::ranges::equal(content.get_span(), expected.get_span()));
    ASSERT_EQ(scenario.sync_volume(scenario.get_agent(1)).live_bytes,
              kWriteBytes - std::ranges::count(expected.get_span(), 0));
  }
  EXPECT_EQ(outcomes.size(), 2);
}

TEST(ZeroWriteTest, ZerosBeyondTheFreeSpaceDoNotWait) {
  ClusterOptions options = Scenario::get_default_options(3);
  options.disk_bytes = 20 * kMiB;
  ZeroWriteScenario scenario(options);
  scenario.send_write(0, make_payload(1));
  ASSERT_TRUE(is_success(scenario.receive_reply()));
  for (const uint64_t offset : {uint64_t{0}, 32 * kMiB}) {
    scenario.send_write(offset, Buffer::allocate_zeroed(32 * kMiB));
    ASSERT_TRUE(is_success(scenario.receive_reply()));
  }
  const VolumeStatus status = scenario.sync_volume(scenario.get_agent(0));
  EXPECT_EQ(status.live_bytes, 0);
  EXPECT_EQ(status.written_bytes, kWriteBytes + (64 * kMiB));
}

// Stalls all disks, and repeats `send_request` until a reply fails to arrive. Each request must
// cover kLimitedWriteBytes.
void expect_byte_limit_holds(const std::function<void(ZeroWriteScenario&)>& send_request) {
  ClusterOptions options = Scenario::get_default_options(3);
  options.volume.undurable_bytes_max = 8 * kMiB;
  ZeroWriteScenario scenario(options);
  Node& agent = scenario.get_agent(0);
  for (size_t index = 0; index < 3; ++index) {
    scenario.get_server(index).disks[0]->get_conditions().latency = {3s, 3s};
  }
  uint64_t acknowledged_bytes = 0;
  for (; acknowledged_bytes <= options.volume.undurable_bytes_max;
       acknowledged_bytes += kLimitedWriteBytes) {
    send_request(scenario);
    if (!scenario.world.run(run_with_timeout(scenario.cluster.get_client(), 100ms,
                                             scenario.connection->receive_reply()))) {
      break;
    }
  }
  EXPECT_GE(acknowledged_bytes, options.volume.undurable_bytes_max / 2);
  EXPECT_LE(acknowledged_bytes, options.volume.undurable_bytes_max);
  const auto status =
      scenario.world.run(scenario.cluster.call(agent, GetVolumeStatusRequest{"data"}));
  EXPECT_EQ(status.value().undurable_bytes, acknowledged_bytes);
}

TEST(ZeroWriteTest, ZeroBlocksOfAWriteCountTowardsTheByteLimit) {
  for (const size_t data_bytes : {0U, kBlockSize}) {
    Buffer payload = Buffer::allocate_zeroed(kLimitedWriteBytes);
    std::ranges::fill(payload.get_span().first(data_bytes), 1);
    expect_byte_limit_holds([&](ZeroWriteScenario& scenario) { scenario.send_write(0, payload); });
  }
}

TEST(ZeroWriteTest, ZeroingsAndTrimsCountTowardsTheByteLimit) {
  for (const nbd::Command command : {nbd::Command::WriteZeroes, nbd::Command::Trim}) {
    expect_byte_limit_holds([&](ZeroWriteScenario& scenario) {
      scenario.connection->send_request({.command = command, .size = kLimitedWriteBytes});
    });
  }
}

}  // namespace
}  // namespace firn::sim
