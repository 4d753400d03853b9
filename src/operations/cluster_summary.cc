#include "operations/cluster_summary.h"

#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <map>

#include "base/quantities.h"
#include "controller/topology.h"

namespace firn {
namespace {

constexpr size_t kLineWidth = 100;
constexpr size_t kProblemLineCountMax = 15;
constexpr size_t kListedNameCountMax = 3;
constexpr size_t kMessageLineCountMax = 2;

// All problems with one code.
struct ProblemGroup {
  std::string heading;
  std::vector<std::string> messages;
  std::set<std::string> disks;
  std::set<std::string> volumes;
};

std::vector<ProblemGroup> group_problems(const Json& problems, bool is_verbose) {
  std::vector<ProblemGroup> groups;
  for (const Json& problem : problems) {
    const std::string heading = fmt::format("{} {}", problem["severity"].get<std::string>(),
                                            problem["code"].get<std::string>());
    const auto found =
        is_verbose ? groups.end() : std::ranges::find(groups, heading, &ProblemGroup::heading);
    ProblemGroup& group = found == groups.end() ? groups.emplace_back(heading) : *found;
    group.messages.push_back(problem["message"]);
    group.disks.merge(problem["disks"].get<std::set<std::string>>());
    group.volumes.merge(problem["volumes"].get<std::set<std::string>>());
  }
  return groups;
}

std::string format_count(uint64_t count, std::string_view noun) {
  return fmt::format("{} {}{}", count, noun, count == 1 ? "" : "s");
}

std::string format_heading(const ProblemGroup& group) {
  std::vector<std::string> counts;
  for (const auto& [count, noun] :
       {std::pair(group.disks.size(), "disk"), std::pair(group.volumes.size(), "volume"),
        std::pair(group.messages.size() > 1 ? group.messages.size() : 0, "report")}) {
    if (count != 0) {
      counts.push_back(format_count(count, noun));
    }
  }
  return fmt::format("  {}{}{}\n", group.heading, counts.empty() ? "" : ": ",
                     fmt::join(counts, ", "));
}

// Appends `text` as indented lines, and ends it with "..." if it needs more than `line_count_max`.
void append_wrapped(std::vector<std::string>& lines, const std::string& text,
                    size_t line_count_max) {
  const std::string ellipsis = " ...";
  size_t line_count = 0;
  for (const std::string& word : std::vector<std::string>(absl::StrSplit(text, ' '))) {
    if (line_count == 0 || lines.back().size() + 1 + word.size() > kLineWidth - ellipsis.size()) {
      if (line_count++ == line_count_max) {
        lines.back() += ellipsis;
        return;
      }
      lines.emplace_back("   ");
    }
    lines.back() += " " + word;
  }
}

std::vector<std::string> format_details(const ProblemGroup& group, bool is_verbose) {
  std::vector<std::string> lines;
  append_wrapped(lines, group.messages.front(), is_verbose ? SIZE_MAX : kMessageLineCountMax);
  for (const auto& [names, key] :
       {std::pair(&group.disks, "disks"), std::pair(&group.volumes, "volumes")}) {
    const size_t count_max =
        is_verbose ? SIZE_MAX : kListedNameCountMax - (names == &group.disks ? 1 : 0);
    if (!names->empty()) {
      append_wrapped(
          lines,
          fmt::format("{}: {}", key, format_name_list({names->begin(), names->end()}, count_max)),
          is_verbose ? SIZE_MAX : 1);
    }
  }
  return lines;
}

// Every code gets a line. The most severe ones get their details while those fit.
std::string format_problems(const Json& problems, bool is_verbose) {
  const std::vector<ProblemGroup> groups = group_problems(problems, is_verbose);
  std::string text;
  size_t line_count = groups.size();
  for (const ProblemGroup& group : groups) {
    text += format_heading(group);
    const std::vector<std::string> details = format_details(group, is_verbose);
    line_count += details.size();
    if (is_verbose || line_count <= kProblemLineCountMax) {
      text += fmt::format("{}\n", fmt::join(details, "\n"));
    }
  }
  return text;
}

std::string format_remaining_time(double seconds) {
  if (seconds < 100) {
    return fmt::format("{:.0f} s", std::ceil(seconds));
  }
  return seconds < 6000 ? fmt::format("{:.0f} min", seconds / 60)
                        : fmt::format("{:.1f} h", seconds / 3600);
}

std::string format_copy_progress(const Json& status) {
  std::vector<std::string> parts;
  uint64_t remaining_bytes = 0;
  for (const std::string kind : {"degraded", "moving"}) {
    if (const uint64_t count = status[kind + "_column_count"]; count != 0) {
      const uint64_t bytes = status[kind + "_bytes"];
      remaining_bytes += bytes;
      parts.push_back(
          fmt::format("{} {} ({})", format_count(count, "column"), kind, format_size(bytes)));
    }
  }
  if (parts.empty()) {
    return "";
  }
  const uint64_t rate = status["copied_bytes_per_second"];
  const std::string speed =
      rate == 0 ? "nothing in the last seconds"
                : fmt::format("{}/s, about {} left", format_size(rate),
                              format_remaining_time(static_cast<double>(remaining_bytes) /
                                                    static_cast<double>(rate)));
  return fmt::format("repair:     {}\ncopying:    {}\n", fmt::join(parts, ", "), speed);
}

double compute_percent(uint64_t part_bytes, uint64_t total_bytes) {
  return 100 * static_cast<double>(part_bytes) /
         static_cast<double>(std::max<uint64_t>(total_bytes, 1));
}

std::string format_headroom(const Json& status) {
  const Json& headroom = status["rebuild_headroom_bytes"];
  return fmt::format(
      "live data:  {}{:.1f}% of the usable space; {} writable{}\n",
      status["unknown_bytes"].get<uint64_t>() == 0 ? "" : "up to ",
      status["live_percent"].get<double>(), format_size(status["writable_bytes"].get<uint64_t>()),
      headroom.is_null()
          ? ""
          : fmt::format(", {} with room to rebuild", format_size(headroom.get<uint64_t>())));
}

struct SpaceUsage {
  void add_disk(const DiskReport& disk) {
    ++disk_count;
    capacity_bytes += disk.status->capacity_bytes;
    used_bytes += disk.status->used_bytes;
    live_bytes += disk.space.live_bytes;
    open_bytes += disk.space.open_bytes;
    pending_bytes += disk.space.pending_bytes;
    unknown_bytes += disk.space.unknown_bytes;
    disks.push_back(&disk);
  }
  uint64_t compute_usable_bytes() const {
    uint64_t usable_bytes = 0;
    for (const DiskSpace& space : divide_shared_space(disks)) {
      usable_bytes += space.usable_bytes;
    }
    return usable_bytes;
  }
  double get_fill_percent() const { return compute_percent(used_bytes, capacity_bytes); }
  Json describe() const {
    const uint64_t usable_bytes = compute_usable_bytes();
    return {{"disk_count", disk_count},
            {"capacity_bytes", capacity_bytes},
            {"used_bytes", used_bytes},
            {"free_bytes", capacity_bytes - std::min(used_bytes, capacity_bytes)},
            {"fill_percent", get_fill_percent()},
            {"usable_bytes", usable_bytes},
            {"raw_live_bytes", live_bytes - unknown_bytes},
            {"open_bytes", open_bytes},
            {"pending_bytes", pending_bytes},
            {"unknown_bytes", unknown_bytes},
            {"reclaimable_bytes", used_bytes - live_bytes - open_bytes - pending_bytes},
            {"live_percent", compute_percent(live_bytes, usable_bytes)}};
  }

  uint64_t disk_count = 0;
  uint64_t capacity_bytes = 0;
  uint64_t used_bytes = 0;
  uint64_t live_bytes = 0;
  uint64_t open_bytes = 0;
  uint64_t pending_bytes = 0;
  uint64_t unknown_bytes = 0;  // Part of `live_bytes`.
  std::vector<const DiskReport*> disks;
};

}  // namespace

std::string format_name_list(const std::vector<std::string>& names, size_t count_max) {
  const size_t count = std::min(names.size(), count_max);
  return fmt::format(
      "{}{}", fmt::join(std::span(names).first(count), ", "),
      count == names.size() ? "" : fmt::format(" and {} more", names.size() - count));
}

std::string format_cluster_status(const Json& status, bool is_verbose) {
  std::string text =
      fmt::format("health:     {}{}\n", status["health"].get<std::string>(),
                  status["problems"].empty() || is_verbose ? "" : " (--verbose shows all details)");
  text += format_problems(status["problems"], is_verbose);
  if (status["disk_count"].is_null()) {
    return text;
  }
  const auto get_number = [&](const char* key) { return status[key].get<uint64_t>(); };
  const SpaceUsage space{0, get_number("capacity_bytes"), get_number("used_bytes")};
  text += fmt::format(
      "controller: {}\ndisks:      {} up of {}, {} draining, {} lost\n"
      "volumes:    {}, {} attached, in {}\nspace:      {} of {} used ({:.1f}%), "
      "including {} open and {} pending\n",
      status["controller"].is_null() ? "none" : status["controller"].get<std::string>(),
      get_number("up_disk_count"), get_number("disk_count") - get_number("lost_disk_count"),
      get_number("draining_disk_count"), get_number("lost_disk_count"), get_number("volume_count"),
      get_number("attached_volume_count"), format_count(get_number("column_count"), "column"),
      format_size(space.used_bytes), format_size(space.capacity_bytes), space.get_fill_percent(),
      format_size(get_number("open_bytes")), format_size(get_number("pending_bytes")));
  if (const auto names = status.value("slow_disks", std::vector<std::string>()); !names.empty()) {
    text += fmt::format("slow disks: {}\n",
                        format_name_list(names, is_verbose ? SIZE_MAX : kListedNameCountMax - 1));
  }
  return text + format_headroom(status) + format_copy_progress(status);
}

Json describe_headroom(const ClusterHealth& cluster) {
  SpaceUsage total;
  for (const DiskReport& disk : cluster.disks) {
    if (disk.status) {
      total.add_disk(disk);
    }
  }
  const std::optional<WorstLoss>& loss = cluster.space.worst_loss;
  return {{"live_percent", compute_percent(total.live_bytes, total.compute_usable_bytes())},
          {"open_bytes", total.open_bytes},
          {"pending_bytes", total.pending_bytes},
          {"unknown_bytes", total.unknown_bytes},
          {"writable_bytes", cluster.space.writable_bytes},
          {"rebuild_headroom_bytes",
           loss ? Json(static_cast<uint64_t>(std::max<int64_t>(loss->headroom_bytes, 0))) : Json()},
          {"largest_loss", loss ? Json(loss->name) : Json()}};
}

Json describe_space(const ClusterHealth& cluster, const std::string& group_key) {
  SpaceUsage total;
  std::vector<double> fills;
  std::map<std::pair<size_t, std::string>, SpaceUsage> groups;  // server2 precedes server10.
  for (const DiskReport& disk : cluster.disks) {
    if (!disk.status) {
      continue;
    }
    const DiskRecord& record = disk.record;
    const std::string& location = group_key == "rack" ? record.rack : record.server_name;
    const std::string& name = group_key == "disk" ? record.name : location;
    groups[{name.size(), name}].add_disk(disk);
    total.add_disk(disk);
    if (!record.draining) {
      fills.push_back(
          SpaceUsage{1, disk.status->capacity_bytes, disk.status->used_bytes}.get_fill_percent());
    }
  }
  uint64_t provisioned_bytes = 0;
  uint64_t live_bytes = 0;
  CopysetCounter copysets;
  for (const VolumeReport& volume : cluster.volumes) {
    copysets.add_volume(volume.record);
    provisioned_bytes += volume.record.size_bytes;
    live_bytes += volume.status ? volume.status->live_bytes : volume.record.live_bytes;
  }
  Json document = total.describe();
  document["disk_fill_min_percent"] = fills.empty() ? 0 : std::ranges::min(fills);
  document["disk_fill_max_percent"] = fills.empty() ? 0 : std::ranges::max(fills);
  document.update(describe_headroom(cluster));
  document["provisioned_bytes"] = provisioned_bytes;
  document["live_bytes"] = live_bytes;
  document["copyset_count"] = copysets.get_count();
  Json& rows = document["groups"] = Json::array();
  for (const auto& [key, usage] : groups) {
    rows.push_back({{"name", key.second.empty() ? Json() : Json(key.second)}});
    rows.back().update(usage.describe());
  }
  return document;
}

}  // namespace firn
