#include "mirror/mirror_receiver.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "client/record_confirmation.h"
#include "format/root.h"
#include "metadata/group_quota.h"
#include "metadata/provisioning_records.h"
#include "mirror/standby_release.h"
#include "rpc/connection_limits.h"
#include "rpc/transient_error.h"

namespace firn {
namespace {

// Each opening recovers its volumes three times.
constexpr uint64_t kOpeningCountMax = 16;
// An opening that keeps failing is repeated after half of the failure's duration, up to this delay.
constexpr Duration kOpeningRetryDelayMax = 60s;
// The same for a transfer that has filled the disks, which delays every write to them.
constexpr Duration kAbortRetryDelayMin = 2s;
constexpr Duration kAbortRetryDelayMax = 5min;
// Each chunk decompresses to at most kChunkDataBytesMax.
constexpr uint64_t kChunkCountMax = 64;
// A sender has 5 connections, one request for each mirror, and 64 chunks of 1 MiB. The connections
// of an earlier sender may remain for 2 * kRpcServerIdleTimeout.
constexpr RpcServerLimits kSiteLimits{.connection_count_max = 128,
                                      .frame = {256 * kKiB, 1280 * kKiB},
                                      .queued_reply_bytes_max = 64 * kKiB,
                                      .handler_count_max = 2048,
                                      .request_bytes_max = 128 * kMiB};

Result<void> validate_volumes(const std::vector<MirroredVolume>& volumes) {
  if (volumes.empty() || volumes.size() > kMirrorVolumeCountMax ||
      std::ranges::adjacent_find(volumes, std::greater_equal(), &MirroredVolume::name) !=
          volumes.end()) {
    return make_error(ErrorCode::InvalidArgument, "expected 1 to {} volumes in name order",
                      kMirrorVolumeCountMax);
  }
  for (const MirroredVolume& volume : volumes) {
    FIRN_RETURN_IF_ERROR(validate_name("volume", volume.name));
    FIRN_RETURN_IF_ERROR(validate_rate_limits(volume.rate_limits));
    if (volume.size_bytes == 0 || volume.size_bytes % kSectorBytes != 0 ||
        volume.size_bytes > kVolumeBytesMax) {
      return make_error(ErrorCode::InvalidArgument, "volume '{}' has the invalid size_bytes={}",
                        volume.name, volume.size_bytes);
    }
  }
  return {};
}

std::unexpected<Error> make_name_conflict_error(const std::string& name) {
  return make_error(ErrorCode::AlreadyExists,
                    "the name '{0}' belongs to another volume or mirror; at that site, run `firn "
                    "mirror disable {0}`, and delete or rename the volume",
                    name);
}

// The volume is either new, empty and in the project of `site`, or a standby of `site` whose mirror
// has lost its record.
bool is_adoptable(const VolumeRecord& volume, const MirroredVolume& source, const Site& site) {
  if (has_mirror_mark(volume, MirrorMark::Standby)) {
    return volume.import->snapshot_id == source.id &&
           (volume.standby_site.empty() || volume.standby_site == site.name);
  }
  return volume.generation == 0 && volume.import == ImportRecord() &&
         volume.project == site.project;
}

}  // namespace

MirrorReceiver::MirrorReceiver(MirrorContext& context, const Site& site,
                               RoundRequester request_round)
    : context_(context),
      site_(site),
      request_round_(std::move(request_round)),
      write_budget_(context.runtime),
      opening_budget_(context.runtime),
      opening_permits_(kOpeningCountMax),
      chunk_permits_(kChunkCountMax),
      server_(context.runtime, site.connection.make_credentials()) {
  server_.set_limits(kSiteLimits);
  server_.add_handler<QueryMirrorRequest>(std::bind_front(&MirrorReceiver::query_mirror, this));
  server_.add_handler<BeginMirrorTransferRequest>(
      std::bind_front(&MirrorReceiver::begin_transfer, this));
  server_.add_payload_handler<WriteMirrorChunkRequest>(
      std::bind_front(&MirrorReceiver::write_chunk, this));
  server_.add_handler<CommitMirrorTransferRequest>(
      std::bind_front(&MirrorReceiver::commit_transfer, this));
}

Result<void> MirrorReceiver::listen() {
  if (!is_listening_) {
    const SiteConnection& connection = site_.connection;
    FIRN_RETURN_IF_ERROR(server_.listen(connection.listen_address, connection.advertised_address));
    spdlog::info("accepting site '{}' at {}", site_.name, connection.advertised_address);
    is_listening_ = true;
  }
  return {};
}

uint64_t MirrorReceiver::get_uncommitted_bytes(const std::string& mirror_name) const {
  const auto entry = standbys_.find(mirror_name);
  return entry == standbys_.end() ? 0 : entry->second.uncommitted_bytes;
}

// Takes no lock, which chunks hold while they wait for space. The new claim fences their writer.
Task<Result<void>> MirrorReceiver::abort_transfer(MirrorRecord mirror) {
  Standby& standby = standbys_[mirror.get_name()];
  std::optional<OpeningFailure>& failure = standby.space_failure;
  const TimePoint first_time = failure ? failure->first_time : context_.runtime.get_time();
  const Error error{ErrorCode::NoSpace,
                    "the transfer does not fit on the disks, and was discarded; free space or add "
                    "disks at that site"};
  failure = OpeningFailure{mirror.revision, first_time, TimePoint::max(), error};
  const absl::Cleanup set_retry_time = [&] {
    if (const TimePoint now = context_.runtime.get_time(); failure) {
      failure->retry_time =
          now + std::clamp((now - first_time) / 2, kAbortRetryDelayMin, kAbortRetryDelayMax);
    }
  };
  FIRN_CO_RETURN_IF_ERROR(co_await free_partial_transfer(context_, mirror));
  standby.uncommitted_bytes = 0;
  co_return Result<void>();
}

Result<void> MirrorReceiver::check_not_aborted(const Standby& standby) const {
  if (standby.space_failure && context_.runtime.get_time() < standby.space_failure->retry_time) {
    return std::unexpected(standby.space_failure->error);
  }
  return {};
}

// The other site asks only after a change of its role, or if it does not know its lag. The round
// learns that role, and so also corrects what a delayed query has recorded.
Task<Result<void>> MirrorReceiver::notice_query_at_primary(MirrorRecord mirror,
                                                           bool is_from_primary) {
  // After an error, rounds are repeated anyway.
  if (mirror.error.empty()) {
    write_budget_.charge_volume_changes(mirror.volumes.size());
  }
  if (is_from_primary && !mirror.is_split_brain) {
    write_budget_.charge_update(mirror);
    const auto updated =
        co_await update_mirror(context_.metadata, mirror, &MirrorRecord::record_split_brain);
    FIRN_CO_RETURN_IF_ERROR(updated);
  }
  request_round_(mirror.get_name());
  co_return Result<void>();
}

Task<Result<MirrorRecord>> MirrorReceiver::get_mirror(std::vector<MirroredVolume> volumes) {
  FIRN_CO_RETURN_IF_ERROR(validate_volumes(volumes));
  const std::string& name = volumes.front().name;
  const auto mirror = co_await find_record<MirrorRecord>(context_.metadata, name);
  FIRN_CO_RETURN_IF_ERROR(mirror);
  if (!*mirror) {
    co_return make_error(ErrorCode::NotFound, "volume '{}' is not mirrored", name);
  }
  const auto is_same_volume = [](const MirrorMember& member, const MirroredVolume& volume) {
    return member.name == volume.name && member.remote_id == volume.id;
  };
  if ((*mirror)->site != site_.name ||
      !std::ranges::equal((*mirror)->volumes, volumes, is_same_volume)) {
    co_return make_name_conflict_error(name);
  }
  co_return **mirror;
}

auto MirrorReceiver::lock_standby(std::vector<MirroredVolume> volumes)
    -> Task<Result<LockedStandby>> {
  if (volumes.empty() || !standbys_.contains(volumes.front().name)) {
    const Result<MirrorRecord> existing = co_await get_mirror(volumes);
    FIRN_CO_RETURN_IF_ERROR(existing);
  }
  Standby& standby = standbys_[volumes.front().name];
  LockedStandby locked{&standby};
  locked.permit = co_await standby.permits.acquire(Standby::kPermitCount);
  co_await write_budget_.wait_for_credit();
  const Result<MirrorRecord> mirror = co_await get_mirror(volumes);
  FIRN_CO_RETURN_IF_ERROR(mirror);
  locked.mirror = *mirror;
  if (std::exchange(standby.has_failed, false) ||
      (standby.writer && !check_mirror_unchanged(*mirror, standby.writer->get_mirror()))) {
    standby.writer.reset();
  }
  if (standby.space_failure && standby.space_failure->revision != mirror->revision) {
    standby.space_failure.reset();
  }
  co_return locked;
}

auto MirrorReceiver::lock_stream(std::string mirror_name, uint64_t stream_id, uint64_t permit_count)
    -> Task<Result<LockedStandby>> {
  if (const auto entry = standbys_.find(mirror_name); entry != standbys_.end()) {
    Standby& standby = entry->second;
    LockedStandby locked{&standby};
    locked.permit = co_await standby.permits.acquire(permit_count);
    co_await write_budget_.wait_for_credit();
    FIRN_CO_RETURN_IF_ERROR(check_not_aborted(standby));
    if (standby.writer && !standby.has_failed && standby.writer->has_stream(stream_id)) {
      co_return locked;
    }
  }
  co_return make_error(ErrorCode::Unavailable, "stream {} has ended", format_id(stream_id));
}

// Checks the quota for all of `creations`, so that a refusal of one does not leave the others.
Task<Result<void>> MirrorReceiver::prepare_creations(std::vector<CreateVolumeRequest>& creations) {
  const std::string project_name = site_.project;
  if (project_name.empty() || creations.empty()) {
    co_return Result<void>();
  }
  const auto project = co_await find_record<ProjectRecord>(context_.metadata, project_name);
  FIRN_CO_RETURN_IF_ERROR(project);
  if (!*project) {
    co_return make_error(ErrorCode::Conflict, "project '{}' does not exist", project_name);
  }
  std::vector<VolumeRecord> volumes;
  for (CreateVolumeRequest& creation : creations) {
    creation.project = project_name;
    creation.project_id = (*project)->id;
    VolumeRecord& volume = volumes.emplace_back();
    volume.name = creation.name;
    volume.size_bytes = creation.size_bytes;
    volume.set_project({project_name, (*project)->id});
  }
  if (volumes.size() > 1) {
    FIRN_CO_RETURN_IF_ERROR(co_await check_group_quota(context_.metadata, volumes));
  }
  co_return Result<void>();
}

Task<Result<void>> MirrorReceiver::create_standby(QueryMirrorRequest request) {
  std::vector<std::string> names;
  std::vector<CreateVolumeRequest> creations;
  for (const MirroredVolume& source : request.volumes) {
    names.push_back(source.name);
    const auto volume = co_await find_record<VolumeRecord>(context_.metadata, source.name);
    FIRN_CO_RETURN_IF_ERROR(volume);
    if (!*volume) {
      creations.push_back(
          {.name = source.name, .size_bytes = source.size_bytes, .importing = true});
    } else if (!is_adoptable(**volume, source, site_)) {
      co_return make_name_conflict_error(source.name);
    }
  }
  FIRN_CO_RETURN_IF_ERROR(co_await prepare_creations(creations));
  for (const CreateVolumeRequest& creation : creations) {
    co_await opening_budget_.wait_for_credit();
    const Result<EmptyReply> created = co_await context_.call_controller(creation);
    FIRN_CO_RETURN_IF_ERROR(created);
    opening_budget_.charge_volume_changes(1);
  }
  const auto add_mirror = [&](MirrorState& state) -> Result<void> {
    if (state.mirror) {
      return {};
    }
    state.mirror = {.site = site_.name,
                    .interval_ms = request.interval_ms,
                    .role = MirrorRole::Standby,
                    .revision = context_.get_unix_ms(),
                    .has_reached_site = true};
    for (size_t index = 0; index < names.size(); ++index) {
      VolumeRecord& volume = state.volumes[index];
      const MirroredVolume& source = request.volumes[index];
      if (volume.lifecycle != VolumeLifecycle::Ready) {
        return make_error(ErrorCode::Unavailable, "volume '{}' is not ready", volume.name);
      }
      if (!is_adoptable(volume, source, site_)) {
        return make_name_conflict_error(volume.name);
      }
      volume.import = make_mirror_mark(MirrorMark::Standby, source.id, 0);
      volume.standby_site = site_.name;
      state.mirror->volumes.push_back({volume.name, volume.id, source.id});
    }
    return {};
  };
  const auto state = co_await update_mirror_state(context_.metadata, names, add_mirror);
  FIRN_CO_RETURN_IF_ERROR(state);
  spdlog::info("site '{}' has created the standby of mirror '{}'", site_.name, names.front());
  co_return Result<void>();
}

Task<Result<QueryMirrorRequest::Reply>> MirrorReceiver::query_mirror(QueryMirrorRequest request) {
  request.interval_ms =
      std::clamp<uint64_t>(request.interval_ms, kMirrorIntervalMin / 1ms, kMirrorIntervalMax / 1ms);
  Result<LockedStandby> locked = co_await lock_standby(request.volumes);
  if (has_error_code(locked, ErrorCode::NotFound) && request.creates_standby) {
    const Result<void> created = co_await create_standby(request);
    FIRN_CO_RETURN_IF_ERROR(created);
    locked = co_await lock_standby(request.volumes);
  }
  FIRN_CO_RETURN_IF_ERROR(locked);
  const MirrorRecord& mirror = locked->mirror;
  QueryMirrorRequest::Reply reply{mirror.role};
  std::ranges::transform(mirror.volumes, std::back_inserter(reply.volume_ids), &MirrorMember::id);
  if (mirror.role == MirrorRole::Primary) {
    const Result<void> noticed = co_await notice_query_at_primary(mirror, request.creates_standby);
    FIRN_CO_RETURN_IF_ERROR(noticed);
  }
  if (mirror.role != MirrorRole::Standby) {
    co_return reply;
  }
  // An idle round reads no disk of the standby, and would otherwise confirm a copy that is lost. A
  // site that promotes itself needs no copy here.
  if (request.creates_standby) {
    FIRN_CO_RETURN_IF_ERROR(co_await check_standby_not_lost(context_, mirror));
  }
  // A promotion relies on this answer, so the disks must confirm it: etcd may be an old copy.
  for (size_t index = 0; index < mirror.volumes.size() && !request.creates_standby; ++index) {
    const auto volume = co_await get_confirmed_volume(context_.runtime, context_.metadata,
                                                      context_.rpc, mirror.volumes[index].name);
    FIRN_CO_RETURN_IF_ERROR(volume);
    if (!has_mirror_mark(*volume, MirrorMark::Standby)) {
      reply.role = MirrorRole::Primary;
      co_return reply;
    }
  }
  reply.recorded_snapshot_name = mirror.snapshot_name;
  const BootTime now = context_.get_boot_time().value();
  reply.receiver_time = now;
  const bool has_own_time = request.current_time && request.current_time->boot_id == now.boot_id &&
                            request.current_time->elapsed_us <= now.elapsed_us;
  if (const StandbyWriter* writer = locked->standby->writer.get()) {
    reply.snapshot_names = writer->get_catalog().list_complete_names();
    reply.is_current = has_own_time && !mirror.snapshot_name.empty() &&
                       mirror.snapshot_name == request.current_snapshot_name &&
                       !writer->is_restore_point_due(site_.restore_rules);
  } else {
    const auto volumes = co_await context_.get_volumes(mirror);
    FIRN_CO_RETURN_IF_ERROR(volumes);
    const Result<MirrorCatalog> catalog = co_await MirrorCatalog::load(context_, *volumes);
    FIRN_CO_RETURN_IF_ERROR(catalog);
    reply.snapshot_names = catalog->list_complete_names();
  }
  if (reply.is_current || (request.creates_standby && request.interval_ms != mirror.interval_ms)) {
    const auto record_query = [&](MirrorRecord& current) {
      current.interval_ms = request.interval_ms;
      if (reply.is_current) {
        const uint64_t age_ms = (now.elapsed_us - request.current_time->elapsed_us) / 1000;
        current.record_copy(request.current_time, context_.get_unix_ms() - age_ms);
        current.error.clear();
      }
    };
    write_budget_.charge_update(mirror);
    const auto updated = co_await update_mirror(context_.metadata, mirror, record_query);
    FIRN_CO_RETURN_IF_ERROR(updated);
  }
  co_return reply;
}

Task<Result<void>> MirrorReceiver::open_writer(Standby& standby, MirrorRecord mirror,
                                               BeginMirrorTransferRequest request) {
  std::optional<OpeningFailure>& failure = standby.opening_failure;
  if (failure && failure->revision != mirror.revision) {
    failure.reset();
  }
  if (failure && context_.runtime.get_time() < failure->retry_time) {
    co_return std::unexpected(failure->error);
  }
  const Semaphore::Permit permit = co_await opening_permits_.acquire();
  co_await opening_budget_.wait_for_credit();
  opening_budget_.charge_volume_changes(mirror.volumes.size());
  auto opened = co_await StandbyWriter::open(context_, write_budget_, mirror, request);
  if (opened || is_transient(opened.error())) {
    failure.reset();
  } else {
    const TimePoint now = context_.runtime.get_time();
    const TimePoint first_time = failure ? failure->first_time : now;
    const Duration delay = std::min((now - first_time) / 2, kOpeningRetryDelayMax);
    failure = OpeningFailure{mirror.revision, first_time, now + delay, opened.error()};
  }
  FIRN_CO_RETURN_IF_ERROR(opened);
  standby.writer = std::move(*opened);
  co_return Result<void>();
}

Task<Result<BeginMirrorTransferRequest::Reply>> MirrorReceiver::begin_transfer(
    BeginMirrorTransferRequest request) {
  if (get_mirror_snapshot_sequence(request.target_name) == 0 ||
      (!request.base_name.empty() && get_mirror_snapshot_sequence(request.base_name) == 0)) {
    co_return make_error(ErrorCode::InvalidArgument,
                         "base_name and target_name must name mirror snapshots");
  }
  const Result<LockedStandby> locked = co_await lock_standby(request.volumes);
  FIRN_CO_RETURN_IF_ERROR(locked);
  if (locked->mirror.role != MirrorRole::Standby) {
    co_return make_error(ErrorCode::Unavailable, "mirror '{}' has the role {}",
                         locked->mirror.get_name(), format_mirror_role(locked->mirror.role));
  }
  FIRN_CO_RETURN_IF_ERROR(check_not_aborted(*locked->standby));
  std::unique_ptr<StandbyWriter>& writer = locked->standby->writer;
  if (!writer || !writer->try_begin(request)) {
    writer.reset();
    const Result<void> opened = co_await open_writer(*locked->standby, locked->mirror, request);
    FIRN_CO_RETURN_IF_ERROR(opened);
  }
  co_return writer->get_position();
}

Task<Result<Message<EmptyReply>>> MirrorReceiver::write_chunk(WriteMirrorChunkRequest request,
                                                              Buffer frame) {
  const auto locked = co_await lock_stream(request.mirror_name, request.stream_id, 1);
  FIRN_CO_RETURN_IF_ERROR(locked);
  Standby& standby = *locked->standby;
  const Semaphore::Permit permit = co_await chunk_permits_.acquire();
  for (const ChangedRange& range : request.ranges) {
    standby.uncommitted_bytes += range.allocated ? std::min(range.size, kChunkDataBytesMax) : 0;
  }
  auto task = standby.writer->write_chunk(std::move(request), std::move(frame));
  const Result<void> written = co_await task;
  standby.has_failed |= !written;
  FIRN_CO_RETURN_IF_ERROR(check_not_aborted(standby));
  FIRN_CO_RETURN_IF_ERROR(written);
  co_return Message<EmptyReply>();
}

Task<Result<EmptyReply>> MirrorReceiver::commit_transfer(CommitMirrorTransferRequest request) {
  const auto locked =
      co_await lock_stream(request.mirror_name, request.stream_id, Standby::kPermitCount);
  FIRN_CO_RETURN_IF_ERROR(locked);
  Standby& standby = *locked->standby;
  const Result<void> result =
      co_await standby.writer->commit_transfer(request, site_.restore_rules);
  standby.has_failed |= !result;
  FIRN_CO_RETURN_IF_ERROR(result);
  standby.uncommitted_bytes = 0;
  standby.space_failure.reset();
  co_return EmptyReply();
}

}  // namespace firn
