// Threads that send the reads of a busy event loop on connections of their own, and that decrypt,
// verify and copy the replies. Every decision stays on that loop. journal/read-threads.md has the
// measurements.
#pragma once

#include <absl/container/node_hash_map.h>

#include <deque>
#include <memory>
#include <optional>
#include <string>

#include "client/block_read.h"
#include "runtime/worker_loop.h"

namespace firn {

struct ReadWorkerOptions {
  size_t worker_count = 0;
  WorkerLoopFactory start_worker;
};

class ReadWorkers {
 public:
  // A light load uses `rpc`, because a hand-off costs two wake-ups.
  explicit ReadWorkers(RpcClient& rpc) : rpc_(rpc), clock_(rpc.get_runtime()) {}
  // Cancels the reads in flight, whose tasks must already be destroyed.
  ~ReadWorkers();

  // Call it at most once, before the first read. Starts fewer workers at a resource limit.
  void start_workers(const ReadWorkerOptions& options, const RpcCredentials& credentials);
  // Reads would queue behind a large append, and delay the writes that follow it.
  void record_append(uint64_t bytes);
  // Runs BlockRead::execute() on this loop or on a worker.
  Task<> execute_read(std::shared_ptr<BlockRead> read);

 private:
  using Job = std::move_only_function<Task<>(RpcClient&)>;
  struct Worker {
    std::unique_ptr<WorkerLoop> loop;
    uint64_t load_bytes = 0;
    // Only the worker's thread uses these two.
    std::optional<RpcClient> rpc;
    TaskScope jobs;
  };
  // Of one worker to one server.
  struct Connection {
    TimePoint expiry_time = TimePoint::min();  // It is assumed to be open until then.
    bool is_opening = false;
  };
  struct Server {
    absl::InlinedVector<Connection, 4> connections;  // By worker index.
    size_t previous_worker_index = 0;
  };

  // Returns the index of a worker with an open connection to `server`, if there is one.
  std::optional<size_t> select_worker(Server& server, const BlockRead& read, TimePoint now);
  Task<> open_connection(Worker& worker, Connection& connection, std::string address,
                         DiskId disk_id);
  // `job` is destroyed on this loop, unless the workers end first.
  static Task<> run_on_worker(Worker& worker, Job job);
  static Task<> run_job(WorkerLoop& loop, RpcClient& rpc, Job job,
                        std::shared_ptr<Condition> finished);

  RpcClient& rpc_;
  Clock& clock_;
  std::deque<Worker> workers_;
  absl::node_hash_map<std::string, Server> servers_;  // By address.
  uint64_t load_bytes_ = 0;                           // Of all reads in flight.
  TimePoint busy_end_time_ = TimePoint::min();        // Reads use the workers until then.
  TaskScope tasks_;
};

}  // namespace firn
