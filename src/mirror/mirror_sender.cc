#include "mirror/mirror_sender.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "mirror/restore_points.h"
#include "rpc/snapshot_group_messages.h"

namespace firn {
namespace {

// Only a faulty site reports a higher one.
constexpr uint64_t kSequenceMax = uint64_t{1} << 62;
const std::string kNoSnapshot;
// The standby's clock is assumed to be slower than this one by at most 1 / kClockDriftDivisor.
constexpr int kClockDriftDivisor = 10;
// A mirror that keeps failing takes snapshots no more often than one that works.
constexpr Duration kSupersededAgeMin = kMirrorIntervalDefault;

// Returns a time that the standby's clock had reached `elapsed` after it sent `time`.
std::optional<BootTime> advance_standby_time(std::optional<BootTime> time, Duration elapsed) {
  if (time) {
    time->elapsed_us += (elapsed - elapsed / kClockDriftDivisor) / 1us;
  }
  return time;
}

std::string get_newest_name(const QueryMirrorRequest::Reply& standby) {
  return standby.snapshot_names.empty() ? "" : standby.snapshot_names.back();
}

// Returns the newest snapshot that both sites have, or an empty string.
std::string find_base_name(const MirrorCatalog& catalog,
                           const std::vector<std::string>& standby_names) {
  std::string base_name;
  for (const std::string& name : catalog.list_complete_names()) {
    if (std::ranges::count(standby_names, name) != 0) {
      base_name = name;
    }
  }
  return base_name;
}

Task<Result<void>> delete_mirror_snapshots(MirrorContext& context,
                                           std::vector<VolumeRecord> volumes,
                                           MirrorCatalog& catalog,
                                           std::function<bool(const std::string&)> is_selected) {
  const auto is_deleted = [&](const std::string& name) {
    return is_mirror_snapshot_name(name) && is_selected(name);
  };
  // The controller would update the volume's record five times, in order to exclude attachments of
  // the snapshot and to supervise the sweep. Nobody can attach this one, and an agent sweeps
  // itself.
  const auto delete_snapshot = [&](size_t index, SnapshotChange change) -> Task<Result<void>> {
    const VolumeRecord& volume = volumes[index];
    const ChangeSnapshotsRequest request{volume.name, volume.id, change, volume.generation};
    auto task = volume.is_attached()
                    ? context.call_agent(volume.attachment->agent_name, volume.name, request)
                    : context.call_controller(request);
    const Result<SnapshotState> state = co_await task;
    FIRN_CO_RETURN_IF_ERROR(state);
    co_return Result<void>();
  };
  co_return co_await catalog.delete_snapshots(is_deleted, delete_snapshot);
}

}  // namespace

Task<Result<void>> delete_all_mirror_snapshots(MirrorContext& context, MirrorRecord mirror,
                                               std::vector<VolumeRecord> volumes,
                                               MirrorCatalog& catalog) {
  const auto current = co_await find_record<MirrorRecord>(context.metadata, mirror.get_name());
  FIRN_CO_RETURN_IF_ERROR(current);
  FIRN_CO_RETURN_IF_ERROR(check_mirror_unchanged(*current, mirror));
  const auto is_selected = [&](const std::string& name) {
    const uint64_t id = get_mirror_snapshot_id(name);
    return mirror.role != MirrorRole::Demoting ||
           (id != mirror.transfer_id && id >> 32 != kDivergedSnapshotTag);
  };
  co_return co_await delete_mirror_snapshots(context, volumes, catalog, is_selected);
}

Task<Result<bool>> MirrorSender::run_round(MirrorRecord mirror, SiteClient& site) {
  std::optional<Memory> memory = std::exchange(memory_, std::nullopt);
  mirror_ = std::move(mirror);
  start_time_ = context_.runtime.get_time();
  auto volumes = co_await context_.get_volumes(mirror_);
  FIRN_CO_RETURN_IF_ERROR(volumes);
  volumes_ = std::move(*volumes);
  if (!memory || memory->revision != mirror_.revision) {
    Result<MirrorCatalog> catalog = co_await MirrorCatalog::load(context_, volumes_);
    FIRN_CO_RETURN_IF_ERROR(catalog);
    memory = Memory{mirror_.revision, std::move(*catalog)};
  }
  // The catalog then has no snapshot of a later role, which this round might send or delete.
  const auto current = co_await find_record<MirrorRecord>(context_.metadata, mirror_.get_name());
  FIRN_CO_RETURN_IF_ERROR(current);
  FIRN_CO_RETURN_IF_ERROR(check_mirror_unchanged(*current, mirror_));
  mirror_ = **current;
  const Result<bool> is_current = co_await update_standby(site, *memory);
  if (is_current || !memory->is_changing) {
    memory->is_changing = false;
    memory_ = std::move(memory);
  }
  co_return is_current;
}

Task<Result<bool>> MirrorSender::update_standby(SiteClient& site, Memory& memory) {
  MirrorCatalog& catalog = memory.catalog;
  const std::optional<ContentVersion> version = co_await read_content_version();
  QueryMirrorRequest query{describe_mirrored_volumes(mirror_, volumes_), mirror_.interval_ms, true};
  if (version && version == memory.version && mirror_.role == MirrorRole::Primary) {
    query.current_snapshot_name = memory.snapshot_name;
    query.age_ms = (context_.runtime.get_time() - start_time_) / 1ms;
    query.current_time = advance_standby_time(memory.standby_time, start_time_ - memory.reply_time);
  }
  auto standby = co_await query_standby(site, query);
  FIRN_CO_RETURN_IF_ERROR(standby);
  memory.standby_time = standby->receiver_time;
  memory.reply_time = context_.runtime.get_time();
  const Result<void> recorded = co_await record_remote_ids(standby->volume_ids);
  FIRN_CO_RETURN_IF_ERROR(recorded);
  if (standby->role != MirrorRole::Standby) {
    co_return co_await handle_writable_site(standby->role, memory);
  }
  if (is_final_snapshot(standby->recorded_snapshot_name)) {
    co_return co_await finish_demotion(standby->recorded_snapshot_name, kNoSnapshot);
  }
  standby->is_current &= !query.current_snapshot_name.empty();
  BeginMirrorTransferRequest request{query.volumes,
                                     find_base_name(catalog, standby->snapshot_names),
                                     catalog.get_newest_complete_name()};
  const Result<void> contacted = co_await record_contact(*standby, request.base_name);
  FIRN_CO_RETURN_IF_ERROR(contacted);
  if (standby->is_current) {
    co_return true;
  }

  memory.is_changing = true;
  // The next target is newer than this snapshot.
  std::string previous_name = get_newest_name(*standby);
  if (request.target_name > previous_name && is_superseded(request.target_name, version)) {
    previous_name = request.target_name;
  }
  const auto is_outdated = [&](const std::string& name) {
    return name <= previous_name && name != request.base_name;
  };
  const auto pruned = co_await delete_mirror_snapshots(context_, volumes_, catalog, is_outdated);
  FIRN_CO_RETURN_IF_ERROR(pruned);
  const bool is_resuming = request.target_name > previous_name;
  if (!is_resuming) {
    const TimePoint time = context_.runtime.get_time();
    const uint64_t id =
        mirror_.role == MirrorRole::Demoting ? mirror_.transfer_id : context_.generate_id();
    const Result<std::string> name = co_await take_snapshot(catalog, previous_name, id);
    FIRN_CO_RETURN_IF_ERROR(name);
    request.target_name = taken_snapshot_name_ = *name;
    taken_time_ = time;
    taken_version_ = version;
  }
  const std::optional<TimePoint> target_time =
      request.target_name == taken_snapshot_name_ ? std::optional(taken_time_) : std::nullopt;
  const auto totals =
      co_await stream_snapshot(context_, site, volumes_, catalog, request, target_time);
  // After any other error, a new target would only discard the progress of the transfer.
  if (has_error_code(totals, ErrorCode::DataLoss) || has_error_code(totals, ErrorCode::NoSpace)) {
    unsendable_name_ = request.target_name;
  } else {
    unsendable_name_.clear();
  }
  FIRN_CO_RETURN_IF_ERROR(totals);
  memory.snapshot_name = request.target_name;
  memory.version = is_resuming ? std::nullopt : version;
  const auto record_transfer = [&](MirrorRecord& mirror) {
    mirror.snapshot_name = request.target_name;
    record_copy(mirror, target_time);
    mirror.transfer_bytes = totals->data_bytes;
    mirror.transfer_compressed_bytes = totals->compressed_bytes;
    mirror.error.clear();
  };
  const auto updated = co_await update_mirror(context_.metadata, mirror_, record_transfer);
  FIRN_CO_RETURN_IF_ERROR(updated);
  const auto is_older = [&](const std::string& name) { return name < request.target_name; };
  const auto deleted = co_await delete_mirror_snapshots(context_, volumes_, catalog, is_older);
  FIRN_CO_RETURN_IF_ERROR(deleted);
  if (is_final_snapshot(request.target_name)) {
    co_return co_await finish_demotion(request.target_name, kNoSnapshot);
  }
  co_return !is_resuming;
}

Task<Result<QueryMirrorRequest::Reply>> MirrorSender::query_standby(SiteClient& site,
                                                                    QueryMirrorRequest query) {
  const auto reply = co_await site.query_mirror(query);
  // The volumes of that site are then no standby of these, or cannot be promoted.
  if (has_error_code(reply, ErrorCode::AlreadyExists) ||
      has_error_code(reply, ErrorCode::DataLoss)) {
    const auto updated =
        co_await update_mirror(context_.metadata, mirror_, &MirrorRecord::forget_copy);
    FIRN_CO_RETURN_IF_ERROR(updated);
  }
  co_return reply;
}

// `base_name` is the newest snapshot that both sites have.
Task<Result<void>> MirrorSender::record_contact(QueryMirrorRequest::Reply standby,
                                                std::string base_name) {
  const std::string standby_name = get_newest_name(standby);
  const auto record_reply = [&](MirrorRecord& mirror) {
    // Otherwise the recorded error may recur in this round.
    if (standby.is_current || !mirror.has_reached_site || mirror.is_split_brain) {
      mirror.error.clear();
    }
    mirror.has_reached_site = true;
    mirror.is_split_brain = false;
    // The standby is new, has diverged, or has returned to an earlier state.
    if (standby_name != mirror.snapshot_name &&
        (standby_name != base_name || standby_name < mirror.snapshot_name)) {
      mirror.forget_copy();
    }
    if (!base_name.empty()) {
      mirror.snapshot_name = base_name;
    }
    if (standby.is_current) {
      record_copy(mirror, start_time_);
    }
  };
  MirrorRecord changed = mirror_;
  record_reply(changed);
  if (changed != mirror_) {
    const auto updated = co_await update_mirror(context_.metadata, mirror_, record_reply);
    FIRN_CO_RETURN_IF_ERROR(updated);
  }
  co_return Result<void>();
}

// The standby has every write before `time`, if that is known.
void MirrorSender::record_copy(MirrorRecord& mirror, std::optional<TimePoint> time) const {
  if (time) {
    const uint64_t age_ms = (context_.runtime.get_time() - *time) / 1ms;
    mirror.record_copy(context_.get_boot_time(*time), context_.get_unix_ms() - age_ms);
  }
}

// After a switch of the roles, this site accepts transfers only from the volumes with these ids.
Task<Result<void>> MirrorSender::record_remote_ids(std::vector<VolumeId> remote_ids) {
  if (remote_ids.size() != mirror_.volumes.size()) {
    co_return make_error(ErrorCode::Corrupt, "site '{}' reports {} volume ids instead of {}",
                         mirror_.site, remote_ids.size(), mirror_.volumes.size());
  }
  if (std::ranges::equal(mirror_.volumes, remote_ids, {}, &MirrorMember::remote_id)) {
    co_return Result<void>();
  }
  const auto set_remote_ids = [&](MirrorRecord& mirror) {
    for (size_t index = 0; index < remote_ids.size(); ++index) {
      mirror.volumes[index].remote_id = remote_ids[index];
    }
  };
  const auto updated = co_await update_mirror(context_.metadata, mirror_, set_remote_ids);
  FIRN_CO_RETURN_IF_ERROR(updated);
  mirror_ = *updated;
  co_return Result<void>();
}

auto MirrorSender::read_content_version() -> Task<std::optional<ContentVersion>> {
  ContentVersion version;
  for (const VolumeRecord& volume : volumes_) {
    version.push_back(volume.settings_version);
    version.push_back(volume.content_change_count);
    version.push_back(volume.get_last_attachment_id());
    version.push_back(volume.attachment ? volume.attachment->id : 0);
    if (volume.is_attached()) {
      const GetVolumeStatusRequest request{volume.name};
      const auto status =
          co_await context_.call_agent(volume.attachment->agent_name, volume.name, request);
      if (!status || status->generation != volume.generation) {
        co_return std::nullopt;
      }
      version.push_back(volume.generation);
      version.push_back(status->written_bytes + status->zeroed_bytes);
    }
  }
  co_return version;
}

Task<Result<bool>> MirrorSender::handle_writable_site(MirrorRole role, Memory& memory) {
  // If both sites set their writes aside, a promotion at either would revert them.
  if (mirror_.role == MirrorRole::Demoting && role == MirrorRole::Demoting) {
    co_return make_error(ErrorCode::Unavailable,
                         "site '{}' is demoting too; run `firn mirror promote {} --force` at the "
                         "site whose writes are to be kept",
                         mirror_.site, mirror_.get_name());
  }
  if (mirror_.role == MirrorRole::Demoting && role == MirrorRole::Primary) {
    const uint64_t id = (kDivergedSnapshotTag << 32) | (mirror_.transfer_id & UINT32_MAX);
    memory.is_changing = true;
    const Result<std::string> name = co_await take_snapshot(memory.catalog, kNoSnapshot, id);
    FIRN_CO_RETURN_IF_ERROR(name);
    const std::string diverged_name =
        make_timed_snapshot_name("diverged", mirror_.command_unix_ms / 1000);
    const auto created = co_await create_snapshots(diverged_name);
    FIRN_CO_RETURN_IF_ERROR(created);
    co_return co_await finish_demotion(*name, diverged_name);
  }
  if (role != MirrorRole::Primary) {
    co_return make_error(ErrorCode::Unavailable, "the mirror has the role {} at site '{}'",
                         format_mirror_role(role), mirror_.site);
  }
  const auto updated =
      co_await update_mirror(context_.metadata, mirror_, &MirrorRecord::record_split_brain);
  FIRN_CO_RETURN_IF_ERROR(updated);
  co_return make_error(ErrorCode::Conflict,
                       "site '{}' is primary too; run `firn mirror demote {}` at the site whose "
                       "writes are to be set aside",
                       mirror_.site, mirror_.get_name());
}

// It was taken after the volumes were marked, so it has all of their writes.
bool MirrorSender::is_final_snapshot(const std::string& name) const {
  return mirror_.role == MirrorRole::Demoting &&
         get_mirror_snapshot_id(name) == mirror_.transfer_id;
}

// Whether a snapshot of the volumes' current `version` may be sent where `name` cannot.
bool MirrorSender::is_superseded(const std::string& name,
                                 const std::optional<ContentVersion>& version) const {
  if (name != unsendable_name_ || is_final_snapshot(name)) {
    return false;
  }
  return name != taken_snapshot_name_ ||
         ((!version || version != taken_version_) &&
          context_.runtime.get_time() >= taken_time_ + kSupersededAgeMin);
}

// The result has `id`, and is newer than `standby_name` and every other snapshot in `catalog`.
Task<Result<std::string>> MirrorSender::take_snapshot(MirrorCatalog& catalog,
                                                      std::string standby_name, uint64_t id) {
  std::string name = catalog.get_newest_name();
  // Repeated attempts of a demotion complete the same snapshot.
  if (get_mirror_snapshot_id(name) != id || name <= standby_name) {
    const uint64_t sequence =
        std::max(get_mirror_snapshot_sequence(name), get_mirror_snapshot_sequence(standby_name));
    if (sequence >= kSequenceMax ||
        !(standby_name.empty() || is_mirror_snapshot_name(standby_name))) {
      co_return make_error(ErrorCode::Corrupt, "site '{}' reports an invalid snapshot",
                           mirror_.site);
    }
    name = make_mirror_snapshot_name(sequence + 1, id);
  }
  const auto snapshots = co_await create_snapshots(name);
  FIRN_CO_RETURN_IF_ERROR(snapshots);
  for (size_t index = 0; index < volumes_.size(); ++index) {
    if (catalog.find_snapshot(index, name) == nullptr) {
      catalog.snapshots[index].push_back(snapshots->at(index));
    }
  }
  co_return name;
}

Task<Result<std::vector<SnapshotInfo>>> MirrorSender::create_snapshots(std::string name) {
  is_creating_snapshot_ = true;
  const absl::Cleanup end_creation = [this] { is_creating_snapshot_ = false; };
  const bool is_demoting = mirror_.role == MirrorRole::Demoting;
  const uint64_t request_id = is_demoting ? mirror_.transfer_id : context_.generate_id();
  const uint64_t unix_seconds = context_.get_unix_ms() / 1000;
  if (volumes_.size() > 1 && !is_demoting) {
    CreateSnapshotGroupRequest request{{}, request_id, unix_seconds};
    for (const VolumeRecord& volume : volumes_) {
      request.members.push_back({volume.name, volume.id, name});
    }
    auto reply = co_await context_.call_controller(request);
    FIRN_CO_RETURN_IF_ERROR(reply);
    co_return std::move(reply->snapshots);
  }
  // Demoted volumes have no writer, so their snapshots need no common instant.
  std::vector<SnapshotInfo> snapshots;
  for (const VolumeRecord& volume : volumes_) {
    ChangeSnapshotsRequest request{volume.name, volume.id};
    request.change = {.action = SnapshotAction::Create,
                      .snapshot_name = name,
                      .request_id = request_id,
                      .created_unix_seconds = unix_seconds};
    const Result<SnapshotState> state = co_await context_.call_controller(request);
    FIRN_CO_RETURN_IF_ERROR(state);
    snapshots.push_back(state->snapshot.value_or(SnapshotInfo()));
  }
  co_return snapshots;
}

Task<Result<bool>> MirrorSender::finish_demotion(std::string snapshot_name,
                                                 std::string diverged_name) {
  const auto become_standby = [&](MirrorState& state) -> Result<void> {
    FIRN_RETURN_IF_ERROR(check_mirror_unchanged(state.mirror, mirror_));
    MirrorRecord& mirror = *state.mirror;
    mirror.role = MirrorRole::Standby;
    mirror.transfer_id = 0;
    if (diverged_name.empty()) {
      // The other site was still a standby after the start of this round.
      record_copy(mirror, start_time_);
      mirror.common_snapshot_name.reset();
    } else {
      mirror.forget_copy();
      mirror.common_snapshot_name = mirror.snapshot_name;
    }
    mirror.snapshot_name = snapshot_name;
    mirror.diverged_snapshot_name = diverged_name;
    mirror.is_split_brain = false;
    mirror.error.clear();
    for (size_t index = 0; index < state.volumes.size(); ++index) {
      if (VolumeRecord& volume = state.volumes[index]; is_standby(volume)) {
        volume.import = make_mirror_mark(MirrorMark::Standby, mirror.volumes[index].remote_id, 0);
        volume.standby_site = mirror.site;
      }
    }
    return {};
  };
  const auto state =
      co_await update_mirror_state(context_.metadata, mirror_.list_volume_names(), become_standby);
  FIRN_CO_RETURN_IF_ERROR(state);
  spdlog::info("mirror '{}' is now a standby", mirror_.get_name());
  co_return true;
}

}  // namespace firn
