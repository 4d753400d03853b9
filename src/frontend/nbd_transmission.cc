#include "frontend/nbd_transmission.h"

#include <algorithm>
#include <deque>

namespace firn::nbd {
namespace {

// For both contexts.
constexpr uint64_t kBlockStatusReplyBytesMax = 2 * kBlockStatusRunCountMax * 2 * sizeof(uint32_t);
constexpr size_t kReplyBatchBytes = 16 * kSimpleReplyBytes;
constexpr Duration kClosePollInterval = 20ms;

bool is_modification(const Request& request) {
  return request.command != Command::Read && request.command != Command::BlockStatus;
}

// Takes ownership of `bytes`, so that the reader can reuse its buffer afterwards.
Result<Request> consume_request_header(Result<Buffer> bytes) {
  FIRN_RETURN_IF_ERROR(bytes);
  return decode_request(bytes->get_span());
}

}  // namespace

Task<Result<void>> Transmission::receive_requests() {
  while (true) {
    Result<Buffer> header = co_await reader_.read(kRequestHeaderBytes);
    if (!header) {
      partial_request_ = reader_.get_unread_bytes();
    }
    const Result<Request> request = consume_request_header(std::move(header));
    FIRN_CO_RETURN_IF_ERROR(request);
    if (request->command == Command::Disconnect) {
      monitor_.record_disconnect();
      co_return Result<void>();
    }
    const auto valid = validate_request(*request, session_);
    const uint64_t payload_size = get_usage(*request).write_bytes;
    bytes_since_payload_ += kRequestHeaderBytes + payload_size;
    // A payload also retains the other requests and the unused end of its receive buffer.
    const uint64_t memory_bytes =
        valid && payload_size != 0
            ? payload_size + std::min(std::exchange(bytes_since_payload_, 0), kReceiveBufferBytes)
            : 0;
    std::optional<MemoryPool::Reservation> memory = MemoryPool::Reservation();
    if (!may_start(*request) || (memory_bytes != 0 && payload_memory_.must_wait(memory_bytes))) {
      memory = co_await wait_for_turn_or_close(*request, memory_bytes);
    } else if (memory_bytes != 0) {
      memory = co_await payload_memory_.reserve(memory_bytes);
    }
    if (!memory) {
      co_return co_await receive_remaining_requests(*request);
    }
    Result<Buffer> payload;
    if (MemoryBudget::Overdraft* const overdraft = memory->get_overdraft()) {
      payload = co_await receive_payload_in_parts(*request, *overdraft);
      FIRN_CO_RETURN_IF_ERROR(payload);
    } else if (payload_size != 0) {
      Task<Result<Buffer>> receiving =
          valid ? reader_.read(payload_size) : discard_payload(payload_size);
      payload = co_await receiving;
      if (!payload && valid) {
        partial_request_ =
            concatenate_buffers({encode_request(*request), reader_.get_unread_bytes()});
      }
      FIRN_CO_RETURN_IF_ERROR(payload);
    }
    if (!valid) {
      const RequestOverhead overhead{.is_answered_by_frontend = true};
      co_await device_.charge_overhead(overhead);
    }
    start_request(*request, std::move(*payload), std::move(*memory));
    // The client prepares its next requests while the remainder of this batch is served.
    if (const size_t size = stream_.get_queued_bytes(); size != 0 && size % kReplyBatchBytes == 0) {
      co_await clock_.yield();
    }
  }
}

// The pages of `payload` take memory only when they are written, so other volumes can use the rest
// of the overdraft while the client stalls.
Task<Result<Buffer>> Transmission::receive_payload_in_parts(Request request,
                                                            MemoryBudget::Overdraft& overdraft) {
  Buffer payload = Buffer::allocate(request.size);
  for (size_t size = 0;;) {
    while (!overdraft.try_continue(size, size == payload.size(), clock_.get_time()) &&
           !monitor_.has_peer_closed()) {
      co_await clock_.sleep_for(MemoryBudget::kPollInterval);
    }
    if (size == payload.size()) {
      co_return payload;
    }
    const Result<Buffer> part =
        co_await reader_.read(std::min(payload.size() - size, kReceiveBufferBytes));
    if (!part) {
      partial_request_ = concatenate_buffers(
          {encode_request(request), payload.slice(0, size), reader_.get_unread_bytes()});
      co_return part;
    }
    copy_bytes(part->get_span(), payload.data() + size);
    size += part->size();
  }
}

// The socket's buffer bounds what a closed peer has left. Only its end shows whether the client
// expects these requests and the waiting ones to finish.
Task<Result<void>> Transmission::receive_remaining_requests(Request first_request) {
  std::deque<std::pair<Request, Buffer>> remaining;
  for (Result<Request> request = first_request; request->command != Command::Disconnect;) {
    const uint64_t payload_size = get_usage(*request).write_bytes;
    Task<Result<Buffer>> receiving = validate_request(*request, session_)
                                         ? reader_.read(payload_size)
                                         : discard_payload(payload_size);
    Result<Buffer> payload = co_await receiving;
    FIRN_CO_RETURN_IF_ERROR(payload);
    remaining.emplace_back(*request, std::move(*payload));
    Result<Buffer> header = co_await reader_.read(kRequestHeaderBytes);
    request = consume_request_header(std::move(header));
    FIRN_CO_RETURN_IF_ERROR(request);
  }
  // Other connections wait for the modifications, so those do not wait for the client to read.
  co_await monitor_.wait_for_closed_predecessors();
  for (auto& [request, payload] : remaining) {
    if (is_modification(request)) {
      while (!has_capacity(request)) {
        co_await request_finished_.wait();
      }
      start_request(request, std::move(payload), {});
    }
  }
  monitor_.record_disconnect();
  for (const auto& entry : remaining) {
    if (!is_modification(entry.first)) {
      co_await wait_for_turn(entry.first, 0);
      start_request(entry.first, {}, {});
    }
  }
  co_return Result<void>();
}

bool Transmission::may_start(const Request& request) {
  return has_reply_capacity() && has_capacity(request) &&
         !(is_modification(request) && monitor_.has_closed_predecessor());
}

Task<MemoryPool::Reservation> Transmission::wait_for_turn(Request request, uint64_t memory_bytes) {
  if (!has_reply_capacity()) {
    // A send error discards the replies. The requests before NBD_CMD_DISC must still finish.
    co_await stream_.wait_until_sent(
        queued_reply_count_ > kQueuedReplyCountMax ? 0 : kQueuedReplyBytesMax);
  }
  while (!has_capacity(request)) {
    co_await request_finished_.wait();
  }
  if (is_modification(request)) {
    co_await monitor_.wait_for_closed_predecessors();
  }
  MemoryPool::Reservation memory;
  if (memory_bytes != 0) {
    memory = co_await payload_memory_.reserve(memory_bytes);
  }
  co_return memory;
}

Task<std::optional<MemoryPool::Reservation>> Transmission::wait_for_turn_or_close(
    Request request, uint64_t memory_bytes) {
  std::optional<MemoryPool::Reservation> memory;
  Condition finished;
  TaskScope scope;
  scope.spawn(store_result(wait_for_turn(request, memory_bytes), memory, finished));
  while (!memory && !monitor_.has_peer_closed()) {
    co_await clock_.wait_for(finished, kClosePollInterval);
  }
  co_return memory;
}

void Transmission::start_request(const Request& request, Buffer payload,
                                 MemoryPool::Reservation memory) {
  ++queued_reply_count_;
  if (const auto valid = validate_request(request, session_); !valid) {
    send_error(request.cookie, valid.error().status, valid.error().message);
  } else {
    // spawn() runs the request until the device suspends it, which preserves the arrival order.
    requests_.spawn(execute_request(request, std::move(payload), std::move(memory)));
  }
}

Transmission::Usage Transmission::get_usage(const Request& request) {
  switch (request.command) {
    case Command::Write:
      return {.request_count = 1, .write_bytes = request.size};
    case Command::Read:
      return {.request_count = 1, .read_bytes = request.size};
    case Command::BlockStatus:
      return {.request_count = 1, .read_bytes = kBlockStatusReplyBytesMax};
    default:
      return {.request_count = 1};
  }
}

bool Transmission::has_capacity(const Request& request) const {
  const Usage required = get_usage(request);
  return (usage_.request_count + required.request_count <= kRequestCountMax &&
          usage_.write_bytes + required.write_bytes <= kWriteBytesInFlightMax &&
          usage_.read_bytes + required.read_bytes <= kReadBytesInFlightMax) ||
         !validate_request(request, session_);
}

bool Transmission::has_reply_capacity() {
  const uint64_t queued_bytes = stream_.get_queued_bytes();
  queued_reply_count_ =
      std::min(queued_reply_count_, usage_.request_count + (queued_bytes / kSimpleReplyBytes));
  return queued_bytes <= kQueuedReplyBytesMax && queued_reply_count_ <= kQueuedReplyCountMax;
}

Task<Result<Buffer>> Transmission::discard_payload(uint64_t size) {
  while (size != 0) {
    const Result<Buffer> part = co_await reader_.read(std::min(size, kReceiveBufferBytes));
    FIRN_CO_RETURN_IF_ERROR(part);
    size -= part->size();
  }
  co_return Buffer();
}

Task<> Transmission::execute_request(Request request, Buffer payload,
                                     MemoryPool::Reservation /*memory*/) {
  const Usage usage = get_usage(request);
  usage_.request_count += usage.request_count;
  usage_.write_bytes += usage.write_bytes;
  usage_.read_bytes += usage.read_bytes;

  Task<Result<void>> operation = start_operation(request, std::move(payload));
  const Result<void> result = co_await operation;
  if (!result) {
    send_error(request.cookie, convert_error_code(result.error().code), result.error().message);
  } else if (usage.read_bytes == 0) {  // Operations that return data send their own reply.
    stream_.send(encode_simple_reply({.cookie = request.cookie}));
  }

  usage_.request_count -= usage.request_count;
  usage_.write_bytes -= usage.write_bytes;
  usage_.read_bytes -= usage.read_bytes;
  request_finished_.notify_all();
}

Task<Result<void>> Transmission::start_operation(const Request& request, Buffer payload) {
  const bool flush = (request.flags & kFlagFua) != 0;
  switch (request.command) {
    case Command::Read:
      return serve_read(request);
    case Command::BlockStatus:
      return serve_block_status(request);
    case Command::Write:
      return device_.write(request.offset, std::move(payload), flush, this);
    case Command::Trim:
    case Command::WriteZeroes:
      // NO_HOLE changes nothing: a log never overwrites in place, so no space can be reserved.
      return device_.write_zeroes(request.offset, request.size, flush, this);
    default:
      FIRN_CHECK(request.command == Command::Flush);
      return device_.flush(this);
  }
}

// The reply is one chunk, which satisfies NBD_CMD_FLAG_DF.
Task<Result<void>> Transmission::serve_read(const Request& request) {
  Result<Buffer> data =
      co_await device_.read_in_order(request.offset, request.size, this, ScatterList());
  FIRN_CO_RETURN_IF_ERROR(data);
  FIRN_CHECK(data->size() == request.size);
  stream_.send(session_.structured_replies ? encode_data_chunk_prefix(request)
                                           : encode_simple_reply({.cookie = request.cookie}));
  stream_.send(std::move(*data));
  co_return Result<void>();
}

Task<Result<void>> Transmission::serve_block_status(const Request& request) {
  const size_t run_count_max = (request.flags & kFlagRequestOne) != 0 ? 1 : kBlockStatusRunCountMax;
  for (const uint32_t context_id : {kAllocationContextId, kDirtyBitmapContextId}) {
    const bool is_bitmap = context_id == kDirtyBitmapContextId;
    if (is_bitmap ? session_.dirty_bitmap_context : session_.allocation_context) {
      auto query = is_bitmap
                       ? device_.get_dirty_bitmap()->get_dirty_runs(request.offset, request.size)
                       : device_.get_allocation(request.offset, request.size, run_count_max);
      const Result<std::vector<AllocationRun>> runs = co_await query;
      FIRN_CO_RETURN_IF_ERROR(runs);
      FIRN_CHECK(!runs->empty());
      stream_.send(encode_block_status_chunk(
          request.cookie, context_id, std::span(*runs).first(std::min(runs->size(), run_count_max)),
          /*is_last=*/is_bitmap || !session_.dirty_bitmap_context));
    }
  }
  co_return Result<void>();
}

void Transmission::send_error(uint64_t cookie, Status status, std::string_view message) {
  stream_.send(session_.structured_replies ? encode_error_chunk(cookie, status, message)
                                           : encode_simple_reply({status, cookie}));
}

}  // namespace firn::nbd
