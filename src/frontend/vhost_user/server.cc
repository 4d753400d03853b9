#include "frontend/vhost_user/server.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include "runtime/uring/peer_process.h"

namespace firn::vhost_user {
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

}  // namespace

Server::Server(Runtime& runtime, holder::DescriptorStore& store, uint64_t export_id,
               const ExportDescription& description)
    : runtime_(runtime), store_(store), export_id_(export_id), description_(description) {
  for (const char* suffix : {kSilentMarkerSuffix, kOutdatedMarkerSuffix}) {
    ::unlink((description_.socket_path + suffix).c_str());
  }
}

Result<void> Server::start_accepting() {
  const SharedDescriptor listener = store_.find_descriptor({export_id_});
  if (listener != listener_) {
    const Result<SharedDescriptor> epoll = watch_listener(*listener);
    FIRN_RETURN_IF_ERROR(epoll);
    listener_ = listener;
    accept_task_.cancel();
    accept_task_.spawn(accept_connections(*epoll));
  }
  return {};
}

void Server::set_device(BlockDevice* device) {
  device_ = device;
  for (Connection& connection : connections_) {
    connection.admission.cancel();
    connection.is_added = false;
    if (connection.session) {
      connection.session->set_device(nullptr);
    }
    if (device_ != nullptr) {
      connection.admission.spawn(admit_connection(connection));
    }
  }
  changed_.notify_all();
}

void Server::announce_size() {
  for (Connection& connection : connections_) {
    if (connection.session) {
      connection.session->announce_size();
    }
  }
}

uint32_t Server::get_connection_count() const {
  return std::ranges::count(connections_, true, &Connection::is_added);
}

bool Server::is_full() const {
  return std::ranges::count_if(connections_, [](const Connection& connection) {
           return connection.session.has_value();
         }) >= description_.max_connections;
}

Task<> Server::accept_connections(SharedDescriptor epoll) {
  while (true) {
    Task<> readable = runtime_.wait_until_readable(epoll, epoll->get());
    co_await readable;
    while (device_ == nullptr) {
      co_await changed_.wait();
    }
    for (const TimePoint deadline = runtime_.get_time() + kAdmissionTimeout;
         is_full() && runtime_.get_time() < deadline;) {
      co_await runtime_.wait_until(changed_, deadline);
    }
    const Result<holder::Key> key = co_await accept_connection();
    if (key) {
      add_connection(*key);
    } else {
      log_failure(key.error());
    }
    co_await runtime_.sleep_for(key ? 0s : kAcceptRetryDelay);
  }
}

// The state comes first, so that the holder never has a socket without one.
Task<Result<holder::Key>> Server::accept_connection() {
  const Result<SharedDescriptor> state_file = MessageJournal::create_file();
  FIRN_CO_RETURN_IF_ERROR(state_file);
  const holder::Key key{export_id_, runtime_.generate_random() | 1};
  store_.store_descriptor(key.with_descriptor(holder::Key::kState), *state_file);
  const bool is_accepted = co_await store_.accept_connection(key);
  if (!is_accepted) {
    store_.release_range(key, key.get_last_of_connection());
    co_return make_error(ErrorCode::Unavailable,
                         "cannot accept it: the holder has not answered, or the limit of open "
                         "files is reached");
  }
  co_return key;
}

Task<> Server::serve_connection(holder::Key key) {
  holder::KeptConnection kept(store_, key);
  const Error reason = co_await run_connection(kept);
  log_failure(reason);
  kept.close_connection();
  changed_.notify_all();
}

Task<Error> Server::run_connection(holder::KeptConnection kept) {
  Result<MessageJournal> journal = MessageJournal::open(kept);
  const auto loaded = journal ? journal->load_state() : forward_error(journal);
  if (!loaded) {
    co_return loaded.error();
  }
  SessionState state =
      loaded->value_or(SessionState{.client_id = identify_peer_process(kept.get_socket()->get())});
  if (!state.is_admitted) {
    co_await runtime_.yield();  // The admitted connections of an earlier process come first.
    if (is_full()) {
      co_return make_error(ErrorCode::Conflict, "the device is in use (max_connections={})",
                           description_.max_connections)
          .error();
    }
  }
  std::optional<MarkerFile> outdated_marker;
  Connection connection;
  connection.client_id = state.client_id;
  connection.is_admitted = state.is_admitted;
  connections_.push_back(connection);
  if (device_ != nullptr) {
    connection.admission.spawn(admit_connection(connection));
  }
  Error reason{ErrorCode::Closed, "the peer closed the connection"};
  bool has_received_message = false;
  if (!kept.has_peer_closed()) {
    const auto handle_outdated_memory = [&] {
      spdlog::error(
          "vhost-user front end is blocked, because its guest must not run with outdated pages; "
          "kill that process, and resume the migration's source or boot the guest: socket={}",
          description_.socket_path);
      outdated_marker.emplace(description_.socket_path + kOutdatedMarkerSuffix);
    };
    Session& session =
        connection.session.emplace(runtime_, description_, kept, std::move(*journal),
                                   std::move(state), handle_outdated_memory, reported_size_max_);
    // With a reply, a new process could start its guest and write to other volumes.
    while (!connection.is_admitted && !connection.is_refused) {
      co_await changed_.wait();
    }
    TaskScope marking;
    marking.spawn(mark_while_silent(session));
    reason = co_await session.serve_connection();
    has_received_message = session.has_received_message();
  }
  connection.session.reset();
  outdated_marker.reset();
  changed_.notify_all();
  // The device must learn that this client has left, also if only the next process has a device.
  while (connection.is_admitted && !connection.is_added && !connection.is_refused &&
         kept.has_peer_closed()) {
    co_await changed_.wait();
  }
  if (connection.is_added) {
    if (has_received_message && !kept.has_peer_closed()) {
      device_->expect_reconnection(connection.client_id);
    }
    device_->remove_connection(connection.client_id);
  }
  co_return reason;
}

Task<> Server::admit_connection(Connection& connection) {
  co_await runtime_.yield();
  Result<void> added;
  if (!connection.is_admitted) {
    added = co_await device_->wait_for_client_admission(connection.client_id);
  }
  if (added) {
    added = device_->add_connection(connection.client_id);
  }
  connection.is_added = added.has_value();
  connection.is_refused = !added;
  connection.is_admitted |= connection.is_added;
  if (connection.session && added) {
    connection.session->set_device(device_);
  } else if (connection.session) {
    connection.session->end_connection(added.error());
  }
  changed_.notify_all();
}

// After a disconnection of a stopped device, QEMU 7.2 reconnects only the socket, for good. It
// starts the device when it next resumes the guest.
Task<> Server::mark_while_silent(const Session& session) {
  co_await runtime_.sleep_for(kFirstMessageTimeout);
  if (!session.is_silent()) {
    co_return;
  }
  spdlog::warn(
      "vhost-user front end has not started its device; if its guest is running, pause and "
      "resume it: socket={}",
      description_.socket_path);
  const MarkerFile marker(description_.socket_path + kSilentMarkerSuffix);
  while (session.is_silent()) {
    co_await runtime_.sleep_for(kAcceptRetryDelay);
  }
}

void Server::log_failure(const Error& error) const {
  spdlog::log(error.code == ErrorCode::Closed ? spdlog::level::debug : spdlog::level::warn,
              "vhost-user connection ended: socket={}: {}", description_.socket_path,
              error.message);
}

}  // namespace firn::vhost_user
