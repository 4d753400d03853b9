// Cleaning modes and policies under sustained overwrites.
#include "format/block.h"
#include "simulation/scenarios/scenario.h"

namespace firn::sim {
namespace {

constexpr uint32_t kWriteSectors = 32;

ClusterOptions get_cleaning_options(CleaningMode mode, size_t server_count = 3) {
  ClusterOptions options = Scenario::get_default_options(server_count);
  options.volume.cleaning = mode;
  options.volume.busy_space_ratio = 1.4;
  options.volume.space_slack_bytes = 0;
  options.volume.checkpoint_bytes_min = 512 * kKiB;
  return options;
}

// Writes the volume's size `pass_count` times, with `hot_probability` to its first tenth.
VolumeStatus overwrite_volume(Scenario& scenario, uint32_t pass_count, double hot_probability = 0) {
  World& world = scenario.world;
  const uint32_t block_count = scenario.guest.get_sector_count() / kWriteSectors;
  for (uint32_t count = 1; count <= pass_count * block_count; ++count) {
    const uint32_t end_index = world.draw_boolean(hot_probability) ? block_count / 10 : block_count;
    const auto index = static_cast<uint32_t>(world.draw_integer(0, end_index - 1));
    scenario.guest.submit_request({nbd::Command::Write, index * kWriteSectors, kWriteSectors});
    if (count % 4 == 0) {
      EXPECT_TRUE(is_success(world.run(scenario.guest.wait_until_idle(1s))));
      world.run_for(2ms);
    }
  }
  return world.run(scenario.guest.get_status()).value();
}

// The agent still moves the data of each extent that has less than one block of it, but no whole
// write.
bool is_cleaned_on_servers(const VolumeStatus& status) {
  return status.compacted_bytes > 0 &&
         status.cleaned_bytes - status.compacted_bytes < kWriteSectors * kSectorBytes;
}

void fill_volume(Scenario& scenario) {
  EXPECT_TRUE(is_success(scenario.world.run(scenario.guest.write_sequentially(1s))));
}

// Overwrites the volume `pass_count` times at random, with `depth` requests in flight.
void saturate_volume(Scenario& scenario, uint32_t pass_count, uint32_t depth) {
  World& world = scenario.world;
  const uint32_t block_count = scenario.guest.get_sector_count() / kWriteSectors;
  for (uint32_t count = 1; count <= pass_count * block_count; ++count) {
    const auto index = static_cast<uint32_t>(world.draw_integer(0, block_count - 1));
    scenario.guest.submit_request({nbd::Command::Write, index * kWriteSectors, kWriteSectors});
    if (count % depth == 0) {
      ASSERT_TRUE(is_success(world.run(scenario.guest.wait_until_idle(5s))));
    }
  }
}

// Counts the status samples in which writes wait for the cleaner.
Task<> count_backlog_samples(Scenario& scenario, uint32_t& sample_count) {
  while (true) {
    const Result<VolumeStatus> status = co_await scenario.guest.get_status();
    sample_count += status && status->backpressure_reason == "cleaner_backlog" ? 1 : 0;
    co_await scenario.cluster.get_client().sleep_for(10ms);
  }
}

// Like saturate_volume(), and expects that the writes outrun the cleaner.
void outrun_cleaner(Scenario& scenario, uint32_t pass_count, uint32_t depth) {
  uint32_t backlog_sample_count = 0;
  TaskScope sampler;
  sampler.spawn(count_backlog_samples(scenario, backlog_sample_count));
  saturate_volume(scenario, pass_count, depth);
  EXPECT_GT(backlog_sample_count, 0);
}

TEST(CleanerBacklogTest, WritesDoNotWaitForTheRetryIntervalOfCheckpoints) {
  Scenario scenario(get_cleaning_options(CleaningMode::Server), 16 * kMiB);
  fill_volume(scenario);
  saturate_volume(scenario, 4, 1);
  const Duration longest_wait = scenario.guest.take_latency_max();
  // The lower bound shows that the writes outran the cleaner.
  EXPECT_GT(longest_wait, 5ms);
  EXPECT_LT(longest_wait, 100ms);
  EXPECT_TRUE(scenario.verify_recovery());
}

TEST(CleanerBacklogTest, WritesOnASaturatedLinkDoNotWaitForAllUndurableData) {
  ClusterOptions options = get_cleaning_options(CleaningMode::Agent);
  options.volume.busy_space_ratio = 2;
  options.volume.space_slack_bytes = 8 * kMiB;
  options.volume.undurable_bytes_max = 8 * kMiB;
  options.volume.record_payload_bytes_max = 32 * kKiB;
  Scenario scenario(options, 16 * kMiB);
  fill_volume(scenario);
  scenario.world.get_network().set_send_rate(scenario.get_agent(0).get_host(), 16 * kMiB);
  saturate_volume(scenario, 2, 8);
  scenario.guest.take_latency_max();
  outrun_cleaner(scenario, 6, 8);
  // The link needs 0.5 s for undurable_bytes_max.
  EXPECT_LT(to_seconds(scenario.guest.take_latency_max()), 0.5);
  EXPECT_TRUE(scenario.verify_recovery());
}

TEST(CleanerBacklogTest, CopiesThroughTheAgentOverlapOnSlowLinks) {
  ClusterOptions options = get_cleaning_options(CleaningMode::Agent);
  options.volume.record_payload_bytes_max = 7 * kKiB;
  options.volume.space_slack_bytes = 4 * kMiB;
  options.volume.undurable_bytes_max = 4 * kMiB;
  options.volume.busy_space_ratio = 2;
  options.disk_bytes = 512 * kMiB;
  Scenario scenario(options, 32 * kMiB);
  fill_volume(scenario);
  saturate_volume(scenario, 2, 8);
  scenario.world.get_network().get_conditions() = {.latency = {14ms, 15ms},
                                                   .socket_buffer_bytes = 16 * kMiB};
  const Duration start_time = scenario.world.get_elapsed_time();
  outrun_cleaner(scenario, 1, 8);
  // In simulated time. With 16 records in flight, it takes 4.8 s.
  EXPECT_LT(to_seconds(scenario.world.get_elapsed_time() - start_time), 3.2);
  EXPECT_TRUE(scenario.verify_recovery());
}

Task<> rewrite_first_sector(Scenario& scenario, Duration interval) {
  while (true) {
    scenario.guest.submit_request({nbd::Command::Write, 0, 1});
    co_await scenario.cluster.get_client().sleep_for(interval);
  }
}

TEST(CleanerBacklogTest, VictimsOfASaturatedDiskDoNotDelayThoseOfOtherColumns) {
  ClusterOptions options = get_cleaning_options(CleaningMode::Server, 12);
  options.server.extent_blocks = 8;
  Scenario scenario(options, 32 * kMiB);
  fill_volume(scenario);
  ASSERT_TRUE(scenario.verify_and_sync(scenario.guest));
  scenario.get_server(0).disks[0]->get_conditions().write_bytes_per_second = 3'000'000;
  // Half of every extent becomes garbage at once, so cleaning is urgent.
  for (uint32_t sector = 0; sector < scenario.guest.get_sector_count(); sector += kWriteSectors) {
    scenario.guest.submit_request({nbd::Command::Trim, sector, kWriteSectors / 2});
  }
  TaskScope writer;
  writer.spawn(rewrite_first_sector(scenario, 2ms));
  scenario.world.run_for(700ms);
  // If victims are selected regardless of the queues, it is 3.3 to 5.5 MiB.
  EXPECT_GT(scenario.world.run(scenario.guest.get_status())->compacted_bytes, 6 * kMiB);
  writer.cancel();
  EXPECT_TRUE(scenario.verify_recovery());
}

TEST(CleanerBacklogTest, ScarceSpaceIsFreedInProportionToFastWrites) {
  ClusterOptions options = get_cleaning_options(CleaningMode::Server, 6);
  options.disk_bytes = 32 * kMiB;
  Scenario scenario(options, 32 * kMiB);
  World& world = scenario.world;
  fill_volume(scenario);
  const auto write_for = [&](Duration duration) {
    for (int64_t count = 0; count < duration / 1ms; ++count) {
      scenario.guest.submit_request({nbd::Command::Write, 0, kWriteSectors});
      world.run_for(1ms);
    }
    return world.run(scenario.guest.get_status()).value().cleaned_bytes;
  };
  const uint64_t previous_bytes = write_for(300ms);
  // Each victim then copies as much as it frees.
  for (uint32_t sector = 0; sector < scenario.guest.get_sector_count(); sector += kWriteSectors) {
    scenario.guest.submit_request({nbd::Command::Trim, sector, kWriteSectors / 2});
  }
  const uint64_t cleaned_bytes = write_for(200ms) - previous_bytes;
  // The writes have 3.1 MiB, and freeing their own garbage copies nothing.
  EXPECT_GT(cleaned_bytes, 256 * kKiB);
  EXPECT_LT(cleaned_bytes, 2 * kMiB);
  EXPECT_TRUE(scenario.verify_recovery());
}

TEST(CleaningModeTest, AutoCompactsOnlyLargeVolumesOnServers) {
  for (const uint64_t size_bytes : {1 * kMiB, 4 * kMiB}) {
    Scenario scenario(get_cleaning_options(CleaningMode::Auto), size_bytes);
    fill_volume(scenario);
    const VolumeStatus status = overwrite_volume(scenario, 2);
    EXPECT_GT(status.cleaned_bytes, 0);
    if (size_bytes == kMiB) {
      EXPECT_EQ(status.compacted_bytes, 0);
    } else {
      EXPECT_TRUE(is_cleaned_on_servers(status));
    }
    EXPECT_TRUE(scenario.verify_recovery());
  }
}

TEST(CleaningModeTest, CorruptMemberFallsBackToAgent) {
  Scenario scenario(get_cleaning_options(CleaningMode::Server));
  fill_volume(scenario);
  ASSERT_TRUE(scenario.verify_and_sync(scenario.guest));
  Disk& disk = *scenario.get_server(0).disks[0];
  const std::vector<uint64_t> offsets = disk.list_written_offsets();
  // The metadata is outside this range.
  for (size_t index = offsets.size() / 3; index < offsets.size() * 2 / 3; ++index) {
    disk.corrupt_byte(offsets[index]);
  }
  const VolumeStatus status = overwrite_volume(scenario, 2);
  // More than the victims that are smaller than a block account for.
  EXPECT_GT(status.cleaned_bytes - status.compacted_bytes, 16 * kKiB);
  EXPECT_TRUE(scenario.verify_recovery());
}

TEST(CleaningModeTest, CompactionThatOneMemberDeclinesDoesNotCount) {
  Scenario scenario(get_cleaning_options(CleaningMode::Server));
  fill_volume(scenario);
  ASSERT_TRUE(scenario.verify_and_sync(scenario.guest));
  scenario.get_server(0).disks[0]->get_conditions().read_error_probability = 1;
  for (uint32_t sector = 0; sector < scenario.guest.get_sector_count();
       sector += 4 * kWriteSectors) {
    scenario.guest.submit_request({nbd::Command::Trim, sector, 3 * kWriteSectors});
  }
  VolumeStatus status;
  for (int count = 0; count < 1000 && status.cleaned_bytes == 0; ++count) {
    scenario.world.run_for(10ms);
    status = scenario.world.run(scenario.guest.get_status()).value();
  }
  EXPECT_GT(status.cleaned_bytes, 0);
  EXPECT_EQ(status.compacted_bytes, 0);
}

TEST(CleaningModeTest, StalledColumnIsCleanedThroughAgent) {
  Scenario scenario(get_cleaning_options(CleaningMode::Server, 6));
  fill_volume(scenario);
  const VolumeStatus before = overwrite_volume(scenario, 2);
  ASSERT_TRUE(is_cleaned_on_servers(before));
  scenario.get_server(0).disks[0]->stall(1min);
  const VolumeStatus after = overwrite_volume(scenario, 6);
  EXPECT_GT(after.cleaned_bytes - after.compacted_bytes, 64 * kKiB);
  EXPECT_GT(after.compacted_bytes, before.compacted_bytes);
  scenario.get_server(0).disks[0]->stall(0s);
  EXPECT_TRUE(scenario.verify_recovery());
}

TEST(CleaningModeTest, ColumnWithAJoiningMemberIsCleanedOnServers) {
  ClusterOptions options = get_cleaning_options(CleaningMode::Server, 4);
  options.server.repair_bytes_per_second = 16 * kKiB;
  options.controller.missing_timeout = options.controller.lost_grace_period = 1s;
  Scenario scenario(options);
  fill_volume(scenario);
  ASSERT_TRUE(scenario.verify_and_sync(scenario.guest));
  const auto count_joining_members = [&] {
    size_t member_count = 0;
    for (const VolumeRecord& record : scenario.cluster.list_records<VolumeRecord>()) {
      for (const ColumnMembership& column : record.columns) {
        member_count += column.count_members(MemberState::Joining);
      }
    }
    return member_count;
  };
  Cluster::cut_power(scenario.get_server(0));
  scenario.world.run_for(10s);
  ASSERT_GT(count_joining_members(), 0);
  const VolumeStatus before = overwrite_volume(scenario, 1);
  const VolumeStatus after = overwrite_volume(scenario, 2);
  ASSERT_GT(count_joining_members(), 0);
  const uint64_t compacted_bytes = after.compacted_bytes - before.compacted_bytes;
  EXPECT_GT(compacted_bytes, (after.cleaned_bytes - before.cleaned_bytes) * 9 / 10);
  EXPECT_TRUE(scenario.verify_recovery());
}

TEST(CleaningModeTest, AutoCompactsASmallVolumeThatIsWrittenFast) {
  Scenario scenario(get_cleaning_options(CleaningMode::Auto), kMiB);
  fill_volume(scenario);
  saturate_volume(scenario, 400, 64);
  EXPECT_GT(scenario.world.run(scenario.guest.get_status())->compacted_bytes, 0);
  EXPECT_TRUE(scenario.verify_recovery());
}

// Compaction would give each victim a whole block, which leaves the new extents as sparse.
TEST(CleaningModeTest, VictimsSmallerThanABlockArePackedTogether) {
  constexpr uint32_t kStrideSectors = 512;  // One extent.
  Scenario scenario(get_cleaning_options(CleaningMode::Server), 8 * kMiB);
  fill_volume(scenario);
  for (uint32_t sector = 0; sector < scenario.guest.get_sector_count(); sector += kStrideSectors) {
    scenario.guest.submit_request({nbd::Command::Trim, sector + 1, kStrideSectors - 1});
    ASSERT_TRUE(is_success(scenario.world.run(scenario.guest.wait_until_idle(1s))));
  }
  scenario.world.run_for(1min);
  const VolumeStatus settled = scenario.world.run(scenario.guest.get_status()).value();
  EXPECT_EQ(settled.live_bytes, 8 * kMiB / kStrideSectors);
  EXPECT_GE(settled.cleaned_bytes, settled.live_bytes / 2);
  EXPECT_LE(settled.cleaned_bytes, 2 * settled.live_bytes);
  EXPECT_EQ(settled.compacted_bytes, 0);
  scenario.world.run_for(1min);
  EXPECT_EQ(scenario.world.run(scenario.guest.get_status())->cleaned_bytes, settled.cleaned_bytes);
  EXPECT_TRUE(scenario.verify_recovery());
}

TEST(CleaningPolicyTest, CostBenefitCopiesLessThanGreedyUnderSkewedWrites) {
  const auto count_cleaned_bytes = [](CleaningPolicy policy) {
    ClusterOptions options = get_cleaning_options(CleaningMode::Server);
    options.volume.cleaning_policy = policy;
    Scenario scenario(options, 24 * kMiB);
    fill_volume(scenario);
    return overwrite_volume(scenario, 4, 0.9).cleaned_bytes;
  };
  EXPECT_LT(count_cleaned_bytes(CleaningPolicy::CostBenefit),
            count_cleaned_bytes(CleaningPolicy::Greedy) * 9 / 10);
}

}  // namespace
}  // namespace firn::sim
