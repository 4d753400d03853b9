#include "support/child_process.h"

#include <fcntl.h>
#include <fmt/ranges.h>
#include <spawn.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <csignal>

namespace firn {

ChildProcess::~ChildProcess() {
  if (pid_ != 0) {
    ::kill(pid_, SIGKILL);
    ::waitpid(pid_, nullptr, 0);
  }
}

Result<FileDescriptor> ChildProcess::start(std::vector<std::string> arguments) {
  command_line_ = fmt::format("{}", fmt::join(arguments, " "));
  std::array<int, 2> descriptors{};
  if (::pipe2(descriptors.data(), O_CLOEXEC) != 0) {
    return make_file_error("create a pipe for", arguments[0], errno);
  }
  FileDescriptor reading_end(descriptors[0]);
  const FileDescriptor writing_end(descriptors[1]);
  posix_spawn_file_actions_t actions;
  ::posix_spawn_file_actions_init(&actions);
  ::posix_spawn_file_actions_adddup2(&actions, writing_end.get(), STDOUT_FILENO);
  ::posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  std::vector<char*> pointers(arguments.size() + 1);
  std::ranges::transform(arguments, pointers.begin(),
                         [](std::string& text) { return text.data(); });
  pid_t pid = 0;
  const int error_number =
      ::posix_spawnp(&pid, pointers[0], &actions, nullptr, pointers.data(), environ);
  ::posix_spawn_file_actions_destroy(&actions);
  if (error_number != 0) {
    return make_file_error("run", arguments[0], error_number);
  }
  pid_ = pid;
  return reading_end;
}

Result<void> ChildProcess::wait_for_exit() {
  if (pid_ != 0 && ::waitpid(pid_, &wait_status_, 0) < 0) {
    return make_file_error("wait for", command_line_, errno);
  }
  pid_ = 0;
  if (WIFSIGNALED(wait_status_)) {
    return make_error(ErrorCode::Io, "`{}` ended with signal {}", command_line_,
                      WTERMSIG(wait_status_));
  }
  if (WEXITSTATUS(wait_status_) != 0) {
    return make_error(ErrorCode::Io, "`{}` failed with exit status {}", command_line_,
                      WEXITSTATUS(wait_status_));
  }
  return {};
}

Result<std::string> capture_output(std::vector<std::string> arguments) {
  const std::string program = arguments[0];
  ChildProcess process;
  const Result<FileDescriptor> pipe = process.start(std::move(arguments));
  FIRN_RETURN_IF_ERROR(pipe);
  std::string output;
  std::array<char, 4096> piece{};
  while (const ssize_t size = ::read(pipe->get(), piece.data(), piece.size())) {
    if (size < 0) {
      return make_file_error("read the output of", program, errno);
    }
    output.append(piece.data(), size);
  }
  FIRN_RETURN_IF_ERROR(process.wait_for_exit());
  return output;
}

}  // namespace firn
