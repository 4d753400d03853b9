#include "agent/owner_client.h"

#include <algorithm>

#include "metadata/agent_address.h"

namespace firn {

Task<Result<void>> OwnerClient::find_address() {
  const Result<std::string> address =
      co_await find_agent_address(metadata_, agent_name_, volume_name_);
  FIRN_CO_RETURN_IF_ERROR(address);
  address_ = *address;
  co_return Result<void>{};
}

// After a failure, the next request tries the previous address.
Task<> OwnerClient::refresh_address() {
  co_await find_address();
}

Task<Result<Buffer>> OwnerClient::read(uint64_t offset, uint64_t size) {
  Buffer content = Buffer::allocate(size);
  for (uint64_t position = 0; position < size; position += kForwardedReadBytesMax) {
    const std::span<uint8_t> part =
        content.get_span().subspan(position, std::min(size - position, kForwardedReadBytesMax));
    const ForwardReadRequest request{
        volume_name_, attachment_id_, {offset + position, part.size()}};
    const auto reply = co_await call(request);
    FIRN_CO_RETURN_IF_ERROR(reply);
    if (reply->payload.size() > part.size()) {
      co_return make_error(ErrorCode::Corrupt, "agent {} returned {} bytes for a read of {}",
                           agent_name_, reply->payload.size(), part.size());
    }
    // What a resize has added reads as zeros until the owner adopts the size.
    std::fill(std::ranges::copy(reply->payload.get_span(), part.begin()).out, part.end(), 0);
  }
  co_return content;
}

Task<Result<ForwardFlushRequest::Reply>> OwnerClient::forward_flush(FlushScope scope) {
  const ForwardFlushRequest request{volume_name_, attachment_id_, /*must_save=*/true, scope};
  const auto reply = co_await call(request);
  FIRN_CO_RETURN_IF_ERROR(reply);
  co_return reply->fields;
}

Task<Result<void>> OwnerClient::flush(FlushScope scope) {
  const auto reply = co_await forward_flush(scope);
  FIRN_CO_RETURN_IF_ERROR(reply);
  co_return Result<void>{};
}

}  // namespace firn
