// One end of a simulated connection. Packets in flight keep it alive after its Stream is destroyed.
#pragma once

#include <deque>
#include <memory>

#include "runtime/send_queue.h"
#include "simulation/sim/process.h"

namespace firn::sim {

class World;

class Socket : public Signal, public std::enable_shared_from_this<Socket> {
 public:
  explicit Socket(Process& process);

  static std::pair<std::shared_ptr<Socket>, std::shared_ptr<Socket>> create_pair(Process& client,
                                                                                 Process& server);
  // Destroying the stream closes the socket.
  std::unique_ptr<Stream> create_stream(std::string peer_process_id = "unknown");
  Host& get_host() const { return process_.get_host(); }
  // Fails this end now, and the other end when the reset packet arrives.
  void reset();

 private:
  class SocketStream;

  void schedule_transmission();
  void transmit_queued_bytes();
  Task<> transmit_in_job();
  void finish_transmission();
  size_t get_free_capacity() const;
  // A SendQueue::Writer.
  ssize_t write_parts(std::span<const ByteSpan> parts);
  // An empty segment marks the end of the stream.
  void transmit_segment(Buffer segment);
  void handle_segment_arrival();
  size_t consume_segments(std::span<uint8_t> destination);
  void send_reset();
  void handle_reset();
  void assign_close_number();
  void close();

  Process& process_;
  World& world_;
  Host* peer_host_ = nullptr;
  std::shared_ptr<Socket> peer_;  // Null after close() or a reset.
  SendQueue send_queue_;
  bool is_transmission_scheduled_ = false;
  std::shared_ptr<Signal> sent_ = std::make_shared<Signal>();
  // Sent by the peer and not yet consumed. The first `arrived_count_` are readable.
  std::deque<Buffer> segments_;
  size_t arrived_count_ = 0;
  size_t unconsumed_bytes_ = 0;
  bool has_stopped_receiving_ = false;
  uint64_t close_number_ = UINT64_MAX;  // See CloseDetector.
  bool has_peer_lost_power_ = false;    // Segments that had not arrived are never retransmitted.
  std::weak_ptr<Socket> sender_;        // The peer, for resets after close().
  TaskScope send_job_;
};

}  // namespace firn::sim
