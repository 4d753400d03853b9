#include "client/read_workers.h"

#include <spdlog/spdlog.h>

namespace firn {
namespace {

constexpr Duration kRequestCost = 8us;
constexpr uint64_t kBytesPerNanosecond = 3;
constexpr int kHeadroomFactor = 2;
constexpr Duration kSampleInterval = 10ms;

struct Job {
  BlockRead* read = nullptr;
  Condition* executed = nullptr;
};

// Collects the jobs that the ready tasks of one loop add, so that they cross threads together.
class JobBatcher {
 public:
  explicit JobBatcher(std::function<void(std::vector<Job>)> post_jobs)
      : post_jobs_(std::move(post_jobs)) {
    tasks_.spawn(post_batches());
  }

  void add_job(Job job) {
    jobs_.push_back(job);
    job_added_.notify_all();
  }

 private:
  Task<> post_batches() {
    while (true) {
      co_await job_added_.wait();
      post_jobs_(std::exchange(jobs_, {}));
    }
  }

  std::function<void(std::vector<Job>)> post_jobs_;
  std::vector<Job> jobs_;
  Condition job_added_;
  TaskScope tasks_;
};

}  // namespace

class ReadWorkers::Worker {
 public:
  explicit Worker(const ReadWorkerOptions& options) {
    auto loop = options.start_loop([this, credentials = options.credentials](Runtime& runtime) {
      return serve_jobs(runtime, credentials);
    });
    if (loop) {
      loop_ = std::move(*loop);
    } else {
      spdlog::warn("reading without a worker thread: {}", loop.error().message);
    }
  }

  bool submit_job(Job job) {
    if (loop_) {
      submitted_jobs_.add_job(job);
    }
    return loop_ != nullptr;
  }

 private:
  // What belongs to the worker's loop.
  struct Executor {
    Task<> execute_job(Job job) {
      co_await job.read->execute(rpc);
      executed_jobs.add_job(job);
    }

    RpcClient rpc;
    JobBatcher executed_jobs;
    WorkerLoop* loop = nullptr;
    TaskScope tasks;
  };

  // Runs on the worker.
  Task<> serve_jobs(Runtime& runtime, RpcCredentials credentials) {
    const auto post_to_owner = [this](std::vector<Job> jobs) {
      executor_->loop->post_to_owner([jobs = std::move(jobs)] {
        for (const Job& job : jobs) {
          job.executed->notify_all();
        }
      });
    };
    Executor executor{RpcClient(runtime, std::move(credentials)), JobBatcher(post_to_owner)};
    executor_ = &executor;
    co_await std::suspend_always();
  }

  void post_to_worker(std::vector<Job> jobs) {
    // The worker must not read `loop_`, which changes while it is stopped.
    loop_->post_to_worker([this, loop = loop_.get(), jobs = std::move(jobs)] {
      executor_->loop = loop;
      for (const Job& job : jobs) {
        executor_->tasks.spawn(executor_->execute_job(job));
      }
    });
  }

  Executor* executor_ = nullptr;
  std::unique_ptr<WorkerLoop> loop_;
  JobBatcher submitted_jobs_{std::bind_front(&Worker::post_to_worker, this)};
};

ReadWorkers::ReadWorkers(const Clock& clock, ReadWorkerOptions options)
    : clock_(clock), options_(std::move(options)), workers_(options_.worker_count) {}

ReadWorkers::~ReadWorkers() = default;

void ReadWorkers::update_active_count(const BlockRead& read) {
  sample_cost_ += kRequestCost + Duration(read.get_reply_bytes() / kBytesPerNanosecond);
  const TimePoint now = clock_.get_time();
  if (const Duration elapsed = now - sample_start_time_; elapsed >= kSampleInterval) {
    active_count_ =
        std::min<size_t>(1 + (kHeadroomFactor * sample_cost_ / elapsed), workers_.size());
    sample_start_time_ = now;
    sample_cost_ = 0ns;
  }
}

bool ReadWorkers::submit_read(size_t address_index, BlockRead& read, Condition& executed) {
  if (!is_enabled()) {
    return false;
  }
  update_active_count(read);
  std::unique_ptr<Worker>& worker = workers_[address_index % active_count_];
  if (!worker) {
    worker = std::make_unique<Worker>(options_);
  }
  return worker->submit_job({&read, &executed});
}

}  // namespace firn
