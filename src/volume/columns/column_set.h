// A writer's view of its volume's columns: membership, health, lease and fencing.
#pragma once

#include <absl/cleanup/cleanup.h>

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "client/disk_client.h"
#include "metadata/record_store.h"
#include "runtime/concurrency.h"
#include "volume/columns/drain_responder.h"
#include "volume/columns/restart_tracker.h"
#include "volume/common/volume_options.h"
#include "volume/common/work_scheduler.h"

namespace firn {

// What the volumes of one agent thread share.
struct VolumeEnvironment {
  Runtime& runtime;
  MetadataStore& metadata;
  DiskClient& disks;
  const VolumeOptions& options;
  WorkScheduler& scheduler;
  WorkGroup* work_group = nullptr;  // Of one volume. Set in the copy that its VolumeStore has.
};

// How suitable a column is for a new record, best first.
enum class ColumnGrade : uint8_t { Whole, TwoCopies, Full, Unusable };

enum class ColumnRole : uint8_t {
  Writer,  // Fails when it sees a newer generation.
  // Only reads, and adopts each newer generation. Fails when the volume no longer exists.
  Follower,
};

// Members of one column that did not respond while it had `version`.
struct SilentMembers {
  uint32_t column_index = 0;
  uint32_t version = 0;
  std::vector<DiskId> disk_ids;
};

class SpaceReserver;

class ColumnSet {
 public:
  // A member of a column's write set.
  struct Replica {
    DiskId disk_id = 0;
    const DiskHealth* health = nullptr;
    CreditAccount* credit = nullptr;
    std::optional<ErrorCode> last_error;  // Until a request succeeds after `retry_time`.
    TimePoint retry_time = TimePoint::min();
    SpaceGrant space_grant;   // From the latest reply.
    float free_fraction = 1;  // Likewise.
    std::optional<ColumnSpace> column_space;
    TimePoint grant_expiry_time = TimePoint::max();
    uint32_t unit_bytes = 0;  // 0 until the first reply.

    bool can_allocate(SpaceUse use, uint64_t size_bytes) const;

    // Whether it is reachable and refuses requests for no reason other than load.
    bool is_operational() const {
      return health->reachable && health->writable &&
             (!last_error || last_error == ErrorCode::Busy);
    }
  };
  // The space that the columns offer to the volume. See SpaceGrant.
  struct SpaceOffer {
    uint64_t reserved_bytes = 0;  // Of the columns that are not full.
    // Of all columns. For operations that free as much space as they use.
    uint64_t overwrite_reserved_bytes = 0;
    uint64_t shared_bytes = 0;  // Of the column that has most.
    // A disk that is not full has so many columns that its reserve grants them nothing.
    bool has_oversubscribed_disk = false;
    // These two cover the columns that were responsive.
    uint64_t free_bytes = 0;  // Outside the reserve.
    double mean_free_fraction = 1;
    TimePoint expiry_time = TimePoint::max();  // Of the first grant that it counts.

    // The space for writes and copies. Half of the reserve is left to the undurable writes.
    uint64_t get_headroom_bytes() const { return free_bytes + (overwrite_reserved_bytes / 2); }
  };

  // `record` carries the generation that this writer owns.
  ColumnSet(VolumeEnvironment environment, const VolumeRecord& record,
            ColumnRole role = ColumnRole::Writer);
  ~ColumnSet();

  uint32_t size() const { return columns_.size(); }
  Generation get_generation() const { return generation_; }
  ColumnId get_column_id(uint32_t index) const { return {volume_id_, index}; }
  // These two references are invalid after the caller's next suspension.
  const ColumnMembership& get_membership(uint32_t index) const {
    return columns_[index].membership;
  }
  const std::vector<Replica>& get_write_set(uint32_t index) const {
    return columns_[index].write_set;
  }
  const RecentGrants& get_recent_grants() const { return recent_grants_; }
  DrainResponder& get_drain_responder() { return drain_responder_; }

  // Sends `request` to one member under the current generation and membership. If the disk knows a
  // newer membership, adopts it and fails with ErrorCode::Conflict.
  template <typename Request>
  Task<Result<typename Request::Reply>> call_member(uint32_t index, DiskId disk_id, Request request,
                                                    BufferChain payload) {
    request.target = {disk_id, get_column_id(index), {generation_, get_membership(index)}};
    if constexpr (requires { request.accepts_uncompared; }) {
      request.accepts_uncompared = accepts_uncompared_members_;
    }
    if constexpr (requires { request.credit_holder_id; }) {
      request.credit_holder_id =
          role_ == ColumnRole::Writer ? environment_.disks.get_credit_holder_id() : 0;
    }
    auto reply =
        co_await environment_.disks.call_with_payload(std::move(request), std::move(payload));
    if (!reply) {
      record_error(index, disk_id, reply.error());
      co_return forward_error(reply);
    }
    columns_[index].restarts.record_reply(disk_id, reply->fields.status);
    FIRN_CO_RETURN_IF_ERROR(record_reply(index, disk_id, reply->fields.status));
    co_return std::move(reply->fields);
  }

  // Sends `request` to the whole write set and waits for every member. Success renews the lease.
  template <typename Request>
  Task<Result<void>> call_write_set(uint32_t index, Request request, BufferChain payload) {
    const auto accept_reply = [](const auto& /*reply*/) { return Result<void>(); };
    return call_write_set(index, std::move(request), std::move(payload), accept_reply);
  }
  // Also fails if `check_reply` returns an error for the reply of any member.
  template <typename Request, typename ReplyCheck>
  Task<Result<void>> call_write_set(uint32_t index, Request request, BufferChain payload,
                                    ReplyCheck check_reply) {
    const auto call_one = [&](DiskId disk_id) -> Task<Result<void>> {
      const auto reply = co_await call_member(index, disk_id, request, payload);
      FIRN_CO_RETURN_IF_ERROR(reply);
      co_return check_reply(*reply);
    };
    co_return co_await run_on_write_set(index, call_one);
  }

  // Like call_write_set, with the task that `make_call` returns for each DiskId. That task succeeds
  // only if the member accepted a request under the membership that is current now.
  template <typename Function>
  Task<Result<void>> run_on_write_set(uint32_t index, Function make_call) {
    const TimePoint send_time = environment_.runtime.get_time();
    absl::InlinedVector<DiskId, 4> disk_ids;
    for (const Replica& replica : get_write_set(index)) {
      disk_ids.push_back(replica.disk_id);
    }
    Result<void> outcome;
    if (disk_ids.size() < 2) {
      outcome = make_error(ErrorCode::Unavailable, "column {} has fewer than two members", index);
    }
    const RestartTracker& restarts = columns_[index].restarts;
    const uint64_t change_count = restarts.get_change_count();
    const uint64_t accepted_restart_count = restarts.get_accepted_restart_count();
    const uint32_t version = get_membership(index).version;
    MemberIncarnations incarnations;
    const auto call_one = [&](DiskId disk_id) -> Task<> {
      const auto reply = co_await make_call(disk_id);
      incarnations.emplace_back(disk_id, restarts.get_incarnation(disk_id));
      if (!reply) {
        outcome = forward_error(reply);
      }
    };
    TaskScope calls;
    for (const DiskId disk_id : disk_ids) {
      calls.spawn(call_one(disk_id));
    }
    co_await calls.join();
    if (outcome && restarts.get_change_count() != change_count) {
      outcome = co_await check_incarnations(index, std::move(incarnations));
    }
    if (outcome && restarts.get_restart_count() != accepted_restart_count) {
      outcome = co_await confirm_write_set(index, version);
    }
    if (outcome) {
      columns_[index].restarts.record_round(send_time);
      renew_lease(send_time);
    }
    co_return outcome;
  }

  // Whether run_on_write_set() for this column waits for the metadata store.
  bool awaits_record(uint32_t index) const {
    return confirmation_mutex_.is_held() && may_be_obsolete(index);
  }

  // The lane of this volume's next append or read.
  RpcLane get_lane(TimePoint now) const { return traffic_.get_lane(now); }
  // A disk that is silent for this long has stalled, and its requests are sent elsewhere.
  Duration get_deadline() const { return get_deadline(get_lane(environment_.runtime.get_time())); }
  // Of this volume's appends to whole write sets.
  Duration get_typical_latency() const { return append_latency_.get_value(); }
  void record_append_latency(Duration latency) { append_latency_.add_sample(latency); }
  bool is_stalled(const DiskHealth& health, TimePoint now) const;
  // The least time after which a member of the column can have stalled, in either lane. At most 0
  // if one has.
  Duration get_time_until_stall(uint32_t index, TimePoint now) const;
  // Whether the disk answers, but persistently takes much longer than most.
  bool is_slow(const DiskHealth& health, TimePoint now) const;
  std::vector<DiskId> list_slow_disks(TimePoint now) const;
  // Whether the replica is unreachable, stalled, or refuses requests for a reason other than load.
  bool is_silent(const Replica& replica, TimePoint now) const;
  // Whether no member of the column's write set is silent.
  bool is_responsive(uint32_t index, TimePoint now) const;
  ColumnGrade get_grade(uint32_t index, TimePoint now) const;
  // Whether a new write could only be stored in a disk's reserve.
  bool is_full() const;
  // The least of the column's write set.
  double get_free_fraction(uint32_t index) const;
  const SpaceOffer& get_space_offer() const;
  // The least that any member of the column's write set grants.
  SpaceGrant get_space_grant(uint32_t index) const;
  // Whether every member has `size_bytes` for `use`, beside the allocations that are in flight.
  bool can_allocate(uint32_t index, SpaceUse use, uint64_t size_bytes) const;
  // Likewise for one unit, or for the log entry that waits.
  bool can_open_extent(uint32_t index, SpaceUse use) const {
    return can_allocate(index, use,
                        is_log_blocked(environment_.runtime.get_time()) ? blocked_log_bytes_ : 1);
  }
  // Counts an allocation as in flight, until the result is destroyed.
  [[nodiscard]] auto track_allocation(uint32_t index, uint64_t size_bytes) {
    columns_[index].allocating_bytes += size_bytes;
    return absl::Cleanup(
        [this, index, size_bytes] { columns_[index].allocating_bytes -= size_bytes; });
  }
  SpaceReserver& get_reserver() { return *reserver_; }
  // The largest unit of the column's members that take reservations, or nothing if none does.
  std::optional<uint32_t> get_reservation_unit_bytes(uint32_t index) const;
  // `handler` gets the largest allocation unit of all members whenever a reply changes one.
  void set_unit_handler(std::function<void(uint64_t)> handler) {
    unit_handler_ = std::move(handler);
  }
  // Whether a log entry has recently waited because can_allocate() was false.
  bool is_log_blocked(TimePoint now) const { return now < log_blocked_end_time_; }
  void report_blocked_log(uint64_t size_bytes);
  uint64_t get_blocked_log_bytes() const { return blocked_log_bytes_; }
  // Whether an entry has recently waited although its acknowledged writes were old.
  bool is_log_overdue(TimePoint now) const { return now < log_overdue_end_time_; }
  void report_overdue_log();
  std::string describe_silent_disks() const;

  // Returns the successor of an extent or checkpoint counter of this generation.
  uint32_t increment_stamp_counter(uint32_t counter);
  // The lease condition is notified when this becomes true.
  bool is_renewal_due() const {
    return highest_stamp_counter_ >= environment_.options.renewal_stamp_counter ||
           has_added_columns_;
  }
  // Makes a renewal due if the volume has gained columns, which only a new generation can use.
  void detect_added_columns(const VolumeRecord& record);
  // Every column is unusable once this is true.
  bool is_generation_exhausted() const { return highest_stamp_counter_ >= kStampCounterMax; }

  TimePoint get_lease_expiry() const { return lease_expiry_; }
  // Returns an error for good once a newer generation is seen, or after fail().
  const Result<void>& check_health() const { return health_; }
  void fail(Error error);
  // Notified by a failure, and when an expired lease is renewed.
  Condition& get_lease_condition() { return lease_changed_; }
  // Notified when a request fails, a membership changes, or by report_unusable_column().
  Condition& get_health_condition() { return health_changed_; }
  void report_unusable_column() { health_changed_.notify_all(); }

  // Installs the generation on one member and binds it to this writer. Fails this writer if the
  // member shows that another one has used the generation.
  Task<Result<FenceRequest::Reply>> fence_member(uint32_t index, DiskId disk_id);
  // Whether a disk has contradicted the record since the metadata store was last read.
  bool needs_record_check() const { return unchecked_reply_count_ != 0; }
  // Returns once a lease wait is pending in the metadata store, unless the record of this writer
  // lists `previous_id`, the attachment of the latest root. One that it omits may still be serving.
  Task<Result<void>> require_lease_wait_if_unknown(AttachmentId previous_id);
  // Fails, and so does this writer, if the record lacks a resize that a root shows.
  Task<Result<void>> mark_outdated_if_smaller(uint64_t root_size_bytes);
  bool is_lease_wait_pending() const { return is_lease_wait_pending_; }

  // The next two mark a record that is older than the disks as outdated, and then fail this writer.
  // Commits the marks in the metadata store, conditional on the generation, and adopts the result.
  // Returns the columns that were left unchanged because their version differed.
  Task<Result<std::vector<uint32_t>>> mark_absent(std::vector<SilentMembers> silent_members);
  // Adopts the memberships in the metadata store.
  Task<Result<void>> refresh_memberships();
  // For a follower without a metadata store: adopts the newer memberships of all registered disks.
  Task<> search_memberships();
  ColumnRole get_role() const { return role_; }
  // See FenceRequest::accepts_uncompared.
  void accept_uncompared_members() { accepts_uncompared_members_ = true; }

 private:
  struct Column {
    ColumnMembership membership;
    std::vector<Replica> write_set;
    RestartTracker restarts;
    uint64_t allocating_bytes = 0;
  };
  using MemberIncarnations = absl::InlinedVector<std::pair<DiskId, uint64_t>, 4>;

  // Fails unless every member still has its incarnation. One that has restarted since its reply
  // may be an old image, which has compared the column before the others had the request.
  Task<Result<void>> check_incarnations(uint32_t index, MemberIncarnations incarnations);
  // Whether a member has restarted, and each other one has restarted or been unreachable. They may
  // then be an old image and lost disks, which accept a replaced writer. See spec/restart.pml.
  bool may_be_obsolete(uint32_t index) const;
  // If may_be_obsolete(), waits until the metadata store shows this generation. Fails unless the
  // column still has `version`.
  Task<Result<void>> confirm_write_set(uint32_t index, uint32_t version);
  Task<> probe_incarnations();

  Duration get_deadline(RpcLane lane) const;
  void set_membership(uint32_t index, const ColumnMembership& membership);
  void adopt_membership(uint32_t index, const ColumnMembership& membership);
  Task<Result<void>> follow_record();
  Task<Result<void>> update_own_record(std::function<void(VolumeRecord&)> mutate);
  Result<void> adopt_record(const VolumeRecord& record);
  void set_space(Replica& replica, const SpaceGrant& grant, float free_fraction);
  void record_space(Replica& replica, const ReplicaStatus& status);
  Replica* find_replica(uint32_t index, DiskId disk_id);
  void record_error(uint32_t index, DiskId disk_id, const Error& error);
  Result<void> record_reply(uint32_t index, DiskId disk_id, const ReplicaStatus& status);
  bool has_own_generation(const VolumeRecord& record) const;
  Result<void> fail_as_fenced(Generation current_generation);
  void renew_lease(TimePoint send_time);

  VolumeEnvironment environment_;
  std::string volume_name_;
  VolumeId volume_id_;
  ColumnRole role_;
  bool is_salvage_;  // The only writer that a rename does not fence.
  const VolumeTraffic& traffic_;
  const LaneStatistics& normal_statistics_;
  const LaneStatistics& bulk_statistics_;
  Generation generation_;
  uint64_t writer_id_;
  std::vector<AttachmentId> recorded_attachment_ids_;
  DrainResponder drain_responder_;
  bool is_lease_wait_pending_;
  Generation disk_generation_ = 0;  // The highest with which a disk has rejected a request.
  SettingsStamp settings_stamp_;    // The highest in the record or in a reply to a fence.
  // A disk has another writer for this generation, or other members for a version.
  bool has_contradiction_ = false;
  uint64_t unchecked_reply_count_ = 0;
  std::vector<Column> columns_;
  mutable double columns_per_disk_ = 0;            // The mean, or 0 until it is computed again.
  mutable std::optional<SpaceOffer> space_offer_;  // Reset when a grant changes.
  TimePoint log_blocked_end_time_ = TimePoint::min();
  uint64_t blocked_log_bytes_ = 0;
  std::function<void(uint64_t)> unit_handler_;
  TimePoint log_overdue_end_time_ = TimePoint::min();
  TypicalLatency append_latency_;
  RecentGrants recent_grants_;
  uint32_t highest_stamp_counter_ = 0;
  bool has_added_columns_ = false;
  bool accepts_uncompared_members_ = false;
  TimePoint lease_expiry_ = TimePoint::min();
  Semaphore confirmation_mutex_{1};  // All columns share each read of confirm_write_set().
  TimePoint next_confirmation_time_ = TimePoint::min();
  Result<void> health_;
  Condition lease_changed_;
  Condition health_changed_;
  std::unique_ptr<SpaceReserver> reserver_;  // Its requests use the other members.
};

}  // namespace firn
