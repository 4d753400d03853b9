// Projects, their use of space, and their quotas.
#pragma once

#include <string>

#include "cli/operations/cluster_client.h"
#include "cli/support/output.h"
#include "metadata/provisioning_records.h"

namespace firn {

Task<Result<ProjectRecord>> get_project(MetadataStore& metadata, std::string name);

enum class MissingProject : uint8_t { Create, Refuse };
// Without `quota_bytes`, an existing quota remains.
Task<Result<void>> set_project(ClusterClient& client, std::string name,
                               std::optional<uint64_t> quota_bytes, MissingProject if_missing);
// Refuses a project that has volumes.
Task<Result<void>> delete_project(ClusterClient& client, std::string name);

// Lists the project `name`, or all if that is empty. One that only its volumes name, after a loss
// of etcd, has no id.
Task<Result<Json>> report_projects(ClusterClient& client, std::string name);
Task<Result<Json>> report_project(ClusterClient& client, std::string name);

// Fails with ErrorCode::QuotaExceeded if the quota is used up, or lacks `required_bytes`. Returns
// what is left of it.
Task<Result<uint64_t>> check_quota(ClusterClient& client, ProjectRecord project,
                                   uint64_t required_bytes);
// Volumes and labels take space on the disks that is not charged. Fails with
// ErrorCode::QuotaExceeded if `volume`, new or changed, adds more of either than the quota allows.
Task<Result<void>> check_object_limits(MetadataStore& metadata, ProjectRecord project,
                                       VolumeRecord volume);

}  // namespace firn
