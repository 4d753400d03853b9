#include "dev/port_block.h"

#include <netinet/in.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <fstream>
#include <random>

namespace firn {
namespace {

constexpr uint32_t kFirstPortMin = 10240;
constexpr uint32_t kPortCount = 65536;

// Returns the directory of the cluster that holds the block, or an empty path if there is none or
// it is another user's.
Path get_block_owner(uint32_t first_port) {
  const Path directory = get_runtime_directory(first_port);
  struct stat status{};
  if (::lstat(directory.c_str(), &status) != 0 || !S_ISDIR(status.st_mode) ||
      status.st_uid != ::geteuid()) {
    return {};
  }
  return read_file(directory / "owner").value_or("");
}

// Returns the blocks outside the range from which the kernel assigns the ports of connections, in
// random order, so that a stopped cluster is likely to find its block free.
std::vector<uint32_t> list_candidate_blocks() {
  uint32_t ephemeral_min = 0;
  uint32_t ephemeral_max = 0;
  std::ifstream("/proc/sys/net/ipv4/ip_local_port_range") >> ephemeral_min >> ephemeral_max;
  std::vector<uint32_t> first_ports;
  // The last block would exceed the highest port that a configuration accepts.
  for (uint32_t port = kFirstPortMin; port + kPortBlockSize < kPortCount; port += kPortBlockSize) {
    if (port + kPortBlockSize <= ephemeral_min || port > ephemeral_max) {
      first_ports.push_back(port);
    }
  }
  std::ranges::shuffle(first_ports, std::random_device());
  return first_ports;
}

// Frees a block whose cluster directory has been deleted, once no process listens in it.
Result<void> remove_abandoned_block(uint32_t first_port) {
  const Path owner = get_block_owner(first_port);
  if (!owner.empty() && has_error_code(DevLayout::load(owner), ErrorCode::NotFound) &&
      are_ports_free(first_port, kPortBlockSize)) {
    return remove_path(get_runtime_directory(first_port));
  }
  return {};
}

// A copy has the key of its original, and disk records with the original's addresses, so its
// daemons could change the original's disks.
Result<void> check_not_a_running_copy(const DevLayout& layout) {
  const DevLayout owner{get_block_owner(layout.parameters.first_port)};
  const auto config = load_config(layout.get_config_path());
  const auto owner_config = load_config(owner.get_config_path());
  if (!owner.directory.empty() && config && owner_config &&
      config->cluster_id == owner_config->cluster_id) {
    return make_error(ErrorCode::Conflict,
                      "'{}' is a copy of the cluster in '{}'; stop that one with `firn dev down` "
                      "first",
                      layout.directory.string(), owner.directory.string());
  }
  return {};
}

}  // namespace

bool are_ports_free(uint32_t first_port, uint32_t port_count) {
  for (uint32_t port = first_port; port < first_port + port_count; ++port) {
    const FileDescriptor socket(::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
    const int enabled = 1;
    ::setsockopt(socket.get(), SOL_SOCKET, SO_REUSEADDR, &enabled, sizeof(enabled));
    const sockaddr_in address{.sin_family = AF_INET,
                              .sin_port = htons(static_cast<uint16_t>(port)),
                              .sin_addr = {htonl(INADDR_LOOPBACK)}};
    if (::bind(socket.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)) != 0) {
      return false;
    }
  }
  return true;
}

bool owns_port_block(const DevLayout& layout) {
  return get_block_owner(layout.parameters.first_port) == layout.directory;
}

bool is_port_block_taken(const DevLayout& layout) {
  return path_exists(get_runtime_directory(layout.parameters.first_port)) &&
         !owns_port_block(layout);
}

Result<void> acquire_port_block(DevLayout& layout) {
  if (owns_port_block(layout)) {
    return layout.save();
  }
  const auto lock = lock_directory(get_runtime_directory(0).parent_path(), LockMode::Wait);
  FIRN_RETURN_IF_ERROR(lock);
  FIRN_RETURN_IF_ERROR(check_not_a_running_copy(layout));
  std::vector<uint32_t> first_ports = list_candidate_blocks();
  std::ranges::partition(first_ports,
                         [&](uint32_t port) { return port == layout.parameters.first_port; });
  for (const uint32_t first_port : first_ports) {
    FIRN_RETURN_IF_ERROR(remove_abandoned_block(first_port));
    const Path directory = get_runtime_directory(first_port);
    if (path_exists(directory) || !are_ports_free(first_port, kPortBlockSize)) {
      continue;
    }
    if (::mkdir(directory.c_str(), 0700) != 0) {
      return make_file_error("create the directory", directory, errno);
    }
    layout.parameters.first_port = first_port;
    FIRN_RETURN_IF_ERROR(write_file(directory / "owner", layout.directory.string()));
    return layout.save();
  }
  return make_error(ErrorCode::Busy,
                    "no block of {} ports above {} and outside net.ipv4.ip_local_port_range is "
                    "free; stop other development clusters (/dev/shm/firn-dev-*/owner names them)",
                    kPortBlockSize, kFirstPortMin);
}

Result<void> release_port_block(const DevLayout& layout) {
  if (!owns_port_block(layout)) {
    return {};
  }
  return remove_path(get_runtime_directory(layout.parameters.first_port));
}

}  // namespace firn
