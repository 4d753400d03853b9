#include "mirror/standby_writer.h"

#include <spdlog/spdlog.h>
#include <zstd.h>

#include <algorithm>

#include "client/project_growth_store.h"

namespace firn {
namespace {

// A transfer that is interrupted repeats the chunks of at most this time, or of this fraction of
// its duration so far.
constexpr Duration kProgressSaveInterval = 2s;
constexpr int kProgressSaveDivisor = 16;
constexpr size_t kLaterChunkCountMax = 65536;

Result<Buffer> decompress_chunk(const Buffer& frame, uint64_t data_bytes) {
  Buffer data = Buffer::allocate(data_bytes);
  if (ZSTD_decompress(data.data(), data.size(), frame.data(), frame.size()) != data_bytes) {
    return make_error(ErrorCode::Corrupt, "a frame of {} bytes does not hold data_bytes={}",
                      frame.size(), data_bytes);
  }
  return data;
}

std::set<uint64_t> list_restore_times(const std::vector<SnapshotInfo>& snapshots) {
  std::set<uint64_t> times;
  for (const SnapshotInfo& snapshot : snapshots) {
    if (const auto time = parse_restore_point_name(snapshot.name)) {
      times.insert(*time);
    }
  }
  return times;
}

}  // namespace

Task<Result<std::unique_ptr<StandbyWriter>>> StandbyWriter::open(
    MirrorContext& context, WriteBudget& budget, MirrorRecord mirror,
    BeginMirrorTransferRequest request) {
  Result<StandbyClaim> claim = co_await StandbyClaim::acquire(context, mirror);
  FIRN_CO_RETURN_IF_ERROR(claim);
  // The volumes' records come back from the disks after a rollback of etcd, unlike the mirror's.
  if (claim->get_volumes().size() != mirror.volumes.size()) {
    co_return make_error(ErrorCode::Conflict,
                         "a volume of mirror '{0}' is no standby; run `firn mirror promote {0} "
                         "--force` or `firn mirror disable {0}` there",
                         mirror.get_name());
  }
  auto writer =
      std::make_unique<StandbyWriter>(context, budget, std::move(*claim), std::move(request));
  const Result<void> prepared = co_await writer->prepare_volumes();
  FIRN_CO_RETURN_IF_ERROR(prepared);
  co_return writer;
}

Task<Result<void>> StandbyWriter::prepare_volumes() {
  const std::vector<VolumeRecord>& volumes = claim_.get_volumes();
  Result<MirrorCatalog> catalog = co_await MirrorCatalog::load(context_, volumes);
  FIRN_CO_RETURN_IF_ERROR(catalog);
  catalog_ = std::move(*catalog);
  const std::string& base_name = transfer_.base_name;
  if (transfer_.target_name <= catalog_.get_newest_complete_name() ||
      (!base_name.empty() && !catalog_.is_complete(base_name))) {
    co_return make_error(ErrorCode::Unavailable,
                         "the standby has snapshot '{}', and cannot go from '{}' to '{}'",
                         catalog_.get_newest_complete_name(), base_name, transfer_.target_name);
  }
  const MirrorProgress progress = get_mirror().progress.value_or(MirrorProgress());
  const bool is_resuming = progress.base_name == base_name &&
                           progress.target_name == transfer_.target_name &&
                           catalog_.is_complete(progress.partial_name);
  const std::string start_name = is_resuming ? progress.partial_name : base_name;
  const std::string copy_name = catalog_.get_newest_complete_name();
  const auto is_abandoned = [&](const std::string& name) {
    return name > copy_name && name != transfer_.target_name;
  };
  auto task = start_name.empty()
                  ? claim_.delete_unused_snapshots(catalog_, start_name, is_abandoned)
                  : claim_.roll_back(catalog_, start_name, is_abandoned);
  const Result<void> reset = co_await task;
  FIRN_CO_RETURN_IF_ERROR(reset);
  attachments_.resize(volumes.size());
  agent_addresses_.resize(volumes.size());
  const auto prepare_volume = [&](size_t index) -> Task<Result<void>> {
    const Result<void> applied = co_await apply_settings(index);
    FIRN_CO_RETURN_IF_ERROR(applied);
    const Result<StandbyAttachment> attachment = co_await claim_.attach_volume(index);
    FIRN_CO_RETURN_IF_ERROR(attachment);
    attachments_[index] = *attachment;
    const auto address =
        co_await context_.find_agent_address(attachment->agent_name, volumes[index].name);
    FIRN_CO_RETURN_IF_ERROR(address);
    agent_addresses_[index] = *address;
    if (!start_name.empty()) {
      co_return Result<void>();
    }
    co_return co_await claim_.zero_volume(index, *attachment);
  };
  const Result<void> prepared = co_await run_for_volumes(volumes, prepare_volume);
  FIRN_CO_RETURN_IF_ERROR(prepared);
  start_stream(is_resuming ? progress.offsets : std::vector<uint64_t>());
  co_return Result<void>();
}

Task<Result<void>> StandbyWriter::apply_settings(size_t index) {
  const VolumeRecord& claimed = claim_.get_volumes()[index];
  const MirroredVolume& source = transfer_.volumes[index];
  const auto copy_settings = [&](VolumeRecord& volume) -> Result<void> {
    if (volume.import != claimed.import) {
      return make_error(ErrorCode::Fenced, "standby '{}' has a later claim", volume.name);
    }
    volume.size_bytes = std::max(volume.size_bytes, source.size_bytes);
    volume.flush_mode = source.flush_mode;
    volume.rate_limits = source.rate_limits;
    return {};
  };
  ProjectGrowthStore store(context_.runtime, context_.metadata, context_.rpc);
  const Result<VolumeRecord> updated = co_await update_volume(store, claimed.name, copy_settings);
  FIRN_CO_RETURN_IF_ERROR(updated);
  co_return Result<void>();
}

void StandbyWriter::start_stream(std::vector<uint64_t> offsets) {
  stream_id_ = context_.generate_id();
  offsets_ = std::move(offsets);
  offsets_.resize(attachments_.size());
  later_chunks_.assign(attachments_.size(), {});
  data_bytes_ = compressed_bytes_ = 0;
  start_time_ = progress_time_ = context_.runtime.get_time();
  next_save_time_ = start_time_ + kProgressSaveInterval;
}

bool StandbyWriter::try_begin(const BeginMirrorTransferRequest& request) {
  if (request.volumes != transfer_.volumes) {
    return false;
  }
  if (stream_id_ != 0) {
    return request.base_name == transfer_.base_name && request.target_name == transfer_.target_name;
  }
  if (request.base_name != transfer_.target_name || request.target_name <= request.base_name) {
    return false;
  }
  transfer_ = request;
  start_stream({});
  return true;
}

Task<Result<void>> StandbyWriter::write_ranges(size_t index, WriteVolumeChunkRequest request,
                                               Buffer data) {
  request.volume_name = transfer_.volumes[index].name;
  request.attachment_id = attachments_[index].id;
  const BufferChain payload{std::move(data)};
  auto call = context_.rpc.call_with_payload(agent_addresses_[index], request, payload);
  const auto reply =
      co_await run_with_timeout(context_.runtime, MirrorContext::kRequestTimeout, std::move(call));
  FIRN_CO_RETURN_IF_ERROR(reply);
  co_return Result<void>();
}

Task<Result<void>> StandbyWriter::write_chunk(WriteMirrorChunkRequest request, Buffer frame) {
  const size_t index = request.volume_index;
  if (index >= offsets_.size() || request.offset >= request.end_offset ||
      request.end_offset > transfer_.volumes[index].size_bytes ||
      request.end_offset % kSectorBytes != 0 || request.ranges.size() > kChunkRangeCountMax ||
      later_chunks_[index].size() >= kLaterChunkCountMax) {
    co_return make_error(ErrorCode::InvalidArgument,
                         "invalid chunk: volume_index={} offset={} end_offset={} range_count={}",
                         index, request.offset, request.end_offset, request.ranges.size());
  }
  const auto data_bytes = validate_chunk_ranges(request.ranges, request.offset, request.end_offset);
  FIRN_CO_RETURN_IF_ERROR(data_bytes);
  if (!request.ranges.empty()) {
    const Result<Buffer> data = decompress_chunk(frame, *data_bytes);
    FIRN_CO_RETURN_IF_ERROR(data);
    data_bytes_ += *data_bytes;
    compressed_bytes_ += std::exchange(frame, {}).size();
    const WriteVolumeChunkRequest write{.ranges = std::move(request.ranges),
                                        .data_checksum = request.data_checksum};
    const Result<void> written = co_await write_ranges(index, write, *data);
    FIRN_CO_RETURN_IF_ERROR(written);
  }
  std::map<uint64_t, uint64_t>& chunks = later_chunks_[index];
  chunks[request.offset] = std::max(chunks[request.offset], request.end_offset);
  while (!chunks.empty() && chunks.begin()->first <= offsets_[index]) {
    if (chunks.begin()->second > offsets_[index]) {
      offsets_[index] = chunks.begin()->second;
      progress_time_ = context_.runtime.get_time();
    }
    chunks.erase(chunks.begin());
  }
  if (context_.runtime.get_time() < next_save_time_) {
    co_return Result<void>();
  }
  co_return co_await save_progress();
}

Task<Result<void>> StandbyWriter::save_progress() {
  next_save_time_ = TimePoint::max();
  const MirrorProgress progress{transfer_.base_name, transfer_.target_name, offsets_,
                                make_mirror_snapshot_name(0, context_.generate_id())};
  const auto create_partial = [&](size_t index) {
    return create_snapshot(index, progress.partial_name, context_.get_unix_ms());
  };
  const Result<void> created = co_await run_for_volumes(claim_.get_volumes(), create_partial);
  FIRN_CO_RETURN_IF_ERROR(created);
  const auto set_progress = [&](MirrorRecord& mirror) { mirror.progress = progress; };
  budget_.charge_update(get_mirror());
  const auto updated = co_await update_mirror(context_.metadata, get_mirror(), set_progress);
  FIRN_CO_RETURN_IF_ERROR(updated);
  const auto is_outdated = [&](const std::string& name) {
    return get_mirror_snapshot_sequence(name) == 0 && name != progress.partial_name;
  };
  const Result<void> deleted = co_await delete_mirror_snapshots(is_outdated);
  FIRN_CO_RETURN_IF_ERROR(deleted);
  const TimePoint now = context_.runtime.get_time();
  next_save_time_ =
      now + std::max(kProgressSaveInterval, (now - start_time_) / kProgressSaveDivisor);
  co_return Result<void>();
}

Task<Result<void>> StandbyWriter::delete_mirror_snapshots(
    std::function<bool(const std::string&)> is_selected) {
  const auto is_deleted = [&](const std::string& name) {
    return is_mirror_snapshot_name(name) && is_selected(name);
  };
  const auto delete_snapshot = [&](size_t index, SnapshotChange change) -> Task<Result<void>> {
    const Result<SnapshotState> state = co_await change_snapshots(index, change);
    FIRN_CO_RETURN_IF_ERROR(state);
    co_return Result<void>();
  };
  co_return co_await catalog_.delete_snapshots(is_deleted, delete_snapshot);
}

Task<Result<SnapshotState>> StandbyWriter::change_snapshots(size_t index, SnapshotChange change) {
  const std::string& name = transfer_.volumes[index].name;
  const ChangeStandbySnapshotsRequest request{name, attachments_[index].id, std::move(change)};
  return context_.call_agent(attachments_[index].agent_name, name, request);
}

Task<Result<void>> StandbyWriter::create_snapshot(size_t index, std::string name,
                                                  uint64_t copied_unix_ms) {
  const SnapshotChange change{.action = SnapshotAction::Create,
                              .snapshot_name = name,
                              .request_id = context_.generate_id(),
                              .created_unix_seconds = copied_unix_ms / 1000};
  const Result<SnapshotState> state = co_await change_snapshots(index, change);
  FIRN_CO_RETURN_IF_ERROR(state);
  catalog_.snapshots[index].push_back(state->snapshot.value_or(SnapshotInfo()));
  co_return Result<void>();
}

Task<Result<void>> StandbyWriter::commit_transfer(CommitMirrorTransferRequest request,
                                                  std::vector<RestoreRule> rules) {
  if (!std::ranges::equal(offsets_, transfer_.volumes, {}, {}, &MirroredVolume::size_bytes)) {
    co_return make_error(ErrorCode::InvalidArgument, "the transfer of mirror '{}' lacks chunks",
                         get_mirror().get_name());
  }
  stream_id_ = 0;
  // The sender has measured the age after `progress_time_`.
  const uint64_t unix_ms = context_.get_unix_ms();
  const uint64_t delay_ms = (context_.runtime.get_time() - progress_time_) / 1ms;
  const uint64_t age_ms = std::min(request.age_ms, unix_ms);
  const uint64_t copied_unix_ms = unix_ms - std::min(age_ms + delay_ms, unix_ms);
  const std::optional<BootTime> copied_time =
      request.is_age_estimated
          ? std::nullopt
          : context_.get_boot_time(progress_time_ - std::chrono::milliseconds(age_ms));
  const std::string& target_name = transfer_.target_name;
  // An earlier writer may have committed some of the volumes.
  const auto create_target = [&](size_t index) -> Task<Result<void>> {
    if (catalog_.find_snapshot(index, target_name) != nullptr) {
      co_return Result<void>();
    }
    co_return co_await create_snapshot(index, target_name, copied_unix_ms);
  };
  const Result<void> created = co_await run_for_volumes(claim_.get_volumes(), create_target);
  FIRN_CO_RETURN_IF_ERROR(created);
  const auto record_commit = [&](MirrorRecord& mirror) {
    mirror.progress.reset();
    mirror.snapshot_name = target_name;
    mirror.record_copy(copied_time, copied_unix_ms);
    mirror.common_snapshot_name.reset();
    mirror.is_split_brain = false;
    mirror.transfer_bytes = data_bytes_;
    mirror.transfer_compressed_bytes = compressed_bytes_;
    mirror.error.clear();
  };
  budget_.charge_update(get_mirror());
  const auto updated = co_await update_mirror(context_.metadata, get_mirror(), record_commit);
  FIRN_CO_RETURN_IF_ERROR(updated);
  const auto is_older = [&](const std::string& name) { return name < target_name; };
  const Result<void> deleted = co_await delete_mirror_snapshots(is_older);
  FIRN_CO_RETURN_IF_ERROR(deleted);
  co_return co_await apply_schedule(std::move(rules), copied_unix_ms);
}

// Those that every volume has.
std::set<uint64_t> StandbyWriter::list_restore_points() const {
  std::set<uint64_t> times = list_restore_times(catalog_.snapshots.front());
  std::erase_if(
      times, [&](uint64_t time) { return !catalog_.is_complete(make_restore_point_name(time)); });
  return times;
}

bool StandbyWriter::is_restore_point_due(const std::vector<RestoreRule>& rules) const {
  return firn::is_restore_point_due(rules, list_restore_points(), context_.get_unix_ms() / 1000);
}

Task<Result<void>> StandbyWriter::apply_schedule(std::vector<RestoreRule> rules,
                                                 uint64_t copied_unix_ms) {
  if (!is_restore_point_due(rules)) {
    co_return Result<void>();
  }
  // One volume after the other: if an interrupted attempt has left this name, the first one fails.
  const std::string new_name = make_restore_point_name(context_.get_unix_ms() / 1000);
  for (size_t index = 0; index < attachments_.size(); ++index) {
    const Result<void> created = co_await create_snapshot(index, new_name, copied_unix_ms);
    FIRN_CO_RETURN_IF_ERROR(created);
  }
  // The operator may have deleted some.
  const auto volumes = co_await context_.get_volumes(get_mirror());
  FIRN_CO_RETURN_IF_ERROR(volumes);
  Result<MirrorCatalog> catalog = co_await MirrorCatalog::load(context_, *volumes);
  FIRN_CO_RETURN_IF_ERROR(catalog);
  catalog_ = std::move(*catalog);
  const uint64_t unix_seconds = context_.get_unix_ms() / 1000;
  // An interrupted attempt leaves an earlier point of the same period on some volumes.
  const std::set<uint64_t> common_times =
      select_kept_restore_points(rules, list_restore_points(), unix_seconds);
  // The controller refuses while the restore point is attached. A later round deletes it.
  const auto delete_snapshot = [&](size_t index, SnapshotChange change) -> Task<Result<void>> {
    const ChangeSnapshotsRequest request{(*volumes)[index].name, (*volumes)[index].id, change};
    const auto state = co_await context_.call_controller(request);
    if (!state) {
      spdlog::warn("cannot delete an expired restore point: {}", state.error().message);
    }
    co_return Result<void>();
  };
  // What the other volumes lack never shortens the schedule of this one.
  const auto delete_expired = [&](size_t index) -> Task<Result<void>> {
    const std::set<uint64_t> own_times = select_kept_restore_points(
        rules, list_restore_times(catalog_.snapshots[index]), unix_seconds);
    const auto is_expired = [&](const std::string& name) {
      const std::optional<uint64_t> time = parse_restore_point_name(name);
      return time && !own_times.contains(*time) && !common_times.contains(*time);
    };
    co_return co_await catalog_.delete_volume_snapshots(index, is_expired, delete_snapshot);
  };
  co_return co_await run_for_volumes(*volumes, delete_expired);
}

}  // namespace firn
