// The messages of the vhost-user protocol that a block device needs, for both of its sides.
#pragma once

#include <array>
#include <cstring>
#include <span>
#include <vector>

#include "base/buffer.h"
#include "base/codec.h"
#include "runtime/uring/posix.h"

namespace firn::vhost_user {

enum class RequestType : uint32_t {  // NOLINT(performance-enum-size): a wire format.
  GetFeatures = 1,
  SetFeatures = 2,
  SetOwner = 3,
  SetMemoryTable = 5,
  SetLogBase = 6,
  SetQueueSize = 8,
  SetQueueAddresses = 9,
  SetQueueBase = 10,
  GetQueueBase = 11,
  SetQueueKick = 12,
  SetQueueCall = 13,
  SetQueueError = 14,
  GetProtocolFeatures = 15,
  SetProtocolFeatures = 16,
  GetQueueCount = 17,
  SetQueueEnabled = 18,
  SetBackendChannel = 21,
  GetConfig = 24,
  SetStatus = 39,
  GetStatus = 40,
};
// The only request on the back end's channel.
inline constexpr RequestType kConfigChanged{2};

constexpr uint64_t make_feature_mask(unsigned bit_index) {
  return uint64_t{1} << bit_index;
}

// Among the virtio features.
inline constexpr uint64_t kFeatureLogAll = make_feature_mask(26);
inline constexpr uint64_t kFeatureProtocolFeatures = make_feature_mask(30);

inline constexpr uint64_t kProtocolMultipleQueues = make_feature_mask(0);
inline constexpr uint64_t kProtocolSharedLog = make_feature_mask(1);
inline constexpr uint64_t kProtocolAcknowledgement = make_feature_mask(3);
inline constexpr uint64_t kProtocolBackendChannel = make_feature_mask(5);
inline constexpr uint64_t kProtocolConfig = make_feature_mask(9);
inline constexpr uint64_t kProtocolStatus = make_feature_mask(16);

inline constexpr uint32_t kFlagVersion = 1;
inline constexpr uint32_t kFlagVersionMask = 3;
inline constexpr uint32_t kFlagReply = 4;
inline constexpr uint32_t kFlagNeedsReply = 8;

// The payload of SetQueueKick, SetQueueCall and SetQueueError has 8 bits for the queue index.
inline constexpr uint32_t kQueueCountMax = 256;
inline constexpr uint64_t kQueueHasNoDescriptor = 0x100;
inline constexpr uint32_t kRegionCountMax = 8;
inline constexpr uint32_t kConfigBytesMax = 256;

struct MessageHeader {
  RequestType type{};
  uint32_t flags = kFlagVersion;
  uint32_t payload_size = 0;
};

struct QueueValue {
  uint32_t queue_index = 0;
  uint32_t value = 0;
};

// The first three addresses are in the front end's process.
struct QueueAddresses {
  uint32_t queue_index = 0;
  uint32_t flags = 0;
  uint64_t descriptor_table = 0;
  uint64_t used_ring = 0;
  uint64_t available_ring = 0;
  uint64_t used_ring_guest_address = 0;
  FIRN_FIELDS(queue_index, flags, descriptor_table, used_ring, available_ring,
              used_ring_guest_address)
};

struct MemoryRegion {
  uint64_t guest_address = 0;
  uint64_t size = 0;
  uint64_t frontend_address = 0;
  uint64_t file_offset = 0;
  bool operator==(const MemoryRegion&) const = default;
  FIRN_FIELDS(guest_address, size, frontend_address, file_offset)
};

// A message may omit the unused regions.
struct MemoryTable {
  uint32_t region_count = 0;
  uint32_t padding = 0;
  std::array<MemoryRegion, kRegionCountMax> regions{};
};

struct LogRange {
  uint64_t size = 0;
  uint64_t file_offset = 0;
  FIRN_FIELDS(size, file_offset)
};

// A message has only `size` bytes of the content.
struct ConfigRange {
  static constexpr size_t kHeaderBytes = 12;
  uint32_t offset = 0;
  uint32_t size = 0;
  uint32_t flags = 0;
  std::array<uint8_t, kConfigBytesMax> content{};
};

struct Message {
  // Bytes beyond header.payload_size are zeros.
  template <typename Payload>
  Payload get_payload() const {
    static_assert(sizeof(Payload) <= sizeof(payload));
    Payload value;
    std::memcpy(static_cast<void*>(&value), payload.data(), sizeof(value));
    return value;
  }

  MessageHeader header;
  std::array<uint8_t, sizeof(ConfigRange)> payload{};
};
inline constexpr size_t kMessageBytesMax = sizeof(Message);

template <typename T>
ByteSpan get_object_bytes(const T& value) {
  return {reinterpret_cast<const uint8_t*>(&value), sizeof(value)};
}

Buffer encode_message(RequestType type, uint32_t flags, ByteSpan payload);
// Sends at most one descriptor. Does not block: a peer that leaves the socket full is an error.
Result<void> send_message(int socket, RequestType type, uint32_t flags, ByteSpan payload,
                          int descriptor = -1);

// Returns how many bytes complete the header of `prefix`, or else its payload. Receive no more than
// that, because descriptors belong to the bytes that they came with.
Result<size_t> count_missing_bytes(ByteSpan prefix);
// `bytes` has at most kMessageBytesMax bytes.
Message decode_message(ByteSpan bytes);

}  // namespace firn::vhost_user
