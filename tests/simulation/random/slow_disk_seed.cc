#include "simulation/random/slow_disk_seed.h"

#include "simulation/cluster/slow_disk_run.h"
#include "simulation/random/random_options.h"
#include "simulation/sim/simulated_log.h"
#include "storage/credit_ledger.h"

namespace firn::sim {
namespace {

SlowDiskOptions draw_slow_disk_options(World& world) {
  SlowDiskOptions options;
  options.server_count = draw_choice(world, {3, 3, 4, 6});
  options.disks_per_server = draw_choice(world, {1, 1, 2});
  options.volume_count = draw_choice(world, {1, 1, 2, 3, 5, 10, 30, 100});
  options.agent_count =
      std::min<size_t>(options.volume_count, draw_choice(world, {1, 1, 2, 4, 10}));
  options.replication =
      draw_choice(world, {ReplicationMode::FanOut, ReplicationMode::Relay, ReplicationMode::Auto});
  options.disk.write_bytes_per_second = draw_choice(world, {1, 2, 3, 5, 6, 10, 20, 45}) * 1'000'000;
  if (world.draw_boolean(0.5)) {
    const Duration latency = draw_choice(world, {5ms, 20ms, 50ms, 150ms, 300ms, 400ms, 700ms});
    options.disk.latency = {latency, latency * 11 / 10};
  }
  // On a disk with a higher latency, even a lone write can exceed the age limit. That is a stall to
  // a writer which has not heard of it, and an idle disk and an idle writer each ask once per
  // second.
  const Duration notice_duration =
      options.disk.latency.minimum > storage::kCreditedDeviceLatencyMax ? 3s : 0s;
  options.idle_duration =
      world.draw_boolean(0.3)
          ? notice_duration
          : world.draw_delay({notice_duration, world.draw_boolean(0.5) ? 4s : 15s});
  options.start_interval = draw_choice(world, {0ms, 0ms, 1ms, 20ms});
  options.load_duration = world.draw_delay({2500ms, 8s});
  options.queue_depth = draw_choice(world, {1, 8, 32});
  options.write_sectors = draw_choice(world, {8, 64, 64, options.volume_count > 10 ? 64 : 512});
  if (world.draw_boolean(0.25)) {
    options.write_sectors = draw_choice(world, {1, 1, 2, 8});
    options.write_interval = draw_choice(world, {2ms, 17ms, 17ms, 40ms});
  } else if (world.draw_boolean(0.25)) {
    options.zero_write_count = draw_choice(world, {1, 30});
    options.write_interval = options.volume_count * 500us;
    options.undurable_bytes_max = draw_choice(world, {1, 4}) * kMiB;
  }
  return options;
}

}  // namespace

void run_slow_disk_seed(uint64_t seed, spdlog::level::level_enum log_level, RunResult& result) {
  World world(seed);
  const SimulatedLog log(world, log_level);
  const SlowDiskOptions options = draw_slow_disk_options(world);
  spdlog::info("slow disks: {}", format_options(options));
  SlowDiskRun run(world, options);
  Report& report = run.get_report();
  if (const Result<void> outcome = world.run(run.run()); !outcome) {
    report.add_violation("liveness: on slow disks: {}", outcome.error().message);
  }
  for (const std::string& violation : report.get_violations()) {
    result.violations.push_back(fmt::format("{}; {}", violation, format_options(options)));
  }
  for (const auto& [name, count] : report.get_counters()) {
    result.counters[name] += count;
  }
  result.trace_digest ^= world.get_trace_digest();
}

}  // namespace firn::sim
