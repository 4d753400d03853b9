// The order in which the peers of several Unix sockets have closed.
#pragma once

#include <map>
#include <memory>

#include "runtime/close_detector.h"
#include "runtime/uring/posix.h"

namespace firn {

// An epoll instance reports sockets in the order of their events, also if this process was not
// running meanwhile. Only one thread may use it.
class CloseOrder {
 public:
  static Result<std::shared_ptr<CloseOrder>> create();

  // Watches `socket` until it is closed.
  Result<void> add_socket(int socket);
  // See CloseDetector::get_close_number.
  uint64_t get_close_number(int socket);

 private:
  struct Entry {
    uint32_t use_count = 0;  // An event can outlast the descriptor, whose number is then reused.
    uint64_t close_number = CloseDetector::kOpen;
  };

  FileDescriptor epoll_;
  std::map<int, Entry> entries_;  // By descriptor.
  uint64_t close_count_ = 0;
};

}  // namespace firn
