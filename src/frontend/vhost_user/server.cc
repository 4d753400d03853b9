#include "frontend/vhost_user/server.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include "frontend/vhost_user/session.h"
#include "runtime/close_detector.h"

namespace firn {
namespace {

constexpr Duration kAcceptRetryDelay = 100ms;
// A client can reconnect before the end of its previous connection has been received.
constexpr Duration kAdmissionTimeout = 1s;
constexpr Duration kFirstMessageTimeout = 2s;
// Of files beside the socket, for which packaging/libvirt/firn_libvirt.py looks.
constexpr const char* kSilentMarkerSuffix = ".silent";
constexpr const char* kOutdatedMarkerSuffix = ".outdated";

// An empty file that exists for the lifetime of the object.
class MarkerFile {
 public:
  explicit MarkerFile(std::string path) : path_(std::move(path)) {
    const FileDescriptor file(::open(path_.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600));
  }
  MarkerFile(const MarkerFile&) = delete;
  MarkerFile& operator=(const MarkerFile&) = delete;
  ~MarkerFile() { ::unlink(path_.c_str()); }

 private:
  std::string path_;
};

class VhostUserServer final : public FrontendServer {
 public:
  VhostUserServer(Runtime& runtime, BlockDevice& device, VhostUserOptions options)
      : runtime_(runtime), device_(device), options_(std::move(options)) {}

  Result<void> listen() override {
    Result<std::unique_ptr<Listener>> listener = runtime_.listen(options_.socket_path);
    FIRN_RETURN_IF_ERROR(listener);
    listener_ = std::move(*listener);
    for (const char* suffix : {kSilentMarkerSuffix, kOutdatedMarkerSuffix}) {
      ::unlink((options_.socket_path + suffix).c_str());
    }
    tasks_.spawn(accept_connections());
    return {};
  }

  void announce_size(bool /*may_disconnect*/) override {
    for (vhost_user::Session& session : sessions_) {
      session.announce_size();
    }
  }

  uint32_t get_connection_count() const override { return sessions_.size(); }

 private:
  bool is_full() const { return get_connection_count() >= options_.max_connections; }

  std::unexpected<Error> make_full_error() const {
    return make_error(ErrorCode::Conflict, "the device is in use (max_connections={})",
                      options_.max_connections);
  }

  Task<> accept_connections() {
    while (true) {
      Result<std::unique_ptr<Stream>> stream = co_await listener_->accept();
      if (!stream) {
        log_failure(stream.error());
        co_await runtime_.sleep_for(kAcceptRetryDelay);
        continue;
      }
      if (is_full()) {
        co_await runtime_.wait_for(connection_ended_, kAdmissionTimeout);
      }
      if (is_full()) {
        log_failure(make_full_error().error());
      } else {
        tasks_.spawn(serve_connection(std::move(*stream)));
      }
    }
  }

  Task<> serve_connection(std::unique_ptr<Stream> stream) {
    FileDescriptor socket(::fcntl(stream->get_descriptor(), F_DUPFD_CLOEXEC, 0));
    if (!socket.is_open()) {
      log_failure(make_system_error(errno, "duplicate", "the socket").error());
      co_return;
    }
    const std::string client_id = stream->get_peer_process_id();
    Result<void> added = co_await device_.wait_for_client_admission(client_id);
    if (added) {
      added = is_full() ? make_full_error() : device_.add_connection(client_id);
    }
    if (!added) {
      log_failure(added.error());
      co_return;
    }
    {
      std::optional<MarkerFile> outdated_marker;
      const auto handle_outdated_memory = [&] {
        spdlog::error(
            "vhost-user front end is blocked, because its guest must not run with outdated pages; "
            "kill that process, and resume the migration's source or boot the guest: socket={}",
            options_.socket_path);
        outdated_marker.emplace(options_.socket_path + kOutdatedMarkerSuffix);
      };
      vhost_user::Session session(runtime_, device_, std::move(socket), options_.serial,
                                  handle_outdated_memory, client_id);
      sessions_.push_back(session);
      TaskScope marking;
      marking.spawn(mark_while_silent(session));
      const Error reason = co_await session.serve_connection();
      log_failure(reason);
      if (session.has_received_message() &&
          !dynamic_cast<const CloseDetector&>(*stream).has_peer_closed()) {
        device_.expect_reconnection(client_id);
      }
    }
    device_.remove_connection(client_id);
    connection_ended_.notify_all();
  }

  // After a disconnection of a stopped device, QEMU 7.2 reconnects only the socket, for good. It
  // starts the device when it next resumes the guest.
  Task<> mark_while_silent(const vhost_user::Session& session) {
    co_await runtime_.sleep_for(kFirstMessageTimeout);
    if (!session.is_silent()) {
      co_return;
    }
    spdlog::warn(
        "vhost-user front end has not started its device; if its guest is running, pause and "
        "resume it: socket={}",
        options_.socket_path);
    const MarkerFile marker(options_.socket_path + kSilentMarkerSuffix);
    while (session.is_silent()) {
      co_await runtime_.sleep_for(kAcceptRetryDelay);
    }
  }

  void log_failure(const Error& error) const {
    spdlog::log(error.code == ErrorCode::Closed ? spdlog::level::debug : spdlog::level::warn,
                "vhost-user connection ended: socket={}: {}", options_.socket_path, error.message);
  }

  Runtime& runtime_;
  BlockDevice& device_;
  VhostUserOptions options_;
  std::unique_ptr<Listener> listener_;
  IntrusiveList<vhost_user::Session> sessions_;
  Condition connection_ended_;
  TaskScope tasks_;
};

}  // namespace

std::unique_ptr<FrontendServer> create_vhost_user_server(Runtime& runtime, BlockDevice& device,
                                                         VhostUserOptions options) {
  return std::make_unique<VhostUserServer>(runtime, device, std::move(options));
}

}  // namespace firn
