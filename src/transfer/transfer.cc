#include "transfer/transfer.h"

#include "metadata/agent_address.h"
#include "runtime/concurrency.h"

namespace firn {
namespace {

constexpr Duration kProgressInterval = 100ms;
constexpr Duration kDetachTimeout = 30s;

}  // namespace

Transfer::Transfer(TransferEnvironment environment, std::string volume_name)
    : environment_(std::move(environment)),
      volume_name_(std::move(volume_name)),
      id_(std::max<uint64_t>(environment_.runtime.generate_random(), 1)) {}

void Transfer::add_progress(const Chunk& chunk) {
  progress_.offset = chunk.end_offset;
  for (const ChangedRange& range : chunk.ranges) {
    (range.allocated ? progress_.data_bytes : progress_.zeroed_bytes) += range.size;
  }
}

Task<Result<void>> Transfer::find_agent() {
  const Result<std::string> address =
      co_await find_agent_address(environment_.metadata, environment_.agent_name, volume_name_);
  FIRN_CO_RETURN_IF_ERROR(address);
  address_ = *address;
  co_return Result<void>();
}

Task<Result<AttachmentId>> Transfer::attach_volume(std::optional<AttachmentRecord> replaced,
                                                   std::optional<VolumeId> volume_id) {
  AttachVolumeRequest request{.name = volume_name_, .transfer_id = id_, .volume_id = volume_id};
  if (replaced) {
    request.force = true;
    request.replaced_attachment_id = replaced->id;
    // A forced attach does not replace an attachment of the same agent.
    if (replaced->agent_name == environment_.agent_name) {
      const DetachVolumeRequest detach_request{volume_name_, true, replaced->id};
      co_await call_agent(detach_request);
    }
  }
  attach_reply_.reset();
  attach_task_.spawn(store_result(call_agent(request), attach_reply_, attach_finished_));
  co_await attach_task_.join();
  const auto& reply = *attach_reply_;
  FIRN_CO_RETURN_IF_ERROR(reply);
  co_return reply->fields.attachment_id;
}

Task<Result<void>> Transfer::detach_volume() {
  is_detaching_ = true;
  const auto attempt = [this] { return request_detach(); };
  co_return co_await run_with_timeout(environment_.runtime, kDetachTimeout, retry(attempt));
}

// The record decides, because the agent may have ended the attachment on an earlier request.
Task<Result<void>> Transfer::request_detach() {
  co_await attach_task_.join();
  const auto record = co_await find_record<VolumeRecord>(environment_.metadata, volume_name_);
  FIRN_CO_RETURN_IF_ERROR(record);
  if (!*record || !(*record)->is_attached() || (*record)->attachment->transfer_id != id_) {
    co_return Result<void>();
  }
  const DetachVolumeRequest request{volume_name_, true, (*record)->attachment->id};
  // The normal lane may be blocked by chunks that wait for the agent's memory.
  Task<Result<Message<Buffer>>> call = environment_.rpc.call_encoded(
      address_, DetachVolumeRequest::kMethod, encode_value(request), {}, nullptr, RpcLane::Bulk);
  const Result<Message<Buffer>> reply = co_await call;
  if (!reply) {
    co_await find_agent();
    co_return make_error(ErrorCode::Unavailable, "agent '{}' did not detach volume '{}': {}",
                         environment_.agent_name, volume_name_, reply.error().message);
  }
  co_return Result<void>();
}

Task<Result<void>> Transfer::run_with_progress(Task<Result<void>> task) {
  std::optional<Result<void>> result;
  Condition finished;
  TaskScope scope;
  scope.spawn(store_result(std::move(task), result, finished));
  while (!result) {
    FIRN_CO_RETURN_IF_ERROR(environment_.report_progress(progress_));
    co_await environment_.runtime.wait_for(finished, kProgressInterval);
  }
  co_return *result;
}

}  // namespace firn
