#include "frontend/holder/holder.h"

#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/socket.h>

#include <system_error>
#include <thread>

namespace firn::holder {
namespace {

constexpr Duration kWaitTimeMax = 2s;
// After this time a client that reads no reply is disconnected.
constexpr int kSendTimeoutMs = 2000;
// Closing the last descriptor of a larger file can free memory for a noticeable time.
constexpr uint64_t kInlineCloseBytesMax = 64 * kMiB;

TimePoint get_steady_time() {
  return std::chrono::steady_clock::now();
}

FileDescriptor accept_socket(const FileDescriptor& listener) {
  return FileDescriptor(::accept4(listener.get(), nullptr, nullptr, SOCK_CLOEXEC));
}

}  // namespace

void Holder::handle_events(const FileDescriptor& stop_event) {
  wait_for_events(stop_event);
  if (FileDescriptor client = accept_socket(listener_); client.is_open()) {
    clients_.push_back(std::move(client));
  }
  std::erase_if(clients_, [this](const FileDescriptor& client) {
    const bool has_ended = !serve_client(client);
    if (has_ended) {
      begin_outage(client);
    }
    return has_ended;
  });
  release_expired_exports();
}

void Holder::wait_for_events(const FileDescriptor& stop_event) {
  std::vector<pollfd> entries;
  std::vector<Key> watched_keys;
  for (auto entry = descriptors_.begin(); entry != descriptors_.end();) {
    const Key socket_key = entry->first.with_descriptor(Key::kSocket);
    entry = descriptors_.upper_bound(socket_key.get_last_of_connection());
    const SharedDescriptor socket = find_descriptor(descriptors_, socket_key);
    if (socket && std::prev(entry)->first.descriptor_id >= Key::kFirstReceived) {
      entries.push_back({socket->get(), 0, 0});
      watched_keys.push_back(socket_key);
    }
  }
  entries.push_back({stop_event.get(), POLLIN, 0});
  entries.push_back({listener_.get(), POLLIN, 0});
  for (const FileDescriptor& client : clients_) {
    entries.push_back({client.get(), POLLIN, 0});
  }
  const TimePoint now = get_steady_time();
  TimePoint deadline = now + kWaitTimeMax;
  for (const auto& [export_id, owner] : owners_) {
    deadline = std::clamp(owner.deadline, now, deadline);
  }
  ::poll(entries.data(), entries.size(), static_cast<int>((deadline - now + 1ms) / 1ms));
  // The socket and its state stay, so that the next agent learns that this client has left.
  for (size_t index = 0; index < watched_keys.size(); ++index) {
    if (const Key key = watched_keys[index]; entries[index].revents != 0) {
      release_range(key.with_descriptor(Key::kFirstReceived), key.get_last_of_connection());
    }
  }
}

Result<void> Holder::serve_client(const FileDescriptor& client) {
  while (true) {
    const Result<std::optional<ReceivedMessage>> request = receive_message(client);
    FIRN_RETURN_IF_ERROR(request);
    if (!*request) {
      return {};
    }
    // After a failed reply, the requests that the client has already sent still count.
    if (!handle_request(client, **request)) {
      ::shutdown(client.get(), SHUT_RDWR);
    }
  }
}

Result<void> Holder::handle_request(const FileDescriptor& client, const ReceivedMessage& request) {
  const Key key = request.key;
  switch (request.type) {
    case MessageType::Store:
      release_range(key, key);
      if (request.descriptor) {
        descriptors_[key] = request.descriptor;
        owners_[key.export_id] = {&client};
      }
      return {};
    case MessageType::Release:
      release_range(key, request.last_key);
      if (const auto next = descriptors_.lower_bound({key.export_id});
          next == descriptors_.end() || next->first.export_id != key.export_id) {
        owners_.erase(key.export_id);
      }
      return {};
    case MessageType::List:
      for (const auto& [stored_key, descriptor] : descriptors_) {
        FIRN_RETURN_IF_ERROR(
            send_message(client, {MessageType::Store, stored_key}, descriptor, kSendTimeoutMs));
      }
      return send_message(client, {MessageType::List}, nullptr, kSendTimeoutMs);
    case MessageType::Accept:
      return send_message(client, {MessageType::Accept, key}, accept_connection(key),
                          kSendTimeoutMs);
  }
  return make_error(ErrorCode::UnsupportedVersion, "unknown request: type={}",
                    std::to_underlying(request.type));
}

SharedDescriptor Holder::accept_connection(Key key) {
  const SharedDescriptor listener = find_descriptor(descriptors_, {key.export_id});
  FileDescriptor socket = listener ? accept_socket(*listener) : FileDescriptor();
  if (!socket.is_open()) {
    return nullptr;
  }
  return descriptors_[key] = std::make_shared<FileDescriptor>(std::move(socket));
}

void Holder::begin_outage(const FileDescriptor& client) {
  for (auto& [export_id, owner] : owners_) {
    if (owner.client == &client) {
      owner = {nullptr, get_steady_time() + outage_timeout_};
      spdlog::info("attachment {:016x}: keeping its connections for the next agent", export_id);
    }
  }
}

void Holder::release_expired_exports() {
  std::erase_if(owners_, [this, now = get_steady_time()](const auto& entry) {
    if (entry.second.deadline > now) {
      return false;
    }
    const Key key{entry.first};
    spdlog::warn("attachment {:016x}: closing its connections after holder.outage_timeout={:g} s",
                 key.export_id, to_seconds(outage_timeout_));
    release_range(key, key.get_last_of_export());
    return true;
  });
}

void Holder::release_range(Key first, Key last) {
  for (auto& [key, descriptor] : extract_range(descriptors_, first, last)) {
    if (get_file_size(*descriptor) > kInlineCloseBytesMax) {
      try {
        std::thread([file = std::move(descriptor)] {}).detach();
      } catch (const std::system_error& error) {
        // The destruction of the thread's function has closed the file.
        spdlog::warn("attachment {:016x}: closed a file without a thread: {}", key.export_id,
                     error.what());
      }
    }
  }
}

}  // namespace firn::holder
