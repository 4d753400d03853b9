#include "simulation/random/seed_runner.h"

#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/time.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <csignal>
#include <cstring>
#include <span>

#include "base/result.h"
#include "simulation/random/guest_run.h"
#include "simulation/random/random_run.h"
#include "simulation/random/slow_disk_seed.h"

namespace firn::sim {
namespace {

constexpr size_t kCounterCountMax = 1024;
// The multiples of this seed also run run_guest_seed(), in a world of its own.
constexpr uint64_t kGuestSeedInterval = 2;

struct SharedCounter {
  std::array<char, 96> name;
  uint64_t total;
  uint64_t seed_count;
};

// Written by one worker at a time, and read after it has exited.
struct WorkerState {
  pid_t process_id;
  uint64_t current_seed;
  std::array<SharedCounter, kCounterCountMax> counters;
};

struct Progress {
  std::atomic<uint64_t> next_seed_index;
  std::atomic<uint64_t> started_count;
  std::atomic<uint64_t> failure_count;
};

// Returns zeroed objects that forked processes share. They stay mapped until the process exits.
template <typename T>
std::span<T> map_shared_objects(size_t count) {
  void* address =
      mmap(nullptr, count * sizeof(T), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  FIRN_CHECK(address != MAP_FAILED);
  return {static_cast<T*>(address), count};
}

void add_counters(const Counters& counters, WorkerState& worker) {
  for (const auto& [name, value] : counters) {
    auto* const counter = std::ranges::find_if(worker.counters, [&](const SharedCounter& other) {
      return other.name[0] == '\0' || name == other.name.data();
    });
    FIRN_CHECK(counter != worker.counters.end() && name.size() < counter->name.size());
    std::ranges::copy(name, counter->name.begin());
    counter->total += value;
    counter->seed_count += value != 0 ? 1 : 0;
  }
}

struct CounterTotal {
  uint64_t total = 0;
  uint64_t seed_count = 0;
};

void print_counters(const std::map<std::string, CounterTotal>& totals) {
  fmt::print("{:<42} {:>14} {:>8}\n", "counter", "total", "seeds");
  for (const auto& [name, counter] : totals) {
    if (!name.starts_with(kCheckPrefix) && !name.starts_with(kExemptionPrefix)) {
      fmt::print("{:<42} {:>14} {:>8}\n", name, counter.total, counter.seed_count);
    }
  }
}

void print_exemptions(const std::map<std::string, CounterTotal>& totals) {
  constexpr std::string_view kRowFormat = "{:<56} {:>12} {:>10} {:>8}\n";
  fmt::print(kRowFormat, "check/exemption", "checks", "exempted", "seeds");
  for (const auto& [name, counter] : totals) {
    if (name.starts_with(kExemptionPrefix)) {
      const std::string row_name = name.substr(kExemptionPrefix.size());
      const std::string check = std::string(kCheckPrefix) + row_name.substr(0, row_name.find('/'));
      fmt::print(kRowFormat, row_name, totals.at(check).total, counter.total, counter.seed_count);
    }
  }
}

class SeedRunner {
 public:
  explicit SeedRunner(const SeedRunnerOptions& options) : options_(options) {}

  uint64_t run_workers() {
    std::ranges::for_each(workers_, [this](WorkerState& worker) { start_worker(worker); });
    int status = 0;
    for (pid_t process_id = 0; (process_id = wait(&status)) > 0;) {
      if (status != 0) {
        WorkerState& worker = *std::ranges::find(workers_, process_id, &WorkerState::process_id);
        const bool has_timed_out = WIFSIGNALED(status) && WTERMSIG(status) == SIGPROF;
        report_failure(worker.current_seed,
                       has_timed_out ? fmt::format("hang: over {} s", options_.timeout_seconds)
                                     : fmt::format("crash: wait_status={}", status));
        start_worker(worker);
      }
    }
    print_totals();
    return progress_.failure_count;
  }

 private:
  void start_worker(WorkerState& worker) {
    const pid_t process_id = fork();
    FIRN_CHECK(process_id >= 0);
    if (process_id == 0) {
      FIRN_CHECK(prctl(PR_SET_PDEATHSIG, SIGKILL) == 0);
      run_worker(worker);
      std::exit(0);
    }
    worker.process_id = process_id;
  }

  void run_worker(WorkerState& worker) {
    while (progress_.failure_count < options_.failure_count_max) {
      const uint64_t seed_index = progress_.next_seed_index++;
      if (seed_index >= options_.seed_count) {
        return;
      }
      ++progress_.started_count;
      const uint64_t seed = worker.current_seed = options_.first_seed + seed_index;
      const RunResult result = run_with_timer(seed);
      add_counters(result.counters, worker);
      if (!result.violations.empty()) {
        report_failure(seed, result.violations.front());
      } else if (options_.determinism_interval != 0 && seed % options_.determinism_interval == 0) {
        add_counters({{"simulation.repeated", 1}}, worker);
        const RunResult repeated = run_with_timer(seed);
        if (repeated.trace_digest != result.trace_digest || repeated.counters != result.counters) {
          report_failure(seed, "determinism: a second run differs from the first");
        }
      }
    }
  }

  RunResult run_with_timer(uint64_t seed) const {
    const itimerval timer{.it_value = {.tv_sec = options_.timeout_seconds}};
    FIRN_CHECK(setitimer(ITIMER_PROF, &timer, nullptr) == 0);
    RunResult result;
    if (options_.runs_only_slow_disks) {
      run_slow_disk_seed(seed, options_.log_level, result);
      return result;
    }
    if (!options_.runs_only_guests) {
      result = run_seed(seed, options_.log_level);
    }
    if (options_.runs_only_guests ||
        (seed % kGuestSeedInterval == 0 && result.violations.empty())) {
      RunResult guest_result = run_guest_seed(seed, options_.log_level);
      result.violations = std::move(guest_result.violations);
      result.counters.merge(guest_result.counters);
      result.trace_digest ^= guest_result.trace_digest;
    }
    return result;
  }

  void report_failure(uint64_t seed, const std::string& message) {
    ++progress_.failure_count;
    fmt::print("FAILED seed={}: {}\n  replay: {} --seed {}{}{} --verbose\n", seed, message,
               options_.program_path, seed, options_.runs_only_guests ? " --only-guests" : "",
               options_.runs_only_slow_disks ? " --only-slow-disks" : "");
    std::fflush(stdout);
  }

  void print_totals() const {
    std::map<std::string, CounterTotal> totals;
    for (const WorkerState& worker : workers_) {
      for (const SharedCounter& counter : worker.counters) {
        if (counter.name[0] != '\0') {
          totals[counter.name.data()].total += counter.total;
          totals[counter.name.data()].seed_count += counter.seed_count;
        }
      }
    }
    print_counters(totals);
    print_exemptions(totals);
    fmt::print("seed_count={} failure_count={}\n", progress_.started_count.load(),
               progress_.failure_count.load());
  }

  const SeedRunnerOptions& options_;
  Progress& progress_ = map_shared_objects<Progress>(1).front();
  std::span<WorkerState> workers_ = map_shared_objects<WorkerState>(options_.job_count);
};

}  // namespace

uint64_t run_seeds(const SeedRunnerOptions& options) {
  return SeedRunner(options).run_workers();
}

}  // namespace firn::sim
