// The requests and the configuration of a virtio block device (virtio 1.2, section 5.2).
#pragma once

#include <linux/virtio_blk.h>

#include "frontend/block_device.h"
#include "frontend/vhost_user/virtqueue.h"

namespace firn::vhost_user {

enum class BlockOperation : uint8_t { None, Read, Write, WriteZeroes, Flush, GetSerial };

struct BlockRequest {
  // None if `status` already answers the request.
  BlockOperation operation = BlockOperation::None;
  uint8_t status = VIRTIO_BLK_S_OK;
  // Valid for the device. Empty unless the operation accesses sectors. With GetSerial, `size` is
  // that of the writable buffers.
  uint64_t offset = 0;
  uint64_t size = 0;
  uint8_t* status_byte = nullptr;
};

uint64_t get_block_features(bool is_read_only);
virtio_blk_config make_block_config(uint64_t size_bytes);

// Leaves only the data in `chain`. Fails if the chain has no room for a header or a status.
Result<BlockRequest> parse_block_request(DescriptorChain& chain, const BlockDevice& device);

}  // namespace firn::vhost_user
