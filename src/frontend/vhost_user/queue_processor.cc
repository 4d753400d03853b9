#include "frontend/vhost_user/queue_processor.h"

#include <algorithm>

#include "frontend/vhost_user/peer_event.h"

namespace firn::vhost_user {
namespace {

// At a limit, further requests stay in their queues.
constexpr uint64_t kRequestCountMax = 512;
constexpr uint64_t kReadBytesInFlightMax = kRequestBytesMax;
// Requests that start in one iteration of the event loop, and share their interrupts.
constexpr size_t kBatchRequestCount = 16;
// With this many requests waiting for the thread, completions share an interrupt up to both limits.
constexpr size_t kBacklogRequestCount = 4;
constexpr size_t kUnannouncedCountMax = 12;
constexpr Duration kInterruptDelayMax = 100us;
constexpr Duration kLogTagPollInterval = 2ms;
// A device's cost of a request covers this many descriptors, and one per page of its data.
constexpr size_t kIncludedDescriptorCount = 16;
constexpr uint64_t kGuestPageBytes = 4 * kKiB;

std::optional<RequestOverhead> compute_overhead(const BlockRequest& request,
                                                const DescriptorChain& chain) {
  using enum BlockOperation;
  if (request.operation == None || request.operation == GetSerial) {
    return RequestOverhead{chain.descriptor_count, true};
  }
  const bool has_data = request.operation == Read || request.operation == Write;
  const size_t included_count =
      kIncludedDescriptorCount + (has_data ? request.size / kGuestPageBytes : 0);
  return chain.descriptor_count > included_count
             ? std::optional(RequestOverhead{chain.descriptor_count - included_count, false})
             : std::nullopt;
}

// All parts of a write start at once, and each takes the memory of a request.
uint64_t count_device_requests(const BlockRequest& request) {
  return request.operation == BlockOperation::Write && request.size > kRequestBytesMax
             ? divide_rounding_up(request.size, kRequestBytesMax)
             : 1;
}

// After any other error the attachment has ended. The guest then waits, as QEMU makes it do with
// NBD, instead of receiving an error.
bool is_media_error(const Error& error) {
  return error.code != ErrorCode::Closed && error.code != ErrorCode::Fenced &&
         error.code != ErrorCode::Unavailable;
}

void mark_dirty(ScatterList bytes, const GuestMemory& memory) {
  if (memory.is_logging()) {
    bytes.visit_prefix(bytes.size(), [&memory](ByteSpan part) { memory.mark_dirty(part); });
  }
}

// Removes the first `size` bytes from `segments`, which has at least as many, and returns them.
template <typename Segments>
Segments split_segments(Segments& segments, size_t size) {
  Segments prefix;
  while (size != 0) {
    auto& segment = segments.front();
    prefix.push_back(segment.first(std::min(size, segment.size())));
    size -= prefix.back().size();
    segment = segment.subspan(prefix.back().size());
    if (segment.empty()) {
      segments.erase(segments.begin());
    }
  }
  return prefix;
}

}  // namespace

void QueueSettings::send_interrupt() const {
  if (call_event) {
    signal_event(*call_event);
  }
}

QueueProcessor::QueueProcessor(Runtime& runtime, BlockDevice& device, const GuestMemory& memory,
                               std::span<const QueueSettings* const> queues, Options options)
    : runtime_(runtime), device_(device), memory_(memory), options_(std::move(options)) {
  if (const Result<void> opened = open_queues(queues); !opened) {
    fail(opened.error());
    return;
  }
  for (const Queue& queue : queues_) {
    // The previous processor may have ended between a completion and its interrupt.
    queue.settings->send_interrupt();
    tasks_.spawn(receive_kicks(queue.settings->kick_event));
  }
  if (memory_.is_logging()) {
    tasks_.spawn(copy_log_tag_of_other_devices());
  }
  tasks_.spawn(process_queues());
  start_polling();
  poll_memory();
}

Result<void> QueueProcessor::open_queues(std::span<const QueueSettings* const> queues) {
  const bool has_event_index =
      (options_.features & make_feature_mask(VIRTIO_RING_F_EVENT_IDX)) != 0;
  for (const QueueSettings* settings : queues) {
    auto ring = Virtqueue::open(memory_, settings->size, settings->addresses, has_event_index);
    FIRN_RETURN_IF_ERROR(ring);
    queues_.push_back({settings, std::move(*ring)});
  }
  for (Queue& queue : queues_) {
    for (const PendingRequest& pending : queue.ring.list_pending_requests()) {
      inherited_requests_.push_back({&queue, pending});
    }
  }
  if (!inherited_requests_.empty()) {
    // Arrival numbers wrap around.
    const uint32_t origin = inherited_requests_.front().pending.arrival_number;
    std::ranges::sort(inherited_requests_, {}, [origin](const TakenRequest& request) {
      return static_cast<int32_t>(request.pending.arrival_number - origin);
    });
    next_arrival_number_ = inherited_requests_.back().pending.arrival_number + 1;
  }
  return {};
}

Task<> QueueProcessor::receive_kicks(std::shared_ptr<FileDescriptor> kick_event) {
  while (!has_failed_) {
    Task<> readable = runtime_.wait_until_readable(kick_event, kick_event->get());
    co_await readable;
    if (!clear_event(*kick_event)) {
      fail({ErrorCode::InvalidArgument, "the kick descriptor is not an eventfd"});
    }
    start_polling();
    poll_memory();
  }
}

// Every queue gets the tag, so that it stays until the front end has stopped the last one.
void QueueProcessor::set_log_tags() {
  has_set_log_tags_ = true;
  for (Queue& queue : queues_) {
    queue.ring.set_log_tag();
  }
  memory_.set_log_tagged(true);
}

// The guest may write what it has read from one device to an idle one.
Task<> QueueProcessor::copy_log_tag_of_other_devices() {
  while (!memory_.is_file_log_tagged()) {
    co_await runtime_.sleep_for(kLogTagPollInterval);
  }
  set_log_tags();
}

void QueueProcessor::start_polling() {
  if (!is_linked()) {
    for (Queue& queue : queues_) {
      queue.ring.set_kicks_enabled(false);
    }
    runtime_.add_poll_source(*this);
  }
}

void QueueProcessor::poll_memory() {
  if (has_startable_request()) {
    batch_allowance_ = kBatchRequestCount;
    work_arrived_.notify_all();
  }
}

void QueueProcessor::request_wakeup() {
  for (Queue& queue : queues_) {
    queue.ring.set_kicks_enabled(true);
  }
  poll_memory();
}

bool QueueProcessor::may_commit() const {
  return !memory_.detect_fault();
}

bool QueueProcessor::has_backlog() const {
  size_t count = waiting_modification_count_;
  for (const Queue& queue : queues_) {
    count += queue.ring.count_available_requests();
  }
  return count >= kBacklogRequestCount;
}

Task<> QueueProcessor::process_queues() {
  while (true) {
    if (interrupt_deadline_) {
      co_await runtime_.wait_until(work_arrived_, *interrupt_deadline_);
    } else {
      co_await work_arrived_.wait();
    }
    start_polling();
    for (size_t count = std::exchange(batch_allowance_, 0); count > 0 && has_startable_request();
         --count) {
      if (const Result<TakenRequest> taken = take_request()) {
        // spawn() runs the request until the device suspends it, which preserves the order.
        tasks_.spawn(execute_request(*taken));
      } else {
        fail(taken.error());
      }
    }
    send_due_interrupts();
  }
}

// An interrupt costs more than a write, and requests that have waited complete one per task.
void QueueProcessor::send_due_interrupts() {
  if (unannounced_count_ != 0 && unannounced_count_ < kUnannouncedCountMax && has_backlog()) {
    const TimePoint now = runtime_.get_time();
    interrupt_deadline_ = interrupt_deadline_.value_or(now + kInterruptDelayMax);
    if (now < *interrupt_deadline_) {
      return;
    }
  }
  unannounced_count_ = 0;
  interrupt_deadline_.reset();
  for (Queue& queue : queues_) {
    if (queue.ring.take_interrupt_request()) {
      queue.settings->send_interrupt();
    }
  }
}

bool QueueProcessor::has_capacity() const {
  return !has_failed_ && request_count_ < kRequestCountMax && read_bytes_ < kReadBytesInFlightMax;
}

// Leaves `next_queue_index_` at the queue that has the request.
bool QueueProcessor::has_startable_request() {
  if (!has_capacity()) {
    return false;
  }
  for (size_t count = 0; count < queues_.size(); ++count) {
    next_queue_index_ = next_queue_index_ < queues_.size() ? next_queue_index_ : 0;
    Queue& queue = queues_[next_queue_index_];
    if (queue.settings->admits_requests(options_.features) && queue.ring.has_available_request()) {
      return true;
    }
    ++next_queue_index_;
  }
  return !inherited_requests_.empty();
}

Result<QueueProcessor::TakenRequest> QueueProcessor::take_request() {
  if (!inherited_requests_.empty()) {
    const TakenRequest request = inherited_requests_.front();
    inherited_requests_.pop_front();
    return request;
  }
  Queue& queue = queues_[next_queue_index_++];
  const Result<uint16_t> head = queue.ring.take_request(next_arrival_number_);
  FIRN_RETURN_IF_ERROR(head);
  return TakenRequest{&queue, {*head, next_arrival_number_++}};
}

Task<> QueueProcessor::execute_request(TakenRequest taken) {
  DescriptorChain chain;
  const Result<void> was_read = taken.queue->ring.read_chain(taken.pending.head, chain);
  Result<BlockRequest> request =
      was_read ? parse_block_request(chain, device_) : forward_error(was_read);
  if (!request || memory_.has_faulted()) {
    fail(request ? Error() : request.error());
    co_return;
  }
  request_count_ += count_device_requests(*request);
  uint32_t data_bytes = 0;
  Modification modification(*request);
  if (request->operation == BlockOperation::Read) {
    const uint64_t part_bytes_max = std::min(request->size, kRequestBytesMax);
    read_bytes_ += part_bytes_max;
    ScatterList remainder(chain.writable, request->size);
    while (!remainder.empty() && request->status == VIRTIO_BLK_S_OK) {
      const ScatterList output = remainder.take_prefix(std::min(remainder.size(), part_bytes_max));
      const Result<Buffer> data =
          co_await device_.read_in_order(request->offset + data_bytes, output.size(), this, output);
      if (data) {
        ScatterList(output).write_bytes(data->get_span());
      }
      mark_dirty(output, memory_);
      if (data) {
        data_bytes += output.size();
      } else if (is_media_error(data.error())) {
        request->status = VIRTIO_BLK_S_IOERR;
      } else {
        fail(data.error());
        co_return;
      }
    }
    read_bytes_ -= part_bytes_max;
  } else if (request->operation == BlockOperation::GetSerial) {
    std::string serial = options_.serial;
    serial.resize(VIRTIO_BLK_ID_BYTES);
    data_bytes = std::min<uint64_t>(serial.size(), request->size);
    const ScatterList output(chain.writable, data_bytes);
    ScatterList(output).write_bytes(as_byte_span(serial).first(data_bytes));
    mark_dirty(output, memory_);
  } else if (request->operation != BlockOperation::None) {
    if (modification_order_.is_held() || modification_order_.has_waiters() ||
        overlaps_modification(modification)) {
      co_await wait_for_earlier_modifications(modification);
    }
    modifications_.push_back(modification);
    Task<Result<void>> operation = start_modification(*request, chain);
    if (const Result<void> result = co_await operation; !result) {
      fail({ErrorCode::Closed, result.error().message});
      co_return;
    }
  }
  if (const std::optional<RequestOverhead> overhead = compute_overhead(*request, chain)) {
    co_await device_.charge_overhead(*overhead);
  }
  if (modification.is_linked()) {
    modification_finished_.notify_all();
  }
  if (memory_.has_faulted()) {
    fail({});
    co_return;
  }
  if (memory_.is_logging() && !has_set_log_tags_) {
    set_log_tags();
  }
  *request->status_byte = request->status;
  memory_.mark_dirty({request->status_byte, 1});
  taken.queue->ring.complete_request(taken.pending.head, data_bytes + 1);
  request_count_ -= count_device_requests(*request);
  ++unannounced_count_;
  work_arrived_.notify_all();
}

bool QueueProcessor::overlaps_modification(const Modification& modification) const {
  return std::ranges::any_of(modifications_, [&](const Modification& other) {
    return other.offset < modification.end_offset && modification.offset < other.end_offset;
  });
}

// Returns in arrival order. The caller must start the modification without suspending.
Task<> QueueProcessor::wait_for_earlier_modifications(const Modification& modification) {
  ++waiting_modification_count_;
  const Semaphore::Permit permit = co_await modification_order_.acquire();
  while (overlaps_modification(modification)) {
    co_await modification_finished_.wait();
  }
  --waiting_modification_count_;
}

Task<Result<void>> QueueProcessor::start_modification(const BlockRequest& request,
                                                      const DescriptorChain& chain) {
  // A driver that cannot flush expects a write-through disk.
  const bool flush = (options_.features & make_feature_mask(VIRTIO_BLK_F_FLUSH)) == 0;
  switch (request.operation) {
    case BlockOperation::Write:
      if (request.size > kRequestBytesMax) {
        return write_in_parts(request, chain, flush);
      }
      return device_.write(request.offset, WritePayload(chain.readable, request.size), flush, this);
    case BlockOperation::WriteZeroes:
      return device_.write_zeroes(request.offset, request.size, flush, this);
    default:
      return device_.flush(this);
  }
}

// All parts start at once, so that no later request comes between them.
Task<Result<void>> QueueProcessor::write_in_parts(BlockRequest request, DescriptorChain chain,
                                                  bool flush) {
  const size_t part_count = count_device_requests(request);
  const auto write_part = [&](size_t index) -> Task<Result<void>> {
    const uint64_t size = std::min(request.size - (index * kRequestBytesMax), kRequestBytesMax);
    const auto segments = split_segments(chain.readable, size);
    Task<Result<void>> writing = device_.write(request.offset + (index * kRequestBytesMax),
                                               WritePayload(segments, size), flush, this);
    co_return co_await writing;
  };
  co_return co_await run_in_parallel(part_count, part_count, write_part);
}

// The zeros that replace faulted memory cause other errors, which would hide the cause.
void QueueProcessor::fail(const Error& error) {
  if (!std::exchange(has_failed_, true)) {
    options_.handle_failure(
        memory_.has_faulted()
            ? Error{ErrorCode::Io, "the guest's memory file has shrunk, or lacks free pages"}
            : error);
  }
}

}  // namespace firn::vhost_user
