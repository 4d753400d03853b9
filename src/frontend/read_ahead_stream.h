// Finds the end of a stream behind bytes that its reader does not accept yet.
#pragma once

#include <deque>
#include <memory>
#include <optional>

#include "base/units.h"
#include "runtime/runtime.h"

namespace firn {

class ReadAheadStream final : public Stream {
 public:
  // A peer that has closed has left at most its socket buffer, which is smaller.
  static constexpr size_t kReadAheadBytesMax = 16 * kMiB;

  explicit ReadAheadStream(std::unique_ptr<Stream> base) : base_(std::move(base)) {}

  // Receives in the background until the next receive(), the end of the stream or the limit. Does
  // nothing during a receive().
  void start_read_ahead();
  // Returns true if reading ahead has reached the end of the stream or an error.
  bool has_peer_closed() const { return end_.has_value(); }

  Task<Result<size_t>> receive(Buffer destination) override;
  Task<Buffer> take_received_bytes(size_t size_max) override;
  void send(Buffer bytes) override { base_->send(std::move(bytes)); }
  size_t get_queued_bytes() const override { return base_->get_queued_bytes(); }
  Task<Result<void>> wait_until_sent(size_t queued_bytes_max) override {
    return base_->wait_until_sent(queued_bytes_max);
  }

 private:
  Task<> read_ahead();

  std::unique_ptr<Stream> base_;
  std::deque<Buffer> chunks_;
  size_t buffered_bytes_ = 0;
  std::optional<Error> end_;
  bool is_receiving_ = false;
  bool is_read_ahead_requested_ = false;
  Condition received_;
  TaskScope tasks_;
};

}  // namespace firn
