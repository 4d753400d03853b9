#include "bench/vhost_user_connection.h"

#include <poll.h>

#include "bench/nbd_socket.h"

#include "runtime/uring/unix_socket.h"

namespace firn::bench {
namespace {

using vhost_user::get_object_bytes;
using vhost_user::make_feature_mask;
using vhost_user::QueueValue;
using vhost_user::RequestType;

constexpr uint64_t kRequiredFeatures =
    vhost_user::kFeatureProtocolFeatures | make_feature_mask(VIRTIO_F_VERSION_1) |
    make_feature_mask(VIRTIO_RING_F_INDIRECT_DESC) | make_feature_mask(VIRTIO_RING_F_EVENT_IDX) |
    make_feature_mask(VIRTIO_BLK_F_SEG_MAX);
constexpr uint64_t kOptionalFeatures =
    make_feature_mask(VIRTIO_BLK_F_SIZE_MAX) | make_feature_mask(VIRTIO_BLK_F_RO) |
    make_feature_mask(VIRTIO_BLK_F_BLK_SIZE) | make_feature_mask(VIRTIO_BLK_F_FLUSH) |
    make_feature_mask(VIRTIO_BLK_F_DISCARD);
// The part that every back end with these features has.
constexpr uint32_t kConfigBytes = offsetof(virtio_blk_config, max_write_zeroes_sectors);

}  // namespace

Result<VhostUserConnection> VhostUserConnection::connect(const std::string& socket_path,
                                                         Duration timeout) {
  Result<FileDescriptor> socket = connect_unix(socket_path, timeout);
  FIRN_RETURN_IF_ERROR(socket);
  VhostUserConnection connection;
  connection.socket_ = std::move(*socket);
  connection.timeout_ = timeout;
  if (const Result<void> negotiated = connection.negotiate_features(); !negotiated) {
    return make_error(negotiated.error().code,
                      "the vhost-user handshake with {} failed: {}; check the protocol, and that "
                      "no other client is connected",
                      socket_path, negotiated.error().message);
  }
  return connection;
}

template <typename Payload>
Result<void> VhostUserConnection::send_request(RequestType type, const Payload& payload,
                                               int descriptor) {
  return vhost_user::send_message(socket_.get(), type, 0, get_object_bytes(payload), descriptor);
}

Result<vhost_user::Message> VhostUserConnection::call_backend(RequestType type, ByteSpan payload) {
  FIRN_RETURN_IF_ERROR(vhost_user::send_message(socket_.get(), type, 0, payload));
  std::array<uint8_t, vhost_user::kMessageBytesMax> bytes{};
  size_t size = 0;
  for (Result<size_t> missing_size = sizeof(vhost_user::MessageHeader); *missing_size != 0;) {
    pollfd entry{.fd = socket_.get(), .events = POLLIN};
    if (::poll(&entry, 1, static_cast<int>(timeout_ / 1ms)) == 0) {
      return make_error(ErrorCode::Timeout, "no reply to request {}", std::to_underlying(type));
    }
    const Result<ReceivedBytes> received =
        receive_with_descriptors(socket_.get(), std::span(bytes).subspan(size, *missing_size));
    FIRN_RETURN_IF_ERROR(received);
    size += received->size;
    missing_size = vhost_user::count_missing_bytes(std::span(bytes).first(size));
    FIRN_RETURN_IF_ERROR(missing_size);
  }
  const vhost_user::Message reply = vhost_user::decode_message(bytes);
  if (reply.header.type != type) {
    return make_error(ErrorCode::Corrupt, "request {} got the reply to request {}",
                      std::to_underlying(type), std::to_underlying(reply.header.type));
  }
  return reply;
}

Result<void> VhostUserConnection::negotiate_features() {
  const auto offer = call_backend(RequestType::GetFeatures);
  FIRN_RETURN_IF_ERROR(offer);
  features_ = offer->get_payload<uint64_t>() & (kRequiredFeatures | kOptionalFeatures);
  if (const uint64_t missing_features = kRequiredFeatures & ~features_; missing_features != 0) {
    return make_error(ErrorCode::UnsupportedVersion, "the back end lacks the features {:#x}",
                      missing_features);
  }
  FIRN_RETURN_IF_ERROR(call_backend(RequestType::GetProtocolFeatures));
  FIRN_RETURN_IF_ERROR(send_request(RequestType::SetProtocolFeatures, vhost_user::kProtocolConfig));
  FIRN_RETURN_IF_ERROR(vhost_user::send_message(socket_.get(), RequestType::SetOwner, 0, {}));
  const vhost_user::ConfigRange range{.size = kConfigBytes};
  const auto reply = call_backend(
      RequestType::GetConfig,
      get_object_bytes(range).first(vhost_user::ConfigRange::kHeaderBytes + kConfigBytes));
  FIRN_RETURN_IF_ERROR(reply);
  std::memcpy(&config_, reply->get_payload<vhost_user::ConfigRange>().content.data(), kConfigBytes);
  return {};
}

Result<void> VhostUserConnection::start_queue(const QueueSetup& setup) {
  FIRN_RETURN_IF_ERROR(send_request(RequestType::SetFeatures, features_));
  vhost_user::MemoryTable table{.region_count = 1};
  table.regions[0] = {setup.base_address, setup.memory_bytes, setup.base_address, 0};
  FIRN_RETURN_IF_ERROR(send_request(RequestType::SetMemoryTable, table, setup.memory_file));
  FIRN_RETURN_IF_ERROR(send_request(RequestType::SetQueueSize, QueueValue{0, setup.queue_size}));
  FIRN_RETURN_IF_ERROR(send_request(RequestType::SetQueueBase, QueueValue{}));
  FIRN_RETURN_IF_ERROR(send_request(RequestType::SetQueueAddresses, setup.addresses));
  FIRN_RETURN_IF_ERROR(send_request(RequestType::SetQueueCall, uint64_t{0}, setup.call_event));
  FIRN_RETURN_IF_ERROR(send_request(RequestType::SetQueueKick, uint64_t{0}, setup.kick_event));
  FIRN_RETURN_IF_ERROR(send_request(RequestType::SetQueueEnabled, QueueValue{0, 1}));
  // Its reply shows that the back end has handled all of the above.
  FIRN_RETURN_IF_ERROR(call_backend(RequestType::GetFeatures));
  return {};
}

Result<void> VhostUserConnection::stop_queue() {
  FIRN_RETURN_IF_ERROR(call_backend(RequestType::GetQueueBase, get_object_bytes(QueueValue{})));
  return {};
}

}  // namespace firn::bench
