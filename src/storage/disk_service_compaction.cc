// The CompactRequest handler of DiskService.
#include <spdlog/spdlog.h>

#include "storage/compaction.h"
#include "storage/disk_service.h"

namespace firn::storage {

Task<Result<CompactRequest::Reply>> DiskService::handle_request(CompactRequest request) {
  const Result<uint32_t> size =
      validate_source(request.source, disk_->get_superblock().extent_blocks);
  FIRN_CO_RETURN_IF_ERROR(size);
  const Result<ColumnPointer> column = admit_request(request);
  FIRN_CO_RETURN_IF_ERROR(column);
  CompactRequest::Reply reply;
  describe_replica(column->get(), reply.status);
  if ((*column)->rejects_state(request.target.state)) {
    reply.status.newer_state = (*column)->state;
    co_return reply;
  }
  if (!read_queue_.check_capacity(*size)) {
    co_return reply;
  }
  const RequestQueue::Reservation reservation(read_queue_, *size);
  disk_->get_scheduler().set_space_shortage(disk_->get_ledger().is_space_short());

  std::optional<Result<CompactedRecord>> record;
  std::optional<Result<Message<ReplicaReply>>> appended;
  Condition finished;
  TaskScope steps;
  steps.spawn(
      store_result(build_compacted_record(runtime_, *disk_, peers_, **column, request, *size),
                   record, finished));
  {
    const Semaphore::Permit permit = co_await (*column)->compaction_order.acquire();
    co_await steps.join();
    if (!*record) {
      spdlog::debug("cannot compact column {}: {}", format_column_id((*column)->id),
                    record->error().message);
      co_return reply;
    }
    // The state may have changed during the reads, so append() checks it again.
    const AppendRequest append_request{.target = request.target,
                                       .extent_id = request.extent_id,
                                       .nonce = request.nonce,
                                       .kind = ExtentKind::Cold,
                                       .first_block = request.first_block,
                                       .checksum = (*record)->checksum};
    steps.spawn(
        store_result(append(append_request, std::move((*record)->blocks), RecordForm::Framed),
                     appended, finished));
  }
  co_await steps.join();
  FIRN_CO_RETURN_IF_ERROR(*appended);
  reply.status = (*appended)->fields.status;
  if (!reply.status.newer_state) {
    reply.checksum = (*record)->checksum;
  }
  co_return reply;
}

}  // namespace firn::storage
