#include "client/block_read.h"

#include "format/block.h"

namespace firn {

void BlockRead::add_part(const ReadBlocksRequest& read, uint64_t nonce, uint32_t skipped_bytes,
                         ScatterList output) {
  request_.reads.push_back(read);
  parts_.push_back({nonce, skipped_bytes, output});
  reply_bytes_ += uint64_t{read.block_count} * kBlockBytes;
}

Task<> BlockRead::execute(RpcClient& rpc) {
  Task<Result<Message<Buffer>>> call = rpc.call_encoded(
      address, ReadBatchRequest::kMethod, encode_value(request_), {}, &connection_failed, lane);
  const Result<Message<Buffer>> reply = co_await call;
  if (!reply) {
    blocks = forward_error(reply);
    co_return;
  }
  fill_outputs(reply->payload.get_span());
  if (!has_filled_outputs) {
    // The payload shares its reference count with other frames of this thread.
    blocks = Buffer::copy_from(reply->payload.get_span());
  }
}

void BlockRead::fill_outputs(ByteSpan reply) {
  const std::scoped_lock lock(mutex_);
  if (is_revoked_ || reply.size() != reply_bytes_) {
    return;
  }
  for (size_t index = 0; index < parts_.size(); ++index) {
    const Part& part = parts_[index];
    const ReadBlocksRequest& read = request_.reads[index];
    const size_t size = size_t{read.block_count} * kBlockBytes;
    if (!extract_data(reply.first(size), part.nonce, read.first_block, part.skipped_bytes,
                      part.output)) {
      return;
    }
    reply = reply.subspan(size);
  }
  has_filled_outputs = true;
}

bool BlockRead::revoke_outputs() {
  const std::scoped_lock lock(mutex_);
  is_revoked_ = true;
  return has_filled_outputs;
}

}  // namespace firn
