// The request protocol of one disk: queue limits, fencing, and ordering between requests.
//
// A newer state takes effect in memory at once, so older requests are rejected from then on. Every
// listing then waits for the appends that were admitted before it and for the journal. So whatever
// is acknowledged under an older state appears in every listing under a newer one.
#pragma once

#include <memory>

#include "rpc/admin_messages.h"
#include "rpc/compaction_messages.h"
#include "rpc/reachability_messages.h"
#include "rpc/read_batch_messages.h"
#include "rpc/survivor_messages.h"
#include "runtime/elapsed_time_counter.h"
#include "storage/catch_up_runner.h"
#include "storage/repairer.h"
#include "storage/saved_column_states.h"

namespace firn::storage {

// rpc/storage_messages.h and rpc/peer_messages.h document the requests.
class DiskService {
 public:
  // `disk` is open. Starts the restart comparison of its columns.
  DiskService(Runtime& runtime, std::unique_ptr<Disk> disk, PeerClient& peers,
              const ElapsedTimeCounter& time_counter, const StorageServerOptions& options);

  // Discards the results of earlier comparisons.
  void start_catch_up();
  // Call before the first request. Installs the states that `saved_states` has loaded.
  void set_saved_states(std::unique_ptr<SavedColumnStates> saved_states);
  // Call after the disk's registration. Repeats until it has read both copies of the saved states.
  // The disk proves no replica before that.
  Task<> reload_saved_states();
  void fail_disk(const Error& cause) { disk_->fail(cause); }
  const Disk& get_disk() const { return *disk_; }
  void describe_space(ColumnId column_id, ReplicaStatus& status) {
    describe_replica(disk_->find_column(column_id).value_or(nullptr).get(), status);
  }

  Task<Result<Message<ReplicaReply>>> append(AppendRequest request, Buffer payload,
                                             RecordForm form = RecordForm::Plain);
  Task<Result<Message<EmptyReply>>> read_batch(ReadBatchRequest request);
  Task<Result<DiskStatus>> handle_request(ProbeDiskRequest request);
  Task<Result<ListColumnsRequest::Reply>> handle_request(ListColumnsRequest request);
  Task<Result<ListPendingComparisonsRequest::Reply>> handle_request(
      ListPendingComparisonsRequest request);
  Task<Result<ReplicaReply>> handle_request(CreateColumnRequest request);
  Task<Result<RepairExtentRequest::Reply>> handle_request(RepairExtentRequest request);
  Task<Result<DrainWriterRequest::Reply>> handle_request(DrainWriterRequest request);
  Task<Result<EmptyReply>> handle_request(PutLabelRequest request);
  Task<Result<ListLabelsRequest::Reply>> handle_request(ListLabelsRequest request);
  Task<Result<CompactRequest::Reply>> handle_request(CompactRequest request);
  Task<Result<ReadManifestPageRequest::Reply>> handle_request(ReadManifestPageRequest request);
  Task<Result<ListWitnessRequest::Reply>> handle_request(ListWitnessRequest request);

  // Handles every other request, all of which have a ReplicaTarget.
  template <typename Request>
  Task<Result<typename Request::Reply>> handle_request(Request request) {
    FIRN_CO_RETURN_IF_ERROR(control_queue_.check_capacity(0));
    const RequestQueue::Reservation reservation(control_queue_, 0);
    const Result<std::shared_ptr<Column>> column = admit_request(request);
    FIRN_CO_RETURN_IF_ERROR(column);
    if constexpr (requires { request.credit_holder_id; }) {
      disk_->get_credits().renew_holder(request.credit_holder_id, runtime_.get_time());
    }
    typename Request::Reply reply;
    if (*column && (*column)->rejects_state(request.target.state)) {
      reply.status.newer_state = (*column)->state;
    } else {
      FIRN_CO_RETURN_IF_ERROR(co_await execute_request(*column, request, reply));
    }
    describe_replica(column->get(), reply.status);
    co_return reply;
  }

 private:
  enum class CatchUpPolicy : uint8_t { Reject, Serve };
  using ColumnPointer = std::shared_ptr<Column>;

  void describe_replica(Column* column, ReplicaStatus& status);
  // Returns the column after installing the state of `target`, unless the column's is newer.
  Result<ColumnPointer> admit_target(const ReplicaTarget& target, CatchUpPolicy policy);
  template <typename Request>
  Result<ColumnPointer> admit_request(const Request& request) {
    if constexpr (requires { request.accepts_uncompared; }) {
      if (request.accepts_uncompared) {
        return admit_target(request.target, CatchUpPolicy::Serve);
      }
    }
    return admit_target(request.target, CatchUpPolicy::Reject);
  }
  Result<ColumnPointer> admit_request(const ListReplicaRequest& request);
  Result<ColumnPointer> admit_request(const ProveReplicaRequest& request);
  Result<ColumnPointer> admit_request(const CompareWitnessRequest& request);
  Result<ColumnPointer> admit_request(const CreateColumnRequest& request);
  // Returns null for an unknown column.
  Result<ColumnPointer> admit_request(const DropColumnRequest& request);

  using Outcome = Task<Result<void>>;
  Outcome execute_request(ColumnPointer column, HeartbeatRequest& request, ReplicaReply& reply);
  Outcome execute_request(ColumnPointer column, FenceRequest& request, FenceRequest::Reply& reply);
  Outcome execute_request(ColumnPointer column, ListTailRequest& request,
                          ListTailRequest::Reply& reply);
  Outcome execute_request(ColumnPointer column, ListReplicaRequest& request,
                          ListReplicaRequest::Reply& reply);
  Outcome execute_request(ColumnPointer column, WriteRootRequest& request, ReplicaReply& reply);
  Outcome execute_request(ColumnPointer column, PutManifestRequest& request, ReplicaReply& reply);
  Outcome execute_request(ColumnPointer column, PutManifestDeltaRequest& request,
                          ManifestUpdateReply& reply);
  Outcome execute_request(ColumnPointer column, PutManifestPageRequest& request,
                          ManifestUpdateReply& reply);
  Outcome execute_request(ColumnPointer column, CreateColumnRequest& request, ReplicaReply& reply);
  Outcome execute_request(ColumnPointer column, DropColumnRequest& request, ReplicaReply& reply);
  Outcome execute_request(ColumnPointer column, CopyColumnRequest& request, ReplicaReply& reply);
  Outcome execute_request(ColumnPointer column, ScrubColumnRequest& request, ReplicaReply& reply);
  Outcome execute_request(ColumnPointer column, ProveReplicaRequest& request, ReplicaReply& reply);
  Outcome execute_request(ColumnPointer column, CompareWitnessRequest& request,
                          ReplicaReply& reply);
  void install_saved_states();
  bool is_unchanged_since(const DiskTimestamp& timestamp) const;
  // Returns when all earlier mutations are durable. Fails if the column was dropped meanwhile.
  Outcome commit_column(const Column& column);

  Runtime& runtime_;
  const ElapsedTimeCounter& time_counter_;
  std::unique_ptr<Disk> disk_;
  std::unique_ptr<SavedColumnStates> saved_states_;
  bool has_saved_states_ = false;  // See reload_saved_states().
  PeerClient& peers_;
  std::function<void()> report_metadata_change_;
  std::function<Duration(TimePoint)> get_metadata_outage_duration_;
  uint64_t drop_count_ = 0;  // Including requests for unknown columns.
  TimePoint last_drop_time_ = TimePoint::min();
  RequestStatistics reads_;
  RequestStatistics appends_;
  RequestQueue append_queue_;
  RequestQueue read_queue_;
  RequestQueue control_queue_;
  Semaphore listing_permits_;
  MemberLister members_;
  CatchUpRunner catch_ups_;
  Repairer repairer_;
};

}  // namespace firn::storage
