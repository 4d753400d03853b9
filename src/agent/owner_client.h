// Sends requests to the agent of another attachment.
#pragma once

#include <string>

#include "metadata/record_store.h"
#include "rpc/migration_messages.h"
#include "rpc/rpc_client.h"
#include "runtime/concurrency.h"

namespace firn {

class OwnerClient {
 public:
  // `record` has the attachment.
  OwnerClient(MetadataStore& metadata, RpcClient& rpc, const VolumeRecord& record)
      : metadata_(metadata),
        rpc_(rpc),
        volume_name_(record.name),
        attachment_id_(record.attachment->id),
        agent_name_(record.attachment->agent_name) {}

  AttachmentId get_attachment_id() const { return attachment_id_; }

  Task<Result<void>> find_address();
  // Reads the agent's address from the metadata store at first. After the agent was unreachable, it
  // reads it again in the background, so that a slow store does not delay the next request.
  template <typename Request>
  Task<Result<Message<typename Request::Reply>>> call(Request request) {
    if (address_.empty()) {
      const Result<void> found = co_await find_address();
      FIRN_CO_RETURN_IF_ERROR(found);
    }
    const BufferChain payload;
    auto reply = co_await rpc_.call_with_payload(address_, std::move(request), payload);
    if ((has_error_code(reply, ErrorCode::Unavailable) ||
         has_error_code(reply, ErrorCode::NotFound)) &&
        address_refresh_.empty()) {
      address_refresh_.spawn(refresh_address());
    }
    co_return reply;
  }

  // Reads the volume as the attachment's own client would.
  Task<Result<Buffer>> read(uint64_t offset, uint64_t size);
  Task<Result<ForwardFlushRequest::Reply>> forward_flush(FlushScope scope);
  // Likewise, without the reply.
  Task<Result<void>> flush(FlushScope scope);

 private:
  Task<> refresh_address();

  MetadataStore& metadata_;
  RpcClient& rpc_;
  std::string volume_name_;
  AttachmentId attachment_id_;
  std::string agent_name_;
  std::string address_;
  TaskScope address_refresh_;
};

}  // namespace firn
