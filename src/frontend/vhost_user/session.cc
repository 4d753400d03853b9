#include "frontend/vhost_user/session.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include <atomic>
#include <mutex>

namespace firn::vhost_user {
namespace {

constexpr uint64_t kProtocolFeatures = kProtocolMultipleQueues | kProtocolSharedLog |
                                       kProtocolAcknowledgement | kProtocolBackendChannel |
                                       kProtocolConfig | kProtocolStatus;
// A running guest answers an interrupt within this time.
constexpr Duration kGuestReactionTimeout = 500ms;
// QEMU enables or disables all of its queues within this time.
constexpr Duration kQueueEnablingTimeout = 500ms;
// After a migration or restore, QEMU starts all devices that have a driver within this time.
constexpr Duration kDeviceStartTimeout = 2s;
constexpr Duration kDeviceStartPollInterval = 1ms;

template <typename T>
Buffer make_reply(const T& value) {
  return Buffer::copy_from(get_object_bytes(value));
}

// Returns nothing if the request is not supported.
std::optional<size_t> get_payload_bytes_min(RequestType type) {
  using enum RequestType;
  switch (type) {
    case GetFeatures:
    case SetOwner:
    case GetProtocolFeatures:
    case GetQueueCount:
    case SetBackendChannel:
    case GetStatus:
      return 0;
    case SetFeatures:
    case SetMemoryTable:
    case SetQueueSize:
    case SetQueueBase:
    case GetQueueBase:
    case SetQueueKick:
    case SetQueueCall:
    case SetQueueError:
    case SetProtocolFeatures:
    case SetQueueEnabled:
    case SetStatus:
      return sizeof(uint64_t);
    case SetLogBase:
      return sizeof(LogRange);
    case SetQueueAddresses:
      return sizeof(QueueAddresses);
    case GetConfig:
      return ConfigRange::kHeaderBytes;
  }
  return std::nullopt;
}

// Returns a closed descriptor if the message has none.
FileDescriptor take_descriptor(Message& message) {
  if (message.descriptors.empty()) {
    return FileDescriptor();
  }
  ::fcntl(message.descriptors.front().get(), F_SETFL, O_NONBLOCK);
  return std::move(message.descriptors.front());
}

}  // namespace

struct Session::FrontendState {
  static std::shared_ptr<FrontendState> find_or_create(const std::string& client_id) {
    static std::mutex mutex;
    static std::map<std::string, std::weak_ptr<FrontendState>> states;
    const std::scoped_lock lock(mutex);
    std::erase_if(states, [](const auto& entry) { return entry.second.expired(); });
    std::shared_ptr<FrontendState> state = states[client_id].lock();
    if (!state) {
      states[client_id] = state = std::make_shared<FrontendState>();
    }
    return state;
  }

  std::atomic<size_t> unstarted_count = 0;
  std::atomic<bool> has_outdated_memory = false;
};

Session::Session(Runtime& runtime, BlockDevice& device, FileDescriptor socket, std::string serial,
                 std::function<void()> handle_outdated_memory, const std::string& client_id)
    : runtime_(runtime),
      device_(device),
      socket_(std::make_shared<FileDescriptor>(std::move(socket))),
      serial_(std::move(serial)),
      handle_outdated_memory_(std::move(handle_outdated_memory)),
      frontend_(FrontendState::find_or_create(client_id)),
      memory_(runtime.get_boot_id()) {
  ++frontend_->unstarted_count;
}

Session::~Session() {
  if (!has_started_) {
    --frontend_->unstarted_count;
  }
}

Task<Error> Session::serve_connection() {
  tasks_.spawn(receive_messages());
  while (!end_reason_) {
    co_await ended_.wait();
  }
  co_return *end_reason_;
}

Task<> Session::receive_messages() {
  MessageReceiver receiver;
  while (!end_reason_) {
    Task<> readable = runtime_.wait_until_readable(socket_, socket_->get());
    co_await readable;
    const Result<bool> is_complete = receiver.receive_part(socket_->get());
    if (!is_complete) {
      end_connection(is_complete.error());
    } else if (*is_complete) {
      if (const Result<void> answered = answer_message(receiver.take_message()); !answered) {
        end_connection(answered.error());
      }
    }
  }
}

Result<void> Session::answer_message(Message message) {
  const MessageHeader& header = message.header;
  has_received_message_ = true;
  if (const std::optional<size_t> size_min = get_payload_bytes_min(header.type);
      !size_min || header.payload_size < *size_min) {
    return make_error(ErrorCode::Corrupt, "unsupported message: request={} payload_size={}",
                      std::to_underlying(header.type), header.payload_size);
  }
  // QEMU waits for this reply after it has started the queues, and before it runs the guest.
  if (header.type == RequestType::GetStatus && has_outdated_memory_) {
    handle_outdated_memory_();
    return {};
  }
  Result<Reply> reply = handle_message(message);
  FIRN_RETURN_IF_ERROR(reply);
  if (!*reply && (header.flags & kFlagNeedsReply) != 0) {
    *reply = make_reply(uint64_t{0});
  }
  if (*reply) {
    FIRN_RETURN_IF_ERROR(
        send_message(socket_->get(), header.type, kFlagReply, (*reply)->get_span()));
  }
  delayed_start_.cancel();
  if (!processor_) {
    start_processor(/*accepts_disabled_queues=*/false);
  }
  return {};
}

Result<Session::Reply> Session::handle_message(Message& message) {
  switch (message.header.type) {
    case RequestType::GetFeatures:
      return make_reply(get_offered_features());
    case RequestType::GetProtocolFeatures:
      return make_reply(kProtocolFeatures);
    case RequestType::GetQueueCount:
      return make_reply(uint64_t{kQueueCountMax});
    case RequestType::GetConfig:
      return read_config(message);
    case RequestType::GetStatus:
      return make_reply(device_status_);
    case RequestType::SetStatus:
      device_status_ = message.get_payload<uint64_t>();
      return Reply();
    case RequestType::SetBackendChannel:
      backend_channel_ = take_descriptor(message);
      return Reply();
    case RequestType::SetQueueCall: {
      QueueSettings& queue = queues_[message.get_payload<uint8_t>()];
      queue.call_event = take_descriptor(message);
      // The front end may no longer watch the descriptor that got the latest interrupt.
      if (processor_) {
        queue.send_interrupt();
      }
      return Reply();
    }
    case RequestType::SetOwner:
      has_owner_ = true;
      return Reply();
    case RequestType::SetProtocolFeatures:
    case RequestType::SetQueueError:
    case RequestType::SetQueueBase:  // The rings have the position.
      return Reply();
    default:
      processor_.reset();
      return change_settings(message);
  }
}

Result<Session::Reply> Session::change_settings(Message& message) {
  switch (message.header.type) {
    case RequestType::SetFeatures:
      features_ = message.get_payload<uint64_t>() & get_offered_features();
      memory_.set_logging((features_ & kFeatureLogAll) != 0);
      return Reply();
    case RequestType::SetMemoryTable:
      return set_memory_table(message);
    case RequestType::SetLogBase:
      FIRN_RETURN_IF_ERROR(
          memory_.set_log(take_descriptor(message), message.get_payload<LogRange>()));
      return make_reply(uint64_t{0});
    case RequestType::SetQueueKick: {
      FileDescriptor event = take_descriptor(message);
      if (!event.is_open()) {
        return make_error(ErrorCode::Corrupt, "a queue has no kick descriptor");
      }
      queues_[message.get_payload<uint8_t>()].kick_event =
          std::make_shared<FileDescriptor>(std::move(event));
      return Reply();
    }
    default:
      return change_queue(message);
  }
}

Result<Session::Reply> Session::change_queue(Message& message) {
  const auto [queue_index, value] = message.get_payload<QueueValue>();
  if (queue_index >= kQueueCountMax) {
    return make_error(ErrorCode::Corrupt, "queue_index={} is not below {}", queue_index,
                      kQueueCountMax);
  }
  QueueSettings& queue = queues_[queue_index];
  switch (message.header.type) {
    case RequestType::SetQueueSize:
      queue.size = value;
      return Reply();
    case RequestType::SetQueueAddresses:
      queue.addresses = message.get_payload<QueueAddresses>();
      return Reply();
    case RequestType::SetQueueEnabled:
      queue.is_enabled = value != 0;
      return Reply();
    default:
      FIRN_CHECK(message.header.type == RequestType::GetQueueBase);
      has_stopped_queue_ = true;
      if (std::exchange(queue.kick_event, nullptr) && memory_.is_ready()) {
        Virtqueue::clear_log_tag(memory_, queue.addresses);
      }
      // The used index, which QEMU also assumes when a back end dies.
      const std::span<uint8_t> bytes =
          memory_.find_frontend_range(queue.addresses.used_ring + 2, sizeof(uint16_t));
      // QEMU 7.2 also stops queues that it has started only on an earlier connection. It takes an
      // empty reply as a failure, keeps the connection, and reads the used index itself.
      if (bytes.empty()) {
        return Buffer();
      }
      QueueValue base{queue_index};
      std::ranges::copy(bytes, reinterpret_cast<uint8_t*>(&base.value));
      return make_reply(base);
  }
}

Result<Session::Reply> Session::read_config(const Message& message) {
  auto range = message.get_payload<ConfigRange>();
  if (range.offset > kConfigBytesMax || range.size > kConfigBytesMax - range.offset) {
    return make_error(ErrorCode::Corrupt, "invalid range of the configuration: offset={} size={}",
                      range.offset, range.size);
  }
  std::array<uint8_t, kConfigBytesMax> content{};
  const virtio_blk_config config = make_block_config(device_);
  copy_bytes(get_object_bytes(config), content.data());
  copy_bytes(std::span(content).subspan(range.offset, range.size), range.content.data());
  frontend_size_ = device_.get_size();
  return make_reply(range).slice(0, ConfigRange::kHeaderBytes + range.size);
}

Result<Session::Reply> Session::set_memory_table(const Message& message) {
  const auto table = message.get_payload<MemoryTable>();
  if (table.region_count != message.descriptors.size()) {
    return make_error(ErrorCode::Corrupt, "a memory table has {} regions and {} descriptors",
                      table.region_count, message.descriptors.size());
  }
  FIRN_RETURN_IF_ERROR(
      memory_.set_regions(std::span(table.regions).first(table.region_count), message.descriptors));
  return Reply();
}

uint64_t Session::get_offered_features() const {
  return get_block_features(device_) | kFeatureProtocolFeatures | kFeatureLogAll;
}

// QEMU starts all queues and then enables them. Waiting for the last one avoids repeating the
// pending requests after each message.
void Session::start_processor(bool accepts_disabled_queues) {
  std::vector<const QueueSettings*> started_queues;
  size_t enabled_count = 0;
  for (const auto& [queue_index, queue] : queues_) {
    if (queue.kick_event) {
      started_queues.push_back(&queue);
      enabled_count += queue.admits_requests(features_) ? 1 : 0;
    }
  }
  if (enabled_count == 0 || !memory_.is_ready()) {
    return;
  }
  if (enabled_count < started_queues.size() && !accepts_disabled_queues) {
    delayed_start_.spawn(start_after_delay(kQueueEnablingTimeout));
  } else {
    // A previous connection may have logged pages, and QEMU discards its log without reading it.
    if (!std::exchange(has_started_, true)) {
      memory_.mark_all_dirty();
      has_outdated_memory_ = std::ranges::any_of(started_queues, [&](const QueueSettings* queue) {
        return Virtqueue::has_foreign_log_tag(memory_, queue->addresses);
      });
      if (!frontend_size_) {
        tasks_.spawn(watch_for_paused_guest());
      }
      if (has_outdated_memory_) {
        frontend_->has_outdated_memory = true;
      } else if (frontend_size_ && std::ranges::any_of(list_ring_progress(), [](RingProgress ring) {
                   return ring.driver_fields[0] != 0;
                 })) {
        // A new front end continues rings that are in use.
        other_devices_deadline_ = runtime_.get_time() + kDeviceStartTimeout;
      }
      --frontend_->unstarted_count;
    }
    if (must_wait_for_other_devices()) {
      delayed_start_.spawn(start_after_delay(kDeviceStartPollInterval));
      return;
    }
    other_devices_deadline_.reset();
    processor_.emplace(runtime_, device_, memory_, started_queues,
                       QueueProcessor::Options{features_, serial_,
                                               std::bind_front(&Session::handle_failure, this)});
    announce_size();
  }
}

// A write would take the volume from the source of a migration that another device is about to
// fail.
bool Session::must_wait_for_other_devices() const {
  return other_devices_deadline_ &&
         ((frontend_->unstarted_count != 0 && runtime_.get_time() < *other_devices_deadline_) ||
          frontend_->has_outdated_memory);
}

Task<> Session::start_after_delay(Duration delay) {
  co_await runtime_.sleep_for(delay);
  start_processor(/*accepts_disabled_queues=*/true);
}

std::vector<RingProgress> Session::list_ring_progress() const {
  std::vector<RingProgress> progress;
  progress.reserve(queues_.size());
  for (const auto& [queue_index, queue] : queues_) {
    progress.push_back(Virtqueue::load_progress(memory_, queue.size, queue.addresses));
  }
  return progress;
}

// When QEMU 7.2 reconnects, it starts the device even if the guest is paused, and does not stop it
// for a save. It then saves the used index of the disconnection, and cannot load that state after a
// completion. Another disconnection makes it read the index again.
Task<> Session::watch_for_paused_guest() {
  const std::vector<RingProgress> initial = list_ring_progress();
  for (bool has_completion = false;;) {
    co_await runtime_.sleep_for(kGuestReactionTimeout);
    const std::vector<RingProgress> current = list_ring_progress();
    const auto is_unchanged = [&](auto field) {
      return std::ranges::equal(initial, current, {}, field, field);
    };
    if (has_stopped_queue_ || !is_unchanged(&RingProgress::driver_fields)) {
      co_return;
    }
    // A disconnection during a migration would discard the log.
    if (has_completion && !memory_.is_logging()) {
      end_connection({ErrorCode::Unavailable, "requests have completed while the guest is paused"});
      co_return;
    }
    has_completion = !is_unchanged(&RingProgress::used_index);
  }
}

// QEMU ignores the notification unless the device is started, so each start repeats it until QEMU
// has read the size. A failed send means that it has unread notifications, or has exited.
void Session::announce_size() {
  if (processor_ && backend_channel_.is_open() && frontend_size_ != device_.get_size()) {
    std::ignore = send_message(backend_channel_.get(), kConfigChanged, 0, {});
  }
}

// After a violation the connection stays, so that the guest can reset its device.
void Session::handle_failure(const Error& error) {
  if (error.code != ErrorCode::Corrupt) {
    end_connection(error);
  } else if (!std::exchange(has_logged_violation_, true)) {
    spdlog::warn("vhost-user-blk device {} has stopped until its guest resets it: {}", serial_,
                 error.message);
  }
}

void Session::end_connection(const Error& error) {
  end_reason_ = end_reason_.value_or(error);
  ended_.notify_all();
}

}  // namespace firn::vhost_user
