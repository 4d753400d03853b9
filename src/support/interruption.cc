#include "support/interruption.h"

#include <csignal>

namespace firn {
namespace {

// NOLINTNEXTLINE(cppcoreguidelines-avoid-non-const-global-variables)
volatile std::sig_atomic_t is_interrupted = 0;

}  // namespace

void catch_interruptions() {
  struct sigaction action{};
  action.sa_handler = [](int /*signal_number*/) { is_interrupted = 1; };
  action.sa_flags = static_cast<int>(SA_RESETHAND);
  for (const int signal_number : {SIGINT, SIGTERM}) {
    ::sigaction(signal_number, &action, nullptr);
  }
  // `nohup` has the signal ignored.
  struct sigaction hangup_action{};
  if (::sigaction(SIGHUP, nullptr, &hangup_action) == 0 && hangup_action.sa_handler != SIG_IGN) {
    action.sa_flags = 0;  // The terminal and the shell each send one.
    ::sigaction(SIGHUP, &action, nullptr);
  }
  static_cast<void>(std::signal(SIGPIPE, SIG_IGN));
}

Result<void> check_not_interrupted() {
  if (is_interrupted != 0) {
    return make_error(ErrorCode::Closed, "interrupted by a signal");
  }
  return {};
}

}  // namespace firn
