#include "config/host_check.h"

#include <absl/strings/strip.h>
#include <netdb.h>
#include <sys/socket.h>
#include <sys/stat.h>

#include <cerrno>

#include "support/output.h"

namespace firn {
namespace {

bool is_inaccessible(const Path& path, uid_t user_id, mode_t shared_mode) {
  struct stat status{};
  return user_id != 0 && ::stat(path.c_str(), &status) == 0 && status.st_uid != user_id &&
         (status.st_mode & shared_mode) == 0;
}

}  // namespace

Result<void> check_listen_host(std::string_view role, const DaemonConfig& daemon) {
  const std::string host(absl::StripSuffix(absl::StripPrefix(daemon.listen_host, "["), "]"));
  const addrinfo hints{.ai_flags = AI_NUMERICHOST, .ai_socktype = SOCK_STREAM};
  addrinfo* address = nullptr;
  if (::getaddrinfo(host.c_str(), nullptr, &hints, &address) != 0) {
    return {};
  }
  const FileDescriptor socket(::socket(address->ai_family, SOCK_STREAM | SOCK_CLOEXEC, 0));
  const bool is_foreign =
      ::bind(socket.get(), address->ai_addr, address->ai_addrlen) != 0 && errno == EADDRNOTAVAIL;
  ::freeaddrinfo(address);
  if (is_foreign) {
    return make_error(
        ErrorCode::InvalidArgument,
        "{}.listen: {} is not an address of this host; use one that `ip address` shows", role,
        daemon.listen_host);
  }
  return {};
}

std::vector<std::string> check_host(const Config& config) {
  std::vector<std::string> warnings;
  for (const auto& [role, daemon] :
       {std::pair("controller", &config.controller), std::pair("server", &config.server),
        std::pair("agent", &config.agent), std::pair("exporter", &config.exporter)}) {
    if (const Result<void> checked = check_listen_host(role, *daemon); !checked) {
      warnings.push_back(checked.error().message);
    }
  }
  const Path directory = Path(config.key_file).parent_path();
  struct stat directory_status{};
  ::stat(directory.c_str(), &directory_status);
  const auto check_owner = [&](const std::string& path, mode_t shared_mode) {
    if (is_inaccessible(path, directory_status.st_uid, shared_mode)) {
      warnings.push_back(
          fmt::format("the daemons' user cannot open '{}'; run `chown --reference={} {}`", path,
                      quote_shell_word(directory.string()), quote_shell_word(path)));
    }
  };
  for (const std::string& path :
       {config.key_file, config.etcd.key_file, config.etcd.ca_file, config.etcd.certificate_file}) {
    check_owner(path, S_IRGRP | S_IROTH);
  }
  for (const StorageDiskOptions& disk : config.storage.disks) {
    if (config.disk_create_size == 0 && !path_exists(disk.path)) {
      warnings.push_back(fmt::format(
          "server.disks: '{}' does not exist; correct the path or remove it", disk.path));
    }
    check_owner(disk.path, S_IWGRP | S_IWOTH);
  }
  return warnings;
}

}  // namespace firn
