#include "frontend/vhost_user/session.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/socket.h>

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

static_assert(kReceivedDescriptorsMax == kRegionCountMax);

bool has_queue_descriptor(const Message& message) {
  return (message.get_payload<uint64_t>() & kQueueHasNoDescriptor) == 0;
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

Session::Session(Runtime& runtime, const ExportDescription& description,
                 holder::KeptConnection connection, MessageJournal journal, SessionState state,
                 std::function<void()> handle_outdated_memory, uint64_t& reported_size_max)
    : runtime_(runtime),
      description_(description),
      connection_(std::move(connection)),
      journal_(std::move(journal)),
      state_(std::move(state)),
      handle_outdated_memory_(std::move(handle_outdated_memory)),
      reported_size_max_(reported_size_max),
      frontend_(FrontendState::find_or_create(state_.client_id)),
      other_devices_deadline_(runtime.get_time() + kDeviceStartTimeout),
      memory_(runtime.get_boot_id()),
      is_restored_(state_.has_started) {
  if (!state_.has_started) {
    ++frontend_->unstarted_count;
  }
  if (const Result<void> restored = restore_state(); !restored) {
    end_connection(restored.error());
  }
}

Session::~Session() {
  if (!state_.has_started) {
    --frontend_->unstarted_count;
  }
}

Result<void> Session::restore_state() {
  if (state_.has_outdated_memory) {
    frontend_->has_outdated_memory = true;
  }
  const std::set<DescriptorId> descriptor_ids = state_.list_descriptor_ids();
  for (const DescriptorId id : descriptor_ids) {
    if (!connection_.find_descriptor(id)) {
      return make_error(ErrorCode::NotFound, "the holder has not kept descriptor {}", id);
    }
  }
  connection_.release_descriptors_except(descriptor_ids);
  FIRN_RETURN_IF_ERROR(map_regions());
  if (state_.log_file_id != 0) {
    FIRN_RETURN_IF_ERROR(map_log());
  }
  memory_.set_logging((state_.features & kFeatureLogAll) != 0);
  FIRN_RETURN_IF_ERROR(journal_.finish_step());
  if (state_.is_blocked) {
    handle_outdated_memory_();
  }
  if (state_.has_started && state_.may_be_paused) {
    tasks_.spawn(watch_for_paused_guest());
  }
  start_processor(/*accepts_disabled_queues=*/false);
  return {};
}

void Session::commit_state() {
  // After the end, the latest step may be unfinished.
  if (!end_reason_) {
    FIRN_CHECK(journal_.commit_step(state_, 0, {}).has_value());
  }
}

void Session::set_device(BlockDevice* device) {
  processor_.reset();
  delayed_start_.cancel();
  device_ = device;
  if (device_ != nullptr) {
    state_.is_admitted = true;
    commit_state();
    start_processor(/*accepts_disabled_queues=*/false);
  }
}

Task<Error> Session::serve_connection() {
  tasks_.spawn(receive_messages());
  while (!end_reason_) {
    co_await ended_.wait();
  }
  // The mappings then have the last references to the guest's memory, and free it gradually.
  processor_.reset();
  connection_.release_descriptors_except({});
  co_return *end_reason_;
}

Task<> Session::receive_messages() {
  const SharedDescriptor socket = connection_.get_socket();
  while (!end_reason_) {
    Task<> readable = runtime_.wait_until_readable(socket, socket->get());
    co_await readable;
    Result<bool> has_received = true;
    do {
      has_received = receive_part();
    } while (has_received.value_or(false) && !state_.message_bytes.empty());
    if (!has_received) {
      end_connection(has_received.error());
    }
  }
}

Result<bool> Session::receive_part() {
  std::vector<uint8_t>& bytes = state_.message_bytes;
  std::array<uint8_t, kMessageBytesMax> part{};
  Result<size_t> missing_size = count_missing_bytes(bytes);
  FIRN_RETURN_IF_ERROR(missing_size);
  Result<ReceivedBytes> peeked = receive_with_descriptors(
      connection_.get_socket()->get(), std::span(part).first(*missing_size), MSG_PEEK);
  FIRN_RETURN_IF_ERROR(peeked);
  if (peeked->size == 0 || end_reason_) {
    return false;
  }
  // Descriptors come with the first byte of a message. A peek that meets none returns those of a
  // later message, so only the message itself tells whether it has any.
  if (!bytes.empty()) {
    peeked->descriptors.clear();
  } else if (peeked->has_lost_descriptors) {
    return make_error(
        ErrorCode::Corrupt,
        "a message has more than {} descriptors, or the limit of open files is reached",
        kRegionCountMax);
  }
  for (FileDescriptor& descriptor : peeked->descriptors) {
    state_.message_descriptor_ids.push_back(state_.next_descriptor_id);
    connection_.store_descriptor(state_.next_descriptor_id++, std::move(descriptor));
  }
  std::ranges::copy(std::span(part).first(peeked->size), std::back_inserter(bytes));
  missing_size = count_missing_bytes(bytes);
  FIRN_RETURN_IF_ERROR(missing_size);
  if (*missing_size != 0) {
    FIRN_RETURN_IF_ERROR(journal_.commit_step(state_, peeked->size, {}));
    return true;
  }
  const Result<Buffer> reply = answer_message(decode_message(std::exchange(bytes, {})));
  FIRN_RETURN_IF_ERROR(reply);
  state_.message_descriptor_ids.clear();
  FIRN_RETURN_IF_ERROR(journal_.commit_step(state_, peeked->size, reply->get_span()));
  connection_.release_descriptors_except(state_.list_descriptor_ids());
  delayed_start_.cancel();
  if (!processor_) {
    start_processor(/*accepts_disabled_queues=*/false);
  }
  return true;
}

Result<Buffer> Session::answer_message(const Message& message) {
  const MessageHeader& header = message.header;
  state_.has_received_message = true;
  if (const std::optional<size_t> size_min = get_payload_bytes_min(header.type);
      !size_min || header.payload_size < *size_min) {
    return make_error(ErrorCode::Corrupt, "unsupported message: request={} payload_size={}",
                      std::to_underlying(header.type), header.payload_size);
  }
  // QEMU waits for this reply after it has started the queues, and before it runs the guest.
  if (header.type == RequestType::GetStatus && state_.has_outdated_memory) {
    state_.is_blocked = true;
    handle_outdated_memory_();
    return Buffer();
  }
  Result<Reply> reply = handle_message(message);
  FIRN_RETURN_IF_ERROR(reply);
  if (!*reply && (header.flags & kFlagNeedsReply) != 0) {
    *reply = make_reply(uint64_t{0});
  }
  return *reply ? encode_message(header.type, kFlagReply, (*reply)->get_span()) : Buffer();
}

Result<Session::Reply> Session::handle_message(const Message& message) {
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
      return make_reply(state_.device_status);
    case RequestType::SetStatus:
      state_.device_status = message.get_payload<uint64_t>();
      return Reply();
    case RequestType::SetBackendChannel:
      state_.backend_channel_id = take_descriptor();
      return Reply();
    case RequestType::SetQueueCall: {
      const auto queue_index = message.get_payload<uint8_t>();
      const DescriptorId call_id = has_queue_descriptor(message) ? take_descriptor() : 0;
      get_queue(queue_index).call_id = call_id;
      // The front end may no longer watch the descriptor that got the latest interrupt.
      if (const auto started = started_queues_.find(queue_index);
          processor_ && started != started_queues_.end()) {
        started->second.call_event = connection_.find_descriptor(call_id);
        started->second.send_interrupt();
      }
      return Reply();
    }
    case RequestType::SetOwner:
      state_.has_owner = true;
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

Result<Session::Reply> Session::change_settings(const Message& message) {
  switch (message.header.type) {
    case RequestType::SetFeatures:
      state_.features = message.get_payload<uint64_t>() & get_offered_features();
      memory_.set_logging((state_.features & kFeatureLogAll) != 0);
      return Reply();
    case RequestType::SetMemoryTable: {
      const auto table = message.get_payload<MemoryTable>();
      if (table.region_count != state_.message_descriptor_ids.size()) {
        return make_error(ErrorCode::Corrupt, "a memory table has {} regions and {} descriptors",
                          table.region_count, state_.message_descriptor_ids.size());
      }
      state_.regions.assign(table.regions.begin(), table.regions.begin() + table.region_count);
      state_.region_file_ids = state_.message_descriptor_ids;
      FIRN_RETURN_IF_ERROR(map_regions());
      return Reply();
    }
    case RequestType::SetLogBase:
      state_.log_range = message.get_payload<LogRange>();
      state_.log_file_id = take_descriptor();
      FIRN_RETURN_IF_ERROR(map_log());
      return make_reply(uint64_t{0});
    case RequestType::SetQueueKick:
      if (!has_queue_descriptor(message) || state_.message_descriptor_ids.empty()) {
        return make_error(ErrorCode::Corrupt, "a queue has no kick descriptor");
      }
      get_queue(message.get_payload<uint8_t>()).kick_id = take_descriptor();
      return Reply();
    default:
      return change_queue(message);
  }
}

Result<Session::Reply> Session::change_queue(const Message& message) {
  const auto [queue_index, value] = message.get_payload<QueueValue>();
  if (queue_index >= kQueueCountMax) {
    return make_error(ErrorCode::Corrupt, "queue_index={} is not below {}", queue_index,
                      kQueueCountMax);
  }
  QueueState& queue = get_queue(queue_index);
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
      state_.may_be_paused = false;
      if (std::exchange(queue.kick_id, 0) != 0 && memory_.is_ready() &&
          !state_.has_outdated_memory) {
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
  const uint64_t size = select_reported_size();
  const virtio_blk_config config = make_block_config(size);
  copy_bytes(get_object_bytes(config), content.data());
  copy_bytes(std::span(content).subspan(range.offset, range.size), range.content.data());
  state_.frontend_size = size;
  reported_size_max_ = std::max(reported_size_max_, size);
  announce_size();
  return make_reply(range).slice(0, ConfigRange::kHeaderBytes + range.size);
}

Result<void> Session::map_regions() {
  std::vector<FileDescriptor> files;
  files.reserve(state_.region_file_ids.size());
  for (const DescriptorId id : state_.region_file_ids) {
    files.push_back(duplicate_descriptor(connection_.find_descriptor(id)->get()));
  }
  return memory_.set_regions(state_.regions, files);
}

Result<void> Session::map_log() {
  const SharedDescriptor file = connection_.find_descriptor(state_.log_file_id);
  if (!file) {
    return make_error(ErrorCode::Corrupt, "the log has no descriptor");
  }
  return memory_.set_log(*file, state_.log_range);
}

DescriptorId Session::take_descriptor() const {
  if (state_.message_descriptor_ids.empty()) {
    return 0;
  }
  const DescriptorId id = state_.message_descriptor_ids.front();
  ::fcntl(connection_.find_descriptor(id)->get(), F_SETFL, O_NONBLOCK);
  return id;
}

QueueState& Session::get_queue(size_t queue_index) {
  state_.queues.resize(std::max(state_.queues.size(), queue_index + 1));
  return state_.queues[queue_index];
}

uint64_t Session::get_size() const {
  return device_ != nullptr ? device_->get_size() : description_.size_bytes;
}

// QEMU 7.2 interrupts a guest only if the size differs from the one that this process has read. So
// a restored guest first gets a former size, which is not below the one that it knows. Concurrent
// sessions give no such bound.
uint64_t Session::select_reported_size() {
  if (std::exchange(must_report_earlier_size_, false) && device_ != nullptr &&
      description_.max_connections == 1) {
    return std::max(earlier_size_max_, device_->get_initial_size());
  }
  return get_size();
}

uint64_t Session::get_offered_features() const {
  return get_block_features(description_.is_read_only) | kFeatureProtocolFeatures | kFeatureLogAll;
}

// QEMU starts all queues and then enables them. Waiting for the last one avoids repeating the
// pending requests after each message.
void Session::start_processor(bool accepts_disabled_queues) {
  started_queues_.clear();
  std::vector<const QueueSettings*> queues;
  size_t enabled_count = 0;
  for (uint32_t index = 0; index < state_.queues.size(); ++index) {
    if (const QueueState& queue = state_.queues[index]; queue.kick_id != 0) {
      started_queues_[index] = {queue.size, queue.addresses,
                                connection_.find_descriptor(queue.kick_id),
                                connection_.find_descriptor(queue.call_id), queue.is_enabled};
      queues.push_back(&started_queues_[index]);
      enabled_count += queues.back()->admits_requests(state_.features) ? 1 : 0;
    }
  }
  if (end_reason_ || enabled_count == 0 || !memory_.is_ready()) {
    return;
  }
  if (enabled_count < queues.size() && !accepts_disabled_queues) {
    delayed_start_.spawn(start_after_delay(kQueueEnablingTimeout));
    return;
  }
  if (!state_.has_started) {
    record_first_start();
  }
  if (state_.has_outdated_memory || device_ == nullptr) {
    return;
  }
  if (must_wait_for_other_devices()) {
    delayed_start_.spawn(start_after_delay(kDeviceStartPollInterval));
    return;
  }
  if (std::exchange(state_.waits_for_other_devices, false)) {
    commit_state();
  }
  processor_.emplace(runtime_, *device_, memory_, queues,
                     QueueProcessor::Options{state_.features, description_.serial,
                                             std::bind_front(&Session::handle_failure, this)});
  announce_size();
}

void Session::record_first_start() {
  // A previous connection may have logged pages, and QEMU discards its log without reading it.
  memory_.mark_all_dirty();
  const bool is_new_frontend = state_.frontend_size.has_value();
  state_.has_started = true;
  state_.may_be_paused &= !is_new_frontend;
  state_.has_outdated_memory = std::ranges::any_of(started_queues_, [&](const auto& entry) {
    return Virtqueue::has_foreign_log_tag(memory_, entry.second.addresses, is_new_frontend);
  });
  if (state_.has_outdated_memory) {
    frontend_->has_outdated_memory = true;
    spdlog::error(
        "vhost-user-blk device {} is not served: the guest's memory may have outdated pages, "
        "because its migration or save completed while the source was disconnected from its "
        "agent; restart the guest",
        description_.serial);
  }
  // A new front end continues rings that are in use.
  state_.waits_for_other_devices =
      is_new_frontend && std::ranges::any_of(list_ring_progress(), [](RingProgress ring) {
        return ring.driver_fields[0] != 0;
      });
  // Its guest may have been saved before a resize. QEMU 10 passes on a notification even if it has
  // read the current size itself.
  if (state_.waits_for_other_devices) {
    state_.frontend_size.reset();
    must_report_earlier_size_ = true;
  }
  other_devices_deadline_ = runtime_.get_time() + kDeviceStartTimeout;
  --frontend_->unstarted_count;
  commit_state();
  if (state_.may_be_paused) {
    tasks_.spawn(watch_for_paused_guest());
  }
}

// A write would take the volume from the source of a migration that another device is about to
// fail.
bool Session::must_wait_for_other_devices() const {
  return state_.waits_for_other_devices && (((frontend_->unstarted_count != 0 || is_restored_) &&
                                             runtime_.get_time() < other_devices_deadline_) ||
                                            frontend_->has_outdated_memory);
}

Task<> Session::start_after_delay(Duration delay) {
  co_await runtime_.sleep_for(delay);
  start_processor(/*accepts_disabled_queues=*/true);
}

std::vector<RingProgress> Session::list_ring_progress() const {
  std::vector<RingProgress> progress;
  progress.reserve(state_.queues.size());
  for (const QueueState& queue : state_.queues) {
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
    if (!state_.may_be_paused || !is_unchanged(&RingProgress::driver_fields)) {
      state_.may_be_paused = false;
      commit_state();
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
  const SharedDescriptor channel = connection_.find_descriptor(state_.backend_channel_id);
  if (processor_ && channel && state_.frontend_size != get_size()) {
    std::ignore = send_message(channel->get(), kConfigChanged, 0, {});
  }
}

// After a violation the connection stays, so that the guest can reset its device.
void Session::handle_failure(const Error& error) {
  if (error.code != ErrorCode::Corrupt) {
    end_connection(error);
  } else if (!std::exchange(has_logged_violation_, true)) {
    spdlog::warn("vhost-user-blk device {} has stopped until its guest resets it: {}",
                 description_.serial, error.message);
  }
}

void Session::end_connection(const Error& error) {
  end_reason_ = end_reason_.value_or(error);
  ended_.notify_all();
}

}  // namespace firn::vhost_user
