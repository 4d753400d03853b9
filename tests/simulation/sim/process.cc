#include "simulation/sim/process.h"

#include <algorithm>

#include "simulation/sim/host_ipc.h"
#include "simulation/sim/worker_loop.h"
#include "simulation/sim/world.h"

namespace firn::sim {
namespace {

// Lets time advance in a loop that only yields.
constexpr Duration kTimerDelayMin = 1us;
// After a pause, timers and completions are delivered in a random order.
constexpr DelayRange kResumeDelay{0us, 50us};

}  // namespace

Process::Process(Host& host, std::string name)
    : host_(host),
      name_(std::move(name)),
      random_(host.get_world().get_random().generate()),
      metadata_store_(host.get_world().get_metadata_service().create_client(*this)),
      host_ipc_(create_host_ipc(*this)) {}

Process::~Process() {
  kill();
}

void Process::kill() {
  is_being_killed_ = true;
  tasks_.cancel();
  while (!objects_.empty()) {
    objects_.pop_back();
  }
  jobs_.cancel();
  is_being_killed_ = false;
  resume();
}

void Process::resume() {
  is_paused_ = false;
  World& world = host_.get_world();
  for (Scheduler::Event& event : std::exchange(deferred_events_, {})) {
    world.schedule(world.draw_delay(kResumeDelay), [this, event = std::move(event)]() mutable {
      defer_until_resumed(std::move(event));
    });
  }
}

void Process::notify(const std::shared_ptr<Signal>& signal) {
  if (is_paused_) {
    defer_until_resumed([signal] { signal->condition.notify_all(); });
  } else {
    host_.get_world().set_active_process_name(name_);
    signal->condition.notify_all();
  }
}

void Process::defer_until_resumed(Scheduler::Event event) {
  if (is_paused_) {
    deferred_events_.push_back(std::move(event));
  } else {
    host_.get_world().set_active_process_name(name_);
    event();
  }
}

void Process::reschedule_timers() {
  scheduled_deadline_.reset();
  ++timer_event_id_;
  if (const std::optional<TimePoint> deadline = get_next_deadline()) {
    handle_new_timer(*deadline);
  }
}

void Process::handle_new_timer(TimePoint deadline) {
  if (scheduled_deadline_ && *scheduled_deadline_ <= deadline) {
    return;
  }
  scheduled_deadline_ = deadline;
  const Duration delay = std::max(host_.get_delay_until(deadline), kTimerDelayMin);
  host_.get_world().schedule(delay, [this, event_id = ++timer_event_id_] {
    if (event_id == timer_event_id_) {
      defer_until_resumed([this] {
        schedule_expired_timers();
        reschedule_timers();
      });
    }
  });
}

TimePoint Process::get_time() const {
  return host_.get_time();
}

Result<std::unique_ptr<Listener>> Process::listen(const std::string& address) {
  return host_.get_world().get_network().listen(*this, address);
}

Task<Result<std::unique_ptr<Stream>>> Process::connect(std::string address) {
  return host_.get_world().get_network().connect(*this, std::move(address));
}

Task<> Process::run_job(std::move_only_function<void()> job) {
  if (send_job_probability_ == 0) {
    job();
    co_return;
  }
  const auto finished = std::make_shared<Condition>();
  jobs_.spawn(execute_job(std::move(job), finished));
  co_await finished->wait();
}

Task<> Process::execute_job(std::move_only_function<void()> job,
                            std::shared_ptr<Condition> finished) {
  co_await sleep_for(draw_thread_delay(*this));
  job();
  co_await sleep_for(draw_thread_delay(*this));
  finished->notify_all();
}

Result<std::unique_ptr<DiskFile>> Process::open_disk(const std::string& path,
                                                     uint64_t create_size) {
  if (Disk* disk = host_.find_disk(path)) {
    return disk->open(*this);
  }
  if (create_size == 0) {
    return make_error(ErrorCode::NotFound, "disk does not exist: path={}", path);
  }
  return host_.add_disk(path, create_size).open(*this);
}

Result<std::unique_ptr<SharedMemory>> Process::open_shared_memory(const std::string& path,
                                                                  uint64_t create_size) {
  return host_.get_shared_memory().open_file(*this, path, create_size);
}

void Process::remove_shared_memory(const std::string& path) {
  if (!is_being_killed_) {
    host_.get_shared_memory().remove_file(path);
  }
}

Result<std::vector<std::string>> Process::list_shared_memory(const std::string& directory) {
  return host_.get_shared_memory().list_files(directory);
}

bool Process::has_process_ended(const std::string& process_id) {
  return host_.has_process_exited(process_id);
}

uint64_t Process::get_boot_id() const {
  return host_.get_boot_id();
}

}  // namespace firn::sim
