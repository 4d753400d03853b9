#include "support/daemon_process.h"

#include <spdlog/async.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>

namespace firn {
namespace {

constexpr size_t kQueuedLogMessageCountMax = 4096;

}  // namespace

void start_log_thread() {
  const std::shared_ptr<spdlog::logger> previous = spdlog::default_logger();
  spdlog::init_thread_pool(kQueuedLogMessageCountMax, 1);
  const auto logger = std::make_shared<spdlog::async_logger>(
      previous->name(), previous->sinks().begin(), previous->sinks().end(), spdlog::thread_pool(),
      spdlog::async_overflow_policy::overrun_oldest);
  logger->set_level(previous->level());
  spdlog::set_default_logger(logger);
}

sigset_t prepare_daemon_process() {
  rlimit limit{};
  ::getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  ::setrlimit(RLIMIT_NOFILE, &limit);
  static_cast<void>(std::signal(SIGPIPE, SIG_IGN));
  // systemd counts a death by SIGHUP as a clean exit, and would not restart the daemon.
  static_cast<void>(std::signal(SIGHUP, SIG_IGN));
  sigset_t stop_signals;
  ::sigemptyset(&stop_signals);
  ::sigaddset(&stop_signals, SIGTERM);
  ::sigaddset(&stop_signals, SIGINT);
  ::pthread_sigmask(SIG_BLOCK, &stop_signals, nullptr);
  return stop_signals;
}

}  // namespace firn
