#include "daemon/added_disks.h"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>

#include "daemon/disk_path.h"

namespace firn {
namespace {

Path get_link_directory(const Config& config) {
  return Path(config.state_directory) / "disks";
}

bool is_same_device(const Path& first, const Path& second) {
  return inspect_disk_path(first).canonical_path == inspect_disk_path(second).canonical_path;
}

const StorageDiskOptions* find_configured_disk(const Config& config,
                                               const StorageDiskOptions& disk) {
  const auto configured = std::ranges::find_if(config.storage.disks, [&](const auto& other) {
    return other.name == disk.name || is_same_device(other.path, disk.path);
  });
  return configured == config.storage.disks.end() ? nullptr : &*configured;
}

Result<std::vector<StorageDiskOptions>> list_links(const Path& directory) {
  std::vector<StorageDiskOptions> disks;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory, error), end; !error && entry != end;
       entry.increment(error)) {
    std::error_code link_error;
    const Path target = std::filesystem::read_symlink(entry->path(), link_error);
    if (!link_error) {
      disks.push_back({entry->path().filename(), directory / target});
    }
  }
  if (error && error.value() != ENOENT) {
    return make_file_error("list", directory, error.value());
  }
  std::ranges::sort(disks, {}, &StorageDiskOptions::name);
  return disks;
}

// Returns true.
bool report_skipped_disk(const Config& config, const StorageDiskOptions& disk,
                         std::string_view cause) {
  spdlog::warn("skipping added disk {} at {}, which {}; remove {} to forget it", disk.name,
               disk.path, cause, (get_link_directory(config) / disk.name).string());
  return true;
}

}  // namespace

Result<std::vector<StorageDiskOptions>> list_added_disks(const Config& config) {
  auto disks = list_links(get_link_directory(config));
  FIRN_RETURN_IF_ERROR(disks);
  std::erase_if(*disks, [&](const StorageDiskOptions& disk) {
    return find_configured_disk(config, disk) != nullptr &&
           report_skipped_disk(config, disk, "server.disks also names");
  });
  return disks;
}

void remove_missing_added_disks(const Config& config, std::vector<StorageDiskOptions>& disks) {
  std::erase_if(disks, [&](const StorageDiskOptions& disk) {
    return !inspect_disk_path(disk.path).may_exist &&
           report_skipped_disk(config, disk, "does not exist");
  });
}

Result<void> record_added_disk(const Config& config, const StorageDiskOptions& disk) {
  if (const StorageDiskOptions* configured = find_configured_disk(config, disk)) {
    if (configured->name == disk.name && is_same_device(configured->path, disk.path)) {
      return {};
    }
    return make_error(ErrorCode::Conflict,
                      "server.disks has disk '{}' at {}; use that name and path, or neither",
                      configured->name, configured->path);
  }
  const Path directory = get_link_directory(config);
  FIRN_RETURN_IF_ERROR(ensure_directory(directory));
  const auto links = list_links(directory);
  FIRN_RETURN_IF_ERROR(links);
  for (const StorageDiskOptions& link : *links) {
    if (link.name == disk.name || is_same_device(link.path, disk.path)) {
      FIRN_RETURN_IF_ERROR(remove_path(directory / link.name));
    }
  }
  if (::symlink(disk.path.c_str(), (directory / disk.name).c_str()) != 0) {
    return make_file_error("create", directory / disk.name, errno);
  }
  FIRN_RETURN_IF_ERROR(sync_directory(directory));
  return sync_directory(config.state_directory);
}

}  // namespace firn
