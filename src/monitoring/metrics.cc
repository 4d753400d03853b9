#include "monitoring/metrics.h"

#include <limits>
#include <map>
#include <ranges>
#include <set>

#include "monitoring/activity.h"

namespace firn {
namespace {

using prometheus::ClientMetric;
using prometheus::MetricFamily;
using prometheus::MetricType;
using Labels = std::vector<ClientMetric::Label>;

Labels add_label(Labels labels, std::string name, std::string_view value) {
  labels.push_back({std::move(name), std::string(value)});
  return labels;
}

// Names get the prefix "firn_".
class MetricSet {
 public:
  template <typename Value>
  void add_gauge(std::string_view name, std::string_view help, const Labels& labels, Value value) {
    add_metric(name, help, MetricType::Gauge, labels).gauge.value = static_cast<double>(value);
  }

  template <typename Value>
  void add_counter(std::string_view name, std::string_view help, const Labels& labels,
                   Value value) {
    add_metric(name, help, MetricType::Counter, labels).counter.value = static_cast<double>(value);
  }

  void add_histogram(std::string_view name, std::string_view help, const Labels& labels,
                     const RequestStatistics& statistics) {
    ClientMetric::Histogram& histogram =
        add_metric(name, help, MetricType::Histogram, labels).histogram;
    histogram = {statistics.completed_count, statistics.latency_sum_seconds};
    uint64_t count = 0;
    for (size_t index = 0; index < kLatencyBounds.size(); ++index) {
      count += index < statistics.latency_counts.size() ? statistics.latency_counts[index] : 0;
      histogram.bucket.push_back({count, to_seconds(kLatencyBounds[index])});
    }
    histogram.bucket.push_back(
        {statistics.completed_count, std::numeric_limits<double>::infinity()});
  }

  std::vector<MetricFamily> take_families() {
    std::vector<MetricFamily> families;
    std::ranges::move(std::views::values(families_), std::back_inserter(families));
    return families;
  }

 private:
  ClientMetric& add_metric(std::string_view name, std::string_view help, MetricType type,
                           const Labels& labels) {
    const auto [entry, is_new] = families_.try_emplace(name);
    if (is_new) {
      entry->second = {fmt::format("firn_{}", name), std::string(help), type};
    }
    ClientMetric& metric = entry->second.metric.emplace_back();
    metric.label = labels;
    return metric;
  }

  std::map<std::string_view, MetricFamily> families_;
};

Labels get_owner_labels(const VolumeRecord& record) {
  return {{"agent", record.attachment ? record.attachment->agent_name : ""},
          {"project", record.project}};
}

// A problem that names disks is not also listed for the volumes on them.
void add_problem_subjects(MetricSet& metrics, const ClusterHealth& cluster) {
  std::map<std::string_view, const VolumeRecord*> records;
  for (const VolumeReport& volume : cluster.volumes) {
    records[volume.record.name] = &volume.record;
  }
  std::set<Labels> subjects;
  for (const ClusterProblem& problem : cluster.problems) {
    const Labels labels =
        add_label({{"code", problem.code}}, "severity", format_health(problem.severity));
    bool has_subject = !problem.disks.empty();
    for (const std::string& disk : problem.disks) {
      subjects.insert(add_label(labels, "disk", disk.substr(0, disk.rfind(" ("))));
    }
    for (const std::string& name : problem.volumes) {
      if (const auto record = records.find(name);
          problem.disks.empty() && record != records.end()) {
        Labels subject = labels;
        std::ranges::copy(get_owner_labels(*record->second), std::back_inserter(subject));
        subjects.insert(subject);
        has_subject = true;
      }
    }
    if (!has_subject) {
      subjects.insert(labels);
    }
  }
  for (const Labels& subject : subjects) {
    metrics.add_gauge("problem_subject", "A disk, or an agent and project, that has a problem.",
                      subject, 1);
  }
}

void add_cluster_metrics(MetricSet& metrics, const ClusterHealth& cluster) {
  metrics.add_gauge("health_status", "0 is ok, 1 degraded and 2 error.", {},
                    std::to_underlying(cluster.health));
  metrics.add_gauge("controller_up", "Whether the leading controller answered.", {},
                    cluster.controller_name.has_value());
  metrics.add_gauge("columns", "Columns of all ready volumes.", {}, cluster.column_count);
  metrics.add_gauge("degraded_columns", "Columns with fewer than three working copies.", {},
                    cluster.degraded_column_count);
  metrics.add_gauge("writable_bytes", "New data that the disks can still take.", {},
                    cluster.space.writable_bytes);
  if (const std::optional<WorstLoss>& loss = cluster.space.worst_loss) {
    metrics.add_gauge("rebuild_headroom_bytes",
                      "New data after which the largest server or rack could not be rebuilt.", {},
                      loss->headroom_bytes);
  }
  std::map<std::pair<std::string, Health>, size_t> problem_counts;
  for (const ClusterProblem& problem : cluster.problems) {
    ++problem_counts[{problem.code, problem.severity}];
  }
  for (const auto& [problem, count] : problem_counts) {
    metrics.add_gauge(
        "problems", "Problems that `firn status` lists.",
        add_label({{"code", problem.first}}, "severity", format_health(problem.second)), count);
  }
}

void add_disk_metrics(MetricSet& metrics, const DiskReport& disk) {
  const DiskRecord& record = disk.record;
  // A replaced disk has the name of its predecessor.
  const Labels labels{{"disk", record.name}, {"disk_id", format_id(record.id)}};
  metrics.add_gauge("disk_info", "The failure domains of a disk.",
                    add_label(add_label(labels, "server", record.server_name), "rack", record.rack),
                    1);
  metrics.add_gauge("disk_up", "Whether the disk answered and accepts writes.", labels,
                    disk.status && disk.status->failure.empty());
  if (!disk.status) {
    return;
  }
  const DiskStatus& status = *disk.status;
  metrics.add_gauge("disk_capacity_bytes", "Size of all extent slots.", labels,
                    status.capacity_bytes);
  metrics.add_gauge("disk_used_bytes", "Size of the allocated extents.", labels, status.used_bytes);
  metrics.add_gauge("disk_usable_bytes", "Size outside the reserve.", labels,
                    disk.space.usable_bytes);
  metrics.add_gauge("disk_live_bytes", "Data of volumes and snapshots, and their block maps.",
                    labels, disk.space.live_bytes - disk.space.unknown_bytes);
  metrics.add_gauge("disk_unknown_bytes", "Extents of volumes that state no current sizes.", labels,
                    disk.space.unknown_bytes);
  metrics.add_gauge("disk_open_bytes",
                    "The rest of partly filled extents, which cleaning cannot free.", labels,
                    disk.space.open_bytes);
  metrics.add_gauge("disk_pending_bytes", "Extents whose deletion has not reached the disk yet.",
                    labels, disk.space.pending_bytes);
  metrics.add_counter("disk_read_errors_total", "Reads that the device has failed.", labels,
                      status.read_error_count);
  metrics.add_gauge("disk_recent_read_faults",
                    "Failed reads of the last hour, without repetitions.", labels,
                    status.recent_read_fault_count);
  metrics.add_counter("disk_device_written_bytes_total",
                      "All writes to the device, including metadata.", labels,
                      status.device_written_bytes);
  metrics.add_counter("disk_copied_bytes_total", "Copied to the disk by repair and rebalancing.",
                      labels, status.copied_bytes);
  metrics.add_counter("disk_repaired_blocks_total", "Damaged or missing blocks that were restored.",
                      labels, status.repaired_block_count);
  for (const auto& [operation, statistics] :
       {std::pair("read", &status.reads), std::pair("append", &status.appends)}) {
    const Labels operation_labels = add_label(labels, "operation", operation);
    metrics.add_histogram("disk_request_duration_seconds", "Time of a request at its server.",
                          operation_labels, *statistics);
    metrics.add_counter("disk_request_bytes_total", "Size of the completed requests.",
                        operation_labels, statistics->completed_bytes);
    metrics.add_gauge("disk_pending_requests", "Requests that wait for the disk.", operation_labels,
                      statistics->pending_count);
  }
}

void add_attachment_metrics(MetricSet& metrics, const Labels& labels, const VolumeStatus& status) {
  for (const auto& [operation, statistics] :
       {std::pair("read", &status.reads), std::pair("write", &status.writes),
        std::pair("flush", &status.flushes)}) {
    const Labels operation_labels = add_label(labels, "operation", operation);
    metrics.add_histogram("volume_request_duration_seconds", "Time of a request at the agent.",
                          operation_labels, *statistics);
    if (statistics != &status.flushes) {
      metrics.add_counter("volume_request_bytes_total", "Payload of the completed requests.",
                          operation_labels, statistics->completed_bytes);
    }
  }
  metrics.add_histogram("volume_save_duration_seconds",
                        "Time from the acknowledgement of an operation until it is saved.", labels,
                        summarize_lag(status));
  metrics.add_gauge("volume_durability_lag_seconds",
                    "Age of the oldest acknowledged, undurable operation.", labels,
                    status.durability_lag_seconds);
  metrics.add_gauge("volume_undurable_bytes", "Acknowledged and not yet saved.", labels,
                    status.undurable_bytes);
  metrics.add_gauge("volume_memory_bytes", "Agent memory of the block map and the write buffer.",
                    labels, status.map_memory_bytes + status.buffer_memory_bytes);
  metrics.add_counter("volume_appended_bytes_total",
                      "Written to one replica, with cleaning and checkpoints.", labels,
                      status.appended_bytes);
  for (const LateOperationCount& late : status.late_operation_counts) {
    metrics.add_counter("volume_late_acknowledgements_total",
                        "Writes and flushes that were acknowledged only once they were stored.",
                        add_label(labels, "reason", late.reason), late.operation_count);
  }
  metrics.add_counter("volume_redirects_total", "Records sent again to another column.", labels,
                      status.redirect_count);
  metrics.add_counter("volume_hedged_reads_total", "Reads sent to a further replica.", labels,
                      status.hedged_read_count);
  metrics.add_counter("volume_throttled_seconds_total", "Time spent waiting for a rate limit.",
                      labels, status.throttled_seconds);
  if (!status.backpressure_reason.empty()) {
    metrics.add_gauge("volume_backpressure", "Present while writes wait.",
                      add_label(labels, "reason", status.backpressure_reason), 1);
  }
}

void add_volume_metrics(MetricSet& metrics, const VolumeReport& volume) {
  const VolumeRecord& record = volume.record;
  const Labels labels{{"volume", record.name}};
  metrics.add_gauge("volume_info", "The agent and the project of a volume.",
                    add_label(get_owner_labels(record), "volume", record.name), 1);
  metrics.add_gauge("volume_size_bytes", "Size as the guest sees it.", labels, record.size_bytes);
  if (record.is_attached()) {
    metrics.add_gauge("volume_up", "Whether the agent of an attached volume answered.",
                      add_label(labels, "agent", record.attachment->agent_name),
                      volume.status.has_value());
  }
  // The record's figures are those of the last clean detach.
  if (volume.status || !record.attachment) {
    metrics.add_gauge("volume_live_bytes", "Written and not discarded.", labels,
                      volume.status ? volume.status->live_bytes : record.live_bytes);
    metrics.add_gauge("volume_stored_bytes", "Size of one replica.", labels,
                      volume.status ? volume.status->stored_bytes : record.stored_bytes);
  }
  if (volume.status) {
    add_attachment_metrics(metrics, labels, *volume.status);
  }
}

void add_project_metrics(MetricSet& metrics, const ProjectReport& project) {
  const Labels labels{{"project", project.record.name}};
  if (project.record.quota_bytes != 0) {
    metrics.add_gauge("project_quota_bytes", "Absent without a quota.", labels,
                      project.record.quota_bytes);
  }
  metrics.add_gauge("project_charged_bytes", "The provisioned size, which the quota limits.",
                    labels, project.charged_bytes);
  metrics.add_gauge("project_used_bytes", "Live data and that of snapshots, in one replica.",
                    labels, project.get_used_bytes());
}

void add_mirror_metrics(MetricSet& metrics, const MirrorRecord& mirror,
                        std::optional<BootTime> controller_time) {
  for (const MirrorMember& member : mirror.volumes) {
    const Labels labels{{"volume", member.name}, {"site", mirror.site}};
    metrics.add_gauge("mirror_info", "The state of a mirror at this site.",
                      add_label(labels, "state", format_mirror_role(mirror.role)), 1);
    if (const std::optional<Duration> lag = mirror.get_lag(controller_time)) {
      metrics.add_gauge("mirror_lag_seconds", "Age of the standby. Absent while it is unknown.",
                        labels, to_seconds(*lag));
    }
  }
}

}  // namespace

std::vector<MetricFamily> build_metrics(const Result<ClusterHealth>& cluster,
                                        Duration collection_duration) {
  MetricSet metrics;
  metrics.add_gauge("metadata_up", "Whether etcd answered. If not, the other metrics are absent.",
                    {}, cluster.has_value());
  metrics.add_gauge("collection_duration_seconds", "Time that the latest collection took.", {},
                    to_seconds(collection_duration));
  if (cluster) {
    add_cluster_metrics(metrics, *cluster);
    add_problem_subjects(metrics, *cluster);
    for (const DiskReport& disk : cluster->disks) {
      if (disk.record.state != DiskState::Lost) {
        add_disk_metrics(metrics, disk);
      }
    }
    for (const VolumeReport& volume : cluster->volumes) {
      add_volume_metrics(metrics, volume);
    }
    for (const ProjectReport& project : cluster->projects) {
      add_project_metrics(metrics, project);
    }
    for (const MirrorRecord& mirror : cluster->mirrors) {
      add_mirror_metrics(metrics, mirror, cluster->progress.boot_time);
    }
  }
  return metrics.take_families();
}

}  // namespace firn
