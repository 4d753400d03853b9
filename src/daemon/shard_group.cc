#include "daemon/shard_group.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <systemd/sd-daemon.h>
#include <unistd.h>

#include <csignal>
#include <future>
#include <mutex>
#include <stop_token>
#include <thread>

#include "config/cluster_key.h"
#include "daemon/fault_service.h"
#include "daemon/rpc_version_key.h"
#include "metadata/records.h"
#include "metadata/shared_watch.h"
#include "runtime/fault/fault_runtime.h"
#include "runtime/fault/fault_worker_loop.h"
#include "runtime/uring/uring_runtime.h"
#include "runtime/uring/worker_thread.h"
#include "saved_metadata/rollback_monitor.h"
#include "saved_metadata/saved_disk_records.h"
#include "support/daemon_process.h"

namespace firn {
namespace {

// Limits how long a hung state directory delays the start of a server.
constexpr Duration kRollbackCheckTimeout = 10s;

void reload_keys_until_signal(const Path& key_file, KeyRing ring, const sigset_t& signals) {
  constexpr timespec kTimeout{.tv_sec = kKeyReloadInterval.count()};
  std::string previous_error;
  while (::sigtimedwait(&signals, nullptr, &kTimeout) < 0) {
    const Result<bool> changed = reload_cluster_keys(key_file, ring);
    if (changed && *changed) {
      spdlog::info("the cluster keys are now {}",
                   fmt::join(compute_key_ids(ring.get_keys()), ", "));
    } else if (!changed && changed.error().message != previous_error) {
      spdlog::error("keeping the current cluster keys: {}", changed.error().message);
    }
    previous_error = changed ? "" : changed.error().message;
  }
}

Task<> wait_for_stop(UringRuntime& uring, std::stop_token stop_token) {
  const auto stopped = std::make_shared<Condition>();
  const std::stop_callback<std::function<void()>> wake_thread(
      stop_token, [&] { uring.post([stopped] { stopped->notify_all(); }); });
  while (!stop_token.stop_requested()) {
    co_await stopped->wait();
  }
}

// The state that the threads of a daemon share.
class ShardGroup {
 public:
  ShardGroup(const Config& config, const DevelopmentOptions& development, const DaemonName& daemon,
             RpcCredentials credentials, size_t shard_count, const UringOptions& event_loop,
             const ShardFactory& create_shard)
      : config_(config),
        development_(development),
        daemon_(daemon),
        credentials_(std::move(credentials)),
        event_loop_(event_loop),
        create_shard_(create_shard),
        starting_count_(shard_count) {
    if (is_server()) {
      std::ignore = ensure_directory(config_.state_directory);  // Each write reports a failure.
    }
    // A controller needs current listings of the disks, which a shared watch does not give.
    if ((shard_count > 1 && daemon_.role != "controller") || is_server()) {
      disk_watch_.emplace(std::string(DiskRecord::kPrefix));
      watch_thread_ = std::jthread([this](const std::stop_token& stop_token) {
        ::pthread_setname_np(::pthread_self(), "firn-watch");
        report_result("firn-watch", run_disk_watch(stop_token));
      });
    }
    if (is_server()) {
      const std::future<void> checked = rollback_checked_.get_future();
      rollback_thread_ = std::jthread([this](const std::stop_token& stop_token) {
        ::pthread_setname_np(::pthread_self(), "firn-rollback");
        report_result("firn-rollback", run_rollback_monitor(stop_token));
      });
      // The disks must not confirm a record of an older etcd before that is marked as restored.
      checked.wait_for(kRollbackCheckTimeout);
    }
  }

  void run_thread(const std::stop_token& stop_token, size_t index) {
    ::pthread_setname_np(::pthread_self(), fmt::format("firn-shard{}", index).c_str());
    report_result(std::to_string(index), run_shard(stop_token, index));
  }

  Result<void> get_result() {
    const std::scoped_lock lock(mutex_);
    return result_;
  }

 private:
  bool is_server() const { return daemon_.role == "server"; }

  Path get_state_path(std::string_view name) const {
    return Path(config_.state_directory) /
           fmt::format("{}-{}", name, format_id(config_.cluster_id));
  }

  void report_result(std::string_view thread_name, const Result<void>& result) {
    if (result) {
      return;
    }
    const std::scoped_lock lock(mutex_);
    if (result_) {
      result_ = result;
      ::kill(::getpid(), SIGTERM);  // Wakes the main thread.
    } else if (result.error().message != result_.error().message) {
      spdlog::error("thread {}: {}", thread_name, result.error().message);
    }
  }

  Result<std::unique_ptr<EtcdStore>> connect_to_etcd(UringRuntime& uring) {
    EtcdOptions options = config_.etcd;
    if (!development_.fault_address.empty()) {
      options.is_partitioned = [this] { return fault_control_.is_partitioned(); };
    }
    return EtcdStore::create(uring, options);
  }

  // It has a thread of its own, because a hung file system can block that of a shard.
  Result<void> run_disk_watch(const std::stop_token& stop_token) {
    const auto runtime = UringRuntime::create();
    FIRN_RETURN_IF_ERROR(runtime);
    UringRuntime& uring = **runtime;
    const auto metadata = connect_to_etcd(uring);
    FIRN_RETURN_IF_ERROR(metadata);
    SharedWatch::Store store(*disk_watch_, uring, **metadata,
                             std::bind_front(&UringRuntime::post, &uring));
    const auto follow_until_stopped = [&]() -> Task<> {
      TaskScope scope;
      if (is_server()) {
        scope.spawn(maintain_saved_disk_records(uring, *disk_watch_, store,
                                                get_state_path("disk-records")));
        scope.spawn(report_disk_changes(store));
      }
      scope.spawn(disk_watch_->follow_store(uring, **metadata));
      co_await wait_for_stop(uring, stop_token);
    };
    uring.run(follow_until_stopped());
    return {};
  }

  Task<> report_disk_changes(SharedWatch::Store& store) {
    const std::string prefix(DiskRecord::kPrefix);
    while (true) {
      Result<KeyValueList> changes = co_await store.list(prefix);
      while (changes) {
        changes = co_await store.wait_for_changes(prefix, changes->revision);
        rollback_monitor_.request_check();
      }
    }
  }

  Result<void> run_rollback_monitor(const std::stop_token& stop_token) {
    std::promise<void> checked =
        std::move(rollback_checked_);  // Its destruction also ends the wait.
    const auto runtime = UringRuntime::create();
    FIRN_RETURN_IF_ERROR(runtime);
    UringRuntime& uring = **runtime;
    const auto metadata = connect_to_etcd(uring);
    FIRN_RETURN_IF_ERROR(metadata);
    // Several servers may share the state directory.
    RollbackMonitor monitor(uring, **metadata, daemon_.name,
                            fmt::format("{}-{}@", get_state_path("etcd").string(), daemon_.name));
    uring.run(monitor.start_monitoring());
    rollback_monitor_.connect_monitor(uring, monitor);
    checked.set_value();
    uring.run(wait_for_stop(uring, stop_token));
    rollback_monitor_.disconnect_monitor();
    return {};
  }

  Result<void> run_shard(const std::stop_token& stop_token, size_t index) {
    const auto created_runtime = UringRuntime::create(event_loop_);
    FIRN_RETURN_IF_ERROR(created_runtime);
    UringRuntime& uring = **created_runtime;
    Runtime* runtime = &uring;
    std::optional<FaultRuntime> fault_runtime;
    std::optional<RpcServer> fault_server;
    if (!development_.fault_address.empty()) {
      runtime = &fault_runtime.emplace(uring, fault_control_);
      if (index == 0) {
        FIRN_RETURN_IF_ERROR(
            serve_fault_commands(fault_server.emplace(uring, credentials_), uring));
      }
    }
    const auto metadata = connect_to_etcd(uring);
    FIRN_RETURN_IF_ERROR(metadata);
    std::optional<SharedWatch::Store> shared_store;
    MetadataStore* store = metadata->get();
    if (disk_watch_) {
      store = &shared_store.emplace(*disk_watch_, uring, *store,
                                    std::bind_front(&UringRuntime::post, &uring));
    }
    TaskScope version_key_task;
    if (index == 0) {
      version_key_task.spawn(maintain_rpc_version_key(uring, **metadata));
    }
    const std::unique_ptr<Shard> shard =
        create_shard_({index, *runtime, uring, *store, credentials_, rollback_monitor_,
                       std::bind_front(&ShardGroup::start_worker, this, std::ref(uring))});

    Condition changed;
    const std::stop_callback wake_shard(stop_token,
                                        [&] { uring.post([&changed] { changed.notify_all(); }); });
    return uring.run(serve_until_stopped(*shard, stop_token, changed));
  }

  Result<std::unique_ptr<WorkerLoop>> start_worker(UringRuntime& owner) const {
    Result<std::unique_ptr<WorkerLoop>> loop = start_worker_thread(owner, {});
    if (!loop || development_.fault_address.empty()) {
      return loop;
    }
    return create_fault_worker_loop(std::move(*loop), fault_control_);
  }

  Result<std::string> serve_fault_commands(RpcServer& server, const Clock& clock) {
    std::map<std::string, std::string> disk_paths;
    for (const StorageDiskOptions& disk : config_.storage.disks) {
      disk_paths[disk.name] = disk.path;
    }
    add_fault_handler(server, clock, fault_control_, std::move(disk_paths));
    return server.listen(development_.fault_address);
  }

  Task<Result<void>> serve_until_stopped(Shard& shard, const std::stop_token& stop_token,
                                         Condition& changed) {
    std::optional<Result<void>> started;
    TaskScope scope;
    scope.spawn(store_result(shard.start(), started, changed));
    while (!started && !stop_token.stop_requested()) {
      co_await changed.wait();
    }
    if (!started) {
      scope.cancel();
      co_return co_await shard.stop();
    }
    FIRN_CO_RETURN_IF_ERROR(*started);
    report_started(shard);
    while (!stop_token.stop_requested()) {
      co_await changed.wait();
    }
    co_return co_await shard.stop();
  }

  void report_started(const Shard& shard) {
    const std::scoped_lock lock(mutex_);
    for (const DiskId disk_id : shard.get_disk_ids()) {
      ready_line_ += disk_id == 0 ? "" : format_id(disk_id) + " ";
    }
    if (--starting_count_ != 0) {
      return;
    }
    spdlog::info("ready");
    ::sd_notify(0, "READY=1");
    ready_line_ += '\n';
    const FileDescriptor ready_pipe(development_.ready_descriptor);
    if (ready_pipe.get() >= 0 &&
        ::write(ready_pipe.get(), ready_line_.data(), ready_line_.size()) < 0) {
      spdlog::debug("no process waits for the ready notification");
    }
  }

  const Config& config_;
  const DevelopmentOptions& development_;
  const DaemonName& daemon_;
  const RpcCredentials credentials_;
  const UringOptions event_loop_;
  const ShardFactory& create_shard_;
  FaultControl fault_control_;

  std::mutex mutex_;  // Guards the following members.
  size_t starting_count_;
  std::string ready_line_;
  Result<void> result_;

  RollbackMonitorLink rollback_monitor_;
  std::optional<SharedWatch> disk_watch_;  // Empty with a single shard.
  std::jthread watch_thread_;
  std::promise<void> rollback_checked_;
  std::jthread rollback_thread_;
};

}  // namespace

Result<void> run_shards(const Config& config, const DevelopmentOptions& development,
                        const DaemonName& daemon, size_t shard_count,
                        const UringOptions& event_loop, const ShardFactory& create_shard) {
  auto credentials = load_credentials(config);
  FIRN_RETURN_IF_ERROR(credentials);
  const sigset_t stop_signals = prepare_daemon_process();
  start_log_thread();

  ShardGroup group(config, development, daemon, *credentials, shard_count, event_loop,
                   create_shard);
  {
    std::vector<std::jthread> threads;
    threads.reserve(shard_count);
    for (size_t index = 0; index < shard_count; ++index) {
      threads.emplace_back(
          [&group, index](const std::stop_token& token) { group.run_thread(token, index); });
    }
    reload_keys_until_signal(config.key_file, credentials->keys, stop_signals);
    ::sd_notify(0, "STOPPING=1");
    spdlog::info("stopping");
    for (std::jthread& thread : threads) {
      thread.request_stop();
    }
  }
  return group.get_result();
}

}  // namespace firn
