// Keeps the controller's SpaceAccounts. Asks the agents at intervals for the sizes of their
// volumes' columns. While a column lacks a member, also asks the disks for the size of each
// replica.
#pragma once

#include <map>
#include <set>
#include <unordered_map>

#include "controller/cluster_context.h"
#include "controller/space_accounts.h"
#include "rpc/admin_messages.h"

namespace firn {

class GarbageMonitor {
 public:
  explicit GarbageMonitor(ClusterContext& context);

  // Takes a sample now. A volume whose agent does not answer keeps its previous garbage.
  // With `lists_columns`, the sample includes the sizes that the disks state.
  Task<> refresh_accounts(bool lists_columns);
  // Starts the next periodic sample early, and includes the column sizes in it.
  void request_column_sizes();
  // Whether the latest sample has asked the disks for the column sizes.
  bool has_column_sizes() const { return has_column_sizes_; }
  // Notified when has_column_sizes() becomes true.
  Condition& get_column_sizes_condition() { return column_sizes_listed_; }
  // Empty before the first sample.
  const SpaceAccounts& get_accounts() const { return accounts_; }
  // The agents that left a request of the latest sample unanswered.
  const std::set<std::string>& get_silent_agents() const { return silent_agents_; }
  // The latest answer for each attached volume of a project.
  const auto& get_usages() const { return usages_; }

 private:
  Task<> run_samples();
  // Returns the attached volumes that have not answered.
  Task<std::set<VolumeId>> query_agents();
  Task<std::map<DiskId, DiskStatus>> list_disks();

  ClusterContext& context_;
  std::unordered_map<VolumeId, VolumeSpace> volumes_;  // The latest answer of each attached one.
  std::map<VolumeId, ControllerProgress::VolumeUsage> usages_;
  SpaceAccounts accounts_;
  bool has_column_sizes_ = false;
  bool are_column_sizes_requested_ = false;
  Condition column_sizes_requested_;
  Condition column_sizes_listed_;
  std::set<std::string> silent_agents_;
  TaskScope tasks_;
};

}  // namespace firn
