// The connections to another site, which all of its mirrors share.
#pragma once

#include <deque>

#include "mirror/mirror_messages.h"
#include "mirror/site.h"
#include "rpc/rpc_client.h"
#include "runtime/concurrency.h"

namespace firn {

class SiteClient {
 public:
  // Follows changes of `site`, except those of its connection.
  SiteClient(Runtime& runtime, const Site& site);

  // After a query that found the site unavailable, and at first, waits for a probe. All callers
  // share one probe a second, so the mirrors of an unreachable site need no requests of their own.
  Task<Result<void>> check_reachable();
  bool has_responded() const { return has_responded_; }

  // Also finds the site's leading controller, to which the other requests then go.
  Task<Result<QueryMirrorRequest::Reply>> query_mirror(QueryMirrorRequest request);

  template <typename Request>
  Task<Result<typename Request::Reply>> call(Request request) {
    auto reply = co_await control_rpc_.call(get_address(), request);
    if (!reply) {
      co_return describe_failure(reply.error());
    }
    co_return reply;
  }

  // Precedes the read of a chunk, and so bounds the memory of all transfers.
  Task<Semaphore::Permit> acquire_chunk_permit() { return chunk_permits_.acquire(); }
  // Compresses `data`, and observes the bandwidth limit. Returns the compressed size.
  Task<Result<uint64_t>> send_chunk(WriteMirrorChunkRequest request, Buffer data);

 private:
  const std::string& get_address() const { return site_.connection.addresses[address_index_]; }
  Task<> run_probe();
  std::unexpected<Error> describe_failure(const Error& error) const;

  Runtime& runtime_;
  const Site& site_;
  size_t address_index_ = 0;
  RpcClient control_rpc_;
  std::deque<RpcClient> chunk_rpcs_;
  uint64_t sent_chunk_count_ = 0;
  Semaphore chunk_permits_;
  Semaphore pacing_mutex_{1};
  TimePoint next_send_time_;
  bool has_responded_ = false;  // To the latest query.
  bool is_probing_ = false;
  Result<void> probe_result_;
  TimePoint next_probe_time_ = TimePoint::min();
  Condition probe_finished_;
  TaskScope probe_;
};

}  // namespace firn
