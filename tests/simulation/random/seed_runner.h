// Runs a range of seeds in worker processes, so that an abort or a hang names its seed.
#pragma once

#include <spdlog/common.h>

#include <cstdint>
#include <string>

namespace firn::sim {

struct SeedRunnerOptions {
  std::string program_path;  // For the replay command.
  uint64_t first_seed = 1;
  uint64_t seed_count = 1;
  uint32_t job_count = 1;
  uint64_t failure_count_max = 10;     // No further seed starts after this many failures.
  uint64_t determinism_interval = 50;  // Seeds that it divides run twice. 0 disables the check.
  uint32_t timeout_seconds = 120;      // Of processor time, per run of a seed.
  bool runs_only_guests = false;
  bool runs_only_slow_disks = false;
  spdlog::level::level_enum log_level = spdlog::level::off;
};

// Prints each failure and then the totals of all counters. Returns the number of failed seeds.
uint64_t run_seeds(const SeedRunnerOptions& options);

}  // namespace firn::sim
