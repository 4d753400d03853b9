#include "storage/relay_service.h"

namespace firn::storage {

RelayService::RelayService(Clock& clock, DiskClient& disks, const StorageQueueLimits& limits)
    : clock_(clock), limits_(limits), forwarder_(clock, disks) {}

Task<Result<Message<RelayAppendRequest::Reply>>> RelayService::append(DiskService& service,
                                                                      RelayAppendRequest request,
                                                                      Buffer payload) {
  const ReplicaTarget& target = request.target;
  FIRN_CO_RETURN_IF_ERROR(validate_state(target.state));
  if (request.relay.forwards_payload && !payload.empty()) {
    for (const ColumnMember& member : target.state.membership.members) {
      if (member.is_in_write_set() && member.disk_id != target.disk_id) {
        forwarder_.forward_payload({member.disk_id, request.nonce, request.first_block}, payload);
      }
    }
  }
  auto task = get_appends(service).append(std::move(request), std::move(payload));
  co_return co_await task;
}

Task<Result<Message<EmptyReply>>> RelayService::accept_payload(DiskService& service,
                                                               ForwardPayloadRequest request,
                                                               Buffer payload) {
  get_appends(service).add_payload(request, std::move(payload));
  co_return Message<EmptyReply>();
}

RelayedAppends& RelayService::get_appends(DiskService& service) {
  return appends_.try_emplace(service.get_disk().get_id(), clock_, service, limits_).first->second;
}

}  // namespace firn::storage
