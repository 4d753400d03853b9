#include "cli/operations/projects.h"

#include <algorithm>
#include <map>

#include "base/quantities.h"
#include "cli/operations/daemon_query.h"
#include "cli/operations/rpc_upgrade.h"
#include "controller/cluster_health.h"
#include "controller/snapshot_metadata.h"
#include "metadata/project_records.h"
#include "rpc/quota_messages.h"

namespace firn {
namespace {

// An empty volume keeps a few extent slots, and a disk has 1 KiB for labels per column.
constexpr uint64_t kBaseVolumeCount = 32;
constexpr uint64_t kQuotaBytesPerVolume = 256 * kMiB;
constexpr uint64_t kLabelBytesPerVolume = kKiB;

// As the record stores them.
uint64_t count_label_bytes(const VolumeRecord& volume) {
  uint64_t size_bytes = 0;
  for (const UserLabel& label : volume.labels) {
    size_bytes += Json{{"key", label.key}, {"value", label.value}}.dump().size();
  }
  return size_bytes;
}

struct ProjectUsage {
  uint64_t volume_count = 0;
  uint64_t size_bytes = 0;
  uint64_t live_bytes = 0;
  uint64_t snapshot_bytes = 0;

  uint64_t get_charged_bytes() const { return compute_charged_bytes(live_bytes, snapshot_bytes); }
};
using UsageByProject = std::map<std::string, ProjectUsage>;

std::unexpected<Error> make_missing_project_error(const std::string& name) {
  return make_error(ErrorCode::NotFound,
                    "project '{0}' does not exist; `firn project create {0}` creates it", name);
}

// The record then has only the charge at the last clean detach.
bool lacks_current_charge(const VolumeReport& volume) {
  return !volume.status && (volume.record.is_attached() || volume.record.lease_wait_pending);
}

// Returns no sample if the controller does not answer.
Task<std::map<VolumeId, ControllerProgress::VolumeCharge>> get_sampled_charges(
    ClusterClient& client) {
  const GetControllerProgressRequest request;
  const auto progress =
      co_await run_with_timeout(*client.runtime, kProbeTimeout, call_leader(client, request));
  std::map<VolumeId, ControllerProgress::VolumeCharge> charges;
  if (progress) {
    for (const ControllerProgress::VolumeCharge& sample : progress->sampled_charges) {
      charges[sample.volume_id] = sample;
    }
  }
  co_return charges;
}

// Measures the project `name`, or all if that is empty. A deleted volume counts while clones need
// it.
Task<Result<UsageByProject>> measure_projects(ClusterClient& client, std::string name) {
  const VolumeFilter is_selected = [&](const VolumeRecord& record) {
    return name.empty() ? !record.project.empty() : record.project == name;
  };
  const auto cluster = co_await get_volume_reports(*client.runtime, *client.metadata, *client.rpc,
                                                   kProbeTimeout, is_selected);
  FIRN_CO_RETURN_IF_ERROR(cluster);
  std::map<VolumeId, ControllerProgress::VolumeCharge> sampled_charges;
  if (std::ranges::any_of(cluster->volumes, lacks_current_charge)) {
    sampled_charges = co_await get_sampled_charges(client);
  }
  UsageByProject usages;
  for (const VolumeReport& volume : cluster->volumes) {
    const VolumeRecord& record = volume.record;
    ProjectUsage& usage = usages[record.project];
    usage.volume_count += record.is_retired() ? 0 : 1;
    usage.size_bytes += record.is_retired() ? 0 : record.size_bytes;
    if (lacks_current_charge(volume) && sampled_charges.contains(record.id)) {
      const ControllerProgress::VolumeCharge& sample = sampled_charges[record.id];
      usage.live_bytes += sample.charged_bytes - sample.snapshot_bytes;
      usage.snapshot_bytes += sample.snapshot_bytes;
      continue;
    }
    usage.live_bytes += volume.status ? volume.status->live_bytes : record.live_bytes;
    usage.snapshot_bytes += volume.status ? volume.status->snapshot_bytes : record.snapshot_bytes;
  }
  co_return usages;
}

Json describe_project(const ProjectRecord& project, const ProjectUsage& usage) {
  return {{"name", project.name},
          {"id", project.id != 0 ? Json(format_id(project.id)) : Json()},
          {"quota_bytes", project.quota_bytes},
          {"charged_bytes", usage.get_charged_bytes()},
          {"live_bytes", usage.live_bytes},
          {"snapshot_bytes", usage.snapshot_bytes},
          {"size_bytes", usage.size_bytes},
          {"volume_count", usage.volume_count}};
}

}  // namespace

Task<Result<ProjectRecord>> get_project(MetadataStore& metadata, std::string name) {
  FIRN_CO_RETURN_IF_ERROR(validate_name("project", name));
  const auto project = co_await find_record<ProjectRecord>(metadata, name);
  FIRN_CO_RETURN_IF_ERROR(project);
  if (!*project) {
    co_return make_missing_project_error(name);
  }
  co_return **project;
}

Task<Result<void>> set_project(ClusterClient& client, std::string name,
                               std::optional<uint64_t> quota_bytes, MissingProject if_missing) {
  FIRN_CO_RETURN_IF_ERROR(validate_name("project", name));
  const Result<void> upgraded = co_await check_upgrade_complete(*client.metadata, "a project");
  FIRN_CO_RETURN_IF_ERROR(upgraded);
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
      return make_missing_project_error(name);
    }
    if (!project) {
      project = {name, new_id};
    }
    project->quota_bytes = quota_bytes.value_or(project->quota_bytes);
    return {};
  };
  const auto project = co_await update_record(*client.metadata, name, mutate);
  FIRN_CO_RETURN_IF_ERROR(project);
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
  auto usages = co_await measure_projects(client, name);
  FIRN_CO_RETURN_IF_ERROR(usages);
  const auto records = co_await list_records<ProjectRecord>(*client.metadata);
  FIRN_CO_RETURN_IF_ERROR(records);
  std::map<std::string, ProjectRecord> projects;
  for (const auto& [project_name, usage] : *usages) {
    if (usage.volume_count != 0) {
      projects[project_name].name = project_name;
    }
  }
  for (const ProjectRecord& record : *records) {
    if (name.empty() || record.name == name) {
      projects[record.name] = record;
    }
  }
  Json list = Json::array();
  for (const auto& [project_name, project] : projects) {
    list.push_back(describe_project(project, (*usages)[project_name]));
  }
  co_return list;
}

Task<Result<Json>> report_project(ClusterClient& client, std::string name) {
  FIRN_CO_RETURN_IF_ERROR(validate_name("project", name));
  const Result<Json> projects = co_await report_projects(client, name);
  FIRN_CO_RETURN_IF_ERROR(projects);
  if (projects->empty()) {
    co_return make_missing_project_error(name);
  }
  co_return projects->front();
}

Task<Result<uint64_t>> check_quota(ClusterClient& client, ProjectRecord project,
                                   uint64_t required_bytes) {
  if (project.quota_bytes == 0) {
    co_return kUnlimitedCharge;
  }
  auto usages = co_await measure_projects(client, project.name);
  FIRN_CO_RETURN_IF_ERROR(usages);
  const uint64_t charged_bytes = (*usages)[project.name].get_charged_bytes();
  if (charged_bytes + std::max<uint64_t>(required_bytes, 1) > project.quota_bytes) {
    co_return make_error(
        ErrorCode::QuotaExceeded,
        "project '{}' uses {} of its quota of {}{}; trim or delete volumes, delete snapshots, or "
        "raise the quota",
        project.name, format_size(charged_bytes), format_size(project.quota_bytes),
        required_bytes == 0 ? "" : ", and this requires " + format_size(required_bytes));
  }
  co_return project.quota_bytes - charged_bytes;
}

Task<Result<void>> check_object_limits(MetadataStore& metadata, ProjectRecord project,
                                       VolumeRecord volume) {
  if (project.quota_bytes == 0) {
    co_return Result<void>();
  }
  const auto listing = co_await list_readable_records<VolumeRecord>(metadata);
  FIRN_CO_RETURN_IF_ERROR(listing);
  uint64_t volume_count = 0;
  uint64_t label_bytes = 0;
  std::optional<uint64_t> previous_label_bytes;
  for (const VolumeRecord& other : listing->records) {
    if (other.project == project.name && other.name == volume.name) {
      previous_label_bytes = count_label_bytes(other);
    } else if (other.project == project.name) {
      ++volume_count;
      label_bytes += count_label_bytes(other);
    }
  }
  const uint64_t volume_count_max = kBaseVolumeCount + (project.quota_bytes / kQuotaBytesPerVolume);
  if (!previous_label_bytes && volume_count >= volume_count_max) {
    co_return make_error(ErrorCode::QuotaExceeded,
                         "project '{}' has {} volumes, and its quota allows {}; delete a volume, "
                         "or raise the quota by {} for each further one",
                         project.name, volume_count, volume_count_max,
                         format_size(kQuotaBytesPerVolume));
  }
  label_bytes += count_label_bytes(volume);
  if (count_label_bytes(volume) > previous_label_bytes.value_or(0) &&
      label_bytes > volume_count_max * kLabelBytesPerVolume) {
    co_return make_error(
        ErrorCode::QuotaExceeded,
        "the labels of project '{}' would have {}, and its quota allows {}; remove "
        "labels, or raise the quota",
        project.name, format_size(label_bytes),
        format_size(volume_count_max * kLabelBytesPerVolume));
  }
  co_return Result<void>();
}

}  // namespace firn
