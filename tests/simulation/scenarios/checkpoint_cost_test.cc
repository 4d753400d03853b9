// What checkpoints and lone commits write to the devices.
#include <gmock/gmock.h>

#include <map>

#include "agent/ownership.h"
#include "rpc/peer_messages.h"
#include "simulation/scenarios/scenario.h"
#include "volume/checkpoint/checkpoint_loader.h"
#include "volume/checkpoint/directory_writer.h"
#include "volume/recovery/recovery.h"

namespace firn::sim {
namespace {

constexpr uint32_t kCommitSectors = 16 * kKiB / kSectorBytes;

class CheckpointCostTest : public testing::Test, protected Scenario {
 protected:
  explicit CheckpointCostTest(size_t disks_per_server = 4, uint64_t size_bytes = 16 * kMiB)
      : Scenario(get_options(disks_per_server), size_bytes) {}

  static ClusterOptions get_options(size_t disks_per_server) {
    ClusterOptions options{
        .server_count = 6, .disks_per_server = disks_per_server, .disk_bytes = kGiB};
    options.controller.rebalance_interval = 0s;  // Its copies would count as written bytes.
    return options;
  }

  void write_commit() {
    const auto index = static_cast<uint32_t>(
        world.draw_integer(0, (guest.get_sector_count() / kCommitSectors) - 1));
    guest.submit_request({nbd::Command::Write, index * kCommitSectors, kCommitSectors});
    guest.submit_request({nbd::Command::Flush});
  }

  uint64_t get_checkpoint_count() { return world.run(guest.get_status()).value().checkpoint_count; }

  // Returns the root of the first member of each column.
  std::vector<Root> list_roots(const VolumeRecord& record) {
    std::vector<Root> roots;
    for (uint32_t index = 0; index < record.columns.size(); ++index) {
      const DiskId disk_id = record.columns[index].members[0].disk_id;
      const ListReplicaRequest request{
          .target = {disk_id, {record.id, index}, {record.generation, record.columns[index]}}};
      const auto listing = world.run(cluster.call(find_server(disk_id), request)).value();
      roots.push_back(decode_envelope<Root>(listing.root.value().bytes.get_span()).value());
    }
    return roots;
  }

  Node& find_server(DiskId disk_id) {
    return *std::ranges::find_if(cluster.get_nodes(), [&](const Node& node) {
      return std::ranges::count(node.disk_ids, disk_id) != 0;
    });
  }
};

TEST_F(CheckpointCostTest, ShortTailIsCheckpointedAfterTwoMinutesWithoutWrites) {
  const uint64_t earlier_count = get_checkpoint_count();
  write_commit();
  world.run_for(110s);
  EXPECT_EQ(get_checkpoint_count(), earlier_count);
  world.run_for(15s);
  EXPECT_EQ(get_checkpoint_count(), earlier_count + 1);
  EXPECT_TRUE(verify_recovery());
}

TEST_F(CheckpointCostTest, RootGoesToThreeColumnsIncludingThatOfItsDirectory) {
  ASSERT_TRUE(is_success(world.run(guest.write_sequentially(1s))));
  world.run_for(10s);
  const std::vector<Root> roots = list_roots(volume.read_record());
  ASSERT_EQ(roots.size(), 24);
  const Root latest = std::ranges::max(roots, {}, &Root::stamp);
  EXPECT_EQ(std::ranges::count(roots, latest.stamp, &Root::stamp), 3);
  EXPECT_EQ(roots.at(latest.directory.value().column_index).stamp, latest.stamp);
  for (const Root& root : roots) {
    EXPECT_EQ(root.stamp.generation, latest.stamp.generation);
    EXPECT_EQ(root.attachment_id, latest.attachment_id);
  }
  Cluster::cut_power(find_server(
      volume.read_record().columns.at(latest.directory->column_index).members[0].disk_id));
  EXPECT_TRUE(verify_recovery());
}

TEST_F(CheckpointCostTest, RootWithNewSettingsGoesToEveryColumn) {
  VolumeClient grown(cluster, {.name = "grown", .size_bytes = 2 * kMiB});
  ASSERT_TRUE(is_success(world.run(grown.create_volume(kMiB))));
  Guest& writer = *world.run(grown.attach_volume(get_agent(0), false)).value();
  ASSERT_TRUE(is_success(world.run(writer.wait_until_idle(1s))));
  ASSERT_TRUE(is_success(world.run(grown.resize_volume(2 * kMiB))));
  ASSERT_TRUE(is_success(world.run(grown.reload_attachment(writer))));
  world.run_for(1s);
  for (const Root& root : list_roots(grown.read_record())) {
    EXPECT_EQ(root.settings.size_bytes, 2 * kMiB);
  }
}

class LoneCommitTest : public CheckpointCostTest, public testing::WithParamInterface<Duration> {
 protected:
  LoneCommitTest() : CheckpointCostTest(/*disks_per_server=*/2, 32 * kMiB) {}

  uint64_t measure_written_bytes(const std::function<void()>& run) {
    const auto count_bytes = [this] {
      uint64_t size = 0;
      for (const Node& node : cluster.get_nodes()) {
        for (const Disk* disk : node.disks) {
          size += disk->get_counters().data_written_bytes;
        }
      }
      return size;
    };
    const uint64_t earlier_bytes = count_bytes();
    run();
    return count_bytes() - earlier_bytes;
  }

  void check_lone_commits(Duration interval) {
    // More than the commits between two checkpoints of an idle volume.
    constexpr int kCommitCount = 100;
    world.run_for(20s);
    const uint64_t earlier_count = get_checkpoint_count();
    const uint64_t written_bytes = measure_written_bytes([&] {
      for (int count = 0; count < kCommitCount; ++count) {
        write_commit();
        world.run_for(interval);
      }
      world.run_for(3s);
    });
    const double amplification =
        static_cast<double>(written_bytes) / (kCommitCount * kCommitSectors * kSectorBytes);
    RecordProperty("amplification", fmt::format("{:.2f}", amplification));
    EXPECT_LE(amplification, 6);
    EXPECT_EQ(get_checkpoint_count() - earlier_count,
              interval + 3s > cluster.get_options().volume.idle_delay ? 1 : 0);
  }
};

TEST_P(LoneCommitTest, WritesAtMostSixTimesItsSizeToAFilledVolume) {
  ASSERT_TRUE(is_success(world.run(guest.write_sequentially(1s))));
  check_lone_commits(GetParam());
}

TEST_P(LoneCommitTest, WritesAtMostSixTimesItsSizeToAnEmptyVolume) {
  check_lone_commits(GetParam());
}

INSTANTIATE_TEST_SUITE_P(Intervals, LoneCommitTest, testing::Values(100ms, 1s, 4s, 7s, 60s),
                         [](const auto& info) { return fmt::format("{}ms", info.param / 1ms); });

// The directory of an aged volume of 500 GB: 125,000 extents, and 30,000 pages of 8 chunks.
class LargeDirectoryTest : public CheckpointCostTest {
 protected:
  static constexpr uint32_t kExtentCount = 125'000;
  static constexpr uint32_t kPageCount = 30'000;

  LargeDirectoryTest() : CheckpointCostTest(/*disks_per_server=*/1) {
    EXPECT_TRUE(is_success(world.run(volume.detach_volume())));
    store_.emplace(environment_,
                   world.run(claim_generation(environment_.metadata, "volume")).value());
    EXPECT_TRUE(is_success(world.run(fence_columns(*store_, RecoveryMode::Exact))));
    writer_.emplace(*store_, work_);
    for (uint32_t index = 0; index < kExtentCount; ++index) {
      directory_.extents.push_back({index, {1, index}, process_.generate_random()});
    }
    for (uint32_t index = 0; index < 8 * kPageCount; ++index) {
      directory_.chunks.push_back({index / 8, {{index % kExtentCount, index}, 100}});
    }
  }

  // As one write to each of `count` pages does.
  void change_rows(int count) {
    for (; count > 0; --count) {
      const auto page_index = static_cast<uint32_t>(world.draw_integer(0, kPageCount - 1));
      directory_.chunks.insert(
          std::ranges::upper_bound(directory_.chunks, page_index, {}, &DirectoryChunk::page_index),
          {page_index, {{0, 0}, 28}});
    }
    ++directory_.extents[world.draw_integer(0, kExtentCount - 1)].stored_blocks;
    ++directory_.live_bytes;
  }

  // Deletes dead extents as a checkpoint does, and returns the appended bytes.
  uint64_t write_directory(bool may_reuse = true) {
    const uint64_t earlier_bytes = store_->writer.get_allocator().get_appended_bytes();
    writer_->release_previous(may_reuse, /*log_advanced=*/true);
    for (uint32_t index = 0; index < store_->extents.get_extents().size(); ++index) {
      if (store_->extents.get(index).is_dead()) {
        store_->extents.remove(index);
      }
    }
    world.run(writer_->write_directory(directory_, root_));
    return store_->writer.get_allocator().get_appended_bytes() - earlier_bytes;
  }

  bool matches_stored_directory() {
    const Directory stored = world.run(read_directory(*store_, root_)).value();
    return std::ranges::equal(encode_envelope(stored).get_span(),
                              encode_envelope(directory_).get_span());
  }

  Process& process_ = cluster.get_client();
  DiskClient disks_{process_, process_.get_metadata_store(), cluster.get_rpc()};
  WorkScheduler scheduler_{process_, 25us};
  VolumeEnvironment environment_{process_, process_.get_metadata_store(), disks_,
                                 cluster.get_options().volume, scheduler_};
  WorkGroup work_group_{scheduler_};
  WorkQueue work_{work_group_, WorkClass::Background};
  std::optional<VolumeStore> store_;
  std::optional<DirectoryWriter> writer_;
  Directory directory_;
  Root root_;
};

TEST_F(LargeDirectoryTest, WritesOnlyTheChangedSections) {
  const uint64_t whole_bytes = write_directory();
  EXPECT_GT(whole_bytes, 7'000'000);
  RecordProperty("whole_bytes", std::to_string(whole_bytes));
  for (const int page_count : {1, 10, 100}) {
    change_rows(page_count);
    const uint64_t size = write_directory();
    RecordProperty(fmt::format("bytes_for_{}_pages", page_count), std::to_string(size));
    EXPECT_LE(size, (16 + (5 * page_count)) * kKiB);
    EXPECT_TRUE(matches_stored_directory());
  }
  EXPECT_GE(write_directory(/*may_reuse=*/false), whole_bytes);
}

TEST_F(LargeDirectoryTest, ReusedSectionsKeepFewExtentsAlive) {
  const uint64_t whole_bytes = write_directory();
  uint64_t total_bytes = 0;
  constexpr int kCheckpointCount = 60;
  for (int count = 0; count < kCheckpointCount; ++count) {
    change_rows(100);
    total_bytes += write_directory();
    EXPECT_LE(store_->extents.get_cleanable_bytes(),
              whole_bytes + (2 * store_->extents.get_slot_bytes()));
  }
  RecordProperty("mean_bytes", std::to_string(total_bytes / kCheckpointCount));
  EXPECT_LT(total_bytes / kCheckpointCount, whole_bytes / 8);
  EXPECT_TRUE(matches_stored_directory());
}

}  // namespace
}  // namespace firn::sim
