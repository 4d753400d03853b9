// A disk whose superblock names another host, or none.
#include "storage/block_io.h"
#include "storage/disk_opener.h"
#include "unit/storage/storage_fixture.h"

namespace firn::storage {
namespace {

using testing::HasSubstr;

constexpr TestRecord kRecord{.extent_counter = 1};
// Exceeds the wait for an absent controller, kTakeoverDelay and the retry intervals.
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

  // Has the effect of a write to a device that both servers share.
  void copy_superblocks(size_t source_index, size_t target_index) {
    for (const uint64_t offset : kSuperblockOffsets) {
      servers[target_index].disk.write_bytes(
          offset, servers[source_index].disk.read_bytes(offset, kBlockBytes).get_span());
    }
  }

  void wait_for_takeover(size_t index) {
    const Duration deadline = world.get_elapsed_time() + kMoveTimeout;
    while (count_writes(index) < kSuperblockOffsets.size()) {
      ASSERT_LT(world.get_elapsed_time(), deadline);
      world.run_for(10ms);
    }
    world.run_for(10ms);
  }
};

TEST_F(DiskHostTest, OwnDiskOpensWithoutTheStore) {
  set_store_available(false);
  start_with_disk(0);
  EXPECT_TRUE(is_served(0));
}

TEST_F(DiskHostTest, DiskOfAnotherHostIsUnchangedUntilTheStoreReturns) {
  servers[0].process.kill();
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

TEST_F(DiskHostTest, UnreachableHostStopsBeforeItsJournalIsOpened) {
  world.get_network().block_link(servers[1].process.get_host(), servers[0].process.get_host());
  start_with_disk(1);
  ASSERT_NO_FATAL_FAILURE(wait_for_takeover(1));
  copy_superblocks(1, 0);
  world.run_for(kTakeoverDelay - 1s);
  EXPECT_THAT(probe_disk(0).failure, HasSubstr("by server \"server1\""));
  EXPECT_EQ(count_writes(1), kSuperblockOffsets.size());
  world.run_for(2s);
  EXPECT_TRUE(is_served(1));
}

TEST_F(DiskHostTest, InterruptedTakeoverWaitsAgain) {
  servers[0].process.kill();
  start_with_disk(1);
  ASSERT_NO_FATAL_FAILURE(wait_for_takeover(1));
  set_store_available(false);
  start_with_disk(1);
  world.run_for(1min);
  EXPECT_EQ(count_writes(1), kSuperblockOffsets.size());
  set_store_available(true);
  world.run_for(kMoveTimeout);
  EXPECT_TRUE(is_served(1));
}

TEST_F(DiskHostTest, TakeoverEndsIfThePreviousHostOpensTheDiskAgain) {
  servers[0].process.kill();
  start_with_disk(1);
  ASSERT_NO_FATAL_FAILURE(wait_for_takeover(1));
  copy_superblocks(0, 1);
  world.run_for(1min);
  EXPECT_EQ(count_writes(1), kSuperblockOffsets.size());
}

TEST_F(DiskHostTest, StartingHostDoesNotOpenADiskThatWasTakenOverSinceItsInspection) {
  set_store_available(false);  // The start waits for it between the inspection and the opening.
  const auto started = start_request(create_server(0));
  world.run_for(1s);
  ASSERT_FALSE(started->has_value());
  servers[0].process.pause();
  set_store_available(true);
  start_with_disk(1);
  world.run_for(kMoveTimeout);
  ASSERT_TRUE(is_served(1));
  copy_superblocks(1, 0);
  const uint64_t write_count = count_writes(0);
  set_store_available(false);
  servers[0].process.resume();
  world.run_for(1min);
  EXPECT_EQ(count_writes(0), write_count);
}

TEST_F(DiskHostTest, PausedHostDoesNotWriteAfterATakeover) {
  servers[0].process.pause();
  start_with_disk(1);
  world.run_for(kMoveTimeout);
  ASSERT_TRUE(is_served(1));
  copy_superblocks(1, 0);
  const uint64_t write_count = count_writes(0);
  servers[0].process.resume();
  std::ignore = call(0, ProbeDiskRequest{servers[0].disk_id});  // May only reconnect.
  EXPECT_FALSE(is_success(append(0, TestRecord{.extent_counter = 2})));
  world.run_for(1min);
  EXPECT_EQ(count_writes(0), write_count);
}

TEST_F(DiskHostTest, PausedHostWritesAgainWithoutATakeover) {
  servers[0].process.pause();
  world.run_for(kMoveTimeout);
  servers[0].disk.corrupt_byte(kSuperblockOffsets[0]);
  servers[0].process.resume();
  ASSERT_TRUE(is_served(0));
  EXPECT_TRUE(is_success(append(0, TestRecord{.extent_counter = 2})));
}

TEST_F(DiskHostTest, HostWithASlowRecoveryDoesNotWriteAfterATakeover) {
  servers[0].process.kill();
  start_with_disk(1);
  world.run_for(kMoveTimeout);
  ASSERT_TRUE(is_served(1));
  set_store_available(false);
  const uint64_t write_count = count_writes(0);
  const uint64_t read_count = servers[0].disk.get_counters().read_count;
  servers[0].disk.get_conditions().latency = {4s, 4s};
  start_request(create_server(0));
  // The inspection reads both copies, and the opening one. The fourth read is of the journal.
  while (servers[0].disk.get_counters().read_count < read_count + 4) {
    world.run_for(10ms);
  }
  copy_superblocks(1, 0);
  world.run_for(5min);
  EXPECT_EQ(count_writes(0), write_count);
}

TEST_F(DiskHostTest, SecondCopyOfTheSuperblockDoesNotPermitWrites) {
  servers[0].process.pause();
  start_with_disk(1);
  world.run_for(kMoveTimeout);
  ASSERT_TRUE(is_served(1));
  const uint64_t offset = kSuperblockOffsets[0];
  servers[0].disk.write_bytes(offset, servers[1].disk.read_bytes(offset, kBlockBytes).get_span());
  const uint64_t write_count = count_writes(0);
  servers[0].process.resume();
  world.run_for(1min);
  EXPECT_EQ(count_writes(0), write_count);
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
  const Buffer old_block = pad_to_blocks(encode_envelope(read_superblock(0)).get_span());
  for (const uint64_t offset : kSuperblockOffsets) {
    servers[0].disk.write_bytes(offset, old_block.get_span());
  }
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
