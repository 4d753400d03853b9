// The health report of `firn status`. Needs the metadata store, but no controller.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "controller/project_usage.h"
#include "controller/space_usage.h"
#include "metadata/metadata_store.h"
#include "metadata/mirror_records.h"
#include "metadata/records.h"
#include "rpc/admin_messages.h"
#include "rpc/control_messages.h"
#include "rpc/rpc_client.h"
#include "rpc/storage_messages.h"

namespace firn {

// Degraded: redundancy or control is reduced. Error: a volume cannot serve some I/O, or data is
// damaged.
enum class Health : uint8_t { Ok, Degraded, Error };

// Returns "ok", "degraded" or "error".
std::string_view format_health(Health health);

struct ClusterProblem {
  Health severity = Health::Degraded;
  std::string code;                  // Listed in docs/runbooks.md.
  std::string message;               // The cause and the remedy.
  std::vector<std::string> disks;    // "<name> (<id>)".
  std::vector<std::string> volumes;  // Names.
};

// From these values of DiskStatus::recent_read_fault_count on, a disk is a problem, and is drained.
inline constexpr uint32_t kReportedReadFaultCountMin = 3;
inline constexpr uint32_t kDrainedReadFaultCountMin = 10;

struct DiskReport {
  DiskRecord record;
  std::optional<DiskStatus> status;    // Empty if the disk is lost or did not respond.
  std::set<ColumnId> missing_columns;  // The disk is an active member, but has no record of them.
  std::set<ColumnId> catching_up_columns;
  std::set<ColumnId> incomplete_columns;  // Those of them that are known to lack blocks.
  bool is_stalled = false;                // Its server responded that the device completes no I/O.
  DiskSpace space;                        // Derived by evaluate_health().
  // The peers of each column. Only probe_links() fills it.
  std::map<ColumnId, std::vector<DiskId>> pending_comparisons{};

  std::set<ColumnId> proven_columns{};  // See ColumnSummary::is_proven.

  bool has_working_replica(ColumnId column_id) const {
    return status && status->failure.empty() && !missing_columns.contains(column_id);
  }
};

struct VolumeReport {
  VolumeRecord record;
  std::optional<VolumeStatus> status;  // Empty without a live attachment whose agent responded.
  std::string status_error;            // Why the agent of a live attachment gave no status.
};

// The answers of one agent to ProbeDiskLinksRequest.
struct AgentLinks {
  std::set<DiskId> probed_disk_ids;
  std::set<DiskId> unreachable_disk_ids;  // A subset of those.
  std::optional<Error> error;             // Of a request that failed.
};

struct ClusterHealth {
  Health health = Health::Ok;
  // Columns of ready volumes that lack three active members that respond and have caught up, in
  // three failure domains.
  uint64_t degraded_column_count = 0;
  uint64_t column_count = 0;
  std::vector<ClusterProblem> problems;        // Errors first.
  std::optional<std::string> controller_name;  // Set if the leader responded.
  std::vector<DiskReport> disks;               // In id order.
  std::vector<VolumeReport> volumes;           // In name order.
  ControllerProgress progress;                 // Zero without a controller.
  bool is_rebuild_incomplete = false;
  // Derived like the first four fields. The sizes assume that a volume's columns are equally large.
  uint64_t degraded_bytes = 0;
  uint64_t moving_column_count = 0;  // They have three working copies and a joining member.
  uint64_t moving_bytes = 0;
  // The volumes that `volumes` omits because their records cannot be decoded, by name.
  std::map<std::string, Error> unreadable_volumes;
  SpaceAccounts space_accounts;
  ClusterSpace space;
  std::map<std::string, AgentLinks> agent_links;  // By agent. Only probe_links() fills it.
  std::vector<ProjectReport> projects;
  std::vector<MirrorRecord> mirrors;
};

// Reads the records, then queries all disks, agents and the controller in parallel, each for at
// most `probe_timeout`. Fails only if the metadata store does.
Task<Result<ClusterHealth>> get_cluster_health(Clock& clock, MetadataStore& metadata,
                                               RpcClient& rpc, Duration probe_timeout = 1s);

// The `disks` and the `volumes` of get_cluster_health() alone. The sets of columns stay empty.
Task<Result<std::vector<DiskReport>>> get_disk_reports(Clock& clock, MetadataStore& metadata,
                                                       RpcClient& rpc, Duration probe_timeout);
// Fills only `volumes` and `unreadable_volumes`. An empty `filter` selects every volume.
using VolumeFilter = std::function<bool(const VolumeRecord&)>;
Task<Result<ClusterHealth>> get_volume_reports(Clock& clock, MetadataStore& metadata,
                                               RpcClient& rpc, Duration probe_timeout,
                                               VolumeFilter filter);

std::vector<DiskRecord> list_disk_records(const ClusterHealth& cluster);

// Derives the health, the problems, the space and the column counts of `cluster` from its reports.
void evaluate_health(ClusterHealth& cluster);

}  // namespace firn
