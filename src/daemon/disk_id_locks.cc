#include "daemon/disk_id_locks.h"

#include <fmt/ranges.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <cerrno>
#include <set>

#include "base/checksum.h"
#include "runtime/uring/posix.h"

namespace firn {
namespace {

uint32_t compute_cluster_checksum(const EtcdOptions& etcd) {
  const std::set endpoints(etcd.endpoints.begin(), etcd.endpoints.end());
  const std::string text = fmt::format("{} {}", etcd.key_prefix, fmt::join(endpoints, " "));
  return compute_checksum(as_byte_span(text));
}

}  // namespace

DiskIdLocks::DiskIdLocks(const EtcdOptions& etcd)
    : cluster_checksum_(compute_cluster_checksum(etcd)) {}

Result<std::shared_ptr<void>> DiskIdLocks::lock_disk_id(DiskId disk_id) {
  const std::scoped_lock guard(mutex_);
  if (!locks_[disk_id].expired()) {
    return make_error(ErrorCode::Conflict,
                      "this server has disk {} at another path too; configure only one",
                      format_id(disk_id));
  }
  sockaddr_un address{.sun_family = AF_UNIX};
  fmt::format_to(address.sun_path + 1, "firn-{:08x}-disk-{}", cluster_checksum_,
                 format_id(disk_id));
  auto lock = std::make_shared<FileDescriptor>(::socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  if (lock->is_open() &&
      ::bind(lock->get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)) == 0) {
    locks_[disk_id] = lock;
    return lock;
  }
  if (errno != EADDRINUSE) {
    return make_system_error(errno, "lock disk", format_id(disk_id));
  }
  return make_error(ErrorCode::AlreadyExists,
                    "another server on this host has disk {} open, so this is another path to it "
                    "or a copy of it",
                    format_id(disk_id));
}

}  // namespace firn
