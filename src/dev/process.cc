#include "dev/process.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <poll.h>
#include <spawn.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <climits>
#include <csignal>

namespace firn {
namespace {

// Numbered as in proc(5).
constexpr size_t kStateFieldNumber = 3;
constexpr size_t kStartTimeFieldNumber = 22;

// Returns an empty string if the process does not exist.
std::string read_stat_field(pid_t pid, size_t field_number) {
  const std::string line = read_file(fmt::format("/proc/{}/stat", pid)).value_or("");
  // The second field is a name in parentheses, which may contain any character.
  const std::vector<std::string> fields =
      absl::StrSplit(line.substr(line.rfind(')') + 1), ' ', absl::SkipEmpty());
  const size_t index = field_number - kStateFieldNumber;
  return index < fields.size() ? fields[index] : "";
}

std::string get_identity(pid_t pid) {
  return fmt::format("{} {} {}", pid, read_stat_field(pid, kStartTimeFieldNumber),
                     read_file("/proc/sys/kernel/random/boot_id").value_or(""));
}

bool wait_until_readable(const FileDescriptor& descriptor, Duration timeout) {
  pollfd request{.fd = descriptor.get(), .events = POLLIN};
  const auto milliseconds = std::chrono::ceil<std::chrono::milliseconds>(timeout).count();
  return ::poll(&request, 1, static_cast<int>(std::max<int64_t>(milliseconds, 0))) > 0;
}

// etcd exits if a flag and an ETCD_ variable both set an option.
std::vector<char*> get_child_environment() {
  std::vector<char*> variables;
  for (char** variable = environ; *variable != nullptr; ++variable) {
    if (!std::string_view(*variable).starts_with("ETCD_")) {
      variables.push_back(*variable);
    }
  }
  variables.push_back(nullptr);
  return variables;
}

Result<pid_t> spawn_detached(std::vector<std::string> arguments, const FileDescriptor& log,
                             const FileDescriptor& ready_pipe) {
  posix_spawn_file_actions_t actions;
  ::posix_spawn_file_actions_init(&actions);
  ::posix_spawn_file_actions_adddup2(&actions, log.get(), STDOUT_FILENO);
  ::posix_spawn_file_actions_adddup2(&actions, log.get(), STDERR_FILENO);
  ::posix_spawn_file_actions_adddup2(&actions, ready_pipe.get(), kReadyDescriptor);
  ::posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  ::posix_spawn_file_actions_addclosefrom_np(&actions, kReadyDescriptor + 1);
  posix_spawnattr_t attributes;
  ::posix_spawnattr_init(&attributes);
  sigset_t signals;
  ::sigemptyset(&signals);
  ::posix_spawnattr_setsigmask(&attributes, &signals);
  ::sigfillset(&signals);
  ::posix_spawnattr_setsigdefault(&attributes, &signals);
  ::posix_spawnattr_setflags(&attributes,
                             POSIX_SPAWN_SETSID | POSIX_SPAWN_SETSIGMASK | POSIX_SPAWN_SETSIGDEF);
  std::vector<char*> pointers(arguments.size() + 1);
  std::ranges::transform(arguments, pointers.begin(),
                         [](std::string& text) { return text.data(); });
  pid_t pid = 0;
  const int error_number = ::posix_spawnp(&pid, arguments.at(0).c_str(), &actions, &attributes,
                                          pointers.data(), get_child_environment().data());
  ::posix_spawnattr_destroy(&attributes);
  ::posix_spawn_file_actions_destroy(&actions);
  if (error_number != 0) {
    return make_file_error("run", arguments[0], error_number);
  }
  return pid;
}

}  // namespace

Process::Process(pid_t pid)
    : pid_(pid), pid_descriptor_(static_cast<int>(::syscall(SYS_pidfd_open, pid, 0))) {}

std::optional<Process> Process::find(const Path& pid_file) {
  const std::string identity = read_file(pid_file).value_or("");
  pid_t pid = 0;
  if (!absl::SimpleAtoi(identity.substr(0, identity.find(' ')), &pid)) {
    return std::nullopt;
  }
  // The descriptor is opened before the comparison, so both refer to the same process.
  Process process(pid);
  if (process.pid_descriptor_.get() < 0 || get_identity(pid) != identity ||
      process.wait_for_exit(0s)) {
    return std::nullopt;
  }
  return process;
}

Result<Process> Process::start(const std::vector<std::string>& arguments, const Path& log_file,
                               const Path& pid_file) {
  const auto log = open_file(log_file, O_WRONLY | O_CREAT | O_APPEND);
  FIRN_RETURN_IF_ERROR(log);
  std::array<int, 2> pipe_ends{};
  if (::pipe2(pipe_ends.data(), O_CLOEXEC) != 0) {
    return make_file_error("create a pipe for", arguments.at(0), errno);
  }
  FileDescriptor reading_end(pipe_ends[0]);
  const auto pid = spawn_detached(arguments, *log, FileDescriptor(pipe_ends[1]));
  FIRN_RETURN_IF_ERROR(pid);
  Process process(*pid);
  process.ready_pipe_ = std::move(reading_end);
  if (const auto written = write_file(pid_file, get_identity(*pid), 0644, SyncMode::Unsynced);
      !written) {
    process.send_signal(SIGKILL);
    return forward_error(written);
  }
  return process;
}

bool Process::is_paused() const {
  return read_stat_field(pid_, kStateFieldNumber) == "T";
}

void Process::send_signal(int signal_number) const {
  ::syscall(SYS_pidfd_send_signal, pid_descriptor_.get(), signal_number, nullptr, 0);
}

bool Process::wait_for_exit(Duration timeout) const {
  return wait_until_readable(pid_descriptor_, timeout);
}

Result<std::string> Process::read_ready_line(Duration timeout) const {
  if (!wait_until_readable(ready_pipe_, timeout)) {
    return make_error(ErrorCode::Timeout, "it was not ready in time");
  }
  std::string line(PIPE_BUF, '\0');
  const ssize_t size = ::read(ready_pipe_.get(), line.data(), line.size());
  if (size <= 0) {
    return make_error(ErrorCode::Closed, "it exited");
  }
  line.resize(size);
  return line;
}

}  // namespace firn
