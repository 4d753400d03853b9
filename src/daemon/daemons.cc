#include "daemon/daemons.h"

#include <linux/magic.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <sys/sysinfo.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <cerrno>
#include <mutex>
#include <thread>

#include "agent/agent.h"
#include "base/address.h"
#include "base/checksum.h"
#include "base/quantities.h"
#include "config/host_check.h"
#include "controller/controller.h"
#include "daemon/added_disks.h"
#include "daemon/disk_id_locks.h"
#include "daemon/disk_path.h"
#include "daemon/guest_partition.h"
#include "daemon/heap_purger.h"
#include "daemon/mirror_shard.h"
#include "daemon/thread_fill_pool.h"
#include "operations/cluster_client.h"
#include "operations/diagnosis.h"
#include "storage/storage_server.h"
#include "support/machine_id.h"

namespace firn {
namespace {

// Holds the largest write.
constexpr uint64_t kBufferFileSystemBytesMin = 64'000'000;
constexpr uint64_t kBufferBytesMax = 512 * kMiB;
// Until the host has been up this long, a missing device may still appear.
constexpr std::chrono::seconds kDeviceDiscoveryDuration{60};

class ServerShard : public Shard {
 public:
  ServerShard(const ShardContext& context, StorageServerOptions options)
      : server_(context.runtime, context.metadata, std::move(options)) {}
  Task<Result<void>> start() override { return server_.start(); }
  Task<Result<void>> stop() override {
    co_await server_.stop();
    co_return Result<void>();
  }
  std::vector<DiskId> get_disk_ids() const override { return server_.get_disk_ids(); }

 private:
  StorageServer server_;
};

class AgentShard : public Shard {
 public:
  AgentShard(const ShardContext& context, AgentOptions options, Duration stop_timeout)
      : agent_(context.runtime, context.metadata, std::move(options)),
        stop_timeout_(stop_timeout) {}
  Task<Result<void>> start() override { return agent_.start(); }
  Task<Result<void>> stop() override { return agent_.stop(stop_timeout_); }

 private:
  Agent agent_;
  Duration stop_timeout_;
};

class ControllerShard : public Shard {
 public:
  ControllerShard(const ShardContext& context, ControllerOptions options,
                  std::atomic<bool>& is_leader)
      : controller_(context.runtime, context.metadata, std::move(options)) {
    tasks_.spawn(publish_leadership(context.runtime, is_leader));
    tasks_.spawn(warn_if_unavailable(context.metadata));
  }
  Task<Result<void>> start() override { return controller_.start(); }

 private:
  // A controller waits for the store in the background.
  static Task<> warn_if_unavailable(MetadataStore& metadata) {
    const Result<KeyValue> entry = co_await metadata.get(std::string(ControllerRecord::kPrefix));
    if (!entry) {
      spdlog::warn("{}", entry.error().message);
    }
  }

  Task<> publish_leadership(Clock& clock, std::atomic<bool>& is_leader) const {
    while (true) {
      is_leader = controller_.is_leader();
      co_await clock.sleep_for(250ms);
    }
  }

  Controller controller_;
  TaskScope tasks_;
};

Result<void> begin_daemon(const Config& config, std::string_view role, const DaemonConfig& daemon,
                          size_t thread_count) {
  const std::string address = daemon.get_advertised_address(0);
  if (address.starts_with("0.0.0.0:") || address.starts_with("[::]:")) {
    return make_error(ErrorCode::InvalidArgument,
                      "other hosts cannot connect to the wildcard address {}; set "
                      "{}.advertise_host or --advertise-host to this host's address",
                      address, role);
  }
  FIRN_RETURN_IF_ERROR(check_listen_host(role, daemon));
  spdlog::set_level(spdlog::level::from_str(config.log_level));
  spdlog::info("starting {} '{}': cluster_id={} address={} thread_count={}", role, daemon.name,
               format_id(config.cluster_id), address, thread_count);
  if (is_loopback_address(address) && has_remote_endpoint(config.etcd)) {
    spdlog::warn("other hosts cannot connect to {}; set {}.listen to this host's address", address,
                 role);
  }
  return {};
}

// Creates and locks a directory of the agent.
Result<FileDescriptor> acquire_directory(std::string_view key, const Path& path, mode_t mode) {
  const auto created = ensure_directory(path, mode);
  auto lock = created ? lock_directory(path, LockMode::FailIfLocked) : forward_error(created);
  struct stat status{};
  if (lock && (::fstat(lock->get(), &status) != 0 || status.st_uid != ::geteuid())) {
    return make_error(ErrorCode::Conflict,
                      "'{}' belongs to another user; run the agent as that user, as `systemctl "
                      "start firn-agent` does, or change {}",
                      path.string(), key);
  }
  if (!lock) {
    lock.error().message +=
        fmt::format("; set {} to a directory that only this agent uses and its user owns", key);
  }
  return lock;
}

// Creates the directory that the agents of this host share. Those of a development cluster share
// one in its runtime directory, which is removed with the cluster.
Result<Path> prepare_client_directory(const Config& config, const DevelopmentOptions& development) {
  Path path = development.ready_descriptor >= 0
                  ? Path(config.socket_directory).parent_path() / "clients"
                  : Path(config.client_directory);
  FIRN_RETURN_IF_ERROR(ensure_directory(path, 0700));
  struct stat status{};
  if (::lstat(path.c_str(), &status) != 0 || status.st_uid != ::geteuid()) {
    return make_error(ErrorCode::Conflict,
                      "'{}' belongs to another user; run all agents of this host as that user, or "
                      "change agent.client_directory",
                      path.string());
  }
  return path;
}

// A write buffer on a disk would stall writes during page writeback.
Result<void> check_memory_file_system(const Path& path) {
  struct statfs status{};
  if (::statfs(path.c_str(), &status) != 0) {
    return make_file_error("inspect", path, errno);
  }
  if (status.f_type != TMPFS_MAGIC) {
    return make_error(ErrorCode::InvalidArgument,
                      "agent.buffer_directory '{}' is not on tmpfs; use a directory below /dev/shm",
                      path.string());
  }
  // Only the size is required: a restarted agent must be able to drain a full file system.
  const uint64_t size_bytes = status.f_blocks * status.f_bsize;
  const uint64_t free_bytes = status.f_bavail * status.f_bsize;
  const std::string message = fmt::format(
      "agent.buffer_directory '{}' has {} free of {}, and each busy volume needs up to {}; enlarge "
      "that tmpfs with `mount -o remount,size=SIZE`, or a container's with --shm-size",
      path.string(), format_size(free_bytes), format_size(size_bytes),
      format_size(kBufferBytesMax));
  if (size_bytes != 0 && size_bytes < kBufferFileSystemBytesMin) {
    return make_error(ErrorCode::NoSpace, "{}", message);
  }
  if (size_bytes != 0 && free_bytes < kBufferBytesMax) {
    spdlog::warn("{}", message);
  }
  return {};
}

bool is_host_booting() {
  struct sysinfo host{};
  return ::sysinfo(&host) == 0 && host.uptime < kDeviceDiscoveryDuration.count();
}

bool is_disk_present(const StorageDiskOptions& disk) {
  return disk.create_size != 0 || inspect_disk_path(disk.path).may_exist;
}

void wait_for_devices(const std::vector<StorageDiskOptions>& disks) {
  while (!std::ranges::all_of(disks, is_disk_present) && is_host_booting()) {
    std::this_thread::sleep_for(100ms);
  }
}

// Containers of one machine differ in their addresses. The port depends on the thread count.
uint32_t compute_host_id(const DaemonConfig& server) {
  const std::string address = server.get_advertised_address(0);
  const std::string text = read_machine_id("/") + address.substr(0, address.rfind(':'));
  return compute_checksum(as_byte_span(text));
}

// For StorageServerOptions::report_formatted_disk. Thread-safe.
class FormattedDiskReports {
 public:
  explicit FormattedDiskReports(size_t shard_count) : reports_(shard_count) {}

  std::optional<bool> add_report(size_t shard_index, bool is_found) {
    const std::scoped_lock lock(mutex_);
    reports_[shard_index] = is_found;
    if (std::ranges::count(reports_, std::optional(true)) != 0) {
      return true;
    }
    return std::ranges::all_of(reports_, &std::optional<bool>::has_value) ? std::optional(false)
                                                                          : std::nullopt;
  }

 private:
  std::mutex mutex_;
  std::vector<std::optional<bool>> reports_;
};

// Commands find the local agent without this file too, so a full file system does not stop it.
void publish_local_agent(const Config& config, const AgentRecord& record) {
  const Path path = get_local_agent_path(config);
  const std::string content = encode_record(record);
  if (read_file(path) == content) {
    return;
  }
  std::ignore = remove_path(path);
  if (const Result<void> written = write_file(path, content); !written) {
    spdlog::warn("{}; commands on this host need etcd to find the agent", written.error().message);
  }
}

}  // namespace

Result<void> run_server(const Config& config, const DevelopmentOptions& development) {
  std::vector<StorageDiskOptions> disks = config.storage.disks;
  for (StorageDiskOptions& disk : disks) {
    disk.create_size = config.disk_create_size;
  }
  auto added_disks = list_added_disks(config);
  FIRN_RETURN_IF_ERROR(added_disks);
  wait_for_devices(disks);
  wait_for_devices(*added_disks);
  remove_missing_added_disks(config, *added_disks);
  if (disks.empty() && added_disks->empty()) {
    return make_error(ErrorCode::InvalidArgument,
                      "the server has no disks; set server.disks or pass --disk PATH");
  }
  const size_t present_count =
      disks.size() - std::ranges::stable_partition(disks, is_disk_present).size();
  if (present_count == 0 && added_disks->empty()) {
    return make_error(ErrorCode::NotFound,
                      "disk '{}' does not exist; correct the path, remove it from the disk list, "
                      "or pass --disk-size to create a file",
                      disks.front().path);
  }
  for (const StorageDiskOptions& disk : disks) {
    if (inspect_disk_path(disk.path).is_access_denied) {
      return make_error(ErrorCode::InvalidArgument,
                        "the server's user may not write disk '{}'; make it the owner, which the "
                        "package's udev rule does for a GPT partition named firn-*",
                        disk.path);
    }
  }
  const size_t shard_count =
      get_server_thread_count(config, present_count != 0 ? present_count : added_disks->size());
  std::ranges::copy(*added_disks, std::back_inserter(disks));
  FIRN_RETURN_IF_ERROR(begin_daemon(config, "server", config.server, shard_count));
  std::atomic<size_t> diskless_shard_count = 0;
  FormattedDiskReports formatted_disk_reports(shard_count);
  DiskIdLocks disk_id_locks(config.etcd);
  const uint32_t host_id = compute_host_id(config.server);
  return run_shards(
      config, development, {"server", config.server.name}, shard_count,
      get_server_loop_options(config, shard_count), [&](const ShardContext& context) {
        StorageServerOptions options = config.storage;
        options.server_name = config.server.name;
        options.host_id = host_id;
        options.credentials = context.credentials;
        options.listen_address = config.server.get_listen_address(context.index);
        options.advertised_address = config.server.get_advertised_address(context.index);
        options.disks.clear();
        for (size_t index = context.index; index < disks.size(); index += shard_count) {
          options.disks.push_back(disks[index]);
        }
        options.report_formatted_disk = std::bind_front(&FormattedDiskReports::add_report,
                                                        &formatted_disk_reports, context.index);
        options.lock_disk_id = std::bind_front(&DiskIdLocks::lock_disk_id, &disk_id_locks);
        options.check_formattable = check_not_guest_partition;
        options.record_added_disk = std::bind_front(record_added_disk, std::cref(config));
        RollbackMonitorLink* const monitor = &context.rollback_monitor;
        options.report_metadata_change = [monitor] { monitor->request_token_renewal(); };
        options.confirm_history = std::bind_front(&RollbackMonitorLink::confirm_history, monitor,
                                                  std::ref(context.event_loop));
        options.get_metadata_outage_duration =
            std::bind_front(&RollbackMonitorLink::get_outage_duration, monitor);
        options.state_files = {std::bind_front(&RollbackMonitorLink::read_state_file, monitor,
                                               std::ref(context.event_loop)),
                               std::bind_front(&RollbackMonitorLink::write_state_file, monitor,
                                               std::ref(context.event_loop))};
        options.report_no_disk = [&] { return ++diskless_shard_count < shard_count; };
        return std::make_unique<ServerShard>(context, std::move(options));
      });
}

Result<void> run_agent(const Config& config, const DevelopmentOptions& development) {
  const size_t shard_count = get_agent_thread_count(config);
  FIRN_RETURN_IF_ERROR(begin_daemon(config, "agent", config.agent, shard_count));
  const auto buffer_lock =
      acquire_directory("agent.buffer_directory", config.buffer_directory, 0700);
  FIRN_RETURN_IF_ERROR(buffer_lock);
  FIRN_RETURN_IF_ERROR(check_memory_file_system(config.buffer_directory));
  const auto socket_lock =
      acquire_directory("agent.socket_directory", config.socket_directory, 0750);
  FIRN_RETURN_IF_ERROR(socket_lock);
  const Result<Path> client_directory = prepare_client_directory(config, development);
  FIRN_RETURN_IF_ERROR(client_directory);

  AgentRecord record{.name = config.agent.name};
  for (size_t index = 0; index < shard_count; ++index) {
    record.shard_addresses.push_back(config.agent.get_advertised_address(index));
  }
  publish_local_agent(config, record);
  const std::string machine_id =
      is_loopback_address(record.shard_addresses.front()) ? read_machine_id("/") : "";
  VolumeOptions volume_options = config.volume;
  const uint64_t memory_limit = get_agent_memory_limit(config);
  volume_options.memory_budget = std::make_shared<MemoryBudget>(memory_limit);
  volume_options.idle_buffer_budget =
      std::make_shared<MemoryBudget>(std::min(memory_limit / 8, 256 * kMiB));
  if (const uint32_t thread_count = get_fill_thread_count(config); thread_count != 0) {
    volume_options.fill_pool = std::make_shared<ThreadFillPool>(thread_count);
  }
  std::jthread heap_purger;
  return run_shards(
      config, development, {"agent", config.agent.name}, shard_count,
      get_agent_loop_options(config), [&](const ShardContext& context) {
        if (context.index == 0) {
          // It inherits the blocked stop signals from this thread.
          heap_purger = start_heap_purger(memory_limit);
        }
        AgentOptions options{.name = record.name,
                             .credentials = context.credentials,
                             .shard_addresses = record.shard_addresses,
                             .shard_index = context.index,
                             .listen_address = config.agent.get_listen_address(context.index),
                             .buffer_directory = config.buffer_directory,
                             .socket_directory = config.socket_directory,
                             .client_directory = *client_directory,
                             .volume = volume_options,
                             .machine_id = machine_id,
                             .uses_holder = true,
                             .takeover_after = config.takeover_after,
                             .read_workers = {get_read_thread_count(config), context.start_worker}};
        return std::make_unique<AgentShard>(context, std::move(options), config.stop_timeout);
      });
}

Result<void> run_controller(const Config& config, const DevelopmentOptions& development) {
  FIRN_RETURN_IF_ERROR(begin_daemon(config, "controller", config.controller, 1));
  std::atomic<bool> is_leader = false;
  return run_shards(config, development, {"controller", config.controller.name}, 2, {},
                    [&](const ShardContext& context) -> std::unique_ptr<Shard> {
                      if (context.index == 1) {
                        return create_mirror_shard(context, config, is_leader);
                      }
                      ControllerOptions options = config.control;
                      options.name = config.controller.name;
                      options.credentials = context.credentials;
                      options.listen_address = config.controller.get_listen_address(0);
                      options.address = config.controller.get_advertised_address(0);
                      options.undurable_bytes_max = config.volume.undurable_bytes_max;
                      options.volume = config.volume;
                      return std::make_unique<ControllerShard>(context, std::move(options),
                                                               is_leader);
                    });
}

}  // namespace firn
