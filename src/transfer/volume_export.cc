#include "transfer/volume_export.h"

#include <deque>

#include "base/checksum.h"
#include "metadata/volume_identity.h"
#include "runtime/concurrency.h"
#include "transfer/chunk_planner.h"

namespace firn {
namespace {

class Export {
 public:
  Export(TransferEnvironment environment, ImageDescription image, ChunkSink sink,
         std::optional<VolumeId> volume_id, ExportPreparation prepare)
      : transfer_(std::move(environment), image.volume_name),
        image_(std::move(image)),
        source_{image_.volume_name, 0, image_.snapshot_id, image_.base_snapshot_id},
        sink_(std::move(sink)),
        volume_id_(volume_id),
        prepare_(std::move(prepare)) {}

  Task<Result<TransferProgress>> run() {
    const Result<void> found = co_await transfer_.find_agent();
    FIRN_CO_RETURN_IF_ERROR(found);
    Result<void> result = co_await transfer_.run_with_progress(read_image());
    if (image_.snapshot_id == 0) {
      if (const Result<void> detached = co_await transfer_.detach_volume(); !detached) {
        co_return make_error(detached.error().code,
                             "{}; run `firn volume detach {}`, then repeat the command",
                             (result ? detached : result).error().message, image_.volume_name);
      }
    }
    FIRN_CO_RETURN_IF_ERROR(result);
    co_return transfer_.get_progress();
  }

 private:
  Task<Result<void>> attach_volume() {
    Result<std::optional<AttachmentRecord>> replaced;
    if (prepare_) {
      replaced = co_await prepare_(transfer_.get_id());
      FIRN_CO_RETURN_IF_ERROR(replaced);
    }
    const auto attachment_id = co_await transfer_.attach_volume(*replaced, volume_id_);
    FIRN_CO_RETURN_IF_ERROR(attachment_id);
    source_.attachment_id = *attachment_id;
    const auto volume =
        co_await get_volume(transfer_.get_environment().metadata, image_.volume_name);
    FIRN_CO_RETURN_IF_ERROR(volume);
    if (volume->size_bytes != image_.size_bytes) {
      co_return make_error(ErrorCode::Conflict, "volume '{}' was resized; repeat the command",
                           image_.volume_name);
    }
    co_return Result<void>();
  }

  Task<Result<void>> read_image() {
    if (image_.snapshot_id == 0) {
      const Result<void> attached = co_await attach_volume();
      FIRN_CO_RETURN_IF_ERROR(attached);
    }
    ChunkPlanner planner(std::bind_front(&Export::list_ranges, this), 0, image_.size_bytes);
    std::deque<std::optional<Result<Chunk>>> window;
    Condition chunk_read;
    TaskScope reads;
    while (transfer_.get_progress().offset < image_.size_bytes) {
      if (!window.empty() && window.front()) {
        const Result<Chunk>& chunk = *window.front();
        FIRN_CO_RETURN_IF_ERROR(chunk);
        FIRN_CO_RETURN_IF_ERROR(sink_(*chunk));
        transfer_.add_progress(*chunk);
        window.pop_front();
      } else if (window.size() < kChunksInFlightMax && !planner.has_ended()) {
        Result<Chunk> chunk = co_await planner.plan_chunk();
        FIRN_CO_RETURN_IF_ERROR(chunk);
        reads.spawn(store_result(read_chunk(std::move(*chunk)), window.emplace_back(), chunk_read));
      } else {
        co_await chunk_read.wait();
      }
    }
    co_return Result<void>();
  }

  Task<Result<ListVolumeRangesRequest::Reply>> list_ranges(uint64_t offset) {
    const ListVolumeRangesRequest request{source_, offset};
    auto reply = co_await transfer_.call_agent(request);
    FIRN_CO_RETURN_IF_ERROR(reply);
    co_return std::move(reply->fields);
  }

  Task<Result<Chunk>> read_chunk(Chunk chunk) {
    const ReadVolumeChunkRequest request{source_, chunk.ranges};
    auto reply = co_await transfer_.call_agent(request);
    FIRN_CO_RETURN_IF_ERROR(reply);
    chunk.data = std::move(reply->payload);
    chunk.data_checksum = reply->fields.data_checksum;
    const auto data_bytes = validate_chunk_ranges(chunk.ranges, chunk.offset, chunk.end_offset);
    FIRN_CO_RETURN_IF_ERROR(data_bytes);
    if (*data_bytes != chunk.data.size() ||
        compute_checksum(chunk.data.get_span()) != chunk.data_checksum) {
      co_return make_error(ErrorCode::Corrupt,
                           "the chunk at offset={} was damaged in transit; repeat the command",
                           chunk.offset);
    }
    co_return chunk;
  }

  Transfer transfer_;
  ImageDescription image_;
  ExportSource source_;
  ChunkSink sink_;
  std::optional<VolumeId> volume_id_;
  ExportPreparation prepare_;
};

}  // namespace

Task<Result<TransferProgress>> export_volume(TransferEnvironment environment,
                                             ImageDescription image, ChunkSink sink,
                                             std::optional<VolumeId> volume_id,
                                             ExportPreparation prepare) {
  Export volume_export(std::move(environment), std::move(image), std::move(sink), volume_id,
                       std::move(prepare));
  co_return co_await volume_export.run();
}

}  // namespace firn
