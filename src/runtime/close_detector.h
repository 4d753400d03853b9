// A second interface of every Stream that a Unix listener accepts.
#pragma once

#include <cstdint>

namespace firn {

class CloseDetector {
 public:
  static constexpr uint64_t kOpen = UINT64_MAX;

  virtual ~CloseDetector() = default;
  // Whether the peer has ended the stream, even behind bytes that are still to be received. Any
  // thread may call it, beside any call of the stream. Those bytes outlast a send error.
  virtual bool has_peer_closed() const = 0;
  // Numbers the streams of a listener in the order in which their peers have closed. kOpen until
  // then. Only the listener's thread may call it.
  virtual uint64_t get_close_number() const = 0;
  // Ends the incoming stream behind the bytes that the socket has, as a close by the peer does.
  // Sending continues. Any thread may call it.
  virtual void stop_receiving() const = 0;
};

}  // namespace firn
