#include <CLI/CLI.hpp>

#include "simulation/random/seed_runner.h"

int main(int argument_count, char** arguments) {
  firn::sim::SeedRunnerOptions options{.program_path = arguments[0]};
  int verbosity = 0;
  CLI::App app("Runs Firn under random faults in a deterministic simulation.");
  app.option_defaults()->always_capture_default();
  app.add_option("--seed", options.first_seed, "The first seed");
  app.add_option("--seeds", options.seed_count, "The number of consecutive seeds")
      ->check(CLI::PositiveNumber);
  app.add_option("--jobs", options.job_count, "The number of worker processes")
      ->check(CLI::Range(1, 1024));
  app.add_option("--max-failures", options.failure_count_max, "Stop after this many failed seeds")
      ->check(CLI::PositiveNumber);
  app.add_option("--determinism-interval", options.determinism_interval,
                 "Run the multiples of this seed twice and compare the runs; 0 for none");
  app.add_option("--timeout-seconds", options.timeout_seconds,
                 "Processor time after which a seed counts as a hang; 0 for no limit");
  app.add_flag("--only-guests", options.runs_only_guests,
               "Run only the guests with several volumes, for every seed");
  app.add_flag("--only-slow-disks", options.runs_only_slow_disks,
               "Run only the bursts on slow disks, for every seed");
  app.add_flag("-v,--verbose", verbosity, "Log with simulated time; twice to log every write");
  CLI11_PARSE(app, argument_count, arguments);
  if (verbosity > 0) {
    options.log_level = verbosity == 1 ? spdlog::level::debug : spdlog::level::trace;
  }
  return firn::sim::run_seeds(options) == 0 ? 0 : 1;
}
