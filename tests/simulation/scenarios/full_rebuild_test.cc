// The rebuild of a server on the benchmark's cluster Full, with 1/16 of its sizes and byte rates
// (journal/rebuild-pacing.md). A run takes a minute and 6 GB, so it is skipped unless
// FIRN_FULL_REBUILD_DISK_RATE states a disk's write rate at the full size, in MB/s.
#include <cmath>
#include <cstdlib>

#include "controller/copysets.h"
#include "simulation/scenarios/scenario.h"

namespace firn::sim {
namespace {

constexpr uint64_t kScaleDivisor = 16;

// Writes to one volume and keeps no history, for which the volume is too large.
class UncheckedWriter {
 public:
  UncheckedWriter(Cluster& cluster, const std::string& name, uint64_t size_bytes)
      : clock_(cluster.get_client()), world_(cluster.get_world()), size_bytes_(size_bytes) {
    Node& agent = cluster.get_node(Role::Agent, 0);
    const CreateVolumeRequest creation{.name = name, .size_bytes = size_bytes};
    FIRN_CHECK(world_.run(cluster.call_controller(creation)));
    const auto attachment = world_.run(cluster.call(agent, AttachVolumeRequest{.name = name}));
    FIRN_CHECK(attachment);
    connection_ = world_
                      .run(NbdConnection::connect(*agent.guest_process, attachment->socket_path,
                                                  attachment->export_name))
                      .value();
    std::ranges::fill(payload_.get_span(), 1);
    tasks_.spawn(receive_replies());
    world_.run(fill_volume());
  }

  // An open loop of 8, 16 and 32 KiB: uniform, or Zipf 0.99 over ranges of 32 KiB.
  Task<> write_at_rate(double writes_per_second, bool is_skewed) {
    constexpr uint64_t kRangeBytes = 32 * kKiB;
    constexpr uint64_t kRankStride = 7919;  // A prime, which spreads the hot ranges.
    constexpr uint64_t kDrawCount = 1'000'000'000;
    std::vector<double> weight_sums(size_bytes_ / kRangeBytes);
    double weight_sum = 0;
    for (size_t rank = 0; rank < weight_sums.size(); ++rank) {
      weight_sums[rank] = weight_sum += std::pow(rank + 1, is_skewed ? -0.99 : 0.0);
    }
    const auto interval = std::chrono::duration_cast<Duration>(1s / writes_per_second);
    for (TimePoint time = clock_.get_time();; time += interval) {
      co_await clock_.sleep_until(time);
      const uint64_t size = kRangeBytes >> world_.draw_integer(0, 2);
      const double weight =
          weight_sum * static_cast<double>(world_.draw_integer(0, kDrawCount - 1)) / kDrawCount;
      const uint64_t rank = std::ranges::lower_bound(weight_sums, weight) - weight_sums.begin();
      const uint64_t offset = (rank * kRankStride % weight_sums.size() * kRangeBytes) +
                              (world_.draw_integer(0, (kRangeBytes / size) - 1) * size);
      co_await send_write(offset, size, time);
    }
  }

  // Returns the longest time from a write's scheduled time to its reply since the previous call.
  Duration take_latency_max() { return std::exchange(latency_max_, 0ns); }

 private:
  static constexpr size_t kQueueDepth = 32;

  Task<> fill_volume() {
    for (uint64_t offset = 0; offset < size_bytes_; offset += payload_.size()) {
      co_await send_write(offset, payload_.size(), clock_.get_time());
    }
  }

  Task<> send_write(uint64_t offset, uint32_t size, TimePoint scheduled_time) {
    while (scheduled_times_.size() >= kQueueDepth) {
      co_await replied_.wait();
    }
    scheduled_times_[++cookie_] = scheduled_time;
    connection_->send_request(
        {.command = nbd::Command::Write, .cookie = cookie_, .offset = offset, .size = size},
        payload_.slice(0, size));
  }

  Task<> receive_replies() {
    while (true) {
      const Result<NbdReply> reply = co_await connection_->receive_reply();
      FIRN_CHECK(reply && reply->status == nbd::Status::Ok);
      const TimePoint scheduled_time = scheduled_times_.extract(reply->cookie).mapped();
      latency_max_ = std::max(latency_max_, clock_.get_time() - scheduled_time);
      replied_.notify_all();
    }
  }

  Clock& clock_;
  World& world_;
  uint64_t size_bytes_;
  Buffer payload_ = Buffer::allocate(kMiB / kScaleDivisor);
  std::unique_ptr<NbdConnection> connection_;
  std::map<uint64_t, TimePoint> scheduled_times_;  // By cookie.
  uint64_t cookie_ = 0;
  Duration latency_max_{};
  Condition replied_;
  TaskScope tasks_;
};

ClusterOptions get_scaled_full_options() {
  constexpr uint64_t kJournalBytes = 2 * kMiB;
  ClusterOptions options{.server_count = 12,
                         .agent_count = 1,
                         .disk_bytes = (7 * kGiB / kScaleDivisor) + kJournalBytes};
  options.server.extent_blocks /= kScaleDivisor;
  options.server.repair_bytes_per_second /= kScaleDivisor;
  options.server.disk_window_bytes = 128 * kKiB;
  options.server.discard_delay = 24h;
  VolumeOptions& volume = options.volume;
  volume.replication = ReplicationMode::Relay;
  volume.record_payload_bytes_max = volume.entry_bytes_max /= kScaleDivisor;
  volume.undurable_bytes_max /= kScaleDivisor;
  volume.tail_bytes_max /= kScaleDivisor;
  volume.checkpoint_bytes_min /= kScaleDivisor;
  volume.space_slack_bytes /= kScaleDivisor;
  options.controller.missing_timeout = options.controller.lost_grace_period = 1s;
  options.controller.rebalance_interval = 0s;
  return options;
}

bool is_rebuilt_without(const Cluster& cluster, DiskId lost_id) {
  return std::ranges::all_of(cluster.list_records<VolumeRecord>(), [&](const VolumeRecord& record) {
    return std::ranges::all_of(record.columns, [&](const ColumnMembership& column) {
      return column.count_members(MemberState::Active) >= kReplicaCount &&
             column.find_member(lost_id) == nullptr;
    });
  });
}

TEST(FullRebuildTest, EndsWithin30SecondsBesideTheMainJob) {
  const char* disk_rate_text = std::getenv("FIRN_FULL_REBUILD_DISK_RATE");
  if (disk_rate_text == nullptr) {
    GTEST_SKIP() << "FIRN_FULL_REBUILD_DISK_RATE is not set";
  }
  constexpr double kWritesPerSecond = 30'000.0 * 2 / kScaleDivisor;  // They have half the size.
  Scenario scenario(get_scaled_full_options(), 16 * kKiB);
  World& world = scenario.world;
  world.run(scenario.volume.detach_volume()).value();
  const UncheckedWriter first_idle(scenario.cluster, "idle0", 428 * kMiB);
  const UncheckedWriter second_idle(scenario.cluster, "idle1", 428 * kMiB);
  UncheckedWriter writer(scenario.cluster, "busy", 6 * kGiB / kScaleDivisor);
  TaskScope load;
  load.spawn(writer.write_at_rate(kWritesPerSecond, /*is_skewed=*/false));
  world.run_for(16s);
  load.cancel();
  for (Node& node : scenario.cluster.get_nodes()) {
    for (Disk* disk : node.disks) {
      disk->get_conditions().write_bytes_per_second =
          std::stoull(disk_rate_text) * 1'000'000 / kScaleDivisor;
    }
  }
  load.spawn(writer.write_at_rate(kWritesPerSecond, /*is_skewed=*/true));
  world.run_for(6s);

  writer.take_latency_max();
  Cluster::cut_power(scenario.get_server(0));
  const DiskId lost_id = scenario.get_server(0).disk_ids.front();
  constexpr Duration kPollInterval = 500ms;
  Duration rebuild_time{};
  for (Duration time{}; time < 30s; time += kPollInterval) {
    rebuild_time += is_rebuilt_without(scenario.cluster, lost_id) ? 0ms : kPollInterval;
    world.run_for(kPollInterval);
  }
  EXPECT_TRUE(is_rebuilt_without(scenario.cluster, lost_id));
  fmt::print("longest_write_ms={} rebuild_seconds={}\n", writer.take_latency_max() / 1ms,
             to_seconds(rebuild_time));
}

}  // namespace
}  // namespace firn::sim
