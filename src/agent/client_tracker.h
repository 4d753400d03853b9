// The client processes of one attachment. The members of its slot carry them over a restart.
#pragma once

#include <functional>
#include <map>
#include <string>

#include "agent/guest_table.h"

namespace firn {

// A process is a client from its first connection until it has closed all of them or has exited.
// One whose connections the agent has ended is absent: QEMU reconnects only at its next request.
class ClientTracker {
 public:
  using LeaveHandler = std::function<void(SlotMember member, bool has_connected)>;

  // The members of `slot` that have not left start as absent clients. `handle_leave` must remove
  // the member, or store its final values. Without a connection, it gets those before add_client().
  ClientTracker(Runtime& runtime, const GuestTable& table, GuestSlot slot,
                LeaveHandler handle_leave);

  // Does nothing if the process is a client.
  Result<void> add_client(const std::string& process_id);
  // Reverts add_client() if the process has not connected since.
  void remove_unconnected_client(const std::string& process_id);
  // Fails if the absent clients leave no connection for `process_id`.
  Result<void> check_free_connection(const std::string& process_id, uint32_t max_connections);
  // Requires add_client().
  void add_connection(const std::string& process_id);
  void remove_connection(const std::string& process_id);
  // Call it before the agent ends a connection of that client.
  void expect_reconnection(const std::string& process_id);
  // The agent has ended all connections.
  void remove_all_connections();
  bool is_absent(const std::string& process_id) const;
  // Counts those that still run, except `process_id`. The others leave.
  uint32_t count_absent_clients(const std::string& process_id = {});

 private:
  struct Client {
    SlotMember member;
    uint32_t connection_count = 0;
    bool may_reconnect = true;
    bool has_connected = true;
  };

  void remove_client(const std::string& process_id);

  Runtime& runtime_;
  const GuestTable& table_;
  GuestSlot slot_;
  LeaveHandler handle_leave_;
  std::map<std::string, Client> clients_;
};

}  // namespace firn
