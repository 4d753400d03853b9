#include "dev/supervisor.h"

#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>

#include <algorithm>
#include <csignal>
#include <deque>
#include <fstream>
#include <set>
#include <thread>

#include "dev/port_block.h"
#include "operations/attachment.h"
#include "runtime/fault/power_loss.h"

namespace firn {
namespace {

constexpr Duration kStartTimeout = 60s;
constexpr Duration kRegistrationTimeout = 20s;
constexpr Duration kExitTimeout = 30s;
constexpr Duration kPollInterval = 5ms;
constexpr size_t kQuotedLogLineCount = 5;

struct StartedProcess {
  DevProcess description;
  Process process;
};

TimePoint get_steady_time() {
  return std::chrono::steady_clock::now();
}

bool is_responsive(const DevLayout& layout, const std::string& name) {
  const auto process = find_running(layout, layout.find_process(name).value_or(DevProcess()));
  return process && !process->is_paused();
}

bool is_file_locked(const Path& path) {
  const auto file = open_file(path, O_RDONLY);
  return file && ::flock(file->get(), LOCK_EX | LOCK_NB) != 0;
}

bool is_disk_locked(const DevDisk& disk) {
  return is_file_locked(disk.path) || is_file_locked(get_undo_log_path(disk.path));
}

// The kernel closes the files of an io_uring some time after its process has exited.
Result<void> wait_until_released(const DevProcess& process) {
  const TimePoint deadline = get_steady_time() + kExitTimeout;
  while (!are_ports_free(process.first_port, process.get_port_count()) ||
         std::ranges::any_of(process.disks, is_disk_locked)) {
    if (get_steady_time() >= deadline) {
      return make_error(
          ErrorCode::Conflict, "another process uses a disk of {} or one of its ports, {} to {}",
          process.name, process.first_port, process.first_port + process.thread_count);
    }
    std::this_thread::sleep_for(kPollInterval);
  }
  return {};
}

std::unexpected<Error> make_start_error(const DevLayout& layout, const DevProcess& process,
                                        const Error& cause) {
  std::ifstream log(layout.get_log_path(process));
  std::deque<std::string> lines;
  for (std::string line; std::getline(log, line);) {
    lines.push_back(line);
    if (lines.size() > kQuotedLogLineCount) {
      lines.pop_front();
    }
  }
  return make_error(ErrorCode::Unavailable,
                    "{} did not start: {}; `firn dev down` stops the other processes. '{}' ends "
                    "with:\n  {}",
                    process.name, cause.message, layout.get_log_path(process).string(),
                    fmt::join(lines, "\n  "));
}

Result<Process> launch_process(const DevLayout& layout, const DevProcess& process) {
  FIRN_RETURN_IF_ERROR(wait_until_released(process));
  FIRN_RETURN_IF_ERROR(ensure_directory(layout.get_log_path(process).parent_path()));
  FIRN_RETURN_IF_ERROR(ensure_directory(layout.get_pid_path(process).parent_path()));
  FIRN_RETURN_IF_ERROR(remove_path(layout.get_marker_path(process)));
  for (const DevDisk& disk : process.disks) {
    FIRN_RETURN_IF_ERROR(ensure_directory(disk.path.parent_path()));
    if (!layout.parameters.faults_enabled) {
      FIRN_RETURN_IF_ERROR(remove_path(get_undo_log_path(disk.path)));
    }
  }
  FIRN_RETURN_IF_ERROR(move_sparse_files(layout.get_saved_buffer_directory(process),
                                         layout.get_buffer_directory(process)));
  auto started = Process::start(layout.get_command_line(process), layout.get_log_path(process),
                                layout.get_pid_path(process));
  if (process.role == Role::Etcd && has_error_code(started, ErrorCode::NotFound)) {
    started.error().message += "; install Debian's package etcd-server";
  }
  return started;
}

Task<Result<void>> wait_for_etcd(ClusterClient& client, const Process& etcd) {
  const TimePoint deadline = client.runtime->get_time() + kStartTimeout;
  while (true) {
    const auto entry = co_await client.metadata->get("ready");
    if (entry) {
      co_return Result<void>();
    }
    if (etcd.wait_for_exit(kPollInterval) || client.runtime->get_time() >= deadline) {
      co_return forward_error(entry);
    }
  }
}

Task<Result<EmptyReply>> probe_leader(ClusterClient& client, ProbeControllerRequest request) {
  return run_with_timeout(*client.runtime, kProbeTimeout, call_leader(client, std::move(request)));
}

// Succeeds if every disk in `disk_ids` is registered and, with `ask_controller`, if the controller
// would place a volume on it.
Task<Result<void>> check_disks(ClusterClient& client, std::set<std::string> disk_ids,
                               bool ask_controller) {
  const auto disks = co_await list_records<DiskRecord>(*client.metadata);
  FIRN_CO_RETURN_IF_ERROR(disks);
  ProbeControllerRequest request;
  for (const DiskRecord& disk : *disks) {
    const bool is_pending = ask_controller && disk.state == DiskState::Missing;
    if (!is_pending && disk_ids.erase(format_id(disk.id)) != 0 && disk.state != DiskState::Lost) {
      request.disk_ids.push_back(disk.id);
    }
  }
  if (!disk_ids.empty()) {
    co_return make_error(ErrorCode::Unavailable, "disk {} is not up", *disk_ids.begin());
  }
  if (ask_controller) {
    const auto reply = co_await probe_leader(client, request);
    FIRN_CO_RETURN_IF_ERROR(reply);
  }
  co_return Result<void>();
}

// Succeeds if each thread of `agent` has listed the attachments that it resumes.
Task<Result<void>> check_agent(ClusterClient& client, const DevProcess& agent) {
  for (uint32_t index = 0; index < agent.thread_count; ++index) {
    const auto status = co_await get_volume_status(client, agent.get_service_address(index), "");
    if (!status && is_transient(status.error())) {
      co_return forward_error(status);
    }
  }
  co_return Result<void>();
}

Task<Result<void>> wait_until_ready(const DevLayout& layout, ClusterClient& client,
                                    const std::vector<StartedProcess>& started_processes) {
  Clock& clock = *client.runtime;
  const TimePoint deadline = get_steady_time() + kStartTimeout;
  const bool etcd_runs = is_responsive(layout, "etcd0");
  std::set<std::string> disk_ids;
  bool ask_controller = false;
  for (const StartedProcess& started : started_processes) {
    const Role role = started.description.role;
    if (role == Role::Etcd || (role == Role::Agent && !etcd_runs)) {
      continue;
    }
    const auto line = started.process.read_ready_line(deadline - get_steady_time());
    if (!line) {
      co_return make_start_error(layout, started.description, line.error());
    }
    disk_ids.merge(std::set<std::string>(absl::StrSplit(*line, ' ', absl::SkipWhitespace())));
    ask_controller |= role == Role::Controller;
    if (role == Role::Agent) {
      const auto attempt = [&] { return check_agent(client, started.description); };
      const auto listed = co_await retry_for(clock, kRegistrationTimeout, attempt);
      FIRN_CO_RETURN_IF_ERROR(listed);
    }
  }
  if (!etcd_runs) {
    fmt::print(stderr, "etcd0 is down or paused; processes register when it is back\n");
    co_return Result<void>();
  }
  if (!ask_controller && !disk_ids.empty() && is_responsive(layout, "controller0")) {
    // The controller may be partitioned.
    const ProbeControllerRequest request;
    const auto reply = co_await probe_leader(client, request);
    ask_controller = reply.has_value();
  }
  const auto attempt = [&] { return check_disks(client, disk_ids, ask_controller); };
  co_return co_await retry_for(clock, kRegistrationTimeout, attempt);
}

}  // namespace

std::optional<Process> find_running(const DevLayout& layout, const DevProcess& process) {
  return is_port_block_taken(layout) ? std::nullopt : Process::find(layout.get_pid_path(process));
}

Result<void> start_processes(const DevLayout& layout, const std::vector<DevProcess>& processes,
                             FileDescriptor directory_lock) {
  auto client = ClusterClient::create(layout.get_config_path());
  FIRN_RETURN_IF_ERROR(client);
  std::vector<StartedProcess> started_processes;
  for (const DevProcess& description : processes) {
    if (find_running(layout, description)) {
      continue;
    }
    auto process = launch_process(layout, description);
    FIRN_RETURN_IF_ERROR(process);
    if (description.role == Role::Etcd) {
      if (const auto ready = client->runtime->run(wait_for_etcd(*client, *process)); !ready) {
        return make_start_error(layout, description, ready.error());
      }
    }
    // Its agent must find it at the first attempt.
    if (description.role == Role::Holder) {
      if (const auto line = process->read_ready_line(kStartTimeout); !line) {
        return make_start_error(layout, description, line.error());
      }
      continue;
    }
    started_processes.push_back({description, std::move(*process)});
  }
  directory_lock = FileDescriptor();
  return client->runtime->run(wait_until_ready(layout, *client, started_processes));
}

Result<void> kill_process(const DevLayout& layout, const DevProcess& process) {
  const std::optional<Process> running = find_running(layout, process);
  if (running) {
    running->send_signal(SIGKILL);
    if (!running->wait_for_exit(kExitTimeout)) {
      return make_error(ErrorCode::Timeout, "{} (pid {}) still runs {:g} s after SIGKILL",
                        process.name, running->get_pid(), to_seconds(kExitTimeout));
    }
  }
  return owns_port_block(layout) ? wait_until_released(process) : Result<void>();
}

Result<void> stop_processes(const DevLayout& layout, Role role, Duration timeout) {
  std::vector<DevProcess> processes = layout.list_processes();
  std::erase_if(processes, [role](const DevProcess& process) { return process.role != role; });
  for (const DevProcess& process : processes) {
    if (const auto running = find_running(layout, process)) {
      running->send_signal(SIGTERM);
    }
  }
  const TimePoint deadline = get_steady_time() + timeout;
  for (const DevProcess& process : processes) {
    if (const auto running = find_running(layout, process)) {
      running->wait_for_exit(deadline - get_steady_time());
      FIRN_RETURN_IF_ERROR(kill_process(layout, process));
    }
  }
  return {};
}

}  // namespace firn
