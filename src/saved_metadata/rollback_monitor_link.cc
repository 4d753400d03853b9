#include "saved_metadata/rollback_monitor_link.h"

#include <absl/cleanup/cleanup.h>

#include "saved_metadata/rollback_monitor.h"

namespace firn {
namespace {

// Bounds the requests that wait for a monitor which a hung file system blocks.
constexpr Duration kCallTimeout = 10s;

template <typename Reply>
struct PendingCall {
  std::mutex mutex;
  UringRuntime* caller = nullptr;  // Null after the caller has stopped waiting. Requires `mutex`.
  // Only the caller's thread uses the following members.
  std::optional<Result<Reply>>* reply = nullptr;
  Condition* replied = nullptr;
};

template <typename Reply>
void send_reply(const std::shared_ptr<PendingCall<Reply>>& pending, Result<Reply> reply) {
  const std::scoped_lock lock(pending->mutex);
  if (pending->caller != nullptr) {
    pending->caller->post([pending, reply = std::move(reply)] {
      if (pending->reply != nullptr) {
        *pending->reply = reply;
        pending->replied->notify_all();
      }
    });
  }
}

}  // namespace

void RollbackMonitorLink::connect_monitor(UringRuntime& runtime, RollbackMonitor& monitor) {
  const std::scoped_lock lock(mutex_);
  runtime_ = &runtime;
  monitor_ = &monitor;
}

void RollbackMonitorLink::disconnect_monitor() {
  const std::scoped_lock lock(mutex_);
  runtime_ = nullptr;
  monitor_ = nullptr;
}

void RollbackMonitorLink::request_check() {
  post_to_monitor([](RollbackMonitor& monitor) { monitor.get_history().request_check(); });
}

Duration RollbackMonitorLink::get_outage_duration(TimePoint now) {
  const std::scoped_lock lock(mutex_);
  return monitor_ != nullptr ? monitor_->get_history().get_outage_duration(now) : 0ns;
}

void RollbackMonitorLink::request_token_renewal() {
  post_to_monitor([](RollbackMonitor& monitor) { monitor.get_history().request_token_renewal(); });
}

template <typename Reply>
Task<Result<Reply>> RollbackMonitorLink::call_monitor(UringRuntime& caller,
                                                      MonitorCall<Reply> call) {
  std::optional<Result<Reply>> reply;
  Condition replied;
  const auto pending = std::make_shared<PendingCall<Reply>>();
  pending->caller = &caller;
  pending->reply = &reply;
  pending->replied = &replied;
  const absl::Cleanup stop_waiting = [&] {
    const std::scoped_lock lock(pending->mutex);
    pending->caller = nullptr;
    pending->reply = nullptr;
  };
  const bool is_posted = post_to_monitor([pending, call](RollbackMonitor& monitor) {
    call(monitor, std::bind_front(send_reply<Reply>, pending));
  });
  if (is_posted) {
    co_await caller.wait_for(replied, kCallTimeout);
  }
  if (!reply) {
    co_return make_error(ErrorCode::Unavailable,
                         "the server waits for etcd or for its state directory");
  }
  co_return *reply;
}

Task<Result<ConfirmHistoryRequest::Reply>> RollbackMonitorLink::confirm_history(
    UringRuntime& caller, ConfirmHistoryRequest request) {
  return call_monitor<ConfirmHistoryRequest::Reply>(
      caller, [request = std::move(request)](RollbackMonitor& monitor, const auto& send_result) {
        monitor.start_confirmation(request, send_result);
      });
}

Task<Result<std::string>> RollbackMonitorLink::read_state_file(UringRuntime& caller,
                                                               std::string name) {
  return call_monitor<std::string>(
      caller, [name = std::move(name)](RollbackMonitor& monitor, const auto& send_result) {
        send_result(monitor.get_files().read_file(name));
      });
}

Task<Result<void>> RollbackMonitorLink::write_state_file(UringRuntime& caller, std::string name,
                                                         std::string content) {
  return call_monitor<void>(caller, [name = std::move(name), content = std::move(content)](
                                        RollbackMonitor& monitor, const auto& send_result) {
    send_result(monitor.get_files().write_file(name, content));
  });
}

bool RollbackMonitorLink::post_to_monitor(
    std::move_only_function<void(RollbackMonitor&)> function) {
  const std::scoped_lock lock(mutex_);
  if (monitor_ != nullptr) {
    runtime_->post(
        [monitor = monitor_, function = std::move(function)]() mutable { function(*monitor); });
  }
  return monitor_ != nullptr;
}

}  // namespace firn
