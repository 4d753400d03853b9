#include "frontend/holder/descriptor_store.h"

#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/socket.h>

#include "runtime/concurrency.h"

namespace firn::holder {
namespace {

constexpr Duration kReconnectInterval = 250ms;
constexpr Duration kReplyTimeout = 2s;
// A send blocks the event loop, but only once the holder is hundreds of requests behind.
constexpr int kSendTimeoutMs = 200;

}  // namespace

Task<> DescriptorStore::follow_holder(std::string path, ListHandler handle_list) {
  tasks_.spawn(maintain_connection(std::move(path), std::move(handle_list)));
  const TimePoint deadline = runtime_.get_time() + kReplyTimeout;
  while (!has_tried_connection_ && runtime_.get_time() < deadline) {
    co_await runtime_.wait_until(changed_, deadline);
  }
}

Task<> DescriptorStore::maintain_connection(std::string path, ListHandler handle_list) {
  while (true) {
    Result<FileDescriptor> socket = connect_to_path(path, SOCK_SEQPACKET);
    Result<void> ended = socket ? Result<void>() : forward_error(socket);
    if (socket) {
      const auto shared_socket = std::make_shared<FileDescriptor>(std::move(*socket));
      ended = co_await use_connection(shared_socket, handle_list);
      disconnect_holder();
    }
    if (!std::exchange(has_tried_connection_, true) || socket) {
      spdlog::warn("a restart of the agent disconnects its clients until `firn holder` runs: {}",
                   ended.error().message);
    }
    changed_.notify_all();
    co_await runtime_.sleep_for(kReconnectInterval);
  }
}

// Always fails, when the connection ends.
Task<Result<void>> DescriptorStore::use_connection(SharedDescriptor socket,
                                                   const ListHandler& handle_list) {
  FIRN_CO_RETURN_IF_ERROR(send_message(*socket, {MessageType::List}, nullptr, 0));
  DescriptorMap listed;
  while (true) {
    const Result<ReceivedMessage> message = co_await wait_for_message(socket);
    FIRN_CO_RETURN_IF_ERROR(message);
    const Key key = message->key;
    if (message->type == MessageType::List) {
      socket_ = socket;
      for (const auto& [stored_key, descriptor] : descriptors_) {
        send_request({MessageType::Store, stored_key}, descriptor);
      }
      handle_list(std::exchange(listed, {}));
      has_tried_connection_ = true;
      spdlog::info("connected to the holder");
    } else if (message->type == MessageType::Store && message->descriptor) {
      listed[key] = message->descriptor;
    } else if (message->type == MessageType::Accept && accepting_keys_.erase(key) != 0 &&
               message->descriptor && find_descriptor(key.with_descriptor(Key::kState))) {
      descriptors_[key] = message->descriptor;
    }
    changed_.notify_all();
  }
}

Task<Result<ReceivedMessage>> DescriptorStore::wait_for_message(SharedDescriptor socket) {
  while (true) {
    Result<std::optional<ReceivedMessage>> message = receive_message(*socket);
    FIRN_CO_RETURN_IF_ERROR(message);
    if (*message) {
      co_return std::move(**message);
    }
    Task<> readable = runtime_.wait_until_readable(socket, socket->get());
    co_await readable;
  }
}

void DescriptorStore::send_request(const Message& message, const SharedDescriptor& descriptor) {
  if (socket_ && !send_message(*socket_, message, descriptor, kSendTimeoutMs)) {
    disconnect_holder();
  }
}

void DescriptorStore::disconnect_holder() {
  if (const SharedDescriptor socket = std::exchange(socket_, nullptr)) {
    ::shutdown(socket->get(), SHUT_RDWR);
  }
  accepting_keys_.clear();
  changed_.notify_all();
}

void DescriptorStore::store_descriptor(Key key, SharedDescriptor descriptor) {
  send_request({MessageType::Store, key}, descriptor);
  descriptors_[key] = std::move(descriptor);
}

void DescriptorStore::release_range(Key first, Key last) {
  extract_range(descriptors_, first, last);
  send_request({MessageType::Release, first, last});
}

std::vector<Key> DescriptorStore::list_keys(Key first, Key last) const {
  std::vector<Key> keys;
  for (auto entry = descriptors_.lower_bound(first);
       entry != descriptors_.end() && entry->first <= last; ++entry) {
    keys.push_back(entry->first);
  }
  return keys;
}

// After a timeout the holder may still accept, and then lists that connection.
Task<bool> DescriptorStore::accept_connection(Key key) {
  if (!has_holder()) {
    const SharedDescriptor listener = find_descriptor({key.export_id});
    FileDescriptor socket(::accept4(listener->get(), nullptr, nullptr, SOCK_CLOEXEC));
    if (socket.is_open()) {
      store_descriptor(key, std::make_shared<FileDescriptor>(std::move(socket)));
    }
  } else {
    accepting_keys_.insert(key);
    send_request({MessageType::Accept, key});
    for (const TimePoint deadline = runtime_.get_time() + kReplyTimeout;
         accepting_keys_.contains(key);) {
      if (runtime_.get_time() >= deadline) {
        disconnect_holder();
      } else {
        co_await runtime_.wait_until(changed_, deadline);
      }
    }
  }
  co_return find_descriptor(key) != nullptr;
}

bool KeptConnection::has_peer_closed() const {
  return has_poll_event(*socket_, POLLRDHUP);
}

void KeptConnection::store_descriptor(uint64_t id, FileDescriptor descriptor) {
  store_->store_descriptor(key_.with_descriptor(id),
                           std::make_shared<FileDescriptor>(std::move(descriptor)));
}

SharedDescriptor KeptConnection::find_descriptor(uint64_t id) const {
  return id < Key::kFirstReceived ? nullptr : store_->find_descriptor(key_.with_descriptor(id));
}

void KeptConnection::release_descriptors_except(const std::set<uint64_t>& retained_ids) {
  for (const Key key : store_->list_keys(key_.with_descriptor(Key::kFirstReceived),
                                         key_.get_last_of_connection())) {
    if (!retained_ids.contains(key.descriptor_id)) {
      store_->release_range(key, key);
    }
  }
}

void KeptConnection::release_connection() {
  FIRN_CHECK(::ftruncate(state_file_->get(), 0) == 0);
  store_->release_range(key_, key_.get_last_of_connection());
}

void KeptConnection::close_connection() {
  release_connection();
  ::shutdown(socket_->get(), SHUT_RDWR);
}

}  // namespace firn::holder
