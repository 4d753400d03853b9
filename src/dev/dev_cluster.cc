#include "dev/dev_cluster.h"

#include <algorithm>

#include "config/cluster_setup.h"
#include "dev/faults.h"
#include "dev/port_block.h"
#include "dev/supervisor.h"
#include "operations/attachment.h"
#include "storage/superblock.h"

namespace firn {
namespace {

constexpr Duration kDetachTimeout = 10s;
constexpr Duration kStopTimeout = 2s;
constexpr size_t kDetachConcurrency = 64;

bool is_any_process_running(const DevLayout& layout) {
  return std::ranges::any_of(layout.list_processes(), [&](const DevProcess& process) {
    return find_running(layout, process).has_value();
  });
}

// Returns the configuration that `layout` has, or would have, with `settings`.
Result<Config> preview_config(const DevLayout& layout,
                              const std::vector<ConfigOverride>& settings) {
  const Path path = layout.get_config_path();
  return path_exists(path)
             ? load_config(path, settings)
             : parse_config("cluster = {id = '1', key_file = 'cluster.key'}", path, settings);
}

Result<void> check_compatible(const DevLayout& existing, const DevParameters& requested) {
  const DevParameters& current = existing.parameters;
  const auto get_fixed_values = [](const DevParameters& parameters) {
    return std::tuple(parameters.disks_per_server, parameters.disk_bytes, parameters.agent_count);
  };
  if (get_fixed_values(requested) != get_fixed_values(current) ||
      requested.server_count < current.server_count) {
    return make_error(ErrorCode::Conflict,
                      "the cluster in '{}' has --servers {} --disks-per-server {} --disk-size {} "
                      "--agents {}, of which only --servers can grow; omit the options or use "
                      "another directory",
                      existing.directory.string(), current.server_count, current.disks_per_server,
                      current.disk_bytes, current.agent_count);
  }
  const auto get_process_values = [](const DevParameters& parameters) {
    return std::tuple(parameters.server_thread_count, parameters.agent_thread_count,
                      parameters.faults_enabled);
  };
  if (get_process_values(requested) != get_process_values(current) &&
      is_any_process_running(existing)) {
    return make_error(ErrorCode::Conflict,
                      "run `firn dev down` before changing thread counts or --no-faults");
  }
  return {};
}

// Changes no file.
Result<DevLayout> plan_layout(const Path& directory, const DevUpOptions& options) {
  const auto existing = DevLayout::load(directory);
  if (!existing && existing.error().code != ErrorCode::NotFound) {
    return forward_error(existing);
  }
  std::error_code error;
  DevLayout layout = existing.value_or(DevLayout{std::filesystem::canonical(directory, error)});
  if (!existing && path_exists(layout.get_config_path())) {
    return make_error(ErrorCode::AlreadyExists,
                      "'{}' belongs to another cluster; use an empty directory",
                      layout.get_config_path().string());
  }
  const auto config = preview_config(layout, options.settings);
  FIRN_RETURN_IF_ERROR(config);
  DevParameters& parameters = layout.parameters;
  parameters.server_count = options.server_count.value_or(parameters.server_count);
  parameters.disks_per_server = options.disks_per_server.value_or(parameters.disks_per_server);
  parameters.disk_bytes = options.disk_bytes.value_or(parameters.disk_bytes);
  parameters.agent_count = options.agent_count.value_or(parameters.agent_count);
  parameters.faults_enabled = options.faults_enabled.value_or(parameters.faults_enabled);
  parameters.server_thread_count = get_server_thread_count(*config, parameters.disks_per_server);
  if (!existing || config->agent.thread_count != 0) {
    parameters.agent_thread_count = get_agent_thread_count(*config);
  }
  if (existing) {
    FIRN_RETURN_IF_ERROR(check_compatible(*existing, parameters));
  }
  if (layout.get_port_count() > kPortBlockSize) {
    return make_error(ErrorCode::InvalidArgument,
                      "the cluster needs {} ports and may have {}; use fewer processes, or --set "
                      "server.threads=1",
                      layout.get_port_count(), kPortBlockSize);
  }
  const auto disk = storage::plan_disk_layout(parameters.disk_bytes, config->storage.extent_blocks);
  if (!disk) {
    return make_error(ErrorCode::InvalidArgument, "invalid --disk-size: {}", disk.error().message);
  }
  return layout;
}

// Reserves the ports and brings DIR/firn.toml up to date.
Result<void> prepare_cluster(DevLayout& layout, std::vector<ConfigOverride> settings) {
  FIRN_RETURN_IF_ERROR(acquire_port_block(layout));
  std::ranges::copy(layout.get_address_settings(), std::back_inserter(settings));
  const Path path = layout.get_config_path();
  if (!path_exists(path)) {
    // All its traffic stays on loopback. A later setting of the same key prevails.
    settings.insert(settings.begin(), ConfigOverride{"cluster.tls", {"false"}});
    FIRN_RETURN_IF_ERROR(initialize_cluster(path, settings));
    return {};
  }
  const auto text = read_file(path);
  FIRN_RETURN_IF_ERROR(text);
  const auto edited_text = edit_config(*text, path, settings);
  FIRN_RETURN_IF_ERROR(edited_text);
  // A file that needs no change keeps its comments.
  return edit_config(*text, path, {}).value_or("") == *edited_text ? Result<void>()
                                                                   : write_file(path, *edited_text);
}

Task<Result<void>> detach_if_agent_runs(const DevLayout& layout, ClusterClient& client,
                                        const VolumeRecord& volume) {
  if (volume.is_attached()) {
    const auto agent = layout.find_process(volume.attachment->agent_name);
    if (agent && find_running(layout, *agent)) {
      // After a failure the write buffer remains, and the caller keeps it.
      const auto detached = co_await detach_volume(client, volume.name, /*force=*/true);
    }
  }
  co_return Result<void>();
}

Task<Result<void>> detach_volumes(const DevLayout& layout, ClusterClient& client) {
  const auto volumes = co_await list_records<VolumeRecord>(*client.metadata);
  FIRN_CO_RETURN_IF_ERROR(volumes);
  const auto detach = [&](size_t index) {
    return detach_if_agent_runs(layout, client, (*volumes)[index]);
  };
  co_return co_await run_in_parallel(volumes->size(), kDetachConcurrency, detach);
}

Result<void> save_volumes(const DevLayout& layout) {
  FIRN_RETURN_IF_ERROR(resume_all_processes(layout));
  FIRN_RETURN_IF_ERROR(heal_faults(layout));
  if (!find_running(layout, layout.list_processes().front())) {
    return {};
  }
  auto client = ClusterClient::create(layout.get_config_path());
  FIRN_RETURN_IF_ERROR(client);
  return client->runtime->run(
      run_with_timeout(*client->runtime, kDetachTimeout, detach_volumes(layout, *client)));
}

}  // namespace

Result<DevLayout> start_dev_cluster(const Path& directory, const DevUpOptions& options) {
  FIRN_RETURN_IF_ERROR(ensure_directory(directory));
  auto lock = lock_directory(directory, LockMode::Wait);
  FIRN_RETURN_IF_ERROR(lock);
  auto layout = plan_layout(directory, options);
  FIRN_RETURN_IF_ERROR(layout);
  if (!options.settings.empty() && is_any_process_running(*layout)) {
    fmt::print(stderr, "Processes that already run apply --set at their next restart.\n");
  }
  FIRN_RETURN_IF_ERROR(prepare_cluster(*layout, options.settings));
  FIRN_RETURN_IF_ERROR(resume_all_processes(*layout));
  FIRN_RETURN_IF_ERROR(start_processes(*layout, layout->list_processes(), std::move(*lock)));
  return layout;
}

Result<void> restart_dev_process(DevLayout& layout, const std::string& name) {
  FIRN_RETURN_IF_ERROR(layout.find_process(name));
  auto lock = lock_directory(layout.directory, LockMode::Wait);
  FIRN_RETURN_IF_ERROR(lock);
  if (!owns_port_block(layout)) {
    FIRN_RETURN_IF_ERROR(prepare_cluster(layout, {}));
  }
  const DevProcess process = *layout.find_process(name);
  FIRN_RETURN_IF_ERROR(kill_process(layout, process));
  std::vector<DevProcess> processes{process};
  // The host boots after a power loss. A holder that was killed alone stays down.
  if (process.role == Role::Agent &&
      !path_exists(layout.get_pid_path(layout.get_partner(process)))) {
    processes.insert(processes.begin(), layout.get_partner(process));
  }
  return start_processes(layout, processes, std::move(*lock));
}

Result<void> stop_dev_cluster(const DevLayout& layout) {
  const auto lock = lock_directory(layout.directory, LockMode::Wait);
  FIRN_RETURN_IF_ERROR(lock);
  if (const auto saved = save_volumes(layout); !saved) {
    fmt::print(stderr, "Not every volume was detached: {}\n", saved.error().message);
  }
  for (const Role role : {Role::Holder, Role::Agent, Role::Controller, Role::Server, Role::Etcd}) {
    FIRN_RETURN_IF_ERROR(stop_processes(layout, role, kStopTimeout));
  }
  if (!owns_port_block(layout)) {
    return {};
  }
  for (const DevProcess& process : layout.list_processes()) {
    FIRN_RETURN_IF_ERROR(move_sparse_files(layout.get_buffer_directory(process),
                                           layout.get_saved_buffer_directory(process)));
  }
  return release_port_block(layout);
}

}  // namespace firn
