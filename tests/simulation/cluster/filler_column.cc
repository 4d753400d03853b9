#include "simulation/cluster/filler_column.h"

#include <limits>

#include "base/checksum.h"

namespace firn::sim {
namespace {

constexpr Duration kRequestTimeout = 1s;
constexpr size_t kAppendConcurrency = 32;
constexpr uint32_t kExtentBlockCountMax = 65;  // Takes two chunks of the default size.

ReplicaTarget get_filler_target(const Node& server, Generation generation) {
  const DiskId disk_id = server.disk_ids.front();
  return {disk_id, kFillerColumnId, {generation, {1, {{disk_id, MemberState::Active}}}}};
}

}  // namespace

Task<Result<void>> create_filler_column(Cluster& cluster, const Node& server) {
  const CreateColumnRequest creation{.target = get_filler_target(server, 1), .root = StampedRoot{}};
  const Result<ReplicaReply> created = co_await cluster.call(server, creation, kRequestTimeout);
  FIRN_CO_RETURN_IF_ERROR(created);
  BufferChain payload;
  uint32_t counter = 0;
  const std::function<Task<Result<void>>(size_t)> fill = [&](size_t) -> Task<Result<void>> {
    while (true) {
      const AppendRequest request{.target = creation.target,
                                  .extent_id = {1, counter++},
                                  .kind = ExtentKind::Cold,
                                  .checksum = compute_checksum(payload.front().get_span())};
      auto call = run_with_timeout(
          cluster.get_client(), kRequestTimeout,
          cluster.get_rpc().call_with_payload(server.get_address(), request, payload));
      const auto reply = co_await call;
      if (has_error_code(reply, ErrorCode::NoSpace)) {
        co_return Result<void>();
      }
      if (!has_error_code(reply, ErrorCode::Busy)) {
        FIRN_CO_RETURN_IF_ERROR(reply);
      }
    }
  };
  const size_t concurrency = std::min<size_t>(
      kAppendConcurrency, cluster.get_options().server.queue_limits.append_count_max / 2);
  // With only the smallest extents, the disk would reach its limit of extents first.
  for (const uint32_t block_count :
       {std::min(cluster.get_options().server.extent_blocks, kExtentBlockCountMax), 1U}) {
    payload = BufferChain(1, Buffer::allocate_zeroed(size_t{block_count} * kBlockDataBytes));
    FIRN_CO_RETURN_IF_ERROR(co_await run_in_parallel(concurrency, concurrency, fill));
  }
  co_return Result<void>();
}

Task<Result<void>> drop_filler_column(Cluster& cluster, const Node& server) {
  const DropColumnRequest request{
      get_filler_target(server, std::numeric_limits<Generation>::max())};
  const Result<ReplicaReply> dropped = co_await cluster.call(server, request, kRequestTimeout);
  FIRN_CO_RETURN_IF_ERROR(dropped);
  co_return Result<void>();
}

}  // namespace firn::sim
