// A Runtime wrapper that injects faults. Only development clusters use it.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "runtime/fault/fault_control.h"
#include "runtime/fault/power_loss.h"
#include "runtime/runtime.h"

namespace firn {

class FaultNetwork;

// Belongs to the thread of `base`, whose event loop also runs this runtime's timers. Traffic that
// must survive a partition, such as the fault control port, uses `base` directly.
//
// Writes reach the disk file at once, so killing the process loses none. Each disk also has an undo
// log, from which apply_power_loss() reverts unsynced writes after the process has ended.
class FaultRuntime : public Runtime {
 public:
  FaultRuntime(Runtime& base, const FaultControl& control);
  ~FaultRuntime() override;

  TimePoint get_time() const override { return base_.get_time(); }
  Result<std::unique_ptr<Listener>> listen(const std::string& address) override;
  Task<Result<std::unique_ptr<Stream>>> connect(std::string address) override;
  Task<> run_job(std::move_only_function<void()> job) override {
    return base_.run_job(std::move(job));
  }
  Result<std::unique_ptr<DiskFile>> open_disk(const std::string& path,
                                              uint64_t create_size) override;
  Result<std::unique_ptr<SharedMemory>> open_shared_memory(const std::string& path,
                                                           uint64_t create_size) override {
    return base_.open_shared_memory(path, create_size);
  }
  void remove_shared_memory(const std::string& path) override { base_.remove_shared_memory(path); }
  Result<std::vector<std::string>> list_shared_memory(const std::string& directory) override {
    return base_.list_shared_memory(directory);
  }
  HostIpc& get_host_ipc() override { return base_.get_host_ipc(); }
  bool has_process_ended(const std::string& process_id) override {
    return base_.has_process_ended(process_id);
  }
  uint64_t get_boot_id() const override { return base_.get_boot_id(); }
  Duration get_unix_time() const override { return base_.get_unix_time(); }
  void expect_completion(Duration latency) override { base_.expect_completion(latency); }
  Task<> wait_until_readable(std::shared_ptr<void> owner, int descriptor) override {
    return base_.wait_until_readable(std::move(owner), descriptor);
  }
  void add_poll_source(PollSource& source) override { base_.add_poll_source(source); }
  uint64_t generate_random() override { return base_.generate_random(); }

 private:
  void handle_new_timer(TimePoint deadline) override;
  Task<> run_timers();

  Runtime& base_;
  const FaultControl& control_;
  std::unique_ptr<FaultNetwork> network_;
  TimePoint armed_deadline_ = TimePoint::max();
  Condition earlier_timer_added_;
  TaskScope tasks_;
};

}  // namespace firn
