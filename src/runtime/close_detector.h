// A second interface of every Stream that a Unix listener accepts.
#pragma once

namespace firn {

class CloseDetector {
 public:
  virtual ~CloseDetector() = default;
  // Whether the peer has ended the stream, even behind bytes that are still to be received. Any
  // thread may call it, beside any call of the stream. Those bytes outlast a send error.
  virtual bool has_peer_closed() const = 0;
  // Ends the incoming stream behind the bytes that the socket has, as a close by the peer does.
  // Sending continues. Any thread may call it.
  virtual void stop_receiving() const = 0;
};

}  // namespace firn
