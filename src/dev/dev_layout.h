// The processes, ports and files of a development cluster.
#pragma once

#include <string>
#include <vector>

#include "config/config.h"

namespace firn {

// Stored in DIR/dev.json.
struct DevParameters {
  uint32_t server_count = 4;
  uint32_t disks_per_server = 2;
  uint64_t disk_bytes = 8 * kGiB;
  uint32_t agent_count = 2;
  uint32_t server_thread_count = 1;
  uint32_t agent_thread_count = 1;
  bool faults_enabled = true;
  uint32_t first_port = 0;
};

enum class Role : uint8_t { Etcd, Controller, Holder, Agent, Server };
const char* format_role(Role role);

struct DevDisk {
  std::string name;  // Without the server's name.
  Path path;
};

// The first port serves fault commands (for etcd: peers); the others serve one thread each. A
// holder has no port.
struct DevProcess {
  std::string name;
  Role role = Role::Etcd;
  uint32_t first_port = 0;
  uint32_t thread_count = 1;
  std::vector<DevDisk> disks;

  uint32_t get_port_count() const { return role == Role::Holder ? 0 : 1 + thread_count; }
  bool accepts_fault_commands() const { return role != Role::Etcd && role != Role::Holder; }
  std::string get_fault_address() const;
  std::string get_service_address(uint32_t thread_index = 0) const;
};

// Returns the directory on tmpfs of the cluster whose ports start at `first_port`.
Path get_runtime_directory(uint32_t first_port);

struct DevLayout {
  // Fails if `directory` is not that of a development cluster.
  static Result<DevLayout> load(const Path& directory);
  Result<void> save() const;

  // In start order: etcd, the controller, holders, agents, servers.
  std::vector<DevProcess> list_processes() const;
  Result<DevProcess> find_process(const std::string& name) const;
  // Returns the holder of an agent, or the agent of a holder.
  DevProcess get_partner(const DevProcess& process) const;
  uint32_t get_port_count() const;
  std::string get_address(const DevProcess& process) const;
  std::vector<std::string> get_command_line(const DevProcess& process) const;
  // Returns the keys of DIR/firn.toml that follow from the ports.
  std::vector<ConfigOverride> get_address_settings() const;

  Path get_config_path() const { return directory / "firn.toml"; }
  Path get_parameters_path() const { return directory / "dev.json"; }
  Path get_log_path(const DevProcess& process) const;
  Path get_pid_path(const DevProcess& process) const;
  // Exists while the next `heal` or `resume` has an action left for the process.
  Path get_marker_path(const DevProcess& process) const;
  Path get_buffer_directory(const DevProcess& agent) const;
  Path get_socket_directory(const DevProcess& agent) const;
  // Holds the write buffers of `agent` while the cluster is down.
  Path get_saved_buffer_directory(const DevProcess& agent) const;

  Path directory;  // Canonical.
  DevParameters parameters;
};

}  // namespace firn
