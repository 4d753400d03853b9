#include "frontend/nbd_server.h"

#include <spdlog/spdlog.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include "base/codec.h"
#include "frontend/nbd_handshake.h"
#include "frontend/nbd_transmission.h"
#include "runtime/close_detector.h"
#include "runtime/concurrency.h"
#include "runtime/uring/unix_socket.h"

namespace firn {
namespace {

// Further connections wait in the listen queue.
constexpr uint64_t kHandshakeCountMax = 16;
constexpr Duration kHandshakeTimeout = 10s;
// For sending the last replies of a failed handshake.
constexpr Duration kCloseTimeout = 5s;
constexpr Duration kAcceptRetryDelay = 100ms;

// A client can reconnect before the end of its previous stream has been received, so a connection
// beyond the limit waits before it is refused. The wait is counted in intervals: a pause of this
// process then uses up one interval, not the whole wait.
constexpr Duration kAdmissionInterval = 50ms;
constexpr uint32_t kAdmissionIntervalCount = 20;
// Applies while a connection finishes its requests after NBD_CMD_DISC.
constexpr uint32_t kAdmissionIntervalCountWhileClosing = 160;
// A client that has received no reply for this long counts as reading none.
constexpr Duration kReplyStallTimeout = 5s;

// A connection between two processes, which may be of different releases.
struct SuspendedState {
  static constexpr uint32_t kVersion = 1;

  uint32_t version = kVersion;
  std::string client_id;
  nbd::Session session;
  Buffer partial_request;
  FIRN_FIELDS(version, client_id, session.info.size, session.info.flags, session.structured_replies,
              session.allocation_context, session.dirty_bitmap_context, partial_request)
  FIRN_ADDED_FIELDS()
};

// Whether the unread bytes of `socket` end with NBD_CMD_DISC. Consumes none of them.
bool has_queued_disconnect(const FileDescriptor& socket) {
  int queued_size = 0;
  if (::ioctl(socket.get(), FIONREAD, &queued_size) != 0 ||
      std::cmp_less(queued_size, nbd::kRequestHeaderBytes)) {
    return false;
  }
  std::vector<uint8_t> bytes(queued_size);
  if (::recv(socket.get(), bytes.data(), bytes.size(), MSG_PEEK | MSG_DONTWAIT) != queued_size) {
    return false;
  }
  const Result<nbd::Request> request =
      nbd::decode_request(std::span(bytes).last(nbd::kRequestHeaderBytes));
  return request && request->command == nbd::Command::Disconnect;
}

struct Connection : ListHook {
  explicit Connection(std::unique_ptr<Stream> accepted)
      : socket(dynamic_cast<const CloseDetector&>(*accepted)),
        client_id(accepted->get_peer_process_id()),
        stream(std::move(accepted)) {}

  const CloseDetector& socket;  // The same object as `stream`.
  std::string client_id;
  std::unique_ptr<Stream> stream;
  bool is_suspending = false;
  bool is_closing = false;             // See PeerMonitor::record_disconnect.
  bool has_finished_requests = false;  // Only replies remain to be sent.
  // Sampled while another client waits for a slot.
  size_t queued_bytes = 0;
  TimePoint queue_change_time = TimePoint::min();
  Condition ended;
};

// The connections of one export that are in the transmission phase.
struct ConnectionList {
  IntrusiveList<Connection> connections;
  Condition last_request_started;
};

class ConnectionMonitor final : public nbd::PeerMonitor {
 public:
  ConnectionMonitor(ConnectionList& list, Connection& connection)
      : list_(list), connection_(connection) {}

  bool has_peer_closed() override { return connection_.socket.has_peer_closed(); }

  bool has_closed_predecessor() override {
    if (&list_.connections.front() == &list_.connections.back()) {
      return false;
    }
    return std::ranges::any_of(list_.connections, [this](const Connection& other) {
      if (&other == &connection_ || other.is_closing) {
        return false;
      }
      // If this connection has closed before the other, it has its number once the other has one.
      const uint64_t close_number = other.socket.get_close_number();
      return close_number != CloseDetector::kOpen &&
             close_number < connection_.socket.get_close_number();
    });
  }

  Task<> wait_for_closed_predecessors() override {
    while (has_closed_predecessor()) {
      co_await list_.last_request_started.wait();
    }
  }

  void record_disconnect() override {
    connection_.is_closing = true;
    list_.last_request_started.notify_all();
  }

 private:
  ConnectionList& list_;
  Connection& connection_;
};

}  // namespace

struct NbdServer::State : ConnectionList {
  State(Runtime& runtime, BlockDevice& device, NbdExportOptions options)
      : runtime(runtime), device(device), options(std::move(options)) {}

  Task<> accept_connections() {
    while (true) {
      Semaphore::Permit permit = co_await handshake_permits.acquire();
      Result<std::unique_ptr<Stream>> stream = co_await listener->accept();
      if (stream) {
        tasks.spawn(serve_connection(std::move(*stream), std::move(permit)));
      } else {
        spdlog::warn("NBD accept failed: socket={}: {}", options.socket_path,
                     stream.error().message);
        co_await runtime.sleep_for(kAcceptRetryDelay);
      }
    }
  }

  Task<> serve_connection(std::unique_ptr<Stream> stream, Semaphore::Permit handshake_permit) {
    Connection connection(std::move(stream));
    const std::string& client_id = connection.client_id;
    StreamReader reader(*connection.stream, nbd::kReceiveBufferBytes);
    const nbd::HandshakeOptions handshake_options = make_handshake_options(client_id);
    Task<Result<nbd::Session>> handshake =
        nbd::negotiate_session(*connection.stream, reader, handshake_options);
    // The handshake does not suspend after admit_connection() succeeds, so it cannot time out then.
    const Result<nbd::Session> session =
        co_await run_with_timeout(runtime, kHandshakeTimeout, std::move(handshake));
    if (!session) {
      log_failure("handshake", session.error());
      if (!has_error_code(session, ErrorCode::Timeout)) {
        co_await send_remaining_replies(*connection.stream);
      }
      co_return;
    }
    handshake_permit = Semaphore::Permit();
    co_await run_transmission(connection, reader, *session);
  }

  Task<> continue_connection(std::unique_ptr<Stream> stream, SuspendedState state) {
    Connection connection(std::move(stream));
    connection.client_id = state.client_id;
    StreamReader reader(*connection.stream, nbd::kReceiveBufferBytes);
    reader.set_unread_bytes(std::move(state.partial_request));
    co_await run_transmission(connection, reader, state.session);
  }

  Task<> run_transmission(Connection& connection, StreamReader& reader, nbd::Session session) {
    connections.push_back(connection);
    // Every request has finished or been cancelled before a successor can be admitted.
    TaskScope transmission;
    transmission.spawn(serve_requests(connection, reader, session));
    if (!transmission.empty()) {
      co_await connection.ended.wait();
    }
    transmission.cancel();
    device.remove_connection(connection.client_id);
    --connection_count;
    connection_ended.notify_all();
    last_request_started.notify_all();
  }

  Task<> serve_requests(Connection& connection, StreamReader& reader, nbd::Session session) {
    ConnectionMonitor monitor(*this, connection);
    nbd::Transmission transmission(runtime, *connection.stream, reader, monitor, device, session,
                                   options.memory_budget);
    const Result<void> received = co_await transmission.receive_requests();
    if (!received && connection.is_suspending && transmission.get_partial_request()) {
      co_await transmission.finish_requests();
      const Result<void> sent = co_await connection.stream->wait_until_sent(0);
      if (sent) {
        const SuspendedState state{.client_id = connection.client_id,
                                   .session = session,
                                   .partial_request = *transmission.get_partial_request()};
        keep(connection.stream->keep_socket_open(), encode_value(state).get_span());
        connection.is_suspending = false;
        co_await std::suspend_always();  // The connection keeps its slot.
      }
    } else if (received) {
      co_await transmission.finish_requests();
      connection.has_finished_requests = true;
      co_await connection.stream->wait_until_sent(0);
    } else {
      log_failure("connection", received.error());
      if (!connection.socket.has_peer_closed()) {
        device.expect_reconnection(connection.client_id);
      }
    }
    connection.ended.notify_all();
  }

  nbd::HandshakeOptions make_handshake_options(const std::string& client_id) {
    return {.export_name = options.export_name,
            .export_alias = options.export_alias,
            .multiple_connections = options.max_connections > 1,
            .get_export_size = [this] { return device.get_size(); },
            .read_only = device.is_read_only(),
            .dirty_bitmap = device.get_dirty_bitmap(),
            .admit_connection = [this, client_id] { return admit_connection(client_id); }};
  }

  Task<Result<void>> admit_connection(std::string client_id) {
    do {
      const Result<void> available = co_await wait_for_free_slot();
      FIRN_CO_RETURN_IF_ERROR(available);
      const Result<void> admitted = co_await device.wait_for_client_admission(client_id);
      FIRN_CO_RETURN_IF_ERROR(admitted);
    } while (connection_count >= options.max_connections);
    FIRN_CO_RETURN_IF_ERROR(device.add_connection(client_id));
    ++connection_count;
    co_return Result<void>();
  }

  Task<Result<void>> wait_for_free_slot() {
    for (uint32_t index = 0; connection_count >= options.max_connections; ++index) {
      sample_reply_queues();
      const bool has_closing_connection =
          std::ranges::any_of(connections, [](const Connection& other) {
            return other.is_closing || other.socket.has_peer_closed();
          });
      if (index >= (has_closing_connection ? kAdmissionIntervalCountWhileClosing
                                           : kAdmissionIntervalCount) &&
          !end_closed_connection()) {
        co_return make_error(ErrorCode::Conflict, "the export is in use (max_connections={}){}",
                             options.max_connections,
                             has_closing_connection ? " by a disconnecting client whose requests "
                                                      "still wait; check `firn status` and retry"
                                                    : "; disconnect the other client, or attach "
                                                      "the volume with a higher --max-connections");
      }
      co_await runtime.wait_for(connection_ended, kAdmissionInterval);
    }
    co_return Result<void>();
  }

  void sample_reply_queues() {
    for (Connection& connection : connections) {
      const size_t queued_bytes = connection.stream->get_queued_bytes();
      if (std::exchange(connection.queued_bytes, queued_bytes) != queued_bytes) {
        connection.queue_change_time = runtime.get_time();
      }
    }
  }

  // Ends one connection whose client reads no reply, and has closed its socket or sent
  // NBD_CMD_DISC. None of its waiting requests was acknowledged.
  bool end_closed_connection() {
    for (Connection& connection : connections) {
      if ((connection.has_finished_requests || connection.socket.has_peer_closed()) &&
          connection.queue_change_time <= runtime.get_time() - kReplyStallTimeout) {
        connection.ended.notify_all();
        return true;
      }
    }
    return false;
  }

  // A failure needs no handling, because the stream is closed next.
  Task<> send_remaining_replies(Stream& stream) {
    Task<Result<void>> sending = stream.wait_until_sent(0);
    co_await run_with_timeout(runtime, kCloseTimeout, std::move(sending));
  }

  void log_failure(std::string_view phase, const Error& error) const {
    spdlog::log(error.code == ErrorCode::Corrupt ? spdlog::level::warn : spdlog::level::debug,
                "NBD {} ended: socket={}: {}", phase, options.socket_path, error.message);
  }

  Runtime& runtime;
  BlockDevice& device;
  NbdExportOptions options;
  std::unique_ptr<Listener> listener;
  Semaphore handshake_permits{kHandshakeCountMax};
  uint32_t connection_count = 0;
  KeepFunction keep;
  Condition connection_ended;
  TaskScope tasks;
};

NbdServer::NbdServer(Runtime& runtime, BlockDevice& device, NbdExportOptions options)
    : state_(std::make_unique<State>(runtime, device, std::move(options))) {}

NbdServer::~NbdServer() = default;

Result<void> NbdServer::listen() {
  FIRN_CHECK(state_->listener == nullptr);
  if (state_->options.max_connections == 0) {
    return make_error(ErrorCode::InvalidArgument, "max_connections=0: expected at least 1");
  }
  Result<std::unique_ptr<Listener>> listener = state_->runtime.listen(state_->options.socket_path);
  FIRN_RETURN_IF_ERROR(listener);
  state_->listener = std::move(*listener);
  state_->tasks.spawn(state_->accept_connections());
  return {};
}

void NbdServer::announce_size(bool may_disconnect) {
  if (!may_disconnect) {
    return;
  }
  for (Connection& connection : state_->connections) {
    if (!connection.is_closing && !connection.socket.has_peer_closed()) {
      state_->device.expect_reconnection(connection.client_id);
      // The bytes that are still to be received may include NBD_CMD_DISC.
      connection.socket.stop_receiving();
    }
  }
}

void NbdServer::suspend_connections(KeepFunction keep) {
  state_->keep = std::move(keep);
  for (Connection& connection : state_->connections) {
    if (!connection.is_closing && !connection.socket.has_peer_closed()) {
      connection.is_suspending = true;
      connection.stream->suspend_receiving();
    }
  }
}

bool NbdServer::is_suspending() const {
  return std::ranges::any_of(state_->connections, &Connection::is_suspending);
}

bool NbdServer::is_disconnecting() const {
  return std::ranges::any_of(state_->connections, [](const Connection& connection) {
    return (connection.is_closing || connection.socket.has_peer_closed()) &&
           !connection.has_finished_requests;
  });
}

Result<void> NbdServer::continue_connection(const FileDescriptor& socket, const Buffer& state) {
  if (const uint32_t version = decode_value<uint32_t>(state.get_span()).value_or(0);
      version != SuspendedState::kVersion) {
    return make_error(ErrorCode::UnsupportedVersion, "its state has version={}: expected {}",
                      version, SuspendedState::kVersion);
  }
  Result<SuspendedState> suspended = decode_value<SuspendedState>(state.get_span());
  FIRN_RETURN_IF_ERROR(suspended);
  Result<std::unique_ptr<Stream>> stream = state_->listener->adopt_connection(socket.get());
  FIRN_RETURN_IF_ERROR(stream);
  FIRN_RETURN_IF_ERROR(state_->device.add_connection(suspended->client_id));
  // A close without NBD_CMD_DISC cancels the requests that the client has sent meanwhile.
  if (has_poll_event(socket, 0) && !has_queued_disconnect(socket)) {
    state_->device.remove_connection(suspended->client_id);
    return {};
  }
  ++state_->connection_count;
  state_->tasks.spawn(state_->continue_connection(std::move(*stream), std::move(*suspended)));
  return {};
}

uint32_t NbdServer::get_connection_count() const {
  return state_->connection_count;
}

}  // namespace firn
