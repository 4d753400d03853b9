#include "rpc/frame_stream.h"

#include <algorithm>
#include <cstring>

namespace firn {
namespace {

constexpr size_t kSharedBufferBytes = 96 * kKiB;
constexpr size_t kSmallFrameBytesMax = 24 * kKiB;
// Received after a large frame, so that the next header needs no receive of its own.
constexpr size_t kReadAheadBytes = 512;

}  // namespace

void FrameStream::send_frame(FrameHeader header, Buffer body, BufferChain payload) {
  header.payload_bytes = get_total_size(payload);
  Buffer encoded_header =
      send_mac_ ? encode_tagged_frame_header(header, body.get_span(), payload, *send_mac_)
                : encode_frame_header(header, body.get_span());
  total_queued_bytes_ += encoded_header.size() + body.size() + header.payload_bytes;
  stream_->send(std::move(encoded_header));
  if (!body.empty()) {
    stream_->send(std::move(body));
  }
  for (Buffer& buffer : payload) {
    if (!buffer.empty()) {
      stream_->send(std::move(buffer));
    }
  }
}

Task<Result<void>> FrameStream::fill_header() {
  reserve_buffer(kSmallFrameBytesMax);
  // Large frames come in runs, and what is received of the next one here would be copied. A
  // frame that fits the shared buffer needs only this receive.
  const size_t end_max = previous_frame_was_large_ ? end_ + kReadAheadBytes : buffer_.size();
  return fill_buffer(kFrameHeaderBytes, end_max);
}

Result<FrameHeader> FrameStream::decode_buffered_header(FrameLimits limits) const {
  return decode_frame_header(buffer_.get_span().subspan(begin_, kFrameHeaderBytes), limits,
                             get_frame_version(receive_mac_.get()));
}

Task<Result<FrameHeader>> FrameStream::peek_header(FrameLimits limits) {
  if (get_buffered_size() < kFrameHeaderBytes) {
    const Result<void> filled = co_await fill_header();
    FIRN_CO_RETURN_IF_ERROR(filled);
  }
  co_return decode_buffered_header(limits);
}

Task<Result<Frame>> FrameStream::receive_frame(FrameLimits limits) {
  if (get_buffered_size() < kFrameHeaderBytes) {
    const Result<void> filled = co_await fill_header();
    FIRN_CO_RETURN_IF_ERROR(filled);
  }
  const Result<FrameHeader> header = decode_buffered_header(limits);
  FIRN_CO_RETURN_IF_ERROR(header);
  const size_t frame_size = header->get_frame_size();
  previous_frame_was_large_ = frame_size > kSharedBufferBytes;
  const bool uses_own_buffer = frame_size > kSmallFrameBytesMax && get_buffered_size() < frame_size;
  if (get_buffered_size() < frame_size) {
    if (uses_own_buffer) {
      shared_buffer_ = buffer_;
      move_buffered_bytes(allocator_(frame_size + kReadAheadBytes));
    } else {
      reserve_buffer(frame_size);
    }
    const Result<void> filled = co_await fill_buffer(frame_size, buffer_.size());
    FIRN_CO_RETURN_IF_ERROR(filled);
  }
  Result<Frame> frame = decode_frame(buffer_.slice(begin_, frame_size), limits, receive_mac_.get());
  begin_ += frame_size;
  if (uses_own_buffer) {
    Buffer next = std::move(shared_buffer_);
    move_buffered_bytes(next.is_unique() ? next : Buffer::allocate(kSharedBufferBytes));
  }
  co_return frame;
}

void FrameStream::move_buffered_bytes(Buffer destination) {
  const size_t size = get_buffered_size();
  if (size != 0) {
    std::memmove(destination.data(), buffer_.data() + begin_, size);
  }
  buffer_ = std::move(destination);
  begin_ = 0;
  end_ = size;
}

// Makes room for `size` bytes from begin_. Restarts a buffer that no frame refers to if that is
// cheap, which keeps receives in cached memory.
void FrameStream::reserve_buffer(size_t size) {
  const bool has_room = buffer_.size() - begin_ >= size;
  if (buffer_.is_unique() && (!has_room || get_buffered_size() < kFrameHeaderBytes)) {
    move_buffered_bytes(buffer_);
  } else if (!has_room) {
    move_buffered_bytes(Buffer::allocate(kSharedBufferBytes));
  }
}

// Receives until `size` bytes are buffered, without writing beyond `end_max`.
Task<Result<void>> FrameStream::fill_buffer(size_t size, size_t end_max) {
  while (get_buffered_size() < size) {
    const size_t pending_size = receives_batches_ ? size - get_buffered_size() : 0;
    const Result<size_t> received_size =
        co_await stream_->receive_batch(buffer_.slice(end_, end_max - end_), pending_size);
    FIRN_CO_RETURN_IF_ERROR(received_size);
    end_ += *received_size;
    last_receive_time_ = clock_.get_time();
    receive_callback_();
  }
  co_return Result<void>{};
}

}  // namespace firn
