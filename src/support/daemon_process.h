// The process state that every daemon needs.
#pragma once

#include <csignal>

namespace firn {

// Raises the descriptor limit and ignores SIGPIPE and SIGHUP. Blocks SIGTERM and SIGINT, also for
// the threads that start later, and returns that set.
sigset_t prepare_daemon_process();

// Moves the writing of the log to a thread, so that a stalled reader blocks no caller. While its
// queue is full, the oldest messages are dropped, so it is not for an audit log.
void start_log_thread();

}  // namespace firn
