// A second interface of every Stream that a Unix listener accepts.
#pragma once

namespace firn {

class CloseDetector {
 public:
  virtual ~CloseDetector() = default;
  // Whether the peer has ended the stream, even behind bytes that are still to be received. Any
  // thread may call it, beside any call of the stream. Those bytes outlast a send error.
  virtual bool has_peer_closed() const = 0;
};

}  // namespace firn
