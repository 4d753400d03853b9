// Three invariants of a full cluster, with zero blocks, snapshots, large writes and a fault that
// stays in place. FIRN_SPACE_SEED_COUNT sets the number of seeds, and FIRN_SCENARIO_SEED varies
// all.
//
// 1. A write that `writable_bytes` covers completes.
// 2. Requests that add no live data complete.
// 3. Trims and the deletion of snapshots empty the cluster, also behind waiting writes.
#include <deque>

#include "simulation/cluster/block_model_client.h"
#include "simulation/scenarios/full_cluster.h"

namespace firn::sim {
namespace {

constexpr Duration kCompletionTimeout = 20s;
constexpr uint32_t kModelBlockBytes = BlockModelClient::kModelBlockBytes;
constexpr uint32_t kVolumeBlockCount = 3 * kMiB / kModelBlockBytes;
// Four extents, as the largest write is with default extents.
constexpr uint32_t kWriteBlockCountMax = 512 * kKiB / kModelBlockBytes;

ClusterOptions draw_cluster_options(World& draws) {
  ClusterOptions options = get_full_cluster_options(draws.draw_integer(3, 5));
  options.disk_bytes = 20 * kMiB;
  options.volume.cleaning = draws.draw_boolean(0.5) ? CleaningMode::Server : CleaningMode::Agent;
  if (draws.draw_boolean(0.5)) {
    options.controller.missing_timeout = options.controller.lost_grace_period = 1s;
  }
  return options;
}

class SpaceInvariantTest : public testing::TestWithParam<int> {
 protected:
  struct Filler {
    Filler(Cluster& cluster, const CreateVolumeRequest& request, uint32_t sector_count)
        : volume(cluster, request), write_sectors(sector_count) {}

    VolumeClient volume;
    uint32_t write_sectors;
  };

  void SetUp() override {
    for (uint64_t index = draws_.draw_integer(1, 3); index > 0; --index) {
      BlockModelClient& client =
          clients_.emplace_back(cluster_, fmt::format("model{}", index), kVolumeBlockCount);
      ASSERT_TRUE(is_success(world_.run(client.create_volume())));
      ASSERT_TRUE(is_success(world_.run(client.attach_volume(scenario_.get_agent(1)))));
      for (uint64_t count = draws_.draw_integer(0, 2); count > 0; --count) {
        ASSERT_NO_FATAL_FAILURE(write_new_data(client, 256 * kKiB));
        ASSERT_TRUE(is_success(world_.run(client.create_snapshot())));
      }
      ASSERT_NO_FATAL_FAILURE(write_new_data(client, 2 * kMiB));
      if (draws_.draw_boolean(0.3)) {
        ASSERT_TRUE(is_success(world_.run(client.attach_volume(scenario_.get_agent(0)))));
      }
    }
    // Many volumes with large writes all count on the same free space.
    const bool is_crowded = GetParam() % 3 == 2;
    for (uint64_t index = is_crowded ? 12 : draws_.draw_integer(2, 4); index > 0; --index) {
      const CreateVolumeRequest request{.name = fmt::format("filler{}", index),
                                        .size_bytes = (is_crowded ? 12 : 30) * kMiB};
      const uint32_t block_count =
          is_crowded ? world_.draw_integer(1, kWriteBlockCountMax) : draw_block_count();
      Filler& filler = fillers_.emplace_back(cluster_, request, block_count * 8);
      scenario_.attach_new_volume(filler.volume);
    }
  }

  uint32_t draw_block_count() {
    return world_.draw_integer(1, world_.draw_boolean(0.25) ? kWriteBlockCountMax : 8);
  }

  // Returns `block_count` flags, of which `data_count` are set.
  std::vector<bool> draw_data_blocks(uint32_t block_count, uint32_t data_count) {
    std::vector<bool> has_data(block_count);
    for (uint32_t index = 0; index < block_count; ++index) {
      has_data[index] = world_.draw_integer(0, block_count - index - 1) < data_count;
      data_count -= has_data[index] ? 1 : 0;
    }
    return has_data;
  }

  void write_new_data(BlockModelClient& client, uint64_t size_bytes) {
    for (uint64_t written_bytes = 0; written_bytes < size_bytes;) {
      const uint32_t count = draw_block_count();
      const uint32_t zero_count = world_.draw_boolean(0.3) ? (count + 3) / 4 : 0;
      client.send_write(world_.draw_integer(0, kVolumeBlockCount - count),
                        draw_data_blocks(count, count - zero_count));
      ASSERT_TRUE(is_success(world_.run(client.wait_for_replies(kCompletionTimeout))));
      written_bytes += uint64_t{count} * kModelBlockBytes;
    }
  }

  void inject_fault() {
    Node& server = cluster_.draw_node(Role::Server);
    const uint64_t kind = draws_.draw_integer(0, 4);
    spdlog::info("fault kind={} on {}", kind, server.get_name());
    if (kind == 0) {
      Cluster::cut_power(server);
    } else if (kind == 1) {
      server.disks[0]->get_conditions().write_error_probability = 1;
    } else if (kind == 2) {
      for (Node& node : cluster_.get_nodes()) {
        for (Disk* disk : node.disks) {
          disk->get_conditions().latency = {2ms, 5ms};
        }
      }
    }
  }

  // Runs until it is cancelled.
  Task<> write_filler(Filler& filler) {
    Guest& guest = *filler.volume.get_guest();
    for (uint32_t sector = 0; sector + filler.write_sectors <= guest.get_sector_count();
         sector += filler.write_sectors) {
      guest.submit_request({nbd::Command::Write, sector, filler.write_sectors});
      while (guest.get_pending_count() > 0) {
        co_await guest.get_change_condition().wait();
      }
    }
  }

  // The fillers keep waiting, so they take any space that becomes free.
  void fill_cluster() {
    for (Filler& filler : fillers_) {
      filler_tasks_.spawn(write_filler(filler));
    }
    for (uint64_t previous_count = UINT64_MAX, count = 0; count != previous_count;) {
      world_.run_for(kCompletionTimeout);
      previous_count = std::exchange(count, 0);
      for (Filler& filler : fillers_) {
        count += filler.volume.get_guest()->get_success_count();
      }
    }
    const uint64_t writable_bytes = get_health(scenario_).space.writable_bytes;
    for (Filler& filler : fillers_) {
      ASSERT_EQ(filler.volume.get_guest()->get_pending_count(), 1);
      ASSERT_LT(writable_bytes, filler.write_sectors * kSectorBytes);
    }
  }

  void send_requests_without_growth(BlockModelClient& client) {
    const uint32_t count = draw_block_count();
    const uint32_t first_block = world_.draw_integer(0, kVolumeBlockCount - count);
    const uint32_t exclusive_count = client.count_exclusive_blocks(first_block, count);
    const uint64_t kind = world_.draw_integer(0, 9);
    if (kind == 0) {
      client.send_flush();
    } else if (kind == 1) {
      client.send_trim(first_block, std::min(count, 4U));
    } else if (kind == 2 && exclusive_count > 0 && count <= 8 && first_block >= count) {
      client.send_write(world_.draw_integer(0, first_block - count),
                        std::vector<bool>(exclusive_count, true));
      client.send_trim(first_block, count);
    } else {
      client.send_write(first_block, draw_data_blocks(count, exclusive_count));
    }
  }

  void empty_cluster() {
    filler_tasks_.cancel();
    for (Filler& filler : fillers_) {
      Guest& guest = *filler.volume.get_guest();
      guest.submit_request({nbd::Command::Trim, 0, guest.get_sector_count()});
    }
    for (BlockModelClient& client : clients_) {
      client.send_trim(0, kVolumeBlockCount);
      ASSERT_TRUE(is_success(world_.run(client.wait_for_replies(kCompletionTimeout))));
      ASSERT_TRUE(is_success(world_.run(client.delete_snapshots())));
    }
    for (Filler& filler : fillers_) {
      ASSERT_TRUE(
          is_success(world_.run(filler.volume.get_guest()->wait_until_idle(kCompletionTimeout))));
    }
    ASSERT_TRUE(is_success(world_.run(scenario_.guest.write_sequentially(kCompletionTimeout))));
  }

  World draws_{static_cast<uint64_t>(GetParam())};
  Scenario scenario_{draw_cluster_options(draws_), 6 * kMiB};
  World& world_ = scenario_.world;
  Cluster& cluster_ = scenario_.cluster;
  std::deque<BlockModelClient> clients_;
  std::deque<Filler> fillers_;
  TaskScope filler_tasks_;
};

TEST_P(SpaceInvariantTest, HoldOnAFullCluster) {
  const bool is_fault_first = draws_.draw_boolean(0.5);
  if (is_fault_first) {
    inject_fault();
  }
  ASSERT_NO_FATAL_FAILURE(fill_cluster());
  if (!is_fault_first) {
    inject_fault();
  }
  for (int round = 0; round < 40; ++round) {
    for (BlockModelClient& client : clients_) {
      for (uint64_t count = world_.draw_integer(1, 3); count > 0; --count) {
        send_requests_without_growth(client);
      }
    }
    for (BlockModelClient& client : clients_) {
      ASSERT_TRUE(is_success(world_.run(client.wait_for_replies(kCompletionTimeout))))
          << "round " << round;
    }
  }
  for (BlockModelClient& client : clients_) {
    ASSERT_TRUE(is_success(world_.run(client.verify_content())));
  }
  ASSERT_NO_FATAL_FAILURE(empty_cluster());
}

INSTANTIATE_TEST_SUITE_P(Seeds, SpaceInvariantTest, testing::Range(0, get_space_seed_count()));

}  // namespace
}  // namespace firn::sim
