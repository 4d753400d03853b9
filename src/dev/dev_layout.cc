#include "dev/dev_layout.h"

#include <array>
#include <nlohmann/json.hpp>

#include "dev/process.h"
#include "frontend/holder/protocol.h"

namespace firn {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(DevParameters, server_count, disks_per_server, disk_bytes,
                                   agent_count, server_thread_count, agent_thread_count,
                                   faults_enabled, first_port)

namespace {

std::vector<std::string> get_etcd_command_line(const Path& directory, const DevProcess& etcd) {
  const std::string client_url = "http://" + etcd.get_service_address();
  const std::string peer_url = "http://" + etcd.get_fault_address();
  // A single member cannot lose an election, so the short timeout only shortens its start.
  return {"etcd",
          "--name=" + etcd.name,
          "--data-dir=" + (directory / etcd.name).string(),
          "--listen-client-urls=" + client_url,
          "--advertise-client-urls=" + client_url,
          "--listen-peer-urls=" + peer_url,
          "--initial-advertise-peer-urls=" + peer_url,
          "--initial-cluster=" + etcd.name + "=" + peer_url,
          "--heartbeat-interval=20",
          "--election-timeout=100",
          "--auto-compaction-retention=1h",
          "--logger=zap"};
}

}  // namespace

const char* format_role(Role role) {
  constexpr std::array kNames = {"etcd", "controller", "holder", "agent", "server"};
  return kNames.at(std::to_underlying(role));
}

std::string DevProcess::get_fault_address() const {
  return fmt::format("127.0.0.1:{}", first_port);
}

std::string DevProcess::get_service_address(uint32_t thread_index) const {
  return fmt::format("127.0.0.1:{}", first_port + 1 + thread_index);
}

Path get_runtime_directory(uint32_t first_port) {
  return fmt::format("/dev/shm/firn-dev-{}", first_port);
}

Result<DevLayout> DevLayout::load(const Path& directory) {
  std::error_code error;
  DevLayout layout{.directory = std::filesystem::canonical(directory, error)};
  const auto text = read_file(directory / "dev.json");
  if (!text) {
    return make_error(text.error().code,
                      "'{}' holds no development cluster ({}); pass --dir DIR or --config "
                      "DIR/firn.toml, or start one with `firn dev up --dir DIR`",
                      directory.string(), text.error().message);
  }
  try {
    layout.parameters = nlohmann::json::parse(*text);
  } catch (const nlohmann::json::exception& exception) {
    return make_error(ErrorCode::Corrupt, "invalid '{}': {}", layout.get_parameters_path().string(),
                      exception.what());
  }
  return layout;
}

Result<void> DevLayout::save() const {
  return write_file(get_parameters_path(), nlohmann::json(parameters).dump(2) + "\n");
}

std::vector<DevProcess> DevLayout::list_processes() const {
  std::vector<DevProcess> processes;
  uint32_t next_port = parameters.first_port;
  const auto add_processes = [&](Role role, uint32_t count, uint32_t thread_count) {
    for (uint32_t index = 0; index < count; ++index) {
      DevProcess process{fmt::format("{}{}", format_role(role), index), role, next_port,
                         thread_count};
      while (role == Role::Server && process.disks.size() < parameters.disks_per_server) {
        const std::string name = fmt::format("disk{}", process.disks.size());
        process.disks.push_back({name, directory / process.name / (name + ".img")});
      }
      next_port += process.get_port_count();
      processes.push_back(std::move(process));
    }
  };
  add_processes(Role::Etcd, 1, 1);
  add_processes(Role::Controller, 1, 1);
  add_processes(Role::Holder, parameters.agent_count, 1);
  add_processes(Role::Agent, parameters.agent_count, parameters.agent_thread_count);
  add_processes(Role::Server, parameters.server_count, parameters.server_thread_count);
  return processes;
}

Result<DevProcess> DevLayout::find_process(const std::string& name) const {
  for (const DevProcess& process : list_processes()) {
    if (process.name == name) {
      return process;
    }
  }
  return make_error(ErrorCode::NotFound, "no process is named '{}'; `firn dev ps` lists them",
                    name);
}

DevProcess DevLayout::get_partner(const DevProcess& process) const {
  const std::string index = process.name.substr(std::string_view(format_role(process.role)).size());
  const Role role = process.role == Role::Agent ? Role::Holder : Role::Agent;
  return find_process(format_role(role) + index).value();
}

std::string DevLayout::get_address(const DevProcess& process) const {
  return process.role == Role::Holder
             ? holder::get_holder_path(get_socket_directory(get_partner(process)))
             : process.get_service_address();
}

uint32_t DevLayout::get_port_count() const {
  const DevProcess last = list_processes().back();
  return last.first_port + last.get_port_count() - parameters.first_port;
}

std::vector<std::string> DevLayout::get_command_line(const DevProcess& process) const {
  if (process.role == Role::Etcd) {
    return get_etcd_command_line(directory, process);
  }
  std::error_code error;
  std::vector<std::string> arguments = {std::filesystem::read_symlink("/proc/self/exe", error),
                                        format_role(process.role)};
  const auto add_option = [&arguments](const char* flag, std::string value) {
    arguments.insert(arguments.end(), {flag, std::move(value)});
  };
  if (process.role == Role::Holder) {
    add_option("--config", get_config_path());
    add_option("--socket-directory", get_socket_directory(get_partner(process)));
    add_option("--dev-ready-descriptor", std::to_string(kReadyDescriptor));
    return arguments;
  }
  add_option("--name", process.name);
  add_option("--config", get_config_path());
  add_option("--listen", process.get_service_address());
  add_option("--dev-ready-descriptor", std::to_string(kReadyDescriptor));
  if (parameters.faults_enabled) {
    add_option("--dev-fault-address", process.get_fault_address());
  }
  if (process.role != Role::Controller) {
    add_option("--threads", std::to_string(process.thread_count));
  }
  if (process.role == Role::Agent) {
    add_option("--buffer-directory", get_buffer_directory(process));
    add_option("--socket-directory", get_socket_directory(process));
  }
  if (process.role == Role::Server) {
    add_option("--state-directory", directory / process.name);
    add_option("--disk-size", std::to_string(parameters.disk_bytes));
  }
  for (const DevDisk& disk : process.disks) {
    add_option("--disk", disk.path);
  }
  return arguments;
}

std::vector<ConfigOverride> DevLayout::get_address_settings() const {
  const DevProcess agent = find_process("agent0").value_or(DevProcess());
  return {{"etcd.endpoints", {"http://" + list_processes().front().get_service_address()}},
          {"agent.name", {agent.name}},
          {"agent.listen", {agent.get_service_address()}},
          {"agent.buffer_directory", {get_buffer_directory(agent)}},
          {"agent.socket_directory", {get_socket_directory(agent)}}};
}

Path DevLayout::get_log_path(const DevProcess& process) const {
  return directory / "logs" / (process.name + ".log");
}

Path DevLayout::get_pid_path(const DevProcess& process) const {
  return directory / "run" / (process.name + ".pid");
}

Path DevLayout::get_marker_path(const DevProcess& process) const {
  return directory / "run" / (process.name + ".heal");
}

Path DevLayout::get_buffer_directory(const DevProcess& agent) const {
  return get_runtime_directory(parameters.first_port) / agent.name / "buffers";
}

Path DevLayout::get_socket_directory(const DevProcess& agent) const {
  return get_runtime_directory(parameters.first_port) / agent.name;
}

Path DevLayout::get_saved_buffer_directory(const DevProcess& agent) const {
  return directory / agent.name / "saved-buffers";
}

}  // namespace firn
