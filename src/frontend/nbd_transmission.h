// The transmission phase of one NBD connection.
#pragma once

#include "frontend/block_device.h"
#include "frontend/nbd_protocol.h"
#include "runtime/memory_pool.h"
#include "runtime/stream_reader.h"

namespace firn::nbd {

// Limits per connection. At a limit the connection receives no further request.
inline constexpr uint64_t kRequestCountMax = 512;
inline constexpr uint64_t kWriteBytesInFlightMax = 2 * kRequestBytesMax;
inline constexpr uint64_t kReadBytesInFlightMax = 2 * kRequestBytesMax;
inline constexpr uint64_t kQueuedReplyBytesMax = 8 * kMiB;
// The allocations of a queued reply take up to 256 bytes.
inline constexpr uint64_t kQueuedReplyCountMax = kQueuedReplyBytesMax / 256;

inline constexpr size_t kReceiveBufferBytes = 256 * kKiB;
inline constexpr size_t kBlockStatusRunCountMax = 8192;

// What the server knows about the sockets of an export, as one connection needs it.
class PeerMonitor {
 public:
  virtual ~PeerMonitor() = default;
  // Whether the client can send nothing beyond the bytes that the socket already has.
  virtual bool has_peer_closed() = 0;
  // Whether a connection that has closed before this one may still start a write, trim or flush.
  virtual bool has_closed_predecessor() = 0;
  virtual Task<> wait_for_closed_predecessors() = 0;
  // The writes, trims and flushes before NBD_CMD_DISC have started.
  virtual void record_disconnect() = 0;
};

// Starts the requests of one connection on a BlockDevice in arrival order, and replies to each when
// it completes. Destroying it cancels the outstanding requests, newest first.
class Transmission : private DeviceConnection {
 public:
  // `reader` reads from `stream`.
  Transmission(Clock& clock, Stream& stream, StreamReader& reader, PeerMonitor& monitor,
               BlockDevice& device, const Session& session,
               std::shared_ptr<MemoryBudget> memory_budget)
      : clock_(clock),
        stream_(stream),
        reader_(reader),
        monitor_(monitor),
        device_(device),
        session_(session),
        payload_memory_(clock, std::move(memory_budget), OverdraftKind::ReceivedPayload) {}

  // Succeeds when the requests before NBD_CMD_DISC have started. Fails when the peer closes the
  // stream without it, or violates the framing.
  Task<Result<void>> receive_requests();
  // Returns when the replies to all received requests are queued on the stream.
  Task<> finish_requests() { return requests_.join(); }
  // If receive_requests() has failed only because the stream returned no more bytes: the received
  // part of the next request.
  const std::optional<Buffer>& get_partial_request() const { return partial_request_; }

 private:
  struct Usage {
    uint64_t request_count = 0;
    uint64_t write_bytes = 0;
    uint64_t read_bytes = 0;
  };

  static Usage get_usage(const Request& request);
  bool has_capacity(const Request& request) const;
  bool has_reply_capacity();
  bool may_start(const Request& request);
  Task<MemoryPool::Reservation> wait_for_turn(Request request, uint64_t memory_bytes);
  // Returns nothing if the peer closes first.
  Task<std::optional<MemoryPool::Reservation>> wait_for_turn_or_close(Request request,
                                                                      uint64_t memory_bytes);
  Task<Result<Buffer>> receive_payload_in_parts(Request request,
                                                MemoryBudget::Overdraft& overdraft);
  Task<Result<void>> receive_remaining_requests(Request first_request);
  // Returns an empty buffer.
  Task<Result<Buffer>> discard_payload(uint64_t size);
  void start_request(const Request& request, Buffer payload, MemoryPool::Reservation memory);
  Task<> execute_request(Request request, Buffer payload, MemoryPool::Reservation memory);
  Task<Result<void>> start_operation(const Request& request, Buffer payload);
  Task<Result<void>> serve_read(const Request& request);
  Task<Result<void>> serve_block_status(const Request& request);
  void send_error(uint64_t cookie, Status status, std::string_view message);

  Clock& clock_;
  Stream& stream_;
  StreamReader& reader_;
  PeerMonitor& monitor_;
  BlockDevice& device_;
  Session session_;
  Usage usage_;
  std::optional<Buffer> partial_request_;
  MemoryPool payload_memory_;
  uint64_t bytes_since_payload_ = 0;  // Received after the latest valid write.
  uint64_t queued_reply_count_ = 0;   // At least those that are queued or still to come.
  Condition request_finished_;
  TaskScope requests_;
};

}  // namespace firn::nbd
