// Serves one export as a vhost-user-blk device, also before and after it has a BlockDevice.
#pragma once

#include "frontend/vhost_user/session.h"

namespace firn::vhost_user {

// Destroying it leaves the listener and the connections open in the store.
class Server {
 public:
  // `description` must outlive the server.
  Server(Runtime& runtime, holder::DescriptorStore& store, uint64_t export_id,
         const ExportDescription& description);

  // Uses the listener that the store has now.
  Result<void> start_accepting();
  // The store has the socket `key` and its state.
  void add_connection(holder::Key key) { tasks_.spawn(serve_connection(key)); }
  // Null cancels all calls to the previous device, which does not see the connections end. Calls to
  // a new device start in a later iteration of the event loop.
  void set_device(BlockDevice* device);
  void announce_size();
  // Counts the connections that the device has accepted.
  uint32_t get_connection_count() const;

 private:
  struct Connection : ListHook {
    std::string client_id;
    bool is_admitted = false;  // By this or an earlier process.
    bool is_added = false;     // To the current device.
    bool is_refused = false;
    std::optional<Session> session;
    TaskScope admission;
  };

  Task<> accept_connections(SharedDescriptor epoll);
  Task<Result<holder::Key>> accept_connection();
  Task<> serve_connection(holder::Key key);
  Task<Error> run_connection(holder::KeptConnection kept);
  Task<> admit_connection(Connection& connection);
  Task<> mark_while_silent(const Session& session);
  bool is_full() const;
  void log_failure(const Error& error) const;

  Runtime& runtime_;
  holder::DescriptorStore& store_;
  uint64_t export_id_;
  const ExportDescription& description_;
  SharedDescriptor listener_;
  BlockDevice* device_ = nullptr;
  uint64_t reported_size_max_ = 0;  // Of all sessions.
  IntrusiveList<Connection> connections_;
  Condition changed_;
  TaskScope tasks_;
  TaskScope accept_task_;
};

}  // namespace firn::vhost_user
