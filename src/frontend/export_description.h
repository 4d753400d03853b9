// What an agent knows about an export before its volume has resumed.
#pragma once

#include <string>

#include "base/codec.h"
#include "base/frontend_protocol.h"

namespace firn {

// The holder keeps it for the next agent, which may be of another release.
struct ExportDescription {
  static constexpr uint32_t kVersion = 1;

  uint32_t version = kVersion;
  FrontendProtocol protocol = FrontendProtocol::Nbd;
  std::string volume_name;
  std::string serial;  // Of a vhost-user-blk disk. The guest sees up to 20 bytes.
  std::string socket_path;
  uint64_t socket_inode = 0;  // Of the file that the kept listener is bound to.
  uint32_t max_connections = 1;
  uint64_t size_bytes = 0;
  bool is_read_only = false;
  FIRN_FIELDS(version, protocol, volume_name, serial, socket_path, socket_inode, max_connections,
              size_bytes, is_read_only)
  FIRN_ADDED_FIELDS()
};

}  // namespace firn
