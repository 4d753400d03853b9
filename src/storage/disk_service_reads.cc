// The read handler of DiskService.
#include "runtime/request_timer.h"
#include "storage/disk_service.h"

namespace firn::storage {
namespace {

struct PlannedRead {
  std::shared_ptr<Extent> extent;
  uint32_t reply_block_index = 0;
};

// Returns the total number of blocks.
Result<uint32_t> validate_batch(const ReadBatchRequest& request, uint32_t extent_blocks) {
  uint64_t block_count = 0;
  for (const ReadBlocksRequest& read : request.reads) {
    if (read.block_count == 0 || uint64_t{read.first_block} + read.block_count > extent_blocks) {
      return make_error(ErrorCode::InvalidArgument,
                        "invalid read: first_block={} block_count={} extent_blocks={}",
                        read.first_block, read.block_count, extent_blocks);
    }
    block_count += read.block_count;
  }
  if (request.reads.empty() || request.reads.size() > kReadBatchCountMax ||
      block_count > kExtentBlocksMax) {
    return make_error(ErrorCode::InvalidArgument,
                      "invalid read batch: read_count={} (1 to {}) block_count={} (at most {})",
                      request.reads.size(), kReadBatchCountMax, block_count, kExtentBlocksMax);
  }
  return block_count;
}

Result<std::shared_ptr<Extent>> find_extent(const Disk& disk, const ReadBlocksRequest& read) {
  const Result<std::shared_ptr<Column>> column = disk.find_column(read.column_id);
  FIRN_RETURN_IF_ERROR(column);
  std::shared_ptr<Extent> extent = (*column)->find_extent(read.extent_id);
  if (!extent) {
    return make_error(ErrorCode::NotFound, "disk {} does not have extent {} of column {}",
                      format_id(disk.get_id()), format_extent_id(read.extent_id),
                      format_column_id(read.column_id));
  }
  return extent;
}

}  // namespace

Task<Result<Message<EmptyReply>>> DiskService::read_batch(ReadBatchRequest request) {
  const Result<uint32_t> block_count =
      validate_batch(request, disk_->get_superblock().extent_blocks);
  FIRN_CO_RETURN_IF_ERROR(block_count);
  const uint64_t bytes = uint64_t{*block_count} * kBlockBytes;
  FIRN_CO_RETURN_IF_ERROR(read_queue_.check_capacity(bytes));
  const RequestQueue::Reservation reservation(read_queue_, bytes);
  const RequestTimer timer(runtime_, reads_, bytes);
  absl::InlinedVector<PlannedRead, 4> plans;
  uint32_t reply_block_index = 0;
  for (const ReadBlocksRequest& read : request.reads) {
    Result<std::shared_ptr<Extent>> extent = find_extent(*disk_, read);
    FIRN_CO_RETURN_IF_ERROR(extent);
    // So a block that was returned invalid, and is listed afterwards, is known to be damaged.
    if (!(*extent)->unverified_blocks.empty()) {
      const BlockRange range{read.first_block, read.first_block + read.block_count};
      FIRN_CO_RETURN_IF_ERROR(co_await disk_->resolve_unverified_blocks(**extent, range));
    }
    plans.push_back({std::move(*extent), reply_block_index});
    reply_block_index += read.block_count;
  }
  Message<EmptyReply> reply{{}, disk_->allocate_blocks(*block_count)};
  const auto read_one = [&](size_t index) {
    const ReadBlocksRequest& read = request.reads[index];
    return disk_->read_blocks(
        *plans[index].extent, read.first_block,
        reply.payload.slice(size_t{plans[index].reply_block_index} * kBlockBytes,
                            size_t{read.block_count} * kBlockBytes),
        read.is_repair ? IoClass::Repair : IoClass::Foreground);
  };
  Task<Result<void>> reads =
      plans.size() == 1 ? read_one(0) : run_in_parallel(plans.size(), plans.size(), read_one);
  FIRN_CO_RETURN_IF_ERROR(co_await reads);
  co_return reply;
}

}  // namespace firn::storage
