// Background processes that outlive the command that starts them.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/units.h"
#include "support/files.h"

namespace firn {

// The descriptor number at which a started process finds the writing end of its ready pipe.
inline constexpr int kReadyDescriptor = 3;

// Refers to one process. No method can affect a later process that reuses the pid.
class Process {
 public:
  // Returns no process unless the one recorded in `pid_file` still runs. The pid, the start time
  // and the boot id must all match.
  static std::optional<Process> find(const Path& pid_file);
  // Runs `arguments` in a new session, appends its output to `log_file` and writes `pid_file`.
  static Result<Process> start(const std::vector<std::string>& arguments, const Path& log_file,
                               const Path& pid_file);

  pid_t get_pid() const { return pid_; }
  bool is_paused() const;
  void send_signal(int signal_number) const;
  // Returns true if all threads have exited within `timeout`.
  bool wait_for_exit(Duration timeout) const;
  // For the result of start(): returns what the process has written to its ready pipe. Fails with
  // ErrorCode::Closed if it exited first, or with ErrorCode::Timeout.
  Result<std::string> read_ready_line(Duration timeout) const;

 private:
  explicit Process(pid_t pid);

  pid_t pid_;
  FileDescriptor pid_descriptor_;
  FileDescriptor ready_pipe_;
};

}  // namespace firn
