#include "runtime/uring/file_system_id.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <fstream>
#include <sstream>

namespace firn {
namespace {

// Returns the server of "//SERVER/SHARE" or "SERVER:PATH", or an empty string for a local source.
std::string_view get_server_name(std::string_view source) {
  if (source.starts_with("//")) {
    return source.substr(0, source.find('/', 2)).substr(2);
  }
  const size_t colon_index = source.substr(0, source.find('/')).rfind(':');
  return colon_index == std::string_view::npos ? "" : source.substr(0, colon_index);
}

uint64_t hash_text(const std::string& text) {
  return std::hash<std::string>()(text);
}

}  // namespace

std::optional<MountEntry> find_mount_entry(std::istream& mount_info, uint64_t mount_id) {
  constexpr std::string_view kSeparator = " - ";  // Spaces within a field are escaped.
  constexpr std::string_view kAddressPrefix = "addr=";
  for (std::string line; std::getline(mount_info, line);) {
    uint64_t id = 0;
    uint64_t parent_id = 0;
    unsigned major_number = 0;
    unsigned minor_number = 0;
    char colon = 0;
    std::istringstream(line) >> id >> parent_id >> major_number >> colon >> minor_number;
    if (const size_t index = line.find(kSeparator); id == mount_id && index != std::string::npos) {
      MountEntry entry{makedev(major_number, minor_number)};
      std::istringstream fields(line.substr(index + kSeparator.size()));
      std::getline(std::getline(fields, entry.type, ' '), entry.source, ' ');
      for (std::string option; std::getline(fields, option, ',');) {
        if (option.starts_with(kAddressPrefix)) {
          entry.server_address = option.substr(kAddressPrefix.size());
        }
      }
      return entry;
    }
  }
  return std::nullopt;
}

std::optional<MountEntry> find_mount_entry(const FileDescriptor& file) {
  struct statx status{};
  if (::statx(file.get(), "", AT_EMPTY_PATH, STATX_MNT_ID, &status) != 0) {
    return std::nullopt;
  }
  std::ifstream mount_info("/proc/self/mountinfo");
  return find_mount_entry(mount_info, status.stx_mnt_id);
}

FileSystemId compute_file_system_id(const MountEntry& mount, uint64_t capacity_bytes) {
  if (mount.type == "zfs") {  // The source is "POOL/DATASET".
    return {hash_text("zfs " + mount.source.substr(0, mount.source.find('/')))};
  }
  if (mount.type == "overlay") {
    return {hash_text(fmt::format("overlay {}", capacity_bytes))};
  }
  if (const std::string_view server_name = get_server_name(mount.source); !server_name.empty()) {
    // Hosts may mount one server under different names.
    const std::string_view server =
        mount.server_address.empty() ? server_name : mount.server_address;
    return {hash_text(fmt::format("server {} {}", server, capacity_bytes)), true};
  }
  return {mount.device_number};
}

}  // namespace firn
