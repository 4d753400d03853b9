// Lets the other threads of a storage server use its RollbackMonitor.
#pragma once

#include <mutex>

#include "rpc/history_messages.h"
#include "runtime/uring/uring_runtime.h"

namespace firn {

class RollbackMonitor;

// Thread-safe. While no monitor is connected, requests have no effect and calls fail.
class RollbackMonitorLink {
 public:
  // Call both on the thread of `runtime`, which must not run again after disconnect_monitor().
  void connect_monitor(UringRuntime& runtime, RollbackMonitor& monitor);
  void disconnect_monitor();

  // See HistoryMonitor.
  void request_check();
  void request_token_renewal();
  Duration get_outage_duration(TimePoint now);
  // `caller` is the runtime of the calling thread.
  Task<Result<ConfirmHistoryRequest::Reply>> confirm_history(UringRuntime& caller,
                                                             ConfirmHistoryRequest request);
  // See StateFiles.
  Task<Result<std::string>> read_state_file(UringRuntime& caller, std::string name);
  Task<Result<void>> write_state_file(UringRuntime& caller, std::string name, std::string content);

 private:
  template <typename Reply>
  using MonitorCall = std::function<void(RollbackMonitor&, std::function<void(Result<Reply>)>)>;

  // Runs `call` on the monitor's thread, and returns what that passes to its second argument.
  template <typename Reply>
  Task<Result<Reply>> call_monitor(UringRuntime& caller, MonitorCall<Reply> call);
  // Returns false without a monitor.
  bool post_to_monitor(std::move_only_function<void(RollbackMonitor&)> function);

  std::mutex mutex_;
  UringRuntime* runtime_ = nullptr;
  RollbackMonitor* monitor_ = nullptr;
};

}  // namespace firn
