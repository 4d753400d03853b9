#include "mapping/mapper.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>
#include <sys/prctl.h>

#include <algorithm>
#include <atomic>
#include <thread>

#include "agent/ownership.h"
#include "mapping/device_users.h"
#include "mapping/mapped_device.h"
#include "mapping/mapper_unit.h"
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
constexpr Duration kRevivalInterval = 5s;
// After it, every request of the previous connection has been repeated.
constexpr Duration kRepetitionDelay = kNbdRequestTimeout + 1s;
constexpr Duration kResizeTimeout = 20s;
// Without a connection for so long, a shutdown gives up the device's cached writes.
constexpr Duration kShutdownReconnectTimeout = 30s;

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

class Mapper {
 public:
  Mapper(ClusterClient& client, KernelNbd& kernel, MappingIdentity identity,
         AttachVolumeRequest::Reply attachment)
      : client_(client),
        kernel_(kernel),
        identity_(std::move(identity)),
        attachment_(std::move(attachment)) {}

  // Returns whether this process must keep the device connected.
  Result<bool> map_device() {
    const std::optional<NbdDevice> existing = find_mapped_device(identity_.attachment_id);
    if (existing) {
      device_ = *existing;
    } else {
      const auto socket = connect_export();
      FIRN_RETURN_IF_ERROR(socket);
      const Result<NbdDevice> device = kernel_.connect(identity_.format_backend(), **socket);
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
      link_state_ = LinkState::Unknown;
      reconnect_device();
      while (link_state_ == LinkState::Connected && pending_resize_ &&
             get_time() < pending_resize_->connect_time + kResizeTimeout) {
        maintain_device();
      }
    }
    return true;
  }

  // A resize reaches the device through the process that keeps it connected. That takes longer
  // while the device has requests.
  void wait_for_size(uint64_t size_bytes) const {
    Duration timeout = kTransientUseTimeout;
    for (Duration elapsed{}; elapsed < timeout && device_.read_size_bytes() < size_bytes;
         elapsed += kReconnectInterval) {
      if (device_.read_request_counts().pending_count != 0) {
        timeout = kResizeTimeout;
      }
      std::this_thread::sleep_for(kReconnectInterval);
    }
  }

  void keep_connected() {
    while (is_serving() && !is_mapper_stop_requested()) {
      maintain_device();
    }
    if (is_serving() && is_host_shutting_down()) {
      shut_down_device();
    }
  }

  const NbdDevice& get_device() const { return device_; }

 private:
  enum class LinkState : uint8_t {
    Connected,
    // The kernel does not tell whether an existing device has a connection. Nor does a refusal by
    // the agent, which may have another client or unsaved flushes.
    Unknown,
    Disconnected,
    Ended,  // The attachment has ended, and the device fails all requests.
  };

  struct PendingResize {
    std::unique_ptr<bench::NbdSocket> socket;
    TimePoint connect_time;
    uint64_t completed_count = 0;  // At the previous check.
  };

  TimePoint get_time() const { return client_.runtime->get_time(); }

  bool is_serving() const { return link_state_ != LinkState::Ended && device_.is_configured(); }

  // Waits for an event or an interval, and acts on the state of the connection.
  void maintain_device() {
    const bool has_work = link_state_ == LinkState::Disconnected || pending_resize_;
    if (kernel_.wait_for_link_failure(device_,
                                      has_work ? kReconnectInterval : kDeviceCheckInterval)) {
      link_state_ = LinkState::Disconnected;
    }
    if (link_state_ == LinkState::Connected) {
      advance_resize();
      return;
    }
    if (!device_.is_configured() ||
        (link_state_ == LinkState::Unknown && get_time() < attempt_time_ + kRevivalInterval)) {
      return;
    }
    if (!reconnect_device() && client_.runtime->run(has_attachment_ended(client_, identity_)) &&
        kernel_.fail_requests(device_)) {
      spdlog::error("{} fails all requests: attachment {} of {} has ended", device_.get_path(),
                    format_id(identity_.attachment_id), identity_.name);
      link_state_ = LinkState::Ended;
    }
  }

  // Resizes once the device is idle, or completes requests and has none of an earlier connection.
  void advance_resize() {
    if (!pending_resize_) {
      return;
    }
    const NbdRequestCounts counts = device_.read_request_counts();
    const bool has_progress = std::exchange(pending_resize_->completed_count,
                                            counts.completed_count) != counts.completed_count;
    if (counts.pending_count != 0 &&
        (!has_progress || get_time() < pending_resize_->connect_time + kRepetitionDelay)) {
      return;
    }
    if (const Result<void> resized = kernel_.resize(device_, *pending_resize_->socket); !resized) {
      spdlog::error("{}: {}", device_.get_path(), resized.error().message);
    }
    pending_resize_.reset();
  }

  // The agent stops after this process. A request that remained would wait for it forever.
  void shut_down_device() {
    std::atomic<bool> is_released = false;
    // Writing back may need a reconnection, which this thread must be free to make.
    const std::jthread thread([this, &is_released](const std::stop_token& stop_token) {
      if (const Result<void> released = release_device(stop_token, device_); !released) {
        spdlog::error("at shutdown: {}", released.error().message);
      }
      is_released = true;
    });
    const TimePoint deadline = get_time() + kReleaseTimeout;
    TimePoint connected_time = get_time();
    while (!is_released && is_serving() &&
           get_time() < std::min(deadline, connected_time + kShutdownReconnectTimeout)) {
      maintain_device();
      if (link_state_ != LinkState::Disconnected) {
        connected_time = get_time();
      }
    }
    if (!is_released || link_state_ != LinkState::Connected) {
      std::ignore = kernel_.fail_requests(device_);
    }
    if (const Result<void> disconnected = kernel_.disconnect(device_); !disconnected) {
      spdlog::error("at shutdown: {}", disconnected.error().message);
    }
  }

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

  // Returns whether the device has a connection now.
  bool reconnect_device() {
    pending_resize_.reset();
    auto socket = connect_export();
    attempt_time_ = get_time();
    if (!socket || !kernel_.reconnect(device_, **socket)) {
      return false;
    }
    link_state_ = LinkState::Connected;
    if ((*socket)->get_export_info().size != device_.read_size_bytes()) {
      pending_resize_ = {std::move(*socket), get_time(),
                         device_.read_request_counts().completed_count};
    }
    return true;
  }

  ClusterClient& client_;
  KernelNbd& kernel_;
  MappingIdentity identity_;
  AttachVolumeRequest::Reply attachment_;
  NbdDevice device_;
  FileDescriptor lock_;
  LinkState link_state_ = LinkState::Connected;
  TimePoint attempt_time_;  // Of the last reconnection.
  std::optional<PendingResize> pending_resize_;
};

// Removes `devices`, whose attachments have ended. One that is open keeps its index until it is
// closed.
Result<void> remove_ended_devices(const std::vector<NbdDevice>& devices) {
  for (const NbdDevice& device : devices) {
    Result<KernelNbd> kernel = KernelNbd::open();
    FIRN_RETURN_IF_ERROR(kernel);
    // The kernel refuses this for a device that is already disconnected.
    std::ignore = kernel->fail_requests(device);
    FIRN_RETURN_IF_ERROR(kernel->disconnect(device));
  }
  return {};
}

// Fails with ErrorCode::Conflict while `device` has a user.
Result<void> remove_unused_device(KernelNbd& kernel, const NbdDevice& device,
                                  bool is_attachment_live) {
  Result<FileDescriptor> file = open_unused_disk(device.get_name());
  FIRN_RETURN_IF_ERROR(file);
  // The detach reports a lost attachment, whose device fails this.
  if (::fsync(file->get()) != 0 && is_attachment_live) {
    return make_file_error("sync", device.get_path(), errno);
  }
  return kernel.disconnect_if_unused(device, std::move(*file));
}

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
  const auto record =
      client.runtime->run(get_volume(*client.metadata, get_volume_name(request.name)));
  if (!record) {
    report(forward_error(record));
    return;
  }
  Mapper mapper(client, *kernel, {attachment->attachment_id, record->id, request.name},
                *attachment);
  const Result<bool> must_run = mapper.map_device();
  if (!must_run) {
    report(forward_error(must_run));
    return;
  }
  if (const Result<void> entered =
          *must_run ? enter_mapper_unit(mapper.get_device()) : Result<void>();
      !entered) {
    spdlog::warn("unmap {} before this host shuts down: {}", request.name, entered.error().message);
  }
  // A device whose mapper has exited would hold its requests after the end of its attachment.
  for (const NbdDevice& device :
       client.runtime->run(list_ended_devices(client, request.name, record))) {
    // The kernel refuses this for a device that is already disconnected.
    std::ignore = kernel->fail_requests(device);
  }
  if (!*must_run && !is_snapshot_name(request.name)) {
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
  std::vector<NbdDevice> ended_devices = co_await list_ended_devices(client, name, record);
  if (!record) {
    FIRN_CO_RETURN_IF_ERROR(remove_ended_devices(ended_devices));
    co_return forward_error(record);
  }
  const std::string agent_name = get_local_agent_name(client.config);
  const AttachmentId attachment_id =
      is_snapshot_name(name)
          ? find_snapshot_attachment(*record, name, agent_name)
                .value_or(SnapshotAttachmentRecord())
                .id
          : find_agent_attachment(*record, agent_name).value_or(AttachmentRecord()).id;
  const std::optional<NbdDevice> device = find_mapped_device(attachment_id);
  const bool is_lost = std::erase_if(ended_devices, [&](const NbdDevice& ended) {
                         return device && ended.index == device->index;
                       }) != 0;
  FIRN_CO_RETURN_IF_ERROR(remove_ended_devices(ended_devices));
  if (!device) {
    co_return std::nullopt;
  }
  Result<KernelNbd> kernel = KernelNbd::open();
  FIRN_CO_RETURN_IF_ERROR(kernel);
  if (is_lost) {
    std::ignore = kernel->fail_requests(*device);
  }
  const TimePoint deadline = client.runtime->get_time() + kTransientUseTimeout;
  const bool is_live = has_live_attachment(*record, attachment_id);
  Result<void> removed = remove_unused_device(*kernel, *device, is_live);
  while (has_error_code(removed, ErrorCode::Conflict) && client.runtime->get_time() < deadline) {
    co_await client.runtime->sleep_for(kReconnectInterval);
    removed = remove_unused_device(*kernel, *device, is_live);
  }
  FIRN_CO_RETURN_IF_ERROR(removed);
  co_return device->get_path();
}

}  // namespace firn
