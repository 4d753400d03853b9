#include "frontend/vhost_user/block_request.h"

#include <algorithm>

namespace firn::vhost_user {
namespace {

// With its header and status, a request fits into QEMU's default queue without an indirect table.
constexpr uint32_t kSegmentCountMax = 126;
constexpr uint32_t kSegmentBytesMax = 256 * kKiB;
static_assert(uint64_t{kSegmentCountMax} * kSegmentBytesMax <= kRequestBytesMax);
// A driver that negotiates neither limit, as UEFI firmware does, may fill a whole chain.
constexpr uint64_t kDataBytesMax = UINT32_MAX;
constexpr uint32_t kZeroedSectorsMax = 2 * kGiB / kSectorBytes;
constexpr uint32_t kPageSectors = 4 * kKiB / kSectorBytes;

template <typename Segments>
uint64_t sum_sizes(const Segments& segments) {
  uint64_t size = 0;
  for (const auto& segment : segments) {
    size += segment.size();
  }
  return size;
}

// Moves the first readable bytes to `value`. Returns false if there are too few.
template <typename T>
bool consume_value(DescriptorChain& chain, T& value) {
  std::span output(reinterpret_cast<uint8_t*>(&value), sizeof(value));
  auto* segment = chain.readable.begin();
  while (!output.empty() && segment != chain.readable.end()) {
    const size_t size = std::min(output.size(), segment->size());
    copy_bytes(segment->first(size), output.data());
    output = output.subspan(size);
    *segment = segment->subspan(size);
    segment += segment->empty() ? 1 : 0;
  }
  chain.readable.erase(chain.readable.begin(), segment);
  return output.empty();
}

BlockRequest make_range_request(BlockOperation operation, uint64_t sector, uint64_t size,
                                uint64_t size_max, const BlockDevice& device) {
  const uint64_t device_sectors = device.get_size() / kSectorBytes;
  if (size % kSectorBytes != 0 || size > size_max || sector > device_sectors ||
      size / kSectorBytes > device_sectors - sector ||
      (operation != BlockOperation::Read && device.is_read_only())) {
    return {.status = VIRTIO_BLK_S_IOERR};
  }
  if (size == 0) {
    return {};
  }
  return {.operation = operation, .offset = sector * kSectorBytes, .size = size};
}

BlockRequest parse_zeroing(uint32_t type, DescriptorChain& chain, const BlockDevice& device) {
  virtio_blk_discard_write_zeroes range{};
  if (!consume_value(chain, range)) {
    return {.status = VIRTIO_BLK_S_IOERR};
  }
  const uint32_t allowed_flags =
      type == VIRTIO_BLK_T_WRITE_ZEROES ? VIRTIO_BLK_WRITE_ZEROES_FLAG_UNMAP : 0;
  if ((range.flags & ~allowed_flags) != 0 || !chain.readable.empty()) {
    return {.status = VIRTIO_BLK_S_UNSUPP};
  }
  return make_range_request(BlockOperation::WriteZeroes, range.sector,
                            uint64_t{range.num_sectors} * kSectorBytes,
                            uint64_t{kZeroedSectorsMax} * kSectorBytes, device);
}

BlockRequest parse_operation(const virtio_blk_outhdr& header, DescriptorChain& chain,
                             const BlockDevice& device) {
  switch (header.type) {
    case VIRTIO_BLK_T_IN:
      return make_range_request(BlockOperation::Read, header.sector, sum_sizes(chain.writable),
                                chain.readable.empty() ? kDataBytesMax : 0, device);
    case VIRTIO_BLK_T_OUT:
      return make_range_request(BlockOperation::Write, header.sector, sum_sizes(chain.readable),
                                chain.writable.empty() ? kDataBytesMax : 0, device);
    case VIRTIO_BLK_T_FLUSH:
      return {.operation = device.is_read_only() ? BlockOperation::None : BlockOperation::Flush};
    case VIRTIO_BLK_T_GET_ID:
      return {.operation = BlockOperation::GetSerial, .size = sum_sizes(chain.writable)};
    case VIRTIO_BLK_T_DISCARD:
    case VIRTIO_BLK_T_WRITE_ZEROES:
      return parse_zeroing(header.type, chain, device);
    default:
      return {.status = VIRTIO_BLK_S_UNSUPP};
  }
}

}  // namespace

// Without VIRTIO_BLK_F_CONFIG_WCE, VIRTIO_BLK_F_FLUSH means a write-back cache that stays on.
uint64_t get_block_features(bool is_read_only) {
  const uint64_t features =
      make_feature_mask(VIRTIO_F_VERSION_1) | make_feature_mask(VIRTIO_RING_F_INDIRECT_DESC) |
      make_feature_mask(VIRTIO_RING_F_EVENT_IDX) | make_feature_mask(VIRTIO_BLK_F_SIZE_MAX) |
      make_feature_mask(VIRTIO_BLK_F_SEG_MAX) | make_feature_mask(VIRTIO_BLK_F_BLK_SIZE) |
      make_feature_mask(VIRTIO_BLK_F_FLUSH) | make_feature_mask(VIRTIO_BLK_F_MQ);
  return features | (is_read_only ? make_feature_mask(VIRTIO_BLK_F_RO)
                                  : make_feature_mask(VIRTIO_BLK_F_DISCARD) |
                                        make_feature_mask(VIRTIO_BLK_F_WRITE_ZEROES));
}

virtio_blk_config make_block_config(uint64_t size_bytes) {
  virtio_blk_config config{};
  config.capacity = size_bytes / kSectorBytes;
  config.size_max = kSegmentBytesMax;
  config.seg_max = kSegmentCountMax;
  config.blk_size = kSectorBytes;
  config.wce = 1;
  config.num_queues = kQueueCountMax;
  config.max_discard_sectors = kZeroedSectorsMax;
  config.max_discard_seg = 1;
  config.discard_sector_alignment = kPageSectors;
  config.max_write_zeroes_sectors = kZeroedSectorsMax;
  config.max_write_zeroes_seg = 1;
  config.write_zeroes_may_unmap = 1;
  return config;
}

Result<BlockRequest> parse_block_request(DescriptorChain& chain, const BlockDevice& device) {
  virtio_blk_outhdr header{};
  if (!consume_value(chain, header) || chain.writable.empty()) {
    return make_error(ErrorCode::Corrupt, "a request lacks its header or its status byte");
  }
  std::span<uint8_t>& last_segment = chain.writable.back();
  uint8_t* const status_byte = &last_segment.back();
  last_segment = last_segment.first(last_segment.size() - 1);
  if (last_segment.empty()) {
    chain.writable.pop_back();
  }
  BlockRequest request = parse_operation(header, chain, device);
  request.status_byte = status_byte;
  return request;
}

}  // namespace firn::vhost_user
