// Requests that move an attachment between agents. All are safe to repeat and to interrupt.
#pragma once

#include "base/checksum.h"
#include "rpc/control_messages.h"

namespace firn {

// Opens an incoming attachment: an endpoint that continues the live attachment `source_id` of
// another agent, and owns the volume from its first write on.
struct OpenIncomingRequest {
  static constexpr RpcMethod kMethod = RpcMethod::OpenIncoming;
  using Reply = AttachVolumeRequest::Reply;
  std::string name;
  AttachmentId source_id = 0;
  uint32_t max_connections = 1;
  std::optional<ProjectIdentity> required_project;  // See check_volume_project().
  bool is_provisional = false;                      // Its writes wait for confirm_incoming().
  // If nonzero, tells a repetition from a second migration of the source's guest, which is refused
  // once the destination has written.
  uint64_t request_id = 0;
  std::string guest_id;  // If empty, that of the source.
  FIRN_FIELDS(name, source_id, max_connections)
  FIRN_ADDED_FIELDS(required_project, is_provisional, request_id, guest_id)
};

// Returns the OpenIncomingRequest::request_id for a user's `text`, which is 0 only without one.
inline uint64_t compute_request_id(const std::optional<std::string>& text) {
  return text ? (uint64_t{1} << 32) | compute_checksum(as_byte_span(*text)) : 0;
}

inline constexpr uint64_t kForwardedReadBytesMax = 4 * kMiB;

// Reads from the live attachment `source_id`. The reply's payload is the data. It omits the part of
// the range that lies beyond the size known to that attachment.
struct ForwardReadRequest {
  static constexpr RpcMethod kMethod = RpcMethod::ForwardRead;
  using Reply = EmptyReply;
  std::string name;
  AttachmentId source_id = 0;
  ByteRange range;
  FIRN_FIELDS(name, source_id, range)
};

// Whose flushes a ForwardFlushRequest saves. Release 77667fd treats each like Seal, for one volume.
enum class FlushScope : uint8_t {
  Seal,    // Like Guest. Until the migration has ended, none of them acknowledges a flush early.
  Guest,   // Like Volume, and the flushes of the guest's other volumes.
  Volume,  // Every write that the source has acknowledged.
};
constexpr FlushScope get_last_enumerator(FlushScope /*scope*/) {
  return FlushScope::Volume;
}

// Replies when the live attachment `source_id` has saved `scope`. Closes no epoch.
struct ForwardFlushRequest {
  static constexpr RpcMethod kMethod = RpcMethod::ForwardFlush;
  struct Reply {
    bool supports_scope = false;  // Release 77667fd does not.
    FIRN_FIELDS()
    FIRN_ADDED_FIELDS(supports_scope)
  };
  std::string name;
  AttachmentId source_id = 0;
  bool must_save = false;  // If false, the scope is FlushScope::Volume.
  FlushScope scope = FlushScope::Seal;
  FIRN_FIELDS(name, source_id, must_save)
  FIRN_ADDED_FIELDS(scope)
};

// Returns the encoded root of the latest checkpoint of the live attachment `source_id`, which then
// expects a handover.
struct GetCheckpointRootRequest {
  static constexpr RpcMethod kMethod = RpcMethod::GetCheckpointRoot;
  struct Reply {
    Buffer root;
    FIRN_FIELDS(root)
  };
  std::string name;
  AttachmentId source_id = 0;
  FIRN_FIELDS(name, source_id)
};

// Makes `source_id` stop answering, save every acknowledged write, and pass the volume to
// `incoming_id`. Only the metadata store tells the outcome.
struct HandOverRequest {
  static constexpr RpcMethod kMethod = RpcMethod::HandOver;
  using Reply = EmptyReply;
  std::string name;
  AttachmentId source_id = 0;
  AttachmentId incoming_id = 0;
  FIRN_FIELDS(name, source_id, incoming_id)
};

}  // namespace firn
