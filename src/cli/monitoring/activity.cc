#include "cli/monitoring/activity.h"

#include <algorithm>
#include <cmath>
#include <limits>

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

RankedRow describe_volume(const VolumeReport& volume, const VolumeStatus& earlier,
                          Duration interval, VolumeOrder order) {
  const VolumeStatus& status = *volume.status;
  const RequestStatistics reads = status.reads.subtract(earlier.reads);
  const RequestStatistics writes = status.writes.subtract(earlier.writes);
  const RequestStatistics flushes = status.flushes.subtract(earlier.flushes);
  const RequestStatistics lags = summarize_lag(status).subtract(summarize_lag(earlier));
  const std::array ranks{static_cast<double>(reads.completed_count + writes.completed_count),
                         std::max(rank_latency(reads, writes), rank_latency(flushes, flushes)),
                         std::max(lags.get_mean_seconds(), status.durability_lag_seconds)};
  return {ranks[std::to_underlying(order)],
          {{"volume", volume.record.name},
           {"agent", volume.record.attachment->agent_name},
           {"read_iops", compute_rate(reads.completed_count, interval)},
           {"write_iops", compute_rate(writes.completed_count, interval)},
           {"read_rate_bytes", compute_rate(reads.completed_bytes, interval)},
           {"write_rate_bytes", compute_rate(writes.completed_bytes, interval)},
           {"read_ms", kMillisecondsPerSecond * reads.get_mean_seconds()},
           {"write_ms", kMillisecondsPerSecond * writes.get_mean_seconds()},
           {"flush_ms", kMillisecondsPerSecond * flushes.get_mean_seconds()},
           {"lag_p99_ms", std::max(get_p99_milliseconds(lags),
                                   kMillisecondsPerSecond * status.durability_lag_seconds)},
           {"backpressure", status.backpressure_reason}}};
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

}  // namespace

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
  for (const VolumeReport& volume : later.volumes) {
    const VolumeStatus* status = find_status(
        earlier.volumes, volume,
        [](const VolumeReport& report) -> std::string_view { return report.record.name; });
    if (status != nullptr && volume.status) {
      volumes.push_back(describe_volume(volume, *status, interval, order));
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
  activity["disks"] = take_top_rows(std::move(disks), row_count_max);
  return activity;
}

}  // namespace firn
