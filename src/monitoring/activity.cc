#include "monitoring/activity.h"

#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <limits>
#include <map>

#include "base/quantities.h"

namespace firn {
namespace {

constexpr double kMillisecondsPerSecond = 1000;

struct RankedRow {
  double rank = 0;  // Highest first.
  Json row;
};

Json take_top_rows(std::vector<RankedRow> rows, size_t row_count_max) {
  std::ranges::stable_sort(rows, std::greater{}, &RankedRow::rank);
  Json table = Json::array();
  for (size_t index = 0; index < std::min(rows.size(), row_count_max); ++index) {
    table.push_back(std::move(rows[index].row));
  }
  return table;
}

uint64_t compute_rate(uint64_t count, Duration interval) {
  return std::llround(static_cast<double>(count) / to_seconds(interval));
}

double get_p99_milliseconds(const RequestStatistics& requests) {
  return kMillisecondsPerSecond * requests.get_quantile_bound_seconds(0.99);
}

// Requests that wait while none completes are slower than any that completed.
double rank_latency(const RequestStatistics& first, const RequestStatistics& second) {
  const auto rank_requests = [](const RequestStatistics& requests) {
    return requests.pending_count > 0 && requests.completed_count == 0
               ? std::numeric_limits<double>::infinity()
               : requests.get_mean_seconds();
  };
  return std::max(rank_requests(first), rank_requests(second));
}

// What one volume, or all of a project, did in an interval.
struct VolumeActivity {
  void add_volume(const VolumeStatus& status, const VolumeStatus& earlier) {
    add_statistics(reads, status.reads.subtract(earlier.reads));
    add_statistics(writes, status.writes.subtract(earlier.writes));
    add_statistics(flushes, status.flushes.subtract(earlier.flushes));
    add_statistics(lags, summarize_lag(status).subtract(summarize_lag(earlier)));
    lag_seconds = std::max(lag_seconds, status.durability_lag_seconds);
    backpressure_reason = std::max(backpressure_reason, status.backpressure_reason);
  }

  static void add_statistics(RequestStatistics& sum, const RequestStatistics& added) {
    sum.completed_count += added.completed_count;
    sum.completed_bytes += added.completed_bytes;
    sum.pending_count += added.pending_count;
    sum.latency_sum_seconds += added.latency_sum_seconds;
    sum.latency_counts.resize(std::max(sum.latency_counts.size(), added.latency_counts.size()));
    std::transform(added.latency_counts.begin(), added.latency_counts.end(),
                   sum.latency_counts.begin(), sum.latency_counts.begin(), std::plus());
  }

  RequestStatistics reads;
  RequestStatistics writes;
  RequestStatistics flushes;
  RequestStatistics lags;
  double lag_seconds = 0;
  std::string backpressure_reason;
};

// Adds the figures to `row`.
RankedRow describe_volumes(Json row, const VolumeActivity& activity, Duration interval,
                           VolumeOrder order) {
  const auto& [reads, writes, flushes, lags, lag_seconds, backpressure_reason] = activity;
  const uint64_t request_count =
      reads.completed_count + std::max(writes.completed_count, flushes.completed_count);
  const std::array ranks{static_cast<double>(request_count),
                         std::max(rank_latency(reads, writes), rank_latency(flushes, flushes)),
                         std::max(lags.get_mean_seconds(), lag_seconds)};
  row.update(Json{
      {"read_iops", compute_rate(reads.completed_count, interval)},
      {"write_iops", compute_rate(writes.completed_count, interval)},
      {"flush_iops", compute_rate(flushes.completed_count, interval)},
      {"read_rate_bytes", compute_rate(reads.completed_bytes, interval)},
      {"write_rate_bytes", compute_rate(writes.completed_bytes, interval)},
      {"read_ms", kMillisecondsPerSecond * reads.get_mean_seconds()},
      {"write_ms", kMillisecondsPerSecond * writes.get_mean_seconds()},
      {"flush_ms", kMillisecondsPerSecond * flushes.get_mean_seconds()},
      {"lag_p99_ms", std::max(get_p99_milliseconds(lags), kMillisecondsPerSecond * lag_seconds)},
      {"backpressure", backpressure_reason}});
  return {ranks[std::to_underlying(order)], std::move(row)};
}

RankedRow describe_disk(const DiskReport& disk, const DiskStatus& earlier, Duration interval) {
  const RequestStatistics reads = disk.status->reads.subtract(earlier.reads);
  const RequestStatistics appends = disk.status->appends.subtract(earlier.appends);
  return {rank_latency(reads, appends),
          {{"disk", disk.record.name},
           {"read_iops", compute_rate(reads.completed_count, interval)},
           {"append_iops", compute_rate(appends.completed_count, interval)},
           {"read_ms", kMillisecondsPerSecond * reads.get_mean_seconds()},
           {"append_ms", kMillisecondsPerSecond * appends.get_mean_seconds()},
           {"p99_ms", std::max(get_p99_milliseconds(reads), get_p99_milliseconds(appends))},
           {"pending", reads.pending_count + appends.pending_count}}};
}

// Returns the status in the report with the same key as `report`. `reports` ascend by key.
template <typename Report, typename Projection>
auto find_status(const std::vector<Report>& reports, const Report& report, Projection get_key) {
  const auto match = std::ranges::lower_bound(reports, get_key(report), {}, get_key);
  return match != reports.end() && get_key(*match) == get_key(report) && match->status
             ? &*match->status
             : nullptr;
}

size_t get_text_width(const std::string& text) {
  size_t width = 0;
  for (const absl::string_view line : absl::StrSplit(text, '\n')) {
    width = std::max(width, line.size());
  }
  return width;
}

// Removes `optional_keys` in their order until the table fits, and then shortens the names in the
// first column.
std::string format_fitted_table(Json rows, std::vector<std::string> keys,
                                const std::vector<std::string>& optional_keys, size_t width) {
  for (const std::string& key : optional_keys) {
    if (get_text_width(format_table(rows, keys)) > width) {
      std::erase(keys, key);
    }
  }
  const size_t table_width = get_text_width(format_table(rows, keys));
  const size_t other_width = table_width - get_text_width(format_table(rows, {keys[0]}));
  const size_t name_width = std::max(width - std::min(width, other_width), keys[0].size());
  for (Json& row : rows) {
    if (auto& name = row[keys[0]].get_ref<std::string&>(); name.size() > name_width) {
      name.erase(name_width / 2, name.size() - name_width);
      name[name_width / 2] = '~';
    }
  }
  return format_table(rows, keys);
}

}  // namespace

std::string format_activity(const Json& activity, const std::string& group_key, size_t width) {
  const Json& rows = activity[group_key + "s"];
  std::vector<std::string> optional_keys{"agent",      "flush_ms",   "read_ms",
                                         "flush_iops", "lag_p99_ms", "write_ms"};
  if (std::ranges::all_of(rows, [](const Json& row) {
        return row["backpressure"].get_ref<const std::string&>().empty();
      })) {
    optional_keys.insert(optional_keys.begin(), "backpressure");
  }
  std::vector<std::string> keys{
      group_key,          "agent",   "read_iops", "write_iops", "flush_iops", "read_rate_bytes",
      "write_rate_bytes", "read_ms", "write_ms",  "flush_ms",   "lag_p99_ms", "backpressure"};
  if (group_key != "volume") {
    std::erase(keys, "agent");
  }
  const std::string text = fmt::format(
      "health: {}   read: {}/s, {}/s   write: {}/s, {}/s\n\n{}\n{}",
      activity["health"].get<std::string>(), activity["read_iops"].get<uint64_t>(),
      format_size(activity["read_rate_bytes"]), activity["write_iops"].get<uint64_t>(),
      format_size(activity["write_rate_bytes"]),
      format_fitted_table(rows, keys, optional_keys, width),
      format_fitted_table(
          activity["disks"],
          {"disk", "read_iops", "append_iops", "read_ms", "append_ms", "p99_ms", "pending"},
          {"read_iops", "append_iops"}, width));
  std::vector<std::string> lines = absl::StrSplit(text, '\n');
  for (std::string& line : lines) {
    line.resize(std::min(line.size(), width));
  }
  return fmt::to_string(fmt::join(lines, "\n"));
}

RequestStatistics summarize_lag(const VolumeStatus& status) {
  RequestStatistics lags;
  for (const LagBucket& bucket : status.durability_lag_buckets) {
    lags.add_requests(std::chrono::microseconds(bucket.upper_bound_us), bucket.operation_count, 0);
  }
  return lags;
}

Json describe_activity(const ClusterHealth& earlier, const ClusterHealth& later, Duration interval,
                       VolumeOrder order, size_t row_count_max) {
  Json activity{{"health", format_health(later.health)},
                {"interval_seconds", to_seconds(interval)}};
  std::vector<RankedRow> volumes;
  std::map<std::string, VolumeActivity> project_activities;
  for (const VolumeReport& volume : later.volumes) {
    const VolumeStatus* status = find_status(
        earlier.volumes, volume,
        [](const VolumeReport& report) -> std::string_view { return report.record.name; });
    if (status != nullptr && volume.status) {
      VolumeActivity volume_activity;
      volume_activity.add_volume(*volume.status, *status);
      volumes.push_back(describe_volumes(
          {{"volume", volume.record.name}, {"agent", volume.record.attachment->agent_name}},
          volume_activity, interval, order));
      project_activities[volume.record.project].add_volume(*volume.status, *status);
    }
  }
  for (const char* key : {"read_iops", "write_iops", "read_rate_bytes", "write_rate_bytes"}) {
    uint64_t total = 0;
    for (const RankedRow& volume : volumes) {
      total += volume.row.at(key).get<uint64_t>();
    }
    activity[key] = total;
  }
  std::vector<RankedRow> disks;
  for (const DiskReport& disk : later.disks) {
    const DiskStatus* status =
        find_status(earlier.disks, disk, [](const DiskReport& report) { return report.record.id; });
    if (status != nullptr && disk.status) {
      disks.push_back(describe_disk(disk, *status, interval));
    }
  }
  activity["volumes"] = take_top_rows(std::move(volumes), row_count_max);
  std::vector<RankedRow> projects;
  projects.reserve(project_activities.size());
  for (const auto& [name, project_activity] : project_activities) {
    projects.push_back(describe_volumes({{"project", name}}, project_activity, interval, order));
  }
  activity["projects"] = take_top_rows(std::move(projects), row_count_max);
  activity["disks"] = take_top_rows(std::move(disks), row_count_max);
  return activity;
}

}  // namespace firn
