#include "runtime/uring/peer_process.h"

#include <absl/strings/numbers.h>
#include <poll.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <sys/syscall.h>

#include <filesystem>
#include <fstream>
#include <map>
#include <optional>

#include "runtime/runtime.h"
#include "runtime/uring/posix.h"

namespace firn {
namespace {

// SO_PEERPIDFD and PID_FS_MAGIC, which the headers of Linux 6.1 lack.
constexpr int kPeerPidfdOption = 77;
constexpr int64_t kPidFileSystemMagic = 0x50494446;

bool is_resource_shortage(int error_number) {
  return error_number == EMFILE || error_number == ENFILE || error_number == ENOMEM;
}

// Before pidfs, all pidfds share one inode.
std::optional<std::string> find_pidfs_id(const FileDescriptor& process) {
  struct statfs file_system{};
  struct stat status{};
  if (::fstatfs(process.get(), &file_system) != 0 || file_system.f_type != kPidFileSystemMagic ||
      ::fstat(process.get(), &status) != 0) {
    return std::nullopt;
  }
  return fmt::format("pidfs-{}", status.st_ino);
}

std::string format_pid(pid_t pid) {
  return fmt::format("pid-{}", pid);
}

FileDescriptor open_process(pid_t pid) {
  return FileDescriptor(static_cast<int>(::syscall(SYS_pidfd_open, pid, 0)));
}

bool may_be_running_as(pid_t pid, const std::string& process_id) {
  const FileDescriptor process = open_process(pid);
  if (!process.is_open()) {
    return is_resource_shortage(errno);
  }
  // A pidfd becomes readable when its process exits, also before the parent has waited for it.
  pollfd exit_event{.fd = process.get(), .events = POLLIN};
  return (process_id == format_pid(pid) || process_id == find_pidfs_id(process)) &&
         ::poll(&exit_event, 1, 0) != 1;
}

using PidIndex = std::map<std::string, pid_t>;  // By both forms of a process's id.

// Returns no value after a failure. Takes about 5 µs per process.
std::optional<PidIndex> index_processes() {
  PidIndex pids;
  std::error_code error;
  for (std::filesystem::directory_iterator entry("/proc", error), end; entry != end;
       entry.increment(error)) {
    pid_t pid = 0;
    if (!absl::SimpleAtoi(entry->path().filename().native(), &pid)) {
      continue;
    }
    const FileDescriptor process = open_process(pid);
    if (!process.is_open() && is_resource_shortage(errno)) {
      return std::nullopt;
    }
    pids[format_pid(pid)] = pid;
    if (const std::optional<std::string> pidfs_id = find_pidfs_id(process)) {
      pids[*pidfs_id] = pid;
    }
  }
  // With `hidepid`, /proc lacks the processes of other users.
  return !error && std::filesystem::exists("/proc/1", error) ? std::optional(pids) : std::nullopt;
}

// Returns no value if this process lacks the resources to tell.
std::optional<std::string_view> find_id_suffix(pid_t pid) {
  std::ifstream file(fmt::format("/proc/{}/comm", pid));
  if (!file.is_open() && is_resource_shortage(errno)) {
    return std::nullopt;
  }
  std::string program_name;
  std::getline(file, program_name);
  return program_name == "firn-map" || program_name == "nbd-client" || program_name == "nbdfuse"
             ? kMapperProcessSuffix
             : "";
}

}  // namespace

std::string identify_peer_process(int socket) {
  ucred credentials{};
  socklen_t size = sizeof(credentials);
  ::getsockopt(socket, SOL_SOCKET, SO_PEERCRED, &credentials, &size);
  const std::optional<std::string_view> suffix = find_id_suffix(credentials.pid);
  if (!suffix) {
    return "";
  }
  int descriptor = -1;
  size = sizeof(descriptor);
  std::optional<std::string> pidfs_id;
  if (::getsockopt(socket, SOL_SOCKET, kPeerPidfdOption, &descriptor, &size) == 0) {
    pidfs_id = find_pidfs_id(FileDescriptor(descriptor));
  } else if (is_resource_shortage(errno)) {
    // The PID would give the process a second identity.
    return "";
  }
  return pidfs_id.value_or(format_pid(credentials.pid)).append(*suffix);
}

bool has_peer_process_ended(const std::string& suffixed_id) {
  const std::string process_id = suffixed_id.substr(0, suffixed_id.find(kMapperProcessSuffix));
  // A process keeps its PID, so one scan serves all clients that were running then.
  thread_local PidIndex pids;
  if (!pids.contains(process_id)) {
    std::optional<PidIndex> current_pids = index_processes();
    if (!current_pids) {
      return false;
    }
    pids = std::move(*current_pids);
  }
  const auto entry = pids.find(process_id);
  return entry == pids.end() || !may_be_running_as(entry->second, process_id);
}

}  // namespace firn
