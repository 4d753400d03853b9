// The worker's side of a stream that has left its event loop.
#pragma once

#include <list>
#include <memory>
#include <vector>

#include "base/units.h"
#include "runtime/offload/worker_loop.h"

namespace firn {

// Sends and receives for one stream on one worker, from the stream's arrival until it returns or
// is closed. The owner's loop calls all public functions, and the listener's.
class StreamHost : public std::enable_shared_from_this<StreamHost> {
 public:
  using Batch = BufferChain;

  class Listener {
   public:
    virtual ~Listener() = default;
    virtual void handle_received_bytes(Buffer bytes) = 0;
    virtual void handle_receive_error(Error error) = 0;
    // The bytes have left the send queue, or were discarded after a send error.
    virtual void handle_sent_bytes(size_t size) = 0;
    // The last call. `stream` is detached, and has not got the `unsent` batches.
    virtual void handle_return(std::unique_ptr<Stream> stream, std::list<Batch> unsent) = 0;
  };

  // The worker receives this far ahead of the consumer.
  static constexpr size_t kWindowBytes = kMiB;

  StreamHost(WorkerLoop& loop, Listener& listener) : loop_(loop), listener_(&listener) {}

  // `stream` is detached.
  void start(std::unique_ptr<Stream> stream);
  void send(Batch batch);
  void record_consumed_bytes(size_t size);
  // The stream returns after a later receive that finds its send queue empty.
  void recall();
  // Has no effect if the stream is returning.
  void suspend_receiving();
  // Destroys the stream. The listener is not called afterwards.
  void close();

 private:
  using Block = std::shared_ptr<uint8_t>;

  template <typename Function>
  void post_to_worker(Function function);
  template <typename Function>
  void post_to_owner(Function function);

  // These run on the worker.
  Task<> receive_until_return();
  Buffer allocate_block(Block& block);
  void return_stream();

  WorkerLoop& loop_;

  // These belong to the owner.
  Listener* listener_;
  std::list<Batch> lent_batches_;  // The worker reads their bytes.
  Buffer received_block_;          // The part that no received bytes have been taken from.
  size_t unreported_bytes_ = 0;

  // These belong to the worker.
  alignas(64) std::unique_ptr<Stream> stream_;
  size_t unconsumed_bytes_ = 0;
  size_t block_bytes_ = 0;
  TimePoint block_time_;
  bool is_recalled_ = false;
  Condition window_opened_;
  TaskScope tasks_;
};

}  // namespace firn
