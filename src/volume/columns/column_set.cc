#include "volume/columns/column_set.h"

#include <absl/strings/str_join.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <set>

#include "metadata/outdated_record.h"
#include "runtime/concurrency.h"

#include "volume/columns/space_reserver.h"

namespace firn {
namespace {

constexpr Duration kBlockedLogMargin = 50ms;
// A heartbeat succeeds on a disk that receives corrupt appends, and each refused append costs the
// other members an extent slot.
constexpr Duration kRefusedAppendRetryInterval = 1s;
constexpr Duration kSearchRequestTimeout = 2s;
constexpr size_t kSearchConcurrency = 32;

}  // namespace

ColumnSet::ColumnSet(VolumeEnvironment environment, const VolumeRecord& record, ColumnRole role)
    : environment_(environment),
      volume_name_(record.name),
      volume_id_(record.id),
      role_(role),
      is_salvage_(role == ColumnRole::Writer && record.is_salvaging()),
      traffic_(environment.disks.get_traffic(record.id)),
      normal_statistics_(environment.disks.get_statistics(RpcLane::Normal)),
      bulk_statistics_(environment.disks.get_statistics(RpcLane::Bulk)),
      generation_(record.generation),
      writer_id_(std::max<uint64_t>(environment.runtime.generate_random(), 1)),
      recorded_attachment_ids_{0, record.attachment ? record.attachment->id : 0},
      drain_responder_(environment.runtime, environment.disks,
                       role == ColumnRole::Writer && record.attachment ? record.attachment->id : 0),
      is_lease_wait_pending_(record.lease_wait_pending),
      settings_stamp_(record.get_settings_stamp()),
      columns_(record.get_usable_column_count()),
      reserver_(std::make_unique<SpaceReserver>(environment.runtime, *this)) {
  for (const EndedAttachment& ended : record.ended_attachments) {
    recorded_attachment_ids_.push_back(ended.id);
  }
  if (role_ == ColumnRole::Writer) {
    health_ = check_record_current(record);
  }
  for (uint32_t index = 0; index < size(); ++index) {
    set_membership(index, record.columns[index]);
  }
}

ColumnSet::~ColumnSet() = default;

Duration ColumnSet::get_deadline(RpcLane lane) const {
  return std::max({environment_.options.redirect_deadline_min,
                   normal_statistics_.get_stall_timeout(),
                   lane == RpcLane::Bulk ? bulk_statistics_.get_stall_timeout() : 0ns});
}

// The backlog of another volume does not delay the requests in RpcLane::Normal.
bool ColumnSet::is_stalled(const DiskHealth& health, TimePoint now) const {
  const auto is_past_deadline = [&](RpcLane lane) {
    return health.get_silence(lane, now) >= get_deadline(lane);
  };
  return is_past_deadline(RpcLane::Normal) ||
         (get_lane(now) == RpcLane::Bulk && is_past_deadline(RpcLane::Bulk));
}

Duration ColumnSet::get_time_until_stall(uint32_t index, TimePoint now) const {
  Duration time = get_deadline();
  for (const Replica& replica : get_write_set(index)) {
    for (const RpcLane lane : {RpcLane::Normal, RpcLane::Bulk}) {
      time = std::min(time, get_deadline(lane) - replica.health->get_silence(lane, now));
    }
  }
  return time;
}

bool ColumnSet::is_slow(const DiskHealth& health, TimePoint now) const {
  const RpcLane lane = get_lane(now);
  return health.get_persistent_latency(lane, now) >
         (lane == RpcLane::Bulk ? bulk_statistics_ : normal_statistics_).get_slow_latency();
}

std::vector<DiskId> ColumnSet::list_slow_disks(TimePoint now) const {
  std::set<DiskId> disk_ids;
  for (const Column& column : columns_) {
    for (const Replica& replica : column.write_set) {
      if (is_slow(*replica.health, now)) {
        disk_ids.insert(replica.disk_id);
      }
    }
  }
  return {disk_ids.begin(), disk_ids.end()};
}

bool ColumnSet::is_silent(const Replica& replica, TimePoint now) const {
  return !replica.is_operational() || is_stalled(*replica.health, now);
}

bool ColumnSet::is_responsive(uint32_t index, TimePoint now) const {
  return std::ranges::none_of(get_write_set(index),
                              [&](const Replica& replica) { return is_silent(replica, now); });
}

// A waiting record looks for a column at least once per deadline.
void ColumnSet::report_blocked_log(uint64_t size_bytes) {
  blocked_log_bytes_ = size_bytes;
  log_blocked_end_time_ = environment_.runtime.get_time() + get_deadline() + kBlockedLogMargin;
}

void ColumnSet::report_overdue_log() {
  log_overdue_end_time_ = environment_.runtime.get_time() + kBlockedLogMargin;
  health_changed_.notify_all();
}

std::string ColumnSet::describe_silent_disks() const {
  const TimePoint now = environment_.runtime.get_time();
  std::set<std::string> descriptions;
  for (const Column& column : columns_) {
    for (const Replica& replica : column.write_set) {
      if (is_silent(replica, now)) {
        descriptions.insert(environment_.disks.describe_disk(replica.disk_id));
      }
    }
  }
  return descriptions.empty() ? "none" : absl::StrJoin(descriptions, ", ");
}

uint32_t ColumnSet::increment_stamp_counter(uint32_t counter) {
  FIRN_CHECK(counter < std::numeric_limits<uint32_t>::max());
  const bool was_renewal_due = is_renewal_due();
  highest_stamp_counter_ = std::max(highest_stamp_counter_, counter + 1);
  if (is_renewal_due() && !was_renewal_due) {
    lease_changed_.notify_all();
  }
  return counter + 1;
}

void ColumnSet::detect_added_columns(const VolumeRecord& record) {
  // The requests of an import or export do not wait for a renewal, and its attachment ends soon.
  const bool is_transfer = record.attachment && record.attachment->transfer_id != 0;
  if (record.get_usable_column_count() > size() && !is_transfer &&
      !std::exchange(has_added_columns_, true)) {
    lease_changed_.notify_all();
  }
}

void ColumnSet::fail(Error error) {
  if (health_) {
    health_ = std::unexpected(std::move(error));
    lease_changed_.notify_all();
  }
}

Task<Result<FenceRequest::Reply>> ColumnSet::fence_member(uint32_t index, DiskId disk_id) {
  FenceRequest request;
  if (role_ == ColumnRole::Writer) {
    request.writer_id = writer_id_;
  }
  const BufferChain payload;
  Result<FenceRequest::Reply> reply = co_await call_member(index, disk_id, request, payload);
  FIRN_CO_RETURN_IF_ERROR(reply);
  // The root also shows a writer of a release that binds no generations.
  const WriterBinding own_binding{generation_, writer_id_};
  if (request.writer_id && (reply->writer.value_or(own_binding) != own_binding ||
                            (reply->root && reply->root->stamp.generation >= generation_))) {
    has_contradiction_ = true;
    ++unchecked_reply_count_;
    fail({ErrorCode::Fenced,
          fmt::format("volume {} has another writer of generation={}", volume_name_, generation_)});
    co_return forward_error(health_);
  }
  if (request.writer_id && settings_stamp_.lacks_change_of(reply->settings_stamp)) {
    settings_stamp_ = settings_stamp_.merge(reply->settings_stamp);
    ++unchecked_reply_count_;
  }
  co_return reply;
}

Task<Result<void>> ColumnSet::require_lease_wait_if_unknown(AttachmentId previous_id) {
  if (role_ == ColumnRole::Follower || is_lease_wait_pending_ ||
      std::ranges::count(recorded_attachment_ids_, previous_id) != 0) {
    co_return Result<void>();
  }
  const auto set_flag = [](VolumeRecord& record) { record.lease_wait_pending = true; };
  const Result<void> updated = co_await update_own_record(set_flag);
  is_lease_wait_pending_ = updated.has_value();
  co_return updated;
}

Task<Result<void>> ColumnSet::mark_outdated_if_smaller(uint64_t root_size_bytes) {
  return update_own_record([root_size_bytes](VolumeRecord& record) {
    record.is_outdated = record.size_bytes < root_size_bytes;
  });
}

bool ColumnSet::has_own_generation(const VolumeRecord& record) const {
  return record.generation == generation_ ||
         (is_salvage_ && record.is_salvaging() &&
          record.generation == generation_ + record.salvage_rename_count);
}

// Applies `mutate` if the record has this writer's generation, and adopts the result. The store had
// committed every state that was known before the read, so it has lost any that the record lacks.
Task<Result<void>> ColumnSet::update_own_record(std::function<void(VolumeRecord&)> mutate) {
  const uint64_t reply_count = unchecked_reply_count_;
  const Generation known_generation = std::max(generation_, disk_generation_);
  const SettingsStamp known_settings_stamp = settings_stamp_;
  std::vector<ColumnMembership> known_memberships;
  known_memberships.reserve(size());
  for (const Column& column : columns_) {
    known_memberships.push_back(column.membership);
  }
  const auto check_and_mutate = [&](VolumeRecord& record) -> Result<void> {
    if (record.id != volume_id_) {
      return {};
    }
    record.is_outdated |= has_contradiction_ && record.generation == generation_;
    record.is_outdated |= record.lifecycle == VolumeLifecycle::Ready &&
                          record.get_settings_stamp().lacks_change_of(known_settings_stamp);
    record.is_outdated |= record.columns.size() < size();
    for (uint32_t index = 0; index < size(); ++index) {
      record.is_outdated |=
          is_record_behind(record, index, known_generation, known_memberships[index]);
    }
    if (!record.is_outdated && has_own_generation(record)) {
      mutate(record);
    }
    return {};
  };
  std::string name = volume_name_;
  auto record = co_await update_unchecked_volume(environment_.metadata, name, check_and_mutate);
  while (is_salvage_ &&
         (record ? record->id != volume_id_ : has_error_code(record, ErrorCode::NotFound))) {
    const auto renamed = co_await get_volume_by_id(environment_.metadata, name, volume_id_);
    if (has_error_code(renamed, ErrorCode::NotFound)) {
      break;
    }
    FIRN_CO_RETURN_IF_ERROR(renamed);
    volume_name_ = name = renamed->name;
    record = co_await update_unchecked_volume(environment_.metadata, name, check_and_mutate);
  }
  FIRN_CO_RETURN_IF_ERROR(record);
  if (reply_count == unchecked_reply_count_) {
    unchecked_reply_count_ = 0;
  }
  if (const Result<void> current = check_record_current(*record); !current) {
    fail(current.error());
    co_return current;
  }
  co_return adopt_record(*record);
}

Task<Result<std::vector<uint32_t>>> ColumnSet::mark_absent(
    std::vector<SilentMembers> silent_members) {
  std::vector<uint32_t> conflicting_columns;
  const auto apply_marks = [&](VolumeRecord& record) {
    conflicting_columns.clear();
    for (const SilentMembers& silent : silent_members) {
      ColumnMembership& membership = record.columns[silent.column_index];
      if (membership.version != silent.version) {
        conflicting_columns.push_back(silent.column_index);
        continue;
      }
      for (const DiskId disk_id : silent.disk_ids) {
        membership.mark_absent(disk_id);
      }
    }
  };
  const Result<void> updated = co_await update_own_record(apply_marks);
  FIRN_CO_RETURN_IF_ERROR(updated);
  co_return conflicting_columns;
}

Task<Result<void>> ColumnSet::follow_record() {
  const auto record = co_await get_volume_by_id(environment_.metadata, volume_name_, volume_id_);
  if (has_error_code(record, ErrorCode::NotFound)) {
    fail({ErrorCode::DataLoss, fmt::format("volume {} was deleted", volume_name_)});
  }
  FIRN_CO_RETURN_IF_ERROR(record);
  if (record->generation < generation_ || record->columns.size() < size()) {
    co_return make_error(ErrorCode::Conflict, "volume {} has changed meanwhile", volume_name_);
  }
  generation_ = record->generation;
  co_return adopt_record(*record);
}

Task<Result<void>> ColumnSet::refresh_memberships() {
  if (role_ == ColumnRole::Follower) {
    co_return co_await follow_record();
  }
  const auto keep_record = [](VolumeRecord& /*record*/) {};
  const Result<void> refreshed = co_await update_own_record(keep_record);
  if (has_error_code(refreshed, ErrorCode::NotFound)) {
    // A store that is empty, or older than the volume, has neither a record nor a tombstone.
    const auto record = co_await get_volume_by_id(environment_.metadata, volume_name_, volume_id_);
    if (!record && record.error().code != ErrorCode::NotFound) {
      co_return forward_error(record);
    }
    fail(Error{ErrorCode::Fenced, refreshed.error().message});
  }
  co_return refreshed;
}

Task<> ColumnSet::search_memberships() {
  FIRN_CHECK(role_ == ColumnRole::Follower);
  std::vector<DiskId> disk_ids;
  for (const auto& [key, record] : environment_.disks.get_disk_records().get_records()) {
    if (record.state != DiskState::Lost) {
      disk_ids.push_back(record.id);
    }
  }
  const auto query_disk = [&](size_t index) -> Task<Result<void>> {
    const ListColumnsRequest request{disk_ids[index]};
    const auto reply = co_await run_with_timeout(environment_.runtime, kSearchRequestTimeout,
                                                 environment_.disks.call(request));
    if (!reply) {
      co_return Result<void>();
    }
    for (const ColumnSummary& column : reply->columns) {
      // The version of an earlier generation may be one that a metadata rebuild has discarded.
      if (column.column_id.volume_id == volume_id_ && column.column_id.index < size() &&
          column.state.generation >= generation_) {
        adopt_membership(column.column_id.index, column.state.membership);
      }
    }
    co_return Result<void>();
  };
  co_await run_in_parallel(disk_ids.size(), kSearchConcurrency, query_disk);
}

void ColumnSet::set_membership(uint32_t index, const ColumnMembership& membership) {
  Column& column = columns_[index];
  column.membership = membership;
  const std::vector<Replica> previous_write_set = std::exchange(column.write_set, {});
  for (const ColumnMember& member : membership.members) {
    if (member.is_in_write_set()) {
      column.write_set.push_back({member.disk_id, &environment_.disks.get_health(member.disk_id),
                                  &environment_.disks.get_disk_credit(member.disk_id)});
    }
  }
  for (const Replica& previous : previous_write_set) {
    if (Replica* replica = find_replica(index, previous.disk_id)) {
      set_space(*replica, previous.space_grant, previous.free_fraction);
      replica->column_space = previous.column_space;
      replica->grant_expiry_time = previous.grant_expiry_time;
      replica->unit_bytes = previous.unit_bytes;
    }
  }
  columns_per_disk_ = 0;
  space_offer_.reset();
}

void ColumnSet::adopt_membership(uint32_t index, const ColumnMembership& membership) {
  if (membership.version > get_membership(index).version) {
    spdlog::debug("volume {}: column {} has version {}", volume_name_, index, membership.version);
    set_membership(index, membership);
    // A member that has returned since its last probe would be marked absent again.
    for (const Replica& replica : get_write_set(index)) {
      environment_.disks.expedite_probe(replica.disk_id);
    }
    health_changed_.notify_all();
  }
}

Result<void> ColumnSet::adopt_record(const VolumeRecord& record) {
  if (record.id != volume_id_ || !has_own_generation(record) || record.columns.size() < size()) {
    return fail_as_fenced(record.generation);
  }
  for (uint32_t index = 0; index < size(); ++index) {
    adopt_membership(index, record.columns[index]);
  }
  detect_added_columns(record);
  return {};
}

ColumnSet::Replica* ColumnSet::find_replica(uint32_t index, DiskId disk_id) {
  std::vector<Replica>& write_set = columns_[index].write_set;
  const auto replica = std::ranges::find(write_set, disk_id, &Replica::disk_id);
  return replica == write_set.end() ? nullptr : &*replica;
}

void ColumnSet::record_error(uint32_t index, DiskId disk_id, const Error& error) {
  Replica* replica = find_replica(index, disk_id);
  if (replica != nullptr && error.code == ErrorCode::NoSpace) {
    // The disk still answers. Its next reply says which extents it accepts.
    set_space(*replica, {0, 0, 0, SpaceUse::None}, 0);
    health_changed_.notify_all();
    return;
  }
  // A conflict concerns one extent, which the caller abandons, and not the replica. After an
  // unknown method, the caller uses an older one.
  if (replica != nullptr && error.code != ErrorCode::Conflict &&
      error.code != ErrorCode::UnsupportedVersion && replica->last_error != error.code) {
    spdlog::debug("volume {}: column {} on disk {}: {}", volume_name_, index,
                  environment_.disks.describe_disk(disk_id), error.message);
    replica->last_error = error.code;
    space_offer_.reset();
    if (error.code == ErrorCode::Corrupt) {
      replica->retry_time = environment_.runtime.get_time() + kRefusedAppendRetryInterval;
    }
    health_changed_.notify_all();
  }
}

Result<void> ColumnSet::record_reply(uint32_t index, DiskId disk_id, const ReplicaStatus& status) {
  if (status.drain_notice) {
    drain_responder_.record_notice(disk_id, get_column_id(index), *status.drain_notice);
  }
  if (Replica* replica = find_replica(index, disk_id)) {
    // The grant is that of the column's writer.
    if (role_ == ColumnRole::Writer) {
      replica->credit->set_grant(status.credit_grant, environment_.runtime.get_time());
    }
    recent_grants_.record_status(status);
    record_space(*replica, status);
    if (replica->last_error && environment_.runtime.get_time() >= replica->retry_time) {
      replica->last_error.reset();
      space_offer_.reset();
    }
  }
  if (!status.newer_state) {
    return {};
  }
  if (role_ == ColumnRole::Follower) {
    generation_ = std::max(generation_, status.newer_state->generation);
  } else {
    ++unchecked_reply_count_;
    disk_generation_ = std::max(disk_generation_, status.newer_state->generation);
    if (status.newer_state->generation != generation_) {
      return fail_as_fenced(status.newer_state->generation);
    }
    has_contradiction_ |= are_contradictory(status.newer_state->membership, get_membership(index));
  }
  adopt_membership(index, status.newer_state->membership);
  return make_error(ErrorCode::Conflict, "column {} has the newer version {}", index,
                    status.newer_state->membership.version);
}

Result<void> ColumnSet::fail_as_fenced(Generation current_generation) {
  fail(make_error(ErrorCode::Fenced,
                  "volume {} has a newer writer: own_generation={} current_generation={}",
                  volume_name_, generation_, current_generation)
           .error());
  return health_;
}

void ColumnSet::renew_lease(TimePoint send_time) {
  if (lease_expiry_ <= environment_.runtime.get_time()) {
    lease_changed_.notify_all();
  }
  lease_expiry_ = std::max(lease_expiry_, send_time + kLeaseDuration);
}

}  // namespace firn
