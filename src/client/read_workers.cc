#include "client/read_workers.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include "base/threshold.h"
#include "rpc/connection_limits.h"

namespace firn {
namespace {

// The system calls of a request cost about as much as this many bytes of its reply.
constexpr uint64_t kRequestLoadBytes = 32 * kKiB;
// The loop is busy for kBusyDuration after more than this load of reads, or an append of this size.
constexpr Threshold kLocalLoadBytesMax(256 * kKiB, 8 * kKiB);
constexpr Threshold kLargeAppendBytesMin(128 * kKiB, 2 * kKiB);
constexpr Duration kBusyDuration = 50ms;
// A worker is used once the previous one has this much more load. Few busy workers need fewer
// wake-ups than many idle ones.
constexpr Threshold kWorkerLoadStepBytes(768 * kKiB, 4 * kKiB);
constexpr Duration kConnectionLifetime = kRpcClientIdleTimeout / 2;
constexpr Duration kConnectionRetryInterval = 1s;

Task<> probe_disk(RpcClient& rpc, std::string address, DiskId disk_id, bool& connection_failed) {
  const ProbeDiskRequest request{disk_id};
  Task<Result<Message<Buffer>>> call = rpc.call_encoded(
      std::move(address), ProbeDiskRequest::kMethod, encode_value(request), {}, &connection_failed);
  std::ignore = co_await call;
}

}  // namespace

ReadWorkers::~ReadWorkers() {
  tasks_.cancel();
  for (Worker& worker : workers_) {
    worker.loop->post_to_worker([&worker] {
      worker.jobs.cancel();
      worker.rpc.reset();
    });
    worker.loop.reset();
  }
}

void ReadWorkers::start_workers(const ReadWorkerOptions& options,
                                const RpcCredentials& credentials) {
  while (workers_.size() < options.worker_count) {
    Result<std::unique_ptr<WorkerLoop>> loop = options.start_worker();
    if (!loop) {
      spdlog::warn("continuing with {} read threads: {}", workers_.size(), loop.error().message);
      return;
    }
    Worker& worker = workers_.emplace_back();
    worker.loop = std::move(*loop);
    worker.loop->post_to_worker([&worker, &loop = *worker.loop, credentials] {
      worker.rpc.emplace(loop.get_runtime(), credentials);
    });
  }
}

void ReadWorkers::record_append(uint64_t bytes) {
  if (bytes >= kLargeAppendBytesMin.get()) {
    busy_end_time_ = clock_.get_time() + kBusyDuration;
  }
}

Task<> ReadWorkers::execute_read(std::shared_ptr<BlockRead> read) {
  const uint64_t load_bytes = read->get_reply_bytes() + kRequestLoadBytes;
  load_bytes_ += load_bytes;
  const absl::Cleanup end_load = [&] { load_bytes_ -= load_bytes; };
  const TimePoint now = clock_.get_time();
  if (load_bytes_ > kLocalLoadBytesMax.get()) {
    busy_end_time_ = now + kBusyDuration;
  }
  Server* const server =
      now < busy_end_time_ && !workers_.empty() ? &servers_[read->address] : nullptr;
  const std::optional<size_t> index =
      server != nullptr ? select_worker(*server, *read, now) : std::nullopt;
  if (!index) {
    co_await read->execute(rpc_);
    co_return;
  }
  Worker& worker = workers_[*index];
  worker.load_bytes += load_bytes;
  Job job = [read](RpcClient& rpc) { return read->execute(rpc); };
  co_await run_on_worker(worker, std::move(job));
  worker.load_bytes -= load_bytes;
  server->connections[*index].expiry_time =
      read->connection_failed ? TimePoint::min() : now + kConnectionLifetime;
}

// No read waits for a handshake, which takes several round trips.
std::optional<size_t> ReadWorkers::select_worker(Server& server, const BlockRead& read,
                                                 TimePoint now) {
  const uint64_t step_bytes = kWorkerLoadStepBytes.get();
  // Requests to one server share their system calls while they stay on one worker.
  const auto get_cost = [&](size_t index) {
    return workers_[index].load_bytes + (index * step_bytes) +
           (index == server.previous_worker_index ? 0 : step_bytes / 2);
  };
  server.connections.resize(workers_.size());
  size_t best_index = 0;
  std::optional<size_t> best_open_index;
  for (size_t index = 0; index < workers_.size(); ++index) {
    best_index = get_cost(index) < get_cost(best_index) ? index : best_index;
    if (now < server.connections[index].expiry_time &&
        (!best_open_index || get_cost(index) < get_cost(*best_open_index))) {
      best_open_index = index;
    }
  }
  if (Connection& connection = server.connections[best_index];
      best_index != best_open_index && !connection.is_opening) {
    tasks_.spawn(open_connection(workers_[best_index], connection, read.address,
                                 read.get_request().disk_id));
  }
  server.previous_worker_index = best_open_index.value_or(0);
  return best_open_index;
}

Task<> ReadWorkers::open_connection(Worker& worker, Connection& connection, std::string address,
                                    DiskId disk_id) {
  connection.is_opening = true;
  const auto has_failed = std::make_shared<bool>(false);
  Job job = [address, disk_id, has_failed](RpcClient& rpc) {
    return probe_disk(rpc, address, disk_id, *has_failed);
  };
  co_await run_on_worker(worker, std::move(job));
  if (*has_failed) {
    co_await clock_.sleep_for(kConnectionRetryInterval);
  } else {
    connection.expiry_time = clock_.get_time() + kConnectionLifetime;
  }
  connection.is_opening = false;
}

Task<> ReadWorkers::run_on_worker(Worker& worker, Job job) {
  const auto finished = std::make_shared<Condition>();
  worker.loop->post_to_worker(
      [&worker, &loop = *worker.loop, job = std::move(job), finished = finished]() mutable {
        worker.jobs.spawn(run_job(loop, *worker.rpc, std::move(job), std::move(finished)));
      });
  co_await finished->wait();
}

Task<> ReadWorkers::run_job(WorkerLoop& loop, RpcClient& rpc, Job job,
                            std::shared_ptr<Condition> finished) {
  Task<> task = job(rpc);
  co_await task;
  loop.post_to_owner(
      [job = std::move(job), finished = std::move(finished)] { finished->notify_all(); });
}

}  // namespace firn
