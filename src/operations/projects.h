// Projects, their use of space, and their quotas.
#pragma once

#include <string>

#include "metadata/provisioning_records.h"
#include "operations/cluster_client.h"
#include "support/output.h"

namespace firn {

Task<Result<ProjectRecord>> get_project(MetadataStore& metadata, std::string name);

enum class MissingProject : uint8_t { Create, Refuse };
// A limit without a value remains.
struct ProjectLimits {
  std::optional<uint64_t> quota_bytes;
  std::optional<uint64_t> snapshot_limit;
};
Task<Result<void>> set_project(ClusterClient& client, std::string name, ProjectLimits limits,
                               MissingProject if_missing);
// Refuses a project that has volumes.
Task<Result<void>> delete_project(ClusterClient& client, std::string name);

// Lists the project `name`, or all if that is empty. One that only its volumes name, after a loss
// of etcd, has no id.
Task<Result<Json>> report_projects(ClusterClient& client, std::string name);
Task<Result<Json>> report_project(ClusterClient& client, std::string name);

}  // namespace firn
