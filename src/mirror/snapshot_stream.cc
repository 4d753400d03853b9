#include "mirror/snapshot_stream.h"

#include "base/checksum.h"
#include "transfer/chunk_planner.h"
#include "volume/snapshot/chunk_reader.h"

namespace firn {
namespace {

// A bandwidth limit is observed in these steps.
constexpr uint64_t kMirrorChunkBytesMax = kMiB;
// Leaves most of a site's chunk permits to other volumes during a first copy.
constexpr size_t kChunksPerVolumeMax = 8;

class VolumeStream {
 public:
  // `request` identifies the stream and the volume.
  VolumeStream(Clock& clock, SiteClient& site, SnapshotDevice& device,
               WriteMirrorChunkRequest request, uint64_t offset, StreamTotals& totals)
      : clock_(clock),
        site_(site),
        device_(device),
        request_(std::move(request)),
        totals_(totals),
        planner_(std::bind_front(&VolumeStream::list_ranges, this), offset, device.get_size(),
                 kMirrorChunkBytesMax) {}

  Task<Result<void>> send_chunks() {
    const auto run_worker = [this](size_t /*index*/) -> Task<Result<void>> {
      Result<void> result;
      while (!has_failed_ && !planner_.has_ended()) {
        result = co_await send_next_chunk();
        has_failed_ |= !result;
      }
      co_return result;
    };
    co_return co_await run_in_parallel(kChunksPerVolumeMax, kChunksPerVolumeMax, run_worker);
  }

 private:
  Task<Result<ListVolumeRangesRequest::Reply>> list_ranges(uint64_t offset) {
    return run_with_timeout(clock_, MirrorContext::kRequestTimeout,
                            device_.get_base() ? list_changed_ranges(device_, offset)
                                               : list_allocated_ranges(device_, offset));
  }

  Task<Result<void>> send_next_chunk() {
    WriteMirrorChunkRequest request = request_;
    {
      const Semaphore::Permit permit = co_await planner_mutex_.acquire();
      if (has_failed_ || planner_.has_ended()) {
        co_return Result<void>();
      }
      Result<Chunk> chunk = co_await planner_.plan_chunk();
      FIRN_CO_RETURN_IF_ERROR(chunk);
      request.offset = chunk->offset;
      request.end_offset = chunk->end_offset;
      request.ranges = std::move(chunk->ranges);
    }
    const Semaphore::Permit permit = co_await site_.acquire_chunk_permit();
    if (has_failed_) {
      co_return Result<void>();
    }
    Result<Buffer> data = co_await run_with_timeout(clock_, MirrorContext::kRequestTimeout,
                                                    read_allocated_ranges(device_, request.ranges));
    FIRN_CO_RETURN_IF_ERROR(data);
    request.data_checksum = compute_checksum(data->get_span());
    totals_.data_bytes += data->size();
    auto task = site_.send_chunk(std::move(request), std::move(*data));
    const Result<uint64_t> compressed_bytes = co_await task;
    FIRN_CO_RETURN_IF_ERROR(compressed_bytes);
    totals_.compressed_bytes += *compressed_bytes;
    co_return Result<void>();
  }

  Clock& clock_;
  SiteClient& site_;
  SnapshotDevice& device_;
  WriteMirrorChunkRequest request_;
  StreamTotals& totals_;
  ChunkPlanner planner_;
  Semaphore planner_mutex_{1};
  bool has_failed_ = false;
};

}  // namespace

std::vector<MirroredVolume> describe_mirrored_volumes(const MirrorRecord& mirror,
                                                      const std::vector<VolumeRecord>& volumes) {
  std::vector<MirroredVolume> descriptions;
  for (size_t index = 0; index < volumes.size(); ++index) {
    const VolumeRecord& volume = volumes[index];
    descriptions.push_back({volume.name, mirror.volumes[index].id, volume.size_bytes,
                            volume.flush_mode, volume.rate_limits});
  }
  return descriptions;
}

Task<Result<StreamTotals>> stream_snapshot(MirrorContext& context, SiteClient& site,
                                           std::vector<VolumeRecord> volumes,
                                           const MirrorCatalog& catalog,
                                           BeginMirrorTransferRequest request,
                                           std::optional<TimePoint> target_time) {
  std::vector<SnapshotSelection> selections;
  for (size_t index = 0; index < volumes.size(); ++index) {
    const SnapshotInfo& target = *catalog.find_snapshot(index, request.target_name);
    const SnapshotInfo* base = catalog.find_snapshot(index, request.base_name);
    selections.push_back({target.id, base != nullptr ? base->id : 0});
    request.volumes[index].size_bytes = target.size_bytes;
  }
  const auto position = co_await site.call(request);
  FIRN_CO_RETURN_IF_ERROR(position);
  const auto is_sector_offset = [](uint64_t offset) { return offset % kSectorBytes == 0; };
  if (position->offsets.size() != volumes.size() ||
      !std::ranges::all_of(position->offsets, is_sector_offset)) {
    co_return make_error(ErrorCode::Corrupt, "the standby has returned invalid offsets");
  }
  const std::string& mirror_name = volumes.front().name;
  const VolumeEnvironment environment = co_await context.get_volume_environment();
  StreamTotals totals;
  const auto send_volume = [&](size_t index) -> Task<Result<void>> {
    const auto device =
        co_await SnapshotDevice::open(environment, volumes[index], selections[index]);
    FIRN_CO_RETURN_IF_ERROR(device);
    VolumeStream stream(context.runtime, site, **device,
                        {mirror_name, position->stream_id, static_cast<uint32_t>(index)},
                        position->offsets[index], totals);
    co_return co_await stream.send_chunks();
  };
  const Result<void> sent = co_await run_for_volumes(volumes, send_volume);
  FIRN_CO_RETURN_IF_ERROR(sent);
  CommitMirrorTransferRequest commit{mirror_name, position->stream_id};
  if (target_time) {
    commit.age_ms = ((context.runtime.get_time() - *target_time) / 1ms) + 1;
  } else {
    const uint64_t created_unix_ms =
        catalog.find_snapshot(0, request.target_name)->created_unix_seconds * 1000;
    commit.age_ms = std::max(context.get_unix_ms(), created_unix_ms) - created_unix_ms;
    commit.is_age_estimated = true;
  }
  const Result<EmptyReply> committed = co_await site.call(commit);
  FIRN_CO_RETURN_IF_ERROR(committed);
  co_return totals;
}

}  // namespace firn
