// A daemon's part in the upgrade from RPC protocol version 1.
#pragma once

#include <string>

#include "cli/support/files.h"
#include "metadata/metadata_store.h"
#include "rpc/rpc_client.h"
#include "rpc/version_policy.h"
#include "runtime/clock.h"

namespace firn {

struct DaemonName {
  std::string role;  // As in RegisteredDaemon.
  std::string name;
};

// Keeps `policy` equal to the cluster's minimum version, and raises that minimum when every
// registered daemon runs version 2. In a new cluster, none is registered, so the first daemon does.
class RpcVersionTracker {
 public:
  struct Options {
    // Refuses version 1. If set, every daemon must answer it before the minimum is raised.
    RpcClient* probe_client;
    // If not empty, this file keeps the minimum through a loss or rollback of the metadata store.
    Path state_path;
  };

  RpcVersionTracker(Clock& clock, MetadataStore& metadata, RpcVersionPolicy& policy,
                    const DaemonName& daemon, Options options = {});

  // Records that this daemon has replaced its predecessor.
  void report_started();
  // Removes that record, because the successor may be the previous release.
  Task<> report_stopped();

 private:
  Task<> track_version();
  Task<Result<void>> update_policy(bool checks_daemons);
  Task<Result<void>> advance_upgrade(bool checks_daemons);
  Task<Result<bool>> are_all_daemons_upgraded();
  void save_version_min();
  Task<Result<void>> wait_for_raised_version();
  Task<Result<void>> set_key(std::string key, std::optional<std::string> value);
  Task<Result<void>> remove_daemon_key();

  Clock& clock_;
  MetadataStore& metadata_;
  RpcVersionPolicy& policy_;
  Options options_;
  uint16_t saved_version_min_ = 0;  // In `state_path`, or 0.
  std::string daemon_key_;
  bool is_controller_;
  bool is_started_ = false;
  bool may_have_daemon_key_ = false;
  bool has_written_daemon_key_ = false;
  // The store may have lost the registrations of daemons that still run version 1.
  bool awaits_rebuild_ = false;
  TaskScope tasks_;
};

// Returns when `policy` knows its minimum, or after a second. A daemon calls it before it registers
// itself, so that a new cluster is not mistaken for an old one.
Task<> wait_for_version_policy(Clock& clock, const RpcVersionPolicy& policy);

}  // namespace firn
