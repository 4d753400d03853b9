#include "transfer/volume_export.h"

#include <deque>

#include "base/checksum.h"
#include "metadata/volume_identity.h"
#include "runtime/concurrency.h"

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
      } else if (window.size() < kChunksInFlightMax && planned_offset_ < image_.size_bytes) {
        Result<Chunk> chunk = co_await plan_chunk();
        FIRN_CO_RETURN_IF_ERROR(chunk);
        reads.spawn(store_result(read_chunk(std::move(*chunk)), window.emplace_back(), chunk_read));
      } else {
        co_await chunk_read.wait();
      }
    }
    co_return Result<void>();
  }

  Task<Result<void>> list_more_ranges() {
    const ListVolumeRangesRequest request{source_, listed_offset_};
    const auto reply = co_await transfer_.call_agent(request);
    FIRN_CO_RETURN_IF_ERROR(reply);
    listed_ranges_.assign(reply->fields.ranges.begin(), reply->fields.ranges.end());
    listed_offset_ = reply->fields.end_offset;
    co_return Result<void>();
  }

  // Returns the next chunk without its data.
  Task<Result<Chunk>> plan_chunk() {
    Chunk chunk{.offset = planned_offset_};
    uint64_t free_bytes = kChunkDataBytesMax;
    while (free_bytes != 0 && chunk.ranges.size() < kChunkRangeCountMax &&
           planned_offset_ < image_.size_bytes) {
      if (listed_ranges_.empty() && planned_offset_ == listed_offset_) {
        const Result<void> listed = co_await list_more_ranges();
        FIRN_CO_RETURN_IF_ERROR(listed);
      }
      if (listed_ranges_.empty()) {
        planned_offset_ = listed_offset_;
        continue;
      }
      ChangedRange& next = listed_ranges_.front();
      const uint64_t size = next.allocated ? std::min(next.size, free_bytes) : next.size;
      chunk.ranges.push_back({next.offset, size, next.allocated});
      free_bytes -= next.allocated ? size : 0;
      next.offset += size;
      next.size -= size;
      planned_offset_ = next.offset;
      if (next.size == 0) {
        listed_ranges_.pop_front();
      }
    }
    // The volume may have grown during the export, but nothing can have written there.
    chunk.end_offset = std::min(planned_offset_, image_.size_bytes);
    co_return chunk;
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
  std::deque<ChangedRange> listed_ranges_;  // Those in [planned_offset_, listed_offset_).
  uint64_t planned_offset_ = 0;
  uint64_t listed_offset_ = 0;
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
