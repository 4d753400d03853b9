#include "operations/disk_selection.h"

#include <algorithm>

#include "base/text.h"

namespace firn {

Result<const DiskReport*> select_disk(const ClusterHealth& cluster, const std::string& text) {
  std::vector<const DiskReport*> matches;
  for (const DiskReport& disk : cluster.disks) {
    if (parse_id(text).value_or(0) == disk.record.id ||
        (disk.record.name == text && disk.record.state != DiskState::Lost)) {
      matches.push_back(&disk);
    }
  }
  if (matches.empty() && std::ranges::any_of(cluster.disks, [&](const DiskReport& disk) {
        return disk.record.name == text;
      })) {
    return make_error(ErrorCode::NotFound,
                      "disk {} is already lost; `firn disk add` adds its successor, and `firn disk "
                      "list` shows its id",
                      quote_text(text));
  }
  if (matches.empty()) {
    return make_error(ErrorCode::NotFound,
                      "no disk has the id or name {}; `firn disk list` shows the disks",
                      quote_text(text));
  }
  if (matches.size() > 1) {
    std::erase_if(matches, [](const DiskReport* disk) { return disk->status.has_value(); });
  }
  if (matches.size() != 1) {
    return make_error(ErrorCode::InvalidArgument,
                      "several disks have the name {}; use an id from `firn disk list`",
                      quote_text(text));
  }
  return matches.front();
}

Result<std::vector<const DiskReport*>> select_server_disks(
    const ClusterHealth& cluster, const std::vector<std::string>& server_names,
    const std::string& rack) {
  std::set<std::string> unmatched_names(server_names.begin(), server_names.end());
  bool is_rack_matched = rack.empty();
  std::vector<const DiskReport*> disks;
  for (const DiskReport& disk : cluster.disks) {
    const bool is_in_rack = !rack.empty() && disk.record.rack == rack;
    if (disk.record.state != DiskState::Lost &&
        (is_in_rack || std::ranges::count(server_names, disk.record.server_name) != 0)) {
      disks.push_back(&disk);
      unmatched_names.erase(disk.record.server_name);
      is_rack_matched |= is_in_rack;
    }
  }
  if (!unmatched_names.empty() || !is_rack_matched) {
    return make_error(ErrorCode::NotFound,
                      "no disk is registered for {} {}; `firn disk list` shows the disks",
                      is_rack_matched ? "server" : "rack",
                      quote_text(is_rack_matched ? *unmatched_names.begin() : rack));
  }
  return disks;
}

}  // namespace firn
