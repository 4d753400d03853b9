#include "mapping/kernel_nbd.h"

#include <absl/strings/numbers.h>
#include <fcntl.h>
#include <linux/nbd-netlink.h>
#include <linux/nbd.h>
#include <netlink/genl/ctrl.h>
#include <netlink/genl/genl.h>
#include <poll.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <fstream>
#include <thread>

#include "mapping/device_users.h"

namespace firn {
namespace {

constexpr std::chrono::seconds kReconnectTimeout = 365 * 24h;
constexpr std::chrono::seconds kResizeRequestTimeout = 60s;
// Lets the kernel's threads that a new socket has woken run.
constexpr Duration kWakeUpDelay = 1s;

// Appends the device index of each message to the vector `indexes`.
int collect_index(nl_msg* message, void* indexes) {
  if (const nlattr* index = nlmsg_find_attr(nlmsg_hdr(message), GENL_HDRLEN, NBD_ATTR_INDEX)) {
    static_cast<std::vector<uint32_t>*>(indexes)->push_back(nla_get_u32(index));
  }
  return NL_OK;
}

void add_socket(nl_msg* message, int descriptor) {
  nlattr* const sockets = nla_nest_start(message, NBD_ATTR_SOCKETS);
  nlattr* const item = nla_nest_start(message, NBD_SOCK_ITEM);
  nla_put_u32(message, NBD_SOCK_FD, descriptor);
  nla_nest_end(message, item);
  nla_nest_end(message, sockets);
}

void add_timeouts(nl_msg* message, std::chrono::seconds request_timeout,
                  std::chrono::seconds reconnect_timeout) {
  nla_put_u64(message, NBD_ATTR_TIMEOUT, request_timeout.count());
  nla_put_u64(message, NBD_ATTR_DEAD_CONN_TIMEOUT, reconnect_timeout.count());
}

}  // namespace

std::vector<NbdDevice> NbdDevice::list_configured() {
  std::vector<NbdDevice> devices;
  for (const Path& path : list_directory("/sys/block")) {
    const std::string name = path.filename();
    NbdDevice device;
    if (name.starts_with("nbd") && absl::SimpleAtoi(name.substr(3), &device.index)) {
      if (std::ifstream file(device.get_backend_path()); std::getline(file, device.backend)) {
        devices.push_back(device);
      }
    }
  }
  return devices;
}

bool NbdDevice::is_configured() const {
  std::ifstream file(get_backend_path());
  std::string current_backend;
  return std::getline(file, current_backend) && current_backend == backend;
}

uint64_t NbdDevice::read_size_bytes() const {
  uint64_t sector_count = 0;
  std::ifstream(fmt::format("/sys/block/{}/size", get_name())) >> sector_count;
  return sector_count * kSectorBytes;
}

NbdRequestCounts NbdDevice::read_request_counts() const {
  // Linux describes the fields in Documentation/block/stat.rst.
  std::array<uint64_t, 12> fields{};
  std::ifstream file(fmt::format("/sys/block/{}/stat", get_name()));
  for (uint64_t& field : fields) {
    file >> field;
  }
  return {.completed_count = fields[0] + fields[4] + fields[11], .pending_count = fields[8]};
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

KernelNbd::Message KernelNbd::create_reconfiguration(const NbdDevice& device) const {
  Message message = create_message(NBD_CMD_RECONFIGURE, device.backend);
  nla_put_u32(message.get(), NBD_ATTR_INDEX, device.index);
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
  nla_put_u64(message.get(), NBD_ATTR_SIZE_BYTES, socket.get_export_info().size);
  nla_put_u64(message.get(), NBD_ATTR_BLOCK_SIZE_BYTES, kSectorBytes);
  add_timeouts(message.get(), kNbdRequestTimeout, kReconnectTimeout);
  add_socket(message.get(), socket.get_descriptor());
  const auto index = send_request(message, "connect");
  FIRN_RETURN_IF_ERROR(index);
  if (!*index) {
    return make_error(ErrorCode::Io, "the kernel has not named the new NBD device");
  }
  return NbdDevice{**index, backend};
}

Result<void> KernelNbd::reconnect(const NbdDevice& device, const bench::NbdSocket& socket) {
  const Message message = create_reconfiguration(device);
  add_timeouts(message.get(), kNbdRequestTimeout, kReconnectTimeout);
  add_socket(message.get(), socket.get_descriptor());
  FIRN_RETURN_IF_ERROR(send_request(message, "reconnect"));
  return {};
}

Result<void> KernelNbd::resize(const NbdDevice& device, const bench::NbdSocket& socket) {
  const Message preparation = create_reconfiguration(device);
  add_timeouts(preparation.get(), kResizeRequestTimeout, kNbdRequestTimeout);
  FIRN_RETURN_IF_ERROR(send_request(preparation, "prepare the resize of"));
  const Message message = create_reconfiguration(device);
  // After an earlier failure, requests may already wait for kReconnectTimeout.
  if (pollfd entry{.fd = socket.get_descriptor(), .events = POLLRDHUP}; ::poll(&entry, 1, 0) == 0) {
    nla_put_u64(message.get(), NBD_ATTR_SIZE_BYTES, socket.get_export_info().size);
  }
  // The kernel applies these after the size.
  add_timeouts(message.get(), kNbdRequestTimeout, kReconnectTimeout);
  FIRN_RETURN_IF_ERROR(send_request(message, "resize"));
  return {};
}

Result<void> KernelNbd::fail_requests(const NbdDevice& device) {
  // Requests that already wait keep their timeout. They move to this socket, which nobody serves.
  std::array<int, 2> descriptors{};
  if (::socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, descriptors.data()) != 0) {
    return make_system_error(errno, "create", "a socket pair");
  }
  const FileDescriptor socket(descriptors[0]);
  const FileDescriptor peer(descriptors[1]);
  const Message message = create_reconfiguration(device);
  add_timeouts(message.get(), kNbdRequestTimeout, 0s);
  add_socket(message.get(), socket.get());
  FIRN_RETURN_IF_ERROR(send_request(message, "fail the requests of"));
  std::this_thread::sleep_for(kWakeUpDelay);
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

Result<void> KernelNbd::set_client_flags(const NbdDevice& device, uint64_t flags) {
  const Message message = create_reconfiguration(device);
  nla_put_u64(message.get(), NBD_ATTR_CLIENT_FLAGS, flags);
  FIRN_RETURN_IF_ERROR(send_request(message, "set the client flags of"));
  return {};
}

Result<void> KernelNbd::disconnect_if_unused(const NbdDevice& device, FileDescriptor file) {
  // Only the kernel counts every reference to the device, and it acts on the last one.
  const Result<void> result = set_client_flags(device, NBD_CFLAG_DISCONNECT_ON_CLOSE);
  file = FileDescriptor();
  if (result && device.is_configured()) {
    // The kernel refuses this once the close of another process has begun to disconnect.
    std::ignore = set_client_flags(device, 0);
  }
  if (!device.is_configured()) {
    return {};
  }
  FIRN_RETURN_IF_ERROR(result);
  return make_error(ErrorCode::Conflict, "{} or one of its partitions is open", device.get_path());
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
