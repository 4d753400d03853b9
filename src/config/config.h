// The configuration file. docs/configuration.md describes every key.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "controller/controller_options.h"
#include "metadata/etcd_store.h"
#include "runtime/uring/uring_options.h"
#include "storage/storage_options.h"
#include "support/files.h"
#include "volume/common/volume_options.h"

namespace firn {

inline constexpr uint32_t kThreadCountMax = 64;

// Thread N of a daemon listens on `listen_port` + N.
struct DaemonConfig {
  uint16_t listen_port = 0;
  std::string listen_host = "127.0.0.1";  // An IPv6 address keeps its brackets.
  std::string advertise_host;             // Empty means `listen_host`.
  std::string name;                       // Defaults to the host name.
  uint32_t thread_count = 0;              // 0 selects the default.

  std::string get_listen_address(size_t thread_index) const;
  std::string get_advertised_address(size_t thread_index) const;
};

// Paths are absolute. The option structs hold only tuning values, not identities or addresses.
struct Config {
  uint64_t cluster_id = 0;
  std::string key_file;
  // Encrypts and authenticates all traffic between daemons.
  bool requires_tls = true;
  std::string log_level = "info";
  EtcdOptions etcd;

  DaemonConfig server{.listen_port = 7410};
  StorageServerOptions storage;
  uint64_t disk_create_size = 0;
  std::string state_directory = "/var/lib/firn";

  DaemonConfig agent{.listen_port = 7510};
  std::string buffer_directory = "/dev/shm/firn";
  std::string socket_directory = "/run/firn";
  std::string client_directory = "/dev/shm/firn-clients";
  Duration stop_timeout = 30s;
  Duration takeover_after{};        // 0 turns takeovers off.
  Duration outage_timeout = 10min;  // Of the holder.
  uint64_t memory_limit = 0;        // 0 selects the default.
  // The defaults of these depend on the number of processors.
  std::optional<uint32_t> send_thread_count;
  std::optional<uint32_t> read_thread_count;
  std::optional<Duration> poll_duration;
  std::optional<Duration> disk_poll_duration;
  VolumeOptions volume;

  DaemonConfig controller{.listen_port = 7400};
  ControllerOptions control;

  DaemonConfig exporter{.listen_port = 7390};
  Duration collection_interval = 15s;

  DaemonConfig api{.listen_port = 7380, .listen_host = ""};  // `firn api` requires a host.
  std::string api_certificate_file;
  std::string api_key_file;
  std::string token_directory = "/var/lib/firn/api-tokens";
};

// A value from the command line. It replaces the value in the file.
struct ConfigOverride {
  std::string key;                  // "section.key".
  std::vector<std::string> values;  // One element, unless the key takes a list.
};

// Parses "section.key=value". Commas separate the elements of a list.
Result<ConfigOverride> parse_override(std::string_view assignment);

// `path` names the file in errors, and relative paths in `text` start at its directory.
Result<Config> parse_config(std::string_view text, const Path& path,
                            const std::vector<ConfigOverride>& overrides = {});
Result<Config> load_config(const Path& path, const std::vector<ConfigOverride>& overrides = {});

// Returns `text` with `overrides` applied, without its comments. Fails unless the result is valid.
Result<std::string> edit_config(std::string_view text, const Path& path,
                                const std::vector<ConfigOverride>& overrides);

// Returns the file name of `path`, without the extension ".img".
std::string get_default_disk_name(const Path& path);

uint32_t get_server_thread_count(const Config& config, size_t disk_count);
uint32_t get_agent_thread_count(const Config& config);
uint32_t get_read_thread_count(const Config& config);
// Half of the send threads. Fill threads poll, so an agent that must not poll has none.
uint32_t get_fill_thread_count(const Config& config);
uint64_t get_agent_memory_limit(const Config& config);
UringOptions get_server_loop_options(const Config& config, size_t loop_count);
UringOptions get_agent_loop_options(const Config& config);

}  // namespace firn
