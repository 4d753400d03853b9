#include "frontend/nbd_protocol.h"

#include <algorithm>
#include <bit>
#include <cstring>

namespace firn::nbd {
namespace {

constexpr uint64_t kGreetingMagic = 0x4e42444d41474943;
constexpr uint64_t kOptionMagic = 0x49484156454f5054;
constexpr uint64_t kOptionReplyMagic = 0x3e889045565a9;
constexpr uint32_t kRequestMagic = 0x25609513;
constexpr uint32_t kSimpleReplyMagic = 0x67446698;
constexpr uint32_t kChunkMagic = 0x668e33ef;
constexpr size_t kExportNamePaddingBytes = 124;

template <typename T>
T swap_byte_order(T value) {
  if constexpr (std::is_enum_v<T>) {
    return static_cast<T>(std::byteswap(std::to_underlying(value)));
  } else {
    return std::byteswap(value);
  }
}

// A field is an integer, an enumeration or a ByteSpan.
template <typename T>
size_t get_field_size(const T& field) {
  if constexpr (std::is_same_v<T, ByteSpan>) {
    return field.size();
  } else {
    return sizeof(field);
  }
}

// Returns the end of the written fields.
template <typename... Fields>
uint8_t* write_fields(uint8_t* output, const Fields&... fields) {
  const auto write_field = [&output]<typename T>(const T& field) {
    if constexpr (std::is_same_v<T, ByteSpan>) {
      output = std::ranges::copy(field, output).out;
    } else {
      const T swapped = swap_byte_order(field);
      std::memcpy(output, &swapped, sizeof(swapped));
      output += sizeof(swapped);
    }
  };
  (write_field(fields), ...);
  return output;
}

template <typename... Fields>
Buffer encode_fields(const Fields&... fields) {
  Buffer buffer = Buffer::allocate((get_field_size(fields) + ...));
  write_fields(buffer.data(), fields...);
  return buffer;
}

Buffer encode_string(std::string_view text) {
  return encode_fields(static_cast<uint32_t>(text.size()), as_byte_span(text));
}

// After reading past the end of the input, every field is zero or empty.
class FieldReader {
 public:
  explicit FieldReader(ByteSpan input) : input_(input) {}
  bool has_failed() const { return failed_; }
  bool has_consumed_exactly() const { return !failed_ && input_.empty(); }

  ByteSpan read_bytes(size_t size) {
    failed_ |= size > input_.size();
    if (failed_) {
      return {};
    }
    const ByteSpan bytes = input_.first(size);
    input_ = input_.subspan(size);
    return bytes;
  }

  template <typename T>
  T read_integer() {
    T value{};
    if (const ByteSpan bytes = read_bytes(sizeof(T)); !failed_) {
      std::memcpy(&value, bytes.data(), sizeof(T));
    }
    return swap_byte_order(value);
  }

  std::string read_string() {
    const auto size = read_integer<uint32_t>();
    failed_ |= size > kStringBytesMax;
    return std::string(as_string_view(read_bytes(size)));
  }

 private:
  ByteSpan input_;
  bool failed_ = false;
};

std::unexpected<Error> make_decode_error(std::string_view message_name, ByteSpan bytes) {
  return make_error(ErrorCode::Corrupt, "invalid magic number or length in NBD {}: size={}",
                    message_name, bytes.size());
}

template <typename... Fields>
Buffer encode_chunk(uint64_t cookie, ChunkType type, size_t payload_size, const Fields&... fields) {
  return encode_fields(kChunkMagic, kChunkFlagDone, type, cookie,
                       static_cast<uint32_t>(payload_size), fields...);
}

}  // namespace

Buffer encode_greeting() {
  return encode_fields(kGreetingMagic, kOptionMagic, uint16_t{kFixedNewstyle | kNoZeroes});
}

Result<uint16_t> decode_greeting(ByteSpan bytes) {
  FieldReader reader(bytes);
  const auto greeting_magic = reader.read_integer<uint64_t>();
  const auto option_magic = reader.read_integer<uint64_t>();
  const auto flags = reader.read_integer<uint16_t>();
  if (greeting_magic != kGreetingMagic || option_magic != kOptionMagic ||
      !reader.has_consumed_exactly()) {
    return make_decode_error("newstyle greeting", bytes);
  }
  return flags;
}

Buffer encode_client_flags(uint32_t flags) {
  return encode_fields(flags);
}

Result<uint32_t> decode_client_flags(ByteSpan bytes) {
  FieldReader reader(bytes);
  const auto flags = reader.read_integer<uint32_t>();
  if (!reader.has_consumed_exactly() || (flags & ~uint32_t{kFixedNewstyle | kNoZeroes}) != 0) {
    return make_error(ErrorCode::Corrupt, "invalid NBD client flags: flags={:#x} size={}", flags,
                      bytes.size());
  }
  return flags;
}

Buffer encode_option(Option option, ByteSpan data) {
  return encode_fields(kOptionMagic, option, static_cast<uint32_t>(data.size()), data);
}

Result<OptionHeader> decode_option_header(ByteSpan bytes) {
  FieldReader reader(bytes);
  const auto magic = reader.read_integer<uint64_t>();
  const OptionHeader header{.option = reader.read_integer<Option>(),
                            .data_size = reader.read_integer<uint32_t>()};
  if (magic != kOptionMagic || !reader.has_consumed_exactly()) {
    return make_decode_error("option header", bytes);
  }
  return header;
}

Buffer encode_option_reply(Option option, OptionReply reply, ByteSpan data) {
  return encode_fields(kOptionReplyMagic, option, reply, static_cast<uint32_t>(data.size()), data);
}

Result<OptionReplyHeader> decode_option_reply_header(ByteSpan bytes) {
  FieldReader reader(bytes);
  const auto magic = reader.read_integer<uint64_t>();
  const OptionReplyHeader header{.option = reader.read_integer<Option>(),
                                 .reply = reader.read_integer<OptionReply>(),
                                 .data_size = reader.read_integer<uint32_t>()};
  if (magic != kOptionReplyMagic || !reader.has_consumed_exactly()) {
    return make_decode_error("option reply header", bytes);
  }
  return header;
}

Buffer encode_info_request(std::string_view export_name) {
  return concatenate_buffers(
      {encode_string(export_name), encode_fields(uint16_t{1}, InfoType::BlockSize)});
}

Result<std::string> decode_info_request(ByteSpan data) {
  FieldReader reader(data);
  std::string export_name = reader.read_string();
  reader.read_bytes(reader.read_integer<uint16_t>() * sizeof(InfoType));
  if (!reader.has_consumed_exactly()) {
    return make_decode_error("information request", data);
  }
  return export_name;
}

Buffer encode_meta_context_request(const MetaContextRequest& request) {
  BufferChain parts{encode_string(request.export_name),
                    encode_fields(static_cast<uint32_t>(request.queries.size()))};
  for (const std::string& query : request.queries) {
    parts.push_back(encode_string(query));
  }
  return concatenate_buffers(parts);
}

Result<MetaContextRequest> decode_meta_context_request(ByteSpan data) {
  FieldReader reader(data);
  MetaContextRequest request{.export_name = reader.read_string()};
  const auto query_count = reader.read_integer<uint32_t>();
  while (request.queries.size() < query_count && !reader.has_failed()) {
    request.queries.push_back(reader.read_string());
  }
  if (!reader.has_consumed_exactly()) {
    return make_decode_error("metadata context request", data);
  }
  return request;
}

Buffer encode_info_reply(InfoType type, const ExportInfo& info) {
  if (type == InfoType::Export) {
    return encode_fields(type, info.size, info.flags);
  }
  return encode_fields(type, info.minimum_block_size, info.preferred_block_size,
                       info.payload_bytes_max);
}

Result<void> decode_info_reply(ByteSpan data, ExportInfo& info) {
  FieldReader reader(data);
  const auto type = reader.read_integer<InfoType>();
  if (type == InfoType::Export) {
    info.size = reader.read_integer<uint64_t>();
    info.flags = reader.read_integer<uint16_t>();
  } else if (type == InfoType::BlockSize) {
    info.minimum_block_size = reader.read_integer<uint32_t>();
    info.preferred_block_size = reader.read_integer<uint32_t>();
    info.payload_bytes_max = reader.read_integer<uint32_t>();
  } else {
    return {};
  }
  if (!reader.has_consumed_exactly() || info.minimum_block_size == 0) {
    return make_decode_error("information reply", data);
  }
  return {};
}

Buffer encode_meta_context_reply(uint32_t context_id, std::string_view name) {
  return encode_fields(context_id, as_byte_span(name));
}

Buffer encode_export_name_reply(const ExportInfo& info, bool omit_padding) {
  return concatenate_buffers({encode_fields(info.size, info.flags),
                              Buffer::allocate_zeroed(omit_padding ? 0 : kExportNamePaddingBytes)});
}

void encode_request_into(const Request& request, uint8_t* output) {
  write_fields(output, kRequestMagic, request.flags, request.command, request.cookie,
               request.offset, request.size);
}

Buffer encode_request(const Request& request) {
  Buffer buffer = Buffer::allocate(kRequestHeaderBytes);
  encode_request_into(request, buffer.data());
  return buffer;
}

Result<Request> decode_request(ByteSpan bytes) {
  FieldReader reader(bytes);
  const auto magic = reader.read_integer<uint32_t>();
  Request request;
  request.flags = reader.read_integer<uint16_t>();
  request.command = reader.read_integer<Command>();
  request.cookie = reader.read_integer<uint64_t>();
  request.offset = reader.read_integer<uint64_t>();
  request.size = reader.read_integer<uint32_t>();
  if (magic != kRequestMagic || !reader.has_consumed_exactly()) {
    return make_decode_error("request", bytes);
  }
  return request;
}

Buffer encode_simple_reply(const SimpleReply& reply) {
  return encode_fields(kSimpleReplyMagic, reply.status, reply.cookie);
}

Result<SimpleReply> decode_simple_reply(ByteSpan bytes) {
  FieldReader reader(bytes);
  const auto magic = reader.read_integer<uint32_t>();
  const SimpleReply reply{.status = reader.read_integer<Status>(),
                          .cookie = reader.read_integer<uint64_t>()};
  if (magic != kSimpleReplyMagic || !reader.has_consumed_exactly()) {
    return make_decode_error("simple reply", bytes);
  }
  return reply;
}

Buffer encode_data_chunk_prefix(const Request& request) {
  return encode_chunk(request.cookie, ChunkType::OffsetData, sizeof(request.offset) + request.size,
                      request.offset);
}

Buffer encode_error_chunk(uint64_t cookie, Status status, std::string_view message) {
  const ByteSpan text = as_byte_span(message.substr(0, kStringBytesMax));
  const auto text_size = static_cast<uint16_t>(text.size());
  return encode_chunk(cookie, ChunkType::Error, sizeof(status) + sizeof(text_size) + text_size,
                      status, text_size, text);
}

Buffer encode_block_status_chunk(uint64_t cookie, uint32_t context_id,
                                 std::span<const AllocationRun> runs, bool is_last) {
  const Buffer descriptors = Buffer::allocate(runs.size() * 2 * sizeof(uint32_t));
  uint8_t* output = descriptors.data();
  for (const AllocationRun& run : runs) {
    const uint32_t allocation_state = run.allocated ? 0 : kStateHole | kStateZero;
    const uint32_t dirty_state = run.allocated ? kStateDirty : 0;
    const uint32_t state = context_id == kAllocationContextId ? allocation_state : dirty_state;
    output = write_fields(output, static_cast<uint32_t>(run.size), state);
  }
  const uint16_t flags = is_last ? kChunkFlagDone : 0;
  return encode_fields(kChunkMagic, flags, ChunkType::BlockStatus, cookie,
                       static_cast<uint32_t>(sizeof(context_id) + descriptors.size()), context_id,
                       ByteSpan(descriptors.get_span()));
}

}  // namespace firn::nbd
