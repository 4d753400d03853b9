// The server side of the fixed newstyle handshake of one connection.
#pragma once

#include <functional>
#include <string>

#include "frontend/nbd_protocol.h"
#include "runtime/stream_reader.h"

namespace firn::nbd {

inline constexpr uint32_t kOptionCountMax = 64;
inline constexpr uint32_t kOptionDataBytesMax = 64 * kKiB;

struct HandshakeOptions {
  std::string export_name;
  std::string export_alias;  // If not empty, also accepted.
  bool multiple_connections = false;
  std::function<uint64_t()> get_export_size;
  bool read_only = false;
  const DirtyBitmap* dirty_bitmap = nullptr;
  // Called when the client selects the export. On success the transmission phase begins; the
  // message of an error is sent to the client.
  std::function<Task<Result<void>>()> admit_connection;
};

// Returns when the transmission phase begins. After an error, the caller sends what is queued on
// `stream` and closes it. Never reveals the export name. `reader` reads from `stream`.
Task<Result<Session>> negotiate_session(Stream& stream, StreamReader& reader,
                                        const HandshakeOptions& options);

}  // namespace firn::nbd
