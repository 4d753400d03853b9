// Constants, encoders and decoders of the NBD wire protocol, for both directions. All integers are
// big-endian. The functions perform no I/O, and every decoder accepts arbitrary bytes.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/buffer.h"
#include "base/result.h"
#include "frontend/block_device.h"

namespace firn::nbd {

inline constexpr size_t kGreetingBytes = 18;
inline constexpr size_t kClientFlagsBytes = 4;
inline constexpr size_t kOptionHeaderBytes = 16;
inline constexpr size_t kOptionReplyHeaderBytes = 20;
inline constexpr size_t kRequestHeaderBytes = 28;
inline constexpr size_t kSimpleReplyBytes = 16;
inline constexpr size_t kChunkHeaderBytes = 20;
inline constexpr size_t kStringBytesMax = 4096;

// Handshake flags of the server; the client flags use the same bits.
inline constexpr uint16_t kFixedNewstyle = 1U << 0U;
inline constexpr uint16_t kNoZeroes = 1U << 1U;

// Transmission flags.
inline constexpr uint16_t kHasFlags = 1U << 0U;
inline constexpr uint16_t kReadOnly = 1U << 1U;
inline constexpr uint16_t kSendFlush = 1U << 2U;
inline constexpr uint16_t kSendFua = 1U << 3U;
inline constexpr uint16_t kSendTrim = 1U << 5U;
inline constexpr uint16_t kSendWriteZeroes = 1U << 6U;
inline constexpr uint16_t kSendDontFragment = 1U << 7U;
inline constexpr uint16_t kCanMultiConn = 1U << 8U;
inline constexpr uint16_t kSendFastZero = 1U << 11U;

// Command flags.
inline constexpr uint16_t kFlagFua = 1U << 0U;
inline constexpr uint16_t kFlagNoHole = 1U << 1U;
inline constexpr uint16_t kFlagDontFragment = 1U << 2U;
inline constexpr uint16_t kFlagRequestOne = 1U << 3U;
inline constexpr uint16_t kFlagFastZero = 1U << 4U;

inline constexpr uint16_t kChunkFlagDone = 1U << 0U;

inline constexpr std::string_view kAllocationContextName = "base:allocation";
inline constexpr uint32_t kAllocationContextId = 1;
inline constexpr std::string_view kDirtyBitmapContextPrefix = "qemu:dirty-bitmap:";
inline constexpr uint32_t kDirtyBitmapContextId = 2;
inline constexpr uint32_t kStateHole = 1U << 0U;
inline constexpr uint32_t kStateZero = 1U << 1U;
inline constexpr uint32_t kStateDirty = 1U << 0U;

// The enumerations have their wire width. Decoders pass unknown values through.
enum class Option : uint32_t {
  ExportName = 1,
  Abort = 2,
  List = 3,
  Info = 6,
  Go = 7,
  StructuredReply = 8,
  ListMetaContext = 9,
  SetMetaContext = 10,
};

enum class OptionReply : uint32_t {
  Ack = 1,
  Info = 3,
  MetaContext = 4,
  ErrorUnsupported = 0x80000001,
  ErrorPolicy = 0x80000002,
  ErrorInvalid = 0x80000003,
  ErrorUnknownExport = 0x80000006,
  ErrorTooBig = 0x80000009,
};

enum class InfoType : uint16_t { Export = 0, BlockSize = 3 };

enum class Command : uint16_t {
  Read = 0,
  Write = 1,
  Disconnect = 2,
  Flush = 3,
  Trim = 4,
  WriteZeroes = 6,
  BlockStatus = 7,
};

enum class ChunkType : uint16_t { OffsetData = 1, BlockStatus = 5, Error = 0x8001 };

enum class Status : uint32_t {
  Ok = 0,
  NotPermitted = 1,
  Io = 5,
  Invalid = 22,
  NoSpace = 28,
  Overflow = 75,
  Shutdown = 108,
};

constexpr bool is_error_reply(OptionReply reply) {
  return (std::to_underlying(reply) >> 31U) != 0;
}

// Handshake phase.

struct OptionHeader {
  Option option{};
  uint32_t data_size = 0;
};

struct OptionReplyHeader {
  Option option{};
  OptionReply reply{};
  uint32_t data_size = 0;
};

struct MetaContextRequest {
  std::string export_name;
  std::vector<std::string> queries;
};

// The block sizes default to the values that the specification recommends when none is advertised.
struct ExportInfo {
  uint64_t size = 0;
  uint16_t flags = 0;
  uint32_t minimum_block_size = kSectorBytes;
  uint32_t preferred_block_size = 4 * kKiB;
  uint32_t payload_bytes_max = kRequestBytesMax;
};

Buffer encode_greeting();
// Returns the handshake flags.
Result<uint16_t> decode_greeting(ByteSpan bytes);

Buffer encode_client_flags(uint32_t flags);
// Fails on unknown flags.
Result<uint32_t> decode_client_flags(ByteSpan bytes);

// Returns the header followed by `data`.
Buffer encode_option(Option option, ByteSpan data = {});
Result<OptionHeader> decode_option_header(ByteSpan bytes);

// Returns the header followed by `data`.
Buffer encode_option_reply(Option option, OptionReply reply, ByteSpan data = {});
Result<OptionReplyHeader> decode_option_reply_header(ByteSpan bytes);

// The data of Option::Info and Option::Go. The encoder requests the block sizes; the decoder
// returns the export name.
Buffer encode_info_request(std::string_view export_name);
Result<std::string> decode_info_request(ByteSpan data);

// The data of Option::ListMetaContext and Option::SetMetaContext.
Buffer encode_meta_context_request(const MetaContextRequest& request);
Result<MetaContextRequest> decode_meta_context_request(ByteSpan data);

// The data of OptionReply::Info. The decoder updates the fields of `info` that the data carries,
// and ignores unknown information types.
Buffer encode_info_reply(InfoType type, const ExportInfo& info);
Result<void> decode_info_reply(ByteSpan data, ExportInfo& info);

// The data of OptionReply::MetaContext.
Buffer encode_meta_context_reply(uint32_t context_id, std::string_view name);

// The reply to Option::ExportName.
Buffer encode_export_name_reply(const ExportInfo& info, bool omit_padding);

// Transmission phase.

struct Request {
  Command command{};
  uint16_t flags = 0;
  uint64_t cookie = 0;
  uint64_t offset = 0;
  uint32_t size = 0;
  bool operator==(const Request&) const = default;
};

struct SimpleReply {
  Status status = Status::Ok;
  uint64_t cookie = 0;
};

// What the handshake of one connection negotiated.
struct Session {
  ExportInfo info;
  bool structured_replies = false;
  bool allocation_context = false;
  bool dirty_bitmap_context = false;
};

struct RequestError {
  Status status = Status::Invalid;
  std::string message;
};

// `output` must hold kRequestHeaderBytes bytes.
void encode_request_into(const Request& request, uint8_t* output);
Buffer encode_request(const Request& request);
// Fails only on a wrong size or magic number, after which the stream is unusable.
Result<Request> decode_request(ByteSpan bytes);

// Succeeds if `request` meets the preconditions of BlockDevice and those of `session`.
std::expected<void, RequestError> validate_request(const Request& request, const Session& session);

// Maps an error of a BlockDevice to the error value of a reply.
Status convert_error_code(ErrorCode code);

Buffer encode_simple_reply(const SimpleReply& reply);
Result<SimpleReply> decode_simple_reply(ByteSpan bytes);

// Each of these is the only chunk of its structured reply.
// The `request.size` bytes of data follow the returned prefix.
Buffer encode_data_chunk_prefix(const Request& request);
// Truncates `message` to kStringBytesMax bytes.
Buffer encode_error_chunk(uint64_t cookie, Status status, std::string_view message);

// A reply has one such chunk for each negotiated context. Each run has fewer than 2^32 bytes.
Buffer encode_block_status_chunk(uint64_t cookie, uint32_t context_id,
                                 std::span<const AllocationRun> runs, bool is_last);

}  // namespace firn::nbd
