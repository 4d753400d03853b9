#include "runtime/uring/worker_thread.h"

#include <future>
#include <thread>

#include "runtime/uring/processor_exclusion.h"

namespace firn {
namespace {

class WorkerThread final : public WorkerLoop {
 public:
  explicit WorkerThread(UringRuntime& owner) : owner_(owner) {}

  ~WorkerThread() override {
    if (worker_ != nullptr) {
      worker_->post([this] { stop_requested_.notify_all(); });
    }
  }

  Result<void> start(const UringOptions& options) {
    std::promise<Result<void>> started;
    std::future<Result<void>> result = started.get_future();
    try {
      thread_ = std::jthread(std::bind_front(&WorkerThread::run_thread, this), options,
                             std::move(started));
    } catch (const std::system_error& error) {
      return make_error(ErrorCode::Io, "cannot start a thread: {}", error.what());
    }
    return result.get();
  }

  void post_to_worker(Function function) override {
    exclusion_.exclude_current_processor(thread_.native_handle());
    worker_->post(std::move(function));
  }
  void post_to_owner(Function function) override { owner_.post(std::move(function)); }
  Runtime& get_runtime() override { return *worker_; }

 private:
  void run_thread(const UringOptions& options, std::promise<Result<void>> started) {
    ::pthread_setname_np(::pthread_self(), "firn-read");
    const auto runtime = UringRuntime::create(options);
    if (!runtime) {
      started.set_value(forward_error(runtime));
      return;
    }
    worker_ = runtime->get();
    started.set_value({});
    (*runtime)->run(wait_until_stopped());
  }

  Task<> wait_until_stopped() { co_await stop_requested_.wait(); }

  UringRuntime& owner_;
  UringRuntime* worker_ = nullptr;
  Condition stop_requested_;  // Belongs to the worker.
  ProcessorExclusion exclusion_;
  std::jthread thread_;
};

}  // namespace

Result<std::unique_ptr<WorkerLoop>> start_worker_thread(UringRuntime& owner,
                                                        const UringOptions& options) {
  auto worker = std::make_unique<WorkerThread>(owner);
  FIRN_RETURN_IF_ERROR(worker->start(options));
  return worker;
}

}  // namespace firn
