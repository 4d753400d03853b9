// A simulated machine: a clock, disks, shared memory and processes.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <set>
#include <string>

#include "simulation/sim/disk.h"
#include "simulation/sim/process.h"
#include "simulation/sim/shared_memory.h"

namespace firn::sim {

class World;

class Host {
 public:
  Host(World& world, std::string name);
  Host(const Host&) = delete;
  Host& operator=(const Host&) = delete;

  World& get_world() const { return world_; }
  // Also the host part of this host's TCP addresses.
  const std::string& get_name() const { return name_; }

  // Processes and disks live as long as the world.
  Process& add_process(std::string name);
  void kill_processes();
  Disk& add_disk(const std::string& path, uint64_t size);
  // Returns null if `path` does not exist.
  Disk* find_disk(const std::string& path);
  // Each of the two disks, which are closed, takes the host and the path of the other.
  void exchange_disks(const std::string& path, Host& other_host, const std::string& other_path);
  SharedMemoryFileSystem& get_shared_memory() { return shared_memory_; }
  // By the path of a HostEvent.
  std::map<std::string, std::function<void()>>& get_event_handlers() { return event_handlers_; }
  // A client process counts as running until a test records its exit.
  void record_process_exit(const std::string& process_id) { exited_ids_.insert(process_id); }
  bool has_process_exited(const std::string& process_id) const {
    return exited_ids_.contains(process_id);
  }

  // Kills all processes without closing their TCP connections, loses shared memory and unsynced
  // writes, and changes the boot id and the clock. The host answers no packet until power_on().
  void lose_power(UnsyncedWrites unsynced_writes = UnsyncedWrites::Randomize);
  // Listening or connecting also powers the host on.
  void power_on();
  bool is_powered() const { return is_powered_; }
  uint64_t get_boot_id() const { return boot_id_; }

  TimePoint get_time() const;
  // Returns the true time until this host's clock reaches `deadline`, or a lower bound if it is
  // far.
  Duration get_delay_until(TimePoint deadline) const;
  // 1.05 makes the clock 5% fast. The initial rate is 1.
  void set_clock_rate(double rate);
  void advance_clock(Duration duration);

 private:
  void boot();
  void set_clock(TimePoint time, double rate);

  World& world_;
  std::string name_;
  bool is_powered_ = true;
  uint64_t boot_id_ = 0;
  TimePoint reference_time_;  // The clock's value at `reference_elapsed_time_`.
  Duration reference_elapsed_time_{};
  double clock_rate_ = 1;
  SharedMemoryFileSystem shared_memory_;
  std::map<std::string, std::function<void()>> event_handlers_;
  std::set<std::string> exited_ids_;
  std::map<std::string, Disk> disks_;
  std::deque<Process> processes_;
};

}  // namespace firn::sim
