#include "operations/projects.h"

#include <algorithm>

#include "controller/cluster_health.h"
#include "controller/snapshot_metadata.h"
#include "metadata/project_records.h"
#include "metadata/rebuild_state.h"
#include "operations/daemon_query.h"

namespace firn {
namespace {

// For a record that a read did not find. A rebuild restores projects only when it completes.
Task<std::unexpected<Error>> explain_missing_project(MetadataStore& metadata, std::string name) {
  if (const Result<void> complete = co_await check_records_complete(metadata); !complete) {
    co_return make_error(complete.error().code, "project '{}' has no record: {}", name,
                         complete.error().message);
  }
  co_return make_error(ErrorCode::NotFound,
                       "project '{0}' does not exist; `firn project create {0}` creates it", name);
}

// Measures the project `name`, or all if that is empty.
Task<Result<std::vector<ProjectReport>>> measure_projects(ClusterClient& client, std::string name) {
  std::vector<VolumeRecord> other_clones;
  const VolumeFilter select_volume = [&](const VolumeRecord& record) {
    const bool is_selected = name.empty() ? !record.project.empty() : record.project == name;
    if (!is_selected && record.origin) {
      other_clones.push_back(record);
    }
    return is_selected;
  };
  auto cluster = co_await get_volume_reports(*client.runtime, *client.metadata, *client.rpc,
                                             kProbeTimeout, select_volume);
  FIRN_CO_RETURN_IF_ERROR(cluster);
  if (std::ranges::any_of(cluster->volumes, [](const VolumeReport& volume) {
        return volume.record.is_attached() && !volume.status;
      })) {
    const GetControllerProgressRequest request;
    const auto progress =
        co_await run_with_timeout(*client.runtime, kProbeTimeout, call_leader(client, request));
    cluster->progress = progress.value_or(ControllerProgress());
  }
  auto records = co_await list_records<ProjectRecord>(*client.metadata);
  FIRN_CO_RETURN_IF_ERROR(records);
  std::erase_if(*records,
                [&](const ProjectRecord& record) { return !name.empty() && record.name != name; });
  co_return summarize_projects(*records, *cluster, other_clones);
}

Json describe_project(const ProjectReport& project) {
  const ProjectRecord& record = project.record;
  return {{"name", record.name},
          {"id", record.id != 0 ? Json(format_id(record.id)) : Json()},
          {"quota_bytes", record.quota_bytes},
          {"charged_bytes", project.charged_bytes},
          {"used_bytes", project.get_used_bytes()},
          {"live_bytes", project.live_bytes},
          {"snapshot_bytes", project.snapshot_bytes},
          {"size_bytes", project.size_bytes},
          {"volume_count", project.volume_count},
          {"snapshot_limit", record.snapshot_limit}};
}

}  // namespace

Task<Result<ProjectRecord>> get_project(MetadataStore& metadata, std::string name) {
  FIRN_CO_RETURN_IF_ERROR(validate_name("project", name));
  const auto project = co_await find_record<ProjectRecord>(metadata, name);
  FIRN_CO_RETURN_IF_ERROR(project);
  if (!*project) {
    co_return co_await explain_missing_project(metadata, name);
  }
  co_return **project;
}

Task<Result<void>> set_project(ClusterClient& client, std::string name, ProjectLimits limits,
                               MissingProject if_missing) {
  FIRN_CO_RETURN_IF_ERROR(validate_name("project", name));
  if (limits.snapshot_limit > kSnapshotLimitMax) {
    co_return make_error(ErrorCode::InvalidArgument, "snapshot_limit={} is above the maximum of {}",
                         *limits.snapshot_limit, kSnapshotLimitMax);
  }
  const auto existing = co_await find_record<ProjectRecord>(*client.metadata, name);
  FIRN_CO_RETURN_IF_ERROR(existing);
  uint64_t new_id = std::max<uint64_t>(client.runtime->generate_random(), 1);
  if (!*existing) {
    // A project whose record was lost continues with the id that its volumes have.
    const auto assigned = co_await list_assigned_projects(*client.metadata);
    FIRN_CO_RETURN_IF_ERROR(assigned);
    new_id = assigned->count(name) == 1 ? assigned->find(name)->second : new_id;
  }
  const RecordMutation<ProjectRecord> mutate =
      [&](std::optional<ProjectRecord>& project) -> Result<void> {
    if (!project && if_missing == MissingProject::Refuse) {
      return {};
    }
    if (!project) {
      project = {name, new_id};
    }
    project->quota_bytes = limits.quota_bytes.value_or(project->quota_bytes);
    project->snapshot_limit = limits.snapshot_limit.value_or(project->snapshot_limit);
    return {};
  };
  const auto project = co_await update_record(*client.metadata, name, mutate);
  FIRN_CO_RETURN_IF_ERROR(project);
  if (!*project) {
    co_return co_await explain_missing_project(*client.metadata, name);
  }
  co_return Result<void>();
}

Task<Result<void>> delete_project(ClusterClient& client, std::string name) {
  const Result<ProjectRecord> expected = co_await get_project(*client.metadata, name);
  FIRN_CO_RETURN_IF_ERROR(expected);
  const Result<void> complete = co_await check_records_complete(*client.metadata);
  FIRN_CO_RETURN_IF_ERROR(complete);
  const ProjectIdentity project{name, expected->id};
  co_return co_await delete_project_record(*client.metadata, project);
}

Task<Result<Json>> report_projects(ClusterClient& client, std::string name) {
  const Result<void> intact = co_await check_store_intact(*client.metadata);
  const auto projects = co_await measure_projects(client, name);
  FIRN_CO_RETURN_IF_ERROR(projects);
  if (projects->empty()) {
    FIRN_CO_RETURN_IF_ERROR(intact);
  }
  Json list = Json::array();
  for (const ProjectReport& project : *projects) {
    list.push_back(describe_project(project));
  }
  co_return list;
}

Task<Result<Json>> report_project(ClusterClient& client, std::string name) {
  FIRN_CO_RETURN_IF_ERROR(validate_name("project", name));
  const Result<Json> projects = co_await report_projects(client, name);
  FIRN_CO_RETURN_IF_ERROR(projects);
  if (projects->empty()) {
    co_return co_await explain_missing_project(*client.metadata, name);
  }
  co_return projects->front();
}

}  // namespace firn
