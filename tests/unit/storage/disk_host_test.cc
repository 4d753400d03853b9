// A disk whose superblock names another host, or none.
#include "rpc/admin_messages.h"
#include "simulation/scenarios/known_bug.h"
#include "storage/block_io.h"
#include "storage/disk_claim.h"
#include "unit/storage/storage_fixture.h"

namespace firn::storage {
namespace {

using testing::HasSubstr;

constexpr TestRecord kRecord{.extent_counter = 1};
// Exceeds the wait for an absent controller, and the retry intervals.
constexpr Duration kMoveTimeout = 25s;

struct DiskHostTest : testing::Test, TestCluster {
  DiskHostTest() {
    create_column(1);
    EXPECT_TRUE(is_success(append(0, kRecord)));
    add_server().disk.restore_snapshot(servers[0].disk.take_snapshot());
  }

  // A server reports no id for a disk that it opens in the background.
  void start_with_disk(size_t index) {
    const DiskId disk_id = read_superblock(index).disk_id;
    ASSERT_TRUE(is_success(start_server(index)));
    servers[index].disk_id = disk_id;
  }

  bool is_served(size_t index) {
    std::ignore = call(index, ProbeDiskRequest{servers[index].disk_id});  // May only reconnect.
    return is_success(verify_record(index, kRecord));
  }

  uint64_t count_writes(size_t index) { return servers[index].disk.get_counters().write_count; }
  void set_store_available(bool is_available) {
    world.get_metadata_service().set_available(is_available);
  }

  // These two have the effect of the writes to a device that both servers share.
  void copy_disk(size_t source_index, size_t target_index) {
    servers[target_index].disk.restore_snapshot(servers[source_index].disk.take_snapshot());
  }
  void copy_block(size_t source_index, size_t target_index, uint64_t offset) {
    servers[target_index].disk.write_bytes(
        offset, servers[source_index].disk.read_bytes(offset, kBlockBytes).get_span());
  }

  void stop_server(size_t index) {
    world.run(servers[index].server->stop());
    servers[index].process.kill();
  }

  Result<void> release_by_force(size_t index) {
    servers[index].process.kill();
    return world.run(release_disk_by_force(servers[index].process, "/disk0",
                                           servers[index].options.credentials.cluster_id));
  }

  // Releases the device of the running server 0 from host 1, as if both shared it.
  Result<void> release_shared_device() {
    copy_disk(0, 1);
    const auto result = start_request(release_disk_by_force(
        servers[1].process, "/disk0", servers[1].options.credentials.cluster_id));
    std::string shared_block = read_check_block(0);
    while (!result->has_value()) {
      world.run_for(10ms);
      const size_t source_index = read_check_block(1) != shared_block ? 1 : 0;
      copy_block(source_index, 1 - source_index, kDeviceCheckOffset);
      shared_block = read_check_block(0);
    }
    return **result;
  }
  std::string read_check_block(size_t index) {
    const Buffer block = servers[index].disk.read_bytes(kDeviceCheckOffset, kBlockBytes);
    return std::string(as_string_view(block.get_span()));
  }

  bool is_released(size_t index) {
    const Buffer block = servers[index].disk.read_bytes(kClaimOffset, kBlockBytes);
    return decode_envelope<DiskClaim>(block.get_span()).value_or(DiskClaim()).is_released;
  }

  void run_until_write_count(size_t index, uint64_t write_count) {
    const Duration deadline = world.get_elapsed_time() + kMoveTimeout;
    while (count_writes(index) < write_count) {
      ASSERT_LT(world.get_elapsed_time(), deadline);
      world.run_for(10ms);
    }
  }

  // Leaves the superblocks as commit 77667fd does.
  void erase_host(size_t index) {
    const Buffer block = pad_to_blocks(encode_envelope(read_superblock(index)).get_span());
    for (const uint64_t offset : kSuperblockOffsets) {
      servers[index].disk.write_bytes(offset, block.get_span());
    }
  }

  void erase_claim(size_t index) {
    for (const uint64_t offset : {kClaimOffset, kContenderOffset}) {
      servers[index].disk.write_bytes(offset, pad_to_blocks({}, kBlockBytes).get_span());
    }
  }
};

TEST_F(DiskHostTest, OwnDiskOpensWithoutTheStore) {
  set_store_available(false);
  start_with_disk(0);
  EXPECT_TRUE(is_served(0));
}

TEST_F(DiskHostTest, DiskOfAnotherHostIsUnchangedUntilTheStoreReturns) {
  stop_server(0);
  copy_disk(0, 1);
  set_store_available(false);
  start_with_disk(1);
  world.run_for(1min);
  EXPECT_EQ(count_writes(1), 0);

  set_store_available(true);
  world.run_for(kMoveTimeout);
  EXPECT_TRUE(is_served(1));
  set_store_available(false);
  start_with_disk(1);
  EXPECT_TRUE(is_served(1));
}

TEST_F(DiskHostTest, HostWithTheSameServerNameIsAnotherHost) {
  servers[1].options.server_name = servers[0].options.server_name;
  servers[1].options.host_id = 1;
  set_store_available(false);
  start_with_disk(1);
  world.run_for(1min);
  set_store_available(true);
  world.run_for(1min);
  EXPECT_EQ(count_writes(1), 0);
  EXPECT_TRUE(is_served(0));
}

TEST_F(DiskHostTest, ReleasedOwnDiskIsClaimedWithoutTheStore) {
  stop_server(0);
  ASSERT_TRUE(is_released(0));
  set_store_available(false);
  start_with_disk(0);
  EXPECT_TRUE(is_served(0));
  EXPECT_FALSE(is_released(0));
}

TEST_F(DiskHostTest, DiskOfAPausedHostWithAWriteInFlightIsNotTakenOver) {
  servers[0].disk.stall(1h);
  start_request(send_append(0, TestRecord{.extent_counter = 2}));
  world.run_for(10ms);
  servers[0].process.pause();
  start_with_disk(1);
  world.run_for(10min);
  EXPECT_EQ(count_writes(1), 0);
  servers[0].disk.stall(0s);
  servers[0].disk.corrupt_byte(kSuperblockOffsets[0]);
  servers[0].process.resume();
  ASSERT_TRUE(is_served(0));
  EXPECT_TRUE(is_success(append(0, TestRecord{.extent_counter = 3})));
}

// N1219.
TEST_F(DiskHostTest, EarlyAdditionOfAMovedDiskDoesNotAdviseErasingIt) {
  stop_server(0);
  TestServer& server = add_server();
  server.options.record_added_disk = [](const StorageDiskOptions&) { return Result<void>(); };
  server.process.get_host()
      .add_disk("/moved", 4 * kMiB)
      .restore_snapshot(servers[0].disk.take_snapshot());
  ASSERT_TRUE(is_success(start_server(2)));
  const auto reply = call(2, AddDiskRequest{.name = "moved", .path = "/moved"});
  ASSERT_TRUE(has_error_code(reply, ErrorCode::Conflict));
  EXPECT_THAT(reply.error().message, HasSubstr("shows it as missing"));
  EXPECT_THAT(reply.error().message, testing::Not(HasSubstr("zeros")));
}

TEST_F(DiskHostTest, DiskOfAnUnreachableHostIsNotTakenOver) {
  world.get_network().block_link(servers[1].process.get_host(), servers[0].process.get_host());
  start_with_disk(1);
  world.run_for(10min);
  EXPECT_EQ(count_writes(1), 0);
}

TEST_F(DiskHostTest, DiskOfACrashedHostOpensAfterTheOperatorHasReleasedIt) {
  servers[0].process.kill();
  start_with_disk(1);
  world.run_for(10min);
  EXPECT_EQ(count_writes(1), 0);
  ASSERT_TRUE(is_success(release_by_force(1)));
  start_with_disk(1);
  world.run_for(kMoveTimeout);
  EXPECT_TRUE(is_served(1));

  copy_disk(1, 0);
  const uint64_t write_count = count_writes(0);
  set_store_available(false);
  start_with_disk(0);
  world.run_for(1min);
  EXPECT_EQ(count_writes(0), write_count);
}

// N4.
TEST_F(DiskHostTest, ReleaseIsRefusedWhileAnotherHostAppends) {
  world.run_for(10s);
  for (uint32_t block_index = 1; block_index <= 4; ++block_index) {
    SCOPED_TRACE(block_index);
    copy_disk(0, 1);
    const auto result = start_request(release_disk_by_force(
        servers[1].process, "/disk0", servers[1].options.credentials.cluster_id));
    world.run_for(500ms);
    ASSERT_TRUE(is_success(append(0, TestRecord{.extent_counter = 1, .first_block = block_index})));
    world.run_for(1500ms);
    copy_disk(0, 1);
    world.run_for(5s);
    ASSERT_TRUE(result->has_value());
    EXPECT_TRUE(has_error_code(**result, ErrorCode::Conflict));
    EXPECT_EQ(count_writes(1), 0);
  }
}

// N4. The releases begin at different times between two checks of the device.
TEST_F(DiskHostTest, ReleaseIsRefusedWhileAnotherHostIsIdle) {
  world.run_for(1min);
  for (int attempt = 0; attempt < 8; ++attempt) {
    SCOPED_TRACE(attempt);
    world.run_for(700ms);
    EXPECT_TRUE(has_error_code(release_shared_device(), ErrorCode::Conflict));
    EXPECT_FALSE(is_released(1));
  }
  EXPECT_TRUE(is_served(0));
  servers[0].process.kill();
  EXPECT_TRUE(is_success(release_shared_device()));
}

TEST_F(DiskHostTest, ReleaseIsRefusedWhileAnotherHostIsPaused) {
  world.run_for(1min);
  servers[0].process.pause();
  const Result<void> released = release_shared_device();
  sim::expect_known_bug("N4", [&] { EXPECT_FALSE(released.has_value()); });
}

TEST_F(DiskHostTest, RunningHostFailsADiskThatWasReleasedByMistake) {
  world.get_network().block_link(servers[1].process.get_host(), servers[0].process.get_host());
  ASSERT_TRUE(is_success(release_by_force(1)));
  start_with_disk(1);
  world.run_for(kMoveTimeout);
  ASSERT_TRUE(is_served(1));
  copy_disk(1, 0);
  world.run_for(7s);
  EXPECT_THAT(probe_disk(0).failure, HasSubstr("by server \"server1\""));
  stop_server(0);
  EXPECT_FALSE(is_released(0));
}

TEST_F(DiskHostTest, StopReleasesTheDiskAfterItsLastWrite) {
  servers[0].disk.get_conditions().write_bytes_per_second = 32 * kKiB;
  start_request(send_append(0, TestRecord{.extent_counter = 2, .block_count = 8}));
  world.run_for(200ms);
  ASSERT_GT(servers[0].disk.get_longest_wait(), 0s);
  servers[0].disk.get_conditions().write_bytes_per_second = 0;
  world.run(servers[0].server->stop());
  ASSERT_TRUE(is_released(0));
  const uint64_t write_count = count_writes(0);
  world.run_for(1min);
  EXPECT_EQ(count_writes(0), write_count);
}

TEST_F(DiskHostTest, StopDoesNotReleaseAStalledDisk) {
  servers[0].disk.stall(1min);
  start_request(send_append(0, TestRecord{.extent_counter = 2}));
  world.run_for(10ms);
  world.run(servers[0].server->stop());
  world.run_for(2min);
  EXPECT_FALSE(is_released(0));
}

TEST_F(DiskHostTest, StopLeavesAnErasedDeviceEmpty) {
  servers[0].disk.wipe();
  stop_server(0);
  EXPECT_FALSE(is_released(0));
  EXPECT_FALSE(is_success(release_by_force(0)));
}

TEST_F(DiskHostTest, ReleasedDiskThatRefusesWritesIsReadable) {
  stop_server(0);
  servers[0].faults.fails_only_writes = true;
  start_with_disk(0);
  EXPECT_TRUE(is_served(0));
  EXPECT_THAT(probe_disk(0).failure, HasSubstr("injected write error"));
}

TEST_F(DiskHostTest, DamagedClaimIsRewrittenOnlyByItsHost) {
  servers[0].process.kill();
  servers[0].disk.corrupt_byte(kClaimOffset);
  copy_disk(0, 1);
  start_with_disk(1);
  world.run_for(1min);
  EXPECT_EQ(count_writes(1), 0);
  start_with_disk(0);
  EXPECT_TRUE(is_served(0));
  const Buffer block = servers[0].disk.read_bytes(kClaimOffset, kBlockBytes);
  EXPECT_TRUE(is_success(decode_envelope<DiskClaim>(block.get_span())));
}

// Server 0 is paused after its first or second write, and server 1 claims the disk meanwhile.
TEST_F(DiskHostTest, LoserOfARaceDoesNotOpenTheDisk) {
  stop_server(0);
  const sim::Disk::Image released_image = servers[0].disk.take_snapshot();
  copy_disk(0, 1);
  start_with_disk(1);
  world.run_for(kMoveTimeout);
  ASSERT_TRUE(is_served(1));
  set_store_available(false);
  servers[0].disk.get_conditions().latency = {100ms, 100ms};
  for (const uint64_t offset : {kClaimOffset, kContenderOffset}) {
    SCOPED_TRACE(offset);
    servers[0].process.kill();
    servers[0].disk.restore_snapshot(released_image);
    const uint64_t write_count = count_writes(0) + (offset == kClaimOffset ? 1 : 2);
    const auto started = start_request(create_server(0));
    ASSERT_NO_FATAL_FAILURE(run_until_write_count(0, write_count));
    copy_block(1, 0, offset);
    world.run_for(1min);
    ASSERT_TRUE(started->has_value());
    start_with_disk(0);
    world.run_for(1min);
    EXPECT_EQ(count_writes(0), write_count);
  }
}

TEST_F(DiskHostTest, DeviceThatAnotherHostIsFormattingIsUnchanged) {
  servers[1].disk.wipe();
  copy_block(0, 1, kClaimOffset);
  ASSERT_TRUE(is_success(start_server(1)));
  world.run_for(1min);
  EXPECT_EQ(count_writes(1), 0);
  ASSERT_TRUE(is_success(release_by_force(1)));
  ASSERT_TRUE(is_success(start_server(1)));
  EXPECT_NE(servers[1].disk_id, 0);
}

TEST_F(DiskHostTest, StartingHostDoesNotOpenADiskThatWasTakenOverSinceItsInspection) {
  set_store_available(false);  // The start waits for it between the inspection and the opening.
  const auto started = start_request(create_server(0));
  world.run_for(1s);
  ASSERT_FALSE(started->has_value());
  servers[0].process.pause();
  set_store_available(true);
  ASSERT_TRUE(is_success(release_by_force(1)));
  start_with_disk(1);
  world.run_for(kMoveTimeout);
  ASSERT_TRUE(is_served(1));
  copy_disk(1, 0);
  const uint64_t write_count = count_writes(0);
  set_store_available(false);
  servers[0].process.resume();
  world.run_for(1min);
  EXPECT_EQ(count_writes(0), write_count);
}

TEST_F(DiskHostTest, DiskOfAnEarlierReleaseOnAnotherHostNeedsTheOperator) {
  world.run_for(5s);
  stop_server(0);
  copy_disk(0, 1);
  erase_host(1);  // The released claim is outdated.
  start_with_disk(1);
  world.run_for(10min);
  EXPECT_EQ(count_writes(1), 0);
  ASSERT_TRUE(is_success(release_by_force(1)));
  start_with_disk(1);
  world.run_for(kMoveTimeout);
  EXPECT_TRUE(is_served(1));
}

TEST_F(DiskHostTest, HealthyWritesAddNoReadsOfTheSuperblock) {
  const auto count_reads = [&] { return servers[0].disk.get_counters().read_count; };
  const uint64_t read_count = count_reads();
  const uint64_t write_count = count_writes(0);
  world.run_for(52s);
  ASSERT_GE(count_writes(0), write_count + 10);
  EXPECT_EQ(count_reads(), read_count + 10);  // One per periodic check.
}

TEST_F(DiskHostTest, DiskOfAnEarlierReleaseGainsItsHostAcrossPowerLosses) {
  servers[0].process.kill();
  erase_host(0);
  erase_claim(0);
  const sim::Disk::Image old_image = servers[0].disk.take_snapshot();
  set_store_available(false);
  start_with_disk(0);
  EXPECT_FALSE(is_served(0));
  set_store_available(true);

  bool has_started = false;
  for (Duration delay = 0us; !has_started; delay += 100us) {
    servers[0].process.kill();
    servers[0].disk.restore_snapshot(old_image);
    const auto started = start_request(create_server(0));
    world.run_for(delay);
    has_started = started->has_value();
    cancel_requests();
    servers[0].process.get_host().lose_power();
    start_with_disk(0);
    ASSERT_TRUE(is_served(0));
    ASSERT_EQ(read_superblock(0).host, DiskHost{"server0"});
  }
}

}  // namespace
}  // namespace firn::storage
