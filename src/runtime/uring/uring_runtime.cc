#include "runtime/uring/uring_runtime.h"

#include <fcntl.h>
#include <openssl/rand.h>
#include <poll.h>
#include <sys/eventfd.h>

#include <algorithm>
#include <array>
#include <filesystem>
#include <fstream>
#include <set>
#include <thread>

#include "base/ids.h"
#include "runtime/uring/direct_disk.h"
#include "runtime/uring/load_meter.h"
#include "runtime/uring/mapped_file.h"
#include "runtime/uring/memory_jobs.h"
#include "runtime/uring/peer_process.h"
#include "runtime/uring/posix_host_ipc.h"
#include "runtime/uring/socket_listener.h"
#include "runtime/uring/socket_stream.h"

namespace firn {
namespace {

// Returns the first 64 bits of the kernel's random boot UUID.
Result<uint64_t> read_boot_id() {
  constexpr const char* kPath = "/proc/sys/kernel/random/boot_id";
  std::string text;
  if (!(std::ifstream(kPath) >> text)) {
    return make_error(ErrorCode::Io, "cannot read {}; mount /proc", kPath);
  }
  std::erase(text, '-');
  return parse_id(text.substr(0, 16));
}

Duration read_clock(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

}  // namespace

struct UringRuntime::State {
  explicit State(FileDescriptor event)
      : post_event(std::make_shared<FileDescriptor>(std::move(event))) {}

  // Ends the loop's sleep.
  Task<> consume_post_events() const {
    while (true) {
      Task<> readable = ring->wait_for_poll_events(post_event, post_event->get(), POLLIN);
      co_await readable;
      eventfd_t ignored_count = 0;
      eventfd_read(post_event->get(), &ignored_count);
    }
  }

  std::unique_ptr<Ring> ring;
  std::unique_ptr<HostIpc> host_ipc;
  std::set<std::string> used_disk_paths;  // Those that the latest open_disk() found in use.
  uint64_t boot_id = 0;
  std::array<uint64_t, 64> random_values{};
  size_t random_value_count = 0;
  std::shared_ptr<FileDescriptor> post_event;
  Mailbox mailbox{post_event->get()};
  std::shared_ptr<JobPool> job_pool;
  std::atomic<size_t> job_count = 0;  // Those that may still post to `mailbox`.
  JobLoadThresholds job_load_thresholds;
  std::atomic<Duration::rep> job_time_ns = 0;  // Processor time.
  LoadMeter load_meter;
  TimePoint bulk_send_time;
  TaskScope tasks;
};

Result<std::unique_ptr<UringRuntime>> UringRuntime::create(UringOptions options) {
  const Result<uint64_t> boot_id = read_boot_id();
  FIRN_RETURN_IF_ERROR(boot_id);
  FileDescriptor post_event(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK));
  if (!post_event.is_open()) {
    return make_system_error(errno, "create", "an eventfd");
  }
  Result<std::unique_ptr<Ring>> ring = Ring::create(options);
  FIRN_RETURN_IF_ERROR(ring);
  auto state = std::make_unique<State>(std::move(post_event));
  state->ring = std::move(*ring);
  state->boot_id = *boot_id;
  state->job_pool = options.job_pool ? options.job_pool : std::make_shared<JobPool>("", 0);
  state->job_load_thresholds = options.job_load_thresholds;
  state->tasks.spawn(state->consume_post_events());
  return std::unique_ptr<UringRuntime>(new UringRuntime(std::move(state)));
}

UringRuntime::UringRuntime(std::unique_ptr<State> state) : state_(std::move(state)) {}

UringRuntime::~UringRuntime() {
  while (state_->job_count != 0) {
    std::this_thread::yield();
  }
}

void UringRuntime::run_until_empty(const TaskScope& scope) {
  Ring& ring = *state_->ring;
  ring.finish_iteration();
  while (!scope.empty()) {
    ring.poll_and_wait(*this, get_next_deadline().value_or(TimePoint::max()), state_->mailbox);
    state_->mailbox.run_functions();
    schedule_expired_timers();
    ring.finish_iteration();
  }
  // Starts the operations that the last iteration prepared.
  ring.submit_and_wait(0ns);
}

void UringRuntime::post(std::move_only_function<void()> function) {
  state_->mailbox.post(std::move(function));
}

Ring& UringRuntime::get_ring() {
  return *state_->ring;
}

JobPool& UringRuntime::get_job_pool() {
  return *state_->job_pool;
}

// A loop that waits for a processor does not count as loaded, because further threads would only
// compete with it.
bool UringRuntime::should_offload_job(double JobLoadThresholds::* threshold) {
  State& state = *state_;
  const auto get_work_time = [&state] {
    return read_clock(CLOCK_THREAD_CPUTIME_ID) - state.ring->get_poll_time() +
           Duration(state.job_time_ns);
  };
  const double load_min = state.job_load_thresholds.*threshold;
  return state.job_pool->has_threads() &&
         (load_min == 0 || state.load_meter.measure_load(get_time(), get_work_time) >= load_min);
}

TimePoint& UringRuntime::get_bulk_send_time() {
  return state_->bulk_send_time;
}

TimePoint UringRuntime::get_time() const {
  return TimePoint(read_clock(CLOCK_BOOTTIME));
}

Result<std::unique_ptr<Listener>> UringRuntime::listen(const std::string& address) {
  return create_socket_listener(*this, address);
}

Task<Result<std::unique_ptr<Stream>>> UringRuntime::connect(std::string address) {
  return connect_socket(*this, std::move(address));
}

Task<> UringRuntime::run_job(std::move_only_function<void()> job) {
  return should_offload_job(&JobLoadThresholds::other)
             ? run_pool_job(get_job_pool(), JobLength::Long, std::move(job))
             : Runtime::run_job(std::move(job));
}

Task<> UringRuntime::run_pool_job(JobPool& pool, JobLength length,
                                  std::move_only_function<void()> job) {
  State& state = *state_;
  if (!pool.has_threads()) {
    job();
    co_return;
  }
  const auto finished = std::make_shared<Condition>();
  ++state.job_count;
  pool.submit_job(length, [&state, job = std::move(job), finished = finished]() mutable {
    const Duration start_time = read_clock(CLOCK_THREAD_CPUTIME_ID);
    job();
    state.job_time_ns += (read_clock(CLOCK_THREAD_CPUTIME_ID) - start_time).count();
    state.mailbox.post(
        [job = std::move(job), finished = std::move(finished)] { finished->notify_all(); });
    --state.job_count;
  });
  co_await finished->wait();
}

Result<std::unique_ptr<DiskFile>> UringRuntime::open_disk(const std::string& path,
                                                          uint64_t create_size) {
  // A caller that retries must not block the event loop each time.
  const bool was_in_use = state_->used_disk_paths.erase(path) != 0;
  auto disk = open_direct_disk(*state_->ring, path, create_size, !was_in_use);
  if (has_error_code(disk, ErrorCode::Conflict)) {
    state_->used_disk_paths.insert(path);
  }
  return disk;
}

Task<Result<std::unique_ptr<DiskFile>>> UringRuntime::open_disk_async(std::string path,
                                                                      uint64_t create_size) {
  return open_direct_disk_async(*state_->ring, std::move(path), create_size);
}

Result<std::unique_ptr<SharedMemory>> UringRuntime::open_shared_memory(const std::string& path,
                                                                       uint64_t create_size) {
  return open_mapped_file(*this, path, create_size);
}

void UringRuntime::remove_shared_memory(const std::string& path) {
  FileDescriptor file(::open(path.c_str(), O_PATH | O_NOFOLLOW | O_CLOEXEC));
  std::error_code error;
  std::filesystem::remove(path, error);
  close_in_background(std::move(file));
}

Result<std::vector<std::string>> UringRuntime::list_shared_memory(const std::string& directory) {
  return list_directory_entries(directory, std::filesystem::file_type::regular);
}

HostIpc& UringRuntime::get_host_ipc() {
  if (!state_->host_ipc) {
    state_->host_ipc = create_posix_host_ipc(*this);
  }
  return *state_->host_ipc;
}

bool UringRuntime::has_process_ended(const std::string& process_id) {
  return has_peer_process_ended(process_id);
}

uint64_t UringRuntime::get_boot_id() const {
  return state_->boot_id;
}

void UringRuntime::expect_completion(Duration latency) {
  const TimePoint now = get_time();
  state_->ring->expect_completion(now, latency);
  state_->ring->get_disk_poll_policy().expect_request(now, latency);
}

Task<> UringRuntime::wait_until_readable(std::shared_ptr<void> owner, int descriptor) {
  return state_->ring->wait_for_poll_events(std::move(owner), descriptor, POLLIN);
}

void UringRuntime::add_poll_source(PollSource& source) {
  state_->ring->add_poll_source(source);
}

uint64_t UringRuntime::generate_random() {
  auto& values = state_->random_values;
  if (state_->random_value_count == 0) {
    FIRN_CHECK(RAND_bytes(reinterpret_cast<uint8_t*>(values.data()), sizeof(values)) == 1);
    state_->random_value_count = values.size();
  }
  return values[--state_->random_value_count];
}

}  // namespace firn
