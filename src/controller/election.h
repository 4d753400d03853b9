// Leader election by compare-and-swap on the ControllerRecord. It only avoids duplicate work: a
// paused leader may act for a moment after its successor has started.
#pragma once

#include <string>

#include "controller/cluster_context.h"

namespace firn {

class Election {
 public:
  Election(ClusterContext& context, std::string address);

  // Returns when this controller has written the record. It also replaces a leader that renews, if
  // that has recorded most servers as missing while they answer this controller.
  Task<> acquire_leadership();
  // Renews the record. Returns when another controller has taken over, or may have.
  Task<> hold_leadership();

 private:
  bool may_take_over(const KeyValue& entry, Duration unchanged_duration) const;
  Task<bool> check_leader_isolated();
  // Keeps `isolation_duration` at the time for which that check has succeeded without a break.
  Task<> run_isolation_checks(Duration& isolation_duration);
  Task<Result<void>> write_record(Revision expected_revision);

  ClusterContext& context_;
  const std::string key_;
  ControllerRecord record_;
  Revision revision_ = 0;  // Of this controller's last confirmed write.
};

}  // namespace firn
