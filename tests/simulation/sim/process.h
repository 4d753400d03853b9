// A simulated process: the Runtime of protocol code, and the owner of that code's objects.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "metadata/metadata_store.h"
#include "runtime/host_ipc.h"
#include "runtime/runtime.h"
#include "simulation/sim/scheduler.h"

namespace firn::sim {

class Host;

// Shared between a waiting coroutine and the events that may outlive it.
struct Signal {
  Condition condition;
};

class Process final : public Runtime {
 public:
  Process(Host& host, std::string name);
  ~Process() override;

  Host& get_host() const { return host_; }
  const std::string& get_name() const { return name_; }
  // For the process that runs all guests of a host: each listener sees another peer process.
  void act_as_one_process_per_address() { is_one_process_per_address_ = true; }
  // Its later connections appear to come from the process `process_id`, unless that is empty.
  void act_as_process(std::string process_id) { process_id_ = std::move(process_id); }
  // What Stream::get_peer_process_id() returns for its connections to `address`.
  std::string get_process_id(const std::string& address) const {
    if (!process_id_.empty()) {
      return process_id_;
    }
    return is_one_process_per_address_ ? name_ + "-" + address.substr(address.rfind('/') + 1)
                                       : name_;
  }
  // A client of the world's metadata service.
  MetadataStore& get_metadata_store() { return *metadata_store_; }

  // Constructs an object that lives until kill().
  template <typename T, typename... Arguments>
  T& create_object(Arguments&&... arguments) {
    auto object = std::make_shared<T>(std::forward<Arguments>(arguments)...);
    objects_.push_back(object);
    return *object;
  }
  // Jobs then run and finish after random delays, in any order. A stream makes a job of a send with
  // `send_probability`, whatever its size.
  void enable_job_threads(double send_probability) { send_job_probability_ = send_probability; }
  double get_send_job_probability() const { return send_job_probability_; }
  // Runs `task` until it ends or until kill().
  void spawn(Task<> task) { tasks_.spawn(std::move(task)); }

  // SIGKILL: cancels the spawned tasks and destroys the objects in reverse order. Their destructors
  // cannot remove or deallocate shared memory. To restart the process, create its objects again.
  // Must not be called by one of this process's tasks.
  void kill();
  bool is_being_killed() const { return is_being_killed_; }
  // SIGSTOP: timers and completions are held and queued bytes are not sent until resume().
  void pause() { is_paused_ = true; }
  void resume();
  bool is_paused() const { return is_paused_; }

  // For simulated devices. Both take effect now, or after resume() if the process is paused.
  void notify(const std::shared_ptr<Signal>& signal);
  void defer_until_resumed(Scheduler::Event event);
  // Called when the host's clock jumps or changes its rate.
  void reschedule_timers();

  TimePoint get_time() const override;
  Result<std::unique_ptr<Listener>> listen(const std::string& address) override;
  Task<Result<std::unique_ptr<Stream>>> connect(std::string address) override;
  Task<> run_job(std::move_only_function<void()> job) override;
  Result<std::unique_ptr<DiskFile>> open_disk(const std::string& path,
                                              uint64_t create_size) override;
  Result<std::unique_ptr<SharedMemory>> open_shared_memory(const std::string& path,
                                                           uint64_t create_size) override;
  void remove_shared_memory(const std::string& path) override;
  Result<std::vector<std::string>> list_shared_memory(const std::string& directory) override;
  HostIpc& get_host_ipc() override { return *host_ipc_; }
  bool has_process_ended(const std::string& process_id) override;
  uint64_t get_boot_id() const override;
  Duration get_unix_time() const override { return get_time().time_since_epoch(); }
  uint64_t generate_random() override { return random_.generate(); }

 private:
  void handle_new_timer(TimePoint deadline) override;
  Task<> execute_job(std::move_only_function<void()> job, std::shared_ptr<Condition> finished);

  Host& host_;
  std::string name_;
  std::string process_id_;
  SeededRandom random_;
  std::unique_ptr<MetadataStore> metadata_store_;
  std::unique_ptr<HostIpc> host_ipc_;
  bool is_one_process_per_address_ = false;
  bool is_paused_ = false;
  bool is_being_killed_ = false;
  std::vector<Scheduler::Event> deferred_events_;
  std::optional<TimePoint> scheduled_deadline_;
  uint64_t timer_event_id_ = 0;  // Only the timer event with this id is valid.
  double send_job_probability_ = 0;
  TaskScope jobs_;
  std::vector<std::shared_ptr<void>> objects_;
  TaskScope tasks_;
};

}  // namespace firn::sim
