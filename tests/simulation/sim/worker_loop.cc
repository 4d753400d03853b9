#include "simulation/sim/worker_loop.h"

#include <deque>

namespace firn::sim {
namespace {

constexpr Duration kWakeUpDelayMax = 20us;
// A preempted thread, which outlasts the deadline of a hedged read.
constexpr Duration kPreemptionDelayMax = 30ms;
constexpr uint64_t kPostsPerPreemption = 1000;

class Mailbox {
 public:
  explicit Mailbox(Runtime& runtime) : runtime_(runtime) {}

  void post(std::function<void()> function) {
    functions_.push_back(std::move(function));
    if (tasks_.empty()) {
      tasks_.spawn(run_functions());
    }
  }

 private:
  Task<> run_functions() {
    const bool is_preempted = runtime_.generate_random() % kPostsPerPreemption == 0;
    const Duration delay_max = is_preempted ? kPreemptionDelayMax : kWakeUpDelayMax;
    co_await runtime_.sleep_for(Duration(runtime_.generate_random() % delay_max.count()));
    for (; !functions_.empty(); functions_.pop_front()) {
      functions_.front()();
    }
  }

  Runtime& runtime_;
  std::deque<std::function<void()>> functions_;
  TaskScope tasks_;
};

class SimulatedWorkerLoop final : public WorkerLoop {
 public:
  SimulatedWorkerLoop(Runtime& runtime, MainTask main_task)
      : main_task_(std::move(main_task)), worker_mailbox_(runtime), owner_mailbox_(runtime) {
    tasks_.spawn(main_task_(runtime));
  }

  void post_to_worker(std::function<void()> function) override {
    worker_mailbox_.post(std::move(function));
  }
  void post_to_owner(std::function<void()> function) override {
    owner_mailbox_.post(std::move(function));
  }

 private:
  MainTask main_task_;
  Mailbox worker_mailbox_;
  Mailbox owner_mailbox_;
  TaskScope tasks_;
};

}  // namespace

WorkerLoopFactory make_worker_loop_factory(Runtime& runtime) {
  return [&runtime](WorkerLoop::MainTask main_task) -> Result<std::unique_ptr<WorkerLoop>> {
    return std::make_unique<SimulatedWorkerLoop>(runtime, std::move(main_task));
  };
}

}  // namespace firn::sim
