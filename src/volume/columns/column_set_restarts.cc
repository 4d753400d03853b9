// The check that the members of a column still hold what they have acknowledged.
#include "volume/columns/column_set.h"

namespace firn {

Task<Result<void>> ColumnSet::check_incarnations(uint32_t index, MemberIncarnations incarnations) {
  const auto check_member = [&](size_t position) -> Task<Result<void>> {
    const DiskId disk_id = incarnations[position].first;
    const HeartbeatRequest request;
    const BufferChain payload;
    const Result<ReplicaReply> reply = co_await call_member(index, disk_id, request, payload);
    FIRN_CO_RETURN_IF_ERROR(reply);
    if (reply->status.incarnation != incarnations[position].second) {
      co_return make_error(ErrorCode::Conflict,
                           "disk {} has restarted since it acknowledged a request",
                           environment_.disks.describe_disk(disk_id));
    }
    co_return Result<void>();
  };
  co_return co_await run_in_parallel(incarnations.size(), incarnations.size(), check_member);
}

}  // namespace firn
