// Runs a daemon as independent threads, each with its own event loop and etcd client.
#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "base/ids.h"
#include "config/config.h"
#include "metadata/metadata_store.h"
#include "rpc/message.h"
#include "runtime/runtime.h"
#include "runtime/worker_loop.h"
#include "saved_metadata/rollback_monitor_link.h"

namespace firn {

struct DaemonName {
  std::string role;
  std::string name;
};

// Set only by `firn dev`.
struct DevelopmentOptions {
  // If not empty, the daemon accepts fault commands at this address.
  std::string fault_address;
  // If not negative, the daemon writes one line to it when every shard has started: the ids of its
  // disks, separated by spaces.
  int ready_descriptor = -1;
};

// One thread's part of a daemon. It is created, run and destroyed on that thread.
class Shard {
 public:
  virtual ~Shard() = default;
  virtual Task<Result<void>> start() = 0;
  // Called after start() has succeeded or was cancelled.
  virtual Task<Result<void>> stop() { co_return Result<void>(); }
  virtual std::vector<DiskId> get_disk_ids() const { return {}; }
};

struct ShardContext {
  size_t index;
  Runtime& runtime;
  UringRuntime& event_loop;  // `runtime` without injected faults.
  MetadataStore& metadata;
  const RpcCredentials& credentials;
  RollbackMonitorLink& rollback_monitor;  // Connected only in a storage server.
  WorkerLoopFactory start_worker;         // The runtimes of its loops have the faults of `runtime`.
};

using ShardFactory = std::function<std::unique_ptr<Shard>(const ShardContext&)>;

// Runs until SIGTERM, SIGINT or the first error of a shard, then stops all shards. Call it before
// the process starts any other thread.
Result<void> run_shards(const Config& config, const DevelopmentOptions& development,
                        const DaemonName& daemon, size_t shard_count,
                        const UringOptions& event_loop, const ShardFactory& create_shard);

}  // namespace firn
