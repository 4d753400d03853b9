// The production Runtime: an io_uring event loop.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <type_traits>
#include <vector>

#include "runtime/concurrency.h"
#include "runtime/runtime.h"
#include "runtime/uring/job_pool.h"
#include "runtime/uring/uring_options.h"

namespace firn {

class Ring;

// One thread creates, runs and destroys an instance; few functions are thread-safe. Destroy its
// streams, listeners and disks first. The destructor waits for operations and jobs in flight.
//
// listen() on a path and open_shared_memory() create missing parent directories.
class UringRuntime : public Runtime {
 public:
  static Result<std::unique_ptr<UringRuntime>> create(UringOptions options = {});
  ~UringRuntime() override;

  // Runs the event loop until `task` ends. Other tasks continue in the next call. Not reentrant.
  template <typename T>
  T run(Task<T> task) {
    TaskScope scope;
    if constexpr (std::is_void_v<T>) {
      scope.spawn(std::move(task));
      run_until_empty(scope);
    } else {
      std::optional<T> result;
      Condition finished;
      scope.spawn(store_result(std::move(task), result, finished));
      run_until_empty(scope);
      return std::move(*result);
    }
  }

  // Thread-safe. Calls `function` on the runtime's thread, in the order of the calls. A function
  // that has not run when the runtime is destroyed is dropped.
  void post(std::move_only_function<void()> function);
  Ring& get_ring();
  // Like run_job(), on any pool that outlives this runtime.
  Task<> run_pool_job(JobPool& pool, JobLength length, std::move_only_function<void()> job);
  // The pool of run_job(). It may have no threads.
  JobPool& get_job_pool();
  // Whether a job with that threshold should now run on get_job_pool().
  bool should_offload_job(double JobLoadThresholds::* threshold);
  // When a TCP stream of this runtime last started a long job.
  TimePoint& get_bulk_send_time();

  TimePoint get_time() const override;
  Result<std::unique_ptr<Listener>> listen(const std::string& address) override;
  Task<Result<std::unique_ptr<Stream>>> connect(std::string address) override;
  Task<> run_job(std::move_only_function<void()> job) override;
  Result<std::unique_ptr<DiskFile>> open_disk(const std::string& path,
                                              uint64_t create_size) override;
  Task<Result<std::unique_ptr<DiskFile>>> open_disk_async(std::string path,
                                                          uint64_t create_size) override;
  Result<std::unique_ptr<SharedMemory>> open_shared_memory(const std::string& path,
                                                           uint64_t create_size) override;
  void remove_shared_memory(const std::string& path) override;
  Result<std::vector<std::string>> list_shared_memory(const std::string& directory) override;
  HostIpc& get_host_ipc() override;
  bool has_process_ended(const std::string& process_id) override;
  uint64_t get_boot_id() const override;
  Duration get_unix_time() const override {
    return std::chrono::system_clock::now().time_since_epoch();
  }
  void expect_completion(Duration latency) override;
  Task<> wait_until_readable(std::shared_ptr<void> owner, int descriptor) override;
  void add_poll_source(PollSource& source) override;
  uint64_t generate_random() override;

 private:
  struct State;
  explicit UringRuntime(std::unique_ptr<State> state);
  void run_until_empty(const TaskScope& scope);

  std::unique_ptr<State> state_;
};

}  // namespace firn
