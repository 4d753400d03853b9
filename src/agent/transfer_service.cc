#include "agent/transfer_service.h"

#include "base/checksum.h"
#include "base/threshold.h"
#include "rpc/connection_limits.h"
#include "volume/snapshot/chunk_reader.h"

namespace firn {
namespace {

constexpr Threshold kOperationsInFlightMax(32);
// Per zeroing.
constexpr uint64_t kOperationBytesMax = 4 * kGiB - kMiB;
constexpr size_t kOpenSnapshotCountMax = 64;
constexpr Duration kSnapshotIdleTimeout = 10s;

// Returns the volume of a transfer's attachment, and keeps that attachment alive.
Result<std::shared_ptr<Volume>> find_transfer_volume(const AttachmentManager& attachments,
                                                     const std::string& name,
                                                     AttachmentId attachment_id, bool is_writer) {
  const auto attachment = attachments.find_attachment(name, attachment_id);
  FIRN_RETURN_IF_ERROR(attachment);
  if ((*attachment)->get_record().transfer_id == 0) {
    return make_error(ErrorCode::Conflict, "attachment {} of volume {} belongs to no transfer",
                      format_id(attachment_id), name);
  }
  if (is_writer && !(*attachment)->is_current_import()) {
    return make_error(ErrorCode::Conflict,
                      "attachment {} does not belong to the current import of volume {}",
                      format_id(attachment_id), name);
  }
  if (!(*attachment)->is_serving()) {
    return make_error(ErrorCode::Unavailable, "volume {} has stopped serving", name);
  }
  return std::shared_ptr<Volume>(*attachment, &(*attachment)->get_volume());
}

// Returns the part of `data` that belongs to each of `ranges`.
std::vector<Buffer> split_data(const std::vector<ChangedRange>& ranges, Buffer data) {
  std::vector<Buffer> parts;
  for (const ChangedRange& range : ranges) {
    parts.push_back(data.slice(0, range.allocated ? range.size : 0));
    data = data.slice(parts.back().size());
  }
  return parts;
}

Task<Result<void>> write_range(BlockDevice& device, ChangedRange range, Buffer data) {
  if (range.allocated) {
    co_return co_await device.write(range.offset, std::move(data), false, kSoleConnectionId);
  }
  for (uint64_t position = 0; position < range.size; position += kOperationBytesMax) {
    const Result<void> zeroed = co_await device.write_zeroes(
        range.offset + position, std::min(range.size - position, kOperationBytesMax), false,
        kSoleConnectionId);
    FIRN_CO_RETURN_IF_ERROR(zeroed);
  }
  co_return Result<void>();
}

uint64_t estimate_chunk_bytes(const FrameHeader& header) {
  switch (static_cast<RpcMethod>(header.method)) {
    case RpcMethod::ReadVolumeChunk:
      return kChunkDataBytesMax;
    case RpcMethod::WriteVolumeChunk:
      return header.get_frame_size();
    default:
      return 0;
  }
}

}  // namespace

void TransferService::add_handlers(RpcServer& server) {
  chunk_memory_ = std::make_shared<RequestMemory>(environment_.options.memory_budget,
                                                  kChunkDataBytesMax, estimate_chunk_bytes);
  server.set_limits({.memory = chunk_memory_.get()});
  server.add_handler<ListVolumeRangesRequest>(
      [this](ListVolumeRangesRequest request) { return list_ranges(std::move(request)); });
  server.add_payload_handler<ReadVolumeChunkRequest>(
      [this](ReadVolumeChunkRequest request, const Buffer& /*payload*/) {
        return read_chunk(std::move(request));
      });
  server.add_payload_handler<WriteVolumeChunkRequest>(
      [this](WriteVolumeChunkRequest request, Buffer payload) {
        return write_chunk(std::move(request), std::move(payload));
      });
  server.add_handler<ChangeStandbySnapshotsRequest>(
      std::bind_front(&TransferService::change_standby_snapshots, this));
}

Task<Result<std::shared_ptr<BlockDevice>>> TransferService::open_source(ExportSource source) {
  if (source.snapshot_id == 0) {
    if (source.base_snapshot_id != 0) {
      co_return make_error(ErrorCode::InvalidArgument, "base_snapshot_id requires snapshot_id");
    }
    co_return find_transfer_volume(attachments_, source.volume_name, source.attachment_id,
                                   /*is_writer=*/false);
  }
  const SnapshotKey key{source.volume_name, source.snapshot_id, source.base_snapshot_id};
  if (!snapshots_.contains(key)) {
    if (snapshots_.size() >= kOpenSnapshotCountMax) {
      co_return make_error(
          ErrorCode::Busy,
          "{} snapshot exports are running, which is the limit of one thread; use another agent",
          snapshots_.size());
    }
    snapshots_[key] = std::make_shared<OpenSnapshot>();
    tasks_.spawn(close_when_idle(key));
  }
  const std::shared_ptr<OpenSnapshot> snapshot = snapshots_[key];
  snapshot->was_used = true;
  const Semaphore::Permit permit = co_await snapshot->mutex.acquire();
  if (!snapshot->device) {
    const auto record = co_await get_volume(environment_.metadata, source.volume_name);
    FIRN_CO_RETURN_IF_ERROR(record);
    const SnapshotSelection selection{source.snapshot_id, source.base_snapshot_id};
    auto device = co_await SnapshotDevice::open(environment_, *record, selection);
    FIRN_CO_RETURN_IF_ERROR(device);
    snapshot->device = std::move(*device);
  }
  co_return std::shared_ptr<BlockDevice>(snapshot, snapshot->device.get());
}

Task<> TransferService::close_when_idle(SnapshotKey key) {
  const std::shared_ptr<OpenSnapshot>& snapshot = snapshots_[key];
  do {
    co_await environment_.runtime.sleep_for(kSnapshotIdleTimeout);
  } while (std::exchange(snapshot->was_used, false) || snapshot.use_count() > 1);
  snapshots_.erase(key);
}

Task<Result<ListVolumeRangesRequest::Reply>> TransferService::list_ranges(
    ListVolumeRangesRequest request) {
  const auto device = co_await open_source(request.source);
  FIRN_CO_RETURN_IF_ERROR(device);
  if (request.offset >= (*device)->get_size() || request.offset % kSectorBytes != 0) {
    co_return make_error(ErrorCode::InvalidArgument, "offset={} is no sector of volume {}",
                         request.offset, request.source.volume_name);
  }
  if (request.source.base_snapshot_id != 0) {
    co_return co_await list_changed_ranges(dynamic_cast<SnapshotDevice&>(**device), request.offset);
  }
  co_return co_await list_allocated_ranges(**device, request.offset);
}

Task<Result<Message<ReadVolumeChunkRequest::Reply>>> TransferService::read_chunk(
    ReadVolumeChunkRequest request) {
  const auto device = co_await open_source(request.source);
  FIRN_CO_RETURN_IF_ERROR(device);
  const auto data_bytes = validate_chunk_ranges(request.ranges, 0, (*device)->get_size());
  FIRN_CO_RETURN_IF_ERROR(data_bytes);
  // The client may stall, so its reply must not hold an overdraft that guests wait for.
  const Result<Buffer> data = co_await copy_allocated_ranges(**device, request.ranges);
  FIRN_CO_RETURN_IF_ERROR(data);
  Message<ReadVolumeChunkRequest::Reply> reply{{compute_checksum(data->get_span())}, *data};
  co_return reply;
}

Task<Result<Message<EmptyReply>>> TransferService::write_chunk(WriteVolumeChunkRequest request,
                                                               Buffer data) const {
  const auto device = find_transfer_volume(attachments_, request.volume_name, request.attachment_id,
                                           /*is_writer=*/true);
  FIRN_CO_RETURN_IF_ERROR(device);
  const auto data_bytes = validate_chunk_ranges(request.ranges, 0, (*device)->get_size());
  FIRN_CO_RETURN_IF_ERROR(data_bytes);
  if (*data_bytes != data.size() || compute_checksum(data.get_span()) != request.data_checksum) {
    co_return make_error(ErrorCode::Corrupt, "a chunk of {} bytes was damaged in transit",
                         *data_bytes);
  }
  const std::vector<Buffer> parts = split_data(request.ranges, data);
  const auto write_part = [&](size_t index) {
    return write_range(**device, request.ranges[index], parts[index]);
  };
  const Result<void> result =
      co_await run_in_parallel(parts.size(), kOperationsInFlightMax.get(), write_part);
  FIRN_CO_RETURN_IF_ERROR(result);
  co_return Message<EmptyReply>();
}

Task<Result<SnapshotState>> TransferService::change_standby_snapshots(
    ChangeStandbySnapshotsRequest request) const {
  const auto volume = find_transfer_volume(attachments_, request.volume_name, request.attachment_id,
                                           /*is_writer=*/true);
  FIRN_CO_RETURN_IF_ERROR(volume);
  request.change.is_by_importer = true;
  co_return co_await (*volume)->change_snapshots(std::move(request.change));
}

}  // namespace firn
