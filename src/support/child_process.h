// A program whose standard output a command reads. It inherits stderr and the environment.
#pragma once

#include <string>
#include <vector>

#include "support/files.h"

namespace firn {

// The destructor kills a program that still runs.
class ChildProcess {
 public:
  ChildProcess() = default;
  ChildProcess(const ChildProcess&) = delete;
  ChildProcess& operator=(const ChildProcess&) = delete;
  ~ChildProcess();

  // Finds `arguments[0]` in PATH, and returns the pipe of its output.
  Result<FileDescriptor> start(std::vector<std::string> arguments);
  // Blocks. Fails unless the exit status is 0. Later calls return the same result.
  Result<void> wait_for_exit();

 private:
  std::string command_line_;
  pid_t pid_ = 0;
  int wait_status_ = 0;
};

// Runs `arguments` to its end, and returns its output.
Result<std::string> capture_output(std::vector<std::string> arguments);

}  // namespace firn
