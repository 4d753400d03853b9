// The wire format of RPC frames (docs/internals/rpc.md). Decoding accepts arbitrary input.
#pragma once

#include "rpc/frame_mac.h"
#include "rpc/message.h"

namespace firn {

inline constexpr uint32_t kFrameMagic = 0x4e524946;  // "FIRN"
inline constexpr size_t kFrameHeaderBytes = 32;
// A checksummed frame belongs to a handshake, or is protected by TLS. In all other frames, a
// FrameTag follows the header.
inline constexpr uint16_t kChecksummedFrameVersion = 1;
inline constexpr uint16_t kTaggedFrameVersion = 2;
// In FrameHeader::flags: the tag does not cover the payload.
inline constexpr uint16_t kUntaggedPayloadFlag = 1;

// The call id of a request that needs no reply. A server of commit 77667fd replies nevertheless.
inline constexpr uint64_t kNotificationCallId = UINT64_MAX;

// The numeric values are part of the protocol.
enum class FrameType : uint16_t {
  Hello,
  Challenge,
  ClientProof,
  ServerProof,
  Request,
  Reply,
  Error,  // Fails a call or, during the handshake, refuses the connection.
  Ping,
  Pong,
};
constexpr FrameType get_last_enumerator(FrameType /*tag*/) {
  return FrameType::Pong;
}

struct FrameHeader {
  uint32_t magic = kFrameMagic;
  uint16_t version = kChecksummedFrameVersion;
  FrameType type = FrameType::Ping;
  uint64_t call_id = 0;
  uint16_t method = 0;
  uint16_t flags = 0;
  uint32_t body_bytes = 0;
  uint32_t payload_bytes = 0;
  uint32_t checksum = 0;  // Of the preceding fields and the body. 0 in a tagged frame.
  FIRN_FIELDS(magic, version, type, call_id, method, flags, body_bytes, payload_bytes, checksum)

  size_t get_body_offset() const {
    return kFrameHeaderBytes + (version == kTaggedFrameVersion ? kFrameTagBytes : 0);
  }
  size_t get_frame_size() const { return get_body_offset() + body_bytes + payload_bytes; }
};

struct FrameLimits {
  size_t body_bytes_max = kRpcBodyBytesMax;
  size_t payload_bytes_max = kRpcPayloadBytesMax;
};

struct Frame {
  FrameHeader header;
  Message<Buffer> message;
};

// Returns true if whoever uses a payload of `method` first verifies it against a checksum of the
// volume's data path, so that this layer need not protect it.
bool has_end_to_end_checksum(uint16_t method);

// Fails with ErrorCode::InvalidArgument if a size exceeds `limits`.
Result<void> validate_frame_sizes(size_t body_bytes, size_t payload_bytes, FrameLimits limits = {});

// Encodes `header` with the size of `body` and the checksum filled in.
Buffer encode_frame_header(FrameHeader header, ByteSpan body);

// Encodes `header` with both sizes filled in, and appends the next tag of `mac`.
Buffer encode_tagged_frame_header(FrameHeader header, ByteSpan body, const BufferChain& payload,
                                  FrameMac& mac);

// Checks everything but the checksum or tag. A version other than `expected_version` fails with
// ErrorCode::UnsupportedVersion.
Result<FrameHeader> decode_frame_header(ByteSpan bytes, FrameLimits limits = {},
                                        uint16_t expected_version = kChecksummedFrameVersion);
// Decodes and verifies the frame at the start of `bytes`. The result refers to `bytes`. Unless
// `mac` is null, the frame must have its next tag.
Result<Frame> decode_frame(const Buffer& bytes, FrameLimits limits = {}, FrameMac* mac = nullptr);

inline uint16_t get_frame_version(const FrameMac* mac) {
  return mac != nullptr ? kTaggedFrameVersion : kChecksummedFrameVersion;
}

// The body of an Error frame. An undecodable body yields the decoding error.
Buffer encode_error(const Error& error);
Error decode_error(ByteSpan body);

}  // namespace firn
