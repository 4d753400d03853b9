#include "controller/project_usage.h"

#include <algorithm>
#include <ranges>

#include "controller/cluster_health.h"
#include "metadata/project_quota.h"

namespace firn {

std::vector<ProjectReport> summarize_projects(const std::vector<ProjectRecord>& records,
                                              const ClusterHealth& cluster,
                                              const std::vector<VolumeRecord>& other_clones) {
  std::map<std::string, ProjectReport> projects;
  for (const ProjectRecord& record : records) {
    projects[record.name].record = record;
  }
  std::map<const VolumeRecord*, const VolumeStatus*> statuses;
  std::vector<const VolumeRecord*> volumes;
  for (const auto& [record, status, status_error] : cluster.volumes) {
    volumes.push_back(&record);
    statuses[&record] = status ? &*status : nullptr;
    if (!record.project.empty() && !record.is_retired()) {
      projects[record.project].record.name = record.project;
    }
  }
  for (const VolumeRecord& record : other_clones) {
    volumes.push_back(&record);
  }
  std::map<VolumeId, ControllerProgress::VolumeUsage> samples;
  for (const ControllerProgress::VolumeUsage& sample : cluster.progress.sampled_usages) {
    samples[sample.volume_id] = sample;
  }
  for (const VolumeRecord* volume : list_charged_volumes(volumes)) {
    const auto entry = projects.find(volume->project);
    if (entry == projects.end() || !is_charged_to(*volume, entry->second.record)) {
      continue;
    }
    ProjectReport& project = entry->second;
    project.charged_bytes += volume->size_bytes;
    project.size_bytes += volume->is_retired() ? 0 : volume->size_bytes;
    project.volume_count += volume->is_retired() ? 0 : 1;
    const auto sample = samples.find(volume->id);
    if (const VolumeStatus* status = statuses[volume]) {
      project.live_bytes += status->live_bytes;
      project.snapshot_bytes += get_billed_snapshot_bytes(*status);
    } else if (volume->is_attached() && sample != samples.end()) {
      project.live_bytes += sample->second.used_bytes - sample->second.snapshot_bytes;
      project.snapshot_bytes += sample->second.snapshot_bytes;
    } else {
      project.live_bytes += volume->live_bytes;
      project.snapshot_bytes += get_billed_snapshot_bytes(*volume);
    }
  }
  std::vector<ProjectReport> reports;
  std::ranges::move(std::views::values(projects), std::back_inserter(reports));
  return reports;
}

}  // namespace firn
