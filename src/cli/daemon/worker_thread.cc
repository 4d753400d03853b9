#include "cli/daemon/worker_thread.h"

#include <future>
#include <thread>

#include "runtime/fault/fault_runtime.h"

namespace firn {
namespace {

class WorkerThread final : public WorkerLoop {
 public:
  explicit WorkerThread(UringRuntime& owner) : owner_(owner) {}

  ~WorkerThread() override {
    *is_alive_ = false;
    if (worker_ != nullptr) {
      worker_->post([this] { stop_requested_.notify_all(); });
    }
  }

  Result<void> start(const UringOptions& options, const FaultControl* fault_control,
                     MainTask main_task) {
    std::promise<Result<void>> started;
    std::future<Result<void>> result = started.get_future();
    try {
      thread_ = std::jthread(std::bind_front(&WorkerThread::run_thread, this), options,
                             fault_control, std::move(main_task), std::move(started));
    } catch (const std::system_error& error) {
      return make_error(ErrorCode::Io, "cannot start a thread: {}", error.what());
    }
    return result.get();
  }

  void post_to_worker(std::function<void()> function) override {
    worker_->post(std::move(function));
  }

  void post_to_owner(std::function<void()> function) override {
    owner_.post([is_alive = is_alive_, function = std::move(function)] {
      if (*is_alive) {
        function();
      }
    });
  }

 private:
  void run_thread(const UringOptions& options, const FaultControl* fault_control,
                  const MainTask& main_task, std::promise<Result<void>> started) {
    ::pthread_setname_np(::pthread_self(), "firn-worker");
    const auto created_runtime = UringRuntime::create(options);
    if (!created_runtime) {
      started.set_value(forward_error(created_runtime));
      return;
    }
    UringRuntime& uring = **created_runtime;
    std::optional<FaultRuntime> fault_runtime;
    Runtime* runtime = &uring;
    if (fault_control != nullptr) {
      runtime = &fault_runtime.emplace(uring, *fault_control);
    }
    worker_ = &uring;
    started.set_value({});
    uring.run(run_until_stopped(main_task(*runtime)));
  }

  Task<> run_until_stopped(Task<> main_task) {
    TaskScope tasks;
    tasks.spawn(std::move(main_task));
    co_await stop_requested_.wait();
  }

  UringRuntime& owner_;
  UringRuntime* worker_ = nullptr;
  // Only the owner accesses the value.
  std::shared_ptr<bool> is_alive_ = std::make_shared<bool>(true);
  Condition stop_requested_;  // Belongs to the worker.
  std::jthread thread_;
};

}  // namespace

Result<std::unique_ptr<WorkerLoop>> start_worker_thread(UringRuntime& owner,
                                                        const UringOptions& options,
                                                        const FaultControl* fault_control,
                                                        WorkerLoop::MainTask main_task) {
  auto worker = std::make_unique<WorkerThread>(owner);
  FIRN_RETURN_IF_ERROR(worker->start(options, fault_control, std::move(main_task)));
  return worker;
}

}  // namespace firn
