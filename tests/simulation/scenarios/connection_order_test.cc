// Which requests pass a write that waits for space.
#include "simulation/scenarios/scenario.h"

namespace firn::sim {
namespace {

constexpr uint32_t kBlockSize = 64 * kKiB;
constexpr uint64_t kSharedBytes = 48 * kMiB;

// The first connection grows a volume until its write at `blocked_offset` waits for space.
class ConnectionOrderTest : public testing::Test, public Scenario {
 protected:
  static ClusterOptions get_options() {
    ClusterOptions options = get_default_options(3);
    options.disk_bytes = 20 * kMiB;
    options.server.extent_blocks = 16;
    options.volume.undurable_bytes_max = 512 * kKiB;
    return options;
  }

  ConnectionOrderTest() : Scenario(get_options()) {
    FIRN_CHECK(world.run(cluster.call_controller(
        CreateVolumeRequest{.name = "shared", .size_bytes = kSharedBytes})));
    const AttachVolumeRequest request{.name = "shared", .max_connections = 2};
    const auto attachment = world.run(cluster.call(get_agent(0), request)).value();
    for (std::unique_ptr<NbdConnection>* connection : {&first, &second}) {
      *connection = world
                        .run(NbdConnection::connect(*get_agent(0).guest_process,
                                                    attachment.socket_path, attachment.export_name))
                        .value();
    }
    first_receiver.spawn(receive_replies(*first));
    tasks.spawn(receive_replies(*second));
    while (completes(send_write(*first, blocked_offset, 1))) {
      blocked_offset += kBlockSize;
    }
    EXPECT_EQ(world.run(cluster.call(get_agent(0), GetVolumeStatusRequest{"shared"}))
                  .value()
                  .backpressure_reason,
              "cluster_full");
  }

  Task<> receive_replies(NbdConnection& connection) {
    while (true) {
      Result<NbdReply> reply = co_await connection.receive_reply();
      FIRN_CHECK(reply && reply->status == nbd::Status::Ok);
      replies.emplace(reply->cookie, reply->data);
    }
  }

  // Returns the cookie.
  uint64_t send_request(NbdConnection& connection, nbd::Command command, uint64_t offset,
                        uint32_t size, Buffer payload = {}) {
    connection.send_request(
        {.command = command, .cookie = next_cookie, .offset = offset, .size = size},
        std::move(payload));
    return next_cookie++;
  }

  uint64_t send_write(NbdConnection& connection, uint64_t offset, uint8_t value,
                      uint32_t size = kBlockSize) {
    Buffer payload = Buffer::allocate(size);
    std::ranges::fill(payload.get_span(), value);
    return send_request(connection, nbd::Command::Write, offset, size, std::move(payload));
  }

  bool completes(uint64_t cookie) {
    for (Duration elapsed{}; elapsed < 10s && !replies.contains(cookie); elapsed += 5ms) {
      world.run_for(5ms);
    }
    return replies.contains(cookie);
  }

  int read_value(uint64_t offset) {
    const uint64_t cookie = send_request(*second, nbd::Command::Read, offset, kSectorBytes);
    return completes(cookie) ? replies.at(cookie).data()[0] : -1;
  }

  void close_first_connection() {
    first_receiver.cancel();
    first.reset();
  }

  std::unique_ptr<NbdConnection> first;
  std::unique_ptr<NbdConnection> second;
  std::map<uint64_t, Buffer> replies;  // By cookie.
  uint64_t next_cookie = 0;
  uint64_t blocked_offset = 0;
  TaskScope first_receiver;
  TaskScope tasks;
};

TEST_F(ConnectionOrderTest, ATrimThatFreesMoreFollowsTheWaitingWrite) {
  const uint64_t write_cookie = next_cookie - 1;
  ASSERT_TRUE(completes(send_request(*second, nbd::Command::Trim, 0, kSharedBytes)));
  EXPECT_TRUE(completes(write_cookie));
  EXPECT_EQ(read_value(0), 0);
  EXPECT_EQ(read_value(blocked_offset), 0);
  EXPECT_TRUE(completes(send_write(*second, blocked_offset, 2)));
}

// Together, the trims free less than the waiting write adds. One range is trimmed twice.
TEST_F(ConnectionOrderTest, OnlyReadsPassAWaitingWrite) {
  const std::array cookies{send_request(*first, nbd::Command::Trim, blocked_offset, kBlockSize),
                           send_request(*first, nbd::Command::Flush, 0, 0),
                           send_write(*second, 0, 2),
                           send_request(*second, nbd::Command::Trim, kMiB, kBlockSize * 3 / 4),
                           send_request(*second, nbd::Command::Trim, kMiB, kBlockSize * 3 / 4),
                           send_request(*second, nbd::Command::Flush, 0, 0)};
  for (const uint64_t cookie : cookies) {
    EXPECT_FALSE(completes(cookie)) << cookie;
  }
  EXPECT_EQ(read_value(0), 1);
  EXPECT_EQ(read_value(kMiB), 1);

  close_first_connection();
  ASSERT_TRUE(completes(cookies.back()));
  EXPECT_EQ(read_value(0), 2);
  EXPECT_EQ(read_value(kMiB), 0);
  EXPECT_EQ(read_value(blocked_offset), 0);
}

TEST_F(ConnectionOrderTest, AWriteDoesNotPassAWriteThatItOverlaps) {
  send_write(*first, 0, 2);
  world.run_for(10ms);
  const uint64_t later_cookie = send_write(*second, 0, 3, kSectorBytes);
  EXPECT_FALSE(completes(later_cookie));
  EXPECT_EQ(read_value(0), 1);
}

}  // namespace
}  // namespace firn::sim
