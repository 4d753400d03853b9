#include "api/connection_table.h"

#include <sys/socket.h>

#include <algorithm>

namespace firn {

void ConnectionTable::add_connection(int socket) {
  const std::scoped_lock lock(mutex_);
  if (connections_.size() >= connection_count_max_) {
    const auto oldest =
        std::ranges::min_element(connections_, {}, [](const auto& entry) { return entry.second; });
    if (!oldest->second.has_request) {
      ::shutdown(oldest->first, SHUT_RDWR);
      connections_.erase(oldest);
    }
  }
  connections_[socket] = {.last_use_index = ++use_count_};
}

void ConnectionTable::remove_connection(int socket) {
  const std::scoped_lock lock(mutex_);
  connections_.erase(socket);
}

void ConnectionTable::begin_request(int socket) {
  const std::scoped_lock lock(mutex_);
  if (const auto entry = connections_.find(socket); entry != connections_.end()) {
    entry->second.has_request = true;
  }
}

void ConnectionTable::end_request(int socket, bool is_authenticated) {
  const std::scoped_lock lock(mutex_);
  if (const auto entry = connections_.find(socket); entry != connections_.end()) {
    entry->second = {false, is_authenticated || entry->second.is_authenticated, ++use_count_};
  }
}

}  // namespace firn
