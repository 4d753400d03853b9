#include "cli/support/interruption.h"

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
  static_cast<void>(std::signal(SIGPIPE, SIG_IGN));
}

Result<void> check_not_interrupted() {
  if (is_interrupted != 0) {
    return make_error(ErrorCode::Closed, "interrupted by a signal");
  }
  return {};
}

}  // namespace firn
