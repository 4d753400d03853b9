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

  void post(WorkerLoop::Function function) {
    functions_.push_back(std::move(function));
    if (tasks_.empty()) {
      tasks_.spawn(run_after_delay());
    }
  }

  void run_functions() {
    for (; !functions_.empty(); functions_.pop_front()) {
      functions_.front()();
    }
  }

 private:
  Task<> run_after_delay() {
    co_await runtime_.sleep_for(draw_thread_delay(runtime_));
    run_functions();
  }

  Runtime& runtime_;
  std::deque<WorkerLoop::Function> functions_;
  TaskScope tasks_;
};

class SimulatedWorkerLoop final : public WorkerLoop {
 public:
  explicit SimulatedWorkerLoop(Runtime& runtime)
      : runtime_(runtime), worker_mailbox_(runtime), owner_mailbox_(runtime) {}
  ~SimulatedWorkerLoop() override { worker_mailbox_.run_functions(); }

  void post_to_worker(Function function) override { worker_mailbox_.post(std::move(function)); }
  void post_to_owner(Function function) override { owner_mailbox_.post(std::move(function)); }
  Runtime& get_runtime() override { return runtime_; }

 private:
  Runtime& runtime_;
  Mailbox worker_mailbox_;
  Mailbox owner_mailbox_;
};

}  // namespace

Duration draw_thread_delay(Runtime& runtime) {
  const bool is_preempted = runtime.generate_random() % kPostsPerPreemption == 0;
  const Duration delay_max = is_preempted ? kPreemptionDelayMax : kWakeUpDelayMax;
  return Duration(runtime.generate_random() % delay_max.count());
}

std::unique_ptr<WorkerLoop> create_worker_loop(Runtime& runtime) {
  return std::make_unique<SimulatedWorkerLoop>(runtime);
}

}  // namespace firn::sim
