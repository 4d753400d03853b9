// A read fills its caller's memory on a read thread, but never after it was cancelled.
#include "agent/ownership.h"
#include "simulation/scenarios/scenario.h"
#include "simulation/sim/worker_loop.h"
#include "volume/volume.h"

namespace firn::sim {
namespace {

TEST(ReadOutputTest, ACancelledReadChangesNoMemory) {
  constexpr size_t kServerCount = 3;
  Scenario scenario(Scenario::get_default_options(kServerCount));
  World& world = scenario.world;
  ASSERT_TRUE(is_success(world.run(scenario.volume.detach_volume())));
  Process& process = world.add_process("reader");
  MetadataStore& metadata = process.get_metadata_store();
  const RpcCredentials& credentials = scenario.cluster.get_client_credentials();
  RpcClient rpc(process, credentials);
  DiskClient disks(process, metadata, rpc);
  disks.start_read_workers({1, [&process] { return create_worker_loop(process); }}, credentials);
  const VolumeOptions options;
  WorkScheduler scheduler(process, options.work_slice);
  const VolumeId volume_id = scenario.volume.read_record().id;
  const VolumeRecord record = world.run(claim_generation(metadata, "volume", volume_id)).value();
  Volume volume({process, metadata, disks, options, scheduler}, record,
                WriteBuffer::create(process, "/buffer", volume_id, 2, options).value());
  ASSERT_TRUE(is_success(world.run(volume.recover())));
  const Buffer content = Buffer::allocate(kMiB);
  std::ranges::fill(content.get_span(), 9);
  ASSERT_TRUE(is_success(world.run(volume.write(0, content, true, kSoleConnectionId))));
  ASSERT_TRUE(is_success(world.run(volume.drain())));

  std::vector<uint8_t> memory(kMiB);
  const std::array<ScatterList::Segment, 2> segments{std::span(memory).subspan(1000),
                                                     std::span(memory).first(1000)};
  const ScatterList output(segments, kMiB);
  // The first reads open the connections of the read thread.
  for (int count = 0; count < 10; ++count) {
    EXPECT_TRUE(world.run(volume.read(0, kMiB, nullptr, output)).value().empty());
    EXPECT_EQ(std::ranges::count(memory, 9), std::ssize(memory));
    std::ranges::fill(memory, 0);
  }
  // The second delay is long enough for hedges.
  for (const Duration delay : {100us, 100'000us}) {
    for (size_t index = 0; index < kServerCount; ++index) {
      scenario.get_server(index).process.pause();
    }
    const Result<Buffer> result =
        world.run(run_with_timeout(process, delay, volume.read(0, kMiB, nullptr, output)));
    EXPECT_TRUE(has_error_code(result, ErrorCode::Timeout));
    EXPECT_GT(disks.get_traffic(volume_id).outstanding_bytes, 0U);
    for (size_t index = 0; index < kServerCount; ++index) {
      scenario.get_server(index).process.resume();
    }
    world.run_for(1s);
    EXPECT_EQ(disks.get_traffic(volume_id).outstanding_bytes, 0U);
    EXPECT_EQ(std::ranges::count(memory, 0), std::ssize(memory));
  }
}

}  // namespace
}  // namespace firn::sim
