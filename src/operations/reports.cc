#include "operations/reports.h"
#include "operations/cluster_summary.h"

#include <absl/time/time.h>

#include <algorithm>
#include <array>
#include <chrono>
#include <map>

#include "client/record_confirmation.h"
#include "metadata/mirror_records.h"
#include "metadata/unverified_import.h"
#include "operations/attachment.h"
#include "operations/diagnosis.h"

namespace firn {
namespace {

// How long `volume status` is repeated for an attachment that may be resuming or ending.
constexpr Duration kTransitionTimeout = 500ms;

const char* format_lifecycle(VolumeLifecycle lifecycle) {
  constexpr std::array kNames = {"creating", "ready", "deleting"};
  return kNames.at(std::to_underlying(lifecycle));
}

const char* format_space_state(SpaceState state) {
  constexpr std::array kNames = {"normal", "low", "full"};
  return kNames.at(std::to_underlying(state));
}

DiskState get_probed_state(const DiskReport& disk) {
  if (disk.record.state == DiskState::Lost) {
    return DiskState::Lost;
  }
  if (!disk.status) {
    return DiskState::Missing;
  }
  return disk.status->failure.empty() ? disk.record.state : DiskState::Failed;
}

void set_values_to_null(Json& object) {
  for (Json& value : object) {
    value = nullptr;
  }
}

Json describe_lag_buckets(const std::vector<LagBucket>& buckets) {
  Json list = Json::array();
  for (const LagBucket& bucket : buckets) {
    list.push_back(Json::array({bucket.upper_bound_us, bucket.operation_count}));
  }
  return list;
}

Json describe_write_time(uint64_t unix_us) {
  return unix_us != 0 ? Json(to_seconds(std::chrono::microseconds(unix_us))) : Json();
}

Json describe_status(const VolumeStatus& status, uint64_t used_bytes) {
  return {
      {"acknowledged_epoch", status.acknowledged_epoch},
      {"durable_epoch", status.durable_epoch},
      {"undurable_bytes", status.undurable_bytes},
      {"durability_lag_seconds", status.durability_lag_seconds},
      {"durability_lag_max_seconds", status.durability_lag_max_seconds},
      {"live_bytes", status.live_bytes},
      {"used_bytes", used_bytes},
      {"stored_bytes", status.stored_bytes},
      {"backpressure_reason", status.backpressure_reason},
      {"acknowledges_late", status.acknowledges_late},
      {"late_acknowledgement_count", status.late_acknowledgement_count},
      {"throttled_seconds", status.throttled_seconds},
      {"connection_count", status.connection_count},
      {"multi_volume_client", status.multi_volume_client},
      {"closed_volume_flushes", status.closed_volume_flushes},
      {"whole_column_count", status.whole_column_count},
      {"unreadable_ranges", describe_ranges(status.unreadable_ranges)},
      {"written_bytes", status.written_bytes},
      {"zeroed_bytes", status.zeroed_bytes},
      {"last_write_unix_seconds", describe_write_time(status.last_write_unix_us)},
      {"recovered_write_time", describe_time(status.recovered_write_unix_us)},
      {"appended_bytes", status.appended_bytes},
      {"relayed_bytes", status.relayed_bytes},
      {"cleaned_bytes", status.cleaned_bytes},
      {"compacted_bytes", status.compacted_bytes},
      {"checkpoint_count", status.checkpoint_count},
      {"redirect_count", status.redirect_count},
      {"hedged_read_count", status.hedged_read_count},
      {"checkpoint_running", status.checkpoint_running},
      {"cleaner_running", status.cleaner_running},
      {"map_memory_bytes", status.map_memory_bytes},
      {"buffer_memory_bytes", status.buffer_memory_bytes},
      {"map_load_count", status.map_load_count},
      {"map_counting", status.map_counting},
  };
}

Json describe_volume(const VolumeReport& volume, bool has_metadata) {
  const std::optional<AttachmentRecord>& attachment = volume.record.attachment;
  Json document = {
      {"name", volume.record.name},
      {"state", "detached"},
      {"attachment_id", nullptr},
      {"agent", nullptr},
      {"status_error", volume.status_error.empty() ? Json() : Json(volume.status_error)},
      {"generation", volume.status ? volume.status->generation : volume.record.generation},
  };
  if (has_metadata) {
    document.update(describe_volume_settings(volume.record));
    if (volume.status && volume.status->flush_mode) {
      document["flush_mode"] = format_flush_mode(*volume.status->flush_mode);
    }
    const std::optional<AttachmentRecord>& incoming = volume.record.incoming;
    const AttachmentId last_id = volume.record.get_last_attachment_id();
    document["guest"] =
        attachment && !attachment->guest_id.empty() ? Json(attachment->guest_id) : Json();
    document["max_connections"] = attachment ? Json(attachment->max_connections) : Json();
    document["last_attachment_id"] = last_id != 0 ? Json(format_id(last_id)) : Json();
    document["incoming_attachment_id"] = incoming ? Json(format_id(incoming->id)) : Json();
    document["incoming_is_provisional"] =
        incoming ? Json(volume.record.has_provisional_incoming()) : Json();
    document["incoming_agent"] = incoming ? Json(incoming->agent_name) : Json();
    Json& saves = document["memory_saves"] = Json::array();
    for (const MemorySave& save : volume.record.memory_saves) {
      saves.push_back({{"begin_unix_us", save.begin_unix_us}, {"end_unix_us", save.end_unix_us}});
    }
    Json& restorable = document["restorable_attachments"] = Json::array();
    for (const EndedAttachment& ended : volume.record.list_restorable_attachments()) {
      restorable.push_back(
          {{"attachment_id", format_id(ended.id)},
           {"last_write_unix_seconds", describe_write_time(ended.last_write_unix_us)}});
    }
  }
  const VolumeStatus detached_status{.live_bytes = volume.record.live_bytes,
                                     .stored_bytes = volume.record.stored_bytes};
  Json counters =
      describe_status(volume.status.value_or(detached_status),
                      get_used_bytes(volume.record, volume.status ? &*volume.status : nullptr));
  if (attachment) {
    document["state"] = attachment->lost ? "lost" : "attached";
    document["attachment_id"] = format_id(attachment->id);
    document["agent"] = attachment->agent_name;
    if (!volume.status) {
      set_values_to_null(counters);
    }
  } else {
    counters["whole_column_count"] = nullptr;
  }
  document.update(counters);
  return document;
}

Json describe_columns(const VolumeRecord& record, const std::vector<DiskRecord>& disks) {
  std::map<DiskId, Json> disk_names;
  for (const DiskRecord& disk : disks) {
    disk_names[disk.id] = disk.name;
  }
  Json columns = Json::array();
  for (const ColumnMembership& column : record.columns) {
    Json members = Json::array();
    for (const ColumnMember& member : column.members) {
      members.push_back({{"id", format_id(member.disk_id)},
                         {"name", disk_names[member.disk_id]},
                         {"state", format_member_state(member.state)}});
    }
    columns.push_back({{"index", columns.size()}, {"version", column.version}, {"disks", members}});
  }
  return columns;
}

Json describe_mode(const DiskRecord& disk) {
  if (disk.state == DiskState::Lost || disk.accepts_new_columns()) {
    return nullptr;
  }
  return disk.in_maintenance ? "maintenance" : "draining";
}

Json describe_disk(const DiskReport& disk) {
  const DiskStatus status = disk.status.value_or(DiskStatus());
  Json counters = {
      {"used_bytes", status.used_bytes},
      {"space_state", format_space_state(status.space_state)},
      {"failure", status.failure},
      {"column_count", status.column_count},
      {"catching_up_column_count", status.catching_up_column_count},
      {"appended_bytes", status.appended_bytes},
      {"device_written_bytes", status.device_written_bytes},
      {"read_bytes", status.read_bytes},
      {"copied_bytes", status.copied_bytes},
      {"repaired_block_count", status.repaired_block_count},
      {"damaged_range_count", status.damaged_ranges.size()},
      {"read_error_count", status.read_error_count},
  };
  if (!disk.status) {
    set_values_to_null(counters);
  }
  Json document = {
      {"id", format_id(disk.record.id)},
      {"name", disk.record.name},
      {"state", format_disk_state(get_probed_state(disk))},
      {"mode", describe_mode(disk.record)},
      {"exempt", disk.record.is_exempt},
      {"server", disk.record.server_name},
      {"rack", disk.record.rack.empty() ? Json() : Json(disk.record.rack)},
      {"address", disk.record.address},
      {"capacity_bytes", disk.record.capacity_bytes},
  };
  document.update(counters);
  return document;
}

Json describe_cluster(const ClusterHealth& cluster) {
  Json problems = Json::array();
  for (const ClusterProblem& problem : cluster.problems) {
    problems.push_back({{"severity", format_health(problem.severity)},
                        {"code", problem.code},
                        {"message", problem.message},
                        {"disks", problem.disks},
                        {"volumes", problem.volumes}});
  }
  uint64_t capacity_bytes = 0;
  uint64_t used_bytes = 0;
  size_t up_disk_count = 0;
  size_t lost_disk_count = 0;
  size_t draining_disk_count = 0;
  std::set<DiskId> slow_disk_ids;
  for (const VolumeReport& volume : cluster.volumes) {
    if (volume.status) {
      slow_disk_ids.insert(volume.status->slow_disk_ids.begin(),
                           volume.status->slow_disk_ids.end());
    }
  }
  std::set<std::string> slow_disk_names;
  for (const DiskReport& disk : cluster.disks) {
    if (slow_disk_ids.contains(disk.record.id)) {
      slow_disk_names.insert(disk.record.name);
    }
    const bool is_lost = disk.record.state == DiskState::Lost;
    lost_disk_count += is_lost ? 1 : 0;
    draining_disk_count += disk.record.draining && !is_lost ? 1 : 0;
    if (get_probed_state(disk) == DiskState::Up && disk.status) {
      capacity_bytes += disk.record.capacity_bytes;
      used_bytes += disk.status->used_bytes;
      ++up_disk_count;
    }
  }
  Json document = {
      {"health", format_health(cluster.health)},
      {"problems", problems},
      {"controller", cluster.controller_name ? Json(*cluster.controller_name) : Json()},
      {"volume_count", std::ranges::count_if(
                           cluster.volumes,
                           [](const VolumeReport& volume) { return !volume.record.is_retired(); })},
      {"attached_volume_count", std::ranges::count_if(cluster.volumes,
                                                      [](const VolumeReport& volume) {
                                                        return volume.record.is_attached();
                                                      })},
      {"column_count", cluster.column_count},
      {"degraded_column_count", cluster.degraded_column_count},
      {"degraded_bytes", cluster.degraded_bytes},
      {"moving_column_count", cluster.moving_column_count + cluster.progress.queued_column_count},
      {"moving_bytes", cluster.moving_bytes + cluster.progress.queued_bytes},
      {"copied_bytes_per_second", cluster.progress.copied_bytes_per_second},
      {"outdated_label_count",
       cluster.controller_name ? Json(cluster.progress.outdated_label_count) : Json()},
      {"disk_count", cluster.disks.size()},
      {"up_disk_count", up_disk_count},
      {"draining_disk_count", draining_disk_count},
      {"lost_disk_count", lost_disk_count},
      {"slow_disks", slow_disk_names},
      {"capacity_bytes", capacity_bytes},
      {"used_bytes", used_bytes},
  };
  document.update(describe_headroom(cluster));
  return document;
}

Task<VolumeReport> query_volume(ClusterClient& client, std::string name, VolumeLocation location) {
  VolumeReport volume;
  volume.record =
      location.record.value_or(VolumeRecord{.name = name, .attachment = location.attachment});
  if (location.attachment && !location.attachment->lost) {
    const auto status = co_await get_volume_status(client, location.address, name);
    if (!status) {
      volume.status_error = "the agent gave no status: " + status.error().message;
    } else if (status->attachment_id != location.attachment->id) {
      volume.status_error = "the attachment is being replaced; repeat the command";
    } else {
      volume.status = *status;
    }
  }
  co_return volume;
}

}  // namespace

Task<Result<ClusterHealth>> query_cluster(ClusterClient& client) {
  Result<ClusterHealth> cluster =
      co_await get_cluster_health(*client.runtime, *client.metadata, *client.rpc, kProbeTimeout);
  if (cluster && !cluster->unreadable_volumes.empty()) {
    const auto& [name, error] = *cluster->unreadable_volumes.begin();
    co_return make_error(error.code, "volume '{}': {}", name, error.message);
  }
  co_return cluster;
}

Task<Result<ClusterHealth>> query_readable_cluster(ClusterClient& client) {
  Result<ClusterHealth> cluster =
      co_await get_cluster_health(*client.runtime, *client.metadata, *client.rpc, kProbeTimeout);
  FIRN_CO_RETURN_IF_ERROR(cluster);
  for (const auto& [name, error] : cluster->unreadable_volumes) {
    fmt::print(stderr, "Ignoring volume '{}': {}\n", name, error.message);
  }
  co_return cluster;
}

const char* format_flush_mode(FlushMode mode) {
  return mode == FlushMode::Fast ? "fast" : "durable";
}

Json describe_time(uint64_t unix_us) {
  return unix_us == 0 ? Json()
                      : Json(absl::FormatTime("%Y-%m-%dT%H:%M:%E3SZ",
                                              absl::FromUnixMicros(static_cast<int64_t>(unix_us)),
                                              absl::UTCTimeZone()));
}

Json describe_ranges(const std::vector<ByteRange>& ranges) {
  Json list = Json::array();
  for (const ByteRange& range : ranges) {
    list.push_back({{"offset", range.offset}, {"size", range.size}});
  }
  return list;
}

Json describe_rate_limits(const RateLimits& limits) {
  return {
      {"iops_limit", limits.requests.sustained_rate},
      {"iops_burst", limits.requests.burst_rate},
      {"bandwidth_limit", limits.bytes.sustained_rate},
      {"bandwidth_burst", limits.bytes.burst_rate},
      {"burst_seconds", limits.burst_seconds},
  };
}

Json describe_labels(const VolumeRecord& record) {
  Json labels = Json::object();
  for (const UserLabel& label : record.labels) {
    labels[label.key] = label.value;
  }
  return labels;
}

Json describe_volume_settings(const VolumeRecord& record) {
  Json document = {
      {"name", record.name},
      {"id", format_id(record.id)},
      {"lifecycle", format_lifecycle(record.lifecycle)},
      {"importing", record.is_importing() && !is_standby(record)},
      {"standby", is_standby(record)},
      {"unverified", is_unverified(record)},
      {"size_bytes", record.size_bytes},
      {"stripe_width", record.stripe_width},
      {"stripe_width_max", std::max(record.stripe_width, record.stripe_width_max)},
      {"column_count", record.columns.size()},
      {"flush_mode", format_flush_mode(record.flush_mode)},
      {"parent", record.origin
                     ? Json(record.origin->volume_name + "@" + record.origin->snapshot_name)
                     : Json()},
      {"project", record.project.empty() ? Json() : Json(record.project)},
      {"shared", record.is_shared},
      {"labels", describe_labels(record)},
  };
  document.update(describe_rate_limits(record.rate_limits));
  return document;
}

Task<Result<Json>> report_volume(ClusterClient& client, std::string name) {
  // Covers the failover from a dead member of etcd, so that the report has the volume's record.
  constexpr Duration kRecordGracePeriod = 4s;
  const TimePoint deadline = client.runtime->get_time() + kTransitionTimeout;
  while (true) {
    const auto location = co_await locate_volume(client, name, kRecordGracePeriod);
    FIRN_CO_RETURN_IF_ERROR(location);
    const VolumeReport volume = co_await query_volume(client, name, *location);
    if (!volume.status_error.empty() && client.runtime->get_time() < deadline) {
      co_await client.runtime->sleep_for(kRetryInterval);
      continue;
    }
    Json document = describe_volume(volume, location->record.has_value());
    document["durability_lag_buckets"] =
        volume.status ? describe_lag_buckets(volume.status->durability_lag_buckets) : Json();
    if (location->record && !location->record->list_restorable_attachments().empty()) {
      // Only the disks know the writes that a rollback of etcd has hidden.
      const auto confirmed =
          co_await get_confirmed_volume(*client.runtime, *client.metadata, *client.rpc, name);
      if (!confirmed) {
        document["restorable_attachments"] = Json::array();
        document["status_error"] = confirmed.error().message;
      }
    }
    if (location->record) {
      const auto disks = co_await list_records<DiskRecord>(*client.metadata);
      document["columns"] =
          describe_columns(volume.record, disks.value_or(std::vector<DiskRecord>()));
    }
    co_return document;
  }
}

Task<Result<Json>> report_volumes(ClusterClient& client, VolumeFilter filter) {
  const auto cluster = co_await get_volume_reports(*client.runtime, *client.metadata, *client.rpc,
                                                   kProbeTimeout, filter);
  FIRN_CO_RETURN_IF_ERROR(cluster);
  Json list = Json::array();
  for (const VolumeReport& volume : cluster->volumes) {
    if (!volume.record.is_retired()) {
      list.push_back(describe_volume(volume, /*has_metadata=*/true));
    }
  }
  if (filter) {
    co_return list;
  }
  for (const auto& [name, error] : cluster->unreadable_volumes) {
    Json document = describe_volume({}, /*has_metadata=*/true);
    set_values_to_null(document);
    document.update({{"name", name}, {"state", "unreadable"}, {"status_error", error.message}});
    list.push_back(std::move(document));
  }
  co_return list;
}

Task<Result<Json>> report_disks(ClusterClient& client) {
  auto disks =
      co_await get_disk_reports(*client.runtime, *client.metadata, *client.rpc, kProbeTimeout);
  FIRN_CO_RETURN_IF_ERROR(disks);
  // Comparing lengths first puts server2 before server10.
  std::ranges::stable_sort(*disks, {}, [](const DiskReport& disk) {
    const DiskRecord& record = disk.record;
    return std::tuple(record.server_name.size(), record.server_name, record.name.size(),
                      record.name, disk.status.has_value());
  });
  Json list = Json::array();
  for (const DiskReport& disk : *disks) {
    list.push_back(describe_disk(disk));
  }
  co_return list;
}

Task<Result<Json>> report_cluster(ClusterClient& client) {
  const auto cluster = co_await diagnose_cluster(*client.runtime, client.config.etcd,
                                                 *client.metadata, *client.rpc, kProbeTimeout);
  if (cluster) {
    co_return describe_cluster(*cluster);
  }
  if (!is_transient(cluster.error())) {
    co_return forward_error(cluster);
  }
  ClusterHealth unknown{.health = Health::Error};
  unknown.problems.push_back(
      {Health::Error, "metadata_unavailable",
       cluster.error().message +
           "; attached volumes keep running, and everything else needs etcd"});
  const Json described = describe_cluster(unknown);
  Json document = described;
  set_values_to_null(document);
  document["health"] = described["health"];
  document["problems"] = described["problems"];
  co_return document;
}

}  // namespace firn
