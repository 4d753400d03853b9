#include "agent/endpoint.h"

#include <absl/cleanup/cleanup.h>

#include "frontend/kept_exports.h"

namespace firn {
namespace {

constexpr Duration kForwardRetryInterval = 50ms;
// After this time a forwarded flush checks whether the source still owns the volume.
constexpr Duration kForwardedFlushTimeout = 5s;
constexpr size_t kCopySliceBytes = 256 * kKiB;

}  // namespace

Endpoint::Endpoint(Runtime& runtime, WorkScheduler& scheduler, const VolumeRecord& volume,
                   const AttachmentRecord& attachment, const AgentOptions& agent,
                   std::shared_ptr<GuestOrder> order)
    : runtime_(runtime),
      // With the attachment id in both names, a guest that outlives a lost attachment can
      // never reconnect to a rolled-back volume.
      options_{.socket_path =
                   fmt::format("{}/{}.sock", agent.socket_directory, format_id(attachment.id)),
               .export_name = fmt::format("{}-{}", volume.name, format_id(attachment.id)),
               .max_connections = attachment.max_connections,
               .export_alias = attachment.export_alias,
               .memory_budget = agent.volume.memory_budget},
      is_transfer_(attachment.transfer_id != 0),
      gate_(runtime),
      flush_gate_(runtime),
      overhead_queue_(scheduler),
      order_(std::move(order)),
      server_(agent.exports->create_server(
          *this, {attachment.id, attachment.protocol, volume.name, format_id(volume.id)},
          options_)) {}

Endpoint::~Endpoint() {
  if (ClientTracker* const clients = order_->get_clients()) {
    clients->remove_all_connections();
  }
}

Result<void> Endpoint::listen() {
  if (is_transfer_) {
    return {};
  }
  return server_->listen();
}

void Endpoint::announce_size(bool may_disconnect) {
  server_->announce_size(may_disconnect);
}

uint32_t Endpoint::count_clients() {
  ClientTracker* const clients = order_->get_clients();
  return get_connection_count() + (clients != nullptr ? clients->count_absent_clients() : 0);
}

void Endpoint::serve_incoming(std::shared_ptr<OwnerClient> source, Condition& write_arrived) {
  source_ = std::move(source);
  write_arrived_ = &write_arrived;
}

void Endpoint::serve_device(Volume& device) {
  source_.reset();
  device_ = &device;
  announce_size(false);
  set_suspended(false);
}

void Endpoint::set_suspended(bool is_suspended) {
  is_suspended_ = is_suspended;
  if (!is_suspended) {
    device_assigned_.notify_all();
  }
}

void Endpoint::release_device() {
  size_bytes_ = get_size();
  device_ = nullptr;
  while (!started_operations_.empty()) {
    StartedOperation& operation = started_operations_.front();
    operation.unlink();
    operation.is_interrupted = true;
    interrupted_operations_.push_back(operation);
  }
}

void Endpoint::serve_flushes() {
  // The requests that have waited for the pause to end are about to fail.
  has_refused_ = !started_operations_.empty() || !started_queries_.empty();
  size_bytes_ = get_size();
  device_ = nullptr;
}

void Endpoint::apply_settings(const VolumeRecord& record) {
  size_bytes_ = std::max(size_bytes_, record.size_bytes);
  gate_.set_limits(record.rate_limits);
  flush_gate_.set_limits(record.rate_limits);
}

uint64_t Endpoint::get_initial_size() const {
  return device_ != nullptr ? device_->get_initial_size() : size_bytes_;
}

uint64_t Endpoint::get_size() const {
  return device_ != nullptr ? device_->get_size() : size_bytes_;
}

Task<Result<void>> Endpoint::write(uint64_t offset, WritePayload payload, bool flush,
                                   ConnectionId connection_id) {
  const uint64_t size = payload.size();
  return submit({OperationKind::Write, offset, size, std::move(payload), flush, connection_id});
}

Task<Result<void>> Endpoint::write_zeroes(uint64_t offset, uint64_t size, bool flush,
                                          ConnectionId connection_id) {
  return submit({OperationKind::Zero, offset, size, {}, flush, connection_id});
}

Task<Result<void>> Endpoint::flush(ConnectionId connection_id) {
  return submit({OperationKind::Flush, 0, 0, {}, true, connection_id});
}

Task<Result<std::vector<AllocationRun>>> Endpoint::get_allocation(uint64_t offset, uint64_t size,
                                                                  size_t run_count_max) {
  PendingRead pending(*this, {offset, size}, std::nullopt);
  co_await wait_for_query_admission(0);
  if (source_) {
    // Any range may be reported as data.
    co_return std::vector<AllocationRun>(1, {size, true});
  }
  if (device_ == nullptr) {
    co_return refuse_request();
  }
  StartedQuery started;
  started_queries_.push_back(started);
  co_return co_await device_->get_allocation(offset, size, run_count_max);
}

Task<> Endpoint::pass_gate(RequestGate::Cost cost) {
  if (!try_admit(cost)) {
    const Semaphore::Permit permit = co_await gate_queue_.acquire();
    co_await gate_.admit(cost);
  }
}

Task<> Endpoint::charge_overhead(RequestOverhead overhead) {
  if (overhead.is_answered_by_frontend) {
    co_await pass_gate(0);
  }
  co_await overhead_queue_.charge_overhead(overhead);
}

Task<> Endpoint::wait_for_query_admission(uint64_t size) {
  co_await pass_gate(size);
  // A source that hands the volume over answers no read.
  while (is_blocked() || (source_ && needs_ownership_)) {
    co_await device_assigned_.wait();
  }
}

Endpoint::PendingRead::PendingRead(Endpoint& owner, ByteRange read_range,
                                   std::optional<ConnectionId> origin)
    : endpoint(owner),
      range(read_range),
      connection_id(origin),
      arrival_number(owner.next_arrival_number_++) {
  endpoint.pending_reads_.push_back(*this);
}

void Endpoint::PendingRead::finish_lookup() {
  unlink();
  endpoint.pending_read_removed_.notify_all();
}

Endpoint::PendingRead* Endpoint::find_earlier_read(const Volume::Operation& operation,
                                                   uint64_t arrival_number) {
  const auto read = std::ranges::find_if(pending_reads_, [&](const PendingRead& pending) {
    return pending.arrival_number < arrival_number &&
           pending.connection_id.value_or(operation.connection_id) == operation.connection_id &&
           pending.range.offset < operation.offset + operation.size &&
           operation.offset < pending.range.offset + pending.range.size;
  });
  return read != pending_reads_.end() ? &*read : nullptr;
}

void Endpoint::sample_other_volumes(WritePayload& payload, WriteOrder& write_order) {
  if (!payload.is_mutable()) {
    write_order.sample = order_->take_sample();
    return;
  }
  if (!order_->has_peers()) {
    write_order.unsampled_write.emplace(*order_);
    if (!order_->has_peers()) {
      return;
    }
    write_order.unsampled_write.reset();
  }
  write_order.copy_task.spawn(copy_and_sample(payload, write_order));
}

// A guest can change a page after it has submitted it, and so add a dependency. The permits are
// granted in arrival order, so the first waiting write always has one.
Task<> Endpoint::copy_and_sample(WritePayload& payload, WriteOrder& write_order) {
  write_order.copy_permit = co_await copied_bytes_.acquire(payload.size());
  Buffer copy = Buffer::allocate(payload.size());
  std::span<uint8_t> remainder = copy.get_span();
  for (; remainder.size() > kCopySliceBytes; remainder = remainder.subspan(kCopySliceBytes)) {
    co_await overhead_queue_.charge_copy(kCopySliceBytes);
    payload.copy_to(remainder.first(kCopySliceBytes));
  }
  payload.copy_to(remainder);
  payload = std::move(copy);
  write_order.sample = order_->take_sample();
}

Task<> Endpoint::wait_for_admission(RequestGate::Cost cost, bool is_repeated_flush,
                                    const Volume::Operation& operation, WriteOrder& write_order) {
  const uint64_t arrival_number = next_arrival_number_;
  const bool modifies_data = operation.kind != OperationKind::Flush;
  // The operation enters both queues on arrival.
  TaskScope gate_task;
  gate_task.spawn(pass_gate(cost));
  const Semaphore::Permit permit = co_await operation_queue_.acquire();
  if (source_ && modifies_data) {
    needs_ownership_ = true;
    const absl::Cleanup clear_flag = [this] {
      needs_ownership_ = false;
      device_assigned_.notify_all();
    };
    write_arrived_->notify_all();
    while (source_) {
      co_await device_assigned_.wait();
    }
  }
  co_await gate_task.join();
  if (is_repeated_flush) {
    co_await flush_gate_.admit(0);
  }
  while (PendingRead* const read = find_earlier_read(operation, arrival_number)) {
    read->request_early_lookup();
    co_await pending_read_removed_.wait();
  }
  co_await write_order.copy_task.join();
  co_await order_->wait_until_writable(write_order.sample);
  while (is_blocked()) {
    co_await device_assigned_.wait();
  }
}

std::unexpected<Error> Endpoint::refuse_request() {
  has_refused_ = true;
  return make_error(ErrorCode::Closed, "export {} has migrated to another agent",
                    options_.export_name);
}

Task<Result<Buffer>> Endpoint::read_in_order(uint64_t offset, uint64_t size,
                                             ConnectionId connection_id, ScatterList output) {
  PendingRead pending(*this, {offset, size}, connection_id);
  if (device_ == nullptr || is_blocked() || !try_admit(size)) {
    co_await wait_for_query_admission(size);
  }
  while (const std::shared_ptr<OwnerClient> source = source_) {
    Result<Buffer> content = co_await source->read(offset, size);
    if (content || (source_ && content.error().code == ErrorCode::DataLoss)) {
      co_return content;
    }
    if (source_) {
      co_await runtime_.wait_for(device_assigned_, kForwardRetryInterval);
    }
  }
  while (is_blocked()) {
    co_await device_assigned_.wait();
  }
  if (device_ == nullptr) {
    co_return refuse_request();
  }
  StartedQuery started;
  started_queries_.push_back(started);
  co_return co_await device_->read(offset, size, &pending, output);
}

Task<Result<void>> Endpoint::submit(Volume::Operation operation) {
  const bool is_flush = operation.kind == OperationKind::Flush;
  // Every flush is logged, so each write or zeroing pays for only one.
  const bool is_repeated_flush = !std::exchange(has_unflushed_write_, !is_flush) && is_flush;
  const RequestGate::Cost cost =
      is_flush ? std::nullopt : RequestGate::Cost(operation.payload.size());
  WriteOrder write_order;
  if (!is_flush) {
    sample_other_volumes(operation.payload, write_order);
  }
  if (device_ == nullptr || is_blocked() || !is_idle(operation_queue_) ||
      (!is_flush && (!write_order.copy_task.empty() || !write_order.sample.is_saved() ||
                     find_earlier_read(operation, next_arrival_number_) != nullptr)) ||
      !(is_repeated_flush ? flush_gate_.try_admit(0) : try_admit(cost))) {
    co_await wait_for_admission(cost, is_repeated_flush, operation, write_order);
  }
  if (is_flush && source_) {
    co_return co_await flush_source();
  }
  if (device_ == nullptr) {
    // The attachment has saved all its writes.
    co_return is_flush && !has_refused_ ? Result<void>() : refuse_request();
  }
  StartedOperation started;
  const auto end_interruption = [this, &started] {
    started.unlink();
    if (std::exchange(started.is_interrupted, false)) {
      device_assigned_.notify_all();
    }
  };
  const absl::Cleanup end_on_cancellation = end_interruption;
  while (true) {
    started_operations_.push_back(started);
    const Result<void> result = co_await device_->submit(operation);
    if (result || !started.is_interrupted) {
      co_return result;
    }
    while (device_ == nullptr || &interrupted_operations_.front() != &started) {
      co_await device_assigned_.wait();
    }
    end_interruption();
  }
}

// Returns when the writes that the source has acknowledged are saved, as they are after a handover.
Task<Result<void>> Endpoint::flush_source() {
  while (const std::shared_ptr<OwnerClient> source = source_) {
    const Result<void> flushed = co_await run_with_timeout(runtime_, kForwardedFlushTimeout,
                                                           source->flush(FlushScope::Volume));
    if (flushed) {
      break;
    }
    if (source_) {
      co_await runtime_.wait_for(device_assigned_, kForwardRetryInterval);
    }
  }
  co_return Result<void>{};
}

}  // namespace firn
