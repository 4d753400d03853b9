#include "mapping/kernel_nbd.h"

#include <absl/strings/numbers.h>
#include <fcntl.h>
#include <linux/nbd-netlink.h>
#include <netlink/genl/ctrl.h>
#include <netlink/genl/genl.h>
#include <poll.h>
#include <sys/stat.h>

#include <algorithm>
#include <fstream>

#include "support/files.h"

namespace firn {
namespace {

// The kernel repeats a request that was in flight on a failed connection only after this time. It
// also replaces a connection on which a request has waited as long.
constexpr uint64_t kRequestTimeoutSeconds = 5;
constexpr uint64_t kReconnectTimeoutSeconds = 365 * 24 * 3600;

// Appends the device index of each message to the vector `indexes`.
int collect_index(nl_msg* message, void* indexes) {
  if (const nlattr* index = nlmsg_find_attr(nlmsg_hdr(message), GENL_HDRLEN, NBD_ATTR_INDEX)) {
    static_cast<std::vector<uint32_t>*>(indexes)->push_back(nla_get_u32(index));
  }
  return NL_OK;
}

void add_connection(nl_msg* message, const bench::NbdSocket& socket) {
  nla_put_u64(message, NBD_ATTR_SIZE_BYTES, socket.get_export_info().size);
  nla_put_u64(message, NBD_ATTR_BLOCK_SIZE_BYTES, kSectorBytes);
  nlattr* const sockets = nla_nest_start(message, NBD_ATTR_SOCKETS);
  nlattr* const item = nla_nest_start(message, NBD_SOCK_ITEM);
  nla_put_u32(message, NBD_SOCK_FD, socket.get_descriptor());
  nla_nest_end(message, item);
  nla_nest_end(message, sockets);
}

std::vector<Path> list_directory(const Path& directory) {
  std::vector<Path> paths;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory, error), end; entry != end;
       entry.increment(error)) {
    paths.push_back(entry->path());
  }
  return paths;
}

// Returns the id of a process that has `device_path` open. Follows no link, which could block.
std::optional<pid_t> find_user(const Path& device_path) {
  for (const Path& process : list_directory("/proc")) {
    pid_t pid = 0;
    if (!absl::SimpleAtoi(process.filename().native(), &pid) || pid == ::getpid()) {
      continue;
    }
    for (const Path& link : list_directory(process / "fd")) {
      if (std::error_code error; std::filesystem::read_symlink(link, error) == device_path) {
        return pid;
      }
    }
  }
  return std::nullopt;
}

}  // namespace

std::optional<NbdDevice> NbdDevice::find(const std::string& backend) {
  for (const Path& path : list_directory("/sys/block")) {
    const std::string name = path.filename();
    if (NbdDevice device{.backend = backend}; name.starts_with("nbd") &&
                                              absl::SimpleAtoi(name.substr(3), &device.index) &&
                                              device.is_configured()) {
      return device;
    }
  }
  return std::nullopt;
}

bool NbdDevice::is_configured() const {
  std::ifstream file(get_backend_path());
  std::string current_backend;
  return std::getline(file, current_backend) && current_backend == backend;
}

Result<FileDescriptor> NbdDevice::open_unused() const {
  const std::string path = get_path();
  FileDescriptor file(::open(path.c_str(), O_RDONLY | O_EXCL | O_CLOEXEC));
  if (!file.is_open() && errno == EBUSY) {
    return make_error(ErrorCode::Conflict, "{} is mounted, or held by another device", path);
  }
  if (!file.is_open()) {
    return make_file_error("open", path, errno);
  }
  if (const std::optional<pid_t> pid = find_user(path)) {
    return make_error(ErrorCode::Conflict, "{} is open in process {}", path, *pid);
  }
  return file;
}

Result<KernelNbd> KernelNbd::open() {
  Socket requests(nl_socket_alloc(), nl_socket_free);
  Socket events(nl_socket_alloc(), nl_socket_free);
  FIRN_CHECK(requests && events);
  if (genl_connect(requests.get()) < 0 || genl_connect(events.get()) < 0) {
    return make_system_error(errno, "open", "a netlink socket");
  }
  const int family = genl_ctrl_resolve(requests.get(), NBD_GENL_FAMILY_NAME);
  const int group =
      genl_ctrl_resolve_grp(requests.get(), NBD_GENL_FAMILY_NAME, NBD_GENL_MCAST_GROUP_NAME);
  if (family < 0 || group < 0 || nl_socket_add_membership(events.get(), group) < 0) {
    return make_error(ErrorCode::NotFound, "the kernel has no NBD driver; run `modprobe nbd`");
  }
  nl_socket_disable_seq_check(events.get());
  return KernelNbd(std::move(requests), std::move(events), family);
}

KernelNbd::Message KernelNbd::create_message(uint8_t command, const std::string& backend) const {
  Message message(nlmsg_alloc(), nlmsg_free);
  FIRN_CHECK(message && genlmsg_put(message.get(), NL_AUTO_PORT, NL_AUTO_SEQ, family_, 0, 0,
                                    command, NBD_GENL_VERSION) != nullptr);
  nla_put_string(message.get(), NBD_ATTR_BACKEND_IDENTIFIER, backend.c_str());
  return message;
}

Result<std::optional<uint32_t>> KernelNbd::send_request(const Message& message,
                                                        std::string_view action) {
  std::vector<uint32_t> indexes;
  nl_socket_modify_cb(requests_.get(), NL_CB_VALID, NL_CB_CUSTOM, collect_index, &indexes);
  int status = nl_send_auto(requests_.get(), message.get());
  status = status < 0 ? status : nl_wait_for_ack(requests_.get());
  if (status < 0) {
    return make_error(status == -NLE_PERM ? ErrorCode::PermissionDenied : ErrorCode::Io,
                      "the kernel cannot {} an NBD device: {}", action, nl_geterror(status));
  }
  return indexes.empty() ? std::nullopt : std::optional(indexes.front());
}

Result<NbdDevice> KernelNbd::connect(const std::string& backend, const bench::NbdSocket& socket) {
  const Message message = create_message(NBD_CMD_CONNECT, backend);
  nla_put_u64(message.get(), NBD_ATTR_SERVER_FLAGS, socket.get_export_info().flags);
  nla_put_u64(message.get(), NBD_ATTR_TIMEOUT, kRequestTimeoutSeconds);
  nla_put_u64(message.get(), NBD_ATTR_DEAD_CONN_TIMEOUT, kReconnectTimeoutSeconds);
  add_connection(message.get(), socket);
  const auto index = send_request(message, "connect");
  FIRN_RETURN_IF_ERROR(index);
  if (!*index) {
    return make_error(ErrorCode::Io, "the kernel has not named the new NBD device");
  }
  return NbdDevice{**index, backend};
}

Result<void> KernelNbd::reconnect(const NbdDevice& device, const bench::NbdSocket& socket) {
  const Message message = create_message(NBD_CMD_RECONFIGURE, device.backend);
  nla_put_u32(message.get(), NBD_ATTR_INDEX, device.index);
  add_connection(message.get(), socket);
  FIRN_RETURN_IF_ERROR(send_request(message, "reconnect"));
  return {};
}

Result<void> KernelNbd::disconnect(const NbdDevice& device) {
  // This command ignores the backend, and an index is reused once its device is closed.
  const Result<FileDescriptor> file = open_file(device.get_path(), O_RDONLY);
  if (!device.is_configured()) {
    return {};
  }
  const Message message = create_message(NBD_CMD_DISCONNECT, device.backend);
  nla_put_u32(message.get(), NBD_ATTR_INDEX, device.index);
  FIRN_RETURN_IF_ERROR(send_request(message, "disconnect"));
  return {};
}

bool KernelNbd::wait_for_link_failure(const NbdDevice& device, Duration timeout) {
  pollfd entry{.fd = nl_socket_get_fd(events_.get()), .events = POLLIN};
  if (::poll(&entry, 1, static_cast<int>(timeout / 1ms)) <= 0) {
    return false;
  }
  std::vector<uint32_t> indexes;
  nl_socket_modify_cb(events_.get(), NL_CB_VALID, NL_CB_CUSTOM, collect_index, &indexes);
  // An error means that events were dropped.
  return nl_recvmsgs_default(events_.get()) < 0 || std::ranges::count(indexes, device.index) != 0;
}

}  // namespace firn
