// Sends and receives frames on a Stream.
#pragma once

#include <functional>
#include <memory>

#include "rpc/frame.h"
#include "runtime/runtime.h"

namespace firn {

// Small frames share a receive buffer, so that one receive yields many. A large frame is received
// directly into a buffer of its own, unlike with StreamReader, whose read-ahead would be copied.
class FrameStream {
 public:
  FrameStream(const Clock& clock, std::unique_ptr<Stream> stream)
      : clock_(clock), stream_(std::move(stream)), last_receive_time_(clock.get_time()) {}

  // Queues a frame without copying `body` or `payload`, whose sizes must be within FrameLimits.
  void send_frame(FrameHeader header, Buffer body = {}, BufferChain payload = {});
  // One receive at a time. After an error or a cancellation, receive no further frame.
  Task<Result<Frame>> receive_frame(FrameLimits limits = {});
  // Returns the unverified header of the frame that receive_frame() returns next.
  Task<Result<FrameHeader>> peek_header(FrameLimits limits);

  // Tags every later frame with `send_key`, and requires a tag under `receive_key` on every later
  // frame that it returns.
  void enable_tags(ByteSpan send_key, ByteSpan receive_key) {
    send_mac_ = std::make_unique<FrameMac>(send_key);
    receive_mac_ = std::make_unique<FrameMac>(receive_key);
  }

  // `callback` runs whenever bytes arrive, after get_last_receive_time() has changed.
  void set_receive_callback(std::function<void()> callback) {
    receive_callback_ = std::move(callback);
  }

  // `allocator` provides the buffers of large frames, of exactly the size that it is passed.
  void set_allocator(std::function<Buffer(size_t)> allocator) { allocator_ = std::move(allocator); }

  // Uses Stream::receive_batch for the rest of a frame. That saves CPU time, and delays the frame
  // by the time to copy and decrypt it (journal/server-data-path.md).
  void enable_batches() { receives_batches_ = true; }

  // Replaces the stream with `wrap(stream)`, and returns the wrapper.
  template <typename Wrap>
  auto& wrap_stream(Wrap wrap) {
    auto wrapper = wrap(std::move(stream_));
    auto& result = *wrapper;
    stream_ = std::move(wrapper);
    return result;
  }

  // The bytes that were received but not yet returned in a frame.
  size_t get_buffered_size() const { return end_ - begin_; }
  Stream& get_stream() { return *stream_; }
  // When a byte last arrived, even if its frame is incomplete.
  TimePoint get_last_receive_time() const { return last_receive_time_; }
  // The bytes that have left the send queue.
  uint64_t get_sent_bytes() const { return total_queued_bytes_ - stream_->get_queued_bytes(); }

 private:
  void move_buffered_bytes(Buffer destination);
  void reserve_buffer(size_t size);
  Task<Result<void>> fill_header();
  Result<FrameHeader> decode_buffered_header(FrameLimits limits) const;
  Task<Result<void>> fill_buffer(size_t size, size_t end_max);

  const Clock& clock_;
  std::unique_ptr<Stream> stream_;
  std::unique_ptr<FrameMac> send_mac_;
  std::unique_ptr<FrameMac> receive_mac_;
  Buffer shared_buffer_;  // Set aside while buffer_ holds a large frame.
  Buffer buffer_;
  size_t begin_ = 0;
  size_t end_ = 0;
  bool previous_frame_was_large_ = false;
  bool receives_batches_ = false;
  TimePoint last_receive_time_;
  std::function<void()> receive_callback_ = [] {};
  std::function<Buffer(size_t)> allocator_ = Buffer::allocate;
  uint64_t total_queued_bytes_ = 0;
};

}  // namespace firn
