// TLS 1.3 over a Stream, authenticated by a pre-shared key, with an ephemeral key exchange.
// After the handshake it sends OCB records instead of those of TLS, if both sides offer them.
#pragma once

#include <memory>

#include "base/units.h"
#include "runtime/runtime.h"

namespace firn {

enum class TlsRole : uint8_t { Client, Server };

struct TlsOptions {
  TlsRole role = TlsRole::Client;
  Buffer shared_key;  // 32 bytes.
  // RFC 8446, section 5.5, allows about 2^24.5 records under one AES-GCM key.
  uint64_t records_per_key_max = 1 << 23;
  bool offers_ocb_records = true;  // Release 77667fd does not.
};

// The end of the stream is not authenticated, so the protocol above
// must delimit its messages.
class TlsStream : public Stream {
 public:
  static std::unique_ptr<TlsStream> create(std::unique_ptr<Stream> base, TlsOptions options);
  // Must succeed before any other call. Has no timeout.
  virtual Task<Result<void>> run_handshake() = 0;
};

}  // namespace firn
