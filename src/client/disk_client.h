// Sends requests to disks by id, and tracks each disk's health for all users on one thread.
#pragma once

#include <memory>
#include <string>

#include "client/block_read.h"
#include "client/credit_account.h"
#include "client/flow_record.h"
#include "client/lane_selector.h"
#include "client/read_workers.h"
#include "metadata/record_cache.h"
#include "rpc/rpc_client.h"
#include "rpc/storage_messages.h"

namespace firn {

using LaneRecords = std::array<FlowRecord, 2>;  // By RpcLane.

struct DiskHealth {
  // False from a connection failure until a background probe succeeds. Requests then fail at once.
  bool reachable = true;
  TimePoint unreachable_time = TimePoint::min();  // Of the last connection failure or restart.
  // False from an Append or WriteRoot that failed with ErrorCode::Io until a background probe
  // reports no failure.
  bool writable = true;
  bool is_local = false;                             // Whether the disk has a loopback address.
  TimePoint newest_request_time = TimePoint::min();  // Answered or not.
  uint64_t outstanding_bytes = 0;                    // Appended records plus requested blocks.
  Duration last_append_latency{};                    // 0 until an append has been synced.
  Duration previous_append_latency{};                // Of the append before that one.
  Duration device_latency{};                         // From the latest reply.
  // From the latest reply. A background probe refreshes it while it is Full.
  SpaceState space_state = SpaceState::Normal;
  // Of the appends, reads and heartbeats. A cancelled request counts until its reply arrives.
  LaneRecords records;
  LaneRecords* server_records = nullptr;  // Shared by the disks with this address.

  const FlowRecord& get_record(RpcLane lane) const { return records[std::to_underlying(lane)]; }
  const FlowRecord& get_server_record(RpcLane lane) const {
    return (*server_records)[std::to_underlying(lane)];
  }
  // The disk is not silent while its server answers requests that were sent earlier, nor for
  // the further device operations that opening an extent takes.
  Duration get_silence(RpcLane lane, TimePoint now) const {
    constexpr int kOpeningOperationCount = 4;
    constexpr Duration kOpeningDurationMax = 40ms;
    // Under a backlog, the same allowance has delayed credited entries beyond the age limit.
    constexpr uint64_t kSingleAppendBytesMax = 80 * kKiB;
    if (outstanding_bytes <= kSingleAppendBytesMax) {
      now -= std::min(kOpeningOperationCount * device_latency, kOpeningDurationMax);
    }
    const FlowRecord& record = get_record(lane);
    const Duration silence = record.get_silence(now);
    if (silence == 0ns) {
      return silence;
    }
    const FlowRecord& server = get_server_record(lane);
    return server.get_oldest_send_time() <= record.get_oldest_send_time()
               ? std::min(silence, server.get_silence(now))
               : silence;
  }
  Duration get_persistent_latency(RpcLane lane, TimePoint now) const {
    return std::max(get_record(lane).get_persistent_latency(now),
                    get_server_record(lane).get_persistent_latency(now));
  }
  // The next two cover both lanes.
  TimePoint get_oldest_send_time() const {
    return std::min(records[0].get_oldest_send_time(), records[1].get_oldest_send_time());
  }
  Duration get_longest_wait(TimePoint now) const {
    return std::max(records[0].get_longest_wait(now), records[1].get_longest_wait(now));
  }
};

class DiskClient {
 public:
  DiskClient(Runtime& runtime, MetadataStore& metadata, RpcClient& rpc,
             uint64_t bulk_backlog_bytes_min = UINT64_MAX);
  ~DiskClient();

  // Requests to one disk are sent in the order in which their tasks start, within the lanes of
  // LaneSelector. A disk with no known address, and a lost disk, fail with ErrorCode::Unavailable.
  // A call has no timeout of its own.
  template <typename Request>
  Task<Result<Message<typename Request::Reply>>> call_with_payload(Request request,
                                                                   BufferChain payload) {
    DiskId disk_id = 0;
    uint64_t load_bytes = get_total_size(payload);
    if constexpr (requires { request.target; }) {
      disk_id = request.target.disk_id;
    } else {
      disk_id = request.disk_id;
    }
    if constexpr (requires { request.block_count; }) {
      load_bytes += uint64_t{request.block_count} * 4096;
    }
    if constexpr (requires { request.relay; }) {
      load_bytes = request.relay.record_bytes;
    }
    Result<Message<Buffer>> reply =
        co_await call_encoded(disk_id, Request::kMethod, encode_value(request), std::move(payload),
                              get_origin(request, load_bytes));
    FIRN_CO_RETURN_IF_ERROR(reply);
    auto fields = decode_value<typename Request::Reply>(reply->fields.get_span());
    FIRN_CO_RETURN_IF_ERROR(fields);
    if constexpr (requires { fields->status.space_state; }) {
      apply_status(disk_id, fields->status);
    }
    if constexpr (requires { fields->send_time_us; }) {
      record_send_time(disk_id, fields->send_time_us);
    }
    Message<typename Request::Reply> message{std::move(*fields), std::move(reply->payload)};
    co_return message;
  }

  template <typename Request>
  Task<Result<typename Request::Reply>> call(Request request) {
    BufferChain payload;
    auto reply = co_await call_with_payload(std::move(request), payload);
    FIRN_CO_RETURN_IF_ERROR(reply);
    co_return std::move(reply->fields);
  }

  // See RpcClient::try_notify. Also returns false for an unreachable disk.
  bool try_notify(DiskId disk_id, RpcMethod method, Buffer body, const BufferChain& payload);

  // See ReadWorkers::start_workers.
  void start_read_workers(const ReadWorkerOptions& options, const RpcCredentials& credentials);
  // Executes `read`, which has at least one part, and then sets its `is_finished`. It fails like a
  // call, but is not ordered with calls.
  void start_read(std::shared_ptr<BlockRead> read);

  // The reference stays valid, and current, for the lifetime of this client.
  const DiskHealth& get_health(DiskId disk_id);
  // Probes an unreachable disk without waiting for the backoff, unless a probe is outstanding.
  void expedite_probe(DiskId disk_id);
  // Likewise.
  const VolumeTraffic& get_traffic(VolumeId volume_id);
  const LaneStatistics& get_statistics(RpcLane lane) const;
  // These two references stay valid for the lifetime of this client.
  CreditAccount& get_disk_credit(DiskId disk_id);
  CreditAccount& get_link_credit();
  // The link's credit, divided by the volumes with outstanding requests.
  uint64_t get_link_share_bytes() const;
  // See CreditGrant.
  uint64_t get_credit_holder_id();
  // See FlowRecord::claim_window.
  void claim_window(DiskId disk_id, RpcLane lane, double rate, Duration duration);
  RedirectBudget& get_redirect_budget();
  // Returns when the window of some disk has reopened, or after `timeout`. Callers with a lower
  // `recent_rate` resume first, so that volumes share the windows equally.
  Task<> wait_for_window(double recent_rate, Duration timeout);
  // Returns "<name> (<id>)", or the id alone for an unregistered disk.
  std::string describe_disk(DiskId disk_id) const;
  RecordCache<DiskRecord>& get_disk_records();

 private:
  template <typename Request>
  static RequestOrigin get_origin(const Request& request, uint64_t load_bytes) {
    if constexpr (std::is_base_of_v<AppendRequest, Request>) {
      return {request.target.column_id.volume_id, load_bytes, request.nonce};
    } else if constexpr (requires { request.target.column_id; }) {
      return {request.target.column_id.volume_id, load_bytes};
    } else if constexpr (requires { request.column_id; }) {
      return {request.column_id.volume_id, load_bytes};
    } else {
      return {0, load_bytes};
    }
  }
  Task<Result<Message<Buffer>>> call_encoded(DiskId disk_id, RpcMethod method, Buffer body,
                                             BufferChain payload, RequestOrigin origin);
  void apply_status(DiskId disk_id, const ReplicaStatus& status);
  void record_send_time(DiskId disk_id, int64_t send_time_us);

  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace firn
