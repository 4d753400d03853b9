#include <set>

#include "unit/storage/storage_fixture.h"

namespace firn::storage {
namespace {

// Runs `event_count` simulation events, or fewer if `is_done` holds earlier.
void run_events(sim::World& world, uint64_t event_count, const std::function<bool()>& is_done) {
  const uint64_t last_event = world.get_event_count() + event_count;
  world.run_until([&] { return is_done() || world.get_event_count() >= last_event; }, 10s);
}

// Starts the server and cuts its power after `event_count` events. Returns whether it had started.
bool interrupt_start(TestCluster& cluster, uint64_t event_count) {
  const auto started = cluster.start_request(cluster.create_server(0));
  run_events(cluster.world, event_count, [] { return false; });
  if (*started) {
    EXPECT_TRUE(is_success(**started));
  }
  cluster.cancel_requests();
  cluster.servers[0].process.get_host().lose_power();
  return started->has_value();
}

// Sends concurrent appends, roots, manifests and fences, and records what is acknowledged.
class Workload {
 public:
  explicit Workload(TestCluster& cluster) : cluster_(cluster) {}

  Task<Result<void>> run(uint32_t round_count) {
    for (uint32_t round = 0; round < round_count; ++round) {
      const uint32_t counter = ++counter_;
      ++cluster_.state.generation;
      TaskScope requests;
      requests.spawn(append({counter, 0, 3}));
      requests.spawn(append({counter, 3, 2}));
      requests.spawn(write_root(counter));
      if (counter > kLiveExtentCount) {
        requests.spawn(delete_extents(counter - kLiveExtentCount));
      }
      co_await requests.join();
    }
    co_return Result<void>();
  }

  // Checks the restarted server. What it lists counts as acknowledged from then on.
  void verify() {
    const auto columns = cluster_.call(0, ListColumnsRequest{cluster_.servers[0].disk_id});
    ASSERT_EQ(columns.value().columns.size(), 1);
    EXPECT_GE(columns->columns[0].state.generation, generation_);
    const auto fence = cluster_.call(0, FenceRequest{cluster_.get_target(0)});
    ASSERT_TRUE(is_success(fence));
    EXPECT_GE(fence->root.value().stamp.counter, root_counter_);
    root_counter_ = fence->root.value().stamp.counter;
    generation_ = cluster_.state.generation;
    const std::vector<TestRecord> listed = cluster_.list_records(0);
    for (const TestRecord& record : records_) {
      if (record.extent_counter >= requested_horizon_) {
        EXPECT_THAT(listed, testing::Contains(record));
      }
    }
    for (const TestRecord& record : listed) {
      EXPECT_GE(record.extent_counter, acknowledged_horizon_);
      EXPECT_TRUE(is_success(cluster_.verify_record(0, record)));
    }
    records_ = {listed.begin(), listed.end()};
  }

 private:
  static constexpr uint32_t kLiveExtentCount = 2;

  Task<> append(TestRecord record) {
    const Generation generation = cluster_.state.generation;
    const auto reply = co_await cluster_.send_append(0, record);
    if (is_success(reply)) {
      records_.insert(record);
      generation_ = generation;
    }
  }
  Task<> write_root(uint32_t counter) {
    const WriteRootRequest request{cluster_.get_target(0), make_root(counter)};
    const auto reply = co_await cluster_.send(0, request);
    root_counter_ = is_success(reply) ? counter : root_counter_;
  }
  Task<> delete_extents(uint32_t horizon) {
    requested_horizon_ = horizon;
    const PutManifestRequest request{cluster_.get_target(0), make_manifest(horizon, horizon, {})};
    const auto reply = co_await cluster_.send(0, request);
    acknowledged_horizon_ = is_success(reply) ? horizon : acknowledged_horizon_;
  }

  TestCluster& cluster_;
  uint32_t counter_ = 0;
  std::set<TestRecord> records_;
  Generation generation_ = 0;
  uint32_t root_counter_ = 0;
  uint32_t requested_horizon_ = 0;
  uint32_t acknowledged_horizon_ = 0;
};

// Runs the workload for `event_count` events. Returns whether it finished.
bool run_workload(TestCluster& cluster, Workload& workload, uint32_t round_count,
                  uint64_t event_count) {
  const auto finished = cluster.start_request(workload.run(round_count));
  run_events(cluster.world, event_count, [&] { return finished->has_value(); });
  cluster.cancel_requests();
  return finished->has_value();
}

TEST(CrashTest, PowerLossAtEveryStepOfFormatting) {
  for (uint64_t seed = 0; seed < 8; ++seed) {
    bool started = false;
    for (uint64_t step = 0; !started; ++step) {
      SCOPED_TRACE(fmt::format("seed={} step={}", seed, step));
      TestCluster cluster(seed * 1000 + step);
      cluster.add_server();
      started = interrupt_start(cluster, step);
      const DiskId disk_id = cluster.servers[0].disk_id;
      ASSERT_NO_FATAL_FAILURE(cluster.create_column(1));
      EXPECT_TRUE(!started || cluster.servers[0].disk_id == disk_id);
    }
  }
}

// The disk grants its full credit and then slows down, so that it commits the records of the
// appends beside their blocks. With a range of latencies, either can end first.
TEST(CrashTest, PowerLossAtEveryStepOfABurstOfCreditedAppends) {
  for (const sim::DelayRange latency : {sim::DelayRange{100us, 200us}, {10ms, 300ms}}) {
    for (uint64_t seed = 0; seed < 400 && !HasFailure(); ++seed) {
      SCOPED_TRACE(fmt::format("latency_max={} seed={}", to_seconds(latency.maximum), seed));
      TestCluster cluster(seed);
      cluster.create_column(1);
      cluster.servers[0].disk.get_conditions().latency = latency;
      std::vector<TestRecord> stored_records;
      const auto append_record = [&](TestRecord record) -> Task<> {
        AppendRequest request = cluster.make_append_request(0, record);
        request.is_credited = true;
        const auto reply = co_await cluster.send_append(0, request, record.make_payload());
        if (is_success(reply)) {
          stored_records.push_back(record);
        }
      };
      const std::vector<TestRecord> records{{1, 0, 3}, {1, 3, 2}, {2, 0, 1}, {1, 5, 1}};
      TaskScope requests;
      for (const TestRecord& record : records) {
        requests.spawn(append_record(record));
      }
      run_events(cluster.world, seed / 4, [&] { return stored_records.size() == records.size(); });
      ASSERT_TRUE(seed < 399 || stored_records.size() == records.size());
      requests.cancel();
      cluster.servers[0].process.get_host().lose_power();
      cluster.servers[0].disk.get_conditions() = {};
      ASSERT_NO_FATAL_FAILURE(cluster.restart_server(0));
      EXPECT_THAT(cluster.list_records(0), testing::IsSupersetOf(stored_records));
    }
  }
}

// The workload is long enough to fill a journal area and to reuse slots.
TEST(CrashTest, PowerLossAtEveryStepOfAWorkload) {
  bool finished = false;
  for (uint64_t step = 0; !finished && !HasFailure(); ++step) {
    SCOPED_TRACE(fmt::format("step={}", step));
    TestCluster cluster(step);
    cluster.create_column(1);
    Workload workload(cluster);
    finished = run_workload(cluster, workload, 32, step);
    cluster.servers[0].process.get_host().lose_power();
    ASSERT_NO_FATAL_FAILURE(cluster.restart_server(0));
    workload.verify();
  }
}

TEST(CrashTest, RepeatedKillsFailedSyncsAndPowerLosses) {
  for (uint64_t seed = 0; seed < 40 && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    TestCluster cluster(seed);
    cluster.create_column(1);
    TestServer& server = cluster.servers[0];
    Workload workload(cluster);
    for (int round = 0; round < 30 && !HasFailure(); ++round) {
      const bool fail_syncs = cluster.world.draw_boolean(0.3);
      server.disk.get_conditions().sync_error_probability = fail_syncs ? 0.2 : 0;
      run_workload(cluster, workload, 10, cluster.world.draw_integer(0, 200));
      if (cluster.world.draw_boolean(0.3)) {
        cluster.world.run_for(cluster.world.draw_delay({0s, 3s}));
      }
      if (fail_syncs && cluster.world.draw_boolean(0.5)) {
        ASSERT_TRUE(is_success(cluster.start_server(0)));
        cluster.world.run_for(2ms);
      }
      server.disk.get_conditions().sync_error_probability = 0;
      if (cluster.world.draw_boolean(0.4)) {
        server.process.get_host().lose_power();
      }
      if (cluster.world.draw_boolean(0.4)) {
        interrupt_start(cluster, cluster.world.draw_integer(0, 40));
      }
      ASSERT_NO_FATAL_FAILURE(cluster.restart_server(0));
      workload.verify();
    }
  }
}

TEST(CrashTest, AcknowledgementCoversEarlierAppendsOfTheExtent) {
  for (uint64_t seed = 0; seed < 60; ++seed) {
    TestCluster cluster(seed);
    cluster.create_column(1);
    cluster.append_to_servers({0}, {1, 0});
    cluster.servers[0].disk.get_conditions().latency = {10us, 20ms};
    for (uint32_t index = 1; index < 7; ++index) {
      cluster.start_request(cluster.send_append(0, {1, index}));
    }
    cluster.append_to_servers({0}, {1, 7});
    cluster.servers[0].process.get_host().lose_power(sim::UnsyncedWrites::Drop);
    cluster.restart_server(0);
    EXPECT_EQ(cluster.list_records(0).size(), 8) << "seed=" << seed;
  }
}

TEST(CrashTest, LargeAppendsWriteOneBatchPerExtentAndLeaveOneExtentToScan) {
  constexpr uint32_t kExtentCount = 3;
  constexpr uint32_t kRecordBlocks = 256;
  TestCluster cluster;
  const sim::DiskCounters& counters =
      cluster.add_server(kGiB, kExtentBlocksMax).disk.get_counters();
  cluster.create_column(1);
  const uint64_t earlier_write_count = counters.write_count;
  std::vector<TestRecord> records;
  for (uint32_t counter = 1; counter <= kExtentCount; ++counter) {
    for (uint32_t block = 0; block < kExtentBlocksMax; block += kRecordBlocks) {
      records.push_back({counter, block, kRecordBlocks});
      cluster.append_to_servers({0}, records.back());
    }
  }
  EXPECT_EQ(counters.write_count - earlier_write_count,
            records.size() + (size_t{kExtentCount} * kJournalMirrorCount));

  cluster.servers[0].process.get_host().lose_power(sim::UnsyncedWrites::Drop);
  const uint64_t earlier_written_bytes = counters.written_bytes;
  cluster.restart_server(0);
  // Opening rewrites the blocks that it scans.
  EXPECT_LT(counters.written_bytes - earlier_written_bytes,
            (kExtentBlocksMax * kBlockBytes) + kMiB);
  EXPECT_EQ(cluster.list_records(0), records);
}

// The second open finds a segment that is readable but not durable, and overwrites the other area.
TEST(CrashTest, PowerLossWhileOpeningAfterAFailedSnapshotSync) {
  for (uint64_t seed = 0; seed < 20; ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    TestCluster cluster(seed);
    cluster.create_column(1);
    const StampedRoot root{{1, 9}, Buffer::allocate_zeroed(3000)};
    ASSERT_TRUE(is_success(cluster.call(0, WriteRootRequest{cluster.get_target(0), root})));
    ASSERT_TRUE(is_success(cluster.start_server(0)));
    cluster.servers[0].disk.get_conditions().sync_error_probability = 1;
    cluster.world.run_for(10ms);
    cluster.servers[0].disk.get_conditions().sync_error_probability = 0;
    ASSERT_TRUE(is_success(cluster.start_server(0)));
    cluster.servers[0].process.get_host().lose_power(sim::UnsyncedWrites::Drop);
    // Both writes of the next snapshot were in flight, and are torn.
    for (uint32_t mirror = 0; mirror < kJournalMirrorCount; ++mirror) {
      cluster.servers[0].disk.corrupt_byte(
          cluster.read_superblock(0).get_journal_offset(1, mirror));
    }
    ASSERT_NO_FATAL_FAILURE(cluster.restart_server(0));
    const auto fence = cluster.call(0, FenceRequest{cluster.get_target(0)});
    EXPECT_EQ(fence.value().root.value().stamp.counter, 9);
  }
}

// With this many columns a snapshot spans several commit rounds, during which roots change.
TEST(CrashTest, PowerLossDuringASlicedSnapshot) {
  constexpr uint32_t kColumnCount = 250;
  for (uint64_t seed = 0; seed < 12; ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    TestCluster cluster(seed);
    TestServer& server = cluster.add_server(2 * kGiB);
    cluster.create_column(1);
    const auto make_target = [&](uint32_t index) {
      return ReplicaTarget{server.disk_id, {88, index}, cluster.state};
    };
    std::vector<uint32_t> acknowledged_counters(kColumnCount);
    for (uint32_t index = 0; index < kColumnCount; ++index) {
      const StampedRoot root{{1, 0}, Buffer::allocate_zeroed(3000)};
      ASSERT_TRUE(is_success(cluster.call(0, CreateColumnRequest{make_target(index), 0, root})));
    }
    // A root needs two writes, and a round that also writes a snapshot slice needs four.
    uint64_t slice_count = 0;
    for (uint32_t counter = 1; slice_count <= seed % 6; ++counter) {
      const auto index = static_cast<uint32_t>(cluster.world.draw_integer(0, kColumnCount - 1));
      const uint64_t write_count = server.disk.get_counters().write_count;
      const StampedRoot root{{1, counter}, Buffer::allocate_zeroed(3000)};
      ASSERT_TRUE(is_success(cluster.call(0, WriteRootRequest{make_target(index), root})));
      acknowledged_counters[index] = counter;
      slice_count += server.disk.get_counters().write_count > write_count + 2 ? 1 : 0;
    }
    server.process.get_host().lose_power();
    ASSERT_NO_FATAL_FAILURE(cluster.restart_server(0));
    for (uint32_t index = 0; index < kColumnCount; ++index) {
      const auto fence = cluster.call(0, FenceRequest{make_target(index)});
      EXPECT_EQ(fence.value().root.value().stamp.counter, acknowledged_counters[index]);
    }
  }
}

}  // namespace
}  // namespace firn::storage
