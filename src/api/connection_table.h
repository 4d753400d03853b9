// Keeps room for new connections of the HTTPS server by ending those that do nothing.
#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <mutex>

namespace firn {

// Thread-safe. A connection is identified by its socket, which is open until remove_connection().
class ConnectionTable {
 public:
  explicit ConnectionTable(size_t connection_count_max)
      : connection_count_max_(connection_count_max) {}

  // At the limit, shuts down the connection that has been without a request for longest. Those
  // that have presented a valid token go last.
  void add_connection(int socket);
  void remove_connection(int socket);
  void begin_request(int socket);
  void end_request(int socket, bool is_authenticated);

 private:
  // Ordered by the preference for ending them.
  struct Connection {
    bool has_request = false;
    bool is_authenticated = false;
    uint64_t last_use_index = 0;
    auto operator<=>(const Connection&) const = default;
  };

  const size_t connection_count_max_;
  std::mutex mutex_;
  std::map<int, Connection> connections_;
  uint64_t use_count_ = 0;
};

}  // namespace firn
