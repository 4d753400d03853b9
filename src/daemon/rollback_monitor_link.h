// Lets the other threads of a storage server use its RollbackMonitor.
#pragma once

#include <mutex>

#include "rpc/history_messages.h"
#include "runtime/uring/uring_runtime.h"

namespace firn {

class RollbackMonitor;

// Thread-safe. While no monitor is connected, requests have no effect and confirmations fail.
class RollbackMonitorLink {
 public:
  // Call both on the thread of `runtime`, which must not run again after disconnect_monitor().
  void connect_monitor(UringRuntime& runtime, RollbackMonitor& monitor);
  void disconnect_monitor();

  // See HistoryMonitor.
  void request_check();
  void request_token_renewal();
  // `caller` is the runtime of the calling thread.
  Task<Result<ConfirmHistoryRequest::Reply>> confirm_history(UringRuntime& caller,
                                                             ConfirmHistoryRequest request);

 private:
  // Returns false without a monitor.
  bool post_to_monitor(std::move_only_function<void(RollbackMonitor&)> function);

  std::mutex mutex_;
  UringRuntime* runtime_ = nullptr;
  RollbackMonitor* monitor_ = nullptr;
};

}  // namespace firn
