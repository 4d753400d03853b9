// A simulated cluster of storage servers and controllers, without agents.
#pragma once

#include <gtest/gtest.h>

#include <functional>
#include <string>
#include <vector>

#include "controller/cluster_health.h"
#include "controller/controller.h"
#include "metadata/record_store.h"
#include "simulation/sim/world.h"
#include "storage/storage_server.h"

namespace firn {

class ClusterFixture : public testing::Test {
 protected:
  struct Server {
    sim::Process* process = nullptr;
    StorageServerOptions options;
  };

  explicit ClusterFixture(uint64_t seed = 1);

  // Servers get the rack labels in turn, if there are any.
  void start_cluster(size_t server_count, size_t disks_per_server,
                     const std::vector<std::string>& racks = {});
  void start_server(size_t index);
  void kill_server(size_t index) { servers_[index].process->kill(); }
  Controller& start_controller(sim::Process& process);
  sim::Disk& get_disk(size_t server_index, size_t disk_index = 0);
  // Of the most recent start.
  DiskId get_disk_id(size_t server_index, size_t disk_index = 0) const;

  template <typename Request>
  Result<typename Request::Reply> call_address(const std::string& address, Request request) {
    return world_.run(rpc_.call(address, std::move(request)));
  }
  Result<EmptyReply> create_volume(const std::string& name, uint32_t stripe_width = 0);
  Result<EmptyReply> delete_volume(const std::string& name);
  VolumeRecord read_volume(const std::string& name = "volume");
  DiskRecord read_disk(DiskId disk_id);
  void change_volume(const std::function<void(VolumeRecord&)>& change);
  // Does what a writer does: marks the disk absent wherever that is allowed.
  void mark_absent(DiskId disk_id);
  // Appends one extent to the write set of every column of "volume".
  void append_extents();
  // Expects that every active member has every appended extent and the current version.
  void expect_complete_replicas();
  size_t count_columns(DiskId disk_id);

  // Waits until all columns of "volume" have exactly three members, all active and none of them in
  // `excluded_ids`.
  bool wait_until_repaired(Duration timeout, const std::vector<DiskId>& excluded_ids = {});
  // Evaluates `predicate` every 50 ms.
  bool wait_until(const std::function<bool()>& predicate, Duration timeout);
  ClusterHealth get_health();
  std::vector<std::string> get_problem_codes();

  sim::World world_;
  sim::Process& client_ = world_.add_process("client");
  sim::Process& controller_process_ = world_.add_process("controller0");
  const RpcCredentials credentials_{1, std::string(32, 'k')};
  RpcClient rpc_{client_, credentials_};
  ControllerOptions options_;
  uint64_t disk_bytes_ = kGiB;
  std::vector<Server> servers_;
  std::vector<std::vector<DiskId>> disk_ids_;
  uint32_t extent_count_ = 0;  // Per column.
};

}  // namespace firn
