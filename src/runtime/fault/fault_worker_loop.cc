#include "runtime/fault/fault_worker_loop.h"

#include "runtime/fault/fault_runtime.h"

namespace firn {
namespace {

class FaultWorkerLoop final : public WorkerLoop {
 public:
  FaultWorkerLoop(std::unique_ptr<WorkerLoop> base, const FaultControl& control)
      : owned_base_(std::move(base)), base_(*owned_base_) {
    base_.post_to_worker([this, &control] { runtime_.emplace(base_.get_runtime(), control); });
  }

  ~FaultWorkerLoop() override {
    base_.post_to_worker([this] { runtime_.reset(); });
    owned_base_.reset();
  }

  void post_to_worker(Function function) override { base_.post_to_worker(std::move(function)); }
  void post_to_owner(Function function) override { base_.post_to_owner(std::move(function)); }
  Runtime& get_runtime() override { return *runtime_; }

 private:
  std::unique_ptr<WorkerLoop> owned_base_;
  WorkerLoop& base_;                     // The worker uses it while `owned_base_` is being reset.
  std::optional<FaultRuntime> runtime_;  // Belongs to the worker.
};

}  // namespace

std::unique_ptr<WorkerLoop> create_fault_worker_loop(std::unique_ptr<WorkerLoop> base,
                                                     const FaultControl& control) {
  return std::make_unique<FaultWorkerLoop>(std::move(base), control);
}

}  // namespace firn
