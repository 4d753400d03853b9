#include "rpc/server_connection.h"

#include <spdlog/spdlog.h>

#include "rpc/connection_limits.h"
#include "rpc/request_memory.h"
#include "rpc/serial_client_detector.h"

namespace firn {
namespace {

// Shared with its running handlers.
class ServerConnection : public std::enable_shared_from_this<ServerConnection> {
 public:
  ServerConnection(Runtime& runtime, HandlerTable& table, std::unique_ptr<FrameStream> stream,
                   RpcSession session)
      : runtime_(runtime), table_(table), stream_(std::move(stream)), session_(std::move(session)) {
    stream_->set_receive_callback([this] { send_pong_if_silent(); });
    stream_->set_allocator(table.request_allocator);
    stream_->enable_batches();
    if (table.limits.memory != nullptr) {
      charges_ = std::make_shared<RequestMemory::Connection>();
      charges_->memory = table.limits.memory->shared_from_this();
    }
  }

  Task<> run() {
    TaskScope tasks;
    tasks.spawn(receive_until_failure());
    TimePoint previous_receive_time = stream_->get_last_receive_time();
    uint64_t previous_sent_bytes = stream_->get_sent_bytes();
    while (!failed_) {
      co_await runtime_.wait_for(failure_, kRpcServerIdleTimeout);
      // After a pause of this process, pending input counts.
      co_await runtime_.yield();
      if (stream_->get_last_receive_time() == previous_receive_time &&
          stream_->get_sent_bytes() == previous_sent_bytes) {
        break;
      }
      previous_receive_time = stream_->get_last_receive_time();
      previous_sent_bytes = stream_->get_sent_bytes();
    }
    tasks.cancel();
    stream_.reset();
  }

 private:
  using Charge = std::unique_ptr<RequestMemory::Charge>;

  Task<> receive_until_failure() {
    const Result<void> result = co_await receive_requests();
    if (!has_error_code(result, ErrorCode::Closed) &&
        !has_error_code(result, ErrorCode::Unavailable)) {
      spdlog::warn("closing an RPC connection: {}", result.error().message);
    }
    failed_ = true;
    failure_.notify_all();
  }

  // Returns only errors.
  Task<Result<void>> receive_requests() {
    while (true) {
      if (is_at_handler_limit() ||
          stream_->get_stream().get_queued_bytes() > table_.limits.queued_reply_bytes_max) {
        const Result<void> resumed = co_await wait_until_below_limits();
        FIRN_CO_RETURN_IF_ERROR(resumed);
      }
      Result<Charge> charge;
      if (charges_) {
        charge = co_await charge_next_frame();
        FIRN_CO_RETURN_IF_ERROR(charge);
      }
      Result<Frame> frame = co_await stream_->receive_frame(table_.limits.frame);
      FIRN_CO_RETURN_IF_ERROR(frame);
      const FrameType type = frame->header.type;
      if (type == FrameType::Request) {
        FIRN_CO_RETURN_IF_ERROR(session_.verify_client());
        dispatch_request(std::move(*frame), std::move(*charge));
      } else if (type == FrameType::ClientProof) {
        session_.set_client_proofs(frame->message.fields);
      } else if (type == FrameType::Ping) {
        send_pong();
      } else {
        co_return make_error(ErrorCode::Corrupt, "unexpected frame: type={}",
                             std::to_underlying(type));
      }
    }
  }

  bool is_at_handler_limit() const {
    return running_handler_count_ >= kRpcConnectionHandlerCountMax ||
           running_request_bytes_ >= kRpcConnectionRequestBytesMax;
  }

  // On a slow link, the client's pings are queued behind its requests.
  void send_pong_if_silent() {
    const TimePoint now = stream_->get_last_receive_time();
    if (!unanswered_input_time_) {
      unanswered_input_time_ = now;
    } else if (now - *unanswered_input_time_ >= kRpcKeepaliveInterval) {
      send_pong();
    }
  }

  // Pings are not read meanwhile, so the client gets pongs without asking.
  Task<Result<void>> wait_until_below_limits() {
    while (true) {
      const Result<void> sent =
          co_await stream_->get_stream().wait_until_sent(table_.limits.queued_reply_bytes_max);
      if (!sent || !is_at_handler_limit()) {
        co_return sent;
      }
      co_await runtime_.wait_for(handler_finished_, kRpcKeepaliveInterval);
      if (is_at_handler_limit()) {
        send_pong();
      }
    }
  }

  // Returns null if the frame needs no charge. Sends pongs like wait_until_below_limits().
  Task<Result<Charge>> charge_next_frame() {
    const Result<FrameHeader> header = co_await stream_->peek_header(table_.limits.frame);
    FIRN_CO_RETURN_IF_ERROR(header);
    RequestMemory& memory = *charges_->memory;
    const uint64_t bytes = memory.estimate_bytes(*header);
    if (bytes == 0) {
      co_return Charge();
    }
    while (!memory.request_bytes(*charges_, bytes)) {
      send_pong();
      const Result<void> sent =
          co_await stream_->get_stream().wait_until_sent(table_.limits.queued_reply_bytes_max);
      FIRN_CO_RETURN_IF_ERROR(sent);
      if (!memory.request_bytes(*charges_, bytes)) {
        co_await runtime_.wait_for(charges_->charge_ended, kRpcKeepaliveInterval);
      }
    }
    co_return std::make_unique<RequestMemory::Charge>(charges_, bytes);
  }

  void send_pong() {
    unanswered_input_time_.reset();
    stream_->send_frame({.type = FrameType::Pong});
  }

  void dispatch_request(Frame frame, Charge charge) {
    const FrameHeader& header = frame.header;
    const auto entry = table_.handlers.find(header.method);
    if (entry == table_.handlers.end()) {
      send_reply(header, make_error(ErrorCode::UnsupportedVersion,
                                    "unknown RPC method {}; check the role and the release of the "
                                    "process at this address",
                                    header.method));
    } else if (table_.running_count >= table_.limits.handler_count_max ||
               table_.running_request_bytes >= table_.limits.request_bytes_max) {
      send_reply(header, make_error(ErrorCode::Busy, "the server is running {} requests",
                                    table_.running_count));
    } else {
      table_.tasks.spawn(run_handler(shared_from_this(), header,
                                     entry->second(std::move(frame.message)), std::move(charge)));
    }
  }

  Task<> run_handler([[maybe_unused]] std::shared_ptr<ServerConnection> self, FrameHeader header,
                     Task<Result<Message<Buffer>>> handler, Charge charge) {
    serial_client_.record_request(header.get_frame_size(), running_handler_count_ == 0,
                                  stream_->get_last_receive_time());
    ++running_handler_count_;
    ++table_.running_count;
    running_request_bytes_ += header.get_frame_size();
    table_.running_request_bytes += header.get_frame_size();
    Result<Message<Buffer>> reply = co_await handler;
    --running_handler_count_;
    --table_.running_count;
    running_request_bytes_ -= header.get_frame_size();
    table_.running_request_bytes -= header.get_frame_size();
    handler_finished_.notify_all();
    if (charge && reply && !reply->payload.empty()) {
      reply->payload = RequestMemory::attach_charge(std::move(reply->payload), std::move(charge));
    }
    if (stream_ != nullptr) {
      send_reply(header, std::move(reply));
      if (running_handler_count_ == 0 && serial_client_.record_reply(runtime_.get_time())) {
        runtime_.expect_completion(SerialClientDetector::kGapMax);
      }
    }
  }

  void send_reply(const FrameHeader& request, Result<Message<Buffer>> reply) {
    if (request.call_id == kNotificationCallId) {
      return;
    }
    if (reply) {
      if (const Result<void> valid =
              validate_frame_sizes(reply->fields.size(), reply->payload.size());
          !valid) {
        reply = forward_error(valid);
      }
    }
    unanswered_input_time_.reset();
    const FrameHeader header{.type = reply ? FrameType::Reply : FrameType::Error,
                             .call_id = request.call_id,
                             .method = request.method};
    if (reply) {
      stream_->send_frame(header, std::move(reply->fields), {std::move(reply->payload)});
    } else {
      stream_->send_frame(header, encode_error(reply.error()));
    }
  }

  Runtime& runtime_;
  HandlerTable& table_;
  std::unique_ptr<FrameStream> stream_;  // Null once the connection is closed.
  RpcSession session_;
  std::shared_ptr<RequestMemory::Connection> charges_;  // Null without RpcServerLimits::memory.
  size_t running_handler_count_ = 0;
  size_t running_request_bytes_ = 0;
  // When the first bytes arrived since a frame was last sent.
  std::optional<TimePoint> unanswered_input_time_;
  SerialClientDetector serial_client_;
  bool failed_ = false;
  Condition failure_;
  Condition handler_finished_;
};

}  // namespace

Task<> serve_connection(Runtime& runtime, HandlerTable& table, std::unique_ptr<FrameStream> stream,
                        RpcSession session) {
  const auto connection =
      std::make_shared<ServerConnection>(runtime, table, std::move(stream), std::move(session));
  co_await connection->run();
}

}  // namespace firn
