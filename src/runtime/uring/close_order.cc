#include "runtime/uring/close_order.h"

#include <sys/epoll.h>

namespace firn {

Result<std::shared_ptr<CloseOrder>> CloseOrder::create() {
  auto order = std::make_shared<CloseOrder>();
  order->epoll_ = FileDescriptor(::epoll_create1(EPOLL_CLOEXEC));
  if (!order->epoll_.is_open()) {
    return make_system_error(errno, "create", "an epoll instance");
  }
  return order;
}

Result<void> CloseOrder::add_socket(int socket) {
  Entry& entry = entries_[socket];
  entry = {.use_count = entry.use_count + 1};
  epoll_event event{.events = EPOLLRDHUP | EPOLLONESHOT,
                    .data = {.u64 = (uint64_t{entry.use_count} << 32) | socket}};
  if (::epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, socket, &event) != 0) {
    return make_system_error(errno, "poll", "an accepted socket");
  }
  return {};
}

uint64_t CloseOrder::get_close_number(int socket) {
  for (epoll_event event{}; ::epoll_wait(epoll_.get(), &event, 1, 0) == 1;) {
    Entry& entry = entries_.at(static_cast<int>(event.data.u64));
    if (entry.use_count == event.data.u64 >> 32) {
      entry.close_number = close_count_++;
    }
  }
  return entries_.at(socket).close_number;
}

}  // namespace firn
