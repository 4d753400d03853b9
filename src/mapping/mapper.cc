#include "mapping/mapper.h"

#include <fcntl.h>
#include <linux/fs.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>

#include <algorithm>
#include <thread>

#include "agent/ownership.h"
#include "mapping/kernel_nbd.h"
#include "operations/activation.h"
#include "operations/snapshots.h"

namespace firn {
namespace {

// The agent may hold a handshake for 5 s.
constexpr Duration kHandshakeTimeout = 15s;
constexpr Duration kReconnectInterval = 200ms;
constexpr Duration kDeviceCheckInterval = 1s;
// udev opens a device for a moment after each change.
constexpr Duration kTransientUseTimeout = 3s;

std::string get_backend(AttachmentId attachment_id) {
  return "firn-" + format_id(attachment_id);
}

std::string get_volume_name(const std::string& name) {
  return name.substr(0, name.find('@'));
}

// Not the exports that also report changes.
std::optional<SnapshotAttachmentRecord> find_snapshot_attachment(const VolumeRecord& record,
                                                                 const std::string& name,
                                                                 const std::string& agent_name) {
  const auto found = std::ranges::find_if(record.snapshot_attachments, [&](const auto& attachment) {
    return attachment.agent_name == agent_name && attachment.base_snapshot_id == 0 &&
           record.name + "@" + attachment.snapshot_name == name;
  });
  return found == record.snapshot_attachments.end() ? std::nullopt : std::optional(*found);
}

Task<Result<AttachVolumeRequest::Reply>> attach_locally(ClusterClient& client, MapRequest request) {
  const std::string agent_name = get_local_agent_name(client.config);
  if (!is_snapshot_name(request.name)) {
    const AttachVolumeRequest attachment{.name = request.name, .guest_id = request.guest_id};
    co_return co_await reuse_or_attach(client, agent_name, attachment);
  }
  const auto record = co_await get_volume(*client.metadata, get_volume_name(request.name));
  FIRN_CO_RETURN_IF_ERROR(record);
  const uint32_t max_connections = find_snapshot_attachment(*record, request.name, agent_name)
                                       .value_or(SnapshotAttachmentRecord{.max_connections = 1})
                                       .max_connections;
  co_return co_await attach_snapshot(client, request.name, "", agent_name, max_connections,
                                     FrontendProtocol::Nbd);
}

// A device whose mapper has exited would hold its requests after the end of its attachment.
Result<void> disconnect_ended_devices(const VolumeRecord& record) {
  for (const EndedAttachment& ended : record.ended_attachments) {
    const std::optional<NbdDevice> device = NbdDevice::find(get_backend(ended.id));
    if (device && !has_live_attachment(record, ended.id)) {
      Result<KernelNbd> kernel = KernelNbd::open();
      FIRN_RETURN_IF_ERROR(kernel);
      FIRN_RETURN_IF_ERROR(kernel->disconnect(*device));
    }
  }
  return {};
}

class Mapper {
 public:
  Mapper(ClusterClient& client, KernelNbd kernel, std::string name,
         AttachVolumeRequest::Reply attachment)
      : client_(client),
        kernel_(std::move(kernel)),
        volume_name_(get_volume_name(name)),
        attachment_(std::move(attachment)) {}

  // Returns whether this process must keep the device connected.
  Result<bool> map_device() {
    const std::string backend = get_backend(attachment_.attachment_id);
    const std::optional<NbdDevice> existing = NbdDevice::find(backend);
    if (existing) {
      device_ = *existing;
    } else {
      const auto socket = connect_export();
      FIRN_RETURN_IF_ERROR(socket);
      const Result<NbdDevice> device = kernel_.connect(backend, **socket);
      FIRN_RETURN_IF_ERROR(device);
      device_ = *device;
    }
    Result<FileDescriptor> lock = open_file(device_.get_backend_path(), O_RDONLY);
    FIRN_RETURN_IF_ERROR(lock);
    lock_ = std::move(*lock);
    if (::flock(lock_.get(), LOCK_EX | LOCK_NB) != 0) {
      return false;
    }
    if (existing) {
      // The agent refuses a further connection if the device still has its own.
      const Result<void> connected = reconnect_device();
      is_connected_ = connected || has_error_code(connected, ErrorCode::Conflict);
    }
    return true;
  }

  // A resize reaches the device through the process that keeps it connected.
  void wait_for_size(uint64_t size_bytes) const {
    for (Duration elapsed{}; elapsed < kTransientUseTimeout; elapsed += kReconnectInterval) {
      const Result<FileDescriptor> file = open_file(device_.get_path(), O_RDONLY);
      uint64_t device_bytes = 0;
      if (!file || ::ioctl(file->get(), BLKGETSIZE64, &device_bytes) != 0 ||
          device_bytes >= size_bytes) {
        return;
      }
      std::this_thread::sleep_for(kReconnectInterval);
    }
  }

  void keep_connected() {
    while (device_.is_configured()) {
      const Duration timeout = is_connected_ ? kDeviceCheckInterval : kReconnectInterval;
      is_connected_ &= !kernel_.wait_for_link_failure(device_, timeout);
      if (is_connected_ || !device_.is_configured()) {
        continue;
      }
      is_connected_ = reconnect_device().has_value();
      if (!is_connected_ && has_attachment_ended() && kernel_.disconnect(device_)) {
        spdlog::error("{} fails all requests: attachment {} of volume {} has ended",
                      device_.get_path(), format_id(attachment_.attachment_id), volume_name_);
        return;
      }
    }
  }

  const NbdDevice& get_device() const { return device_; }

 private:
  // The export's name has the attachment's id, so the device never reaches a later attachment.
  Result<std::unique_ptr<bench::NbdSocket>> connect_export() const {
    auto socket = bench::NbdSocket::connect(
        {.socket_path = attachment_.socket_path, .export_name = attachment_.export_name},
        kHandshakeTimeout);
    FIRN_RETURN_IF_ERROR(socket);
    // The kernel closes an idle connection when its receive times out.
    FIRN_RETURN_IF_ERROR((*socket)->clear_timeout());
    return socket;
  }

  Result<void> reconnect_device() {
    const auto socket = connect_export();
    FIRN_RETURN_IF_ERROR(socket);
    return kernel_.reconnect(device_, **socket);
  }

  bool has_attachment_ended() const {
    const auto record = client_.runtime->run(get_volume(*client_.metadata, volume_name_));
    if (!record) {
      return record.error().code == ErrorCode::NotFound;
    }
    const AttachmentId id = attachment_.attachment_id;
    return !has_live_attachment(*record, id) && !has_incoming_attachment(*record, id) &&
           std::ranges::count(record->snapshot_attachments, id, &SnapshotAttachmentRecord::id) == 0;
  }

  ClusterClient& client_;
  KernelNbd kernel_;
  std::string volume_name_;
  AttachVolumeRequest::Reply attachment_;
  NbdDevice device_;
  FileDescriptor lock_;
  bool is_connected_ = true;
};

}  // namespace

void run_mapper(ClusterClient& client, const MapRequest& request,
                const std::function<void(const Result<Json>&)>& report) {
  // The agent orders the writes of the processes with this name. See identify_peer_process().
  ::prctl(PR_SET_NAME, "firn-map");
  Result<KernelNbd> kernel = KernelNbd::open();
  if (!kernel) {
    report(forward_error(kernel));
    return;
  }
  const auto attachment = client.runtime->run(attach_locally(client, request));
  if (!attachment) {
    report(forward_error(attachment));
    return;
  }
  Mapper mapper(client, std::move(*kernel), request.name, *attachment);
  const Result<bool> must_run = mapper.map_device();
  if (!must_run) {
    report(forward_error(must_run));
    return;
  }
  const auto record =
      client.runtime->run(get_volume(*client.metadata, get_volume_name(request.name)));
  if (const Result<void> ended = record ? disconnect_ended_devices(*record) : forward_error(record);
      !ended) {
    spdlog::warn("cannot disconnect the earlier devices of {}: {}", request.name,
                 ended.error().message);
  }
  if (!*must_run && record && !is_snapshot_name(request.name)) {
    mapper.wait_for_size(record->size_bytes);
  }
  Json document = {{"name", request.name},
                   {"device", mapper.get_device().get_path()},
                   {"attachment_id", format_id(attachment->attachment_id)}};
  if (attachment->recovered_epoch) {
    document["recovered_epoch"] = *attachment->recovered_epoch;
  }
  report(document);
  if (*must_run) {
    mapper.keep_connected();
  }
}

Task<Result<std::optional<std::string>>> remove_device(ClusterClient& client, std::string name) {
  const auto record = co_await get_volume(*client.metadata, get_volume_name(name));
  FIRN_CO_RETURN_IF_ERROR(record);
  FIRN_CO_RETURN_IF_ERROR(disconnect_ended_devices(*record));
  const std::string agent_name = get_local_agent_name(client.config);
  const AttachmentId attachment_id =
      is_snapshot_name(name)
          ? find_snapshot_attachment(*record, name, agent_name)
                .value_or(SnapshotAttachmentRecord())
                .id
          : find_agent_attachment(*record, agent_name).value_or(AttachmentRecord()).id;
  const std::optional<NbdDevice> device = NbdDevice::find(get_backend(attachment_id));
  if (!device) {
    co_return std::nullopt;
  }
  const TimePoint deadline = client.runtime->get_time() + kTransientUseTimeout;
  Result<FileDescriptor> file = device->open_unused();
  while (has_error_code(file, ErrorCode::Conflict) && client.runtime->get_time() < deadline) {
    co_await client.runtime->sleep_for(kReconnectInterval);
    file = device->open_unused();
  }
  FIRN_CO_RETURN_IF_ERROR(file);
  // The detach reports a lost attachment, whose device fails this.
  if (::fsync(file->get()) != 0 && has_live_attachment(*record, attachment_id)) {
    co_return make_file_error("sync", device->get_path(), errno);
  }
  Result<KernelNbd> kernel = KernelNbd::open();
  FIRN_CO_RETURN_IF_ERROR(kernel);
  FIRN_CO_RETURN_IF_ERROR(kernel->disconnect(*device));
  co_return device->get_path();
}

}  // namespace firn
